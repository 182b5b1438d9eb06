"""Lets a command read staged copies where they lie, for a campaign with `in_place = true`.

Such an input is a symbolic link into a storage node's buffer. The shepherd mounts that folder
read-only in its own namespace, which no command can undo. The node may delete a copy at any time,
and empties it so that the cap holds. So an attempt counts only if its copies outlast the command.
"""

import contextlib
import os
import threading
import time
from collections.abc import Sequence
from io import FileIO

from carousel import streams
from carousel.protocol.worker import Input
from carousel.storage.wire import Reply
from carousel.worker import hiding
from carousel.worker.heritage import Heritage
from carousel.worker.job import NoResult

UNUSED_S = 2.0  # after which a mount goes, since it keeps a stopped node's disk in use
UNUSED_BY_READER_S = 600.0  # likewise, if the next task may want it again
SETTLED = ".ok"  # a copy with any other ending is about to be renamed


class InPlace:
    def __init__(self, heritage: Heritage, may_mount: bool) -> None:
        self._heritage, self._may_mount = heritage, may_mount
        self._mounting = threading.Lock()
        self._stamps: dict[str, tuple[int, ...]] = {}  # of the present attempt's copies, by path
        self._mounts: dict[str, float] = {}  # and when each was last used

    def link(self, wanted: Input, found: Reply, path: str) -> bool:
        """Link `path` to the copy that its node has found, if that is in sight, safe and sound."""
        copy = os.fsdecode(found.path)
        with contextlib.suppress(OSError), self._opened(copy, wanted.size) as file:
            if streams.adler32_of(os.dup(file.fileno())) == found.adler32:
                with contextlib.suppress(FileNotFoundError):  # a spent input may lie there
                    os.unlink(path)
                os.symlink(copy, path)
                return True
        self._stamps.pop(copy, None)
        return False

    def take_over(self, inputs: list[Input], paths: Sequence[str]) -> None:
        """Guard the copies to which another shepherd has linked these inputs."""
        try:
            for wanted, path in zip(inputs, paths, strict=True):
                if os.path.islink(path):
                    self._opened(os.readlink(path), wanted.size).close()
        except OSError as error:
            raise NoResult("input", "input gone", str(error)) from None

    def check(self) -> None:
        """Raise NoResult if a copy has changed under the command, whatever that has made of it."""
        stamps, self._stamps = self._stamps, {}
        for copy, stamp in stamps.items():
            # A client of a shared file system may answer a bare `stat` from its cache.
            with contextlib.suppress(OSError), FileIO(copy) as file:
                if _stamp(file) == stamp:
                    continue
            raise NoResult("input", "input gone", f"{copy} was removed or changed during the task")

    def drop_unused_mounts(self, reads_in_place: bool) -> None:
        """Have the shepherd replaced if it has one. Unmounting would not do: the disk below stays
        mounted here, if the machine has unmounted it meanwhile.
        """
        patience_s = UNUSED_BY_READER_S if reads_in_place else UNUSED_S
        for folder, used_at in self._mounts.items():
            is_used = folder in map(os.path.dirname, self._stamps)
            if not is_used and time.monotonic() > used_at + patience_s:
                self._heritage.spoil()

    def _opened(self, copy: str, size_bytes: int) -> FileIO:
        """Open a copy through a mount that takes no write, and note how it stands."""
        if not (self._may_mount and copy.endswith(SETTLED)):
            raise OSError(f"{copy} cannot be read in place")
        with self._mounting:
            folder, is_writable = os.path.dirname(copy), not os.statvfs(copy).f_flag & os.ST_RDONLY
            if is_writable:
                with self._heritage.mounting():
                    hiding.freeze(folder)
            if is_writable or folder in self._mounts:
                self._mounts[folder] = time.monotonic()
        file = FileIO(copy)
        self._stamps[copy] = stamp = _stamp(file)
        if stamp[0] != size_bytes:
            file.close()
            raise OSError(f"{copy} has changed in size")
        return file


def _stamp(file: FileIO) -> tuple[int, ...]:
    found = os.fstat(file.fileno())
    return found.st_size, found.st_ino, found.st_mtime_ns, found.st_ctime_ns
