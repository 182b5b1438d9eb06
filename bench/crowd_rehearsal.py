#!/usr/bin/env python3
"""Play `analysis` of crowd.py on a real cluster, kill the leader at the peak, and compare.

bench/crowd_rehearsal.py WORK            a simulation, and then half an hour on the cluster
bench/crowd_rehearsal.py WORK --small    a day's work for 4 drives, in five minutes

The targets are 3% of the simulator's days and 20% of its waits. A failover is not scaled, so the
requests that meet it wait its seconds times `--time-scale` longer.
"""

import argparse
import json
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

import crowd
import numpy as np
import polars as pl

BENCH = Path(__file__).resolve().parent
HOUR = 3_600


def run(*words: object) -> str:
    done = subprocess.run([sys.executable, *map(str, words)], stdout=subprocess.PIPE, text=True)
    if done.returncode:
        sys.exit(done.stdout[:4_000])
    return done.stdout


def write_small(out: Path, seed: int) -> None:
    site = crowd.Crowd(out, seed, files=12_000, cartridges=10, slots=1_000, share=0.6)
    site.drives, site.cap_bytes = 4, 3 * 10**13
    site.productions()
    for group, start_s in site.arrivals(100, 0.7):
        site.request(group, site.part_of_a_run(5), start_s)
    site.save()


def peak_percent(site: Path, trace: Path) -> float:
    """Return how much has committed in the middle of the hour with the most requests."""
    campaigns = tomllib.loads((site / "scenario.toml").read_text())["campaign"]
    hour = np.bincount([int(campaign["start_s"] // HOUR) for campaign in campaigns]).argmax()
    won = pl.read_parquet(trace / "attempts.parquet").filter(outcome="committed")
    return 100 * float(np.mean(won["end_s"].to_numpy() < (hour + 0.5) * HOUR))


def figures(site: Path, trace: Path) -> dict[str, Any]:
    run(BENCH / "referee.py", site, trace)
    found = json.loads(run(BENCH / "waits.py", site, trace))
    waits = zip(("median wait", "p99 wait", "largest wait"), found["wait_min"], strict=True)
    return {"days": found["days"], **dict(waits)}


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("work", type=Path, help="a new folder")
    parser.add_argument("--small", action="store_true")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--time-scale", type=float, default=300)
    args = parser.parse_args()
    site, simulated, real = (args.work / name for name in ("site", "simulated", "real"))
    if args.small:
        write_small(site, args.seed)
    else:
        crowd.analysis(site, args.seed).save()
    run("-m", "carousel", "simulate", site, "--trace", simulated)
    fault = f"--fault={peak_percent(site, simulated):.3f}:kill:leader:10"
    scale = f"--time-scale={args.time_scale}"
    print(run("-m", "carousel", "rehearse", site, "--trace", real, scale, fault))
    expected, missed = figures(site, simulated), 0
    for name, figure in figures(site, real).items():
        met = abs(figure / expected[name] - 1) <= (0.03 if name == "days" else 0.2)
        missed += not met
        print(f"{name}: {figure}, simulated {expected[name]}: {'met' if met else 'MISSED'}")
    return missed


if __name__ == "__main__":
    sys.exit(main())
