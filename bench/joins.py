#!/usr/bin/env python3
"""Write a site whose tasks join files from different tapes: `joins.py NAME OUT_DIR`.

A name may carry the values of the function's parameters, as in `templates:fill=0.3,count=200`.
The time of such a site rises in cliffs, so SWEEP has several of each kind. `--files` sets the
grain, as in hard.py.
"""

from functools import partial

import hard
import numpy as np
from hard import ARCHIVE_BYTES, CAP_BYTES, Site


def templates(s: Site, fill: float = 0.6, count: int = 900, share: float = 0.6) -> None:
    """Each task also reads one template, in no order. Together those `fill` part of the buffer."""
    raw = s.family(share, stripe=2)
    pool = s.write(np.full(count, fill * CAP_BYTES / count))
    task = np.arange(len(raw))
    inputs = np.r_[raw, s.rng.choice(pool, len(raw))]
    s.pool("grid", s.campaign("fit", inputs, 1_200, np.r_[task, task]) / (30 * share))


def mesh(s: Site, side: int = 44, part: float = 0.09, stripe: int = 5, share: float = 0.8) -> None:
    """Each task also reads the four corners of its cell in a grid, `part` of the archive."""
    raw = s.family(share, stripe=stripe)
    grid = s.write(np.full((side + 1) ** 2 + 1, part * ARCHIVE_BYTES / side**2))
    cell = np.arange(len(raw)) * side**2 // len(raw)
    corners = [grid[cell + step] for step in (0, 1, side, side + 1)]
    task = np.tile(s.rng.permutation(len(raw)), 5)
    work = s.campaign("fit", np.concatenate([raw, *corners]), 1_200, task)
    s.pool("grid", work / (32.5 * share))


def pairs(s: Site, ratio: float = 1, stripe: int = 3, other: int = 2, late: float = 0.005) -> None:
    """Each task reads a file of one tape family, and its partner in another, `ratio` times less."""
    raw = s.family(0.25, stripe=stripe, late=late)
    partner = s.write(s.size[raw] / ratio, stripe=other, late=late)
    task = np.arange(len(raw))
    work = s.campaign("match", np.r_[raw, partner], 1_800, np.r_[task, task])
    s.pool("grid", work / (7 + 7 / ratio))


def farms(s: Site, inputs: int = 12, hours: float = 4, late: float = 0.005, days: int = 24) -> None:
    """Wide, long tasks with partners on other tapes run on two small pools, which set the end."""
    raw = s.family(0.4, stripe=3, late=late)
    small = s.write(s.size[raw] / 30.0, stripe=2)
    for name, share, width, end in ("maps", 1, inputs, days), ("spectra", 0.3, 6, days - 2):
        chosen = s.datasets(raw, share)
        task = np.tile(hard.groups(chosen, width), 2)
        work = s.campaign(name, np.r_[chosen, small[chosen]], hours * 3_600, task, pools=[name])
        s.pool(name, work / end)


def crosswise(s: Site, block: int = 50, width: int = 20, slow: int = 3, down: int = 2) -> None:
    """One pass reads in the order of writing. Another cuts the archive into blocks, `block` to its
    full size, and each of its tasks takes `width` files from all over a block. Its pool is slow,
    and then `down` for some days.
    """
    raw = s.family(0.3, stripe=2)
    flats = s.write(np.full(100, 50e9))
    task, files = np.arange(len(raw)), s.files // block
    inputs = np.r_[raw, flats[task * 100 // len(task)]]
    s.pool("grid", s.campaign("detrend", inputs, 1_800, np.r_[task, task]) / 6)
    across = task // files * (files // width) + task % (files // width)
    s.pool("far", s.campaign("sum", raw, 7_200, across, pools=["far"], may_step_aside=True) / 6)
    s.event("pool_slow", 2, 4, pool="far", factor=slow)
    if down:
        s.event("pool_down", 5, 5 + down, pool="far")


KINDS = {kind.__name__: kind for kind in (templates, mesh, pairs, farms, crosswise)}
SWEEP = """
templates templates:fill=0.2,share=0.3 templates:fill=0.45,count=200,share=0.3
templates:fill=0.75,count=3000,share=0.3 templates:fill=0.9,share=0.3
mesh mesh:side=20,part=0.02,share=0.3 mesh:side=30,part=0.09,stripe=2,share=0.3
mesh:side=30,part=0.13,share=0.3 mesh:side=60,part=0.2,stripe=1,share=0.3
pairs pairs:ratio=4,stripe=6,other=1 pairs:ratio=12,late=0.03 pairs:stripe=8,other=5
farms farms:inputs=40,hours=12 farms:late=0.03 farms:inputs=4,days=18
crosswise crosswise:block=200 crosswise:block=100,down=0 crosswise:block=25,width=8
""".split()  # noqa: SIM905


class Workloads(dict):
    def __contains__(self, name: object) -> bool:
        return str(name).partition(":")[0] in KINDS

    def __missing__(self, name: str) -> partial:
        kind, _, values = name.partition(":")
        pairs = (it.split("=") for it in values.split(","))
        return partial(KINDS[kind], **{k: float(v) if "." in v else int(v) for k, v in pairs})


if __name__ == "__main__":
    hard.main(Workloads(KINDS))
