"""A clock for judging peers, which stands still while this thread waits for a processor.

On a starved machine every answer seems late, though it may have been in the socket all along. By
this clock the observer blames nobody for that. With processors to spare it is the monotonic one.
"""

import asyncio
import math
import threading
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

from carousel.common.waits import Stopper

STATISTICS = "/proc/thread-self/schedstat"  # nanoseconds run, nanoseconds queued, and turns
FRESH_S = 0.02  # a reading is used for so long
LEAST_EXTENSION_S = 0.005
MOST_OWED_TICKS = 2  # so that a spell of starvation does not excuse what comes after it


class _Reading(threading.local):
    at = -math.inf
    queued_s = 0.0


_last = _Reading()


def now() -> float:
    """Each thread has its own."""
    return time.monotonic() - _queued_s()


def _queued_s() -> float:
    moment = time.monotonic()
    if moment > _last.at + FRESH_S:
        _last.at = moment
        # The kernel may keep no such count, or this process have no descriptor left.
        with suppress(OSError), open(STATISTICS, "rb", buffering=0) as file:
            _last.queued_s = int(file.read().split()[1]) / 1e9
    return _last.queued_s


def spent_s() -> float:
    """For how long the process has used a processor, and this thread has waited for one."""
    return time.process_time() + _queued_s()


class Ticks:
    """For a timer whose ticks measure a peer's silence: which of them count."""

    def __init__(self, tick_s: float) -> None:
        self._tick_s, self._queued_s, self._owed_s = tick_s, _queued_s(), 0.0

    def counts(self) -> bool:
        """One is left out for each tick's length that the thread has waited."""
        before, self._queued_s = self._queued_s, _queued_s()
        self._owed_s = min(self._owed_s + self._queued_s - before, MOST_OWED_TICKS * self._tick_s)
        if skipped := self._owed_s >= self._tick_s:
            self._owed_s -= self._tick_s
        return not skipped


@asynccontextmanager
async def timeout(seconds: float | None) -> AsyncIterator[None]:
    """As `asyncio.timeout`, by this clock."""
    if seconds is None:
        yield
        return
    loop, due_at, limit = asyncio.get_running_loop(), now() + seconds, Stopper()

    timer: asyncio.TimerHandle

    def look() -> None:
        nonlocal timer
        if (left_s := due_at - now()) > LEAST_EXTENSION_S:
            timer = loop.call_later(left_s, look)
        else:
            limit.stop()

    async with limit.stoppable():
        timer = loop.call_later(seconds, look)
        try:
            yield
        finally:
            timer.cancel()


async def sleep(seconds: float) -> None:
    due_at = now() + seconds
    while (left_s := due_at - now()) > LEAST_EXTENSION_S:
        await asyncio.sleep(left_s)
