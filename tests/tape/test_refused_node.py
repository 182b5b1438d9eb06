"""A site that serves some of our machines, and not others."""

import asyncio
import contextlib
import itertools
import shutil
import time
from types import SimpleNamespace

import pytest
from OpenSSL import crypto

from carousel.net.ports import free_port
from carousel.protocol.tape import Sample, Samples
from carousel.tape.rest import health, schema, server, witness
from tests.support.sites import make_site, until
from tests.tape.rig import site_tls
from tests.tape.test_gateway import LARGE, SCALE, SMALL, assert_clean, connected
from tests.tape.test_stubborn_calls import Front


def is_download(request, by_gateway):
    """A node sends no User-Agent."""
    ours = ("User-Agent" in request.headers) == by_gateway
    return ours and request.method == "GET" and request.path.startswith("/raw")


@pytest.mark.parametrize("status", [403, 404, 200])
async def test_no_file_is_blamed_for_what_only_its_node_is_denied(tmp_path, monkeypatch, status):
    Front(monkeypatch, lambda request: status * is_download(request, by_gateway=False))
    async with connected(tmp_path, "dcache", [SMALL, LARGE]) as rig, rig.tape():
        reads = rig.recall(1, "T0")
        assert await rig.outcomes(reads) == ["staged", "node"]
        assert "s1" in rig.failed()[reads[1].copy].detail
    assert_clean(rig)


async def test_nor_for_what_only_the_gateway_is_denied(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: None)
    async with connected(tmp_path, "dcache", [SMALL, LARGE], poll_s=500) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        front.refuse = lambda request: 403 * is_download(request, by_gateway=True)
        small, large = rig.reads("T1")
        rig.recall(2, "T1", [small])
        await until(lambda: len(front.refused) >= 4)
        await asyncio.sleep(0.02)
        rig.recall(3, "T1", [large])  # its node is served while the other is under suspicion
        assert await rig.outcomes([small, large]) == ["drive", "staged"]


async def test_nodes_are_not_sent_an_authority_that_cannot_be_parsed(tmp_path):
    tls, files = site_tls(make_site(tmp_path / "other"), ask_certificate=False)
    (folder := tmp_path / "hashed").mkdir()
    name = crypto.load_certificate(crypto.FILETYPE_PEM, files.authority.read_bytes())
    shutil.copy(files.authority, folder / f"{name.subject_name_hash():08x}.0")
    (folder / "00000000.0").write_bytes(files.authority.read_bytes()[:200])
    port = free_port()
    site = connected(
        tmp_path, "dcache", [LARGE], authorities=str(folder), url=f"davs://localhost:{port}"
    )
    async with site as rig, server.serve(rig.remote, port, None, tls), rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))


@contextlib.asynccontextmanager
async def wrong_files(tmp_path, monkeypatch, status):
    """The site has served T0, gives the files of T1 wrong, and answers the gateway's downloads
    with `status`, if any. Yields what a read of one comes to at a poll: the witness has no
    other clock.
    """
    front, clock = Front(monkeypatch, lambda request: None), SimpleNamespace(monotonic=lambda: 1)
    monkeypatch.setattr(witness, "time", clock)
    async with connected(tmp_path, "dcache", [LARGE] * 2) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))  # two, which would make a failed test sure
        spoilt = [read.path for read in rig.reads("T1")]
        front.refuse = lambda r: (
            status * is_download(r, by_gateway=True) or 200 * (r.path in spoilt)
        )
        if not status:  # so that the test fails, though its download may begin
            spoilt += [read.path for read in rig.reads("T0")]
        visits, tape = itertools.count(2), rig.site.cluster.tape

        async def verdict(file, poll):
            clock.monotonic = lambda: 1 + poll * tape.poll_s / tape.time_scale
            (cause,) = await rig.outcomes(rig.recall(next(visits), "T1", [rig.reads("T1")[file]]))
            return cause

        yield verdict


async def test_a_wrong_file_is_blamed_though_the_gateway_may_not_download(tmp_path, monkeypatch):
    """But only after as long as with any test that says little."""
    async with wrong_files(tmp_path, monkeypatch, 403) as verdict:
        causes = [await verdict(0, poll) for poll in (0, 239, 241, 242, 5_000)]
    assert causes == ["drive", "drive", "media", "media", "media"]


@pytest.mark.parametrize("status", [0, 429, 503])
async def test_but_never_while_the_site_is_merely_failing(tmp_path, monkeypatch, status):
    async with wrong_files(tmp_path, monkeypatch, status) as verdict:
        assert [await verdict(0, poll) for poll in (0, 241, 5_000)] == ["drive"] * 3


