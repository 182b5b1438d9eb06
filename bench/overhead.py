"""What a task with a real command costs beyond the command itself.

One slot runs `gzip -c` on small files, on a real cluster with three coordinators. The time from one
start to the next holds everything: the folder, the fetch, the command, hashing, two fsynced copies,
and getting the next attempt. The same command, run bare, is subtracted.

python bench/overhead.py [--tasks 1000] [--file-bytes 10000] [--function]
"""

import argparse
import random
import runpy
import subprocess
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np

from carousel.client import Client
from carousel.common import eventlog
from carousel.config import LibraryConfig, WorkerConfig
from carousel.site import init
from carousel.site.local import LocalCluster
from carousel.tape.simulator.ingest import ingest

CAMPAIGN = 'name = "gzip"\ninputs.datasets = ["raw"]\n'
AS_COMMAND = 'command = ["gzip", "-c", "{input}", ">", "{input_name}.gz"]'
AS_FUNCTION = 'function = "job:run"\nsend = ["job.py"]'
MODULE = """
import gzip
def run(task):
    (task.output / "x.gz").write_bytes(gzip.compress(task.input.read_bytes()))
"""


def bare_ms(raw: Path, function: bool) -> float:
    run = runpy.run_path(str(raw.parent / "job.py"))["run"]
    paths, began = list(raw.iterdir()), time.perf_counter()
    for path in paths:
        if function:
            run(SimpleNamespace(input=path, output=raw.parent))
            (raw.parent / "x.gz").unlink()
        else:
            subprocess.run(["gzip", "-c", path], stdout=subprocess.DEVNULL, check=True)
    return 1_000 * (time.perf_counter() - began) / len(paths)


def gaps_ms(folder: Path, raw: Path, function: bool) -> np.ndarray:
    library = LibraryConfig(time_scale=10_000)
    workers = [WorkerConfig(name="w1", pool="grid", slots=1)]
    site = init.create(
        folder / "cluster", cap_bytes=10**11, workers=workers, tape=library, free_ports=True
    )
    inventory = Path(ingest(raw, site.folder, library).inventory)
    (folder / "gzip.toml").write_text(CAMPAIGN + (AS_FUNCTION if function else AS_COMMAND))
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
    parser.add_argument("--function", action="store_true", help="in place of the command")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        (raw := Path(name) / "raw").mkdir()
        for number in range(options.tasks):
            (raw / str(number)).write_bytes(random.Random(number).randbytes(options.file_bytes))
        Path(name, "job.py").write_text(MODULE)
        command_ms = bare_ms(raw, options.function)
        overheads = gaps_ms(Path(name), raw, options.function) - command_ms
    median, p99 = np.percentile(overheads, [50, 99])
    print(
        f"the command alone: {command_ms:.1f} ms; overhead a task: mean {overheads.mean():.1f} ms,"
        f" median {median:.1f} ms, p99 {p99:.1f} ms"
    )


if __name__ == "__main__":
    main()
