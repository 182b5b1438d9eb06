#!/usr/bin/env python3
"""Write scenarios (FORMAT.md) for sites unlike Helix: other sizes, layouts and mixes."""

import argparse
from collections.abc import Callable
from pathlib import Path

import numpy as np
import polars as pl
import tomli_w

FILES = 100_000


class Site:
    """Datasets of about 200 files, written to `stripe` cartridges at a time."""

    def __init__(self, out: Path, files: int, cartridges: int | None, seed: int) -> None:
        self.out, self.files, self.cartridges = out, files, cartridges
        self.rng = np.random.default_rng(seed)
        self.spec: dict = {"pool": [], "campaign": [], "event": []}
        out.mkdir(parents=True, exist_ok=True)

    def archive(self, file_gb, cartridges, drives, buffer_share, stripe=1, spread=0.4, **library):
        count, cartridges = self.files, self.cartridges or cartridges
        size = self.rng.lognormal(0, spread, count)
        size = np.maximum(size * file_gb * 1e9 / size.mean(), 1).astype(np.int64)
        bank = (np.cumsum(size) - size) / size.sum() * (cartridges // stripe)
        tape = bank.astype(int) * stripe + np.arange(count) % stripe
        self.dataset = np.cumsum(self.rng.random(count) < 1 / 200)
        table = pl.DataFrame({"id": np.arange(count), "tape": tape, "size": size})
        table.select(
            file=pl.format("f{}", "id"),
            cartridge=pl.format("V{}", "tape"),
            position=pl.col("size").cum_sum().over("tape") - pl.col("size"),
            size="size",
            dataset=pl.Series(self.dataset).cast(pl.String),
        ).write_parquet(self.out / "inventory.parquet")
        self.spec["library"] = {
            "inventory": "inventory.parquet",
            "drives": drives,
            "drive_bytes_per_s": 400_000_000,
            "mount_s": 60,
            "unmount_s": 30,
            "locate_s": 5,
            "locate_bytes_per_s": 100_000_000_000,
        } | library
        self.spec["buffer"] = {"cap_bytes": int(size.sum() * buffer_share)}
        self.pass_s = float(size.sum() / drives / self.spec["library"]["drive_bytes_per_s"])

    def pool(self, name: str, nodes: int, slots_per_node: int = 16) -> None:
        self.spec["pool"].append({"name": name, "nodes": nodes, "slots_per_node": slots_per_node})

    def event(self, kind: str, from_pass: float, to_pass: float, **keys) -> None:
        span = {"from_s": int(from_pass * self.pass_s), "to_s": int(to_pass * self.pass_s)}
        self.spec["event"].append({"kind": kind} | span | keys)

    def everything(self) -> np.ndarray:
        return np.arange(self.files)

    def datasets(self, share: float) -> np.ndarray:
        chosen = self.rng.random(self.dataset[-1] + 1) < share
        chosen[self.rng.choice(self.dataset)] = True
        return np.flatnonzero(chosen[self.dataset])

    def campaign(self, name, files, seconds, task=None, at_pass=0.0, spread=0.3, **keys) -> None:
        """`task` gives the task of each of `files`; by default each is its own."""
        task = np.arange(len(files)) if task is None else task
        count = task.max() + 1
        rows = {
            "task": task,
            "file": files,
            "seconds": (seconds * self.rng.lognormal(-(spread**2) / 2, spread, count))[task],
            "fails": (self.rng.random(count) < 0.02).astype(np.int8)[task],
            "straggle": np.where(self.rng.random(count) < 0.001, 30.0, 1.0)[task],
        }
        table = pl.DataFrame(rows).with_columns(file=pl.format("f{}", "file"))
        table = table.unique(["task", "file"], maintain_order=True)
        table.sort("task", maintain_order=True).write_parquet(self.out / f"{name}.parquet")
        head = {"name": name, "tasks": f"{name}.parquet", "start_s": int(at_pass * self.pass_s)}
        self.spec["campaign"].append(head | keys)


def lab(s: Site) -> None:
    """Two drives, small files and tasks of half a minute, listed in no order."""
    s.archive(file_gb=0.5, cartridges=20, drives=2, buffer_share=0.01)
    s.pool("farm", 8)
    s.campaign("all", s.rng.permutation(s.everything()), 30)
    s.campaign("some", s.rng.permutation(s.datasets(0.4)), 30)


def giant(s: Site) -> None:
    """A hundred drives, with only four cartridges for each."""
    s.archive(file_gb=60, cartridges=400, drives=100, buffer_share=0.05, stripe=4)
    s.pool("farm", 100)
    s.campaign("all", s.everything(), 1_200)
    s.campaign("some", s.datasets(0.3), 1_200)


def crowd(s: Site) -> None:
    """Thirty campaigns, arriving through the first half of a pass."""
    s.archive(file_gb=20, cartridges=300, drives=8, buffer_share=0.02)
    s.pool("farm", 60)
    s.campaign("all", s.everything(), 1_500)
    for number in range(29):
        files = s.datasets(0.03)
        task = np.arange(len(files)) // (1 + number % 3)
        s.campaign(f"user{number}", files, 1_000, task, s.rng.uniform(0, 0.5), priority=number % 2)


def wide(s: Site) -> None:
    """Merges of 250 files, striped over six cartridges."""
    s.archive(file_gb=10, cartridges=240, drives=8, buffer_share=0.04, stripe=6)
    s.pool("farm", 20)
    s.campaign("merge", s.everything(), 3_000, s.everything() // 250)
    s.campaign("some", s.datasets(0.3), 600)


def chain(s: Site) -> None:
    """Each task reads a file and the next two, so the whole archive hangs together."""
    s.archive(file_gb=20, cartridges=300, drives=8, buffer_share=0.04, stripe=2)
    s.pool("farm", 30)
    task = np.repeat(np.arange(s.files - 2), 3)
    s.campaign("overlap", task + np.tile([0, 1, 2], s.files - 2), 1_500, task)


def pairs(s: Site) -> None:
    """Each task joins a file with its twin, written half an archive later."""
    s.archive(file_gb=20, cartridges=300, drives=8, buffer_share=0.04)
    s.pool("farm", 30)
    s.campaign("join", s.everything(), 2_000, s.everything() % (s.files // 2))
    s.campaign("late", s.datasets(0.2), 1_000, at_pass=0.2)


def lumpy(s: Site) -> None:
    """File sizes and run times that each span three orders of magnitude."""
    s.archive(file_gb=10, cartridges=150, drives=6, buffer_share=0.03, spread=1.5)
    s.pool("farm", 40)
    s.campaign("all", s.everything(), 900, spread=1.0)
    s.campaign("some", s.datasets(0.5), 300, spread=1.0)


def short_of_room(s: Site) -> None:
    """The buffer sets the pace: tasks hold their inputs for longer than it takes to fill it."""
    s.archive(file_gb=20, cartridges=300, drives=8, buffer_share=0.002)
    s.pool("farm", 40)
    s.campaign("all", s.everything(), 2_500)
    s.campaign("some", s.datasets(0.3), 1_000)


def stormy(s: Site) -> None:
    """Joined tasks, and one outage after another, of every kind."""
    s.archive(file_gb=20, cartridges=300, drives=8, buffer_share=0.04, stripe=3)
    s.pool("home", 25)
    s.pool("cloud", 15)
    s.campaign("all", s.everything(), 3_000, s.everything() // 4, pools=["home"])
    some = s.datasets(0.4)
    s.campaign(
        "guest", some, 2_000, np.arange(len(some)) // 3, pools=["cloud"], may_step_aside=True
    )
    s.campaign("late", s.datasets(0.1), 1_000, at_pass=0.3)
    s.event("pool_down", 0.1, 0.25, pool="cloud")
    s.event("drives_down", 0.35, 0.4, count=8)
    s.event("campaign_broken", 0.45, 0.5, campaign="all")
    s.event("pool_slow", 0.6, 0.7, pool="home", factor=4)


def newcomer(s: Site) -> None:
    """A pool is down for long, a pass waits for it, and two others come for files of their own."""
    s.archive(file_gb=100, cartridges=300, drives=8, buffer_share=0.02)
    for pool in ("home", "cloud"):
        s.pool(pool, 60)
    shared, brisk, long = np.split(s.everything(), [s.files // 2, 3 * s.files // 4])
    s.campaign("stalled", shared, s.pass_s / 2_000, pools=["cloud"])
    s.campaign("sharer", shared, s.pass_s / 2_000, pools=["home"])
    s.campaign("brisk", brisk, s.pass_s / 1_000, at_pass=0.2, pools=["home"])
    s.campaign("long", long, s.pass_s / 200, at_pass=0.7, pools=["home"])
    s.event("pool_down", 0.1, 2, pool="cloud")


SHAPES: dict[str, Callable[[Site], None]] = {
    shape.__name__: shape
    for shape in (lab, giant, crowd, wide, chain, pairs, lumpy, short_of_room, stormy, newcomer)
}


def write(name: str, out: Path, files: int = FILES, cartridges: int | None = None, seed: int = 1):
    site = Site(out, files, cartridges, seed)
    SHAPES[name](site)
    (out / "scenario.toml").write_text(tomli_w.dumps(site.spec))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", choices=SHAPES)
    parser.add_argument("out", type=Path)
    parser.add_argument("--files", type=int, default=FILES)
    parser.add_argument("--cartridges", type=int)
    parser.add_argument("--seed", type=int, default=1)
    write(**vars(parser.parse_args()))
