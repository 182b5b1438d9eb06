"""Which campaigns have tasks that wait for a storage node, for `why` to name it."""

from collections.abc import Callable

import numpy as np

from carousel.core.buffer.copies import Buffer, Copy
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Ints
from carousel.core.tasks.queues import WIDE_READERS, TaskQueues


def review(
    context: Context,
    buffer: Buffer,
    queues: TaskQueues,
    being_read: Callable[[Copy], bool],
) -> None:
    """Bring each queue's `awaited` up to date."""
    stores = [store for store in buffer.stores if store.node.away]
    # A node that has lost only the leader still takes copies, and cannot report them.
    copies = (copy for store in stores for copy in store.copies.values())
    away = [copy for copy in copies if copy.in_use and not being_read(copy)]
    awaited = _awaited(buffer, queues, away)
    for queue in queues.live.values():
        queue.awaited = awaited.get(queue.id, [])


def _awaited(buffer: Buffer, queues: TaskQueues, away: list[Copy]) -> dict[int, list[int]]:
    awaited = {}
    for campaign, files, tasks in _readers(queues, [copy.file for copy in away]):
        files = files[queues.all[campaign].campaign.state[tasks] == TaskState.OPEN]
        awaited[campaign] = sorted({buffer.by_file[f].store.node.facts.id for f in files.tolist()})
    return awaited


def _readers(queues: TaskQueues, files: list[int]) -> list[tuple[int, Ints, Ints]]:
    readers = queues.readers
    return list(readers.of(np.array(files, np.int32), WIDE_READERS)) if readers and files else []
