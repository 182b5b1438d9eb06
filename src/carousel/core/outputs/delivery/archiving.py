"""Remembers which of a campaign's outputs wait at the destination to be put on tape.

They are still owed, so nothing of this is durable. It only keeps sweeps from asking too often.
"""

from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.outputs.delivery.owed import owed
from carousel.core.outputs.replicas.needs import Tasks, pages

ASKED_PER_S = 20  # outputs, on average and at most
_RESTING, _DUE = 1, 2


class Archiving:
    def __init__(self, context: Context, campaign: Campaign, sweep: Callable[[], None]) -> None:
        self._context, self._campaign, self._sweep = context, campaign, sweep
        self._states: NDArray[np.uint8] = np.zeros(0, np.uint8)  # by task, once any has waited
        self._resting = self._rounds = 0
        self._since = 0.0  # when the first of those that rest was heard of
        self._heard_at: NDArray[np.float64] = np.zeros(0)  # by task: when it first had to wait
        self._oldest: int | None = None  # the task that had waited longest, when last looked for
        self._oldest_at = context.now  # none has waited since before this

    def add(self, task: int) -> None:
        """Note that the site has just said that this output is not on tape."""
        context = self._context
        if not self._resting:
            self._since = context.now
            pause_s = context.durations.delivery_archive.after(self._rounds)
            context.timers.set(context.now + pause_s, self._end_rest)
        if not self._all()[task]:
            self._heard_at = extended(self._heard_at, len(self._states))
            self._heard_at[task] = context.now
        self._states[task] = _RESTING
        self._resting += 1

    def overdue(self) -> tuple[int, float] | None:
        """Give the task that has waited longest, and for how long, if that is too long."""
        now, limit_s = self._context.now, self._context.durations.unarchived_s
        if now - self._oldest_at < limit_s or not len(self._states):
            return None
        if self._oldest is None or not self._waits(self._oldest):
            self._oldest_at, self._oldest = min(self._oldest_by_page(), default=(now, None))
        if self._oldest is None or now - self._oldest_at < limit_s:
            return None
        return self._oldest, now - self._oldest_at

    def _oldest_by_page(self) -> Iterator[tuple[float, int]]:
        for page in pages(self._campaign):
            waiting = (self._all()[page] > 0) & owed(self._campaign, page)
            if len(tasks := np.flatnonzero(waiting) + page.start):
                task = int(tasks[self._heard_at[tasks].argmin()])
                yield float(self._heard_at[task]), task

    def _waits(self, task: int) -> bool:
        return bool(owed(self._campaign, slice(task, task + 1))[0])

    def due(self, tasks: Tasks) -> Tasks:
        """Leave out those that it is too early to ask about."""
        return tasks[self._all()[tasks] != _RESTING] if self._resting else tasks

    def count(self) -> int:
        if not len(self._states):
            return 0
        campaign, states = self._campaign, self._all()
        return sum(int(np.count_nonzero(states[it][owed(campaign, it)])) for it in pages(campaign))

    def _all(self) -> NDArray[np.uint8]:
        self._states = extended(self._states, self._campaign.tasks.count)
        return self._states

    def _end_rest(self) -> None:
        if (until := self._since + self._resting / ASKED_PER_S) > self._context.now:
            self._context.timers.set(until, self._end_rest)
            return
        self._states[self._states == _RESTING] = _DUE
        self._resting, self._rounds = 0, self._rounds + 1
        self._sweep()
