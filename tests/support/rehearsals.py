"""A scenario of a few seconds, and the referee's word on its trace."""

import json
import subprocess
import sys
from pathlib import Path

import numpy as np
import polars as pl

REFEREE = Path(__file__).parents[2] / "bench" / "referee.py"
FILE_BYTES = 10**10
TIME_SCALE = 1_000

SITE = """
[library]
inventory = "inventory.parquet"
drives = 4
drive_bytes_per_s = 300_000_000
mount_s = 90
unmount_s = 20
locate_s = 3
locate_bytes_per_s = 70_000_000_000
[buffer]
cap_bytes = 2_000_000_000_000
[[pool]]
name = "grid"
nodes = 6
slots_per_node = 8
[[pool]]
name = "partner"
nodes = 2
slots_per_node = 8
[[campaign]]
name = "reco"
tasks = "reco.parquet"
start_s = 0
pools = ["grid"]
[[campaign]]
name = "pairs"
tasks = "pairs.parquet"
start_s = 500
"""
EAST = """
[libraries.east]
drives = 2
drive_bytes_per_s = 600_000_000
mount_s = 40
unmount_s = 30
locate_s = 5
locate_bytes_per_s = 50_000_000_000
[[event]]
kind = "drives_down"
library = "east"
count = 2
from_s = 1_000
to_s = 1_600
"""


def write_scenario(folder: Path, more: str = "", files: int = 600) -> Path:
    """`reco` reads every file, and `pairs` reads them two at a time beside a shared one."""
    folder.mkdir()
    random, ids = np.random.default_rng(1), np.arange(files)
    names = pl.Series("file", [f"/raw/{file}" for file in ids])
    inventory = {"cartridge": [f"T{file // 50}" for file in ids], "position": ids % 50 * FILE_BYTES}
    pl.DataFrame({"file": names, **inventory, "size": FILE_BYTES, "dataset": "raw"}).write_parquet(
        folder / "inventory.parquet"
    )
    reco = {"task": ids, "file": names, "seconds": random.uniform(100, 200, files)}
    reco |= {"fails": (ids % 50 == 3) * 2, "straggle": np.where(ids == 9, 10.0, 1.0)}
    pl.DataFrame(reco).write_parquet(folder / "reco.parquet")
    rows = [(f"p{i}", names[f], 150.0) for i in range(2, files // 2, 2) for f in (i, i + 1, 0)]
    pl.DataFrame(rows, ["task", "file", "seconds"], orient="row").write_parquet(
        folder / "pairs.parquet"
    )
    (folder / "scenario.toml").write_text(SITE + more)
    return folder


def with_east(folder: Path) -> Path:
    """Move a third of a scenario's cartridges to a second library, and copy another third there."""
    rows, label = pl.read_parquet(folder / "inventory.parquet"), pl.col("cartridge")
    third = label.str.strip_prefix("T").cast(int) % 3
    rows.with_columns(
        cartridge=pl.when(third == 0).then("east:" + label).otherwise(label),
        second_cartridge=pl.when(third == 1).then("east:" + label),
        second_position=pl.when(third == 1).then(50 * FILE_BYTES - pl.col("position")),
    ).write_parquet(folder / "inventory.parquet")
    with (folder / "scenario.toml").open("a") as file:
        file.write(EAST)
    return folder


def judge(scenario: Path, trace: Path) -> dict:
    done = subprocess.run([sys.executable, REFEREE, scenario, trace], capture_output=True)
    assert done.stdout, done.stderr.decode()
    return json.loads(done.stdout)
