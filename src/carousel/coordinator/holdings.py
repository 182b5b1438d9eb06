"""`inventory list`: what is on tape, and how far a campaign has covered it."""

from dataclasses import dataclass
from pathlib import Path
from typing import get_args

import numpy as np
import polars as pl
import pyarrow as pa
from numpy.typing import NDArray

from carousel.coordinator import tables
from carousel.coordinator.context import LeaderContext
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Phase, TaskState
from carousel.errors import BadInput, NotFound
from carousel.inputs import inventory, matching, values
from carousel.inputs.source import Source, shown
from carousel.protocol.api import Coverage, InventoryQuery

# Of a file with several readers, the last of these that holds.
COVERAGES: tuple[Coverage, ...] = get_args(Coverage)
ABSENT, GIVEN_UP, DONE, TO_DO = range(len(COVERAGES))


@dataclass(frozen=True, slots=True)
class _Readers:
    """A campaign, or one of its redos."""

    tasks: Path
    coverage: NDArray[np.uint8]  # by task


async def write(leading: LeaderContext, query: InventoryQuery, path: Path) -> None:
    readers = []
    if query.campaign is not None:
        campaign = leading.catalog.campaign(query.campaign)
        if campaign.step:
            raise BadInput(
                f"{campaign.name} is a step, and reads no file from tape: `carousel outputs "
                f"{campaign.name} --remainder FILE` lists what has not got through it"
            )
        family = campaign.family if campaign is campaign.root else [campaign]
        readers = [_readers(leading, member) for member in family]
    known, rows = leading.inventory_paths(), len(leading.catalog.files)
    await leading.leader.confirm()
    await leading.offload.run_large(rows, _write, known, query, readers, path)


def _readers(leading: LeaderContext, campaign: Campaign) -> _Readers:
    of_state = np.full(len(TaskState), GIVEN_UP, np.uint8)
    if campaign.facts.phase != Phase.CANCELLED:
        of_state[: TaskState.ABANDONED] = TO_DO
    of_state[TaskState.COMMITTED] = DONE
    coverage = of_state[campaign.state]
    coverage[campaign.lost()] = GIVEN_UP
    waiting = (0, campaign.listed - len(coverage))
    coverage = np.pad(coverage, waiting, constant_values=of_state[TaskState.OPEN])
    return _Readers(leading.blobs.path(campaign.listed_blob), coverage)


def _write(known: list[Path], query: InventoryQuery, readers: list[_Readers], path: Path) -> None:
    held = tables.inventory(known, inventory.SCHEMA)
    chosen = inventory.listed(held) != query.retired
    wanted = {"dataset": query.datasets, "file": query.files, "cartridge": query.cartridges}
    for column, patterns in wanted.items():
        if patterns:
            chosen &= _matching(held, column, patterns)
    columns = inventory.SCHEMA.names if query.by == "file" else ["dataset", "cartridge", "size"]
    files = pl.DataFrame(held.select(columns))
    if readers:
        coverage = _coverage(readers, len(held))
        words = pl.Series(COVERAGES, dtype=pl.Enum(COVERAGES))
        files = files.with_columns(coverage=words.gather(coverage))
        chosen &= (coverage < DONE) | (not query.uncovered)
    rows = files.lazy().filter(pl.Series(chosen))
    if query.by != "file":
        rows = _summed(rows.with_columns(values.look(files["dataset"]).filter(chosen)), query)
    rows = rows if query.limit is None else rows.head(query.limit)
    rows.with_columns(pl.col("^coverage$").cast(pl.String)).sink_parquet(path)


def _matching(held: pa.Table, column: str, patterns: list[str]) -> NDArray[np.bool_]:
    names, rows = pl.Series(held[column]), pl.DataFrame({"name": patterns, "line": 1})
    if column != "file":
        names, rows = values.look(names), rows.with_columns(values.look(rows["name"]))
    distinct = names if column == "file" else names.unique()
    matched, used = matching.by_pattern(Source("the patterns"), rows, distinct)
    if not used.all():
        raise NotFound(f"no {column} in the inventory matches {shown(patterns[used.argmin()])}")
    return (
        matched if column == "file" else names.is_in(distinct.filter(matched).implode()).to_numpy()
    )


def _coverage(readers: list[_Readers], count: int) -> NDArray[np.uint8]:
    coverage = np.full(count, ABSENT, np.uint8)
    for member in readers:
        if isinstance(tasks := tables.load(member.tasks), tables.MappedTasks):
            by_input = np.repeat(member.coverage, np.diff(tasks.offsets))
            np.maximum.at(coverage, tasks.inputs, by_input)
    return coverage


def _summed(files: pl.LazyFrame, query: InventoryQuery) -> pl.LazyFrame:
    other = "cartridge" if query.by == "dataset" else "dataset"
    sums = {"files": pl.len(), "size": pl.col("size").sum(), f"{other}s": pl.col(other).n_unique()}
    if query.campaign is not None:
        sums |= {word: (pl.col("coverage") == word).sum() for word in reversed(COVERAGES)}
    return files.group_by(query.by).agg(**sums).sort(query.by)
