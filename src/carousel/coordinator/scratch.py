"""The room on a coordinator's disk that a catalog's cold store lies in."""

import errno
import mmap
import os
import threading
import weakref
from contextlib import AbstractContextManager
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO

import numpy as np

from carousel.core.catalog.cold_store import Bytes, Medium

SPARED_BYTES = 2**30


class Mapping(Medium):
    """A file with no name, which goes with its catalog, however the process ends."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._file: IO[bytes] | None = None

    def new_lock(self) -> AbstractContextManager[bool]:
        return threading.Lock()

    def enlarge(self, store: Bytes, size_bytes: int) -> Bytes:
        """Return it at this size. The room is taken now, so that no later write can lack it."""
        if self._file is None:
            self._file = TemporaryFile(dir=self._folder)  # noqa: SIM115
            weakref.finalize(self, self._file.close)
        descriptor, more_bytes = self._file.fileno(), size_bytes - len(store)
        disk = os.fstatvfs(descriptor)
        if disk.f_bavail * disk.f_frsize < more_bytes + SPARED_BYTES:
            raise OSError(errno.ENOSPC, "the disk's last room is for the log")
        os.posix_fallocate(descriptor, len(store), more_bytes)
        return np.frombuffer(mmap.mmap(descriptor, size_bytes), np.uint8)
