"""A delete that is cut short, by a crash or by the disk, never leaves a copy half gone."""

import asyncio
import errno
import os
import threading

import pytest

from carousel.common.eventlog import EventLog
from carousel.errors import Conflict
from carousel.protocol import storage as m
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.storage import Copy
from carousel.storage import buffer, entry
from tests.support.sites import make_site, until
from tests.support.sizes import SMALL, both_sizes
from tests.support.storage import read_of, rig_of


@pytest.fixture
async def rig(tmp_path):
    async with rig_of(make_site(tmp_path / "cluster", storage=2)) as rig:
        yield rig


@pytest.fixture
def unlinks(monkeypatch):
    """Those of staged files fail while `broken`, either before or after they take effect."""

    class Unlinks:
        broken, effective, failures = True, False, 0

    real = os.unlink

    def unlink(path, **options):
        if not (Unlinks.broken and "/buffer/" in str(path)):
            return real(path, **options)
        if Unlinks.effective and os.path.exists(path):
            real(path)
        Unlinks.failures += 1
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr(os, "unlink", unlink)
    monkeypatch.setattr(buffer, "UNLINK_RETRY_S", 0.01)
    return Unlinks


async def delete_in_vain(rig, unlinks, data: bytes) -> None:
    await rig.tape.deliver(read_of(1, data), data)
    rig.send(m.Delete([1]))
    await until(lambda: unlinks.failures > 3)
    await rig.listing("s1")


@both_sizes
async def test_a_release_is_not_acknowledged_while_its_file_stays(rig, unlinks, data):
    await delete_in_vain(rig, unlinks, data)
    assert (await rig.barrier()).buffer_bytes == len(data)  # which does not wait for it
    assert rig.buffer_files() and not rig.removed()
    unlinks.broken = False
    await until(rig.removed)
    assert (await rig.barrier()).buffer_bytes == 0
    assert rig.removed() == [1] and not rig.buffer_files()


@both_sizes
@pytest.mark.parametrize("unlinked", [False, True], ids=["before", "after"])
async def test_a_node_that_ends_around_an_unlink_lists_what_is_really_there(
    rig, unlinks, data, unlinked
):
    unlinks.effective = unlinked
    await delete_in_vain(rig, unlinks, data)
    await rig.stop("s1")
    unlinks.broken = False
    await rig.start("s1")
    listed = rig.listed() + [copy.copy for copy in rig.hello().arriving]
    on_disk = sum(path.stat().st_size for path in rig.buffer_files())
    assert len(listed) == len(rig.buffer_files()) <= (not unlinked)
    assert (await rig.barrier()).buffer_bytes == on_disk == len(data) * len(listed)
    rig.send(m.Delete(listed))
    assert (await rig.barrier()).buffer_bytes == 0 and not rig.buffer_files()


async def test_a_node_that_is_stopped_says_that_it_is_restarting(rig):
    await rig.stop("s1")
    await until(lambda: rig.leader.of(m.Restarting))


async def test_a_read_from_before_a_relief_of_the_tape_service_is_refused(rig):
    rig.send(m.SetShare(1_000, read_floor=5))
    await rig.listing("s1")
    with pytest.raises(Conflict, match="relieved"):
        await rig.tape.deliver(read_of(4, b"x"), b"x")
    await rig.tape.deliver(read_of(5, b"x"), b"x")


async def test_a_broken_copy_that_cannot_be_unlinked_does_not_stop_the_start(rig, unlinks):
    await rig.stop("s1")
    (rig.site.data("s1") / "buffer" / "1-101-10-0.part").write_bytes(b"half")
    await rig.start("s1")
    assert (await rig.barrier()).buffer_bytes == 10 and not rig.hello().staged


async def test_a_small_file_is_staged_while_a_backlog_of_deletes_waits(rig, monkeypatch):
    begun, go = threading.Event(), threading.Event()
    await rig.tape.deliver(read_of(1, SMALL), SMALL)
    monkeypatch.setattr("carousel.storage.buffer.confirm", lambda *_: begun.set() or go.wait(30))
    monkeypatch.setattr("carousel.transfer.batcher.MAX_WAITING_BYTES", 0)
    rig.send(m.Delete([1]))
    try:
        await until(begun.is_set)
        await rig.tape.deliver(read_of(2, SMALL), SMALL)
        assert not rig.removed()
    finally:
        go.set()
    assert (await rig.barrier()).buffer_bytes == len(SMALL)


async def test_a_delete_during_the_last_fsync_of_a_recall_removes_the_copy(tmp_path, monkeypatch):
    syncing, deleted, told = threading.Event(), threading.Event(), []

    def sync_name(_):
        syncing.set()
        deleted.wait()

    async def pour(sink) -> int:
        sink(b"bytes")
        return 5

    monkeypatch.setattr(entry.Arrival, "sync_name", sync_name)
    area = buffer.Buffer(tmp_path, 100, EventLog(None, ""), told.append)
    await area.open()
    area.set_share(100)
    recall = asyncio.create_task(area.receive(Copy(1, 1, 5, 0), NO_CHECKSUM, pour))
    await until(syncing.is_set)
    try:
        area.delete([1], "lost")
    finally:
        deleted.set()
    with pytest.raises(Conflict, match="deleted while it arrived"):
        await recall
    await area.close()
    assert (told, area.used_bytes, os.listdir(tmp_path)) == ([m.Removed([1])], 0, [])
