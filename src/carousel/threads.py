"""A pool of threads for a process that may reach its limit (`ulimit -u`, or systemd's TasksMax).

The standard pool then raises an error, but has queued the work and does it later, when its caller
has closed what it works on. journal/bugs/limit-of-threads.md has what that did.
"""

import functools
import logging
from concurrent.futures import ThreadPoolExecutor
from typing import Self

log = logging.getLogger(__name__)


class Threads(ThreadPoolExecutor):
    """If no thread can be started, work waits for those that it has. If it has none, `submit`
    raises RuntimeError, and the work is never done.
    """

    def started(self) -> Self:
        """Start its first thread now, so that it never has to refuse work."""
        self.submit(lambda: None)
        return self

    def _adjust_thread_count(self) -> None:
        try:
            super()._adjust_thread_count()
        except RuntimeError:
            _warn_once()
            if not self._threads:
                self._work_queue.get_nowait()
                raise


def is_shortage(error: Exception) -> bool:
    """Say whether a thread could not be started. Python has no class for that error."""
    return isinstance(error, RuntimeError) and str(error) == "can't start new thread"


@functools.cache
def _warn_once() -> None:
    log.warning("no more threads can be started, so work waits: raise `ulimit -u` or TasksMax")
