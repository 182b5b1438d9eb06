"""A node drops a copy that came wrong, so the leader takes its read back before any verdict."""

import asyncio

import msgspec
import pytest

from carousel.protocol.tape import TapeReport
from carousel.tape.rest.gateway import Gateway
from tests.tape.test_gateway import LARGE, SMALL, connected
from tests.tape.test_stubborn_calls import Front


def take_back_the_accused(monkeypatch, early):
    accuse = Gateway._accuse

    async def racing(self, job, charge):
        if early:
            self.take_back([job.read.copy])
        await accuse(self, job, charge)
        await asyncio.sleep(0)
        self.take_back([job.read.copy])

    monkeypatch.setattr(Gateway, "_accuse", racing)


@pytest.mark.parametrize("early", [False, True])
@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize(("site_works", "cause"), [(True, "media"), (False, "drive")])
async def test_a_wrong_copy_is_judged_though_its_read_is_taken_back(
    tmp_path, monkeypatch, size, early, site_works, cause
):
    take_back_the_accused(monkeypatch, early)
    front = Front(monkeypatch, lambda request: None)
    async with connected(tmp_path, "dcache", [size]) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        if not site_works:
            front.refuse = lambda request: 403 * request.path.startswith("/raw/0/")
        (read,) = rig.reads("T1")
        wrong = msgspec.structs.replace(read, adler32=read.adler32 ^ 1)
        assert await rig.outcomes(rig.recall(2, "T1", [wrong])) == [cause]
    assert sum(len(report.failed) for report in rig.leader.of(TapeReport)) == 1
