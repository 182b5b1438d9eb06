"""A campaign's books: a row for each task, with its output if it has one."""

from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from carousel.coordinator import tables
from carousel.coordinator.ledger import Pages
from carousel.core.campaign import NO_NODE, Campaign
from carousel.core.catalog import Catalog
from carousel.core.records import Phase, TaskFlag, TaskState
from carousel.protocol.api import ManifestPart

PAGE_ROWS = 500_000  # written at a time, which bounds the memory


@dataclass(frozen=True)
class Books:
    """A copy of what the catalog says of one campaign."""

    campaign: int
    cancelled: bool
    state: NDArray[np.uint8]
    flags: NDArray[np.uint8]
    holders: NDArray[np.int16]
    nodes: list[str | None]  # by id; None for one whose copies are written off
    doubted: Collection[int] = ()  # nodes whose copies are worth trying, and are not counted

    @classmethod
    def of(cls, catalog: Catalog, campaign: Campaign, doubted: set[int]) -> "Books":
        return cls(
            campaign.id,
            campaign.facts.phase == Phase.CANCELLED,
            campaign.state.copy(),
            campaign.flags.copy(),
            campaign.holders.copy(),
            [node.name if node.standing == "good" else None for node in catalog.site.nodes],
            doubted,
        )

    def places(self, holders: NDArray[np.int16]) -> NDArray[np.int16]:
        """In `nodes`; one past its end stands for no node."""
        return np.where(holders == NO_NODE, len(self.nodes), holders).clip(max=len(self.nodes))

    def rows(self, part: ManifestPart) -> NDArray[np.bool_]:
        committed = self.state == TaskState.COMMITTED
        if part == "committed":
            return np.asarray(committed)
        if part == "all":
            return np.ones(len(committed), np.bool_)
        good = np.array([*(node is not None for node in self.nodes), False])
        kept = good[self.places(self.holders)].any(axis=1)
        lost = committed & ~kept & (self.flags & TaskFlag.DROPPED == 0)
        return np.asarray(lost | (self.state < TaskState.COMMITTED))


def write(
    books: Books, part: ManifestPart, pages: Pages, tasks: Path, inventory: list[Path], path: Path
) -> None:
    """`pages` must be no older than `books`. With no inventory, the inputs are left out."""
    declared, commits = tables.read(tasks), pages.commits().filter(campaign=books.campaign)
    names = [chunk for blob in inventory for chunk in tables.read(blob)["file"].chunks]
    chosen = books.rows(part)

    def page(start: int) -> pa.Table:
        rows = np.flatnonzero(chosen[start : start + PAGE_ROWS]).astype(np.int32) + start
        wanted = commits.filter(pl.col("task_id").is_between(start, start + PAGE_ROWS - 1))
        if not (books.state[rows] >= TaskState.COMMITTED).any():
            wanted = wanted.head(0)
        return _with_outputs(_tasks(books, declared, rows, names), wanted.collect()).to_arrow()

    first = page(0)
    with pq.ParquetWriter(path, first.schema, compression="zstd") as writer:
        writer.write_table(first)
        for start in range(PAGE_ROWS, len(declared), PAGE_ROWS):
            writer.write_table(page(start))


def _tasks(
    books: Books, declared: pa.Table, rows: NDArray[np.int32], names: list[pa.Array]
) -> pl.DataFrame:
    state, flags, holders = books.state[rows], books.flags[rows], books.places(books.holders[rows])
    words = [
        "cancelled" if books.cancelled and s < TaskState.ABANDONED else s.name.lower()
        for s in TaskState
    ]
    nodes = pl.Series([*books.nodes, None], dtype=pl.String)
    columns = {
        "task": pl.Series(declared["task"].take(rows)),
        "task_id": rows,
        "state": pl.Series(words).gather(state),
    }
    if names:
        files = declared["files"].take(rows).combine_chunks()
        offsets = files.offsets.to_numpy()
        inputs = _take(names, files.flatten().to_numpy())
        columns["inputs"] = pl.Series(pa.LargeListArray.from_arrays(offsets - offsets[0], inputs))
    return pl.DataFrame(columns).with_columns(
        made=pl.Series(state >= TaskState.COMMITTED),
        first=nodes.gather(holders[:, 0]),
        second=nodes.gather(holders[:, 1]),
        doubted=pl.Series(np.isin(holders, list(books.doubted)).sum(axis=1) > 0),
        dropped=pl.Series(flags & TaskFlag.DROPPED != 0),
        delivered=pl.Series(flags & TaskFlag.DELIVERED != 0),
    )


def _take(chunks: list[pa.Array], rows: NDArray[np.int32]) -> pa.Array:
    """Arrow and Polars would each first copy the whole column."""
    starts = np.cumsum([0, *map(len, chunks)])
    homes = np.searchsorted(starts, rows, side="right") - 1
    order = np.argsort(homes, kind="stable")
    groups = np.split(rows[order], np.searchsorted(homes[order], np.arange(1, len(chunks))))
    taken = [x.take(its - start) for x, its, start in zip(chunks, groups, starts[:-1], strict=True)]
    return pa.concat_arrays(taken).take(np.argsort(order, kind="stable"))


def _with_outputs(rows: pl.DataFrame, commits: pl.DataFrame) -> pl.DataFrame:
    holder = [pl.when(~pl.col("dropped")).then(which) for which in ("first", "second")]
    copies = pl.sum_horizontal(node.is_not_null() for node in holder)
    hexed = pl.element().struct.with_fields(pl.field("sha256").bin.encode("hex"))
    output = {
        "attempt": pl.col("attempt"),
        "revision": pl.col("revision"),
        "worker": pl.col("worker"),
        "seconds": pl.col("seconds"),
        "committed_at": pl.col("at"),
        "sequence": pl.col("sequence"),
        "size": pl.col("size"),
        "sha256": pl.col("sha256").bin.encode("hex"),
        "files": pl.col("files").list.eval(hexed),
        "nodes": pl.concat_list(holder).list.drop_nulls(),
        "output": pl.when("dropped")
        .then(pl.lit("dropped"))
        .when("doubted")
        .then(pl.lit("degraded"))
        .otherwise(copies.replace_strict({0: "lost", 1: "degraded", 2: "present"})),
        "delivered": pl.col("delivered"),
    }
    kept = [name for name in ("task", "task_id", "state", "inputs") if name in rows.columns]
    return rows.join(commits, on="task_id", how="left", maintain_order="left").select(
        *kept, **{name: pl.when("made").then(value) for name, value in output.items()}
    )
