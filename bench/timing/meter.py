"""Records each second what a machine's cores, network and disks have done."""

import contextlib
import os
import time
from collections import defaultdict
from pathlib import Path

from bench.fleet.folder import note

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def _tree_s(root: int) -> float:
    """Return the CPU-seconds of a process and of all its descendants, ended ones included."""
    children, ticks = defaultdict(list), defaultdict(int)
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            fields, pid = path.read_text().rpartition(")")[2].split(), int(path.parent.name)
            children[int(fields[1])].append(pid)
            ticks[pid] = sum(map(int, fields[11:15]))
    tree = [root]
    for pid in tree:
        tree += children[pid]
    return sum(ticks[pid] for pid in tree) / TICKS_PER_S


def _network_bytes() -> tuple[int, int]:
    """Return the bytes in and out of the busiest interface but loopback."""
    lines = Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]
    counts = [(int(row[1]), int(row[9])) for row in map(str.split, lines) if row[0] != "lo"]
    return max(counts, key=sum, default=(0, 0))


def _disk_s() -> float:
    """Return the seconds for which the busiest disk has had a request under way."""
    lines = Path("/proc/diskstats").read_text().splitlines()
    return max((int(line.split()[12]) for line in lines), default=0) / 1e3


def meter(root: int) -> None:
    while True:
        ticks = Path("/proc/stat").read_text().split()[1:9]
        cpu_s = {state: int(n) / TICKS_PER_S for state, n in zip(STATES, ticks, strict=True)}
        received, sent = _network_bytes()
        counts = {"node": _tree_s(root), "received": received, "sent": sent, "disk": _disk_s()}
        note("meter", at=time.time(), **cpu_s, **counts)
        time.sleep(1)
