#!/usr/bin/env python3
"""Generate, simulate and referee the scheduling workloads, and hold each against its target.

bench/schedule.py                        every row of the table, on seed 1
bench/schedule.py --hard                 the sites and weeks that are hard to schedule
bench/schedule.py helix tight --seeds 2 3
bench/schedule.py --policy window        a baseline, or any `module:Scheduler`
"""

import argparse
import json
import os
import pkgutil
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path

from referee import Referee
from shapes import SHAPES

from carousel.locality import heap
from carousel.sim import policies, scenario, world

BENCH = Path(__file__).resolve().parent

Goal = tuple[str, float, float]  # what, the figure, and its limit


def days(limit: float) -> Callable[[dict], list[Goal]]:
    return lambda v: [("days", v["days"], limit)]


def efficiency(least: float) -> Callable[[dict], list[Goal]]:
    return lambda v: [("1-efficiency", round(1 - v["efficiency"], 4), round(1 - least, 4))]


def end(verdict: dict, campaign: str) -> float:
    return verdict["campaigns"][campaign]["end_day"]


def alone(verdict: dict, campaign: str) -> float:
    return verdict["campaigns"][campaign]["alone_bound_day"]


TARGETS: dict[str, Callable[[dict], list[Goal]]] = {
    "helix": days(67.5),
    "tight": days(67.5),
    "late": days(84.8),
    "joined": days(67.8),
    "scattered": days(73),
    "sparse": efficiency(0.98),
    "busy": efficiency(0.97),
    "urgent": lambda v: [*days(68.3)(v), ("skim", end(v, "skim"), 1.85 * alone(v, "skim"))],
    "stalled": days(68),
    "slow": days(68.7),
    "hold": lambda v: [
        ("survey", end(v, "survey"), alone(v, "survey") + 2),
        ("days", v["days"], alone(v, "reco") + 31),
    ],
    "aside": lambda v: [("reco", end(v, "reco"), 68), *days(77.5)(v)],
}
HARD: dict[str, Callable[[dict], list[Goal]]] = {
    "trickle": days(41.5),
    "nights": days(42.5),
    "outranked": lambda v: [*days(42)(v), ("reco", end(v, "reco"), 31)],
    "dominoes": lambda v: [("reco", end(v, "reco"), 41.5), *days(44)(v)],
    "conditions": lambda v: [("reco", end(v, "reco"), 27)],
    "overlap": lambda v: [("reco", end(v, "reco"), 17)],
    "interrupted": days(16.5),
    "latepass": lambda v: [("reco", end(v, "reco"), 18), *days(28)(v)],
    "latecomers": lambda v: [("mean_end_day", v["mean_end_day"], 16.5), *days(41.5)(v)],
    "survey": days(42),
}
SCRIPTS = {
    name: script
    for script, table in (("shapes.py", SHAPES), ("hard.py", HARD), ("workloads.py", TARGETS))
    for name in table
}
FIGURES = ("days", "efficiency", "mounts", "reads_per_file", "buffer_peak_share", "slot_use")


def generate(name: str, seed: int, args: argparse.Namespace) -> Path:
    """Scenarios are kept, since making one costs a few seconds."""
    size = [f"--{key}={value}" for key in ("files", "cartridges") if (value := vars(args)[key])]
    folder = args.work / "-".join([name, str(seed), *(word.lstrip("-") for word in size)])
    if not folder.exists():
        script = BENCH / SCRIPTS[name]
        draft = tempfile.mkdtemp(dir=args.work)
        subprocess.run([sys.executable, script, name, draft, f"--seed={seed}", *size], check=True)
        shutil.move(draft, folder)
    return folder


