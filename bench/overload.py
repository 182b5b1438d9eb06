"""A large fleet in miniature: storage nodes get a share of a core, and workers share processes.

    python bench/overload.py FOLDER [--workers 100] [--share 0.1] [--kill-at 40]

With a tenth of a core, 100 workers weigh on a node as 1,000 do on a whole one. All else is as in
`bench/fleet`. Connections are counted for the whole network namespace, so use one of its own.
"""

import argparse
import asyncio
import contextlib
import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import polars as pl
from msgspec.structs import replace

sys.path.append(str(Path(__file__).parent.parent))
from bench.fleet import setup, standin
from bench.fleet.folder import CLUSTER, INVENTORY
from carousel.client import Client
from carousel.common.eventlog import EventLog
from carousel.config import Site
from carousel.errors import Unavailable
from carousel.inputs import selection
from carousel.net import process
from carousel.protocol.commands import CampaignSpec
from carousel.transfer.client import StorageClient
from carousel.worker.node import Offer, Worker

SPAWN = multiprocessing.get_context("spawn")
COORDINATORS = ("c1", "c2", "c3")
CAROUSEL = Path(sys.executable).with_name("carousel")
HOST = "127.0.0.1"
THROTTLE_S, CREDIT_S = 0.005, 0.1
ROW_S, POLL_S = 10, 0.5


async def _worker(name: str, slots: int) -> None:
    site, offer = Site(CLUSTER), Offer(name, "stand-in", slots)
    async with StorageClient(site, "worker") as storage:
        await Worker(site, offer, standin.StandIn(), storage, EventLog(None, name)).run()


