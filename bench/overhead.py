"""What a task with a real command costs beyond the command itself.

One slot runs `gzip -c` on small files, on a real cluster with three coordinators. The time from one
start to the next holds everything: the folder, the fetch, the command, hashing, two fsynced copies,
and getting the next attempt. The same command, run bare, is subtracted.

python bench/overhead.py [--tasks 1000] [--file-bytes 10000]
"""

import argparse
import random
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from carousel import eventlog
from carousel.client import Client
from carousel.config import LibraryConfig, WorkerConfig
from carousel.site import init
from carousel.site.local import LocalCluster
from carousel.tape.ingest import ingest

CAMPAIGN = """
name = "gzip"
command = ["gzip", "-c", "{input}", ">", "{input_name}.gz"]
[inputs]
datasets = ["raw"]
"""


def bare_ms(raw: Path) -> float:
    paths, began = list(raw.iterdir()), time.perf_counter()
    for path in paths:
        subprocess.run(["gzip", "-c", path], stdout=subprocess.DEVNULL, check=True)
    return 1_000 * (time.perf_counter() - began) / len(paths)


def gaps_ms(folder: Path, raw: Path) -> np.ndarray:
    library = LibraryConfig(time_scale=10_000)
    workers = [WorkerConfig(name="w1", pool="grid", slots=1)]
    site = init.create(
        folder / "cluster", cap_bytes=10**11, workers=workers, tape=library, free_ports=True
    )
    inventory = Path(ingest(raw, site.folder, library).inventory)
    (folder / "gzip.toml").write_text(CAMPAIGN)
    with LocalCluster(site, folder / "journal") as cluster, Client(site) as client:
        cluster.start()
        cluster.wait_ready()
        client.add_inventory(inventory)
        client.submit(folder / "gzip.toml")
        [campaign] = client.wait(["gzip"])
        if campaign.committed != campaign.tasks:
            raise SystemExit(f"only {campaign.committed} tasks committed")
    rows = eventlog.read(folder / "journal", "worker")
    return 1_000 * np.diff([row[1] for row in rows if row[0] == "start"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=1_000)
    parser.add_argument("--file-bytes", type=int, default=10_000)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        (raw := Path(name) / "raw").mkdir()
        for number in range(options.tasks):
            (raw / str(number)).write_bytes(random.Random(number).randbytes(options.file_bytes))
        command_ms = bare_ms(raw)
        overheads = gaps_ms(Path(name), raw) - command_ms
    median, p99 = np.percentile(overheads, [50, 99])
    print(
        f"the command alone: {command_ms:.1f} ms; overhead a task: mean {overheads.mean():.1f} ms,"
        f" median {median:.1f} ms, p99 {p99:.1f} ms"
    )


if __name__ == "__main__":
    main()
