"""Counts the slots that each pool could use, for whoever submits pilots."""

import math
from collections import Counter, defaultdict
from functools import cache, partial

from carousel.core.blocks.look import Observed
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.context import Context
from carousel.core.recall.report import Cause
from carousel.core.tasks.attempts import Pool, StartLimit, TaskQueue, Worker
from carousel.core.views.groups import CAMPAIGNS_PER_COUNT_S
from carousel.protocol.worker import Resources

CAMPAIGNS_PER_CALL = 500
LEAST_WORK_S = 60  # a campaign wants no more slots than it could keep busy for so long


class WantedSlots:
    def __init__(self, context: Context, of: Observed) -> None:
        self._context, self._of = context, of
        self._slots: dict[str, int] = {}
        self._due: list[TaskQueue] = []  # in the count that is under way
        self._waiting = Counter[tuple[frozenset[str], Resources]]()
        self._until = context.now

    def by_pool(self, claimed: dict[int, int], staged: dict[int, int]) -> dict[str, int]:
        """Return the counts. The arguments have each campaign's bytes in the buffer.

        A crowd is counted over several calls, which meanwhile return the last count.
        """
        now, pools = self._context.now, self._of.workforce.pools
        if not self._due:
            if now < self._until:
                return self._slots
            self._due, self._waiting = list(self._counted(claimed).values()), Counter()
            self._until = now + len(self._due) // CAMPAIGNS_PER_COUNT_S
        for queue in self._due[-CAMPAIGNS_PER_CALL:]:
            coming_bytes = claimed.get(queue.id, 0) - staged.get(queue.id, 0)
            self._waiting[queue.pools, queue.needs] += self._waiting_tasks(queue, coming_bytes)
        del self._due[-CAMPAIGNS_PER_CALL:]
        if not self._due:
            waiting = defaultdict[str, Counter[Resources]](Counter)
            for (names, needs), count in self._waiting.items():
                for name in names:
                    waiting[name][needs] += count
            self._slots = {name: _wanted(pool, waiting[name]) for name, pool in pools.items()}
        return self._slots

    def _counted(self, claimed: dict[int, int]) -> dict[int, TaskQueue]:
        """Give the campaigns that may want slots. `running` lacks requests that only await tape."""
        queues = self._of.queues
        idle = {n: it for n, it in queues.on_tape.items() if n in claimed or not it.slots}
        return idle | queues.running

    def _waiting_tasks(self, queue: TaskQueue, coming_bytes: int) -> int:
        """Count the tasks that would start if they had slots, now or when their files arrive."""
        gate, unstarted = self._of.dispatcher.gate, queue.open_tasks - len(queue.runs)
        closed_by = gate.closed_by(queue)
        if StartLimit.NODES in closed_by or StartLimit.GROUP in closed_by:
            return 0
        returns = _returns_with_a_worker(queue) and not (queue.live and unstarted)
        if returns or self._starts_with_a_worker(queue):
            return 1
        if StartLimit.PHASE in closed_by:
            return 0
        tasks = gate.startable(queue)
        if coming_bytes and not queue.only_probed:
            tasks += math.ceil(coming_bytes / max(queue.task_bytes, 1))
        if run_s := queue.mean_run_s():
            tasks = min(tasks, math.ceil(unstarted * run_s / LEAST_WORK_S))
        if not queue.slots:  # little is read for it, and nothing is probed, until it has a worker
            tasks = max(tasks, 1)
        return max(min(tasks, unstarted, queue.max_running - queue.load), 0)

    def _starts_with_a_worker(self, queue: TaskQueue) -> bool:
        """Say whether the campaign is queued for room that goes only to one with a worker."""
        of, facts = self._of, queue.campaign.facts
        if facts.phase != Phase.QUEUED or queue.slots or facts.paused:
            return False
        obstacles = of.recall.obstacles(queue) if of.recall.is_queued(queue) else ()
        if not obstacles or obstacles[0].total or obstacles[0].cause is Cause.LIBRARY:
            return False
        sick = (it for it in of.queues.running.values() if it.standing or it.stuck)
        may_yield = (of.yielding.left_s(it) is not None for it in sick)
        return obstacles[0].cause is not Cause.TURN or any(may_yield)


def _returns_with_a_worker(queue: TaskQueue) -> bool:
    """Say whether the campaign has given up claims, and needs a worker to get them back."""
    facts = queue.campaign.facts
    if queue.slots or facts.paused:
        return False
    if queue.live and facts.counts[TaskState.DEFERRED]:
        return not (facts.swept or queue.campaign.on_trial) or bool(queue.campaign.retried().any())
    return facts.phase == Phase.ASIDE


def _wanted(pool: Pool, waiting: Counter[Resources]) -> int:
    workers = [worker for worker in pool.workers.values() if worker.peer is not None]
    kinds = {(worker.slots, worker.resources): worker for worker in workers}
    width = cache(partial(_slots_per_task, list(kinds.values())))
    more = sum([n * width(needs) for needs, n in waiting.items()])
    # The free slots of a worker that is draining or cut off must not pass for room.
    taken = [max(_slots_taken(it), it.slots * bool(more and not it.usable)) for it in workers]
    return math.ceil(round(more + sum(taken), 6))


def _slots_per_task(kinds: list[Worker], needs: Resources) -> float:
    """Say how many slots such a task keeps from others, or 0 if it fits none of these workers."""
    if not kinds:
        return max(needs.cores, 1)
    return min((it.slots / tasks for it in kinds if (tasks := it.fitting(needs))), default=0)


def _slots_taken(worker: Worker) -> float:
    return max(worker.load, worker.slots * worker.fullness) if any(worker.taken) else worker.load
