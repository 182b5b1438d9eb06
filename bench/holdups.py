#!/usr/bin/env python3
"""Measure what a sick campaign costs a healthy one under `--yield-after`, in the simulator.

bench/holdups.py hold stalled --seed 2 --hours 12

Each workload runs with its faults and the decision, and then with neither. `reco` must end within
3% and that time of when it does with no fault. The referee judges both runs.
"""

import argparse
import re
import subprocess
import sys
import tempfile
from pathlib import Path

from referee import Referee

from carousel.sim import policies, scenario, world


def ends(folder: Path, text: str, trace: str) -> dict[str, float]:
    (folder / "scenario.toml").write_text(text)
    world.simulate(scenario.load(folder), policies.POLICIES["carousel"], folder / trace)
    verdict = Referee(folder, folder / trace).verdict()
    if verdict["violations"]:
        sys.exit(str(verdict["violations"]))
    found = {name: its["end_day"] for name, its in verdict["campaigns"].items()}
    print(f"    {trace}: {found}, {verdict['reads_per_file']} reads a file", flush=True)
    return found


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--hours", type=float, default=12)
    args, missed = parser.parse_args(), 0
    for name in args.workloads:
        with tempfile.TemporaryDirectory() as scratch:
            folder, script = Path(scratch), Path(__file__).with_name("workloads.py")
            subprocess.run(
                [sys.executable, script, name, folder, f"--seed={args.seed}"], check=True
            )
            text = (folder / "scenario.toml").read_text()
            decided = text.replace(
                "[buffer]\n", f"[buffer]\nyield_after_s = {args.hours * 3_600}\n"
            )
            day = ends(folder, decided, "sick")["reco"]
            sound = ends(folder, re.sub(r"\[\[event\]\]\n(?:\w.*\n?)*", "", text), "sound")
        limit = 1.03 * sound["reco"] + args.hours / 24
        missed += day > limit
        print(f"{name} seed {args.seed}: reco ends on day {day}, and must by {limit:.2f}")
    return missed


if __name__ == "__main__":
    sys.exit(main())
