"""The settings that a process hands on to its children, and that another process can change.

This file imports only the standard library, as the warden does.
"""

import contextlib
import ctypes
import os

from carousel.worker.seccomp import CALLS

PROC_FILES = ("limits", "cgroup", "oom_score_adj", "coredump_filter", "timerslack_ns")
IOPRIO_WHO_PROCESS = 1

_libc = ctypes.CDLL(None)


def settings() -> list[object]:
    """This process's, for comparing with an earlier answer."""
    found: list[object] = [
        os.getpriority(os.PRIO_PROCESS, 0),
        os.sched_getaffinity(0),
        os.sched_getscheduler(0),
        os.sched_getparam(0),
        _libc.syscall(CALLS.ioprio_get, IOPRIO_WHO_PROCESS, 0),
    ]
    for name in PROC_FILES:
        with contextlib.suppress(OSError), open(f"/proc/self/{name}", "rb", buffering=0) as file:
            found.append(file.read())
    return found
