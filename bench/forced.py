#!/usr/bin/env python3
"""Prints a lower bound on what promise 1 keeps on disk if every request is served within a day.

    forced.py SCENARIO

By some day, the files of all earlier requests have been read. A read file stays while any of its
tasks has not committed. A scheduler may finish whichever tasks it likes, as far as its drives can
read their inputs by that day. The bound is a minimum cut, with that limit as a Lagrange term.
Only productions that are active from the start count, and slots and mounts cost nothing.
A bound over 1 means that no scheduler serves every request within a day, even with foresight.
"""

import json
import sys
import tomllib
from pathlib import Path

import numpy as np
import polars as pl
from scipy.sparse import csr_array
from scipy.sparse.csgraph import maximum_flow

DAY = 86_400
UNITS = 1e6  # to the cap, since capacities are 32-bit integers
PRICES = (0.003, 0.01, 0.03, 0.1)  # of a byte read, in bytes kept


def least_kept(inputs: pl.DataFrame, size: np.ndarray, asked: np.ndarray, reading: float) -> float:
    """Returns the bound, in the units of `size`. To free a file, all its tasks must be finished,
    and to finish a task, all its files must be read.
    """
    task, file, files = inputs["task"].to_numpy(), inputs["id"].to_numpy(), len(size)
    claimed, tasks = np.unique(file), task.max() + 1
    freed, read, source, sink = tasks, tasks + files, tasks + 2 * files, tasks + 2 * files + 1
    tails = np.r_[np.full(len(claimed), source), freed + file, task, read + claimed]
    heads = np.r_[freed + claimed, task, read + file, np.full(len(claimed), sink)]
    best, own = 0.0, size[claimed]
    for price in PRICES:
        costs = np.floor((1 + price) * own)
        limits = np.r_[own, np.full(2 * len(task), 2**30), costs * ~asked[claimed]]
        graph = csr_array((limits.astype(np.int32), (tails, heads)), shape=(sink + 1, sink + 1))
        gain = own.sum() - maximum_flow(graph, source, sink).flow_value
        best = max(best, costs[asked[claimed]].sum() - gain - price * reading)
    return best


def main(folder: Path) -> None:
    spec = tomllib.loads((folder / "scenario.toml").read_text())
    library, unit = spec["library"], spec["buffer"]["cap_bytes"] / UNITS
    files = pl.read_parquet(folder / library["inventory"]).with_row_index("id")
    rows = pl.concat(
        pl.read_parquet(folder / c["tasks"]).select(
            "file",
            task=pl.format("{} {}", pl.lit(c["name"]), "task"),
            start_s=pl.lit(float(c["start_s"])),
            request=pl.lit("-" in c["name"]),
        )
        for c in spec["campaign"]
        if not c.get("may_step_aside")
    ).join(files.select("file", pl.col("id").cast(pl.Int64)), on="file")
    inputs = rows.filter(~pl.col("request"), start_s=0).unique(["task", "id"])
    inputs = inputs.with_columns(pl.col("task").rank("dense").cast(pl.Int64) - 1)
    requests, bounds = rows.filter("request"), {}
    for part in 0.15, 0.3, 0.5:
        at_s, asked = requests["start_s"].max() * part, np.zeros(len(files), bool)
        asked[requests.filter(pl.col("start_s") <= at_s)["id"].to_numpy()] = True
        reading = library["drives"] * library["drive_bytes_per_s"] * (at_s + DAY) / unit
        kept = least_kept(inputs, np.round(files["size"].to_numpy() / unit), asked, reading)
        bounds[round(at_s / DAY + 1, 1)] = round(kept / UNITS, 2)
    print(json.dumps({"share_of_cap_by_day": bounds}))


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]))
