import asyncio
import contextlib
import os
import signal
import sys
import time

import aiohttp
import msgspec
import polars as pl
import pytest
from yarl import URL

from carousel.common import eventlog, pages
from carousel.config import LibraryConfig, Listener
from carousel.net.ports import free_port
from carousel.protocol.storage import Address, Directory
from carousel.protocol.tape import Read, Recall, TakeBack, TapeHello, TapeReport
from carousel.site import credentials
from carousel.tape import copy_sender
from carousel.tape.simulator import conditions, library, recipe, server
from carousel.tape.simulator.cartridge import CHUNK_BYTES, Shelf
from carousel.transfer import pipe, ranges
from carousel.transfer.client import StorageClient
from tests.support.clusters import Shell
from tests.support.sites import fake_leader, make_site, paused_node, running, until
from tests.support.tape import Rig, archive, rigged, storage, violations

SCALE = 10_000
SMALL, LARGE = 2_000_000_123 // 100, 25_000_000_007  # 2 kB and 2.5 MB of real bytes
SIZES = [SMALL, LARGE, 0, SMALL, LARGE, SMALL]
CONFIG = LibraryConfig(drives=2, time_scale=3_000, size_scale=SCALE)


def prepare(tmp_path, sizes=SIZES, config=CONFIG):
    site = make_site(tmp_path / "cluster", tape=config)
    return site, archive(site.folder / "tape", sizes, scale=SCALE)


async def test_bytes_arrive_no_earlier_than_the_log_says_and_tape_is_unchanged(tmp_path):
    async with rigged(*prepare(tmp_path)) as rig, rig.tape():
        ordered_s = (time.time() - rig.origin_s) * CONFIG.time_scale
        await rig.check_bytes([read for n in range(3) for read in rig.recall(n + 1, f"T{n}")])
        timing = rig.leader.of(TapeHello)[0].timing
    assert timing.mount_s == 90 / 3_000
    assert timing.drive_bytes_per_s == pytest.approx(291_666_667 * 3_000 / SCALE)
    mounts, reads = rig.trace()
    assert (len(mounts), len(reads), mounts["aborted"].any()) == (3, 18, False)
    assert not violations(CONFIG, SIZES, mounts, reads)
    assert mounts["start_s"].min() >= ordered_s - 1
    staged = {r[2]: r[1] for r in eventlog.read(rig.journal, "storage") if r[0] == "staged"}
    for copy, end_s in reads.select("copy", "end_s").iter_rows():
        assert (staged[copy] - rig.origin_s) * CONFIG.time_scale >= end_s - 1
    shelf = Shelf(rig.site.folder / "tape")
    for label in shelf.labels():
        shelf.open(label).verify()
        assert not shelf.path(label).stat().st_mode & 0o222


async def test_a_stalled_process_catches_up_without_drift(tmp_path):
    sizes = [SMALL * 20] * 200
    async with rigged(*prepare(tmp_path, sizes)) as rig, rig.tape():
        reads = rig.recall(1, "T0")
        await until(rig.staged)
        time.sleep(0.2)  # longer than all the reads together
        await rig.outcomes(reads)
    mounts, reads = rig.trace()
    modelled_s = 90 + sum(sizes) / CONFIG.drive_bytes_per_s
    assert reads["end_s"].max() - mounts["start_s"][0] == pytest.approx(modelled_s)


async def test_a_slow_receiver_delays_the_drive(tmp_path, monkeypatch):
    monkeypatch.setattr(library, "DRIVE_BUFFER_BYTES", CHUNK_BYTES)
    monkeypatch.setattr(library, "LEAST_BUFFER_FILES", 1)
    deliver = copy_sender.CopySender.deliver

    async def slowly(self, read, data):
        await asyncio.sleep(0.3)
        return await deliver(self, read, data)

    monkeypatch.setattr(copy_sender.CopySender, "deliver", slowly)
    async with rigged(*prepare(tmp_path, [LARGE, LARGE])) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
    mounts, reads = rig.trace()
    assert (reads["end_s"] - reads["start_s"])[1] > 0.29 * CONFIG.time_scale
    assert not violations(CONFIG, [LARGE, LARGE], mounts, reads)


