"""`inventory list`: what is on tape, and how far a campaign has covered it."""

import sys
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial, reduce
from itertools import chain
from pathlib import Path
from typing import NamedTuple, get_args

import numpy as np
import polars as pl
import pyarrow.parquet as pq
from numpy.typing import NDArray

from carousel.coordinator import members
from carousel.coordinator.context import LeaderContext
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Phase, TaskState
from carousel.errors import BadInput, NotFound
from carousel.inputs import inventory, matching, unplaced, values
from carousel.inputs.archive import Archive, Ids, Spans
from carousel.inputs.members import Index
from carousel.inputs.source import Source, shown
from carousel.protocol.api import Coverage, InventoryQuery
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.patterns import fault_in_stars

# Of a file with several readers, the last of these that holds.
COVERAGES: tuple[Coverage, ...] = get_args(Coverage)
ABSENT, GIVEN_UP, DONE, TO_DO = range(len(COVERAGES))


@dataclass(frozen=True, slots=True)
class _Readers:
    """A campaign, or one of its redos."""

    tasks: TaskBatch
    coverage: NDArray[np.uint8]  # by task


class _Buffered(NamedTuple):
    on_disk: Ids
    coming: Ids


async def write(leading: LeaderContext, query: InventoryQuery, path: Path) -> None:
    readers = []
    if query.campaign is not None:
        campaign = leading.catalog.campaign(query.campaign)
        if not campaign.reads_tape:
            raise BadInput(
                f"{campaign.name} is a step, and reads no file from tape: `carousel outputs "
                f"{campaign.name} --remainder FILE` lists what has not got through it"
            )
        family = campaign.family if campaign is campaign.root else [campaign]
        readers = [_readers(member) for member in family]
    rows = sum(len(member.tasks.inputs) for member in readers)
    buffer, staged = leading.engine.scheduler.buffer, np.zeros(0, np.int32)
    staged = buffer.files() if query.where else staged
    where = _Buffered(staged[buffer.servable[staged]], staged[~buffer.servable[staged]])
    if query.members:
        index, indexed = await members.index_of(leading)
    else:
        index, indexed = await members.editions_alone(leading), 0
    await leading.leader.confirm()
    await leading.ask_archive(rows + indexed, _write, query, readers, where, index, path)


def _readers(campaign: Campaign) -> _Readers:
    of_state = np.full(len(TaskState), GIVEN_UP, np.uint8)
    if campaign.facts.phase != Phase.CANCELLED:
        of_state[: TaskState.ABANDONED] = TO_DO
    of_state[TaskState.COMMITTED] = DONE
    coverage = of_state[campaign.state]
    coverage[campaign.lost()] = GIVEN_UP
    waiting = (0, campaign.listed - len(coverage))
    coverage = np.pad(coverage, waiting, constant_values=of_state[TaskState.OPEN])
    return _Readers(campaign.longest, coverage)


def _write(
    archive: Archive,
    query: InventoryQuery,
    readers: list[_Readers],
    where: _Buffered,
    index: Index,
    path: Path,
) -> None:
    parts = _files(archive, query, readers)
    if query.by == "entry":
        whole = (_of_members if query.members else _of_files)(archive, index, query)
        parts = _entries(whole, query, where)
    elif query.by != "file":
        parts = iter([_summed(parts, query)])
    first, left = next(parts), query.limit or sys.maxsize
    oldest = pl.CompatLevel.oldest()
    with pq.ParquetWriter(path, first.to_arrow(compat_level=oldest).schema) as writer:
        for part in chain([first], parts):
            writer.write_table(part.head(min(left, part.height)).to_arrow(compat_level=oldest))
            if (left := left - part.height) <= 0:
                break


def _files(
    archive: Archive, query: InventoryQuery, readers: list[_Readers]
) -> Iterator[pl.DataFrame]:
    """Yield the chosen files in parts, of which there is at least one."""
    columns = (
        inventory.WITH_ORDERS.names if query.by == "file" else ["dataset", "cartridge", "size"]
    )
    coverage = _coverage(readers, len(archive)) if readers else None
    for ids in chain([np.zeros(0, np.int32)], archive.parts(_chosen(archive, query))):
        ids = ids[archive.is_listed(ids) != query.retired]
        if coverage is not None and query.uncovered:
            ids = ids[coverage[ids] < DONE]
        files = archive.take(ids[: query.limit] if query.by == "file" else ids, columns)
        if coverage is not None:
            words = pl.Series(COVERAGES).gather(coverage[ids[: files.height]])
            files = files.with_columns(coverage=words)
        yield unplaced.as_listed(files).drop(inventory.ORDERS) if query.by == "file" else files


