#!/usr/bin/env python3
"""Time a large campaign with shared files from `carousel submit` to its first commit.

    python bench/first_commit.py --shared one --files 20000000 --failover

Three coordinators are real, and load/players.py plays the other nodes. With `--failover`, the
leader is then killed. Prints one JSON object, whose times are seconds.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import coordinators
import numpy as np
import polars as pl

from carousel.inputs import selection
from carousel.protocol.commands import CampaignSpec

RAW_BYTES, CALIBRATION_BYTES = 2 * 10**9, 10**8
FILES_A_RUN, FILES_A_CARTRIDGE, CALIBRATIONS_A_CARTRIDGE = 2_000, 3_333, 1_000
HOSTS, SLOTS, TASK_S = 20, 10, 0.2
SHARED = {
    "none": [],
    "one": ["/helix/bias.fits"],
    "runs": ["{input_dir}/calib.db"],
    "both": ["/helix/bias.fits", "{input_dir}/calib.db"],
}


def _listing(count: int, name: pl.Expr, dataset: str, size: int, each: int) -> pl.DataFrame:
    """`name` is made from the column `n`. A cartridge holds `each` files."""
    n = pl.col("n")
    return pl.DataFrame({"n": np.arange(count)}).select(
        file=name,
        cartridge=pl.format(dataset.upper() + "{}", n // each),
        position=n % each * size,
        size=pl.lit(size, pl.Int64),
        dataset=pl.lit(dataset),
    )


class Run(coordinators.Run):
    def generate(self) -> None:
        n, files = pl.col("n"), self.args.files
        raw = pl.format("/helix/run{}/{}.fits", n // FILES_A_RUN, n % FILES_A_RUN)
        calibration, runs = pl.format("/helix/run{}/calib.db", n), -(-files // FILES_A_RUN)
        listings = [
            _listing(files, raw, "raw", RAW_BYTES, FILES_A_CARTRIDGE),
            _listing(runs, calibration, "calib", CALIBRATION_BYTES, CALIBRATIONS_A_CARTRIDGE),
            _listing(1, pl.lit("/helix/bias.fits"), "bias", CALIBRATION_BYTES, 1),
            _listing(1, pl.lit("/asked.fits"), "asked", RAW_BYTES, 1),
        ]
        self.scenario.mkdir()
        (inventory := pl.concat(listings)).write_parquet(self.scenario / "inventory.parquet")
        np.save(self.site.folder / "positions.npy", inventory["position"].to_numpy())
        asked = listings[-1].select("file", task="file")
        asked.write_parquet(self.scenario / "asked.parquet")
        (self.scenario / "reco.toml").write_text(
            'name = "reco"\ncommand = ["true", "{inputs}"]\ninputs.datasets = ["raw"]\n'
            f"inputs.shared = {json.dumps(SHARED[self.args.shared])}\n"
        )

    def start(self) -> None:
        self.play("witnesses", "witnesses")
        self.play("library", "tape")
        self.cluster.start(*self.coordinators)
        self.cluster.wait_ready()
        self.client.add_inventory(self.scenario / "inventory.parquet")
        self.play("workers", "workers", "--task-s", TASK_S, "--slots", *[SLOTS] * HOSTS)
        self.hold(self.args.warm_up)

    def time_until(self, name: str, began: float, holds: Callable[[], object]) -> None:
        while not holds():
            self.hold(0.2)
        self.figures[name] = round(time.time() - began, 1)
        print(time.strftime("%T"), name, self.figures[name], file=sys.stderr, flush=True)

    def first_commit(self) -> None:
        epoch, began = self.client.status().epoch, time.time()
        print(f"the leader is process {self.cluster.pid(self.leader())}", file=sys.stderr)
        with self.span("submit"):
            command = ["carousel", "submit", self.scenario / "reco.toml"]
            subprocess.run(command, cwd=self.site.folder.parent, check=True, stdout=sys.stderr)
            self.time_until("answered", began, lambda: True)
            self.time_until("first_commit", began, lambda: self.client.campaign("reco").committed)
        self.figures["peak_gb"] = self.peaks_gb["submit"]["all_gb"]
        self.figures["changes_of_leader"] = self.client.status().epoch - epoch

    def fail_over(self) -> None:
        """`failover_new_read` ends when a request has had its file read, and has committed."""
        self.hold(self.args.warm_up)
        name, client, began = self.leader(), self.client, time.time()
        self.cluster.kill(name)
        self.time_until("failover_answers", began, client.status)
        before = client.campaign("reco").committed + 4 * HOSTS * SLOTS  # at most under way
        tasks = selection.from_task_table(self.scenario / "asked.parquet")
        client.submit((CampaignSpec(name="asked", command=["true"], priority=9), tasks))
        self.time_until(
            "failover_goes_on", began, lambda: client.campaign("reco").committed > before
        )
        self.time_until("failover_new_read", began, lambda: client.campaign("asked").committed)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=20_000_000)
    parser.add_argument("--shared", choices=SHARED, default="one", help="each task's further files")
    parser.add_argument("--failover", action="store_true")
    parser.add_argument("--warm-up", type=float, default=5)
    parser.add_argument("--keep", type=Path, help="a new folder for the cluster and its logs")
    args = parser.parse_args()
    vars(args).update(slots=HOSTS * SLOTS, tls=False, seed=0)
    with tempfile.TemporaryDirectory() as folder:
        run = Run(args, args.keep or Path(folder))
        with run.cluster, run.client:
            run.generate()
            run.start()
            run.first_commit()
            if args.failover:
                run.fail_over()
    print(json.dumps(run.figures))


if __name__ == "__main__":
    main()
