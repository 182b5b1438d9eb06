"""A node takes a staged copy from another, and says how much its disk can hold."""

import asyncio
import errno
import os
import shutil
import zlib
from types import SimpleNamespace

import pytest

from carousel.common import files
from carousel.protocol import storage as m
from carousel.protocol.room import CopiesSynced, DiskRoom, SyncCopies, TakeCopy
from carousel.protocol.worker import Input
from carousel.storage import node
from tests.support.sites import make_site, until
from tests.support.storage import read_of, rig_of


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        yield rig


async def staged_on_s1(rig, data):
    await rig.tape.deliver(read_of(1, data), data)
    nodes = [m.Address(c.name, rig.site.url(c), 0, True) for c in rig.site.cluster.storage]
    rig.send(m.Directory(nodes), "s2")
    return TakeCopy(2, 101, len(data), zlib.adler32(data), "s1", 1)


@pytest.mark.parametrize("size", [0, 1_000, 3 << 20])
async def test_a_copy_is_taken_from_another_node(rig, size):
    rig.send(await staged_on_s1(rig, data := os.urandom(size)), "s2")
    await until(lambda: 2 in rig.staged())
    assert await rig.worker.fetch(Input(101, 2, "s2", size)) == data
    assert len(rig.buffer_files("s1")) == 1


@pytest.mark.parametrize("size", [1_000, 3 << 20])
async def test_a_copy_that_is_said_to_be_synced_outlives_a_power_cut(tmp_path, disks, size):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        rig.send(await staged_on_s1(rig, data := os.urandom(size)), "s2")
        await until(lambda: 2 in rig.staged())
        rig.send(SyncCopies([2, 99]), "s2")
        assert await until(lambda: rig.leader.of(CopiesSynced)) == [CopiesSynced([2])]
        by_then = dict(disks.synced)
    disks.synced = by_then
    disks.cut(rig.site.data("s2"))
    (path,) = rig.buffer_files("s2")
    assert path.suffix == ".ok" and path.read_bytes() == data


@pytest.fixture
def fsync_errors(monkeypatch):
    """Each fails one fsync of a copy."""
    fsync, errors = os.fsync, []

    def failing(descriptor):
        if errors and "/buffer/" in os.readlink(f"/proc/self/fd/{descriptor}"):
            raise OSError(errors.pop(), "refused")
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", failing)
    return errors


async def is_refused_and_left_to_the_leader(rig):
    for count in (1, 2):
        rig.send(SyncCopies([1]))
        await until(lambda count=count: len(rig.leader.of(CopiesSynced)) == count)
    assert rig.leader.of(CopiesSynced) == [CopiesSynced([], [1])] * 2
    await rig.barrier()
    assert rig.buffer_files("s1") and not rig.removed()


@pytest.mark.parametrize("size", [5, 3 << 20])
@pytest.mark.parametrize("error", [errno.EIO, errno.ENOSPC])
async def test_a_copy_whose_fsync_has_failed_is_served_and_never_said_to_be_synced(
    rig, fsync_errors, size, error
):
    fsync_errors.append(error)
    await staged_on_s1(rig, data := os.urandom(size))
    await until(lambda: size == 5 or not fsync_errors)
    await is_refused_and_left_to_the_leader(rig)
    assert await rig.worker.fetch(Input(101, 1, "s1", size)) == data


async def test_a_copy_whose_folder_cannot_be_fsynced_is_refused_too(rig, monkeypatch):
    await staged_on_s1(rig, b"bytes")
    sync = files.sync

    def failing(path):
        if path.name == "buffer":
            raise OSError(errno.EIO, "refused")
        sync(path)

    monkeypatch.setattr(files, "sync", failing)
    await is_refused_and_left_to_the_leader(rig)


@pytest.mark.parametrize("on_disk", ["zeros", "an error"])
async def test_a_restart_does_not_take_cached_bytes_for_written_ones(
    rig, fsync_errors, monkeypatch, on_disk
):
    fsync_errors.append(errno.EIO)
    await staged_on_s1(rig, os.urandom(3 << 20))
    await until(lambda: not fsync_errors)
    await rig.stop("s1")
    (path,) = rig.buffer_files("s1")

    def drop_cache(descriptor, offset, length, advice):
        if advice == os.POSIX_FADV_DONTNEED and os.fstat(descriptor).st_ino == inode:
            if on_disk == "an error":
                raise OSError(errno.EIO, "Input/output error")
            path.write_bytes(bytes(3 << 20))

    inode = path.stat().st_ino
    monkeypatch.setattr(os, "posix_fadvise", drop_cache)
    await rig.start("s1")
    if on_disk == "zeros":
        assert not rig.buffer_files("s1")
    else:
        await is_refused_and_left_to_the_leader(rig)


@pytest.mark.parametrize("fault", ["gone", "checksum", "no room", "unknown node"])
async def test_a_copy_that_cannot_be_taken_is_reported_as_removed(rig, fault):
    order = await staged_on_s1(rig, b"bytes")
    order.source_copy += 10 * (fault == "gone")
    order.adler32 += fault == "checksum"
    order.source += "x" * (fault == "unknown node")
    if fault == "no room":
        rig.send(m.SetShare(1), "s2")
    rig.send(order, "s2")
    await until(lambda: 2 in rig.removed())
    assert not rig.buffer_files("s2") and not (await rig.barrier("s2")).buffer_bytes


async def test_a_node_that_is_stopping_still_hands_a_copy_over(rig, monkeypatch):
    monkeypatch.setattr(node, "HAND_OVER_S", 5)
    order = await staged_on_s1(rig, b"bytes")
    stopping = asyncio.create_task(rig.stop("s1"))
    await until(lambda: rig.leader.of(m.Restarting))
    rig.send(order, "s2")
    await until(lambda: 2 in rig.staged() + rig.removed())
    await stopping
    assert 2 in rig.staged()


async def test_a_node_offers_no_more_buffer_than_its_disk_holds(tmp_path, monkeypatch):
    usage = SimpleNamespace(free=10**9 // 2, total=10**9)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    async with rig_of(make_site(tmp_path / "cluster", cap_bytes=10**10, storage=2)) as rig:
        assert rig.hello().most_bytes == 10**9
        await until(lambda: len(rig.leader.of(DiskRoom)) == 2)  # one from each node
        assert all(0 < room.buffer_bytes < usage.free for room in rig.leader.of(DiskRoom))
        rig.send(m.SetShare(10**6))
        await until(lambda: DiskRoom(None) in rig.leader.of(DiskRoom))
