#!/usr/bin/env python3
"""Wipe one of four real storage nodes, and time the repair by what is on the disks.

Also sets `outputs_degraded` against the copies that are missing. Prints one JSON object.
Run it from the repository's root, as `python -m bench.repair`.
"""

import argparse
import contextlib
import json
import os
import sqlite3
import sys
import tempfile
import time
from pathlib import Path

import polars as pl

from bench.fleet import setup
from bench.fleet.folder import CLUSTER, INVENTORY
from carousel.client import Client
from carousel.config import Site
from carousel.inputs import selection
from carousel.protocol.commands import CampaignSpec
from carousel.site import init
from carousel.site.local import LocalCluster
from carousel.storage.output_index import Layout

POLL_S = 0.1


def copies(site: Site) -> int:
    total = 0
    for node in site.cluster.storage:
        database = Layout(site.data(node.name) / "outputs").database
        with (
            contextlib.suppress(sqlite3.OperationalError),  # a wiped node has yet to make it
            contextlib.closing(sqlite3.connect(f"file:{database}?mode=ro", uri=True)) as db,
        ):
            total += db.execute("SELECT count(*) FROM outputs").fetchone()[0]
    return total


def fill(client: Client, outputs: int, campaigns: int) -> None:
    setup.archive(outputs // campaigns)
    pl.read_parquet(INVENTORY).select(task="file", file="file").write_parquet("tasks.parquet")
    tasks = selection.from_task_table(Path("tasks.parquet"))
    for number in range(campaigns):
        client.submit((CampaignSpec(name=f"c{number}", command=["0"]), tasks))
        client.wait([f"c{number}"])


def wipe(cluster: LocalCluster, client: Client) -> dict[str, float]:
    whole = copies(cluster.site)
    cluster.kill("s1")
    cluster.wipe("s1")
    lost, understated = whole - copies(cluster.site), 0
    cluster.start("s1")
    cluster.wait_ready()
    began, missing = time.monotonic(), lost
    while missing > 0:
        degraded = sum(campaign.outputs_degraded for campaign in client.status().campaigns)
        missing = whole - copies(cluster.site)
        understated = max(understated, missing - degraded)
        time.sleep(POLL_S)
    return {"lost": lost, "repair_s": round(time.monotonic() - began, 1), "unreported": understated}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--outputs", type=int, default=28_000)
    parser.add_argument("--campaigns", type=int, default=100)
    args = parser.parse_args()
    paths = [str(Path.cwd()), *filter(None, [os.environ.get("PYTHONPATH")])]
    os.environ["PYTHONPATH"] = os.pathsep.join(paths)
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        site = init.create(
            CLUSTER,
            cap_bytes=setup.CAP_FILES * setup.FILE_BYTES,
            storage=4,
            pools=["stand-in"],
            tape=setup.LIBRARY,
            free_ports=True,
        )
        with LocalCluster(site) as cluster, Client(site) as client:
            cluster.add("worker", [sys.executable, "-m", "bench.fleet.standin", "worker", "200"])
            cluster.start()
            cluster.wait_ready()
            fill(client, args.outputs, args.campaigns)
            print(json.dumps(wipe(cluster, client)))


if __name__ == "__main__":
    main()
