"""How often a busy leader steps its core.

A step, and the append and the frames that follow it, cost about the same for one commit as for
hundreds. A leader that stepped whenever it had news would fill its core at any rate. So the busier
its loop is, the longer news gathers. A leader with time to spare does not wait at all.

An append needs the loop about five times, and each time would wait behind one of those large steps.
So they give way to it, but for one period at most, since a slow log must not stop dispatch.
"""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

# Between these shares of a core, the period of the steps grows from nothing to its longest.
IDLE_FRACTION, BUSY_FRACTION = 0.4, 0.6
LONGEST_PERIOD_S = 0.04
WINDOW_S = 0.25  # over which the share is measured
LATE_APPEND_S = 0.1
STALE_S = 1  # a leader that has not stepped for this long is idle, or has been deposed
# Beside a busy loop, a thread works for a turn, and has this share of the time.
THREAD_TURN_S, THREAD_FRACTION = 0.002, 1 / 30
LONGEST_REST_S = 0.1  # before it looks whether the loop is still busy


class Pacer:
    def __init__(self, now: float, cpu_s: Callable[[], float] = time.thread_time) -> None:
        self._cpu_s = cpu_s
        self._window = now, cpu_s()  # when it began, and the loop's CPU time then
        self._period_s, self._hurried = 0.0, False
        self._stepped_at = now
        self._appending_since: float | None = None

    def busy(self, now: float) -> bool:
        """A late append counts too, since a leader that is short of processors uses little CPU."""
        pressed = self._period_s > 0 or self.append_is_late(now)
        return self._hurried or (pressed and now < self._stepped_at + STALE_S)

    @contextmanager
    def hurrying(self) -> Iterator[None]:
        """Count as busy meanwhile, since somebody waits for what the loop is working out."""
        self._hurried = True
        try:
            yield
        finally:
            self._hurried = False

    def appending(self, now: float) -> None:
        self._appending_since = now

    def appended(self) -> None:
        self._appending_since = None

    @property
    def is_appending(self) -> bool:
        return self._appending_since is not None

    def append_is_late(self, now: float) -> bool:
        return self._appending_since is not None and now > self._appending_since + LATE_APPEND_S

    def gives_way(self, now: float) -> bool:
        """Whether a step that is due should wait for the append in flight."""
        since = self._appending_since
        return since is not None and now < since + self._period_s

    def stepping(self, now: float) -> None:
        self._stepped_at = now
        began, before_s = self._window
        if now - began >= WINDOW_S:
            self._window = now, self._cpu_s()
            share = (self._window[1] - before_s) / (now - began)
            load = min(max((share - IDLE_FRACTION) / (BUSY_FRACTION - IDLE_FRACTION), 0), 1)
            # Halving damps the swing between a long period and the idle loop that it makes.
            self._period_s = (self._period_s + load * LONGEST_PERIOD_S) / 2 if load else 0

    def wait_s(self, now: float) -> float:
        """Until the next step may begin."""
        return max(self._stepped_at + self._period_s - now, 0)


class Rests:
    """A thread calls it often, to leave the interpreter lock to a busy loop.

    A thread that runs Python flat out takes most of the loop's time. A leader with little slack
    then needs ten seconds to work off the backlog of one.
    """

    def __init__(
        self,
        busy: Callable[[], bool],
        cpu_s: Callable[[], float] = time.thread_time,
        sleep: Callable[[float], None] = time.sleep,
    ) -> None:
        self._busy, self._cpu_s, self._sleep = busy, cpu_s, sleep
        self._rested_at: float | None = None  # by the thread's own clock

    def __call__(self) -> None:
        now = self._cpu_s()
        if self._rested_at is None:
            self._rested_at = now
        elif now - self._rested_at >= THREAD_TURN_S:
            owed_s = (now - self._rested_at) * (1 / THREAD_FRACTION - 1)
            while owed_s > 0 and self._busy():
                self._sleep(min(owed_s, LONGEST_REST_S))
                owed_s -= LONGEST_REST_S
            self._rested_at = self._cpu_s()
