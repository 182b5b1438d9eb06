"""Why the buffer cannot gridlock, whatever is lost and whoever leads.

The joined tasks have a fixed order, which any leader can work out from the catalog. The invariant:
at every turn of it, the files that are needed across that turn, together with those on disk that
are needed later, fit however they are placed. Losing a copy or a task only takes away from that
set, so only a read or a new task can break it, and both must ask first. The inputs of the first
unfinished task are always granted, and so the work can always go on. If that task is blocked, the
order may give way to one that has the blocked tasks last, which is recorded once it is proven.
"""

from bisect import bisect_left
from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.catalog.state import Catalog
from carousel.core.plan.certificate import Split, fit_by_turn, gap_bytes
from carousel.core.plan.demand import Demand, Ints, distinct, ranks, sums
from carousel.core.plan.joins import Joins
from carousel.core.plan.parts import PART_FILES

# An order that needs less of the buffer than this is good enough, and gets the room to outlast the
# loss of a node too: nodes fill evenly, so the others then have that much less to spare.
SMALL_FRACTION = 1 / 8
FRONT_TURNS = 512  # an early read is judged exactly if it is due within so many unfinished turns
STRETCHES = 256  # of the order: other reads are judged by the tightest turn of each
MAX_IMPROVISING_STEPS = 10**8  # tasks times inputs: about a second


@dataclass(frozen=True, slots=True)
class Fallback:
    """An order for which the invariant holds, given what was on disk."""

    splits: list[Split]  # on which it holds
    fixed: bool  # or else improvised, so that the next leader may not find it
    turn: Ints  # by task of the Joins
    campaign: Ints  # this and the next two are by turn
    task: Ints
    spare_bytes: NDArray[np.int64]  # left for files that are not yet due
    due: Ints  # by file id: the turn of its first task, or -1
    on_disk: Ints
    need_bytes: int  # the most that it takes from an empty buffer
    early_bytes: int  # of what is on disk, the files that the first turn does not need
    least_spare_bytes: int
    promised_bytes: int  # see `Demand`


def find_fallback(demand: Demand, joins: Joins) -> Fallback | None:
    """The most frugal fixed one, if possible with the tasks at its end that were put last."""
    last, changed = joins.put_last(), None
    if last.any() and not last.all():

        def orders() -> Iterable[Ints]:
            return (ranks(np.lexsort((turn, last))) for turn in joins.fixed_orders())

        changed = _best(demand, joins, orders, fixed=True)
        if changed and changed.splits == demand.splits:
            return changed
    return _best(demand, joins, joins.fixed_orders, fixed=True) or changed


def improvise_fallback(demand: Demand, joins: Joins) -> Fallback | None:
    """For a buffer to which an old disk has brought back copies that no fixed order allows for.
    Of the tasks that have room, always take the one that leaves the least on disk.
    """
    if len(joins.counts) * len(joins.inputs) > MAX_IMPROVISING_STEPS:
        return None
    size, inputs, starts = joins.size[joins.inputs], joins.inputs, joins.starts
    gap = gap_bytes(np.maximum.reduceat(size, starts), demand.splits[-1])
    readers = np.bincount(inputs, minlength=len(joins.files))
    on_disk, turn = joins.maybe_on_disk.copy(), np.full(len(starts), -1, np.int32)
    for number in range(len(turn)):
        free_bytes = sum(demand.splits[-1]) - joins.size[on_disk & (readers > 0)].sum()
        new_bytes = np.add.reduceat(size * ~on_disk[inputs], starts)
        gain_bytes = np.add.reduceat(size * (readers[inputs] == 1), starts) - new_bytes
        task = np.lexsort((-gain_bytes, np.maximum(new_bytes + gap - free_bytes, 0), turn >= 0))[0]
        its = inputs[starts[task] : starts[task] + joins.counts[task]]
        turn[task], on_disk[its] = number, True
        readers[its] -= 1
    return _best(demand, joins, lambda: [turn], fixed=False)


def surplus(demand: Demand, returned: Ints) -> Ints:
    """Those of the `returned` files on disk that leave no fixed order, once all deletes are over.
    The ones that are due first stay.
    """
    others = np.setdiff1d(demand.on_disk, returned)

    def order_beside(kept: Ints) -> Fallback | None:
        less = replace(demand.emptied(), on_disk=np.r_[others, kept])
        return find_fallback(less, Joins(less))

    if not (order := order_beside(returned[:0])):
        return returned
    files = returned[np.argsort(order.due[returned], kind="stable")]
    return files[
        bisect_left(range(len(files)), True, key=lambda n: not order_beside(files[: n + 1])) :
    ]


