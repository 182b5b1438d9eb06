"""Tasks on their way into the index of readers: whole campaigns, and open campaigns' further tasks.

A list of tasks with several inputs grows only together with a plan that was proven over the longer
list. The fixed orders of the guard depend on the whole list, so any leader finds the same proof.
"""

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.context import Context
from carousel.core.plan.demand import Ints
from carousel.core.tasks import readers
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues


class Additions:
    """Indexes those of `asked` that are not yet, and the further tasks of those `growing`."""

    def __init__(
        self, context: Context, queues: TaskQueues, asked: list[TaskQueue], growing: list[TaskQueue]
    ) -> None:
        self._context, self._queues, self._size = context, queues, context.catalog.files.size
        indexed = queues.readers.indexed if queues.readers else {}
        self._new = {
            q.id: q.campaign.tasks for q in asked if indexed.get(q.id, 0) < q.campaign.tasks.count
        }
        self._first = {campaign: indexed.get(campaign, 0) for campaign in self._new}
        self._longer = {
            queue.id: (blob, longer, queue.campaign.tasks.count)
            for queue in growing
            if (blob := queue.campaign.facts.waiting_blob) and (longer := queue.campaign.waiting)
        }
        self.inputs = sum([len(tasks.inputs) for tasks in self._new.values()])
        self.inputs += sum([len(t.inputs) - t.offsets.item(n) for _, t, n in self._longer.values()])
        self._runs: list[readers.Run] = []
        self._distinct: dict[int, float] = {}

    @property
    def add_tasks(self) -> bool:
        return bool(self._longer)

    def index(self, only: list[int] | None = None) -> None:
        """Do the slow part, which may be beside the loop. With `only`, no others are to grow."""
        self._longer = {c: its for c, its in self._longer.items() if only is None or c in only}
        for campaign, tasks in self._new.items():
            self._runs.append(run := readers.index(campaign, tasks, self._first[campaign]))
            if not self._first[campaign]:
                self._distinct[campaign] = _distinct_fraction(tasks, run, self._size)
        for campaign, (_, tasks, before) in self._longer.items():
            self._runs.append(readers.index(campaign, tasks, before))
            if len(tasks.inputs) > tasks.count:
                whole = readers.index(campaign, tasks)
                self._distinct[campaign] = readers.distinct_fraction(tasks, whole, self._size)
        self._runs = readers.merged(self._runs)

    def let_in(self) -> None:
        """Also for a campaign that was withdrawn meanwhile, since a plan may name its tasks."""
        context, queues = self._context, self._queues
        counts = {campaign: tasks.count for campaign, tasks in self._new.items()}
        counts |= {campaign: tasks.count for campaign, (_, tasks, _) in self._longer.items()}
        queues.index(self._runs, counts, self._distinct)
        for campaign, tasks in self._new.items():
            if queues.all[campaign].live:  # it is a step that has been redone
                rows = np.arange(self._first[campaign], tasks.count, dtype=np.int32)
                queues.offer(queues.all[campaign], rows)
        for campaign, (blob, tasks, before) in self._longer.items():
            context.catalog.attach(blob, tasks)
            context.record(r.TasksAdded(context.now, campaign, blob, context.next_id))
            queues.all[campaign].fit_columns()
            queues.offer(queues.all[campaign], np.arange(before, tasks.count, dtype=np.int32))


def _distinct_fraction(tasks: TaskBatch, run: readers.Run, size: Ints) -> float:
    """A task that runs again shares no read with its earlier run."""
    if tasks.latest is not None:
        tasks = tasks.head(len(tasks.latest))
        run = readers.index(0, tasks)
    return readers.distinct_fraction(tasks, run, size)