async def test_later_work_has_polls_of_its_own_but_only_once(tmp_path, monkeypatch):
    async with wrong_files(tmp_path, monkeypatch, 403) as verdict:
        assert [await verdict(0, poll) for poll in (0, 241)] == ["drive", "media"]
        assert [await verdict(1, poll) for poll in (250, 489)] == ["drive", "drive"]
        assert [await verdict(file, 491) for file in (0, 1)] == ["media", "media"]


COUNTED_AS_ONE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/old-failure-spends-the-patience.md"
)


@pytest.mark.parametrize("second_poll", [200, pytest.param(5_000, marks=COUNTED_AS_ONE)])
async def test_the_time_between_two_outages_is_no_outage(tmp_path, monkeypatch, second_poll):
    """The file is asked for once in each of two short spells of wrong bytes, and nothing is
    asked for between them.
    """
    async with wrong_files(tmp_path, monkeypatch, 403) as verdict:
        assert [await verdict(0, poll) for poll in (0, second_poll)] == ["drive", "drive"]


async def test_a_refused_file_is_blamed_once_an_outage_is_over(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: None)
    async with connected(tmp_path, "dcache", [SMALL] * 2) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        front.refuse = lambda request: 403 * is_download(request, by_gateway=True)
        assert await rig.outcomes(rig.recall(2, "T1", rig.reads("T1")[:1])) == ["drive"]
        front.refused.clear()
        (closed,) = rig.recall(3, "T1", rig.reads("T1")[:1])
        await until(lambda: sum(path != closed.path for path in front.refused) >= 2)
        assert closed.copy not in rig.failed()  # it keeps its pin through tests that fail
        front.refuse = lambda r: 403 * (is_download(r, by_gateway=True) and r.path == closed.path)
        assert await rig.outcomes([closed]) == ["media"]
    assert_clean(rig)


UNTESTED = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/refused-file-outlives-the-outage.md"
)


@pytest.mark.parametrize("has_served", [True, pytest.param(False, marks=UNTESTED)])
async def test_refused_files_in_a_row_are_blamed_in_the_end(tmp_path, monkeypatch, has_served):
    monkeypatch.setattr(health, "FAILURES_IN_A_ROW", 1)
    front = Front(monkeypatch, lambda request: None)
    async with connected(tmp_path, "dcache", [SMALL]) as rig, rig.tape():
        rig.send(Samples([Sample(read.path, read.size, "T0") for read in rig.reads("T0")]))
        if has_served:
            await rig.check_bytes(rig.recall(1, "T0"))
        front.refuse = lambda request: 403 * request.path.startswith("/raw/1/")
        (closed,) = rig.recall(2, "T1")
        await until(lambda: rig.failed() or (not has_served and len(front.refused) > 30))
        front.refuse = lambda request: None
        causes = await rig.outcomes([closed])
    assert causes == ["media"]


async def test_a_gateway_that_was_paused_looks_at_its_test_before_it_blames(tmp_path, monkeypatch):
    front = Front(monkeypatch, lambda request: None)
    async with connected(tmp_path, "dcache", [SMALL]) as rig, rig.tape():
        (sound,) = rig.recall(1, "T0")
        await rig.check_bytes([sound])
        status = rig.remote.status

        def too_early(name):
            if (answer := status(name)).files[0].path != sound.path:
                return answer
            rig.remote.status = status
            time.sleep(2)  # longer than a test may take
            return schema.Status([])

        rig.remote.status = too_early
        front.refuse = lambda request: 403 * is_download(request, by_gateway=True)
        assert await rig.outcomes(rig.recall(2, "T1")) == ["drive"]
        assert rig.remote.status == status


@pytest.mark.parametrize("room_files", [2, 1])
async def test_no_refused_download_is_blamed_while_a_request_waits(
    tmp_path, monkeypatch, room_files
):
    front = Front(monkeypatch, lambda request: None)
    room_bytes = room_files * SMALL // SCALE
    site = connected(tmp_path, "dcache", [SMALL] * 2, impatient=True, staged_bytes=room_bytes)
    async with site as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        refused, waiting = rig.reads("T1")
        recall = rig.remote._recall
        rig.remote._recall = lambda files: recall([f for f in files if f.path != waiting.path])
        front.refuse = lambda request: 403 * is_download(request, by_gateway=True)
        rig.recall(2, "T1", [refused, waiting])
        assert await rig.outcomes([refused]) == ["drive"]
