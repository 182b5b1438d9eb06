#!/usr/bin/env python3
"""What millions of staged files cost: at a failover, and when many of them come or go at once.

bench/staged.py leader --staged 10000000    real coordinators, with played nodes and workers
bench/staged.py node --staged 1000000       one real storage node, with real files

The first builds on coordinators.py. Its figures are by event, and `longest_gap_ms` is the longest
time in which no worker heard of a commit. Each prints one JSON object.
"""

import argparse
import json
import os
import secrets
import signal
import sys
import tempfile
import time
import zlib
from collections.abc import Callable
from pathlib import Path

import coordinators
import numpy as np
import polars as pl

from carousel.client import Client
from carousel.inputs import selection
from carousel.protocol.base import EPOCH_SHIFT
from carousel.protocol.commands import CampaignSpec, ChangeCampaign, Limit
from carousel.protocol.status import Status
from carousel.site import init
from carousel.site.local import LocalCluster

UNSTAGED_FRACTION = 0.1  # of the archive, so that there is tape to plan for
PATIENCE_S = 600
CONTENT = b"x" * 100  # of each real file


class Run(coordinators.Run):
    def fill(self) -> None:
        """Start the played nodes again, with the first files of the archive on their disks."""
        files = pl.read_parquet(self.scenario / "inventory.parquet").with_row_index()
        staged = files.sort("cartridge", "position").head(self.args.staged)
        np.save(self.site.folder / "staged.npy", staged.select("index", "size").to_numpy())
        self.cluster.kill("library")
        self.cluster.start("library")
        self.until(lambda status: status.buffer.files > 0.95 * self.args.staged)
        self.client.command(Limit(drives=self.args.drives))
        self.hold(self.args.warm_up)

    def submit(self, name: str, tasks: str) -> None:
        self.client.command(Limit(drives=0))
        super().submit(name, tasks)

    def until(self, holds: Callable[[Status], object]) -> None:
        give_up_at = time.time() + PATIENCE_S
        while not holds(self.client.status()):
            self.hold(0.2)
            if time.time() > give_up_at:
                raise SystemExit(f"waited in vain: {self.client.status().buffer}")

    def fail_over(self) -> None:
        before, name = self.client.status(), self.leader()
        self.figures["staged"], began = before.buffer.files, time.time()
        self.cluster.kill(name)
        self.until(lambda status: status.buffer.files > 0.97 * before.buffer.files)
        self.figures["buffer_known_s"] = round(time.time() - began, 1)
        self.hold(began + self.args.seconds - time.time())
        self.spans["failover"], self.killed = (began - 1, time.time()), (began, before.epoch)
        self.cluster.start(name)
        self.hold(self.args.warm_up)

    def lose_a_node(self) -> None:
        files, nodes = self.client.status().buffer.files, self.args.nodes
        with self.span("node_lost"):
            os.kill(self.cluster.pid("library"), signal.SIGUSR1)
            self.until(lambda status: status.buffer.files < files * (1 - 0.9 / nodes))
            self.hold(3)
        with self.span("node_back"):
            os.kill(self.cluster.pid("library"), signal.SIGUSR1)
            self.until(lambda status: status.buffer.files > files * (1 - 0.5 / nodes))
            self.hold(3)

    def submit_and_cancel(self) -> None:
        with self.span("submit"):
            coordinators.Run.submit(self, "again", "reco")
            self.hold(5)
        files = self.client.status().buffer.files
        with self.span("cancel"):  # the smaller campaigns go on
            for name in ("again", "reco"):
                self.client.command(ChangeCampaign(campaign=name, verb="cancel"))
            self.hold(1)
            self.until(lambda status: status.buffer.release_lag_s < 1)
        self.figures["files_deleted"] = files - self.client.status().buffer.files

    def judge(self) -> None:
        super().judge()
        at, epoch = self.killed
        rows = np.concatenate([np.load(p) for p in self.site.folder.glob("acknowledged-*.npy")])
        heard_at, _, _, _, attempt = rows.reshape(-1, 5).T
        first_at = heard_at[attempt >> EPOCH_SHIFT > epoch].min() / 1e6
        self.figures["first_new_attempt_committed_s"] = round(first_at - at, 1)
        self.figures["changes_of_leader"] = self.client.status().epoch - epoch


def leader(args: argparse.Namespace, folder: Path) -> dict[str, object]:
    args.files = round(args.staged / (1 - UNSTAGED_FRACTION))
    coordinators.STORAGE_NODES = args.nodes
    coordinators.CAP_BYTES_PER_SLOT = args.files * 4 * 10**9 // args.slots  # room for twice all
    run = Run(args, folder)
    with run.cluster, run.client:
        run.generate()
        run.start()
        run.fill()
        run.figures["cores"] = run.measure("steady")
        run.fail_over()
        if args.all:
            print(f"the leader is process {run.cluster.pid(run.leader())}", file=sys.stderr)
            run.lose_a_node()
            run.submit_and_cancel()
        run.judge()
    return run.figures


def node(args: argparse.Namespace, folder: Path) -> dict[str, object]:
    """Small files are never fsynced, which makes them the slowest to start with."""
    site = init.create(folder / "cluster", cap_bytes=10**12, storage=3, free_ports=True)
    name, count = site.cluster.storage[0].name, args.staged
    names = pl.select(file=pl.format("/f{}", pl.int_range(count)))
    places = {"cartridge": pl.lit("T1"), "position": pl.int_range(count) * len(CONTENT)}
    names.with_columns(size=len(CONTENT), **places).write_parquet(folder / "inventory.parquet")
    names.select("file", task="file").write_parquet(folder / "tasks.parquet")
    with LocalCluster(site) as cluster, Client(site, patience_s=120) as client:
        cluster.start(*(each.name for each in (*site.cluster.coordinator, *site.cluster.storage)))
        cluster.wait_ready()
        client.add_inventory(folder / "inventory.parquet")
        tasks = selection.from_task_table(folder / "tasks.parquet")
        client.submit((CampaignSpec(name="all", command=["true"]), tasks))
        cluster.stop(name)
        ending = f"{len(CONTENT)}-{zlib.adler32(CONTENT)}.new"
        for file in range(count):
            (site.data(name) / "buffer" / f"{file + 1}-{file}-{ending}").write_bytes(CONTENT)
        starts_s = []
        for _ in range(3):
            began = time.time()
            cluster.start(name)
            while (status := client.status()).buffer.files < count or not all(
                each.state == "up" for each in status.storage
            ):
                cluster.check()
                time.sleep(0.05)
            starts_s.append(round(time.time() - began, 1))
            own_gb = coordinators._memory_gb(cluster.pid(name))["own_gb"]
            cluster.kill(name)
            while all(each.state == "up" for each in client.status().storage):
                time.sleep(0.05)
    return {"staged": count, "back_after_s": starts_s, "own_gb": own_gb}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("what", choices=("leader", "node"))
    parser.add_argument("--staged", type=int, default=1_000_000)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--workload", default="helix", choices=("helix", "joined"))
    parser.add_argument("--all", action="store_true", help="also lose a node, submit and cancel")
    parser.add_argument("--drives", type=int, default=0, help="played ones fill any room at once")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--tls", action="store_true", help="on every link, as a real site has")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--keep", type=Path, help="a new folder for the cluster and its logs")
    parser.set_defaults(connections=200, slots=1_000, rate=2_000, processes=1, warm_up=10)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        figures = {"leader": leader, "node": node}[args.what](args, args.keep or Path(folder))
    print(json.dumps(figures))
    sys.exit(bool(figures.get("wrong")))


if __name__ == "__main__":
    main()
