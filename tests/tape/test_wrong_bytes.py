"""A node drops a copy that came wrong, so the leader takes its read back before any verdict."""

import asyncio

import msgspec
import pytest

from carousel.protocol.tape import TapeReport
from carousel.tape.rest.gateway import Gateway
from tests.support.sites import until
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


async def test_one_test_of_the_site_blames_a_file_only_once(tmp_path, monkeypatch):
    judge, accused, all_in = Gateway._judge, [], asyncio.Event()

    async def late(self):
        accused.append(self._suspects)
        await all_in.wait()
        await judge(self)

    monkeypatch.setattr(Gateway, "_judge", late)
    async with connected(tmp_path, "dcache", [SMALL]) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        orders = []
        for visit in (2, 3, 4):
            (read,) = rig.reads("T1")
            wrong = msgspec.structs.replace(read, adler32=read.adler32 ^ 1)
            orders.append(rig.recall(visit, "T1", [wrong]))
            await until(lambda: len(accused[0]) + len(rig.failed()) == len(orders))
        all_in.set()
        causes = [cause for order in orders for cause in await rig.outcomes(order)]
    assert causes.count("media") == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/new-gateway-holds-sound-files.md"
)
async def test_a_new_gateway_blames_no_file_while_all_come_wrong(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: None)
    async with connected(tmp_path, "dcache", [SMALL] * 2) as rig:
        async with rig.tape():
            await rig.check_bytes(rig.recall(1, "T0"))
        spoilt = {read.path for label in ("T0", "T1", "T2") for read in rig.reads(label)}
        front.refuse = lambda request: 200 * (request.path in spoilt)
        async with rig.tape():
            assert await rig.outcomes(rig.recall(2, "T1")) == ["drive"] * 2
