"""What a real production adds to a scenario of workloads.py: calibrations, a step and a sum."""

import argparse
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import polars as pl
import pyarrow as pa

from carousel.protocol.commands import CampaignSpec, Reading

PASSES = "reco", "calib", "skim"
NO_FILES = pa.table({"name": pa.array([], pa.string())})  # the selection of a step


def add_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--calibrations",
        nargs="*",
        default=[],
        choices=("all", "dataset"),
        help="further inputs of every task: a file that all share, or one for each dataset",
    )
    parser.add_argument(
        "--step", type=int, default=0, help="merge so many outputs of reco a task, and remove them"
    )


def add_calibrations(scenario: Path, kinds: Sequence[str]) -> None:
    """Rewrite the passes' task tables. Calibrations lie anywhere in the archive."""
    files = pl.read_parquet(scenario / "inventory.parquet", columns=["file", "dataset"])
    datasets, rng = files["dataset"].unique().sort(), np.random.default_rng(0)
    counts = [len(datasets) if kind == "dataset" else 1 for kind in kinds]
    chosen = [files["file"].gather(rng.integers(0, len(files), count)) for count in counts]
    for name in PASSES if kinds else ():
        own = pl.read_parquet(scenario / f"{name}.parquet")
        own = own.join(files, "file", maintain_order="left")  # a step joins by a task's `dataset`
        firsts = own.filter(pl.col("task").is_first_distinct())
        by_dataset = pl.DataFrame({"dataset": datasets})
        further = [
            firsts.drop("file").join(by_dataset.with_columns(file=_one_or_each(its)), "dataset")
            for its in chosen
        ]
        rows = pl.concat([own, *(its.select(own.columns) for its in further)])
        rows = rows.unique(["task", "file"], keep="first", maintain_order=True)
        rows.sort("task", maintain_order=True).write_parquet(scenario / f"{name}.parquet")


def _one_or_each(files: pl.Series) -> pl.Expr:
    return pl.lit(files[0] if len(files) == 1 else files)


def pass_named(name: str, step: int) -> CampaignSpec:
    return CampaignSpec(name=name, command=["true"], intermediate=bool(step) and name == "reco")


def merge(outputs: int) -> CampaignSpec:
    reading = Reading(campaign="reco", files_per_task=outputs)
    return CampaignSpec(name="merge", command=["true"], outputs_of=reading)


def total(parent: str) -> CampaignSpec:
    reading = Reading(campaign=parent, reduce=True)
    return CampaignSpec(name="sum", command=["true"], outputs_of=reading)
