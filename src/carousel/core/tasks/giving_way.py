"""Attempts whose outputs have long waited for room, say behind a dead destination, give up their
slots as far as other campaigns can use those. They run again later.
"""

import math
from collections import Counter
from collections.abc import Iterable
from itertools import islice

from carousel.core.context import Context
from carousel.core.tasks.attempts import NOT_STARTED, Run, StartLimit, TaskQueue
from carousel.core.tasks.dispatch import Dispatcher
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.workforce import Workforce

LOOK_EVERY_S = 5.0
# A campaign that finds no room itself may take one slot after so many times its patience.
TRIAL_FACTOR = 20

# Under the other limits, attempts that wait on a busy worker can still use a slot.
_LASTING = {StartLimit.PHASE, StartLimit.DESTINATION, StartLimit.NODES, StartLimit.GROUP}


class GivingWay:
    def __init__(
        self, context: Context, queues: TaskQueues, workforce: Workforce, dispatcher: Dispatcher
    ) -> None:
        self._context, self._queues = context, queues
        self._workforce, self._dispatcher = workforce, dispatcher
        self._looked_at = -math.inf
        self._going: dict[TaskQueue, set[Run]] = {}
        self._tried_at: dict[TaskQueue, float] = {}  # of those that find no room

    def advance(self) -> None:
        """After dispatch."""
        self._review_going()
        context = self._context
        if not (
            queues := [queue for queue in self._queues.troubled.values() if queue.short_of_room]
        ):
            return
        for root in context.backed_up:  # it is held back until its destination has made room
            for member in root.family:
                self._queues.all[member.id].short_of_room_after = None
        if due := context.now >= self._looked_at + LOOK_EVERY_S:
            self._looked_at = context.now
        context.wake(self._looked_at + LOOK_EVERY_S)
        left = [run for queue in queues for run in self._overdue(queue)] if due else []
        going: dict[Run, None] = {}
        for other in self._queues.running.values() if left else ():
            if self._can_use_slots(other):
                runs = self._in_the_way(other, (run for run in left if run not in going))
                going |= dict.fromkeys(self._granted(other, runs))
        self.stop(list(going))

    def stop(self, runs: list[Run]) -> None:
        """Their campaigns come last until the slots have been handed on, or they could take those
        again by their priority.
        """
        for queue in dict.fromkeys(run.queue for run in runs):
            self._workforce.cancel_waiting(queue)
        for run in runs:
            self._going.setdefault(run.queue, set()).add(run)
            run.queue.comes_last = True
        self._workforce.cancel(runs)

    def _review_going(self) -> None:
        for queue, runs in list(self._going.items()):
            if not any(run.in_slot for run in runs):
                queue.comes_last = False
                del self._going[queue]

    def _can_use_slots(self, queue: TaskQueue) -> bool:
        closed_by = self._dispatcher.gate.closed_by(queue)
        return bool(queue.slots) and _LASTING.isdisjoint(closed_by)

    def _granted(self, queue: TaskQueue, runs: list[Run]) -> list[Run]:
        """Two campaigns that find no room would otherwise throw each other's work away for ever."""
        now = self._context.now
        if not queue.finds_no_room:
            self._tried_at.pop(queue, None)
            return runs
        if now < self._tried_at.setdefault(queue, now) + TRIAL_FACTOR * self._patience_s(queue):
            return []
        if runs:
            self._tried_at[queue] = now
        return runs[:1]

    def _patience_s(self, queue: TaskQueue) -> float:
        """What is only slow gets as long as it would take to run the task again."""
        return max(queue.times.typical_s or 0, self._context.durations.stall_s)

    def _overdue(self, queue: TaskQueue) -> list[Run]:
        queue.review_short_of_room()
        since = self._context.now - self._patience_s(queue)
        return [
            run
            for run in queue.short_of_room
            if run.short_of_room_since <= since and run.in_slot and run.worker.usable
        ]

    def _in_the_way(self, other: TaskQueue, overdue: Iterable[Run]) -> list[Run]:
        """A task waits for a slot in its queue, or as an attempt on a busy worker."""
        runs = (run for runs in other.runs.values() for run in runs)
        waiting = Counter(run.worker for run in runs if run.started == NOT_STARTED)
        wanted = self._dispatcher.gate.startable(other) + waiting.total()
        if not wanted:
            return []
        useful = (
            run
            for run in sorted(overdue, key=lambda run: run.worker not in waiting)
            if run.queue is not other
            and run.worker.pool.name in other.pools
            and run.worker.suits(other, self._context.now)
        )
        return list(islice(useful, wanted))
