"""The whole fleet on one machine, with a folder for each kind of process."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from bench.fleet import report, setup
from bench.fleet.folder import CLUSTER, note
from bench.fleet.wires import NEAR, Wire
from carousel.client import Client

FLEET = [sys.executable, "-m", "bench.fleet"]
COORDINATORS = ("c1", "c2", "c3")
# At equal priority, a thousand workers that start together starve the leader out of its lease.
MEEK = ["nice", "-n", "19"]
SLOTS = {"stand-in": 20, "command": 2}
TASKS_PER_WORKER = {"stand-in": 300, "command": 60}
FAULT_AT = 0.35  # the share of a campaign's commits
DEAD_S = 5
POLL_S = 0.2


class Fleet:
    def __init__(self, stack: contextlib.ExitStack, storage: int, round_trip_s: float) -> None:
        self._stack, self._wire = stack, Wire(stack, round_trip_s)
        self._storage, self._workers = 0, {pool: [] for pool in SLOTS}
        setup.found([NEAR] * len(COORDINATORS), [NEAR] * storage, 7_400)
        for name in (*COORDINATORS, "client", "worker"):
            shutil.copytree(setup.BUNDLES / name, name / CLUSTER)
        Path("storage").mkdir()
        for name in (*COORDINATORS, "client", "worker", "storage"):
            self._start(name, [*FLEET, "meter"])
        self._coordinators = {name: self._coordinator(name) for name in COORDINATORS}
        self._grow(setup.FIRST_STORAGE_NODES)
        while subprocess.run(["carousel", "status"], capture_output=True).returncode:
            time.sleep(POLL_S)
        subprocess.run([*FLEET, "archive"], cwd="client", check=True)
        self._start("client", ["carousel", "tape"])

    def _start(self, folder: str, command: list[str]) -> subprocess.Popen:
        with Path(folder, "node.log").open("ab") as log:
            child = subprocess.Popen(command, cwd=folder, stdout=log, stderr=log, process_group=0)
        self._stack.callback(_kill, child)
        return child

    def _coordinator(self, name: str) -> subprocess.Popen:
        return self._start(name, ["carousel", "coordinator", name])

    def _grow(self, storage: int) -> None:
        for name in (f"s{number + 1}" for number in range(self._storage, storage)):
            shutil.copytree(setup.BUNDLES / name, Path("storage", name))
            self._start("storage", ["carousel", "storage", name, "--cluster", name])
        self._storage = max(storage, self._storage)

    def _staff(self, pool: str, workers: int) -> None:
        """Those that stay keep their connections."""
        for name, groups in self._workers.items():
            while sum(count for count, _ in groups) > workers * (name == pool):
                groups.pop()[1].terminate()
        if more := workers - sum(count for count, _ in self._workers[pool]):
            command = [*FLEET, "workers", pool, str(more), "--slots", str(SLOTS[pool])]
            group = self._start("worker", [*self._wire.far_side, *MEEK, *command])
            self._workers[pool].append((more, group))

    def row(self, name: str, storage: int, workers: int, what: str) -> None:
        pool = "command" if what == "command" else "stand-in"
        tasks = workers * TASKS_PER_WORKER[pool]
        self._grow(storage)
        self._wire.use("long" if what == "far" else "short")
        self._staff(pool, workers)
        options = [f"--workers={workers}", f"--tasks={tasks}", "--hold-s=1"]
        with subprocess.Popen([*FLEET, "run", name, pool, *options], cwd="client") as run:
            if what == "kill":
                leader = _leader_at(name, FAULT_AT * tasks, run)
                note("fault", at=time.time())
                _kill(self._coordinators[leader])
                time.sleep(DEAD_S)
                self._coordinators[leader] = self._coordinator(leader)
            elif what.startswith("cut"):
                _leader_at(name, FAULT_AT * tasks, run)
                with self._wire.cut():
                    time.sleep(int(what.removeprefix("cut")))
                note("fault", at=time.time())
        if run.returncode:
            sys.exit(f"{name} failed")


def _kill(child: subprocess.Popen) -> None:
    """With its children: a coordinator's etcd, or a group's workers."""
    if child.poll() is None:
        os.killpg(child.pid, signal.SIGKILL)
        child.wait()


def _leader_at(name: str, commits: float, run: subprocess.Popen) -> str:
    with Client(CLUSTER) as client:
        while run.poll() is None:
            status = client.status()
            if any(each.name == name and each.committed >= commits for each in status.campaigns):
                return next(each.name for each in status.coordinators if each.role == "leader")
            time.sleep(POLL_S)
    sys.exit(f"{name} ended before its fault")


def local(folder: Path, rows: list[tuple[int, int, str]], round_trip_ms: float) -> None:
    os.environ["PYTHONPATH"] = str(Path(__file__).parents[2])
    folder.mkdir(parents=True)
    os.chdir(folder)
    with contextlib.ExitStack() as stack:
        fleet = Fleet(stack, max(storage for storage, _, _ in rows), round_trip_ms / 1e3)
        for number, (storage, workers, what) in enumerate(rows):
            fleet.row(f"{what or 'plain'}-{number}", storage, workers, what)
    subprocess.run([*FLEET, "tally"], cwd="worker", check=True)
    report.report(Path())
