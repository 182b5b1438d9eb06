"""Prints where the time went in a trace of the simulator. bench/FORMAT.md describes its input."""

import json
import sys
import tomllib
from pathlib import Path

import numpy as np
import polars as pl
from polars import col

from bench.timing import tables
from bench.week import BENCH, output_of

DAY_S, SAMPLES = 86_400, 20_000
FULL = 0.9  # of the cap, or of the slots


def _total_at(times: np.ndarray, events: pl.Series, amounts: pl.Series | None = None) -> np.ndarray:
    """Return the sum of the amounts of all events up to each time."""
    weights = None if amounts is None else amounts.to_numpy().astype(float)
    return np.histogram(events.to_numpy(), [-np.inf, *times], weights=weights)[0].cumsum()


def _drives(library: dict, mounts: pl.DataFrame, reads: pl.DataFrame, until: float) -> dict:
    """Return the drives' seconds of work. A move is priced as on linear tape."""
    rate, tail = library["drive_bytes_per_s"], col("position") + col("size")

    def move_s(gap: pl.Expr) -> pl.Expr:
        locate_s = library["locate_s"] + gap.abs() / library["locate_bytes_per_s"]
        return pl.when(gap >= 0).then(pl.min_horizontal(locate_s, gap / rate)).otherwise(locate_s)

    mounts = mounts.filter(col("start_s") < until).sort("start_s").with_row_index("mount")
    reads = reads.filter(col("start_s") < until).sort("start_s")
    reads = reads.join_asof(mounts, on="start_s", by="drive", check_sortedness=False)
    gaps = reads.select(move_s(col("position") - tail.shift().over("mount").fill_null(0)))
    rewinds = reads.group_by("mount").agg(end=tail.last()).select(move_s(-col("end")))
    firsts = reads.unique("file")["size"].sum() / rate
    return {
        "reading a file for the first time": firsts,
        "reading a file again": reads["size"].sum() / rate - firsts,
        "mounting, rewinding and unmounting": rewinds.sum().item()
        + len(mounts) * (library["mount_s"] + library["unmount_s"]),
        "moving between files": gaps.sum().item(),
    }


def simulated(scenario: Path, trace: Path) -> None:
    spec = tomllib.loads((scenario / "scenario.toml").read_text())
    library, cap = spec["library"], spec["buffer"]["cap_bytes"]
    slots = sum(pool["nodes"] * pool["slots_per_node"] for pool in spec["pool"])
    verdict = json.loads(
        output_of(sys.executable, BENCH / "referee.py", scenario, trace, check=False)
    )
    names = ("mounts", "reads", "attempts", "removals")
    mounts, reads, attempts, removals = (pl.read_parquet(trace / f"{n}.parquet") for n in names)
    places = pl.read_parquet(scenario / library["inventory"], columns=["file", "position", "size"])
    reads, removals = (it.cast({"file": str}).join(places, on="file") for it in (reads, removals))
    attempts = attempts.select("start_s", "end_s", col("campaign", "outcome").cast(str))
    won = attempts.filter(outcome="committed")
    ends = dict(won.group_by("campaign").agg(col("end_s").max()).rows())
    asked = [it for it in spec["campaign"] if it.get("group", "production") != "production"]
    productions = [it["name"] for it in spec["campaign"] if it not in asked]
    days = max(ends[name] for name in productions) / DAY_S
    print(f"The productions took {days:.2f} days. The bound is {verdict['bound_days']:.2f}.")
    print(f"{len(mounts)} mounts. Violations: {list(verdict['violations'])}\n")
    bulk = reads.filter(col("end_s") <= days * DAY_S)
    phases = {"drives read": bulk.group_by("drive").agg(col("end_s").max())["end_s"] / DAY_S}
    phases |= {f"tasks of {it}": won.filter(campaign=it)["end_s"] / DAY_S for it in productions}
    tables.finishing("days", phases)

    until = phases["drives read"].quantile(0.9) * DAY_S
    times = np.linspace(0, until, SAMPLES)
    used = _total_at(times, reads["start_s"], reads["size"])
    used -= _total_at(times, removals["at_s"], removals["size"])
    running = _total_at(times, attempts["start_s"]) - _total_at(times, attempts["end_s"])
    parts = _drives(library, mounts, reads, until)
    tables.shares("drives", parts, until * library["drives"], "idle, or out of service")
    early = attempts.with_columns(s=col("end_s").clip(0, until) - col("start_s").clip(0, until))
    parts = {f"running, {it}": s for it, s in early.group_by("outcome").agg(col("s").sum()).rows()}
    tables.shares("slots", parts, until * slots, "without a task, or out of service")
    print(f"The buffer was {used.mean() / cap:.0%} full in the mean,", end=" ")
    print(f"and over {FULL:.0%} for {(used > FULL * cap).mean():.0%} of the time.", end=" ")
    print(f"The slots were as full for {(running > FULL * slots).mean():.0%}.\n")
    if asked:
        minutes = [(ends[it["name"]] - it["start_s"]) / 60 for it in asked if it["name"] in ends]
        tables.waits("minutes", {f"{len(minutes)} requests, sick ones too": minutes})
