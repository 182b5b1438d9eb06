"""Ends what payloads left running when their runners and the supervisor were all killed at once.

A runner names the mounts that hide the secrets after itself. Only its descendants have those
mounts, and they keep them whatever they do to their session, name or environment.
"""

import ctypes
import logging
import os
import re
import signal
from contextlib import suppress
from pathlib import Path

from carousel.worker.seccomp import CALLS

log = logging.getLogger(__name__)
_libc = ctypes.CDLL(None)

MAX_ROUNDS = 20  # for a tree that forks as it is killed, or a process stuck in the kernel


def label(cluster_id: str) -> str:
    """A runner adds its process id, which means something only in this PID namespace."""
    return f"carousel-{cluster_id.encode().hex()}-{os.stat('/proc/self/ns/pid').st_ino}-"


def sweep(label: str) -> None:
    mount = re.compile(b" - tmpfs %s([0-9]+) " % label.encode())
    killed: set[str] = set()
    for _ in range(MAX_ROUNDS):
        found = {pid for pid in os.listdir("/proc") if pid.isdigit() and _kill_if_stray(pid, mount)}
        if found <= killed:
            break
        killed |= found
    if killed:
        log.warning("killed processes that outlived their attempts", extra={"pids": sorted(killed)})


def _kill_if_stray(pid: str, mount: re.Pattern[bytes]) -> bool:
    """The descriptor stands for one process, so a number that is used again cannot mislead."""
    with suppress(OSError):
        process = os.open(f"/proc/{pid}", os.O_RDONLY | os.O_DIRECTORY)
        try:
            if os.fstat(process).st_uid != os.geteuid():
                return False
            with open(os.open("mountinfo", os.O_RDONLY, dir_fd=process), "rb") as mounts:
                runner = mount.search(mounts.read())
            if runner and _has_ended(int(runner[1])):
                # Some builds of Python, such as conda-forge's, have no function for this.
                return not _libc.syscall(CALLS.pidfd_send_signal, process, signal.SIGKILL, None, 0)
        finally:
            os.close(process)
    return False


def _has_ended(pid: int) -> bool:
    try:
        os.kill(pid, 0)
    except ProcessLookupError:
        return True
    return Path(f"/proc/{pid}/stat").read_bytes().rpartition(b") ")[2].startswith(b"Z")
