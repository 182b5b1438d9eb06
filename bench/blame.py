#!/usr/bin/env python3
"""Play every small mix of bad hosts and bad tasks, and count those that end wrongly.

bench/blame.py 3    with up to three hosts beside the sound one
"""

import argparse
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from statistics import mean

sys.path.insert(0, str(Path(__file__).parent.parent))

from tests.support.mixes import mixes, play

MIXES_SHOWN = 6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=int)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    chosen, outcomes = list(mixes(options.hosts)), defaultdict(list)
    with ProcessPoolExecutor(options.processes) as pool:
        for mix, (problem, *cost) in zip(chosen, pool.map(play, chosen, chunksize=8), strict=True):
            outcomes[problem or "right"].append((str(mix), *cost))
    for outcome, rows in outcomes.items():
        names, attempts, seconds = zip(*rows, strict=True)
        print(f"{outcome}: {len(rows)} mixes, {mean(attempts):.1f} attempts, {mean(seconds):.0f} s")
        if outcome != "right":
            print("   ", *names[:: len(names) // MIXES_SHOWN + 1])


if __name__ == "__main__":
    main()
