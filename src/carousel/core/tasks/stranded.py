"""Which campaigns have tasks that wait for a storage node, for `why` to name it."""

from collections.abc import Callable

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import ORDERED, Copy, Store
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import WIDE_READERS

FIRST_FILES = 1_024


def review(
    context: Context,
    buffer: Buffer,
    queues: TaskQueues,
    being_read: Callable[[Copy], bool],
) -> None:
    """Bring each queue's `awaited` up to date."""
    awaited: dict[int, list[int]] = {}
    for store in buffer.stores:
        if store.node.away:
            for campaign in _waiting_for(store, queues, being_read):
                awaited.setdefault(campaign, []).append(store.node.facts.id)
    queues.await_nodes(awaited)


def _waiting_for(store: Store, queues: TaskQueues, being_read: Callable[[Copy], bool]) -> set[int]:
    """A node may have a million copies, and its first few mostly have tasks of every campaign."""
    # A node that has lost only the leader still takes copies, and cannot report them.
    untold = [c.file for c in store.copies.values() if c.state is ORDERED and not being_read(c)]
    files, found = np.r_[np.array(untold, np.int32), store.table.files()], set[int]()
    sought, count = {queue.id for queue in queues.live.values() if queue.open_tasks}, FIRST_FILES
    while queues.readers and found != sought and len(files):
        some, files, count = files[:count], files[count:], 4 * count
        for campaign, _, tasks in queues.readers.of(some, WIDE_READERS):
            state = queues.all[campaign].campaign.state
            if campaign in sought and (state[tasks] == TaskState.OPEN).any():
                found.add(campaign)
    return found
