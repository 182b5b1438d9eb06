"""The requests that add to the index of bundles' members, and that search it."""

import asyncio
from pathlib import Path

import numpy as np
import polars as pl

from carousel.common.units import count
from carousel.consensus import checked
from carousel.coordinator import tables
from carousel.coordinator.context import LeaderContext
from carousel.errors import NotFound
from carousel.inputs import members, unplaced
from carousel.inputs.archive import Archive
from carousel.inputs.members import Index
from carousel.inputs.source import shown
from carousel.protocol.api import InventoryQuery
from carousel.protocol.commands import Outcome


async def add(leading: LeaderContext, upload: Path) -> Outcome:
    with leading.scratch() as path:
        rows, index = await leading.weight(upload), await editions_alone(leading)
        found, bundles = await leading.ask_archive(rows, _write_index, index, upload, path)
        leading.blobs.require_room(path)
        blob = await leading.blobs.publish(path)
    what = f"the index has {count(found, 'member')} of {count(bundles, 'bundle')}"
    return await leading.leader.ask(leading.engine.add_members, blob, found, what)


def _write_index(archive: Archive, index: Index, upload: Path, path: Path) -> tuple[int, int]:
    return members.write_index(archive, index, tables.read_upload(upload), path)


async def editions_alone(leading: LeaderContext) -> Index:
    """Return an index with the files' present editions, and no members."""
    marks = leading.catalog.files.corrected
    ids = await asyncio.to_thread(np.flatnonzero, marks)
    return Index([], pl.DataFrame({"id": ids.astype(np.int32), "mark": marks[ids]}))


async def index_of(leading: LeaderContext) -> tuple[Index, int]:
    """Return the index, whose files have passed their checksums, and its number of rows."""
    parts = leading.catalog.site.member_index.copy()
    paths = [leading.blobs.path(part.blob) for part in parts]
    await asyncio.to_thread(checked.check_many, paths, often=True)
    return (await editions_alone(leading))._replace(parts=paths), sum(it.rows for it in parts)


def entries(archive: Archive, index: Index, query: InventoryQuery) -> pl.DataFrame:
    """Return the members that match, each with its bundle's id and cartridge."""
    names = pl.Series(query.files or ["*"], dtype=pl.String)
    rows, unknown = members.find(archive, index, names, query.retired)
    for name in () if query.retired and index.parts else unknown.head(1):
        raise NotFound(f"no member of an indexed bundle matches {shown(name)}")
    bundles = rows["bundle"].unique()
    if query.complete and not query.retired:
        unindexed = members.unindexed_bundles(archive, index, names, bundles)
        members.refuse_unindexed(unindexed, "narrow the patterns")
    places = archive.take(ids := archive.ids_of(bundles), ["cartridge"])
    cartridge = pl.when(~unplaced.in_tranche("cartridge")).then("cartridge")
    places = places.select(cartridge, bundle=bundles, id=ids)
    return rows.join(places, "bundle", maintain_order="left")
