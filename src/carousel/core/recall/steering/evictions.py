"""Evicts files that were read for requests, where all who still need them have chosen that.

A campaign with `keep_for = "started"` stops no request. A file that a request has finished with is
*spare* if only tasks of such campaigns read it, and none of those tasks is about to start.
"""

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import Copy
from carousel.core.buffer.verdicts import Verdict
from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints, distinct
from carousel.core.recall.guarded import Guarded
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.needs import OPEN, WAITING, Need
from carousel.core.recall.steering.room import Room
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import WIDE_READERS, Readers

SPARE = 1 / 16  # of the cap: the most that is kept of spare files


class Evictions:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues],
        rules: tuple[Books, Room],
        guarded: Guarded,
    ) -> None:
        self._context, self._catalog, self._files = context, context.catalog, context.catalog.files
        (self._buffer, self._queues), (self._books, self._room) = parts, rules
        self._guarded = guarded
        self._leaving: list[Copy] = []

    def tick(self) -> None:
        """Evict the oldest spare files, until the rest leave as much room as they take."""
        books, buffer, readers = self._books, self._buffer, self._queues.readers
        self._credit_the_guard()
        lenders = (self._catalog.lends(need.queue.campaign) for need in books.needs.values())
        if not (books.loans and readers and any(lenders)):
            return
        loans = np.fromiter(books.loans, np.int32, len(books.loans))
        loans = loans[buffer.servable[loans] & (readers.counts(loans) <= WIDE_READERS)]
        spare = loans[np.isin(loans, self._spare_among(np.sort(loans), readers))]
        spare_bytes, room_bytes = self._files.size[spare].cumsum(), books.free_bytes
        if guard := self._guarded.guard:
            room_bytes = min(room_bytes, guard.headroom_bytes(SPARE * buffer.room_bytes))
        excess_bytes = spare_bytes.max(initial=0) - min(SPARE * buffer.room_bytes, room_bytes)
        if excess_bytes > 0 and len(spare):
            self._evict(spare[: spare_bytes.searchsorted(excess_bytes) + 1], readers)

    def _spare_among(self, files: Ints, readers: Readers) -> Ints:
        """Return those of these sorted files whose every claim is of a task that can do without.

        The catalog's count decides, so a claim that the scheduler has yet to learn of keeps a file.
        """
        waived = np.zeros(len(files), np.int32)
        for campaign, its, tasks in readers.of(files):
            need = self._books.needs.get(campaign)
            if need and need.queue.campaign.active and self._catalog.lends(need.queue.campaign):
                np.add.at(waived, files.searchsorted(its[self._can_wait(need, its, tasks)]), 1)
        return np.asarray(files[(waived > 0) & (waived == self._files.claims[files])])

    def _can_wait(self, need: Need, files: Ints, tasks: Ints) -> Flags:
        """Return which of these readers have not started, and will not start soon."""
        queue = need.queue
        started = [*queue.runs, *queue.resting, *queue.parked, *(it[0] for it in queue.again)]
        can_wait = (queue.campaign.state[tasks] == 0) & ~np.isin(tasks, started)
        if need.is_request:
            can_wait &= [self._books.loans[file] is not need.party for file in files.tolist()]
        if self._is_backed_up(queue.campaign):
            return np.asarray(can_wait)
        return np.asarray(can_wait & (need.marks_of(tasks) == WAITING))

    def _is_backed_up(self, campaign: Campaign) -> bool:
        """A step's tasks wait for their parent's, so the parent's backlog counts for the step."""
        need = self._books.needs.get(campaign.id)
        if need and self._room.is_backed_up(need, 1 / 2):
            return True
        return bool(campaign.step and any(map(self._is_backed_up, campaign.step.parent.family)))

    def _evict(self, files: Ints, readers: Readers) -> None:
        books = self._books
        for campaign, _, tasks in readers.of(files):
            if not (need := books.needs.get(campaign)):
                continue
            self._queues.unlist(need.queue, tasks := distinct(tasks))
            if len(opened := tasks[need.marks_of(tasks) == OPEN]):
                books.close(need, opened)
                books.unsure.append(need)
        for file in files.tolist():
            self._buffer.evict(copy := self._buffer.watch(file), Verdict.EVICTED)
            self._leaving.append(copy)
        books.unsure += books.lost(files)
        self._context.wake(self._context.now)

    def _credit_the_guard(self) -> None:
        """The proof counts an evicted copy until its node has answered, since it may yet stay."""
        deleting = self._buffer.deleting
        gone = [copy.file for copy in self._leaving if copy.id not in deleting]
        self._leaving = [copy for copy in self._leaving if copy.id in deleting]
        if guard := self._guarded.guard:
            guard.released(self._books.unbooked(gone))
