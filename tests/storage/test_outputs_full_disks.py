"""Output areas on real file systems that are too small for them."""

import asyncio
import contextlib
import hashlib
import os
import shutil
import sqlite3
import subprocess
import zlib
from pathlib import Path
from types import SimpleNamespace

import pytest

from carousel.common.eventlog import EventLog
from carousel.errors import NoRoom
from carousel.protocol.storage import Copy, OutputKey
from carousel.storage import salvage, space
from carousel.storage.buffer import Buffer
from carousel.storage.footprint import Footprint
from carousel.storage.output_index import Layout
from carousel.storage.outputs import Outputs
from carousel.storage.space import Space

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="it mounts")

DATA = bytes(65_000)
SHA256 = hashlib.sha256(DATA).digest()
KEYS = [OutputKey(0, n, n) for n in range(1_500)]


@pytest.fixture
def disk(tmp_path):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=90m", "x", tmp_path], check=True)
    yield tmp_path
    subprocess.run(["umount", "-l", tmp_path], check=True)


@contextlib.asynccontextmanager
async def started(disk: Path):
    area = Outputs(disk / "outputs", 10**9, lambda _: None)
    try:
        await measure(area)
        yield area
    finally:
        await area.close()


async def measure(area: Outputs) -> None:
    buffer = SimpleNamespace(written_bytes=0, used_bytes=0, share_bytes=0, footprint=Footprint())
    buffer.is_on_own_disk, buffer.arriving_paths = True, []
    await Space(area.layout.folder, buffer, area, lambda _: None).measure()


async def repair(area: Outputs, keys: list[OutputKey], data: bytes = DATA) -> list[OutputKey]:
    """Return those for which there was room."""

    async def pour(sink) -> int:
        sink(data)
        return len(data)

    async def copy(key: OutputKey) -> OutputKey | None:
        with contextlib.suppress(NoRoom):
            if data is DATA:
                await area.put_one(key, SHA256, data)
            else:
                await area.receive(key, len(data), hashlib.sha256(data).digest(), pour)
            return key
        return None

    return list(filter(None, await asyncio.gather(*map(copy, keys))))


def fill(disk: Path) -> None:
    (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free))


@pytest.mark.parametrize("data", [DATA, bytes(1 << 20)], ids=["small", "large"])
async def test_repairs_leave_a_node_the_room_to_start_and_to_delete(disk, data):
    stored, step = [], 20_000_000 // len(data)
    for turn in range(2):
        async with started(disk) as area:
            for start in range(3 * turn * step, 3 * (turn + 1) * step, step):
                stored += await repair(area, KEYS[start : start + step], data)
            assert shutil.disk_usage(disk).free > 16 << 20
    assert len(stored) * len(data) > 40 << 20
    async with started(disk) as area:
        await area.collect(stored)
        assert area.used_bytes == 0


async def test_a_node_with_no_room_to_copy_its_log_starts_whole_and_can_delete(disk):
    async with started(disk) as area:
        area.layout.drop_ballast()
    with contextlib.closing(sqlite3.connect(area.layout.database)) as db:
        db.execute("PRAGMA wal_autocheckpoint = 0")
        rows = [(key.attempt, key.task, len(DATA), SHA256, DATA) for key in KEYS[:100]]
        db.executemany("INSERT INTO outputs VALUES (?, 0, ?, ?, ?, ?)", rows)
        db.commit()
        fill(disk)
    for _ in range(2):
        async with started(disk) as area:
            assert await area.missing(KEYS[:100], deep=True) == []
    async with started(disk) as area:
        await area.collect(KEYS[:100])
        assert area.used_bytes == 0


async def test_a_rush_of_outputs_leaves_a_log_that_the_ballast_covers(disk):
    async with started(disk) as area:
        assert await repair(area, KEYS[:400]) == KEYS[:400]
        assert (disk / "outputs/outputs.sqlite-wal").stat().st_size < 16 << 20


async def test_a_salvage_does_not_fill_the_disk(disk, monkeypatch):
    monkeypatch.setattr(salvage, "BATCH", 20)
    async with started(disk) as area:
        await repair(area, KEYS[:350])
        await repair(area, KEYS[350:700])
    salvage.set_aside(Layout(disk / "outputs"))
    async with started(disk) as area:
        await salvage.salvage(area)
        assert area.used_bytes and shutil.disk_usage(disk).free > 16 << 20


@pytest.mark.parametrize("inodes", [1_000, 100_000], ids=["inodes", "blocks"])
async def test_tiny_staged_files_leave_room_for_outputs_and_do_not_stop_dispatch(
    disk, monkeypatch, inodes
):
    async def pour(sink) -> int:
        sink(b"x")
        return 1

    subprocess.run(["mount", "-o", f"remount,nr_inodes={inodes}", disk], check=True)
    monkeypatch.setattr(space, "LEAST_FREE_BYTES", 88 << 20 if inodes > 1_000 else 0)
    monkeypatch.setattr(space, "UNSTAGED_BYTES", 85 << 20)
    buffer, told = Buffer(disk / "buffer", 10**6, EventLog(None, ""), lambda _: None), []
    async with started(disk) as area:
        await buffer.open()
        buffer.set_share(10**6)
        await (watcher := Space(disk / "buffer", buffer, area, told.append)).measure()
        with contextlib.suppress(NoRoom):
            for copy in range(1, 1_500):
                await buffer.receive(Copy(copy, copy, 1, 0), zlib.adler32(b"x"), pour)
        await buffer.close()
        await watcher.measure()
        assert not area.space().full and shutil.disk_usage(disk).free > 84 << 20
        assert await repair(area, KEYS[:100], bytes(70_000)) == KEYS[:100]
        assert told[-1].buffer_bytes == pytest.approx(buffer.used_bytes, rel=0.2)


@pytest.mark.parametrize(("inodes", "free"), [(0, 0), (999, -1)], ids=["btrfs", "CephFS"])
async def test_a_file_system_that_counts_no_free_inodes_is_not_full(
    disk, monkeypatch, inodes, free
):
    monkeypatch.setattr(space, "LEAST_FREE_BYTES", 0)
    facts = os.statvfs(disk)
    told = os.statvfs_result((*facts[:5], inodes, free, free, *facts[8:]))
    monkeypatch.setattr(os, "statvfs", lambda _: told)
    async with started(disk) as area:
        assert not area.space().full and await repair(area, KEYS[:1], bytes(70_000))


async def test_what_has_come_of_a_copy_takes_the_disks_room_only_once(disk, monkeypatch):
    monkeypatch.setattr(space, "UNSTAGED_BYTES", 0)
    data, has_come, may_end = bytes(30 << 20), asyncio.Event(), asyncio.Event()

    async def pour(sink) -> int:
        sink(data)
        has_come.set()
        await may_end.wait()
        return len(data)

    buffer, told = Buffer(disk / "buffer", 60 << 20, EventLog(None, ""), lambda _: None), []
    async with started(disk) as area:
        await buffer.open()
        buffer.set_share(60 << 20)
        first = asyncio.create_task(
            buffer.receive(Copy(1, 1, len(data), 0), zlib.adler32(data), pour)
        )
        await has_come.wait()
        await Space(disk / "buffer", buffer, area, told.append).measure()
        may_end.set()
        await first
        await buffer.receive(Copy(2, 2, len(data), 0), zlib.adler32(data), pour)
        await buffer.close()
    assert not told
