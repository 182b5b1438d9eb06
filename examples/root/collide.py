"""Makes up raw ROOT files of Z bosons that decay to two muons, in a folder for each run.

The detector's momentum scale is off by some percent, and drifts from file to file.
"""

import sys
from pathlib import Path

import numpy as np
import uproot

Z_GEV = 91.19

draw, total = np.random.default_rng(1), 0
for run in (1001, 1002, 1003):
    (folder := Path(sys.argv[1], f"run{run}")).mkdir(parents=True)
    for number in range(8):
        count, scale = draw.integers(5_000, 15_000), draw.uniform(0.9, 1.1)
        eta1, eta2 = draw.uniform(-2.4, 2.4, (2, count))
        pt = scale * draw.normal(Z_GEV, 2, count) / np.sqrt(2 * (np.cosh(eta1 - eta2) + 1))
        with uproot.recreate(folder / f"raw-{number}.root") as file:
            file["Events"] = {"id": total + np.arange(count), "pt": pt, "eta1": eta1, "eta2": eta2}
        total += count
print(f"{total} events were recorded")
