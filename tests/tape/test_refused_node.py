"""A site that serves some of our machines, and not others."""

import asyncio
import math
import shutil
import time

import pytest
from OpenSSL import crypto

from carousel.net.ports import free_port
from carousel.tape.rest import schema, server, witness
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


async def test_a_wrong_file_is_blamed_though_the_gateway_may_not_download(tmp_path, monkeypatch):
    """But only after as long as with any test that says little."""
    front = Front(monkeypatch, lambda request: 403 * is_download(request, by_gateway=True))
    async with connected(tmp_path, "dcache", [LARGE] * 2) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))  # two, which would make a failed test sure
        others, spoilt = front.refuse, rig.reads("T1")[0].path
        front.refuse = lambda r: others(r) or 200 * (r.path == spoilt)
        for visit, (polls, cause) in enumerate([(math.inf, "drive"), (0, "media")], 2):
            monkeypatch.setattr(witness, "UNSURE_POLLS", polls)
            assert await rig.outcomes(rig.recall(visit, "T1", rig.reads("T1")[:1])) == [cause]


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
