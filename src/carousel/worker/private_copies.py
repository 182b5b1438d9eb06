"""Passes a task's private copy of a cached input on to the next task, if it is untouched.

Each task thus has a file of its own, with which it may do anything, and a worker makes about one
copy for each slot. No privilege is needed. journal/shared-inputs.md has the other designs.

Each task's copy is summed, since rot leaves no other trace. A sum is too weak to find what a task
has done, so a copy must also be untouched. It counts as untouched only on the kernel's word.
Its times would not do: they are coarse, and a write through a mapping need not change them.

- An inotify watch ends at the first open for writing, change of attributes, or further link.
- A write lease is granted only while no other process has the file open or mapped. On overlayfs
  the lease misses a mapping, so a function's process also ends if it keeps a mapping.
"""

import asyncio
import contextlib
import ctypes
import fcntl
import itertools
import logging
import os
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from io import FileIO
from pathlib import Path

from carousel.common.waits import in_thread
from carousel.worker.in_place import has_sum
from carousel.worker.orders import Source

IDLE_S = 10.0  # after which a copy that no task has taken is removed
REVIEW_S = 1.0  # so long may idle copies exceed the cache's free room
IN_MODIFY, IN_ATTRIB, IN_CLOSE_WRITE, IN_DONT_FOLLOW, IN_ONESHOT = 2, 4, 8, 1 << 25, 1 << 31
UNTIL_TOUCHED = IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE | IN_DONT_FOLLOW | IN_ONESHOT

log = logging.getLogger(__name__)

_libc = ctypes.CDLL(None, use_errno=True)
_libc.inotify_add_watch.argtypes = [ctypes.c_int, ctypes.c_char_p, ctypes.c_uint32]


@dataclass(slots=True)
class PrivateCopy:
    original: str  # the cached file's path, which never names other bytes
    size_bytes: int
    watch: int  # negative if the kernel has given none
    written_ns: int  # shows what another machine writes to a shared file system
    idle_path: str = ""
    idle_since: float = 0


class PrivateCopies:
    """Idle copies use the room that the cache has free, as `free_bytes` tells it."""

    def __init__(self, scratch: Path, free_bytes: Callable[[], int]) -> None:
        self._names = (f"{scratch}/idle-{n}" for n in itertools.count())
        self._free_bytes = free_bytes
        self._inotify = -1  # a user has few of these, so it is made only when needed
        self._idle: dict[str, list[PrivateCopy]] = {}  # by original, the longest idle first
        self._reviewing: asyncio.Task[None] | None = None
        self._has_warned = False

    async def reuse(self, cached: Source, path: str) -> PrivateCopy | None:
        """Move a sound idle copy of the cached file to `path`. Return None if there is none."""
        while idle := self._idle.get(cached.path):
            copy = idle.pop()
            if not self._move_if_untouched(copy, copy.idle_path, path):
                await in_thread(partial(_remove, [copy.idle_path]))
            elif await in_thread(partial(_is_sound, path, copy.size_bytes, cached.adler32)):
                return copy
            else:
                log.warning("a copy of %s has rotted on this worker's disk", cached.path)
        return None

    def watch(self, cached: Source, path: str) -> PrivateCopy:
        """Begin to watch a copy that has just been made and summed, and that no task has seen."""
        watch, found = self._watch(path), os.stat(path)
        return PrivateCopy(cached.path, found.st_size, watch, found.st_mtime_ns)

    def take_back(self, copy: PrivateCopy, path: str) -> None:
        """Keep the copy for another task if it lies untouched at `path`. Otherwise leave it."""
        copy.idle_path, copy.idle_since = next(self._names), time.monotonic()
        if self._move_if_untouched(copy, path, copy.idle_path):
            self._idle.setdefault(copy.original, []).append(copy)
            self._reviewing = self._reviewing or asyncio.create_task(self._review())

    def close(self) -> None:
        if self._reviewing:
            self._reviewing.cancel()
        if self._inotify >= 0:
            os.close(self._inotify)
            self._inotify = -1

    def _watch(self, path: str) -> int:
        """Return the number of the file's watch. A watch that has ended never has it again."""
        if self._inotify < 0:
            self._inotify = _libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        watch: int = self._inotify
        if watch >= 0:
            watch = _libc.inotify_add_watch(self._inotify, os.fsencode(path), UNTIL_TOUCHED)
        if watch < 0 and not self._has_warned:
            self._has_warned, cause = True, os.strerror(ctypes.get_errno())
            log.warning("tasks copy their shared inputs while inotify refuses: %s", cause)
        return watch

    def _move_if_untouched(self, copy: PrivateCopy, path: str, to: str) -> bool:
        try:
            file = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
            try:
                # An open by another process would send SIGIO, which kills. SIGURG does nothing.
                fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                found = os.fstat(file)
            finally:
                os.close(file)
            is_same = (found.st_size, found.st_mtime_ns) == (copy.size_bytes, copy.written_ns)
            if is_untouched := is_same and 0 <= copy.watch == self._watch(path):
                os.rename(path, to)
        except OSError:
            return False
        return is_untouched

    async def _review(self) -> None:
        """Remove the copies that have been idle for long, or that the cache has no room for."""
        while self._idle:
            await asyncio.sleep(REVIEW_S)
            with contextlib.suppress(BlockingIOError):
                while os.read(self._inotify, 1 << 16):  # the watches' numbers tell all we need
                    pass
            idle = [copy for alike in self._idle.values() for copy in alike]
            room_bytes, self._idle, surplus = self._free_bytes(), {}, []
            for copy in sorted(idle, key=lambda copy: -copy.idle_since):
                if copy.size_bytes <= room_bytes and time.monotonic() < copy.idle_since + IDLE_S:
                    room_bytes -= copy.size_bytes
                    self._idle.setdefault(copy.original, []).insert(0, copy)
                else:
                    surplus.append(copy.idle_path)
            if surplus:
                await in_thread(partial(_remove, surplus))
        self._reviewing = None


def _is_sound(path: str, size_bytes: int, adler32: int | None) -> bool:
    with contextlib.suppress(OSError), FileIO(path) as file:
        return os.fstat(file.fileno()).st_size == size_bytes and has_sum(file, adler32)
    return False


def _remove(paths: list[str]) -> None:
    for path in paths:
        with contextlib.suppress(OSError):
            os.unlink(path)
