#!/usr/bin/env python3
"""Time one forecast of Helix's size, with few campaigns and with many.

bench/forecast_cost.py --files 20000000 --campaigns 3 100
"""

import argparse
import time

import numpy as np
import pyarrow as pa

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.forecast import replay
from carousel.core.forecast.forecaster import KEEP_S_PER_EFFORT
from carousel.core.forecast.lengths import Lengths
from carousel.core.forecast.scene import Scene, Work
from carousel.core.plan.demand import Demand, Want
from carousel.core.plan.planner import make_plan
from carousel.core.plan.progress import Progress
from carousel.core.plan.survey import Survey
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.protocol.tape import Timing

CARTRIDGES, DATASETS, DRIVES, ROOM_BYTES = 6_000, 10_000, 24, 400 * 10**12
TIMING = Timing(7e9 / DRIVES, 90, 20, 3, 7e10)


def batch(files: np.ndarray) -> TaskBatch:
    inputs = pa.LargeListArray.from_arrays(np.arange(len(files) + 1), files.astype(np.int32))
    names = pa.array(np.arange(len(files))).cast(pa.string())
    return TaskBatch(pa.table({"task": names, "files": inputs}).cast(TASKS_SCHEMA))


def measure(files: int, campaigns: int) -> None:
    """One campaign reads everything, and the others from 0.1% to 30% of the datasets."""
    draw, ids, size = np.random.default_rng(1), np.arange(files), 40 * 10**15 // files
    each, dataset = files // CARTRIDGES + 1, ids * DATASETS // files
    shares = [1, *np.geomspace(0.3, 0.001, campaigns - 1)]
    wants, works, pools = [], {}, {"grid": files / 1_000}
    for number, share in enumerate(shares):
        tasks = batch(ids[(draw.random(DATASETS) < share)[dataset]])
        wants.append(Want(number, tasks, np.ones(tasks.count, np.bool_)))
        run_s = 3_000 if number == 0 else 300
        lengths = Lengths(run_s, power=0), np.ones(1)
        works[number] = Work(0, frozenset(pools), pools["grid"], *lengths, size, tasks.count)
    places = np.full(files, size), ids // each, ids % each * size
    progress = Progress(make_plan(Demand(wants, *places, (ROOM_BYTES,), DRIVES)))
    survey, began = Survey(progress, TIMING), time.process_time()
    ends = replay.ends(Scene(progress.detached(), survey, works, TIMING, DRIVES, ROOM_BYTES, pools))
    print(
        f"{campaigns} campaigns: {time.process_time() - began:.2f} s of CPU, kept for "
        f"{ends.effort * KEEP_S_PER_EFFORT:.0f} s; {len(ends.by_campaign)} end, the last after "
        f"{max(end.after_s for end in ends.by_campaign.values()) / 86_400:.1f} days"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--files", type=int, default=20_000_000)
    parser.add_argument("--campaigns", type=int, nargs="+", default=[3, 100])
    args = parser.parse_args()
    for count in args.campaigns:
        measure(args.files, count)
