"""What changes on a node's disk while the node runs is found."""

import asyncio
import errno
import hashlib
import os
import random
import shutil
from pathlib import Path

import pytest

from carousel.errors import Corrupt
from carousel.protocol.storage import OutputKey
from carousel.storage import scrub
from carousel.storage.output_index import OutputIndex
from carousel.storage.outputs import Damaged, Outputs
from tests.support.output_bytes import LARGE, SMALL
from tests.support.sites import running, until
from tests.support.stored_outputs import cluster

__all__ = ["cluster"]

KEY = OutputKey(0, 1, 1)


@pytest.fixture
async def area(tmp_path, monkeypatch):
    monkeypatch.setattr(scrub, "SCRUB_REST_S", 0.01)
    yield (area := Outputs(tmp_path / "outputs", 10**9, lambda _: None))
    await area.close()


async def store(area: Outputs, attempt: int, data: bytes = SMALL) -> None:
    async def pour(sink) -> int:
        sink(data)
        return len(data)

    key, sha256 = OutputKey(0, attempt, attempt), hashlib.sha256(data).digest()
    if data is LARGE:
        await area.receive(key, len(data), sha256, pour)
    else:
        await area.put_one(key, sha256, data)


def checkpoint(area: Outputs):
    return area.write(lambda shelf: shelf._db.execute("PRAGMA wal_checkpoint(FULL)").fetchall())


async def test_a_pass_ends_though_outputs_come_faster_than_it_reads(area, monkeypatch):
    check, read = area.check, []

    async def check_beside_a_production(outputs):
        for output in outputs:
            read.append(output.attempt)
            await store(area, len(read) + 1)
        return await check(outputs)

    await store(area, 1)
    monkeypatch.setattr(area, "check", check_beside_a_production)
    async with running(scrub.scrub_for_ever(area)):
        await until(lambda: len(read) > 20)
    assert read.count(1) > 2


async def test_a_scrub_that_cannot_save_its_mark_reads_everything(area, monkeypatch):
    def refuse(*_, **__):
        raise OSError("the disk is read-only")

    for attempt in range(3):
        await store(area, attempt, LARGE)
        area.layout.file(attempt).write_bytes(LARGE[::-1])
    monkeypatch.setattr(scrub, "PAGE", 1)
    monkeypatch.setattr(OutputIndex, "set_scrubbed", refuse)
    async with running(scrub.scrub_for_ever(area)):
        await until(lambda: len(area.bad) == 3)


@pytest.mark.parametrize("finder", ["audit", "scrub", "reader"])
@pytest.mark.parametrize("place", ["file", "database", "log"])
async def test_rot_is_found_under_every_cache(area, monkeypatch, place, finder):
    data = LARGE if place == "file" else random.Random(1).randbytes(100)

    def read_from_the_disk(descriptor, *_):
        path = Path(f"/proc/self/fd/{descriptor}")
        with path.open("r+b") as file:
            file.write(path.read_bytes().replace(data[:100], bytes(100)))

    await store(area, KEY.attempt, data)
    if place == "database":
        await checkpoint(area)
    assert await area.get(KEY) == await area.verify(KEY)
    monkeypatch.setattr(os, "posix_fadvise", read_from_the_disk)
    if finder == "audit":
        assert await area.missing([KEY], deep=True) == [KEY.attempt]
    elif finder == "reader":
        with pytest.raises(Corrupt):
            await area.verify(KEY)
    else:
        async with running(scrub.scrub_for_ever(area)):
            await until(lambda: area.bad)


@pytest.mark.parametrize("same_size", [False, True])
async def test_outputs_that_a_rollback_in_place_has_taken_are_repaired(cluster, same_size):
    folder, old = cluster.site.data("s1") / "outputs", cluster.site.folder / "old"
    await cluster.commit([1, 2])
    loser = await cluster.run_task(3)
    await cluster.settled()
    shutil.copytree(folder, old)
    await cluster.commit([3])
    if same_size:
        cluster.offer([loser])
        await until(lambda: cluster.on_disk("s1") == [1, 2, 3])
    incarnation = cluster.live("s1").facts.incarnation
    for path in old.glob("outputs.sqlite*"):
        with (folder / path.name).open("r+b") as file:
            file.write(path.read_bytes().ljust((folder / path.name).stat().st_size, b"\0"))
    await until(lambda: cluster.live("s1").facts.incarnation != incarnation)
    await cluster.healthy([1, 2, 3])


async def test_an_old_database_that_is_put_under_the_present_log_is_noticed(area, tmp_path):
    shutil.copy(area.layout.database, old := tmp_path / "old")
    os.utime(old, (0, 0))
    await store(area, 1)
    shutil.copy2(old, area.layout.database)
    with pytest.raises(Damaged):
        await asyncio.wait_for(area.watch(), 30)


async def test_a_copy_on_a_disk_that_has_turned_read_only_is_good(area, monkeypatch):
    def refuse(_):
        raise OSError(errno.EROFS, "Read-only file system")

    await store(area, KEY.attempt, LARGE)
    monkeypatch.setattr(os, "fsync", refuse)
    assert await area.missing([KEY], deep=True) == []
