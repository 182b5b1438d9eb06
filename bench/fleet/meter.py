"""CPU seconds and memory of one machine, and of the processes started in its folder."""

import contextlib
import os
import time
from collections import Counter
from pathlib import Path

from bench.fleet.folder import note

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
PAGE_BYTES = os.sysconf("SC_PAGE_SIZE")
KINDS = {
    b"carousel\0coordinator": "coordinator",
    b"carousel\0storage": "storage",
    b"carousel\0tape": "tape",
    b"carousel\0worker": "worker",
    b"bench.fleet.standin": "worker",
    b"etcd\0--": "etcd",
}


def _stat(path: Path) -> tuple[float, int]:
    """CPU seconds and resident bytes."""
    fields = (path / "stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_S, int(fields[21]) * PAGE_BYTES


def _machine_s() -> float:
    line = Path("/proc/stat").read_text().split("\n", 1)[0]
    user, nice, system, _, _, interrupts, soft = map(int, line.split()[1:8])
    return (user + nice + system + interrupts + soft) / TICKS_PER_S


def meter() -> None:
    while True:
        cpu_s, memory_bytes, count = Counter(machine=_machine_s()), Counter(), Counter()
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
                if not (path / "cwd").readlink().is_relative_to(Path.cwd()):
                    continue
                words = (path / "cmdline").read_bytes()
                if kind := next((kind for sign, kind in KINDS.items() if sign in words), None):
                    used_s, resident_bytes = _stat(path)
                    cpu_s.update(
                        {kind: used_s, f"{kind} loop": _stat(path / "task" / path.name)[0]}
                    )
                    memory_bytes[kind] += resident_bytes
                    count[kind] += 1
        note("meter", at=time.time(), cpu_s=cpu_s, memory_bytes=memory_bytes, count=count)
        time.sleep(1)
