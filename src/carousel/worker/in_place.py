"""Lets a command read files where they lie: in the buffer, or in the worker's cache.

Only a campaign with `in_place = true` does. Such an input is first a symbolic link. For the time of
the command, a read-only mount covers the link (see read_only.py). The runner also mounts the
whole buffer read-only in its own namespace, which no command can undo.

The node may delete a copy at any time, and empties it so that the cap holds. A cached file can be
changed from outside. So each file is stamped and summed for each attempt, and the attempt counts
only if those very stamps outlast the command, whichever runner runs it.
"""

import contextlib
import marshal
import os
import threading
import time
from collections.abc import Sequence
from io import FileIO
from pathlib import Path

from carousel.common import streams
from carousel.net import native
from carousel.protocol.worker import Input
from carousel.transfer.wire import Reply
from carousel.worker import hiding
from carousel.worker.inherited_state import InheritedState
from carousel.worker.orders import Source
from carousel.worker.outcomes import NoResult
from carousel.worker.read_only import ReadOnlyMounts

UNUSED_S = 2.0  # after which a mount goes, since it keeps a stopped node's disk in use
UNUSED_BY_READER_S = 600.0  # likewise, if the next task may want it again
SETTLED = ".ok"  # a copy with any other ending is about to be renamed
STAMPS = "stamps"  # in the folder of an attempt that one runner leaves to another

Stamp = tuple[int, ...]  # a file's size, inode and times, and whether an HSM may have evicted it


class InPlace:
    def __init__(
        self, inherited: InheritedState, may_mount: bool, site_buffer: str, is_exposed: bool
    ) -> None:
        """`is_exposed` says that the site's disk is writable outside this runner's namespace."""
        self._inherited, self._may_mount = inherited, may_mount
        self._site_buffer, self._is_exposed = site_buffer, is_exposed
        self._lock = threading.Lock()  # inputs are linked on several threads
        self._staged: dict[str, Stamp] = {}  # the present attempt's copies, by their own path
        self._cached: dict[str, Stamp] = {}  # likewise its cached files
        self._buffers: dict[str, float] = {}  # that are mounted, and when each was last used
        self._buffers_shown = 0
        self._mounts: ReadOnlyMounts | None = None
        self._shares_mounts = False

    def link(self, wanted: Input, found: Reply, path: str) -> bool:
        """Link `path` to the copy that its node has found, if that is in sight, safe and sound."""
        copy = os.fsdecode(found.path)
        with contextlib.suppress(OSError), self._opened(copy) as file:
            stamp = _stamp(file)
            if stamp[0] == wanted.size and has_sum(file, found.adler32):
                _clear(path)
                os.symlink(copy, path)
                self._staged.setdefault(copy, stamp)
                return True
        return False

    def link_cached(self, wanted: Input, source: Source, path: str) -> bool:
        """Link `path` to a cached file, if that can be mounted and is sound."""
        if not self._may_mount:
            return False
        with contextlib.suppress(OSError), FileIO(source.path) as file:
            stamp = _stamp(file)
            if stamp[0] == wanted.size and has_sum(file, source.adler32):
                _clear(path)
                os.symlink(source.path, path)
                self._cached.setdefault(source.path, stamp)
                return True
        return False

    def share_mounts(self) -> None:
        """Let later mounts reach a container that starts after this call, and outlives its task."""
        if self._may_mount and not self._shares_mounts:
            with self._inherited.mounting():
                hiding.share_mounts()
            self._shares_mounts = True

    def hand_over(self, folder: str) -> None:
        """Leave the stamps of an attempt's linked inputs to the runner that takes it over."""
        if self._staged or self._cached:
            Path(folder, STAMPS).write_bytes(marshal.dumps((self._staged, self._cached)))

    def show(self, folder: str, paths: Sequence[str]) -> bool:
        """Mount over the inputs that are links, also if another runner has made the links.

        Return whether a buffer has been made read-only since the last call. A container that is
        running may still be able to write there.
        """
        if not self._may_mount:
            return False
        if links := list(filter(os.path.islink, paths)):
            if not (self._staged or self._cached):
                self._take_over(folder)
            self._mounts = ReadOnlyMounts(folder, self._is_exposed)
            try:
                with self._inherited.mounting():
                    self._mounts.add(links)
            except OSError:
                self._check_unchanged()  # a copy that has gone is no fault of this worker's
                raise
        before, self._buffers_shown = self._buffers_shown, len(self._buffers)
        return self._buffers_shown > before

    def check(self) -> None:
        """Remove the mounts. Raise NoResult if a file has changed under the command, whatever the
        command has made of it.
        """
        mounts, self._mounts = self._mounts, None
        self._check_unchanged()
        if mounts:
            with self._inherited.mounting():
                mounts.remove()

    def drop_unused_mounts(self, reads_in_place: bool) -> None:
        """Have the runner replaced if it has one. Unmounting would not do: the disk below stays
        mounted here, if the machine has unmounted it meanwhile.
        """
        patience_s = UNUSED_BY_READER_S if reads_in_place else UNUSED_S
        for folder, used_at in self._buffers.items():
            is_used = folder in map(os.path.dirname, self._staged)
            if not is_used and time.monotonic() > used_at + patience_s:
                self._inherited.spoil()

    def _take_over(self, folder: str) -> None:
        self._staged, self._cached = marshal.loads((path := Path(folder, STAMPS)).read_bytes())
        path.unlink()
        try:
            for copy in self._staged:
                self._opened(copy).close()
        except OSError as error:
            raise NoResult("input", "input gone", str(error)) from None

    def _check_unchanged(self) -> None:
        staged, cached, self._staged, self._cached = self._staged, self._cached, {}, {}
        for copy, stamp in staged.items():
            if _present_stamp(copy) != stamp:
                why = f"{copy} was removed or changed during the task"
                raise NoResult("input", "input gone", why)
        for path, stamp in cached.items():
            if _present_stamp(path) != stamp:
                raise NoResult("worker", "a cached input changed on the worker's disk", path)

    def _opened(self, copy: str) -> FileIO:
        """Open a copy through a mount that takes no write."""
        is_at_site = self._site_buffer and os.path.realpath(copy).startswith(
            f"{self._site_buffer}/"
        )
        if not (self._may_mount and (is_at_site if self._site_buffer else copy.endswith(SETTLED))):
            raise OSError(f"{copy} cannot be read in place")
        with self._lock:
            folder, is_writable = os.path.dirname(copy), not hiding.is_read_only(copy)
            if is_writable:
                with self._inherited.mounting():
                    hiding.freeze(folder, folder)
            if is_writable or folder in self._buffers:
                self._buffers[folder] = time.monotonic()
        return FileIO(copy)


def has_sum(file: FileIO, adler32: int | None) -> bool:
    checksum = streams.Adler32()
    while native.sum_more(file.fileno(), checksum):
        pass
    return checksum.value == adler32


def _clear(path: str) -> None:
    with contextlib.suppress(FileNotFoundError):  # a spent input may lie there
        os.unlink(path)


def _present_stamp(path: str) -> Stamp:
    """Return nothing if the file is gone. A shared file system may answer `stat` from a cache."""
    with contextlib.suppress(OSError), FileIO(path) as file:
        return _stamp(file)
    return ()


def _stamp(file: FileIO) -> Stamp:
    found = os.fstat(file.fileno())
    times = found.st_mtime_ns, found.st_ctime_ns
    return found.st_size, found.st_ino, *times, streams.may_be_stub(found)