def _of_files(archive: Archive, index: Index, query: InventoryQuery) -> Iterator[pl.DataFrame]:
    """A file's edition stands for its version, since a correction may change nothing else."""
    adler32 = pl.col("adler32")
    for ids in chain([np.zeros(0, np.int32)], archive.parts(_chosen(archive, query))):
        ids = ids[archive.is_listed(ids) != query.retired]
        yield unplaced.as_listed(archive.take(ids, inventory.WITH_ORDERS.names)).select(
            "size",
            "position",
            pl.when(adler32 != NO_CHECKSUM).then(adler32),
            pl.when(~unplaced.in_tranche("cartridge")).then("cartridge"),
            name="file",
            bundle=pl.lit(None, pl.String),
            version=index.editions_of(ids).replace(0, None).cast(pl.String),
            id=ids,
        )


def _of_members(archive: Archive, index: Index, query: InventoryQuery) -> Iterator[pl.DataFrame]:
    """A member's position is within its bundle, and its checksum stands for its version."""
    rows, adler32 = members.entries(archive, index, query), pl.lit(None, pl.Int64)
    yield rows.select(
        "size",
        "cartridge",
        "bundle",
        "id",
        position="offset",
        adler32=adler32,
        name="file",
        version="checksum",
    )


def _entries(
    whole: Iterator[pl.DataFrame], query: InventoryQuery, where: _Buffered
) -> Iterator[pl.DataFrame]:
    """Yield the rows of `client.listing.Entry` in parts, of which there is at least one."""
    name = pl.col("name")
    rest = name.str.slice(max(query.depth - 1, 0))
    folder = name.str.head(max(query.depth - 1, 0)) + rest.str.extract("^(/*[^/]+/)")
    sums, listed = pl.col("size", "files", "on_disk", "coming").sum(), []
    for part in whole:
        ids = part["id"].to_numpy()
        part = part.drop("id").with_columns(
            files=pl.lit(1, pl.Int64),
            **{key: np.isin(ids, its).astype(np.int64) for key, its in where._asdict().items()},
        )
        if not query.depth:
            yield part
            continue
        part = part.with_columns(folder=folder)
        listed.append(part.filter(pl.col("folder").is_null()).drop("folder"))
        listed.append(part.drop_nulls("folder").group_by(name="folder").agg(sums))
    if query.depth:
        facts = pl.col("position", "adler32", "cartridge", "bundle", "version").first()
        yield pl.concat(listed, how="diagonal").group_by("name").agg(sums, facts).sort("name")


def _chosen(archive: Archive, query: InventoryQuery) -> Spans:
    wanted = {"dataset": query.datasets, "file": query.files, "cartridge": query.cartridges}
    found = [_matching(archive, column, its) for column, its in wanted.items() if its]
    if not found:
        return archive.everything()
    ids = reduce(partial(np.intersect1d, assume_unique=True), found)
    firsts, lasts = np.diff(ids, prepend=-2) != 1, np.diff(ids, append=-2) != 1
    return Spans(ids[firsts].astype(np.int64), ids[lasts].astype(np.int64) + 1)


def _matching(archive: Archive, column: str, patterns: list[str]) -> Ids:
    for cause in filter(None, map(fault_in_stars, patterns)):
        raise BadInput(cause)
    asked = Source("the patterns"), pl.DataFrame({"name": patterns, "line": 1}), archive
    ids, used = matching.by_name(*asked) if column == "file" else matching.by_label(*asked, column)
    if not used.all():
        raise NotFound(f"no {column} in the inventory matches {shown(patterns[used.argmin()])}")
    return ids


def _coverage(readers: list[_Readers], count: int) -> NDArray[np.uint8]:
    coverage = np.zeros(count, np.uint8)  # ABSENT
    for member in readers:
        tasks, by_input = member.tasks, member.coverage
        if not tasks.single:
            by_input = by_input.repeat(np.diff(tasks.offsets))
        np.maximum.at(coverage, tasks.inputs, by_input)
    return coverage


def _summed(parts: Iterator[pl.DataFrame], query: InventoryQuery) -> pl.DataFrame:
    other = "cartridge" if query.by == "dataset" else "dataset"
    words = list(reversed(COVERAGES)) if query.campaign is not None else []
    sums = {"files": pl.len(), "size": pl.col("size").sum()}
    sums |= {word: (pl.col("coverage") == word).sum() for word in words}
    pairs = pl.concat(
        files.with_columns(values.look(files["dataset"])).group_by(query.by, other).agg(**sums)
        for files in parts
    )
    known = pl.col(other).filter(~unplaced.in_tranche(other))
    others = known.n_unique().alias(f"{other}s")
    totals = pl.col("files", "size").sum(), others, *(pl.col(word).sum() for word in words)
    return pairs.group_by(query.by).agg(*totals).sort(query.by)
