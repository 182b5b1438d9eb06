"""How fast each campaign has really been committing.

A replay gives a campaign the drives that its weight earns. Beside tasks with several inputs it may
get far fewer, since half-read tasks go first, and only its past shows that.
"""

import math
from dataclasses import dataclass

import numpy as np

from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.parts import Parts
from carousel.core.tasks.attempts import TaskQueue

LEAST_RUNS = 16  # run times: a pace that is taken over fewer says more of chance than of the future
MARK_FRACTION = 1 / 64  # of the time for which a campaign has been watched: between two marks


@dataclass(slots=True)
class _Marks:
    basis: tuple[int, int]  # the priority and the drives with which they were taken
    times: list[float]
    committed: list[int]


class Paces:
    def __init__(self, context: Context, parts: Parts) -> None:
        self._context, self._of = context, parts
        self._marks: dict[int, _Marks] = {}  # by campaign

    def observe(self) -> None:
        """Mark each campaign's commits. A stall or an outage has everything forgotten."""
        of, now, before, self._marks = self._of, self._context.now, self._marks, {}
        progress, held_up = of.admission.progress, of.admission.budgets.held_up
        if not (progress and progress.plan.starts) or any(x.obstacles.outage for x in of.libraries):
            return
        for queue in of.queues.swept.values():
            if queue.stalled or queue.id in held_up or not (done := _committed(queue)):
                continue
            basis, marks = (queue.campaign.facts.priority, of.drives), before.get(queue.id)
            if not marks or marks.basis != basis:
                marks = _Marks(basis, [now], [done])
            elif now - marks.times[-1] > MARK_FRACTION * (now - marks.times[0]):
                marks.times.append(now)
                marks.committed.append(done)
            self._marks[queue.id] = marks

    def left_s(self, queue: TaskQueue, window_s: float) -> float:
        """Return how long its open tasks take at the pace of the last so long, or 0 if unknown."""
        now, marks = self._context.now, self._marks.get(queue.id)
        least_s = LEAST_RUNS * (queue.mean_run_s() or math.inf)
        if not marks or now - marks.times[0] < least_s:
            return 0
        since = max(now - max(window_s, least_s), marks.times[0])
        done = _committed(queue) - float(np.interp(since, marks.times, marks.committed))
        return queue.open_tasks * (now - since) / done if done > 0 else math.inf


def _committed(queue: TaskQueue) -> int:
    return sum(queue.campaign.facts.counts[TaskState.COMMITTED :])
