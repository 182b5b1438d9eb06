"""Sent files that no campaign has named take little room, and otherwise last for their day."""

import os
import time

import pytest

from carousel.consensus import upload_cache
from carousel.consensus.blobs import BlobStore
from carousel.errors import Corrupt, TooLarge
from tests.support import logs


async def offer(store: BlobStore, number: int, sender: str = "ann") -> str:
    (path := store.scratch()).write_bytes(b"%d" % number)
    return await store.offer(path, sender)


async def test_a_flood_pushes_out_only_its_senders_own_unnamed_files(tmp_path, monkeypatch):
    monkeypatch.setattr(upload_cache, "MAX_BYTES", 6 * upload_cache.LEAST_BYTES)
    store = BlobStore(tmp_path)
    bobs, named, in_use = await offer(store, 0, "bob"), await offer(store, 1), await offer(store, 2)
    await store.secure([named], 1)
    store = BlobStore(tmp_path)  # a restart forgets nothing
    with store.keeping([in_use]):
        flood = [await offer(store, number) for number in range(3, 30)]
    assert [name for name in flood if await store.find(name)] == flood[-4:]
    assert [await store.read(name) for name in (bobs, named, in_use)] == [b"0", b"1", b"2"]
    assert sum(path.is_file() for path in tmp_path.rglob("*")) == 7


async def test_the_files_of_one_submission_fit_on_a_small_disk(tmp_path, monkeypatch):
    usage = upload_cache.shutil.disk_usage(tmp_path)

    def stored() -> int:
        return sum(path.is_file() for path in tmp_path.rglob("*"))

    free = lambda _: usage._replace(free=(16 - stored()) * upload_cache.LEAST_BYTES)  # noqa: E731
    monkeypatch.setattr("shutil.disk_usage", free)
    store = BlobStore(tmp_path)
    sent = [await offer(store, number) for number in range(9)]
    assert [name for name in sent if await store.find(name)] == sent[1:]
    await store.secure(sent[1:5], 1)
    assert stored() == 8
    monkeypatch.setattr(upload_cache, "FRESH_S", -1)
    store.clear_scratch()
    assert [name for name in sent if await store.find(name)] == [*sent[1:5], sent[-1]]


async def test_a_file_goes_after_its_day_with_no_checkpoint(tmp_path):
    store = BlobStore(tmp_path)
    old, new = await offer(store, 0), await offer(store, 1)
    os.utime(await store.find(old), (0, time.time() - upload_cache.KEEP_S - 1))
    (store := BlobStore(tmp_path)).clear_scratch()
    assert not await store.find(old) and await store.find(new)


async def test_a_damaged_file_is_never_named_and_can_be_sent_again(tmp_path):
    store = BlobStore(tmp_path)
    (await store.find(name := await offer(store, 0))).write_bytes(b"rot")
    for use in store.read(name), store.secure([name], 1):
        with pytest.raises(Corrupt):
            await use
    assert await store.read(await offer(store, 0, "bob")) == b"0"
    assert len(list(tmp_path.glob("lobby/*"))) == 1


async def test_lists_that_the_log_never_names_leave_as_much_room_as_they_take(
    tmp_path, monkeypatch
):
    store = BlobStore(tmp_path)
    usage = upload_cache.shutil.disk_usage(tmp_path)._replace(free=1_500)
    monkeypatch.setattr("shutil.disk_usage", lambda _: usage)
    (first := store.scratch()).write_bytes(bytes(1_000))
    store.require_room(first)
    name = await store.publish(first)
    (second := store.scratch()).write_bytes(bytes(999))
    with pytest.raises(TooLarge):
        store.require_room(second)
    await store.secure([name], 1)
    store.require_room(second)


async def test_a_sent_file_outlasts_a_checkpoint_and_its_leader(tmp_path):
    async with logs.started(tmp_path) as cluster:
        leader = await cluster.write(1)
        name = await offer(leader.log.blobs, 7)
        leader = await cluster.write(2)
        await leader.checkpoint()
        await cluster.settled()
        await cluster.kill(leader.name)
        successor = await cluster.write(1)
        assert await successor.log.blobs.read(name) == b"7"
        await successor.log.blobs.secure([name], 99)
        assert all(name in it.log.blobs.names() for it in cluster.keepers.values())
