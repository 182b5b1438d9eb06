"""Bad files that the gateway takes for an outage for ever, each beside a case that it tells."""

import contextlib
import itertools
from types import SimpleNamespace

import pytest

from carousel.tape.rest import witness
from tests.support.sites import until
from tests.tape.test_gateway import LARGE, SCALE, SMALL, connected
from tests.tape.test_refused_node import is_download
from tests.tape.test_stubborn_calls import Front

MANY_TRIES = 30  # of one download, over 200 polls: three times the pause between two tests


def open_bug(value, name):
    reason = f"journal/bugs/{name}.md"
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(value, marks=mark)


@contextlib.asynccontextmanager
async def after_service(tmp_path, monkeypatch, to_gateway=0, **keys):
    """The site has served two large files of T0 to a node, which makes a failed test sure. It
    always answers the gateway's downloads with `to_gateway`, if any. The witness's clock stands
    at `it.poll`.
    """
    it = SimpleNamespace(poll=0, refuse=lambda request: 0, visits=itertools.count(2))
    it.front = Front(monkeypatch, lambda r: to_gateway * is_download(r, True) or it.refuse(r))
    site = connected(tmp_path, "dcache", [SMALL, LARGE, LARGE], **keys)
    async with site as it.rig, it.rig.tape():
        tape = it.rig.site.cluster.tape
        clock = SimpleNamespace(monotonic=lambda: 1 + it.poll * tape.poll_s / tape.time_scale)
        monkeypatch.setattr(witness, "time", clock)
        await it.rig.check_bytes(it.rig.recall(1, "T0", it.rig.reads("T0")[1:]))
        it.small, it.large, _ = (read.path for read in it.rig.reads("T1"))
        yield it


async def verdict(it, path, most_tries=None):
    """What the reads of a file come to, if up to three are ordered while the site gets the
    blame. After `most_tries` of one, the file is mended, so that it comes as `staged`.
    """
    for _ in range(3):
        reads = [read for read in it.rig.reads("T1") if read.path == path]
        it.front.refused.clear()
        (read,) = it.rig.recall(next(it.visits), "T1", reads)
        if most_tries:
            await until(
                lambda copy=read.copy: (
                    copy in it.rig.failed() or it.front.refused.count(path) > most_tries
                )
            )
            if read.copy not in it.rig.failed():
                it.refuse = lambda request: 0
        (cause,) = await it.rig.outcomes([read])
        if cause != "drive":
            break
        it.poll += 5_000
    return cause


@pytest.mark.parametrize("status", [403, open_bug(503, "busy-answer-shields-a-corrupt-file")])
async def test_a_corrupt_file_is_blamed_whatever_keeps_the_gateway_out(
    tmp_path, monkeypatch, status
):
    async with after_service(tmp_path, monkeypatch, status) as it:
        it.refuse = lambda request: 200 * (request.path == it.large)
        cause = await verdict(it, it.large)
    assert cause == "media"


@pytest.mark.parametrize("status", [0, open_bug(403, "denied-gateway-keeps-a-refused-file")])
async def test_a_refused_file_is_blamed_though_the_gateway_may_not_download(
    tmp_path, monkeypatch, status
):
    async with after_service(tmp_path, monkeypatch, status) as it:
        it.refuse = lambda request: 403 * (request.path == it.large)
        cause = await verdict(it, it.large, MANY_TRIES)
    assert cause == "media"


@pytest.mark.parametrize("fits_beside", [True, open_bug(False, "retest-gets-no-room")])
async def test_a_refused_file_leaves_room_to_learn_that_an_outage_is_over(
    tmp_path, monkeypatch, fits_beside
):
    room_bytes = (LARGE + SMALL) // SCALE - (not fits_beside)
    async with after_service(tmp_path, monkeypatch, staged_bytes=room_bytes) as it:
        it.refuse = lambda request: 403 * is_download(request, by_gateway=True)
        await it.rig.outcomes(it.rig.recall(next(it.visits), "T1", it.rig.reads("T1")[:1]))
        it.refuse = lambda request: 403 * (request.path == it.small)
        cause = await verdict(it, it.small, None if fits_beside else MANY_TRIES)
    assert cause == "media"
