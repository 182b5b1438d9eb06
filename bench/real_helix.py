#!/usr/bin/env python3
"""Write Helix as real productions are (FORMAT.md): with shared calibrations, beside a crowd.

A task of `reco` reads its raw file, the calibration of its run, and the conditions of its period.
The calibration is the run's first file. The conditions may lie on any cartridge. `calib` reads
the calibrations too. The default is a tenth of the archive at full grain, and `--cartridges 6000`
is all of it. A scenario cannot describe steps or delivery: real_catalog.py has those.
"""

import argparse
from pathlib import Path

import numpy as np
import polars as pl
from crowd import Crowd
from workloads import HELIX_CARTRIDGES, HELIX_FILES

RUNS_PER_PERIOD = 100
HELIX_DAYS, HELIX_REQUESTS = 66, 5_000


class RealHelix(Crowd):
    def production(
        self, name: str, raw: np.ndarray, shared: list[np.ndarray], seconds: float, day: float = 0
    ) -> None:
        """Add a task for each raw file. Each array of `shared` has a further input for each run."""
        rng, tasks = self.rng, len(raw)
        files = np.stack([raw, *(of_run[self.dataset[raw]] for of_run in shared)], axis=1)
        repeated = np.tril(files[:, :, None] == files[:, None, :], -1).any(axis=2)
        task = np.nonzero(~repeated)[0]
        volume = self.size[raw] / self.size[raw].mean()
        rows = {
            "seconds": (seconds * volume * rng.lognormal(-0.03, 0.25, tasks)).round(1),
            "fails": (rng.random(tasks) < 0.02).astype(np.int8) + (rng.random(tasks) < 0.001),
            "straggle": np.where(rng.random(tasks) < 0.001, 30.0, 1.0),
        }
        table = {"task": task, "file": self.name.gather(files[~repeated])}
        table |= {column: values[task] for column, values in rows.items()}
        table["dataset"] = self.dataset[raw][task]  # by which a step groups the outputs
        pl.DataFrame(table).write_parquet(self.out / f"{name}.parquet")
        head = {"name": name, "tasks": f"{name}.parquet", "start_s": self.second(day)}
        self.sections.append(("[[campaign]]", head | {"group": "production"}))


def real_helix(out: Path, seed: int, files: int, cartridges: int, requests: int) -> RealHelix:
    slots = round(20_000 * files / HELIX_FILES * HELIX_CARTRIDGES / cartridges)
    s = RealHelix(out, seed, files, cartridges, slots, share=0.9)
    runs = np.arange(s.runs)
    calibrations = np.searchsorted(s.dataset, runs)
    conditions = s.rng.choice(files, s.runs, replace=False)[runs // RUNS_PER_PERIOD]
    s.production("reco", s.everything(), [calibrations, conditions], 3_700)
    s.production("calib", s.datasets(0.3), [calibrations], 2_000)
    s.production("skim", s.datasets(0.15), [], 2_000, day=2)
    for group, start_s in s.arrivals(requests, HELIX_DAYS * s.length):
        s.request(group, s.part_of_a_run(10), start_s)
    return s


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path)
    parser.add_argument("--cartridges", type=int, default=HELIX_CARTRIDGES // 10)
    parser.add_argument("--files", type=int, help="fewer are larger, and get fewer slots")
    parser.add_argument("--requests", type=int)
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    length = args.cartridges / HELIX_CARTRIDGES
    files = args.files or round(HELIX_FILES * length)
    requests = round(HELIX_REQUESTS * length) if args.requests is None else args.requests
    real_helix(args.out, args.seed, files, args.cartridges, requests).save()
