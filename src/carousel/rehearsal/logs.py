"""The event logs of workers and storage nodes, as tables. Times are still the wall clock's."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from itertools import groupby, pairwise
from pathlib import Path
from typing import Any

import polars as pl
from polars import col

from carousel.common import eventlog

Schema = Mapping[str, type[pl.DataType]]

# The leading fields of each kind of row, after the kind itself.
_WORKER: dict[str, Schema] = {
    "start": {"t": pl.Float64, "attempt": pl.Int64, "campaign": pl.Int32, "task": pl.Int32},
    "end": {"t": pl.Float64, "attempt": pl.Int64, "outcome": pl.String},
    "verdict": {"t": pl.Float64, "attempt": pl.Int64, "verdict": pl.String},
}
_COPY: Schema = {"t": pl.Float64, "copy": pl.Int64, "file": pl.Int64, "size": pl.Int64}
_STORAGE: dict[str, Schema] = {
    "start": {"t": pl.Float64},
    "found": _COPY,
    "begin": _COPY,
    "staged": _COPY,
    "removed": {**_COPY, "reason": pl.String, "sequence": pl.Int64},
}


@dataclass(frozen=True, slots=True)
class Logs:
    attempts: pl.DataFrame  # attempt, campaign, task, pool, start, end, outcome
    verdicts: pl.DataFrame  # t, attempt, verdict
    # copy, file, node, staged, removed, reason; the last three may be null
    stays: pl.DataFrame
    releases: pl.DataFrame  # copy, file, sequence; again for a copy that an old disk brought back


def read(journal: Path) -> Logs:
    attempts, verdicts = [], []
    for path in eventlog.files(journal, "worker-"):
        tables = _tables(path, _WORKER)
        attempts.append(_attempts(tables, eventlog.name_of(path).removeprefix("worker-")))
        verdicts.append(tables["verdict"])
    stays: list[pl.DataFrame] = []
    releases: list[pl.DataFrame] = []
    for name, paths in groupby(eventlog.files(journal, "storage-"), eventlog.name_of):
        runs = [_tables(path, _STORAGE) for path in paths]
        stays.append(_stays(runs, name.removeprefix("storage-")))
        releases += (run["removed"].filter(reason="released") for run in runs)
    return Logs(*map(pl.concat, (attempts, verdicts, stays, releases)))


def _tables(path: Path, schemas: Mapping[str, Schema]) -> dict[str, pl.DataFrame]:
    parts = {kind: [pl.DataFrame(schema=schema)] for kind, schema in schemas.items()}
    for batch in eventlog.batches(path):
        by_kind: defaultdict[str, list[list[Any]]] = defaultdict(list)
        for row in batch:
            by_kind[row[0]].append(row)
        for kind in by_kind.keys() & schemas.keys():
            columns = {
                name: pl.Series([row[place] for row in by_kind[kind]], dtype=dtype)
                for place, (name, dtype) in enumerate(schemas[kind].items(), 1)
            }
            parts[kind].append(pl.DataFrame(columns))
    return {kind: pl.concat(frames) for kind, frames in parts.items()}


def _attempts(tables: dict[str, pl.DataFrame], pool: str) -> pl.DataFrame:
    """An attempt with no end was killed with its process, after the last thing that it logged."""
    last = pl.concat(table["t"] for table in tables.values()).max()
    ends = tables["end"].rename({"t": "end"})
    return (
        tables["start"]
        .rename({"t": "start"})
        .join(ends, on="attempt", how="left")
        .with_columns(
            col("end").fill_null(pl.lit(last, pl.Float64)),
            col("outcome").fill_null("lost"),
            pool=pl.lit(pool),
        )
    )


def _remaining(runs: list[dict[str, pl.DataFrame]], removals: pl.DataFrame) -> pl.DataFrame:
    """The copies that have not been removed since they last came or were found."""
    arrivals = pl.concat(run[kind] for run in runs for kind in ("found", "begin"))
    came = arrivals.group_by("copy").agg(came=col("t").max())
    left = removals.join(came, on="copy").filter(col("t") >= col("came"))
    return came.join(left, on="copy", how="anti")


def _stays(runs: list[dict[str, pl.DataFrame]], node: str) -> pl.DataFrame:
    """A row for each copy that one node has held, and when it left the disk after it last came."""
    runs = [run for run in runs if len(run["start"])] or runs
    removals = [run["removed"].select("copy", "t", "reason") for run in runs]
    for run, following in pairwise(runs):
        # Wiped, or unlinked just before a kill. The next start is the first proof that it is gone.
        vanished = _remaining([run], run["removed"]).join(following["found"], on="copy", how="anti")
        when = pl.lit(following["start"]["t"][0], pl.Float64)
        removals.append(vanished.select("copy", t=when, reason=pl.lit("lost")))
    # If a node dies before it answers, the copy is sent again, and a wiped node takes it anew.
    arrivals = (
        pl.concat(run["begin"] for run in runs)
        .group_by("copy")
        .agg(col("file").first(), begun=col("t").max())
    )
    first_removals = (
        pl.concat(removals)
        .join(arrivals.select("copy", "begun"), on="copy")
        .filter(col("t") >= col("begun"))
        .join(_remaining(runs, pl.concat(removals)), on="copy", how="anti")
        .sort("t")
        .unique("copy", keep="first")
        .select("copy", "reason", removed="t")
    )
    staged = pl.concat(run["staged"] for run in runs).group_by("copy").agg(staged=col("t").min())
    return (
        arrivals.select("copy", "file", node=pl.lit(node))
        .join(staged, on="copy", how="left")
        .join(first_removals, on="copy", how="left")
    )
