#!/usr/bin/env python3
"""Print a digest of all that the core decides in each seeded trial.

A change that only moves code leaves every line as it was:

bench/digests.py 1000 > before    # and again after the change, then compare the two files
"""

import argparse
import hashlib
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import msgspec

sys.path.insert(0, str(Path(__file__).parent.parent))

from tests.trials.trial import Trial


def digest(seed: int) -> str:
    trial, sha, steps = Trial(seed), hashlib.sha256(), 0
    decided = trial.checker.decided

    def note(epoch, ready, *rest):
        nonlocal steps
        steps += 1
        replies = [(request, str(answer)) for request, answer in ready.replies]
        orders = (ready.records, ready.eager, ready.sends, replies, ready.drops, len(ready.jobs))
        sha.update(msgspec.msgpack.encode((epoch, trial.clock.now, orders, float(ready.wake_at))))
        decided(epoch, ready, *rest)

    trial.checker.decided = note
    try:
        trial.run()
    except Exception as error:
        rule = getattr(error, "rule", type(error).__name__)
        return f"{seed} {steps} {sha.hexdigest()[:16]} {rule}"
    return f"{seed} {steps} {sha.hexdigest()[:16]}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("count", type=int)
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--jobs", type=int, default=min(6, os.cpu_count() or 1))
    args = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with ProcessPoolExecutor(args.jobs, get_context("spawn")) as pool:
        for line in pool.map(digest, range(args.first, args.first + args.count), chunksize=4):
            print(line, flush=True)


if __name__ == "__main__":
    main()
