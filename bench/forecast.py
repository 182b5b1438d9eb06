#!/usr/bin/env python3
"""Compare what `carousel plan` forecasts with what `carousel simulate` then does.

Every campaign starts at once, with its mean run time as its estimate, and no event happens.
"""

import argparse
import dataclasses
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from msgspec.structs import replace
from schedule import generate

from carousel.core import forecast
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.plan.demand import Demand
from carousel.core.scheduler import Scheduler
from carousel.inputs import inventory
from carousel.sim import scenario, world

WORKLOADS = [
    "helix",
    "urgent",
    "tight",
    "joined",
    "scattered",
    "sparse",
    "busy",
    "lab",
    "wide",
    "chain",
    "lumpy",
    "cramped",
]


def compare(args: argparse.Namespace, name: str) -> str:
    site = scenario.load(generate(name, args.seed, args))
    at_once = [replace(campaign, start_s=0) for campaign in site.campaigns]
    site = dataclasses.replace(site, campaigns=at_once, events=[])
    table = inventory.read(site.inventory_path)
    files, drives = FileBatch(table), site.library.drives
    places = (files.size, files.first.cartridge, files.first.position)
    slots = {pool.name: pool.nodes * pool.slots_per_node for pool in site.pools}
    demand = Demand([], *places, (site.cap_bytes,), drives)
    picture = forecast.Picture(0, site.library.timing, slots, demand, str)
    for campaign in site.campaigns:
        work = site.work(campaign, table)
        spec = replace(world.spec_of(campaign), estimate_s=float(work.seconds.mean()))
        before, picture = picture, picture.with_campaign(spec, tasks := TaskBatch(work.tasks))
    began = time.monotonic()
    answer = forecast.forecast(before, spec, tasks)
    took_s = time.monotonic() - began
    foreseen = {n.name: n.finish_s + n.delay_s for n in answer.neighbours}
    foreseen[answer.name] = answer.finish_s
    ends = [
        f"{c.name} {foreseen[c.name] / world.DAY_S:.2f}/{c.end_s / world.DAY_S:.2f}"
        f" ({foreseen[c.name] / c.end_s - 1:+.1%})"
        for c in world.simulate(site, Scheduler).summary.campaigns
    ]
    return f"{name:<10} {took_s:4.1f} s  {answer.limit:<7} " + ", ".join(ends)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=WORKLOADS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--cartridges", type=int)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--work", type=Path, default=Path(tempfile.gettempdir(), "carousel-bench"))
    args = parser.parse_args()
    args.work.mkdir(parents=True, exist_ok=True)
    print("workload   took    limit   days forecast/simulated")
    with ProcessPoolExecutor(args.jobs, get_context("spawn")) as pool:
        for line in pool.map(partial(compare, args), args.workloads):
            print(line, flush=True)
