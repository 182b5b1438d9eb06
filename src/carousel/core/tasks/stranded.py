"""Tasks that wait for a storage node which is out of reach.

Most pin little. But the readers of a hot file would fill the other nodes and stop every campaign,
so what they pin counts against their budget, until the node is back or down.
"""

from collections.abc import Callable

import numpy as np

from carousel.core.buffer.copies import Buffer, Copy
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Ints
from carousel.core.tasks.dispatch import SHARED_CLAIMS
from carousel.core.tasks.queues import WIDE_READERS, TaskQueues


def review(
    context: Context,
    buffer: Buffer,
    queues: TaskQueues,
    being_read: Callable[[Copy], bool],
) -> None:
    """Bring each queue's `awaited` and `stranded_bytes` up to date."""
    stores = [store for store in buffer.stores if store.node.away]
    # A node that has lost only the leader still takes copies, and cannot report them.
    copies = (copy for store in stores for copy in store.copies.values())
    away = [copy for copy in copies if copy.in_use and not being_read(copy)]
    claims, live = context.catalog.files.claims.data, queues.live.values()
    hot = [copy for copy in away if claims[copy.file] >= SHARED_CLAIMS]
    awaited = _awaited(buffer, queues, away)
    pinned = _pinned_bytes(buffer, queues, [copy.file for copy in hot]) if hot else {}
    for queue in live:
        queue.awaited = awaited.get(queue.id, [])
        if queue.stranded_bytes != pinned.get(queue.id, 0):
            queue.stranded_bytes = pinned.get(queue.id, 0)
            queues.upset()


def _awaited(buffer: Buffer, queues: TaskQueues, away: list[Copy]) -> dict[int, list[int]]:
    awaited = {}
    for campaign, files, tasks in _readers(queues, [copy.file for copy in away]):
        files = files[queues.all[campaign].campaign.state[tasks] == TaskState.OPEN]
        awaited[campaign] = sorted({buffer.by_file[f].store.node.facts.id for f in files.tolist()})
    return awaited


def _pinned_bytes(buffer: Buffer, queues: TaskQueues, hot: list[int]) -> dict[int, int]:
    here, pinned = [file for file in buffer.by_file if buffer.servable_at[file]], {}
    for number, files, tasks in _readers(queues, here):
        campaign = queues.all[number].campaign
        counts = campaign.tasks.offsets[tasks + 1] - campaign.tasks.offsets[tasks]
        lacking = np.isin(campaign.tasks.inputs_of(tasks), hot)
        waits = np.logical_or.reduceat(lacking, np.cumsum(counts) - counts)
        waits &= campaign.state[tasks] == TaskState.OPEN
        pinned[number] = sum([buffer.by_file[file].size for file in set(files[waits].tolist())])
    return pinned


def _readers(queues: TaskQueues, files: list[int]) -> list[tuple[int, Ints, Ints]]:
    readers = queues.readers
    return list(readers.of(np.array(files, np.int32), WIDE_READERS)) if readers and files else []
