#!/usr/bin/env python3
"""A workload on a real local cluster: from the library, and through the gateway from a site.

The site speaks as EOS does, mounts by CTA's rules, and lends each idle drive to other users.
Prints the days of each rehearsal, as the referee counts them. All run at once.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BENCH = Path(__file__).parent
# Files, cartridges and time scale: a few hundred reads a second, each far under a full queue.
SIZES = {
    "helix": (30_000, 300, 4_000),
    "joined": (30_000, 300, 4_000),
    "sparse": (300_000, 1_200, 1_500),
}
WAYS = {"library": [], "site": ["--tape-api", "eos"]}


def python(*words: object) -> str:
    done = subprocess.run([sys.executable, *map(str, words)], capture_output=True, text=True)
    if done.returncode:
        sys.exit(f"{words}:\n{done.stdout[-2_000:]}{done.stderr[-2_000:]}")
    return done.stdout


def days(folder: Path, name: str, way: str, slower: float) -> float:
    scenario, trace = folder / name, folder / f"{name}-{way}"
    options = ["--time-scale", SIZES[name][2] / slower, "--trace", trace, "--coordinators", 1]
    python("-m", "carousel", "rehearse", scenario, *options, *WAYS[way])
    verdict = json.loads(python(BENCH / "referee.py", scenario, trace))
    return round(verdict["bound_days"] / verdict["efficiency"], 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(SIZES), help=", ".join(SIZES))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--slower", type=float, default=1, help="for a busy machine")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor() as pool:
        folder, runs = Path(scratch), {}
        for name in args.names:
            files, cartridges, _ = SIZES[name]
            options = ["--files", files, "--cartridges", cartridges, "--seed", args.seed]
            python(BENCH / "workloads.py", name, folder / name, *options)
        for name in args.names:
            runs[name] = {way: pool.submit(days, folder, name, way, args.slower) for way in WAYS}
        found = {
            name: {way: run.result() for way, run in two.items()} for name, two in runs.items()
        }
    print(json.dumps({"seed": args.seed} | found))


if __name__ == "__main__":
    main()