def _best(
    demand: Demand, joins: Joins, orders: Callable[[], Iterable[Ints]], *, fixed: bool
) -> Fallback | None:
    """If the live nodes are too few for any of the orders, one for when all are back."""
    for first in range(len(demand.splits)):
        splits, found = demand.splits[first:], []
        total_bytes = sum(splits[0])
        for turn in orders():
            need_bytes, holds = fit_by_turn(joins, turn, splits)
            if holds:
                found.append((int(need_bytes.max()), turn, total_bytes - need_bytes))
                if found[-1][0] <= SMALL_FRACTION * total_bytes:
                    break
        if found:
            peak_bytes, turn, spare_bytes = min(found, key=lambda order: order[0])
            if peak_bytes <= SMALL_FRACTION * total_bytes:
                spare_bytes -= peak_bytes // max(total_bytes // max(*splits[0], 1) - 1, 1)
            due = np.full(len(demand.size), -1, np.int32)
            due[joins.files[joins.wanted]] = joins.earliest(turn)[joins.wanted]
            order, on_disk = np.argsort(turn), joins.files[joins.maybe_on_disk]
            campaign, task = joins.campaign[order], joins.task_id[order]
            early_bytes = int(demand.size[on_disk[due[on_disk] > 0]].sum())
            sizes = peak_bytes, early_bytes, int(spare_bytes.min()), demand.promised_bytes
            return Fallback(splits, fixed, turn, campaign, task, spare_bytes, due, on_disk, *sizes)
    return None


