"""Where a failover's time goes, in a whole cluster that shares two cores with busy loops.

The leader and its etcd member are paused, as if their machine had gone silent. Each line counts
from then until another leads, the worker has linked to it, the worker hears of a commit, and a
`status` that was asked at once is answered.

python bench/failover.py [--hogs 20] [--runs 12]
"""

import argparse
import json
import os
import signal
import statistics
import tempfile
import time
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path

from carousel.client import Client
from carousel.common import eventlog
from carousel.config import LibraryConfig, WorkerConfig
from carousel.site import init
from carousel.site.local import LocalCluster
from carousel.tape.simulator.ingest import ingest
from carousel.worker.proc import children_of

FILES_PER_RUN = 400
CALM_S, PAUSE_S = 2, 7
HOG = "while [ -e /proc/$PPID ]; do :; done"
CAMPAIGN = """
name = "nap"
command = ["sh", "-c", "sleep 0.2; echo done", ">", "out"]
inputs.datasets = ["raw"]
"""


def logged_at(cluster: LocalCluster, names: list[str], message: str, after: float) -> float:
    lines = (line for name in names for line in cluster.log(name).read_text().splitlines())
    rows = (json.loads(line) for line in lines if f'"message":"{message}"' in line)
    times = (datetime.fromisoformat(row["at"]).timestamp() for row in rows)
    return min((at for at in times if at > after), default=float("inf"))


def fail_over(cluster: LocalCluster, client: Client, journal: Path) -> list[float]:
    cluster.wait_ready()
    time.sleep(CALM_S)
    members = client.status().coordinators
    leader = next(member.name for member in members if member.role == "leader")
    parent = cluster.pid(leader)
    with ExitStack() as stack:
        handles = [os.pidfd_open(pid) for pid in (parent, *children_of(parent))]
        began = time.time()  # not after, since a signal may cost this process its turn
        for handle in handles:
            stack.callback(os.close, handle)
            signal.pidfd_send_signal(handle, signal.SIGSTOP)
            stack.callback(signal.pidfd_send_signal, handle, signal.SIGCONT)
        client.status()
        answered = time.time()
        time.sleep(max(0, began + PAUSE_S - answered))
    led = logged_at(cluster, [member.name for member in members], "leading", began)
    linked = logged_at(cluster, ["w1"], "connected", led)
    rows = eventlog.read(journal, "worker")
    accepted = (row[1] for row in rows if row[0] == "verdict" and row[3] == "accepted")
    committed = min((at for at in accepted if at > linked), default=float("inf"))
    return [at - began for at in (led, linked, committed, answered)]


def main(folder: Path, hogs: int, runs: int) -> None:
    os.sched_setaffinity(0, cores := sorted(os.sched_getaffinity(0))[-2:])
    (raw := folder / "raw").mkdir()
    for number in range(FILES_PER_RUN * runs):
        (raw / str(number)).write_bytes(b"%d" % number)
    (folder / "nap.toml").write_text(CAMPAIGN)
    library = LibraryConfig(time_scale=10_000)
    workers = [WorkerConfig(name="w1", pool="grid", slots=4)]
    site = init.create(
        folder / "cluster", cap_bytes=10**9, workers=workers, tape=library, free_ports=True
    )
    inventory = Path(ingest(raw, site.folder, library).inventory)
    with LocalCluster(site, folder / "journal") as cluster, Client(site) as client:
        cluster.start()
        cluster.wait_ready()
        client.add_inventory(inventory)
        client.submit(folder / "nap.toml")
        for number in range(hogs):
            # Each on one core, or they may all gather on one and leave the other free.
            cluster.add(f"hog{number}", ["taskset", "-c", cores[number % 2], "sh", "-c", HOG])
        cluster.start()
        print("seconds until: led, linked, committed, answered")
        found = []
        for _ in range(runs):
            found.append(fail_over(cluster, client, folder / "journal"))
            print("   ", *(f"{seconds:.2f}" for seconds in found[-1]), flush=True)
    for name, pick in (("median", statistics.median), ("worst", max)):
        print(name, *(f"{pick(column):.2f}" for column in zip(*found, strict=True)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hogs", type=int, default=20)
    parser.add_argument("--runs", type=int, default=12)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        main(Path(name), options.hogs, options.runs)
