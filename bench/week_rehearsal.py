#!/usr/bin/env python3
"""Play a bad week of badweek.py on a real cluster, and compare it with its simulation.

bench/week_rehearsal.py trains WORK      a simulation, and then half an hour on three cores

The leader and a storage node are killed for 10 s in the hour with the most requests. At the default
scale that is 50 minutes of the week. The target is 5% of the simulator's days.
"""

import argparse
import json
import sys
from pathlib import Path

import badweek
from crowd_rehearsal import BENCH, peak_percent, run

TARGET = 0.05
VICTIMS, AWAY_S = ("leader", "s1"), 10


def figures(site: Path, trace: Path) -> dict[str, float]:
    """Return the figures of a trace. The script ends here if the referee finds a violation."""
    verdict = json.loads(run(BENCH / "referee.py", site, trace))
    waits = json.loads(run(BENCH / "waits.py", site, trace))
    minutes = zip(("median", "p99", "largest"), waits["healthy_wait_min"], strict=True)
    return {
        **{name: waits[name] for name in ("days", "mounts")},
        **{f"end of {name}, days": waits[name] for name in verdict["campaigns"]},
        **{f"{name} wait, minutes": figure for name, figure in minutes},
    }


def compare(site: Path, simulated: Path, real: Path) -> bool:
    """Print both sets of figures, and return whether the target is met."""
    expected, found = figures(site, simulated), figures(site, real)
    for name, figure in found.items():
        print(f"{name}: {figure}, simulated {expected[name]}: {figure / expected[name] - 1:+.1%}")
    return abs(found["days"] / expected["days"] - 1) <= TARGET


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("name", choices=badweek.WORKLOADS)
    parser.add_argument("work", type=Path, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--time-scale", type=float, default=300)
    args = parser.parse_args()
    site, simulated, real = (args.work / name for name in ("site", "simulated", "real"))
    badweek.WORKLOADS[args.name](args.seed).save(site, without=[])
    run("-m", "carousel", "simulate", site, "--trace", simulated)
    percent = peak_percent(site, simulated)
    faults = [f"--fault={percent:.3f}:kill:{victim}:{AWAY_S}" for victim in VICTIMS]
    scale = f"--time-scale={args.time_scale}"
    print(run("-m", "carousel", "rehearse", site, "--trace", real, scale, *faults))
    is_met = compare(site, simulated, real)
    print("met" if is_met else "MISSED")
    return not is_met


if __name__ == "__main__":
    sys.exit(main())
