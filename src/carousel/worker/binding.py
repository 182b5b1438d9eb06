"""Keeps a very short command on its runner's core.

The two take turns a dozen times. Left alone, the kernel wakes another core for each turn, which
has nothing in its caches. journal/small-files.md has the gain.
"""

import contextlib
import ctypes
import os

from carousel.worker import proc

MOST_ROUNDS = 10

_libc = ctypes.CDLL(None)


class Binding:
    """Making one binds this process, all that it starts, and `others` to the present core."""

    def __init__(self, others: list[int]) -> None:
        self._cores, self._core = os.sched_getaffinity(0), {_libc.sched_getcpu()}
        self._bound = [0, *others]
        for pid in self._bound:
            _change(pid, self._cores, self._core)

    def end(self) -> None:
        """Give the cores back, once all that was started has ended."""
        for pid in self._bound:
            _change(pid, self._core, self._cores)

    def end_early(self) -> None:
        """Give the cores back to every thread below this process. More may be born meanwhile."""
        for _ in range(MOST_ROUNDS):
            if not [x for x in _threads() if _change(x, self._core, self._cores)]:
                return


def _change(thread: int, before: set[int], after: set[int]) -> bool:
    """Leave alone a thread whose cores somebody else has chosen. Return whether it has changed."""
    try:
        if os.sched_getaffinity(thread) != before:
            return False
        os.sched_setaffinity(thread, after)
    except OSError:
        return False
    return True


def _threads() -> list[int]:
    found: list[int] = []
    for pid in proc.family_of(os.getpid()):
        with contextlib.suppress(OSError):
            found += map(int, os.listdir(f"/proc/{pid}/task"))
    return found
