"""Simulates the loss of a storage node in the middle of a campaign, and prints what that costs.

    python -m bench.lost_node [FIRST_SEED LAST_SEED]

Each figure is the mean excess over the same run with no fault.
"""

import itertools
import random
import statistics
import sys

from tests.support.scheduler import Site, groups, tidy

DRIVES, NODES, CARTRIDGES = 4, 6, 12


def run(seed: int, width: int, slots: int, is_struck: bool) -> tuple[int, int, float]:
    draw = random.Random(seed)
    per_cartridge = draw.choice([30, 60, 120])
    files = CARTRIDGES * per_cartridge
    site = Site(tidy(files, per_cartridge), [40] * NODES, DRIVES, {"grid": (2, slots // 2)})
    site.submit("all", groups(range(files), width), seconds=20 * width)
    until = files * draw.uniform(0.2, 0.8)
    while len(site.read_order) < until:
        site.wait(5)
    if is_struck:
        site.nodes.storage["s1"].kill(site.now)
    site.finish("all")
    return len(site.mounts), len(site.read_order), site.ends["all"]


if __name__ == "__main__":
    first, last = map(int, sys.argv[1:] or (1, 20))
    print("inputs a task, slots: more mounts, reads and seconds; the worst seed's seconds")
    for width, slots in itertools.product((1, 3), (64, 4)):
        runs = [[run(n, width, slots, it) for it in (True, False)] for n in range(first, last + 1)]
        more = [[a[n] - b[n] for a, b in runs] for n in range(3)]
        print(width, slots, *(f"{statistics.mean(it):.1f}" for it in more), f"{max(more[2]):.0f}")
