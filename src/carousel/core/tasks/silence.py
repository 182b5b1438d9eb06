"""Workers that have stopped answering, or cannot reach the storage nodes, long before they expire.

Such a worker gets no more tasks, and its late attempts get duplicates, however many that takes.
If it wakes, its results may still win. Only an attempt that keeps its task from running elsewhere
is stopped in the end. A lease is left alone.
"""

import math
from collections.abc import Callable
from functools import cache

from carousel.core.context import Context
from carousel.core.peers.presence import UP
from carousel.core.tasks.attempts import MAX_GROWTHS, NOT_STARTED, Run, TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.workforce import Workforce
from carousel.locality import prefetch
from carousel.protocol.worker import Assign

QUIET_FRACTION = 1 / 4  # of the patience: a worker that has said nothing for so long is polled
# In one round. More would stall the leader just when many workers are trying to reach it.
MAX_DUPLICATES = 10_000


def review(context: Context, queues: TaskQueues, workforce: Workforce, patience_s: float) -> None:
    """`patience_s` is how long an answer may take."""
    now, allowance, is_served = context.now, MAX_DUPLICATES, cache(workforce.serves)
    quiet_s = max(QUIET_FRACTION * patience_s, workforce.crowds * context.durations.crowd_poll_s)
    for worker in (worker for pool in workforce.pools.values() for worker in pool.workers.values()):
        presence = worker.presence
        if worker.polled_at > worker.heard_at:
            context.presences.set_silent(presence, now - worker.polled_at > patience_s, now)
        elif worker.load and now - worker.heard_at > quiet_s:
            worker.polled_at = now
            if presence.peer is not None:
                context.send_eager(presence.peer, Assign([]))
        stuck = presence.silent or presence.cut_off or presence.cannot_store
        if stuck and presence.state is not UP and allowance > 0 and not worker.on_its_way(now):
            prefetch.objects(runs := list(worker.runs.values()))
            runs = [run for run in runs if _may_run_elsewhere(run, is_served, now)]
            allowance -= _duplicate_late(context, queues, runs)
            if presence.answers:
                due = [run for run in runs if _is_in_the_way(context, run) and is_served(run.queue)]
                context.presences.check(presence, bool(due), now)
                if now >= presence.checked_at + context.durations.check_s:
                    workforce.cancel(due)


def _may_run_elsewhere(run: Run, is_served: Callable[[TaskQueue], bool], now: float) -> bool:
    """All workers may be unable to store, and would then only run each other's tasks again."""
    queue = run.queue
    if queue.external or run not in queue.runs.get(run.task, ()):
        return False
    is_replaceable = not run.worker.presence.cannot_store or is_served(queue)
    run.replaceable_since = min(run.replaceable_since, now) if is_replaceable else math.inf
    return is_replaceable


def _duplicate_late(context: Context, queues: TaskQueues, runs: list[Run]) -> int:
    count = 0
    for run in runs:
        queue, task = run.queue, run.task
        if task in queue.overdue or queue.runs[task] != (run,):
            continue
        if _is_late(run, context.now) or _has_waited(context, run):
            queue.overdue.add(task)
            queues.requeue(queue, task)
            count += 1
    return count


def _is_late(run: Run, now: float) -> bool:
    """After a fault that all workers had, the last to recover are given more time than this."""
    presence = run.worker.presence
    if not (presence.silent or presence.cut_off) or run.replaceable_since > presence.since:
        return False
    return run.started == NOT_STARTED or now - run.started > (run.queue.times.typical_s or math.inf)


def _is_in_the_way(context: Context, run: Run) -> bool:
    """Say whether the attempt has long kept a part of `max_running`, or has lost its duplicate.

    A task's own transfers may be what cuts its worker off, so each try has twice the time.
    """
    queue, task = run.queue, run.task
    if not _has_waited(context, run, 2 ** min(queue.tries.get(task, 0), MAX_GROWTHS)):
        return False
    has_duplicate = queue.place_at[task] or any(
        it.worker.presence.state is UP for it in queue.runs[task]
    )
    return queue.campaign.may_run and (queue.load >= queue.max_running or not has_duplicate)


def _has_waited(context: Context, run: Run, times: int = 1) -> bool:
    """Say whether its worker has been stuck for the grace, and for as long as it had run before."""
    since = run.worker.presence.since
    ran_s = 0 if run.started == NOT_STARTED else since - run.started
    waited_s = context.now - max(since, run.replaceable_since)
    return waited_s >= times * max(ran_s, context.durations.worker_grace_s)
