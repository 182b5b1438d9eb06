#!/usr/bin/env python3
"""What the scheduler itself costs on a scenario.

bench/scheduler_cost.py plan SCENARIO    what a new leader does before it dispatches and reads
bench/scheduler_cost.py tasks SCENARIO   time in the scheduler for each task, over a simulated run
"""

import argparse
import time
import tracemalloc
from pathlib import Path

import numpy as np

from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.plan.demand import Demand, Want
from carousel.core.plan.proof import prove
from carousel.core.recall.steering.line import draw
from carousel.core.scheduler import Scheduler
from carousel.core.tasks import readers
from carousel.inputs import inventory
from carousel.sim import scenario, world

STORAGE_NODES = 12


class Timed(Scheduler):
    spent_s = 0.0

    def receive(self, peer, message):
        began = time.perf_counter()
        super().receive(peer, message)
        Timed.spent_s += time.perf_counter() - began

    def applied(self, record, unclaimed):
        began = time.perf_counter()
        super().applied(record, unclaimed)
        Timed.spent_s += time.perf_counter() - began

    def advance(self):
        began = time.perf_counter()
        super().advance()
        Timed.spent_s += time.perf_counter() - began


def tasks(site: scenario.Scenario) -> None:
    count = sum(c.tasks for c in world.simulate(site, Timed).summary.campaigns)
    print(f"{count:,} tasks, {Timed.spent_s / count * 1e6:.1f} microseconds each")


def plan(site: scenario.Scenario) -> None:
    table = inventory.read(site.inventory_path)
    files, names = FileBatch(table), table.select(["file"])
    batches = {n: TaskBatch(work.tasks) for n, work in enumerate(site.works(names))}
    wants = [Want(n, batch, np.ones(batch.count, bool)) for n, batch in batches.items()]
    shares = (site.cap_bytes // STORAGE_NODES,) * STORAGE_NODES
    places = (files.first.cartridge, files.first.position)
    demand = Demand(wants, files.size, *places, shares, site.library.drives)
    jobs = {
        "index": lambda: [readers.index(*its) for its in batches.items()],
        "plan": lambda: draw(prove(demand)),
    }
    for name, job in jobs.items():
        tracemalloc.start()
        began = time.thread_time()
        result = job()
        cpu_s, (kept, peak) = time.thread_time() - began, tracemalloc.get_traced_memory()
        print(
            f"{name}: {cpu_s:.1f} s of CPU, {kept / 1e6:.0f} MB kept, {peak / 1e6:.0f} MB at most"
        )
        tracemalloc.stop()
        del result


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("what", choices=["plan", "tasks"])
    parser.add_argument("scenario", type=Path)
    args = parser.parse_args()
    {"plan": plan, "tasks": tasks}[args.what](scenario.load(args.scenario))
