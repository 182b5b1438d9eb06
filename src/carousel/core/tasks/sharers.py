"""Sends the tasks that read one large file to one worker, which then fetches the file once.

It is only a preference: no slot stays idle for it. See journal/tasks-that-share-a-file.md.
"""

from bisect import bisect_left
from collections import Counter
from operator import itemgetter

from carousel.core.buffer.copies import SHARED_CLAIMS
from carousel.core.context import Context
from carousel.core.tasks.attempts import TaskQueue, Worker
from carousel.core.tasks.gate import Gate
from carousel.protocol.worker import WORTH_SHARING_BYTES

EXTRA_WAITING = 2  # sharers that may wait on a worker, beyond its usual waiting attempts
MOST_CAMPAIGNS = 8  # the most urgent, which are searched for a sharer
MOST_TIES = 64  # tasks that are searched, of those that became ready at one time
MOST_MISSES = 4  # searches in a row that find no sharer, after which the step makes no more
SLOTS_PER_EARLY_TASK = 8  # of the pool: so many let a campaign get one more task out of turn
_SINCE = itemgetter(0)


class Sharers:
    def __init__(self, context: Context, gate: Gate) -> None:
        self._context, self._gate = context, gate
        self._early = Counter[int]()  # by campaign: tasks given out of turn since its last turn
        self._file, self._since = -1, 0.0  # the last shared input, and when its task became ready
        self._misses, self._missed_at = 0, 0.0
        self._given = list[TaskQueue]()  # for each of that input's tasks that has been given out

    def note_turn(self, queue: TaskQueue) -> bool:
        """Note that the campaign's first ready task is about to be given out in its turn.

        Return whether others may share its input. The task should then be given out alone.
        """
        since, task, size_bytes = queue.ready[0]
        if self._early:
            self._early.pop(queue.id, None)
        self._file = -1
        if self._misses >= MOST_MISSES:
            if self._context.now == self._missed_at:
                return False
            self._misses = 0
        if size_bytes >= WORTH_SHARING_BYTES and not queue.campaign.spec.in_place:
            files = self._context.catalog.files
            for file in queue.campaign.inputs(task)[:1]:
                is_shared = 1 < files.claims_at[file] < SHARED_CLAIMS
                if is_shared and files.size.item(file) >= WORTH_SHARING_BYTES:
                    self._file, self._since, self._given = file, since, [queue]
        return self._file >= 0

    def bring_forward(self, queues: list[TaskQueue], worker: Worker) -> bool:
        """Find another ready task with the last shared input. Put it first in its campaign, and
        that campaign first in `queues`, which are in order of urgency. Return whether there is one.

        A campaign may overtake others only a few times between two of its own turns. A turn comes
        only while it is within its share, so it exceeds the share by those few tasks at most.
        """
        if self._file < 0 or len(self._given) >= self._context.catalog.files.claims_at[self._file]:
            return False
        most_early = 1 + worker.pool.slots // SLOTS_PER_EARLY_TASK
        for rank, queue in enumerate(queues[:MOST_CAMPAIGNS]):
            is_allowed = not rank or self._early[queue.id] < most_early
            is_spent = queue.distinct == 1 and queue in self._given  # it reads no file twice
            if is_spent or not is_allowed or (place := self._place_in(queue)) is None:
                continue
            if worker.has(queue.needs, worker.taken) and self._gate.allowance(
                queue, worker.host.name
            ):
                self._early[queue.id] = self._early[queue.id] + 1 if rank else 0
                queue.put_first(place)
                self._given.append(queue)
                self._misses = 0
                queues.insert(0, queues.pop(rank))
                return True
        self._file, self._misses, self._missed_at = -1, self._misses + 1, self._context.now
        return False

    def _place_in(self, queue: TaskQueue) -> int | None:
        """A file makes its tasks ready at one time, and `ready` is nearly in order of that time."""
        if queue.again or queue.breaker.tripped or queue.campaign.spec.in_place:
            return None
        ready, inputs = queue.ready, queue.campaign.inputs
        first = bisect_left(ready, self._since, key=_SINCE)
        for place in range(first, min(first + MOST_TIES, len(ready))):
            since, task, _ = ready[place]
            if since != self._since:
                break
            if self._file in inputs(task)[:1]:
                return place
        return None
