"""Runs the job on one machine, with all sizes and rates divided and all times as they are.

Each node has a network namespace, and a storage node takes in only so much from the tape server.
That needs root, `ip` and `tc`. Other traffic has no limit, since probes do not shrink with the
files and would fill the links. So a task sleeps for as long as its input would take to come.
"""

import os
import random
import shlex
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

from bench.fleet.folder import RECORD

TIMING = [sys.executable, "-m", "bench.timing"]
INSIDE = "TIMING_HAS_NAMESPACES"
SPREAD = 0.4  # of the links' rates about their mean, as on rented machines
SLOTS_PER_DRIVE, WORKERS = 12, 3


def _shell(*lines: str) -> None:
    subprocess.run(["sh", "-ec", "\n".join(lines)], check=True)


def _link_of(host: str) -> str:
    return f"to{host.rpartition('.')[2]}"


def _limit(source: str, host: str, bytes_per_s: float) -> None:
    link, rate = f"dev {_link_of(host)}", f"rate {bytes_per_s:.0f}bps"
    _shell(
        f"tc qdisc add {link} root handle 1: htb",
        f"tc class add {link} parent 1: classid 1:1 htb {rate} burst 128k quantum 65536",
        f"tc filter add {link} parent 1: protocol ip u32 match ip src {source} flowid 1:1",
    )


class Machines:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        _shell("mount -t tmpfs none /run", "ip link add hub type bridge", "ip link set hub up")

    def add(self, host: str) -> None:
        link = _link_of(host)
        _shell(
            f"ip netns add {host}",
            f"ip link add {link} type veth peer name eth0 netns {host}",
            f"ip link set {link} master hub up",
            f"ip -n {host} address add {host}/24 dev eth0",
            f"ip -n {host} link set eth0 up",
            f"ip -n {host} link set lo up",
        )
        shutil.copytree(self._folder / "founded", self._folder / host)

    def start(self, host: str, *words: str) -> subprocess.Popen:
        command = ["ip", "netns", "exec", host, *TIMING, *words]
        return subprocess.Popen(command, cwd=self._folder / host)


def _kill(machines: Machines, hosts: list[str], began: Path, at_s: float) -> None:
    while not began.exists():
        time.sleep(0.1)
    time.sleep(at_s)
    for host in hosts:
        machines.start(host, "kill", host, "leader", "s1")


def local(
    folder: Path,
    drives: int,
    storage: int,
    storage_mb_s: float,
    task_mb_s: float,
    kill_at: float | None,
    scale: int,
    seed: int,
    found: str,
) -> None:
    if INSIDE not in os.environ:  # the namespaces end with this process, and all nodes with them
        words = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", *TIMING]
        paths = {INSIDE: "1", "PYTHONPATH": os.pathsep.join(sys.path)}
        os.execvpe(words[0], words + sys.argv[1:], os.environ | paths)
    addresses = (f"10.9.0.{number}" for number in range(1, 255))
    counts = {"head": 1, "coordinators": 3, "servers": 1, "storage": storage, "workers": WORKERS}
    hosts = {role: [next(addresses) for _ in range(count)] for role, count in counts.items()}
    words = [f"--{role}={','.join(its)}" for role, its in hosts.items()]
    words += [f"--drives={drives}", f"--scale={scale}", f"--seed={seed}", *shlex.split(found)]
    (folder / "founded").mkdir(parents=True)
    subprocess.run([*TIMING, "found", *words], cwd=folder / "founded", check=True)
    machines, draw, [head] = Machines(folder), random.Random(seed), hosts["head"]
    for host in (host for its in hosts.values() for host in its):
        machines.add(host)
        machines.start(
            host, "node", host, "--no-meter", f"--slots={SLOTS_PER_DRIVE * drives // WORKERS}"
        )
    for host in hosts["storage"]:
        part = draw.uniform(1 - SPREAD, 1 + SPREAD)
        _limit(hosts["servers"][0], host, part * storage_mb_s * 1e6 / scale)
    if kill_at is not None:
        victims = [*hosts["coordinators"], hosts["storage"][0]]
        began = folder / head / RECORD / "began.jsonl"
        threading.Thread(target=_kill, args=(machines, victims, began, kill_at)).start()
    machines.start(head, "run", f"--task-bytes-per-s={task_mb_s * 1e6 / scale:.0f}").wait()
    for check in [machines.start(host, "check", host) for host in hosts["workers"]]:
        check.wait()
    sys.exit(subprocess.run([*TIMING, "report", folder], check=False).returncode)
