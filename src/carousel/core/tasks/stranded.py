"""Which campaigns have tasks that wait for a storage node, for `why` to name it."""

from collections.abc import Callable
from itertools import islice

import numpy as np

from carousel.core.buffer.copies import Buffer, Copy, Store
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.tasks.queues import WIDE_READERS, TaskQueues
from carousel.locality import prefetch

COPIES_AT_ONCE = 1_024


def review(
    context: Context,
    buffer: Buffer,
    queues: TaskQueues,
    being_read: Callable[[Copy], bool],
) -> None:
    """Bring each queue's `awaited` up to date."""
    awaited: dict[int, list[int]] = {campaign: [] for campaign in queues.live}
    for store in buffer.stores:
        if store.node.away:
            for campaign in _waiting_for(store, queues, being_read):
                awaited[campaign].append(store.node.facts.id)
    for queue in queues.live.values():
        queue.awaited = awaited[queue.id]


def _waiting_for(store: Store, queues: TaskQueues, being_read: Callable[[Copy], bool]) -> set[int]:
    """A node may have 100,000 copies, and its first few mostly have tasks of every campaign."""
    copies, readers, found = iter(store.copies.values()), queues.readers, set[int]()
    sought = {queue.id for queue in queues.live.values() if queue.open_tasks}
    while readers and found != sought and (some := list(islice(copies, COPIES_AT_ONCE))):
        prefetch.objects(some)
        # A node that has lost only the leader still takes copies, and cannot report them.
        files = np.array([c.file for c in some if c.in_use and not being_read(c)], np.int32)
        for campaign, _, tasks in readers.of(files, WIDE_READERS):
            state = queues.all[campaign].campaign.state
            if campaign in sought and (state[tasks] == TaskState.OPEN).any():
                found.add(campaign)
    return found
