"""How long a redo and a delete keep the leader's loop, for a finished campaign of a given size.

    python -m bench.redo --tasks 20000000

Only the core runs: no log, no ledger and no planner.
"""

import argparse
import time
from contextlib import contextmanager

import numpy as np
import polars as pl

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.outputs import deletion
from carousel.protocol.commands import CampaignSpec, DeleteOutputs, Redo
from tests.support.core import Harness


@contextmanager
def timed(what):
    began = time.perf_counter()
    yield
    print(f"{time.perf_counter() - began:6.2f} s  {what}", flush=True)


def finished(count, **settings):
    core, row = Harness(), pl.int_range(count)
    files = pl.select(
        file=pl.format("/helix/{}", row),
        cartridge=pl.format("HX{}", row // 3_333),
        position=row % 3_333,
        size=pl.lit(1, pl.Int64),
        adler32=pl.lit(-1, pl.Int64),
        second_cartridge=pl.lit(None, pl.String),
        second_position=pl.lit(-1, pl.Int64),
    )
    core.engine.add_files(0, 0, ("helix", FileBatch(files.to_arrow())))
    table = pl.select(task=row.cast(pl.String), files=pl.concat_list(row.cast(pl.Int32))).to_arrow()
    core.catalog.attach("tasks", TaskBatch(table))
    core.engine.context.record(
        r.Declared(0, CampaignSpec(name="reco", command=["a"], **settings), "tasks")
    )
    reco = core.catalog.campaign("reco")
    reco.state[:], reco.attempt[:], reco.holders[:] = r.TaskState.COMMITTED, 1, (0, 1)
    reco.facts.counts[0], reco.facts.counts[r.TaskState.COMMITTED] = 0, count
    return core.engine, table


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=1_000_000)
    count = parser.parse_args().tasks
    engine, table = finished(count)
    redo, batch = Redo(campaign="reco", name="fix", revision=1), TaskBatch(table)
    engine.context.catalog.files.tally(batch)
    with timed("withdraw the revision"):
        engine.withdraw(1, 1, redo)
    with timed("select its outputs, which a coordinator does on a thread"):
        parts = engine.redos.select(redo, None)
    with timed("supersede them, and declare the redo"):
        engine.redo(1, 2, redo, parts, "fix", batch)
    outputs = [(0, np.arange(count, dtype=np.int32), np.ones(count, np.int64))]
    with timed("delete one part of them"):
        part = next(deletion.in_parts(outputs))
        engine.delete_outputs(1, 3, DeleteOutputs(campaign="reco", through=1), [part])
    for _, answer in engine.context.ready.replies[1:]:
        print(answer.message)


if __name__ == "__main__":
    main()
