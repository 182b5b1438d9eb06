"""What a runner hands on to its commands, and another process can change."""

import contextlib
import ctypes
import os
import select
from collections.abc import Iterator

from carousel.worker.seccomp import CALLS

PROC_FILES = ("limits", "cgroup", "oom_score_adj", "coredump_filter", "timerslack_ns")
IOPRIO_WHO_PROCESS = 1

_libc = ctypes.CDLL(None)


class InheritedState:
    """This process's limits and priorities, its own mounts, and the files that it is to hide."""

    def __init__(self, hidden: list[str], has_own_mounts: bool) -> None:
        self._hidden, self._files = hidden, list[int]()
        for name in PROC_FILES:
            with contextlib.suppress(OSError):
                self._files.append(os.open(f"/proc/self/{name}", os.O_RDONLY))
        self._mounts = select.poll()
        if has_own_mounts:  # otherwise its successor would have the same
            self._mounts.register(os.open("/proc/self/mounts", os.O_RDONLY), select.POLLPRI)
        self._at_first = self._look()

    def has_changed(self) -> bool:
        return bool(self._mounts.poll(0)) or self._look() != self._at_first

    def spoil(self) -> None:
        """Have it count as changed from now on."""
        self._at_first = []

    @contextlib.contextmanager
    def mounting(self) -> Iterator[None]:
        """The runner's own mounts in this block are no change."""
        if self._mounts.poll(0):
            self.spoil()
        try:
            yield
        finally:
            self._mounts.poll(0)

    def _look(self) -> list[object]:
        found: list[object] = [
            os.getpriority(os.PRIO_PROCESS, 0),
            os.sched_getaffinity(0),
            os.sched_getscheduler(0),
            os.sched_getparam(0),
            _libc.syscall(CALLS.ioprio_get, IOPRIO_WHO_PROCESS, 0),
            *[os.pread(file, 4_096, 0) for file in self._files],
        ]
        for path in self._hidden:
            with contextlib.suppress(OSError):
                found += path, (info := os.stat(path)).st_dev, info.st_ino
        return found
