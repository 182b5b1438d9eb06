"""How often a busy leader steps its core.

A step, and the append and the frames that follow it, cost about the same for one commit as for
hundreds. A leader that stepped whenever it had news would fill its core at any rate. So the busier
its loop is, the longer news gathers. A leader with time to spare does not wait at all.

An append needs the loop about five times, and each time would wait behind one of those large steps.
So they give way to it, but only for one period or twice the last step's time, since a slow log must
not stop dispatch. Each long step gives way anew: an append that had to wait behind dozens of them
would hold up every commit.
"""

import time
from collections.abc import Callable

# Between these shares of a core, the period of the steps grows from nothing to its longest.
IDLE_FRACTION, BUSY_FRACTION = 0.4, 0.6
LONGEST_PERIOD_S = 0.04
WINDOW_S = 0.25  # over which the share is measured
LONGEST_GIVE_WAY_S = 0.25
LATE_APPEND_S = 0.1


class Pacer:
    def __init__(self, now: float, cpu_s: Callable[[], float] = time.thread_time) -> None:
        self._cpu_s = cpu_s
        self._window = now, cpu_s()  # when it began, and the loop's CPU time then
        self._period_s = 0.0
        self._stepped_at, self._step_s = now, 0.0
        self._appending_since: float | None = None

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
        since, after_step_s = self._appending_since, min(2 * self._step_s, LONGEST_GIVE_WAY_S)
        if since is not None and self._step_s > LATE_APPEND_S:
            since = max(since, self._stepped_at + self._step_s)
        return since is not None and now < since + max(self._period_s, after_step_s)

    def stepped(self, now: float) -> None:
        self._step_s = now - self._stepped_at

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
