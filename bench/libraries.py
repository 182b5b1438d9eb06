#!/usr/bin/env python3
"""Write a scenario of workloads.py with its archive spread over three unlike libraries.

Each dataset is in one library, drawn out of proportion to their speeds, and 40% of the datasets
have a second copy in another. So the libraries end together only if copies are well chosen.
"""

import argparse
import sys
from pathlib import Path

import numpy as np
import polars as pl

sys.path.insert(0, str(Path(__file__).parent.parent))

from bench import workloads

LOCATES = {"locate_s": 3, "locate_bytes_per_s": 70_000_000_000}
LIBRARIES = {
    "main": {"drives": 12, "drive_bytes_per_s": 291_666_667, "mount_s": 90, "unmount_s": 20},
    "east": {"drives": 6, "drive_bytes_per_s": 400_000_000, "mount_s": 45, "unmount_s": 30},
    "west": {"drives": 7, "drive_bytes_per_s": 160_000_000, "mount_s": 180, "unmount_s": 40},
}
CARTRIDGE_BYTES = [workloads.CARTRIDGE_BYTES, 20e12, 2.5e12]
WRITE_DRIVES = [4, 2, 3]
FIRST_COPIES = [0.6, 0.2, 0.2]
DOUBLED = 0.4


def spread(s: workloads.Scenario, by_file: bool) -> None:
    """Lay the archive out anew. Each library keeps second copies on cartridges of their own."""
    lots, lot = (s.files, s.everything()) if by_file else (s.runs, s.dataset)
    first = s.rng.choice(len(LIBRARIES), lots, p=FIRST_COPIES)
    second = (first + s.rng.integers(1, len(LIBRARIES), lots)) % len(LIBRARIES)
    second[s.rng.random(lots) >= DOUBLED] = -1
    inventory = pl.read_parquet(s.out / "inventory.parquet").drop("cartridge", "position")
    inventory = inventory.with_row_index("id").cast({"id": pl.Int64})
    for copy, library in (("", first[lot]), ("second_", second[lot])):
        parts = (_write(s, np.flatnonzero(library == n), n, copy) for n in range(len(LIBRARIES)))
        inventory = inventory.join(pl.concat(parts), on="id", how="left", maintain_order="left")
    inventory.drop("id").write_parquet(s.out / "inventory.parquet")
    s.library |= LIBRARIES["main"]
    s.sections += [(f"[libraries.{n}]", LIBRARIES[n] | LOCATES) for n in list(LIBRARIES)[1:]]


def _write(s: workloads.Scenario, files: np.ndarray, library: int, copy: str) -> pl.DataFrame:
    burst = np.cumsum(s.size[files]) // int(workloads.BURST_BYTES)
    drive = s.rng.integers(0, WRITE_DRIVES[library], burst.max(initial=0) + 1)[burst]
    files = files[np.argsort(drive, kind="stable")]
    offset = np.cumsum(s.size[files]) - s.size[files]
    tape = offset // int(CARTRIDGE_BYTES[library])
    prefix = f"{list(LIBRARIES)[library]}:" * bool(library) + ("B" if copy else "A")
    places = {"cartridge": prefix + pl.Series(tape).cast(pl.String).str.zfill(5)}
    places["position"] = offset - offset[np.searchsorted(tape, tape)]
    return pl.DataFrame({"id": files} | {copy + key: column for key, column in places.items()})


def write(
    name: str, out: Path, files: int, cartridges: int, seed: int, outages: bool, by_file: bool
) -> None:
    scenario = workloads.Scenario(out, files, cartridges, seed, scatter=0)
    spread(scenario, by_file)
    workloads.WORKLOADS[name](scenario)
    if outages:
        scenario.event("drives_down", 10, 20, library="east", count=LIBRARIES["east"]["drives"])
        scenario.event("drives_down", 45, 50, count=LIBRARIES["main"]["drives"])
    scenario.save()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=workloads.WORKLOADS)
    parser.add_argument("out", type=Path)
    parser.add_argument("--files", type=int, default=1_000_000)
    parser.add_argument("--cartridges", type=int, default=workloads.HELIX_CARTRIDGES)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--outages", action="store_true", help="east for 10 days, later main for 5")
    parser.add_argument("--by-file", action="store_true", help="spread files, and not datasets")
    write(**vars(parser.parse_args()))
