"""Outputs that pass through the output area: removing them once read, and pacing their makers.

A campaign whose outputs wait for a step starts only as many tasks as leave that step room for its
own outputs. So the step can always run, and its commits free what lets the campaign go on.

That rests on the sizes seen so far. Should outputs grow all at once, the storage nodes refuse those
past a somewhat larger share, and the attempts that are left waiting give their slots to the step.
"""

import math

import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import claimed, consumed, live_readers
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.steps import Ints
from carousel.core.context import Context
from carousel.core.steps.reader import Reader
from carousel.core.tasks.attempts import Run
from carousel.core.tasks.queues import TaskQueues

COPIES = 2
# Of the room that others leave. As much again is for the step's outputs, and nodes are full at 90%.
WAITING_SHARE = 0.4
NODES_SHARE = 0.45  # the same, as each storage node enforces it
# Little is known of the outputs' sizes at first, so few tasks start, and each commit allows more.
FIRST_TASKS, TASKS_PER_COMMIT = 4, 16
SCAN_KEYS = 1 << 17
EXCUSE_EVERY_S = 5.0  # a waiting attempt tries the nodes again several times meanwhile
DROPPED, DELIVERED = np.uint8(TaskFlag.DROPPED), np.uint8(TaskFlag.DELIVERED)


def passes_through(root: Campaign) -> bool:
    """Whether its outputs are removed by a step's progress."""
    drops = any(member.destination and member.destination.drop for member in root.family)
    return root.spec.intermediate or (drops and bool(root.readers))


