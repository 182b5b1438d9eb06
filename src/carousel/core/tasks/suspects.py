"""Keeps apart the tasks under which workers have died, so that only a culprit goes on dying.

Nothing shows which of a dead worker's tasks killed it. So a task that has lost two workers never
starts on a worker that has another such task, and waits if there is no other.
"""

from carousel.core.context import Context
from carousel.core.peers.presence import UP
from carousel.core.tasks.attempts import NOT_STARTED, TaskQueue, Worker
from carousel.core.tasks.queues import TaskQueues

SUSPECT_DEATHS = 2  # one may be chance
WAIT_RUN_FRACTION = 1 / 16  # of the typical run time, before it is offered to a worker again


def set_aside(
    context: Context, queues: TaskQueues, queue: TaskQueue, task: int, worker: Worker
) -> bool:
    """Have the task wait if it is a suspect, and the worker has another. Say whether it waits."""
    others = (run for run in worker.runs.values() if run.in_slot)
    if not (_is_suspect(queue, task) and any(_is_suspect(x.queue, x.task) for x in others)):
        return False
    wait_s = max(WAIT_RUN_FRACTION * (queue.times.typical_s or 0), context.durations.least_run_s)
    if queues.rest(queue, task, until := context.now + wait_s):
        context.timers.set(until, _wake, queues, queue, task, until, worker.host.name)
    return True


def _is_suspect(queue: TaskQueue, task: int) -> bool:
    """A silent worker counts as dead, since its tasks get duplicates long before it expires."""
    runs = (run for run in queue.runs.get(task, ()) if run.started != NOT_STARTED)
    silent = sum(run.worker.presence.state is not UP for run in runs)
    return queue.deaths.get(task, 0) + silent >= SUSPECT_DEATHS


def _wake(queues: TaskQueues, queue: TaskQueue, task: int, until: float, avoid: str) -> None:
    if (rest := queue.resting.get(task)) and rest.until == until:
        queues.wake(queue, task, avoid)