def crowd(numbers: range, slots: int) -> None:
    async def main() -> None:
        await asyncio.gather(*(_worker(f"w{number}", slots) for number in numbers))

    os.dup2(os.open("workers.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
    process.run("workers", main())


def cpu_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # what clock_getcpuclockid gives


def throttle(pids: list[int], share: float, over: threading.Event) -> None:
    """Stop each process whenever it has used more than its share."""
    allowed, at = {pid: cpu_s(pid) for pid in pids}, time.monotonic()
    while not over.wait(THROTTLE_S):
        before, at = at, time.monotonic()
        for pid in pids:
            used = cpu_s(pid)
            allowed[pid] = min(allowed[pid] + (at - before) * share, used + CREDIT_S * share)
            os.kill(pid, signal.SIGSTOP if used > allowed[pid] else signal.SIGCONT)


def resident_mb(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") >> 20


def accepted() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def kill(child: subprocess.Popen) -> None:
    if child.poll() is None:
        os.killpg(child.pid, signal.SIGKILL)
        child.wait()


def watch(options, pids: list[int], coordinators: dict[str, subprocess.Popen]) -> None:
    began = moved_at = time.monotonic()
    committed, leader = 0, None
    with Client(CLUSTER, patience_s=0) as client:
        for row in range(1, options.seconds // ROW_S + 1):
            at, before, opened, used_s = (
                time.monotonic(),
                committed,
                accepted(),
                sum(map(cpu_s, pids)),
            )
            least_up, gap_s, alarms = len(pids), 0.0, []
            while (now := time.monotonic()) < began + row * ROW_S:
                if leader and now > began + options.kill_at:
                    kill(coordinators[leader])
                    options.kill_at = float("inf")
                with contextlib.suppress(Unavailable):
                    status = client.status()
                    if status.campaigns[0].committed > committed:
                        committed, moved_at = status.campaigns[0].committed, time.monotonic()
                    leader = next((c.name for c in status.coordinators if c.role == "leader"), None)
                    least_up = min(least_up, sum(node.state == "up" for node in status.storage))
                    alarms = max(alarms, status.alarms, key=len)
                gap_s = max(gap_s, time.monotonic() - moved_at)
                time.sleep(POLL_S)
            took_s = time.monotonic() - at
            figures = {
                "at_s": row * ROW_S,
                "tasks_per_s": round((committed - before) / took_s),
                "gap_s": round(gap_s, 1),
                "dials_per_s": round((accepted() - opened) / took_s),
                "node_mb": max(map(resident_mb, pids)),
                "node_files": max(len(os.listdir(f"/proc/{pid}/fd")) for pid in pids),
                "node_cores": round((sum(map(cpu_s, pids)) - used_s) / took_s / len(pids), 3),
                "least_up": least_up,
                "alarms": [alarm[:100] for alarm in alarms[:2]],
            }
            print(json.dumps(figures), flush=True)


def measure(options, stack: contextlib.ExitStack) -> None:
    def start(*words: str) -> subprocess.Popen:
        own = ["--cluster", setup.BUNDLES / words[1]] if words[1:] else []
        with Path(f"{words[-1]}.log").open("ab") as log:
            child = subprocess.Popen(
                [CAROUSEL, *words, *own], stdout=log, stderr=log, process_group=0
            )
        stack.callback(kill, child)
        return child

    setup.found([HOST] * len(COORDINATORS), [HOST] * options.nodes, options.first_port)
    coordinators = {name: start("coordinator", name) for name in COORDINATORS}
    pids = [start("storage", f"s{number + 1}").pid for number in range(options.nodes)]
    while subprocess.run([CAROUSEL, "status"], capture_output=True).returncode:
        time.sleep(POLL_S)
    setup.archive(options.files)
    start("tape")
    for first in range(options.processes):
        numbers = range(first, options.workers, options.processes)
        child = SPAWN.Process(target=crowd, args=(numbers, options.slots))
        child.start()
        stack.callback(child.kill)
    tasks = pl.concat([pl.read_parquet(INVENTORY, columns=["file"])] * options.readers)
    tasks.with_columns(task=pl.int_range(pl.len()).cast(pl.String)).write_parquet("tasks.parquet")
    with Client(CLUSTER, patience_s=120) as client:
        while sum(pool.workers for pool in client.status().pools) < options.workers:
            time.sleep(POLL_S)
        if options.core is None:
            over = threading.Event()
            throttler = threading.Thread(target=throttle, args=(pids, options.share, over))
            throttler.start()
            stack.callback(throttler.join)
            stack.callback(over.set)
        else:
            for thread in (each for pid in pids for each in os.listdir(f"/proc/{pid}/task")):
                os.sched_setaffinity(int(thread), [options.core])
        command = ["stand-in", str(options.hold_s)]
        spec = CampaignSpec(name="load", command=command, pools=["stand-in"])
        client.submit((spec, selection.from_task_table(Path("tasks.parquet"))))
    watch(options, pids, coordinators)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path, help="a new one; only the logs stay")
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--share", type=float, default=0.1, help="of a core, for each node")
    parser.add_argument("--core", type=int, help="all nodes share it; for loads with many threads")
    parser.add_argument("--workers", type=int, default=100)
    parser.add_argument("--slots", type=int, default=10)
    parser.add_argument("--processes", type=int, default=4, help="that the workers share")
    parser.add_argument("--hold-s", type=float, default=1)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--file-bytes", type=int, default=setup.FILE_BYTES)
    parser.add_argument("--readers", type=int, default=1, help="tasks for each file")
    parser.add_argument("--cap-files", type=int, default=5_000)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--kill-at", type=float, default=float("inf"), help="the leader")
    parser.add_argument("--first-port", type=int, default=7_400)
    options = parser.parse_args()
    setup.CAP_FILES, setup.FILE_BYTES = options.cap_files, options.file_bytes
    setup.LIBRARY = replace(setup.LIBRARY, size_scale=setup.TRUE_BYTES // options.file_bytes)
    options.folder.mkdir(parents=True)
    os.chdir(options.folder)
    with contextlib.ExitStack() as stack:
        for folder in (CLUSTER, setup.BUNDLES):
            stack.callback(shutil.rmtree, folder)
        measure(options, stack)


if __name__ == "__main__":
    main()