class Turnover:
    def __init__(
        self, context: Context, queues: TaskQueues, root: Campaign, readers: dict[int, Reader]
    ) -> None:
        self._context, self._queues, self.root, self._readers = context, queues, root, readers
        self._due: list[Ints] = []  # keys of outputs that may no longer be needed
        self._cursor: int | None = 0
        self._kept: int | None = None  # valid outputs on the nodes; None until counted again
        self._unwanted = 0  # of those: those that were kept when no step could use any
        self._largest_bytes = 0
        self._superseded = True  # some such outputs may be left
        self.spared_until = self._excused_at = -math.inf
        self.excuse_due = False  # the nodes count outputs against it that no step can use now

    def committed(self, size_bytes: int) -> None:
        self._largest_bytes = max(self._largest_bytes, size_bytes)
        if self._kept is not None:
            self._kept += 1

    def consider(self, keys: Ints) -> None:
        self._due.append(keys)

    def search(self) -> None:
        """Any output may have lost its last claim, or have gone."""
        self._cursor, self._kept, self._superseded = 0, None, True

    def remove(self) -> None:
        context, root = self._context, self.root
        if context.now < self.spared_until:
            context.wake(self.spared_until)
            return
        if self._cursor is not None:
            end = min(self._cursor + SCAN_KEYS, root.versions.count)
            self._due.append(np.arange(self._cursor, end))
            self._cursor = end if end < root.versions.count else None
            context.wake(context.now if self._cursor else math.inf)
        elif self._superseded and root.spec.intermediate:
            self._remove_superseded()
        if self._due:
            keys, self._due = np.unique(np.concatenate(self._due)), []
            self._remove_unclaimed(keys)

    def _remove_unclaimed(self, keys: Ints) -> None:
        context, root = self._context, self.root
        passed = {
            reader.id: self._readers[reader.id].former.passed_among(keys)
            for reader, _ in live_readers(root)
        }
        free = ~claimed(root, keys, passed)
        if root.spec.intermediate:
            free &= consumed(root, keys)
        for member, _, rows in list(root.versions.locate(keys[free])):
            flags, destination = member.flags[rows], member.destination
            going = (member.state[rows] == TaskState.COMMITTED) & (flags & DROPPED == 0)
            if destination:
                going &= flags & DELIVERED > 0
            if not going.any():
                continue
            tasks, kept = r.pack(rows[going]), self._kept
            if destination and (destination.drop or root.spec.intermediate):
                context.record(r.OutputsFlagged(context.now, member.id, tasks, TaskFlag.DROPPED))
            elif root.spec.intermediate:
                context.record(r.OutputsDeleted(context.now, member.id, tasks, intermediate=True))
            else:
                continue
            self._kept = None if kept is None else kept - int(going.sum())

    def _remove_superseded(self) -> None:
        context, self._superseded = self._context, False
        for member in self.root.family:
            if member.facts.counts[TaskState.SUPERSEDED]:
                left = (member.state == TaskState.SUPERSEDED) & (member.flags & DROPPED == 0)
                rows = np.flatnonzero(left)
                if len(rows):
                    tasks, self._superseded = r.pack(rows[: 8 * SCAN_KEYS]), True
                    context.record(
                        r.OutputsDeleted(context.now, member.id, tasks, intermediate=True)
                    )
                    context.wake(context.now)

    def pace(self, sharers: int) -> list[Run]:
        """Set how many more attempts the family may start. `sharers` are paced in this way.
        Return those that have to give way.
        """
        root, queues = self.root, [self._queues.all[member.id] for member in self.root.family]
        readers = [self._readers[reader.id] for reader, _ in live_readers(root)]
        starved, kept = all(reader.starved for reader in readers), self._count_kept()
        drained = starved and not any(reader.former.gathered for reader in readers)
        awaited = root.spec.intermediate and all(reader.is_sample for reader in readers)
        self._unwanted = kept if drained and not awaited else min(self._unwanted, kept)
        running = sum([len(queue.runs) for queue in queues])
        allowance = self._most_running(kept - self._unwanted, sharers) - running
        for queue in queues:
            queue.review_cramped()
        cramped = sum([len(queue.cramped) for queue in queues])
        allowance = min(allowance, 0) if cramped else allowance
        wanting = [queue for queue in queues if queue.ready_tasks()]
        for queue in queues:
            queue.allow(-(-allowance // max(len(wanting), 1)))
        if starved and not drained and (cramped or (wanting and not running and allowance <= 0)):
            for reader in readers:
                reader.former.flush()
            self._context.wake(self._context.now)
        elif cramped and drained and not awaited:
            self._excuse()
        if cramped and any(reader.lacks_slots for reader in readers):
            return [run for queue in queues for run in queue.take_cramped()]
        return []

    def _excuse(self) -> None:
        context = self._context
        if context.now >= self._excused_at + EXCUSE_EVERY_S:
            self._excused_at, self.excuse_due = context.now, True
        context.wake(self._excused_at + EXCUSE_EVERY_S)

    def _count_kept(self) -> int:
        if self._kept is None:
            kept = (
                (m.state == TaskState.COMMITTED) & (m.flags & DROPPED == 0)
                for m in self.root.family
            )
            self._kept = sum(map(np.count_nonzero, kept))
        return self._kept

    def _most_running(self, waiting: int, sharers: int) -> int:
        family = self.root.family
        made = sum([sum(member.facts.counts[TaskState.COMMITTED :]) for member in family])
        if not made:
            return FIRST_TASKS
        mean_bytes = sum([member.facts.output_bytes for member in family]) / made
        nodes = [node for node in self._context.nodes if node.accepting]
        limits = sorted([node.output_limit_bytes for node in nodes])
        # The second copy of an output is on another node, however large the largest is.
        capacity = min(sum(limits) / COPIES, sum(limits[:-1]))
        waiting_bytes = waiting * mean_bytes
        others = max(sum([node.output_bytes for node in nodes]) / COPIES - waiting_bytes, 0)
        room = WAITING_SHARE * (capacity - others) / sharers - waiting_bytes
        each_bytes = max(self._largest_bytes or 2 * mean_bytes, mean_bytes, 1)
        most = min(int(room / each_bytes), FIRST_TASKS + TASKS_PER_COMMIT * made)
        return max(most, 0 if waiting else 1)
