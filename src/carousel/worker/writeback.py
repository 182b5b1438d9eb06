"""Collects the errors of a disk that refuses a write after the call has returned.

The kernel then drops the pages, later reads give zeros, and only a call such as these is told.
"""

import ctypes
import errno
import os
from pathlib import Path

WAIT_FOR_WRITES_UNDER_WAY = 1
LOST_WRITE = (errno.EIO, errno.ENOSPC, errno.EDQUOT)

_libc = ctypes.CDLL(None, use_errno=True)
_libc.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_int64, ctypes.c_int64, ctypes.c_uint]


def flush(path: Path) -> None:
    """Raises OSError unless the disk has taken all of a file."""
    with path.open("rb", buffering=0) as file:
        os.fdatasync(file)


def check(path: Path) -> None:
    """Raises OSError if the disk has refused any of a file so far. It writes nothing, so it suits
    a spent input. The command may have removed that, or put anything in its place.
    """
    try:
        file = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
    except OSError:
        return
    failed, code = _libc.sync_file_range(file, 0, 0, WAIT_FOR_WRITES_UNDER_WAY), ctypes.get_errno()
    os.close(file)
    if failed and code in LOST_WRITE:
        raise OSError(code, os.strerror(code), str(path))
