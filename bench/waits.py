#!/usr/bin/env python3
"""Productions' end days and requests' waits (FORMAT.md): waits.py SCENARIO TRACE.

A request is named GROUP-NNNN. Each list is the median, the p99 and the largest. `others_` leaves
out the group with the most requests. `healthy_` leaves out each request that is broken, or has a
pool that is down or slow, within six hours of its start.
Only a trace that referee.py passes counts.
"""

import json
import sys
import tomllib
from pathlib import Path

import numpy as np
import polars as pl
from polars import col
from referee import END_TO_END_S, filled_in, least_moves_s, serpentine_of

scenario, trace = map(Path, sys.argv[1:3])
spec = tomllib.loads((scenario / "scenario.toml").read_text())
lib = filled_in(spec["library"])
rate, drives = lib["drive_bytes_per_s"], lib["drives"]
rows = (
    pl.concat(
        pl.read_parquet(scenario / c["tasks"]).with_columns(
            campaign=pl.lit(c["name"]), start=float(c["start_s"])
        )
        for c in spec["campaign"]
    )
    .rechunk()
    .join(pl.read_parquet(scenario / lib["inventory"]), on="file")
)
small = col("campaign").str.contains("-")


def travel(gap):
    return pl.min_horizontal(lib["locate_s"] + gap / lib["locate_bytes_per_s"], gap / rate)


def visits(rows):
    """For each campaign and cartridge: seconds until the last byte, and until the drive is free."""
    tail, key = col("position") + col("size"), ["campaign", "cartridge"]
    move = travel(col("position") - tail.shift().over(key).fill_null(0)) + col("size") / rate
    rows = rows.unique(["campaign", "file"]).sort(*key, "position", "size")
    if tape := serpentine_of(lib):
        reach = ((col("position") / tape.wrap_bytes + 1) % 2 - 1).abs().max()
        reading = col("size").sum() / rate + pl.len() * lib["file_s"]
        each = rows.group_by(key).agg("position", "size", reading=reading, reach=reach)
        busy = col("reading") + least_moves_s(tape, each) + lib["mount_s"]
        return each.with_columns(
            read=busy - END_TO_END_S * col("reach"), held=busy + lib["unmount_s"]
        )
    return (
        rows.with_columns(move=move + lib["file_s"])
        .group_by(key)
        .agg(read=col("move").sum() + lib["mount_s"], tail=tail.max())
        .with_columns(held=col("read") + travel(col("tail")) + lib["unmount_s"])
    )


def drive_days(rows):
    return visits(rows.with_columns(campaign=0))["held"].sum() / drives / 86400


def is_sick(campaign):
    start, pools = campaign["start_s"], campaign.get("pools") or [p["name"] for p in spec["pool"]]
    return any(
        e["from_s"] < start + 6 * 3600 and start < e["to_s"]
        for e in events
        if e.get("campaign") == campaign["name"] or e.get("pool") in pools
    )


events = spec.get("event", [])
outages = [e for e in events if e["kind"] == "drives_down"]
lost = sum(e["count"] * (e["to_s"] - e["from_s"]) for e in outages) / drives / 86400
won = pl.read_parquet(trace / "attempts.parquet").filter(col("outcome").cast(str) == "committed")
won = won.group_by(col("campaign").cast(str)).agg(end=col("end_s").max(), done=pl.len())
each = (
    rows.group_by("campaign")
    .agg(
        col("start").first(),
        n=col("task").n_unique(),
        run=(col("seconds") * (1 + col("fails"))).max(),
    )
    .join(won, on="campaign", how="left")
)
each = each.with_columns(end=pl.when(col("done") == col("n")).then("end").otherwise(np.inf))
out = {
    "days": won["end"].max() / 86400,
    **{n: e / 86400 for n, e in each.filter(~small).sort("start", "n")["campaign", "end"].rows()},
    "productions_bound": drive_days(rows.filter(~small)) + lost,
    "all_bound": drive_days(rows) + lost,
    "mounts": pl.read_parquet(trace / "mounts.parquet").height,
}
if each.filter(small).height:
    own = visits(rows.filter(small))
    tape = own.group_by("campaign").agg(
        tape=pl.max_horizontal(col("read").max(), col("held").sum() / drives)
    )
    asks = (
        each.join(tape, on="campaign")
        .with_columns(
            wait=(col("end") - col("start")) / 60,
            alone=(col("tape") + col("run")) / 60,
            group=col("campaign").str.head(-5),
        )
        .with_columns(stretch=col("wait") / col("alone").clip(10))
    )
    served = asks.filter(col("end").is_finite())
    edges = np.argsort(np.r_[served["start"], served["end"]])
    top = asks["group"].mode()[0]
    others = asks.filter(col("group") != top)
    sick = [c["name"] for c in spec["campaign"] if is_sick(c)]
    healthy = asks.filter(~col("campaign").is_in(sick))

    def tails(values):
        return [round(values.quantile(q, "higher"), 1) for q in (0.5, 0.99, 1)]

    out |= {
        "requests_alone_days": own["held"].sum() / drives / 86400,
        "unserved": asks.height - served.height,
        "at_once": int(np.where(edges < served.height, 1, -1).cumsum().max()),
        "wait_min": tails(asks["wait"]),
        "served_wait_min": tails(served["wait"]),
        "alone_min": tails(asks["alone"]),
        "stretch": tails(asks["stretch"]),
        "others_wait_min": tails(others["wait"]),
        "others_stretch": tails(others["stretch"]),
        "healthy_wait_min": tails(healthy["wait"]),
        "healthy_stretch": tails(healthy["stretch"]),
        "others_unserved": others["end"].is_infinite().sum(),
    }
print(json.dumps({k: round(v, 3) if isinstance(v, float) else v for k, v in out.items()}))
