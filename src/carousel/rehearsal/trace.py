"""Builds a rehearsal's trace from the nodes' own logs and from the catalog."""

import math
from collections.abc import Iterator
from pathlib import Path

import polars as pl
from polars import col

from carousel.rehearsal.books import Book
from carousel.rehearsal.logs import Logs
from carousel.rehearsal.script import Origin
from carousel.sim.trace import TableName, TraceWriter
from carousel.tape import journal as tape_journal

# Names are put beside so many rows at a time, since they take far more room than ids.
CHUNK_ROWS = 2_000_000
# The catalog's times come from a leader that reads the clock once for a whole batch.
CLOCK_SLACK_WALL_S = 0.01


class Tracer:
    def __init__(
        self, origin: Origin, file_names: pl.Series, faults: bool, drives: list[str]
    ) -> None:
        self._drives = drives
        self._origin, self._file_names, self._faults = origin, file_names, faults

    def write(self, folder: Path, journal: Path, logs: Logs, books: list[Book]) -> None:
        mounts, reads = tape_journal.tables(journal, self._origin.wall, self._drives)
        reads, removals = self._pair(reads, logs.stays)
        with TraceWriter(folder, self._origin.time_scale, self._faults) as writer:

            def add(name: TableName, rows: pl.DataFrame) -> None:
                writer.add(name, {column.name: column.to_arrow() for column in rows})

            add("mounts", mounts)
            for rows in _chunks(reads):
                add("reads", rows.with_columns(self._file_names.gather(rows["file"]).alias("file")))
            for rows in _chunks(removals):
                names = self._file_names.gather(rows["file"])
                add("removals", rows.with_columns(names.alias("file")))
            for book in books:
                add("active", self._active(book))
                for rows in _chunks(self._attempts(logs, book)):
                    add("attempts", rows.with_columns(book.tasks["task"].gather(rows["task"])))

    def _scenario_s(self, column: str) -> pl.Expr:
        return (col(column) - self._origin.wall) * self._origin.time_scale

    def _pair(self, reads: pl.DataFrame, stays: pl.DataFrame) -> tuple[pl.DataFrame, pl.DataFrame]:
        """A read that no storage node took in is a failed transfer, lost as soon as it ends."""
        reads = reads.sort("delivered", "start_s").with_columns(
            # One copy may be read again after a refusal. Only the last read is the one on disk.
            copy=pl.when(col("copy").is_last_distinct())
            .then("copy")
            .otherwise(-1 - pl.int_range(pl.len()))
        )
        stays = with_moves(stays, reads["copy"])
        known = stays.select("copy", "node", "reason", at_s=self._scenario_s("removed"))
        removals = (
            reads.join(known, on="copy", how="left")
            .filter(col("node").is_null() | col("at_s").is_not_null())
            .select(
                "file",
                "copy",
                at_s=pl.coalesce("at_s", "end_s"),
                reason=pl.when(col("reason").is_in(["released", "evicted"]))
                .then("reason")
                .otherwise(pl.lit("lost")),
            )
        )
        return reads.drop("delivered").sort("start_s"), removals

    def _active(self, book: Book) -> pl.DataFrame:
        schema = {"from": pl.Float64, "to": pl.Float64}
        return pl.DataFrame(book.detail.active, schema=schema, orient="row").select(
            from_s=self._scenario_s("from"), to_s=self._scenario_s("to"), campaign=pl.lit(book.name)
        )

    def _attempts(self, logs: Logs, book: Book) -> pl.DataFrame:
        refusals = logs.verdicts.filter(verdict="refused").group_by("attempt").agg(col("t").min())
        winners = book.tasks.select("committed_at", task="task_id", winner="attempt")
        won = col("attempt").eq_missing(col("winner"))
        beaten = col("committed_at") <= pl.coalesce("t", "end") + CLOCK_SLACK_WALL_S
        return (
            logs.attempts.filter(campaign=book.detail.id)
            .join(winners, on="task", how="left")
            .join(refusals, on="attempt", how="left")
            .select(
                "task",
                "pool",
                campaign=pl.lit(book.name),
                start_s=self._scenario_s("start"),
                end_s=self._scenario_s("end"),
                outcome=pl.when(won)
                .then(pl.lit("committed"))
                .when(outcome="failed")
                .then(pl.lit("failed"))
                .when(beaten)
                .then(pl.lit("duplicate"))
                .otherwise(pl.lit("lost")),
                committed_s=pl.when(won).then(self._scenario_s("committed_at")),
            )
        )


def with_moves(stays: pl.DataFrame, read: pl.Series) -> pl.DataFrame:
    """Prolong each stay by those of the copies that other nodes took from it, which had no read."""
    taken = stays.filter(~col("copy").is_in(read.implode())).drop_nulls("staged").sort("staged")
    near = stays.filter(
        col("file").is_in(taken["file"].implode()), col("copy").is_in(read.implode())
    )
    sources = near.to_dicts()
    for new in taken.iter_rows(named=True):
        for old in sources:
            since, until = (old[key] or math.inf for key in ("staged", "removed"))
            overlaps = since <= new["staged"] <= until < (new["removed"] or math.inf)
            if old["file"] == new["file"] and overlaps:
                old.update(removed=new["removed"], reason=new["reason"])
                break
    return pl.concat([stays.join(near, on="copy", how="anti"), pl.DataFrame(sources, stays.schema)])


def _chunks(rows: pl.DataFrame) -> Iterator[pl.DataFrame]:
    return rows.iter_slices(CHUNK_ROWS)
