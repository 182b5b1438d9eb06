#!/usr/bin/env python3
"""Times one visit to an LTO-9 cartridge in several orders: visit_order.py [--seed N] [--lkh].

Each figure but the last two is a share of the time in the product's order. `bound` is the
referee's, and `estimate` the product's own. `--lkh` adds the solver LKH, from the package elkai.
"""

import argparse
import time

import numpy as np
from alternatives.read_orders import RIVALS
from referee import Serpentine

from carousel.config import LibraryConfig
from carousel.protocol.read_order import read_order
from carousel.protocol.travel import ordered_moves_s, read_s, travel_s, visit_s
from carousel.tape.simulator.machine import timing_of

GB, MOST_COMPARED = 10**9, 1_000
CONFIG = LibraryConfig(drive="LTO-9")
CASES = [  # files, their mean size, and how many lie together
    *((count, 2 * GB, 1) for count in (10, 50, 200, 1_000, 3_000, 8_000)),
    *((count, GB // 10, 1) for count in (10, 50, 200, 1_000, 4_000, 100_000)),
    *((count, 20 * GB, 1) for count in (10, 50, 200)),
    (200, 2 * GB, 10),
]


def by_lkh(cost, laps):
    import elkai

    whole = np.round(cost * 100 * (1 - np.eye(len(cost)))).astype(int)
    return np.array(elkai.DistanceMatrix(whole.tolist()).solve_tsp(runs=1)[:-1])


def draw(rng, count, size, together):
    sizes = rng.lognormal(0, 0.4, CONFIG.cartridge_bytes // size)
    sizes = np.floor(sizes * CONFIG.cartridge_bytes / sizes.sum())
    firsts = np.sort(rng.choice(len(sizes) // together, count // together, replace=False))
    files = np.add.outer(firsts * together, range(together)).ravel()
    return (np.cumsum(sizes) - sizes)[files], sizes[files]


def measure(positions, sizes, rivals) -> dict[str, float]:
    timing, began = timing_of(CONFIG), time.process_time()
    order, tape = read_order(timing, positions, sizes), timing.serpentine
    cpu_s, ends = time.process_time() - began, positions + sizes
    fixed_s = timing.mount_s + timing.unmount_s + read_s(timing, sizes.sum(), len(sizes))
    times = {"by_position": visit_s(timing, positions, sizes)}
    for rival in rivals if len(sizes) <= MOST_COMPARED else ():
        targets = np.append(0, positions)
        cost = travel_s(timing, np.append(0, ends)[:, None], targets, np.minimum)
        its = rival(cost, targets / tape.wrap_bytes % 2)[1:] - 1
        times[rival.__name__] = visit_s(timing, positions[its], sizes[its])
    bounds = Serpentine(tape.wraps, tape.wrap_bytes, timing.drive_bytes_per_s)
    times["bound"] = fixed_s + bounds.visit_s(positions, ends, effort=12 * MOST_COMPARED**2)
    times["estimate"] = fixed_s + ordered_moves_s(timing, positions, sizes).sum()
    own_s = visit_s(timing, positions[order], sizes[order])
    return {key: s / own_s for key, s in times.items()} | {"visit_s": own_s, "cpu_ms": cpu_s * 1e3}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lkh", action="store_true")
    args = parser.parse_args()
    rng, rivals = np.random.default_rng(args.seed), (*RIVALS, *[by_lkh] * args.lkh)
    measure(*draw(rng, *CASES[0]), ())  # the first call imports SciPy
    for count, size, together in CASES:
        trials = 20 if count <= 50 else 5 if count <= 200 else 2
        rows = [measure(*draw(rng, count, size, together), rivals) for _ in range(trials)]
        cells = (f"{key} {np.mean([row[key] for row in rows]):.3f}" for key in rows[0])
        print(f"{count:6} of {size / GB:4} GB, by {together:2}:", *cells, flush=True)


if __name__ == "__main__":
    main()