class Guard:
    """Keeps the invariant as reads are ordered. A file is early until its first task is the first
    unfinished one. A copy that is lost keeps its room, since its node may yet have it.
    """

    def __init__(self, fallback: Fallback, catalog: Catalog, on_disk: Ints) -> None:
        self._fallback, self._campaigns, self._files = fallback, catalog.campaigns, catalog.files
        self._due = fallback.due.data
        self._reviewed = False  # once. After that, `first_task` moves the head on
        self._open_turns = len(fallback.task)
        self._head = 0  # no earlier turn is unfinished
        self._seen = min(FRONT_TURNS, len(fallback.task))
        self._front: Ints = np.arange(self._seen)  # holds all unfinished turns before `_seen`
        early = self._early_among(
            fallback.on_disk[np.isin(fallback.on_disk, on_disk, kind="table")]
        )
        self._early = np.zeros(len(fallback.due), np.bool_)  # by file: it has been counted
        self._early[early] = True
        self._early_at = self._early.data
        self._bytes_due = sums(fallback.due[early], self._files.size[early], len(fallback.task))
        self._early_bytes = int(self._bytes_due.sum())
        self._width = -(-len(fallback.task) // STRETCHES)  # turns in a stretch
        firsts = np.arange(0, len(fallback.task), self._width)
        self._stretch_spare = np.minimum.reduceat(fallback.spare_bytes, firsts)
        self._stretch_due = np.add.reduceat(self._bytes_due, firsts)
        self._due_at, self._stretch_at = self._bytes_due.data, self._stretch_due.data
        self._headroom = self._stretch_spare  # for a file that is due in each, from the head's on
        self._promised_bytes = 0  # beyond those for which the order was proven
        self._sure_bytes, self._measured = 0, False  # at most the least headroom; and exactly so
        self._measure()

    def confine(self, turns: int | None) -> None:
        """Grant nothing for the tasks after so many turns."""
        self._open_turns = len(self._fallback.task) if turns is None else turns

    def promise(self, size_bytes: int) -> None:
        """Keep so much room at every turn, for the requests that come after the last."""
        self._promised_bytes, self._measured = size_bytes - self._fallback.promised_bytes, False
        self._measure()

    def bars(self, file: int) -> bool:
        return file < len(self._due) and self._due[file] >= self._open_turns

    def bars_any(self, files: Ints) -> bool:
        return bool((self._fallback.due[files[files < len(self._due)]] >= self._open_turns).any())

    def grant(self, file: int, size: int) -> bool:
        """Whether the file may be read now. Call `count` if it is."""
        if self.bars(file):
            return False
        if size <= self._sure_bytes or not self.is_new_and_early(file):
            return True
        if not self._reviewed:
            self._review()
        due, spare_bytes = self._due[file], self._fallback.spare_bytes
        if due <= self._head:
            return True
        self._measure()
        left_bytes = int(spare_bytes[self._front[self._front < due]].min()) - self._early_bytes
        left_bytes -= self._promised_bytes
        if size <= self._headroom[due // self._width - self._head // self._width]:
            return True
        return due <= self._seen and size <= left_bytes

    def grant_all(self, files: Ints) -> bool:
        """Whether these files may be read together. One file is asked about for each turn."""
        early = self._new_and_early(files)
        size = int(self._files.size[early].sum())
        firsts = early[np.unique(self._fallback.due[early], return_index=True)[1]]
        return not self.bars_any(files) and all(self.grant(it, size) for it in firsts.tolist())

    @property
    def need_bytes(self) -> int:
        """The room that the fixed order keeps for itself, and what is on disk ahead of its turn."""
        self._measure()
        return sum(self._fallback.splits[0]) - self._sure_bytes

    def headroom_bytes(self, wanted_bytes: float) -> int:
        """How much more is sure to be granted. Work it out afresh if it seems less than wanted."""
        if self._sure_bytes < wanted_bytes:
            self.first_task()
            self._measure()
        return self._sure_bytes

    def front(self, fallback: Fallback | None) -> tuple[Ints, Ints]:
        """The first unfinished turns, if it guards this order, and what it grants up to each."""
        if not self._reviewed:
            self._review()
        if fallback is not self._fallback or not len(self._front):
            return self._front[:0], self._front[:0]
        spare_bytes = np.minimum.accumulate(self._fallback.spare_bytes[self._front])
        return self._front, spare_bytes - self._early_bytes

    def count(self, file: int, size: int) -> None:
        if self.is_new_and_early(file):
            self._early_at[file] = True
            self._add(self._due[file], size)
            self._sure_bytes -= size

    def count_all(self, files: Ints) -> None:
        """Do as `count` for many distinct files."""
        self._early[new := self._new_and_early(files)] = True
        self._add_all(self._fallback.due[new], sizes := self._files.size[new])
        self._sure_bytes -= int(sizes.sum())

    def catch_up(self, on_disk: Ints) -> bool:
        """Count the copies that came without asking. Say whether the invariant is still sure."""
        new = distinct(self._new_and_early(on_disk))
        if not len(new):
            return self._promised_bytes <= 0 or self.headroom_bytes(0) >= 0
        self.count_all(new)
        if self._sure_bytes < 0:
            self._measure()
        return self._sure_bytes >= 0

    def released(self, files: Iterable[int]) -> None:
        early = self._early_at
        for file in files:
            if file < len(early) and early[file]:
                early[file] = False
                if (due := self._due[file]) > self._head:
                    self._add(due, -self._files.size.item(file))

    def forget_unclaimed(self) -> None:
        files = np.flatnonzero(self._early)
        files = files[self._files.claims[files] == 0]
        self._early[files] = False
        files = self._early_among(files)
        self._add_all(self._fallback.due[files], -self._files.size[files])

    def first_task(self) -> tuple[Campaign, int] | None:
        """The first that is unfinished."""
        fallback = self._fallback
        while self._head < self._open_turns:
            campaign = self._campaigns[fallback.campaign.item(self._head)]
            task = fallback.task.item(self._head)
            if campaign.active and campaign.state_at[task] <= LAST_CLAIMING:
                return campaign, task
            self._review()
        return None

    def _add(self, due: int, size: int) -> None:
        self._due_at[due] += size
        self._stretch_at[due // self._width] += size
        self._early_bytes, self._measured = self._early_bytes + size, False

    def _add_all(self, dues: Ints, sizes: Ints) -> None:
        if len(dues):
            np.add.at(self._bytes_due, dues, sizes)
            np.add.at(self._stretch_due, dues // self._width, sizes)
            self._early_bytes, self._measured = self._early_bytes + int(sizes.sum()), False

    def _measure(self) -> None:
        """An early file takes spare room only until its turn, and is then part of the need."""
        if not self._measured:
            first = min(self._head // self._width, len(self._stretch_due) - 1)
            later_bytes = np.cumsum(self._stretch_due[first:][::-1])[::-1]
            self._headroom = np.minimum.accumulate(self._stretch_spare[first:] - later_bytes)
            self._headroom -= self._promised_bytes
            self._sure_bytes, self._measured = self._headroom.item(-1), True

    def is_new_and_early(self, file: int) -> bool:
        return file < len(self._due) and self._due[file] > self._head and not self._early_at[file]

    def _new_and_early(self, files: Ints) -> Ints:
        known = files[files < len(self._due)]
        return self._early_among(known[~self._early[known]])

    def _early_among(self, files: Ints) -> Ints:
        known = files[files < len(self._due)]
        return known[self._fallback.due[known] > self._head]

    def _review(self) -> None:
        """Drop the turns that have finished, and look further ahead in their place."""
        turns, front = len(self._fallback.task), self._unfinished(self._front)
        most = FRONT_TURNS  # it doubles, since a suspension finishes millions of turns at once
        while len(front) < FRONT_TURNS and self._seen < turns:
            more = np.arange(self._seen, min(self._seen + most, turns))
            found, self._seen = self._unfinished(more), self._seen + len(more)
            if len(found) > FRONT_TURNS:
                found, self._seen = found[:FRONT_TURNS], found.item(FRONT_TURNS)
            front, most = (
                np.r_[front, found],
                FRONT_TURNS if len(found) else min(2 * most, PART_FILES),
            )
        head = int(front[0]) if len(front) else turns
        passed = self._head + 1 + np.flatnonzero(self._bytes_due[self._head + 1 : head + 1])
        self._add_all(passed, -self._bytes_due[passed])
        self._measured &= head == self._head
        self._front, self._head, self._reviewed = front, head, True

    def _unfinished(self, turns: Ints) -> Ints:
        owner, task = self._fallback.campaign[turns], self._fallback.task[turns]
        unfinished = np.zeros(len(turns), np.bool_)
        for number in distinct(owner).tolist():
            if (campaign := self._campaigns[number]).active:
                its = owner == number
                unfinished[its] = campaign.state[task[its]] <= LAST_CLAIMING
        return turns[unfinished]
