"""The local log: what it acknowledges is there after a restart, and damage is never silent."""

import hashlib
import shutil
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager

import pytest

from carousel.common.files import FORMAT
from carousel.config import Site
from carousel.consensus import blobs, room
from carousel.consensus.interface import MAX_ENTRY_BYTES, Checkpoint, Entry, Log, Lost, Term
from carousel.consensus.open import bootstrap, open_log
from carousel.errors import Conflict, Corrupt, NotFound, TooLarge, VersionMismatch
from tests.support.logs import serve_witness
from tests.support.sites import running


@asynccontextmanager
async def leading(site: Site) -> AsyncIterator[tuple[Log, list, Term]]:
    log = open_log(site, "c1", site.data("c1"))
    async with AsyncExitStack() as stack:
        for name in site.cluster.witnesses:
            await stack.enter_async_context(running(serve_witness(site, name)))
        await stack.enter_async_context(running(log.run()))
        *items, term = [item async for item in log.follow(0)]
        yield log, items, term


@pytest.fixture(autouse=True)
def founder(site: Site) -> None:
    bootstrap(site, "c1", site.data("c1"))


async def publish(log: Log, data: bytes) -> str:
    path = log.blobs.scratch()
    path.write_bytes(data)
    return await log.blobs.publish(path)


async def fill(site: Site, count: int) -> list[Entry]:
    entries = [Entry(n, b"entry %d" % n) for n in range(1, count + 1)]
    async with leading(site) as (_, _, term):
        for entry in entries:
            await term.append(entry)
    return entries


def segment(site: Site):
    (path,) = (site.data("c1") / "consensus" / "live").iterdir()
    return path


async def test_entries_survive_restarts_and_epochs_rise(site: Site) -> None:
    entries = await fill(site, 5)
    for epoch in (2, 3):
        async with leading(site) as (_, items, term):
            assert (items, term.epoch) == (entries, epoch)


async def test_a_checkpoint_replaces_what_is_behind_it(site: Site) -> None:
    await fill(site, 2)
    async with leading(site) as (_, _, term):
        for n in range(3, 43):
            await term.append(Entry(n, bytes(50_000)))
            if n % 4 == 0:
                await term.checkpoint(Checkpoint(n - 1, b"state", []))
        kept = [path for path in site.data("c1").rglob("*") if path.is_file()]
        assert sum(path.stat().st_size for path in kept) < 400_000
    async with leading(site) as (_, items, _):
        assert [item.sequence for item in items] == [39, 40, 41, 42]
        assert items[0] == Checkpoint(39, b"state", [])


async def test_a_torn_last_append_is_dropped(site: Site) -> None:
    entries = await fill(site, 3)
    segment(site).write_bytes(segment(site).read_bytes()[:-7])
    for name in site.cluster.witnesses:  # an append that is torn is never marked
        shutil.rmtree(site.data(name))
    async with leading(site) as (_, items, term):
        assert items == entries[:2]
        await term.append(Entry(3, b"another"))
    async with leading(site) as (_, items, _):
        assert items == [*entries[:2], Entry(3, b"another")]


async def test_damage_in_the_middle_is_refused_and_left_as_it_is(site: Site) -> None:
    await fill(site, 5)
    damaged = segment(site).read_bytes().replace(b"entry 2", b"entry 9")
    segment(site).write_bytes(damaged)
    with pytest.raises(Corrupt, match="restore"):
        async with leading(site):
            pass
    assert segment(site).read_bytes() == damaged


async def test_an_empty_folder_founds_nothing(site: Site, tmp_path) -> None:
    log = open_log(site, "c1", tmp_path / "empty")
    async with running(log.run()):
        with pytest.raises(NotFound, match="restore"):
            await anext(log.follow(0))


async def test_only_blobs_that_nothing_needs_are_collected(site: Site, monkeypatch) -> None:
    monkeypatch.setattr(blobs, "READ_GRACE_S", 30)
    async with leading(site) as (log, _, term):
        old, read, kept, later, unnamed = [await publish(log, bytes([n])) for n in range(5)]
        await term.append(Entry(1, b"", [old, read, kept]))
        await term.append(Entry(2, b"", [later]))
        log.blobs.path(read)
        await term.checkpoint(Checkpoint(1, b"", [kept]))
        assert {*log.blobs.names()} == {read, kept, later, unnamed}


async def test_a_damaged_blob_is_not_handed_out(site: Site) -> None:
    async with leading(site) as (log, _, term):
        name = await publish(log, b"tasks")
        await term.append(Entry(1, b"", [name]))
        log.blobs.path(name).write_bytes(b"masks")
    with pytest.raises(Corrupt, match=name):
        async with leading(site):
            pass


async def test_misuse_is_refused_and_changes_nothing(site: Site) -> None:
    async with leading(site) as (log, _, term):
        with pytest.raises(TooLarge):
            await term.append(Entry(1, bytes(MAX_ENTRY_BYTES + 1)))
        with pytest.raises(ValueError, match="out of turn"):
            await term.append(Entry(2, b""))
        with pytest.raises(Conflict, match="in use"):
            await open_log(site, "c1", site.data("c1")).run()
        await term.resign()
        with pytest.raises(Lost):
            await term.append(Entry(1, b""))
        (again,) = [item async for item in log.follow(0)]
        assert again.epoch == term.epoch + 1


def test_another_format_is_refused(site: Site) -> None:
    marker = site.data("c1") / "consensus" / "format.json"
    marker.write_text(marker.read_text().replace(f'"version":{FORMAT}', '"version":9'))
    with pytest.raises(VersionMismatch, match="format 9"):
        open_log(site, "c1", site.data("c1"))


async def test_a_blob_whose_draft_is_cleared_for_room_is_refused_as_on_a_full_disk(tmp_path):
    store = blobs.BlobStore(tmp_path / "blobs")

    async def chunks() -> AsyncIterator[bytes]:
        yield b"tasks"
        store.clear_scratch()

    with pytest.raises(room.DiskFull):
        await store.receive(hashlib.sha256(b"tasks").hexdigest(), chunks())
    assert not store.names()
