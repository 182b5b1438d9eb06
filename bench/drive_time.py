#!/usr/bin/env python3
"""Where the drives' time went in a simulation: drive_time.py SCENARIO TRACE [HOURS].

It prints days of all drives, in all and for each span of so many hours. `again` is second reads.
`moving` is the time between two reads of a mount. `mounting` is the rest of a mount's time, with
the first locate and the rewind. `idle` includes drives that are down.
"""

import sys
import tomllib
from pathlib import Path

import polars as pl
from polars import col

DAY = 86_400


def spans(trace: Path) -> pl.DataFrame:
    """Return the start, the seconds and the kind of all that a drive did."""
    mounts = pl.read_parquet(trace / "mounts.parquet").sort("start_s").with_row_index("mount")
    reads = pl.read_parquet(trace / "reads.parquet").sort("start_s")
    reads = reads.join_asof(
        mounts.select("drive", "start_s", "mount"), on="start_s", by="drive", check_sortedness=False
    )
    seconds = col("end_s") - col("start_s")
    kind = (
        pl.when(col("file").is_first_distinct()).then(pl.lit("reading")).otherwise(pl.lit("again"))
    )
    gap = (col("start_s") - col("end_s").shift().over("mount")).fill_null(0)
    within = reads.group_by("mount").agg(within=col("end_s").max() - col("start_s").min())
    rest = seconds - col("within").fill_null(0)
    return pl.concat(
        [
            reads.select("start_s", seconds=seconds, kind=kind),
            reads.select("start_s", seconds=gap, kind=pl.lit("moving")),
            mounts.join(within, "mount", "left").select(
                "start_s", seconds=rest, kind=pl.lit("mounting")
            ),
        ]
    )


def main() -> None:
    scenario, trace = map(Path, sys.argv[1:3])
    drives = tomllib.loads((scenario / "scenario.toml").read_text())["library"]["drives"]
    rows, end_s = spans(trace), pl.read_parquet(trace / "attempts.parquet")["end_s"].max()

    def show(name: str, part: pl.DataFrame, span_s: float) -> None:
        days = dict(part.group_by("kind").agg(col("seconds").sum() / drives / DAY).rows())
        cells = {it: days.get(it, 0) for it in ("reading", "again", "moving", "mounting")}
        cells["idle"] = span_s / DAY - sum(days.values())
        print(name, *(f"{kind} {value:.2f}" for kind, value in cells.items()))

    show(f"days {end_s / DAY:.2f}", rows, end_s)
    for hours in map(int, sys.argv[3:4]):
        for first_s in range(0, int(end_s), span_s := hours * 3_600):
            part = rows.filter(col("start_s").is_between(first_s, first_s + span_s, "left"))
            show(f"from {first_s / DAY:.2f}", part, min(span_s, end_s - first_s))


if __name__ == "__main__":
    main()
