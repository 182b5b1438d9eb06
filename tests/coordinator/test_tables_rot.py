"""A bulk file that rots after its first use is neither believed nor copied, and is replaced."""

import os
from pathlib import Path

import polars as pl
import pyarrow as pa
import pytest

from carousel.consensus import backup, blobs
from carousel.consensus.blobs import BlobStore
from carousel.coordinator import ledger, tables
from carousel.coordinator.archive import ArchiveStore
from carousel.errors import Unavailable
from carousel.inputs import inventory, selection
from carousel.net import http
from carousel.protocol.commands import CampaignSpec
from tests.support.leaders import playing
from tests.support.logs import needs_etcd, started

ROWS = 20_000  # enough for a file that is mapped


def task_list(rows: int) -> pa.Table:
    files = pa.array([[row] for row in range(rows)], pa.list_(pa.int32()))
    return pa.table({"task": [f"task-{row}" for row in range(rows)], "files": files})


def rot(path: Path, old: bytes, new: bytes) -> None:
    """In place, and with no new time of writing."""
    before = path.stat()
    with path.open("r+b") as file:
        file.seek(file.read().index(old))
        file.write(new)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


async def publish(store: BlobStore, table: pa.Table) -> Path:
    tables.write(table, draft := store.scratch())
    return store.path(await store.publish(draft))


async def test_what_the_catalog_has_loaded_does_not_change_with_the_disk(tmp_path: Path) -> None:
    store = BlobStore(tmp_path)
    names = [f"/raw/file-{row}" for row in range(ROWS)]
    listing = pl.DataFrame({"file": names, "size": 1, "cartridge": "T1", "order": range(ROWS)})
    listing.write_csv(tmp_path / "files.csv")
    paths = [
        await publish(store, table)
        for table in (task_list(ROWS), inventory.read(tmp_path / "files.csv"))
    ]
    tasks = tables.MappedTasks(paths[0])
    files = ArchiveStore(store, tmp_path / "index").load(paths[1].name)
    rot(paths[0], b"task-7", b"task-6")
    rot(paths[1], b"file-7", b"file-6")
    assert (tasks.names[7], files.names[7]) == ("task-7", "/raw/file-7")


@pytest.mark.parametrize("rows", [10, ROWS])
@pytest.mark.parametrize("read", [tables.read, tables.MappedTasks])
async def test_a_rotten_table_is_refused(tmp_path: Path, rows: int, read) -> None:
    store = BlobStore(tmp_path)
    path = await publish(store, task_list(rows))
    read(path)
    rot(path, b"task-7", b"task-6")
    with pytest.raises(Unavailable, match=path.name):
        read(path)
    assert not await store.has(path.name)


@pytest.mark.parametrize("only", [None, frozenset([1])], ids=["a merge", "a lookup"])
async def test_a_rotten_segment_of_the_ledger_is_refused(tmp_path: Path, only) -> None:
    store = BlobStore(tmp_path)
    drafts = store.scratch(), store.scratch()
    ledger.write_segment(ledger.Pages([], [], 0), *drafts)
    commits, failures = [store.path(await store.publish(draft)) for draft in drafts]
    pages = ledger.Pages([(commits, failures)], [], 0, only)
    for path, read in ((commits, pages.commits), (failures, pages.failures)):
        read().collect()
        rot(path, b"worker", b"walker")
        with pytest.raises(Unavailable, match=path.name):
            read().collect()


@needs_etcd
@pytest.mark.parametrize("read", [True, False], ids=["found by a reader", "never read"])
async def test_a_rotten_copy_is_replaced_from_the_others(tmp_path, monkeypatch, read) -> None:
    if not read:
        monkeypatch.setattr(blobs, "SCRUB_REST_S", 0.1, raising=False)
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        path = await publish(leader.log.blobs, task_list(10))
        await leader.append(b"named", (path.name,))
        await cluster.settled()
        good = path.read_bytes()
        rot(path, b"task-7", b"task-6")
        if read:
            with pytest.raises(Unavailable):
                tables.read(path)
        await cluster.until(lambda: path.read_bytes() == good)
        assert tables.read(path) == task_list(10)


async def test_a_rotten_list_of_skipped_inputs_is_not_served(tmp_path: Path) -> None:
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        pl.DataFrame({"task": [0, 1], "file": ["/raw/0", "/raw/absent"]}).write_csv(
            table := tmp_path / "some.csv"
        )
        spec = CampaignSpec(name="some", command=["true"])
        await client.submit((spec, selection.from_task_table(table)), skip_unknown=True)
        stored = filter(Path.is_file, (rig.site.data("c1") / "consensus/blobs").iterdir())
        (path,) = [path for path in stored if path.read_bytes().startswith(b"PAR1")]
        url = f"{rig.site.url(rig.site.coordinator('c1'))}/v1/campaigns/some/skipped"
        async with http.session(rig.site, "operator") as session:
            assert (await session.get(url)).status == 200
            rot(path, b"PAR1", b"PAR2")
            assert (await session.get(url)).status == Unavailable.http_status


@needs_etcd
async def test_a_backup_passes_over_a_rotten_copy_and_has_it_replaced(tmp_path: Path) -> None:
    async with started(tmp_path) as cluster:
        leader = await cluster.leader()
        name = await leader.publish(b"an inventory")
        await leader.append(b"named", (name,))
        await cluster.settled()
        rot(path := cluster.keepers["c1"].log.blobs.path(name), b"an", b"no")
        await backup.download(cluster.site, tmp_path / "backup.tar")
        await cluster.until(lambda: path.read_bytes() == b"an inventory")
