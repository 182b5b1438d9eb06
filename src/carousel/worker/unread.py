"""Finds the inputs that a command was given by name, and never opened.

It would commit as if it had read them. One that opens none of them works on names or sizes alone,
or reads on another machine, and passes.
"""

import contextlib
import ctypes
import functools
import os
import struct
from collections.abc import Callable, Iterator, Sequence

IN_ATTRIB, IN_OPEN, IN_MOVE_SELF, IN_ONESHOT = 4, 0x20, 0x800, 1 << 31
USED = IN_OPEN | IN_MOVE_SELF | IN_ATTRIB  # the last two show a move and a further link
EVENT, OVERFLOW = struct.Struct("iI8x"), -1  # the watch and what happened; the watch of lost events

_libc = ctypes.CDLL(None)
_libc.inotify_add_watch.argtypes = [ctypes.c_int, ctypes.c_char_p, ctypes.c_uint32]


@functools.cache
def _inotify() -> int:
    """A user has few of these. With none to be had, no file gets a watch."""
    return int(_libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC))


@contextlib.contextmanager
def watching(paths: Sequence[str]) -> Iterator[Callable[[], list[str]]]:
    """Gives a call that names those of the files that have been passed over since."""
    if len(paths) < 2:
        yield list
        return
    add = functools.partial(_libc.inotify_add_watch, _inotify())
    watches = {path: at for path in paths if (at := add(os.fsencode(path), USED | IN_ONESHOT)) >= 0}

    def passed_over() -> list[str]:
        ended = set(_ended_watches()) if watches else set()
        left = [path for path, watch in watches.items() if watch not in ended]
        return left if len(left) < len(watches) and OVERFLOW not in ended else []

    try:
        yield passed_over
    finally:
        for watch in watches.values():
            _libc.inotify_rm_watch(_inotify(), watch)


def _ended_watches() -> Iterator[int]:
    with contextlib.suppress(BlockingIOError):
        while True:
            yield from (watch for watch, _ in EVENT.iter_unpack(os.read(_inotify(), 1 << 16)))
