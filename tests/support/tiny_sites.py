"""Tiny scenarios (bench/FORMAT.md) that invite gridlock, and that can all be finished.

The buffer holds a few dozen files. Each production's task reads files of one block, so the blocks
can be worked off one at a time. The files of a block lie all over the tapes.
"""

import json
from pathlib import Path
from typing import Any

import numpy as np
import polars as pl

HOUR, GB = 3_600, 10**9
BLOCKS, BLOCK_FILES, HUBS = 16, 10, 2
FILES = BLOCKS * BLOCK_FILES + HUBS
LIBRARY = {
    "inventory": "inventory.parquet",
    "drive_bytes_per_s": GB // 5,
    "mount_s": 90,
    "unmount_s": 20,
    "locate_s": 3,
    "locate_bytes_per_s": 10 * GB,
}


def name_of(file: int) -> str:
    return f"/f{file:03}"


def draw_tasks(rng: np.random.Generator, blocks: int, count: int) -> list[list[int]]:
    most, hub = rng.choice([1, 2, 5]), rng.random() < 0.3
    return [
        [*(block * BLOCK_FILES + rng.choice(BLOCK_FILES, rng.integers(most) + 1, replace=False))]
        + [FILES - 1 - block % HUBS] * hub
        for block in rng.choice(BLOCKS, blocks, replace=False)
        for _ in range(count)
    ]


def write_campaign(
    rng: np.random.Generator, folder: Path, name: str, tasks: list[list[int]], chooses: bool
) -> dict[str, Any]:
    rows = []
    for number, files in enumerate(tasks):
        seconds, fails = rng.uniform(30, 600), int(rng.random() < 0.1)
        rows += [(number, name_of(file), seconds, fails) for file in files]
    table = pl.DataFrame(rows, ["task", "file", "seconds", "fails"], orient="row")
    table.write_parquet(folder / f"{name}.parquet")
    return {
        "name": name,
        "tasks": f"{name}.parquet",
        "pools": [str(rng.choice(["a", "b"]))],
        "priority": int(rng.random() < 0.2),
        "may_step_aside": bool(rng.random() < 0.15),
    } | ({"keep_for": "started"} if chooses else {})


def write_site(folder: Path, seed: int, choosing: float) -> None:
    """Writes a scenario in which this part of the campaigns has chosen `keep_for = "started"`."""
    rng = np.random.default_rng(seed)
    size = rng.integers(2, 20, FILES) * GB
    pl.DataFrame(
        {
            "file": [name_of(file) for file in range(FILES)],
            "cartridge": [f"T{tape}" for tape in rng.integers(rng.integers(3, 30), size=FILES)],
            "position": rng.permutation(FILES) * 20 * GB,
            "size": size,
            "dataset": "all",
        }
    ).write_parquet(folder / "inventory.parquet")
    block = size[:-HUBS].reshape(BLOCKS, -1).sum(axis=1).max() + size[-HUBS:].sum()
    sections = [
        ("[library]", LIBRARY | {"drives": int(rng.integers(1, 5))}),
        ("[buffer]", {"cap_bytes": int(block * rng.uniform(1.1, 3))}),
    ]
    for pool in "ab":
        slots, start_s = int(rng.integers(2, 20)), int(rng.integers(1, 4 * HOUR))
        down = {"kind": "pool_down", "pool": pool, "from_s": start_s, "to_s": start_s + 2 * HOUR}
        sections += [("[[pool]]", {"name": pool, "nodes": 1, "slots_per_node": slots})]
        sections += [("[[event]]", down)]
    for number in range(20):
        large = number < 3
        name = f"pass{number}" if large else f"team{number % 3}-{number:04}"
        tasks = draw_tasks(rng, *((rng.integers(8, BLOCKS + 1), 6) if large else (1, 2)))
        keys = write_campaign(rng, folder, name, tasks, rng.random() < choosing)
        keys["start_s"] = int(rng.integers(1, 6 * HOUR)) if number else 0
        keys["group"] = name.rpartition("-")[0] or "production"
        sections.append(("[[campaign]]", keys))
        if rng.random() < 0.1:
            span = {"from_s": keys["start_s"], "to_s": keys["start_s"] + 2 * HOUR}
            sections.append(("[[event]]", {"kind": "campaign_broken", "campaign": name} | span))
    blocks = [
        "\n".join([title, *(f"{key} = {json.dumps(value)}" for key, value in keys.items())])
        for title, keys in sections
    ]
    (folder / "scenario.toml").write_text("\n\n".join(blocks) + "\n")
