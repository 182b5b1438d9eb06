"""Files that a site does not stage or does not pin, and that are read all the same."""

import contextlib

import pytest

from carousel.errors import BadInput
from carousel.protocol.tape import TakeBack
from carousel.tape.gateway.adapter import Refused
from carousel.tape.gateway.check import check
from carousel.tape.rest import schema, site
from carousel.tape.rest.adapter import RestAdapter
from tests.support.gateways import (
    LARGE,
    SCALE,
    SMALL,
    Front,
    assert_clean,
    connected,
    obstacles,
    recorded,
    stop_drives,
)
from tests.support.sites import until


def keep_on_disk_only(rig, paths, how):
    """The site serves these files. It `fails` their stage, or `refuses` a request with one."""
    remote, stage, want, download = (
        rig.remote,
        rig.remote.stage,
        rig.remote._want,
        rig.remote.download,
    )

    def refusing(files):
        if how == "refuses" and any(file.path in paths for file in files):
            raise BadInput("it has no tape copy")
        return stage(files)

    def failing(name, path, entry):
        return (entry.finish("FAILED") or []) if path in paths else want(name, path, entry)

    remote.stage, remote._want = refusing, failing
    remote.download = lambda path: path in paths or download(path)
    remote.locate = lambda path: schema.ArchiveInfo(path, "DISK" if path in paths else "TAPE")


@pytest.mark.parametrize("how", ["fails", "refuses"])
async def test_a_file_on_disk_is_read_without_a_stage_and_not_released(tmp_path, monkeypatch, how):
    front = Front(monkeypatch, lambda request: 403 * ("/release/" in request.path))
    async with connected(tmp_path, "dcache", [SMALL, LARGE]) as rig, rig.tape():
        keep_on_disk_only(rig, rig.files["file"][:2], how)
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: not recorded(rig))
    assert not front.refused


@pytest.mark.parametrize("how", ["fails", "refuses"])
async def test_its_neighbours_come_from_tape_and_the_check_takes_it_too(tmp_path, how):
    async with connected(tmp_path, "dcache", [SMALL] * 4) as rig, rig.tape():
        keep_on_disk_only(rig, [path := rig.files["file"][1]], how)
        await rig.check_bytes(rig.recall(1, "T0"))
        async with contextlib.aclosing(RestAdapter(rig.site.cluster.tape, tmp_path)) as adapter:
            found = await check(adapter, path, 0.01, 10, print)
        assert (found.bytes, found.error) == (SMALL // SCALE, None)
    assert_clean(rig)


async def test_a_refusal_to_stage_a_file_that_is_on_tape_too_is_reported(tmp_path):
    async with connected(tmp_path, "dcache", [SMALL]) as rig, rig.tape():
        keep_on_disk_only(rig, rig.files["file"][:1], "refuses")
        rig.remote.locate = lambda path: schema.ArchiveInfo(path, "DISK_AND_TAPE")
        assert await rig.outcomes(rig.recall(1, "T0")) == ["media"]


def test_the_simulated_storm_misses_the_paths_that_the_real_one_does():
    assert list(site._found_by_storm(["/r1/f", "/r1-b/f", "/r2/f"])) == ["/r1-b/f", "/r2/f"]


async def test_files_that_storm_will_not_release_hold_up_no_others(tmp_path, monkeypatch):
    monkeypatch.setattr(site, "_found_by_storm", lambda paths: [])
    limit = 2 * SMALL // SCALE
    async with connected(tmp_path, "storm", [SMALL] * 4, staged_bytes=limit) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        await until(lambda: not (recorded(rig) or rig.remote._requests))
        assert not obstacles(rig)
    assert_clean(rig)


async def test_recalls_that_storm_will_not_cancel_end_with_their_request(tmp_path, monkeypatch):
    monkeypatch.setattr(site, "_found_by_storm", lambda paths: [])
    async with connected(tmp_path, "storm", [SMALL] * 2) as rig, rig.tape():
        stop_drives(rig)
        reads = rig.recall(1, "T0")
        await until(lambda: recorded(rig) == ["held"] * 2)
        rig.send(TakeBack([read.copy for read in reads]))
        await until(lambda: not (recorded(rig) or rig.remote.drives.visits()))


async def test_storm_brings_the_files_of_a_cartridge_that_it_has_begun_on(tmp_path):
    async with connected(tmp_path, "storm", [SMALL] * 2) as rig:
        rig.remote.drives.hold(0)
        paths = rig.files["file"][:2].to_list()
        name = rig.remote.stage([schema.StageFile(path) for path in paths])
        await until(lambda: {it.state for it in rig.remote.status(name).files} == {"STARTED"})
        rig.remote.cancel(name, paths)
        assert list(rig.remote._coming) == paths


async def test_dcaches_reason_for_a_refusal_is_passed_on(tmp_path):
    async with connected(tmp_path, "dcache", [SMALL]) as rig:
        keep_on_disk_only(rig, ["/a"], "refuses")
        async with contextlib.aclosing(RestAdapter(rig.site.cluster.tape, tmp_path)) as adapter:
            await adapter.connect()
            with pytest.raises(Refused, match="400 Bad Request: it has no tape copy"):
                await adapter.stage(["/a"])