def judge(args: argparse.Namespace, name: str, seed: int) -> dict:
    policy = policies.POLICIES.get(args.policy) or pkgutil.resolve_name(args.policy)
    folder = generate(name, seed, args)
    trace = Path(tempfile.mkdtemp(prefix=f"trace-{name}-{seed}-", dir=args.work))
    heap.reuse_warm_blocks()  # as `carousel simulate` does
    began = time.process_time()
    run = world.simulate(scenario.load(folder), policy, trace, seed, args.tick, args.storage_nodes)
    cpu_s = time.process_time() - began
    verdict = Referee(folder, trace).verdict()
    if not args.keep:
        shutil.rmtree(trace)
    summary, drive_time = run.summary, run.summary.drive_time
    spent = {key[:-2]: getattr(drive_time, key) for key in drive_time.__struct_fields__}
    return verdict | {
        "workload": name,
        "seed": seed,
        "cpu_s": round(cpu_s, 1),
        "outcome": summary.outcome,
        "problems": {c.name: c.problem for c in summary.campaigns if c.problem},
        "drive_share": {k: round(s / (sum(spent.values()) or 1), 4) for k, s in spent.items()},
        "trace": str(trace) if args.keep else None,
    }


def show(row: dict, full_size: bool) -> bool:
    target = (TARGETS | HARD).get(row["workload"])
    goals = target(row) if full_size and target else []
    met = not row["violations"] and all(figure <= limit for _, figure, limit in goals)
    word = "VIOLATION" if row["violations"] else "MISSED" if not met else "met" if goals else "ok"
    against = ", ".join(f"{what} {figure:g} (<= {limit:.4g})" for what, figure, limit in goals)
    print(f"{row['workload']:<11} seed {row['seed']:<3} {word:<9} {against}")
    print("   ", *(f"{key}={row[key]}" for key in (*FIGURES, "cpu_s")))
    print("    drives:", *(f"{key}={share:.2%}" for key, share in row["drive_share"].items()))
    print("    ends:", *(f"{c}={end(row, c)}/{alone(row, c)}" for c in list(row["campaigns"])[:8]))
    for what, detail in (row["violations"] | row["problems"]).items():
        print(f"    ! {what}: {detail[:300]}")
    if row["trace"]:
        print("    trace:", row["trace"])
    sys.stdout.flush()
    return met


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workloads", nargs="*", help="from workloads.py, hard.py or shapes.py")
    parser.add_argument("--hard", action="store_true", help="run all those of hard.py")
    parser.add_argument("--shapes", action="store_true", help="run all those of shapes.py")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--policy", default="carousel")
    parser.add_argument("--files", type=int, help="the targets hold only at the default size")
    parser.add_argument("--cartridges", type=int)
    parser.add_argument("--tick", type=float)
    parser.add_argument("--storage-nodes", type=int)
    parser.add_argument("--jobs", type=int, default=min(6, os.cpu_count() or 1))
    parser.add_argument("--work", type=Path, default=Path(tempfile.gettempdir(), "carousel-bench"))
    parser.add_argument("--keep", action="store_true", help="keep the traces")
    parser.add_argument("--json", type=Path, help="write every figure to this file")
    args = parser.parse_args()
    args.work.mkdir(parents=True, exist_ok=True)
    names = args.workloads or list(SHAPES if args.shapes else HARD if args.hard else TARGETS)
    if unknown := set(names) - set(SCRIPTS):
        parser.error(f"no workload is named {min(unknown)}")
    runs = [(name, seed) for seed in args.seeds for name in names]
    rows, good = [], 0
    os.environ["POLARS_MAX_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"  # for the children
    sys.path.append(str(BENCH.parent))  # so that a policy can be named as bench.alternatives.X
    with ProcessPoolExecutor(args.jobs, get_context("spawn"), max_tasks_per_child=1) as pool:
        for row in pool.map(partial(judge, args), *zip(*runs, strict=True)):
            rows.append(row)
            good += show(row, not (args.files or args.cartridges))
    if args.json:
        args.json.write_text(json.dumps(rows, indent=1))
    print(f"{good} of {len(runs)} good")
    return good < len(runs)


if __name__ == "__main__":
    sys.exit(main())
