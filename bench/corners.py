#!/usr/bin/env python3
"""Four sites on which a scheduler is easily late: `corners.py NAME OUT_DIR`."""

import hard
import numpy as np


def bigslow(s):
    """A large campaign on a small pool sets the end, beside a quick one."""
    a, b = s.family(0.6), s.family(0.4)
    s.pool("gpu", s.campaign("train", a, 3600, pools=["gpu"]) / 38)
    s.pool("grid", s.campaign("reco", b, 1800, pools=["grid"]) / 10)


def newcomer(s):
    """Twelve campaigns stall one after another. Judged by when `reco`, which comes later, ends."""
    for i in range(12):
        n = f"g{i}"
        s.pool(n, s.campaign(n, s.family(0.05), 3600, day=i / 2, pools=[n]) / 3)
        s.event("pool_down", i / 2 + 0.5, 40, pool=n)
    s.pool("grid", s.campaign("reco", s.family(0.1), 3600, pools=["grid"], day=8) / 3)


def crush(s):
    """Sixteen urgent campaigns with long tasks lose their pools. Judged by when `reco` ends."""
    for i in range(16):
        n = f"g{i}"
        s.pool(n, s.campaign(n, s.family(0.03), 12 * 3600, pools=[n], priority=1) / 15)
        s.event("pool_down", 2, 32, pool=n)
    s.pool("grid", s.campaign("reco", s.family(0.52), 3600, pools=["grid"]) / 15)


def hugeflats(s):
    """Each task also reads two of 300 very large calibrations."""
    s.drives = 24
    n = 300
    e = s.family(0.9, stripe=2, late=0.01)
    fl = s.write(np.full(n + 1, 0.1 * 8e15 / n))
    k = np.arange(len(e)) * n // len(e)
    t = np.tile(s.rng.permutation(len(e)), 3)
    s.pool("grid", s.campaign("reco", np.r_[e, fl[k], fl[k + 1]], 900, t) / 10)


WORKLOADS = {w.__name__: w for w in (bigslow, newcomer, crush, hugeflats)}

if __name__ == "__main__":
    hard.main(WORKLOADS)
