"""The further tasks of open campaigns, between the start of a plan and its end.

A campaign's list grows only together with a plan that was proven over the longer list. The fixed
orders of the guard depend on the whole list, so any leader then finds the same certificate.
"""

from collections.abc import Callable

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.plan.proposals import Proposal
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import Readers


class Additions:
    def __init__(self, context: Context, queues: TaskQueues, joining: list[Campaign]) -> None:
        self._context, self._queues, self._size = context, queues, context.catalog.files.size
        self._lists = {
            campaign.id: (campaign.facts.waiting_blob, campaign.waiting)
            for campaign in joining
            if campaign.facts.waiting_blob and campaign.waiting
        }
        indexed = queues.readers.campaigns if queues.readers else []
        self._batches = {number: queues.all[number].campaign.tasks for number in indexed}
        self._readers: Readers | None = None

    def index_after(self, propose: Callable[[], Proposal]) -> Proposal:
        """Beside the loop. The new tasks must be found from their files as soon as they exist."""
        proposal = propose()
        self._lists = {n: self._lists[n] for n in proposal.joiners if n in self._lists}
        if self._lists:
            longer = {number: tasks for number, (_, tasks) in self._lists.items()}
            self._readers = Readers(self._batches | longer, self._size)
        return proposal

    def let_in(self) -> None:
        """Also for a campaign that was withdrawn meanwhile, since the plan names its tasks."""
        if self._readers is None:
            return
        context = self._context
        for number, (blob, tasks) in self._lists.items():
            queue, before = self._queues.all[number], context.catalog.campaigns[number].tasks
            context.catalog.attach(blob, tasks)
            context.record(r.TasksAdded(context.now, number, blob, context.next_id))
            queue.fit_columns()
            self._queues.offer(queue, np.arange(before.count, tasks.count, dtype=np.int32))
        self._queues.use(self._readers)
