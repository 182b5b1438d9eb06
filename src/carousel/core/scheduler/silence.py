"""Workers that have stopped answering, long before their lease and their grace are over.

Such a worker gets no more tasks, and its late attempts get duplicates, however many that takes.
Nothing is taken from it: if it wakes, its results may still win.
"""

import math

from carousel.core.context import Context
from carousel.core.scheduler.lanes import Lanes
from carousel.core.scheduler.workforce import NOT_STARTED, Worker, Workforce
from carousel.protocol.worker import Assign

QUIET_SHARE = 1 / 4  # of the patience: a worker that has said nothing for so long is polled


def review(context: Context, lanes: Lanes, workforce: Workforce, patience_s: float) -> None:
    """`patience_s` is how long an answer may take."""
    now, unanswered = context.now, []
    everyone = (worker for pool in workforce.pools.values() for worker in pool.workers.values())
    workers = [worker for worker in everyone if worker.answers_polls]
    for worker in workers:
        if worker.polled_at > worker.heard_at:
            if now - worker.polled_at > patience_s:
                unanswered.append(worker)
        elif worker.load and now - worker.heard_at > QUIET_SHARE * patience_s:
            worker.polled_at = now
            if worker.peer is not None:
                context.send_eager(worker.peer, Assign([]))
    if 2 * len(unanswered) > len(workers):  # more likely, it is the leader that is behind
        return
    for worker in unanswered:
        if not worker.silent:
            worker.silent = True
            workforce.review(worker)
        if not worker.on_its_way(now):
            _duplicate_late(now, lanes, worker)


def _duplicate_late(now: float, lanes: Lanes, worker: Worker) -> None:
    for run in worker.runs.values():
        lane, task = run.lane, run.task
        late = run.started == NOT_STARTED or now - run.started > (lane.times.typical_s or math.inf)
        if late and lane.runs.get(task) == (run,) and task not in lane.overdue:
            lane.overdue.add(task)
            lanes.requeue(lane, task)
