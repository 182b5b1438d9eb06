"""A pool of threads for a process that may reach its limit (`ulimit -u`, or systemd's TasksMax).

The standard pool then raises an error, but has queued the work and does it later, when its caller
has closed what it works on. journal/bugs/limit-of-threads.md has what that did.
"""

import functools
import logging
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import ParamSpec, Self, TypeVar

log = logging.getLogger(__name__)

P = ParamSpec("P")
T = TypeVar("T")


class _NeverIdle(threading.Semaphore):
    """Replaces the standard pool's count of idle threads, which each shortage leaves too high."""

    def release(self, n: int = 1) -> None:
        """Count nothing."""


class Threads(ThreadPoolExecutor):
    """If no thread can be started, work waits for those that it has. If it has none, `submit`
    raises RuntimeError, and the work is never done.
    """

    def __init__(self, max_workers: int | None = None, thread_name_prefix: str = "") -> None:
        super().__init__(max_workers, thread_name_prefix)
        self._idle_semaphore = _NeverIdle(0)
        self._unfinished: deque[None] = deque()  # one for each work: any thread may change it

    def submit(self, fn: Callable[P, T], /, *args: P.args, **kwargs: P.kwargs) -> Future[T]:
        work, unfinished = super().submit(fn, *args, **kwargs), self._unfinished
        work.add_done_callback(lambda _: unfinished.pop())  # which must not keep the pool alive
        return work

    def started(self) -> Self:
        """Start its first thread now, so that it never has to refuse work."""
        self.submit(lambda: None)
        return self

    def _adjust_thread_count(self) -> None:
        lacking = min(len(self._unfinished) + 1, self._max_workers) - len(self._threads)
        try:
            for _ in range(lacking):
                super()._adjust_thread_count()
        except RuntimeError:
            _warn_once()
            if not self._threads:
                self._work_queue.get_nowait()
                raise
        self._unfinished.append(None)


def is_shortage(error: Exception) -> bool:
    """Say whether a thread could not be started. Python has no class for that error."""
    return isinstance(error, RuntimeError) and str(error) == "can't start new thread"


@functools.cache
def _warn_once() -> None:
    log.warning("no more threads can be started, so work waits: raise `ulimit -u` or TasksMax")
