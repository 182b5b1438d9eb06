"""Tells whether the worker's scratch has been full while a command ran.

Many programs ignore a write that fails, and exit with 0. The disk may have room again by then,
since tasks remove their files. So whoever finds it full touches a mark, which all runners see.
A runner looks before the disk can have filled: by the clock, or at each call once it is *tight*.

This file imports only the standard library, as the supervisor does.
"""

import contextlib
import errno
import math
import os
import threading
import time
from collections.abc import Callable

MARK = "last-full"
# A file system refuses writes a little before its last byte. On a small one, the fraction counts.
MARGIN_BYTES, MARGIN_FRACTION = 4 << 20, 0.01
FASTEST_BYTES_PER_S, LEAST_GAP_S = 1e10, 0.005
PROBE = b"?" * 8_192


def look(scratch: str, at_quota: bool = True) -> bool:
    """Say whether the disk is full now, and if so, tell the others."""
    try:
        disk = os.statvfs(scratch)
    except OSError:  # say, a site's cleaner has removed it
        return False
    margin_blocks = min(MARGIN_BYTES / (disk.f_frsize or 1), MARGIN_FRACTION * disk.f_blocks)
    has_no_room = disk.f_bavail < margin_blocks or disk.f_favail == 0 < disk.f_files
    if is_full := has_no_room or (at_quota and _is_over_quota(scratch)):
        with contextlib.suppress(OSError):
            os.utime(f"{scratch}/{MARK}", ns=(time.time_ns(),) * 2)
    return is_full


def safe_for_s(scratch: str) -> float:
    """Say how long the disk takes to fill, at the least. It is `LEAST_GAP_S` for a tight one."""
    with contextlib.suppress(OSError):
        disk = os.statvfs(scratch)
        return max(disk.f_bavail * disk.f_frsize / FASTEST_BYTES_PER_S, LEAST_GAP_S)
    return math.inf


def watch(scratch: str) -> Callable[[], bool]:
    """Give a check of whether anybody has found the disk full since now."""

    def marked_ns() -> int:
        mark = os.open(f"{scratch}/{MARK}", os.O_RDONLY | os.O_CREAT, 0o600)
        try:
            return os.fstat(mark).st_mtime_ns
        finally:
            os.close(mark)

    before_ns = marked_ns()
    return lambda: marked_ns() != before_ns


def _is_over_quota(scratch: str) -> bool:
    """Try a small file, which is the one way to ask that every file system knows."""
    path = f"{scratch}/probe-{threading.get_native_id()}"
    try:
        with open(path, "wb") as file:
            file.write(PROBE)
    except OSError as error:
        return error.errno == errno.EDQUOT
    finally:
        with contextlib.suppress(OSError):
            os.unlink(path)
    return False
