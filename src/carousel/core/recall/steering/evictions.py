"""Evicts files that were read for requests, where all who still need them have chosen that.

A campaign with `keep_for = "started"` stops no request. A file that a request has finished with is
*spare* if only tasks of such campaigns read it, and none of those tasks is about to start.
"""

import math
from functools import partial

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import Copy
from carousel.core.buffer.verdicts import Verdict
from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints, distinct
from carousel.core.recall.guarded import Guarded
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.needs import OPEN, WAITING, Need
from carousel.core.recall.steering.room import Room, request_bytes
from carousel.core.recall.steering.scale import Scale
from carousel.core.recall.steering.shares import Shares
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import WIDE_READERS, Readers

AMPLE = 1 / 2  # of the cap: with so much free, room is short only if a campaign has been refused
SPARE = 1 / 16  # of the cap: the most that is kept of spare files then
MAX_LISTED = 2**20  # inputs: a campaign with more is not looked at as a possible request


class Evictions:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues],
        rules: tuple[Books, Room, Shares],
        guarded: Guarded,
        scale: Scale,
    ) -> None:
        self._context, self._catalog, self._files = context, context.catalog, context.catalog.files
        (self._buffer, self._queues), (self._books, self._room, self._shares) = parts, rules
        self._guarded, self._scale, self._short_until = guarded, scale, -math.inf
        self._leaving: list[Copy] = []
        self.may_lack_loans = True  # the buffer has copies that this leader did not order
        self._is_searching = False

    def tick(self) -> None:
        """If room is short, evict the oldest spare files, until the rest leave as much room as they
        take.
        """
        books, buffer, readers = self._books, self._buffer, self._queues.readers
        self._credit_the_guard()
        lenders = (self._catalog.lends(need.queue.campaign) for need in books.needs.values())
        if not ((books.loans or self.may_lack_loans) and readers and any(lenders)):
            return
        if self.may_lack_loans and not self._is_searching:
            self._search_for_loans()
        if not self._is_room_short():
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

    def _is_room_short(self) -> bool:
        """That lasts a while, so that the next request need not wait for a tick."""
        books, now = self._books, self._context.now
        refusals = (it.refusal for it in books.needs.values() if not it.queue.stalled)
        is_full = books.free_bytes < AMPLE * self._buffer.room_bytes or self._guarded.frozen
        if is_full or any(it and it.cause is not Cause.LIBRARY for it in refusals):
            self._short_until = now + self._scale.hour_s
        return now < self._short_until

    def _search_for_loans(self) -> None:
        buffer, self.may_lack_loans, self._is_searching = self._buffer, False, True
        ordered = np.array([(it.file, it.id) for it in buffer.ordered.values()], np.int64)
        files, copies = (
            np.concatenate([its, *(store.table.column(name) for store in buffer.stores)])
            for name, its in zip(("file", "copy"), ordered.reshape(-1, 2).T, strict=True)
        )
        self._context.run(partial(_read_for_requests, self._context, files, copies), self._lend)

    def _lend(self, found: list[tuple[Campaign, Ints, Ints]]) -> None:
        self._is_searching, buffer = False, self._buffer
        for request, files, copies in found:
            party = self._shares.party(self._catalog.party_of(request))
            for file, copy in zip(files.tolist(), copies.tolist(), strict=True):
                if buffer.counted_at[file] and buffer.by_file[file].id == copy:
                    self._books.lend(file, party)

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


def _read_for_requests(
    context: Context, files: Ints, copies: Ints
) -> list[tuple[Campaign, Ints, Ints]]:
    """Return each request with the files and copies that were ordered while it claimed them.

    Copies and attempts are numbered from one counter. So such a copy's number lies between the
    request's floor and the attempt that won. This runs on another thread.
    """
    catalog, order = context.catalog, files.argsort()
    files, copies, found = files[order].astype(np.int32), copies[order], []
    for number in catalog.sealing.may_read(files) if len(files) else ():
        campaign = catalog.campaigns[number]
        facts, listed = campaign.facts, campaign.tasks
        most_bytes = request_bytes(context, facts.priority)
        if facts.input_bytes >= most_bytes and (
            len(listed.inputs) > MAX_LISTED
            or catalog.files.bytes_of(distinct(listed.inputs[:])) >= most_bytes
        ):
            continue
        tasks, its = listed.reading(files)
        its_copies = copies[files.searchsorted(its)]
        is_open = campaign.state[tasks] <= LAST_CLAIMING  # then `attempt` is the task's own floor
        is_earlier = its_copies < campaign.attempt[tasks]
        claimed = np.where(is_open, ~is_earlier & campaign.active, is_earlier)
        if (claimed := claimed & (its_copies >= facts.floor)).any():
            found.append((campaign, its[claimed], its_copies[claimed]))
    return found
