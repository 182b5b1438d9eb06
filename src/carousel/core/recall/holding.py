"""Holds the tasks that need a file which tape does not give, and frees them once it does."""

from collections import deque

import numpy as np

from carousel.core.catalog.records import Cause, TaskFlag, TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Ints
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues

MAX_TASKS_HELD = 2**19  # in one step: a shared input may have millions of readers
MAX_REASONS = 100  # in one step, each with its own records; further files share one


class Holding:
    def __init__(self, context: Context, queues: TaskQueues) -> None:
        self._context, self._queues = context, queues
        self._due: deque[tuple[TaskQueue, Ints, str]] = deque()  # tasks that are yet to be held

    @property
    def busy(self) -> bool:
        return bool(self._due)

    def add(self, groups: list[tuple[list[int], str]]) -> None:
        """Queue the open tasks that read these files. Each group of files has its reason."""
        if len(groups) > MAX_REASONS:
            rest = groups[MAX_REASONS - 1 :]
            files = [file for its, _ in rest for file in its]
            why = f"{len(files):,} files cannot be read, such as this: {rest[0][1]}"
            groups = [*groups[: MAX_REASONS - 1], (files, why)]
        for files, why in reversed(groups):
            readers = self._queues.open_readers(np.array(files, np.int32))
            self._due += [(queue, tasks, why) for queue, tasks in readers]

    def hold_some(self) -> bool:
        """Hold as many of the queued tasks as one step allows, and say whether any were open."""
        allowance, changed = MAX_TASKS_HELD, False
        while self._due and allowance:
            queue, tasks, why = self._due.popleft()
            if len(tasks) > allowance:
                self._due.append((queue, tasks[allowance:], why))
                tasks = tasks[:allowance]
            allowance -= len(tasks)
            if queue.live and len(tasks := tasks[queue.campaign.state[tasks] == TaskState.OPEN]):
                self._hold(queue, tasks, why)
                changed = True
        if self._due:
            self._context.wake(self._context.now)
        return changed

    def free(self, lacking: Ints) -> None:
        """Open every task that is held for an input, unless it reads one of these files."""
        for queue in list(self._queues.troubled.values()):
            campaign = queue.campaign
            if not (campaign.reads_tape and campaign.facts.counts[TaskState.UNREADABLE]):
                continue
            tasks = np.flatnonzero(campaign.state == int(TaskState.UNREADABLE)).astype(np.int32)
            if not len(tasks := tasks[~campaign.follows(tasks)]):
                continue
            counts = campaign.tasks.offsets[tasks + 1] - campaign.tasks.offsets[tasks]
            lacks = np.isin(campaign.tasks.inputs_of(tasks), lacking)
            if len(tasks := tasks[~np.logical_or.reduceat(lacks, np.cumsum(counts) - counts)]):
                reason = "their inputs are read again"
                self._context.set_tasks(queue.id, tasks, TaskState.OPEN, reason, Cause.READABLE)
                self._context.wake(self._context.now)

    def _hold(self, queue: TaskQueue, tasks: Ints, why: str) -> None:
        """A task is deferred only once, since nothing would follow a second later sweep."""
        self._context.set_tasks(queue.id, tasks, TaskState.UNREADABLE, why)
        if queue.campaign.spec.out_of_retries == "defer":
            first_time = (queue.campaign.flags[tasks] & np.uint8(TaskFlag.WAS_DEFERRED)) == 0
            if first_time.any():
                self._context.set_tasks(queue.id, tasks[first_time], TaskState.DEFERRED, why)
