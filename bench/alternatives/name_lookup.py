"""Three ways to find every name of an inventory, shuffled, in that inventory.

python bench/alternatives/name_lookup.py DIR/inventory.parquet keys|polars|arrow
"""

import re
import sys
import time
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow.compute as pc
import pyarrow.parquet as pq

from carousel.inputs.lookup import rows_of


def keys(names, known):
    return rows_of(pl.Series(names), pl.Series(known))


def polars(names, known):
    rows = pl.DataFrame({"name": pl.Series(known)}).with_row_index()
    found = pl.DataFrame({"name": pl.Series(names)}).join(
        rows, on="name", how="left", maintain_order="left"
    )
    return found["index"].to_numpy()


def arrow(names, known):
    return pc.index_in(names, known).to_numpy()


def memory_gb(field):
    return int(re.search(rf"{field}:\s*(\d+)", Path("/proc/self/status").read_text())[1]) / 1e6


if __name__ == "__main__":
    known = pq.read_table(sys.argv[1], columns=["file"])["file"].combine_chunks()
    order = np.random.default_rng(1).permutation(len(known))
    names = known.take(order)
    Path("/proc/self/clear_refs").write_text("5")  # resets the peak
    before_gb, began, cpu_began = memory_gb("VmRSS"), time.perf_counter(), time.process_time()
    rows = {"keys": keys, "polars": polars, "arrow": arrow}[sys.argv[2]](names, known)
    print(
        f"{sys.argv[2]}: {time.perf_counter() - began:.1f} s,"
        f" {time.process_time() - cpu_began:.1f} s of CPU,"
        f" {memory_gb('VmHWM') - before_gb:.1f} GB more, right: {np.array_equal(rows, order)}"
    )
