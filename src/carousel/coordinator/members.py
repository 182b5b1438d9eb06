"""The requests that add to the index of bundles' members, and that search it."""

import asyncio
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.common.units import count
from carousel.consensus import checked
from carousel.coordinator import tables
from carousel.coordinator.context import LeaderContext
from carousel.errors import NotFound
from carousel.inputs import members, unplaced
from carousel.inputs.archive import Archive
from carousel.inputs.source import shown
from carousel.protocol.api import InventoryQuery
from carousel.protocol.commands import Outcome


async def add(leading: LeaderContext, upload: Path) -> Outcome:
    with leading.scratch() as path:
        rows = await leading.weight(upload)
        corrected = await asyncio.to_thread(_ever_corrected, leading.catalog.files.corrected)
        found, bundles = await leading.ask_archive(rows, _write_index, upload, corrected, path)
        leading.blobs.require_room(path)
        blob = await leading.blobs.publish(path)
    what = f"the index has {count(found, 'member')} of {count(bundles, 'bundle')}"
    return await leading.leader.ask(leading.engine.add_members, blob, found, what)


def _ever_corrected(marks: NDArray[np.int64]) -> pl.DataFrame:
    ids = np.flatnonzero(marks)
    return pl.DataFrame({"id": ids.astype(np.int32), "mark": marks[ids]})


def _write_index(
    archive: Archive, upload: Path, corrected: pl.DataFrame, path: Path
) -> tuple[int, int]:
    return members.write_index(archive, tables.read_upload(upload), corrected, path)


async def index_of(leading: LeaderContext) -> tuple[list[Path], int]:
    """Return the index's files, which have passed their checksums, and their number of rows."""
    parts = leading.catalog.site.member_index.copy()
    paths = [leading.blobs.path(part.blob) for part in parts]
    await asyncio.to_thread(checked.check_many, paths, often=True)
    return paths, sum(part.rows for part in parts)


def entries(archive: Archive, index: list[Path], query: InventoryQuery) -> pl.DataFrame:
    """Return the members that match, each with its bundle's id and cartridge."""
    rows, unknown = members.find(archive, index, names := pl.Series(query.files, dtype=pl.String))
    for name in unknown.head(1):
        raise NotFound(f"no member of an indexed bundle matches {shown(name)}")
    bundles = rows["bundle"].unique()
    if query.complete:
        unindexed = members.unindexed_bundles(archive, index, names, bundles)
        members.refuse_unindexed(unindexed, "narrow the patterns")
    places = archive.take(ids := archive.ids_of(bundles), ["cartridge"])
    cartridge = pl.when(~unplaced.in_tranche("cartridge")).then("cartridge")
    places = places.select(cartridge, bundle=bundles, id=ids)
    return rows.join(places, "bundle", maintain_order="left")