async def test_the_queue_outlives_a_leader(tmp_path):
    site, files = prepare(tmp_path)
    down = conditions.Outage([0, 1], 0, time.time() + 3_600)
    conditions.add(site.folder / "tape", down)
    rig = Rig(site, files, None)
    async with asyncio.timeout(60), contextlib.AsyncExitStack() as stack:
        async with fake_leader(site) as rig.leader:
            await stack.enter_async_context(rig.tape())
            reads = rig.recall(7, "T0")
            rig.send(TakeBack([reads[0].copy]))
            await rig.outcomes(reads[:1])
        async with fake_leader(site, epoch=2) as rig.leader:
            (hello,) = await until(lambda: rig.leader.of(TapeHello))
    assert [(v.visit, v.cartridge, v.reads) for v in hello.visits] == [(7, "T0", reads[1:])]
    assert [drive.state for drive in hello.drives] == ["down", "down"]


async def test_each_leader_hears_of_the_large_files_that_are_on_their_way(tmp_path, monkeypatch):
    monkeypatch.setattr(copy_sender, "REPORTED_BYTES", LARGE // SCALE)
    monkeypatch.setattr(StorageClient, "pull", lambda *_: asyncio.Future())
    site, files = prepare(tmp_path, [SMALL, LARGE])
    rig = Rig(site, files, None)

    def travelling():
        return [file for report in rig.leader.of(TapeReport) for file in report.travelling]

    async with asyncio.timeout(60), contextlib.AsyncExitStack() as stack:
        async with fake_leader(site) as rig.leader:
            await stack.enter_async_context(rig.tape())
            [_, large] = rig.recall(1, "T0")
            assert await until(travelling) == [large.file]
        async with fake_leader(site, epoch=2) as rig.leader:
            assert await until(travelling) == [large.file]


async def test_drives_stream_on_with_no_leader(tmp_path):
    site, files = prepare(tmp_path, config=LibraryConfig(time_scale=300, size_scale=SCALE))
    async with rigged(site, files) as rig, rig.tape():
        reads = rig.recall(1, "T0")
        await until(lambda: any(r[0] == "mount" for r in eventlog.read(rig.journal, "tape")))
        await rig.leader.hub.close()
        rows = lambda: [r for r in eventlog.read(rig.journal, "storage") if r[0] == "staged"]  # noqa: E731
        await until(lambda: len(rows()) == len(reads))
    assert rig.trace()[1]["delivered"].all()


@pytest.mark.parametrize("how", ["short", "corrupt"])
@pytest.mark.parametrize("size", [SMALL, LARGE])
async def test_a_bad_read_is_never_staged_even_with_no_checksum_on_record(tmp_path, how, size):
    site, files = prepare(tmp_path, [size])
    async with rigged(site, files) as rig, rig.tape():
        conditions.add(site.folder / "tape", conditions.BadReads(1, how))
        conditions.add(site.folder / "tape", conditions.Outage([1], 0, time.time() + 3_600))
        await until(lambda: rig.leader.of(TapeReport))
        (read,) = rig.reads("T0")
        read.adler32 = -1
        assert await rig.outcomes(rig.recall(1, "T0", [read])) == ["media"]
        await rig.check_bytes(rig.recall(2, "T0"))
    assert rig.trace()[1]["delivered"].to_list() == [False, True]


@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize("harm", ["cut short", "gone"])
async def test_a_cartridge_that_is_harmed_after_its_first_mount_gives_bad_reads(
    tmp_path, size, harm
):
    site, files = prepare(tmp_path, [size])
    path = Shelf(site.folder / "tape").path("T0")
    async with rigged(site, files) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        data = path.read_bytes()
        path.unlink()
        if harm == "cut short":
            path.write_bytes(data[: size // SCALE // 2])
        assert await rig.outcomes(rig.recall(2, "T0")) == ["media"]


async def test_a_large_file_that_no_server_can_find_is_a_bad_read(tmp_path):
    site, files = prepare(tmp_path, [SMALL, SMALL, LARGE])
    path = Shelf(site.folder / "tape").path("T0")
    async with rigged(site, files) as rig, rig.tape():
        small, *_, large = rig.reads("T0")
        await rig.check_bytes(rig.recall(1, "T0", [small]))
        data = path.read_bytes()
        path.unlink()
        path.write_bytes(data[:-1])  # the index is at the end, and only the drive has it in memory
        assert await rig.outcomes(rig.recall(2, "T0", [large])) == ["media"]


async def test_a_drive_dies_in_mid_stream(tmp_path):
    config, sizes = LibraryConfig(drives=2, mount_s=0, size_scale=SCALE), [LARGE, SMALL]
    site, files = prepare(tmp_path, sizes, config)
    async with rigged(site, files) as rig, rig.tape():
        reads = rig.recall(1, "T0")
        await until(lambda: any(r[0] == "mount" for r in eventlog.read(rig.journal, "tape")))
        conditions.add(site.folder / "tape", conditions.Outage([0], 0, time.time() + 60, True))
        assert await rig.outcomes(reads) == ["drive", "taken_back"]
        await rig.check_bytes(rig.recall(2, "T1", rig.reads("T1")[2:]))
    mounts, reads = rig.trace()
    assert reads["aborted"].to_list() == [True]
    assert not violations(config, sizes, mounts, reads)


async def test_what_cannot_be_read_is_named(tmp_path):
    site, files = prepare(tmp_path, [SMALL, SMALL])
    conditions.add(site.folder / "tape", conditions.Unreadable("T0", time.time() + 3_600))
    Shelf(site.folder / "tape").path("T1").unlink()
    async with rigged(site, files) as rig, rig.tape():
        for visit, label in ((1, "T0"), (2, "T1")):
            assert await rig.outcomes(rig.recall(visit, label)) == ["cartridge", "taken_back"]
        strangers = [Read(100, 0, 5, -1, "s1", "/nowhere"), rig.reads("T2")[0]]
        strangers[1].size += 1
        assert await rig.outcomes(rig.recall(3, "T2", strangers)) == ["missing", "missing"]
        await until(lambda: rig.ended() == [1, 2, 3])
        await rig.check_bytes(rig.recall(4, "T2"))


async def test_nothing_is_read_for_a_node_known_to_be_down(tmp_path, monkeypatch):
    monkeypatch.setattr(copy_sender, "PATIENCE_S", 0)
    async with rigged(*prepare(tmp_path, [SMALL])) as rig, rig.tape():
        for visit in (1, 2):
            assert await rig.outcomes(rig.recall(visit, "T0", rig.reads("T0", "s2"))) == ["node"]
    assert rig.trace()[1]["copy"].to_list() == [1]


async def test_a_node_that_restarts_costs_no_second_read(tmp_path, monkeypatch):
    monkeypatch.setattr(copy_sender, "PATIENCE_S", 60)
    site, files = prepare(tmp_path)
    async with fake_leader(site) as leader:
        rig = Rig(site, files, leader)
        async with rig.tape():
            reads = rig.recall(1, "T0")
            await until(lambda: any(r[0] == "read" for r in eventlog.read(rig.journal, "tape")))
            async with storage(rig):
                await rig.check_bytes(reads)


async def test_after_a_kill_every_copy_that_reached_a_node_has_a_read(tmp_path):
    sizes = [SMALL * 20, LARGE // 10] * 60
    site, files = prepare(tmp_path, sizes)
    command = ["-m", "carousel", "tape", "--cluster", site.folder, "--journal"]
    async with rigged(site, files) as rig:
        process = await asyncio.create_subprocess_exec(sys.executable, *command, rig.journal)
        try:
            await rig.greeted(TapeHello)
            rig.send(Recall(1, "T0", rig.reads("T0"), False, 3_600))
            rig.send(Recall(2, "T1", rig.reads("T1"), False, 3_600))
            await until(lambda: len(rig.staged()) > 10)
        finally:
            process.send_signal(signal.SIGKILL)
            await process.wait()
        async with rig.tape():
            assert not rig.leader.of(TapeHello)[-1].visits
            await rig.check_bytes(rig.recall(3, "T0", rig.reads("T0")[:2]))
    mounts, reads = rig.trace()
    begun = {row[2] for row in eventlog.read(rig.journal, "storage") if row[0] == "begin"}
    assert begun <= set(reads["copy"])
    assert set(rig.staged()) <= set(reads.filter(~pl.col("aborted"))["copy"])
    assert mounts["aborted"].to_list() == [True, True, False]
    assert not violations(CONFIG, sizes, mounts, reads)


async def test_a_drive_that_is_held_up_by_a_silent_node_goes_on_once_the_read_is_taken_back(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(library, "DRIVE_BUFFER_BYTES", CHUNK_BYTES)
    monkeypatch.setattr(library, "LEAST_BUFFER_FILES", 1)
    monkeypatch.setattr(pipe, "TICK_S", 10**6)
    async with rigged(*prepare(tmp_path, [LARGE, LARGE])) as rig, rig.tape():
        with paused_node() as (url, listener):
            reads = rig.reads("T0")
            reads[0].node = "s2"
            rig.send(Directory([Address("s2", url, 1, False, silent=True)]))
            rig.recall(1, "T0", reads)
            with (await asyncio.get_running_loop().sock_accept(listener))[0]:
                rig.send(TakeBack([reads[0].copy]))
                assert await rig.outcomes(reads) == ["node", "staged"]


@pytest.mark.parametrize("tls", [False, True])
async def test_listed_servers_send_the_files_and_one_that_is_down_costs_no_read(
    tmp_path, tls, monkeypatch
):
    monkeypatch.setattr("carousel.net.renewal.LOOK_S", 0)
    listed = [Listener(name=name, port=free_port()) for name in ("down", "up")]
    config = msgspec.structs.replace(CONFIG, server=listed)
    site = make_site(tmp_path / "cluster", tape=config, tls=tls)
    files = archive(site.folder / "tape", [LARGE], scale=SCALE)
    async with rigged(site, files) as rig, rig.tape():
        assert await rig.outcomes(rig.recall(1, "T0")) == ["drive"]
        credentials.renew(site, "all")  # the server then knows none of the service's first secrets
        async with running(server.run(site, "up")):
            await rig.check_bytes([read for n in range(3) for read in rig.recall(n + 2, f"T{n}")])


@pytest.mark.parametrize("size", [SMALL, LARGE])
@pytest.mark.parametrize("how", ["cut", "gone"])
async def test_a_cartridge_that_fails_while_it_is_in_use_gives_a_bad_read(tmp_path, size, how):
    async with rigged(*prepare(tmp_path, [size])) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
        path = Shelf(rig.site.folder / "tape").path("T0")
        path.chmod(0o644)
        os.truncate(path, size // SCALE // 2) if how == "cut" else path.unlink()
        assert await rig.outcomes(rig.recall(2, "T0")) == ["media"]


async def test_a_tape_server_gives_nothing_without_the_token(tmp_path):
    site, files = prepare(tmp_path)
    async with server.servers(site, CONFIG) as servers, aiohttp.ClientSession() as session:
        for name, authorised, status in [(files["file"][1], False, 401), ("../x", True, 404)]:
            url, headers, *_ = servers.source(servers.urls[0], "T0", name, None)
            answer = await session.get(
                URL(url, encoded=True), headers=headers if authorised else {}
            )
            assert (answer.status, await answer.read()) == (status, b"")


async def test_generated_files_take_no_disk_and_arrive_over_tls_as_their_recipe_says(tmp_path):
    config = LibraryConfig(time_scale=3_000)
    site = make_site(tmp_path / "cluster", tape=config, tls=True)
    for dataset, size in (("large", "17MB"), ("small", "10kB")):
        Shell(tmp_path)("library", "generate", 4, size, "--dataset", dataset)
    assert "0 damaged" in Shell(tmp_path)("library", "verify")
    kept = [path for path in (site.folder / "tape").rglob("*") if path.is_file()]
    assert sum(path.stat().st_size for path in kept) < 2_000
    text = {"adler32": pl.String}
    files = pl.read_csv(site.folder / "*.csv", schema_overrides=text).with_row_index("id")
    async with rigged(site, files) as rig, rig.tape():
        labels = enumerate(files["cartridge"].unique(), 1)
        await rig.check_bytes([read for visit in labels for read in rig.recall(*visit)])


async def test_a_large_file_is_served_in_ranges(tmp_path, monkeypatch):
    monkeypatch.setattr(ranges, "LEAST_RANGE_BYTES", pages.PAGE_BYTES)
    wanted, parse = [], server._wanted
    monkeypatch.setattr(server, "_wanted", lambda *ask: wanted.append(ask[1]) or parse(*ask))
    async with rigged(*prepare(tmp_path, [LARGE, 2 * LARGE])) as rig, rig.tape():
        await rig.check_bytes(rig.recall(1, "T0"))
    assert len(set(wanted)) == 3 and {"", "bytes=0-2097151"} < set(wanted)


async def test_a_range_of_a_generated_file_has_the_bytes_of_its_recipe(tmp_path):
    config = LibraryConfig(time_scale=3_000)
    site = make_site(tmp_path / "cluster", tape=config)
    Shell(tmp_path)("library", "generate", 1, "40MB", "--dataset", "large")
    name, label = pl.read_csv(site.folder / "large.csv").row(0)[:2]
    async with server.servers(site, config) as servers, aiohttp.ClientSession() as session:
        url, headers, *_ = servers.source(servers.urls[0], label, name, None)
        for start, size in [(0, 5), (7_999_999, 9_000_000), (server.RECIPE_BYTES, 10)]:
            wanted = {"Range": f"bytes={start}-{start + size - 1}"}
            answer = await session.get(URL(url, encoded=True), headers=headers | wanted)
            assert (answer.status, await answer.read()) == (206, recipe.content(name, size, start))
