"""Workers that have stopped answering, or cannot reach the storage nodes, long before they expire.

Such a worker gets no more tasks, and its late attempts get duplicates, however many that takes.
Nothing is taken from it: if it wakes, its results may still win. A lease gets no duplicate.
"""

import math

from carousel.core.context import Context
from carousel.core.peers.presence import UP
from carousel.core.tasks.attempts import NOT_STARTED, Worker
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.workforce import Workforce
from carousel.locality import prefetch
from carousel.protocol.worker import Assign

QUIET_FRACTION = 1 / 4  # of the patience: a worker that has said nothing for so long is polled
# In one round. More would stall the leader just when many workers are trying to reach it.
MAX_DUPLICATES = 10_000


def review(context: Context, queues: TaskQueues, workforce: Workforce, patience_s: float) -> None:
    """`patience_s` is how long an answer may take."""
    now, allowance = context.now, MAX_DUPLICATES
    quiet_s = max(QUIET_FRACTION * patience_s, workforce.crowds * context.durations.crowd_poll_s)
    for worker in (worker for pool in workforce.pools.values() for worker in pool.workers.values()):
        presence = worker.presence
        if worker.polled_at > worker.heard_at:
            context.presences.set_silent(presence, now - worker.polled_at > patience_s, now)
        elif worker.load and now - worker.heard_at > quiet_s:
            worker.polled_at = now
            if presence.peer is not None:
                context.send_eager(presence.peer, Assign([]))
        stuck = presence.state is not UP and (presence.silent or presence.cut_off)
        if stuck and allowance > 0 and not worker.on_its_way(now):
            allowance -= _duplicate_late(now, queues, worker)


def _duplicate_late(now: float, queues: TaskQueues, worker: Worker) -> int:
    runs, count = list(worker.runs.values()), 0
    prefetch.objects(runs)
    for run in runs:
        queue, task = run.queue, run.task
        late = run.started == NOT_STARTED or now - run.started > (queue.times.typical_s or math.inf)
        if (
            late
            and not queue.external
            and task not in queue.overdue
            and queue.runs.get(task) == (run,)
        ):
            queue.overdue.add(task)
            queues.requeue(queue, task)
            count += 1
    return count
