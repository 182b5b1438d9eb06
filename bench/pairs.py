#!/usr/bin/env python3
"""Two sites whose tasks join two tape families that have strays: `pairs.py NAME OUT_DIR`."""

import hard
import numpy as np


def join(s: hard.Site, main: hard.Ints, other: hard.Ints, drives: int) -> None:
    """Each task reads one file of `main`, and the file of `other` from the same time."""
    s.drives, task = drives, np.arange(len(main))
    inputs = np.r_[main, other[task * len(other) // len(main)]]
    s.pool("grid", s.campaign("reco", inputs, 1_800, np.r_[task, task]) * drives / 240)


def paireven(s: hard.Site) -> None:
    """The families are of one size, and 3% of their files are strays."""
    join(s, s.family(0.5, stripe=4, late=0.03), s.family(0.5, stripe=2, late=0.03), drives=8)


def pairthin(s: hard.Site) -> None:
    """About six tasks share each file of the smaller family, and 6% of the files are strays."""
    join(s, s.family(0.85, stripe=4, late=0.06), s.family(0.15, late=0.06), drives=12)


WORKLOADS = {w.__name__: w for w in (paireven, pairthin)}

if __name__ == "__main__":
    hard.main(WORKLOADS)
