"""Turns the tape service's event logs into the `mounts` and `reads` of a trace."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import polars as pl

from carousel.common import eventlog
from carousel.protocol.tape import MAIN, qualified
from carousel.tape.logs import GATEWAY_LOG, LIBRARY_LOG, SITE_LOG, log_of

CLOCK_SLACK_WALL_S = 0.001

_Schema = dict[str, type[pl.DataType]]
_SPAN: _Schema = {"start_s": pl.Float64, "end_s": pl.Float64, "aborted": pl.Boolean}
_MOUNTS: _Schema = {"drive": pl.Int64, "cartridge": pl.String, **_SPAN}
_READS: _Schema = {"drive": pl.Int64, "copy": pl.Int64, "file": pl.Int64, **_SPAN}
_COPYING: _Schema = {"wall_s": pl.Float64, "copy": pl.Int64, "file": pl.Int64, "path": pl.String}


def tables(
    folder: Path, origin_wall_s: float, drives: Sequence[str] = (MAIN,)
) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Mounts and reads, in scenario seconds since `origin_wall_s`. `drives` has the library of
    each drive, in the order in which they are to be numbered.
    """
    all_mounts, all_reads = [], []
    for library in dict.fromkeys(drives):
        if library == MAIN and eventlog.files(folder, SITE_LOG):
            mounts, reads = site_tables(folder, origin_wall_s)
        else:
            mounts, reads, _ = _runs(folder, log_of(library, LIBRARY_LOG), _READS, origin_wall_s)
        drive = pl.col("drive") + drives.index(library)
        name = qualified(library, "") + pl.col("cartridge")
        all_mounts.append(mounts.with_columns(drive, cartridge=name))
        all_reads.append(reads.drop_nulls("copy").with_columns(drive))
    return pl.concat(all_mounts), pl.concat(all_reads)


def site_tables(folder: Path, origin_wall_s: float) -> tuple[pl.DataFrame, pl.DataFrame]:
    """Each of the site's reads gets its copy, or none. If a kill cut one short, the next counts."""
    mounts, reads, time_scale = _runs(folder, SITE_LOG, _READS | {"file": pl.String}, origin_wall_s)
    reads = reads.drop("delivered").rename({"copy": "serial", "file": "path"})
    rows = list(eventlog.read(folder, GATEWAY_LOG))
    begun: dict[int, list[Any]] = {}
    for kind, *row in rows:
        if kind == "copying":
            begun[row[1]] = row
        elif kind == "not_copied":
            begun.pop(row[0], None)
    copying = _frame(list(begun.values()), _COPYING)
    undelivered = [row[1] for row in rows if row[0] == "undelivered"]
    at_s = (pl.col("wall_s") + CLOCK_SLACK_WALL_S - origin_wall_s) * time_scale
    copies = (
        copying.with_columns(at_s=at_s, delivered=~pl.col("copy").is_in(undelivered))
        .sort("at_s")
        .join_asof(
            reads.filter(~pl.col("aborted")).sort("end_s"),
            left_on="at_s",
            right_on="end_s",
            by="path",
            check_sortedness=False,
        )
        .sort("delivered", maintain_order=True)
        .unique("serial", keep="last")
        .select("serial", "copy", "file", "delivered")
    )
    return mounts, reads.join(copies, on="serial", how="left").select(*_READS, "delivered")


def _runs(
    folder: Path, name: str, schema: _Schema, origin_wall_s: float
) -> tuple[pl.DataFrame, pl.DataFrame, float]:
    """Join the logs of every start. What one left open, or unmounting, ends at the next start."""
    mounts, reads = [_frame([], _MOUNTS)], [_frame([], schema).with_columns(delivered=True)]
    time_scale = 1.0
    for path in eventlog.files(folder, name):
        run = _Run(path, schema)
        if run.origin is None:
            continue
        wall_s, time_scale = run.origin
        offset_s = (wall_s - origin_wall_s) * time_scale
        mounts[-1] = mounts[-1].with_columns(
            end_s=pl.min_horizontal("end_s", offset_s),
            aborted=pl.col("aborted") | (pl.col("end_s") > offset_s),
        )
        shifted = pl.col("start_s", "end_s") + offset_s
        mounts.append(run.mounts().with_columns(shifted))
        reads.append(run.reads().with_columns(shifted))
    return pl.concat(mounts), pl.concat(reads), time_scale


def _frame(rows: list[list[Any]], schema: _Schema) -> pl.DataFrame:
    return pl.DataFrame(rows, schema=schema, orient="row")


class _Run:
    """The log of one start of the process."""

    def __init__(self, path: Path, schema: _Schema) -> None:
        self.origin: list[float] | None = None
        self._schema = schema
        self._mounts: list[list[Any]] = []
        self._mounted: dict[int, list[Any]] = {}
        self._undelivered: list[int] = []
        self._reads: list[pl.DataFrame] = []
        for batch in eventlog.batches(path):
            self._take(batch)

    def mounts(self) -> pl.DataFrame:
        return _frame(self._mounts, _MOUNTS)

    def reads(self) -> pl.DataFrame:
        failed = pl.col("aborted") | pl.col("copy").is_in(self._undelivered)
        return pl.concat(self._reads).with_columns(delivered=~failed)

    def _take(self, batch: list[list[Any]]) -> None:
        """An open mount counts as aborted, and as lasting until the last thing that it did."""
        reads = []
        for kind, *row in batch:
            if kind == "read":
                reads.append(row)
                self._mounted[row[0]][3] = row[4]
            elif kind == "mount":
                self._mounted[row[0]] = [*row, row[2], True]
                self._mounts.append(self._mounted[row[0]])
            elif kind == "unmount":
                self._mounted.pop(row[0])[3:] = row[1], False
            elif kind == "undelivered":
                self._undelivered += row
            elif kind == "origin":
                self.origin = row
        self._reads.append(_frame(reads, self._schema))
