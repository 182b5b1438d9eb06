"""Collects the errors of a disk that refuses a write after the call has returned.

The kernel then drops the pages, later reads give zeros, and only a call such as these is told.
"""

import contextlib
import ctypes
import errno
import functools
import os
from collections.abc import Callable, Iterator, Sequence
from io import FileIO
from pathlib import Path

WAIT_FOR_WRITES_UNDER_WAY = 1
# The kernel counts whole pages, and those of the file system's own tables.
OVERHEAD_BYTES = 128 << 10
CLOCK_STEP_NS = 2 * 10**9  # the coarsest of any file system
LOST_WRITE = (errno.EIO, errno.ENOSPC, errno.EDQUOT)
MOUNTS = "/proc/self/mounts"

_libc = ctypes.CDLL(None, use_errno=True)
_libc.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint]


def flush(path: str) -> None:
    """Raises OSError unless the disk has taken all of a file."""
    with FileIO(path) as file:
        os.fdatasync(file)


def check(path: Path | str) -> int:
    """Raises OSError if the disk has refused any of a file so far. It writes nothing, so it suits
    a spent input. The command may have removed that, or put anything in its place.
    Returns its size.
    """
    try:
        file = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    except OSError:
        return 0
    failed, code = _libc.sync_file_range(file, 0, 0, WAIT_FOR_WRITES_UNDER_WAY), ctypes.get_errno()
    size_bytes = os.fstat(file).st_size
    os.close(file)
    if failed and code in LOST_WRITE:
        raise OSError(code, os.strerror(code), str(path))
    return size_bytes


def wrote_more(written_bytes: int, sizes: Sequence[int]) -> bool:
    """Whether a command that dirtied so much has had other files than those of these sizes."""
    return written_bytes > sum(sizes) + OVERHEAD_BYTES


def watch_for_files(folder: str) -> Callable[[], bool]:
    """Gives a check of whether anything has been made in a folder since now, even if it is gone."""
    earlier_ns = os.stat(folder).st_mtime_ns - CLOCK_STEP_NS
    os.utime(folder, ns=(earlier_ns, earlier_ns))
    before_ns = os.stat(folder).st_mtime_ns

    def was_used() -> bool:
        with contextlib.suppress(OSError):
            return os.stat(folder).st_mtime_ns != before_ns
        return True

    return was_used


@contextlib.contextmanager
def watching(folder: Path | str) -> Iterator[int]:
    """Gives a descriptor for `check_all`."""
    since = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield since
    finally:
        os.close(since)


@functools.cache
def _local_disks() -> list[bytes]:
    """Give a writable mount point of each block device. Other file systems tell the writer."""
    with open(MOUNTS, "rb") as table:
        rows = [line.split(b" ") for line in table]
    points = {
        device: point.decode("unicode_escape").encode("latin-1")  # it has \\040 for a space
        for device, point, _, options, *_ in reversed(rows)
        if device.startswith(b"/dev/") and options.startswith(b"rw")
    }
    return [*points.values()]


@contextlib.contextmanager
def watching_others() -> Iterator[dict[str, int]]:
    """Gives a descriptor on each local disk, by its mount point, for `check_others`."""
    with contextlib.ExitStack() as stack:
        opened = {}
        for point in map(os.fsdecode, _local_disks()):
            with contextlib.suppress(OSError):
                opened[point] = stack.enter_context(watching(point))
        yield opened


def check_others(since: int, others: dict[str, int]) -> None:
    """Check the local disks but that of `since`, after a command that may have left files there."""
    scratch = os.fstat(since).st_dev
    for point, descriptor in others.items():
        if os.fstat(descriptor).st_dev != scratch:
            check_all(point, descriptor)


def check_disks(folder: str, since: int, had_files: bool, removed_in: Sequence[str]) -> None:
    """Check the file systems on which a command has had files that are gone: those of the folders
    `removed_in`, and with `had_files` that of its own `folder`.
    """
    scratch, others = os.fstat(since).st_dev, dict[int, Path]()
    for name in removed_in:
        path = Path(name)
        # The folder may be gone too, or be one of a container's.
        for place in (path, *path.parents):
            with contextlib.suppress(OSError), watching(place) as opened:
                others[os.fstat(opened).st_dev] = place
                break
    if others.pop(scratch, None) or had_files:
        check_all(folder, since)
    for other in others.values():
        # Linux tells a new descriptor of a loss that it has told to nobody yet.
        with contextlib.suppress(FileNotFoundError), watching(other) as now:
            check_all(other, now)


def check_all(folder: Path | str, since: int) -> None:
    """Raises OSError if the folder's file system has lost a write to any file since the descriptor
    was opened, even to one that is gone. It is slow: it flushes them all.
    """
    if _libc.syncfs(since) and (code := ctypes.get_errno()) in LOST_WRITE:
        raise OSError(code, os.strerror(code), str(folder))
