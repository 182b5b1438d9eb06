"""The last rule for room, under all budgets: each campaign that can run keeps a way to its end.

A *lane* is room for one task at a time. A production has one, and a party has one for all its
requests. A booking that does not fit its own lane must leave free the unused part of every lane,
and the *door*, from which new lanes come.

The invariant: the room that is free, or is being freed, covers the unused parts of all lanes.
A booking in a lane lowers both by the same amount. Any other booking, and a new lane, checks it.
A file that leaves a lane frees what it gives back. Pausing, holding and failing change neither.
So once a healthy campaign's open tasks have committed, its next task fits, whatever others hold.
docs/internals/steering.md has the whole proof.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.campaign import LAST_CLAIMING
from carousel.core.context import Context
from carousel.core.plan.demand import distinct
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.chains import Chain
from carousel.core.recall.steering.lane_book import Holder, Lane, holder_of
from carousel.core.recall.steering.line import first_of
from carousel.core.recall.steering.needs import Need
from carousel.core.recall.steering.scale import Scale
from carousel.protocol.listing import bytes_of

DOOR = 1 / 16  # of the cap
WIDE = 1 / 8  # of the cap: a larger lane is kept only while its campaign can use it
STREAM = 1 / 8  # of the cap: the lanes of healthy productions widen to this together,
SICK = 1 / 4  # once sick campaigns hold so much
CROWD = 128  # campaigns: for each so many, the looks at wide lanes are spaced further
SLACK = 1 / 256  # of the cap: a chain's lane that keeps more unused is measured at each tick,
GROWTH = 1 / 64  # and whenever it keeps so much more than it did

MayOpen = Callable[[Need, int], bool]  # says whether only room can keep a task from opening


class Lanes:
    def __init__(
        self, context: Context, buffer: Buffer, books: Books, scale: Scale, may_open: MayOpen
    ) -> None:
        self._context, self._files, self._buffer = context, context.catalog.files, buffer
        self._books, self._book, self._scale = books, books.lanes, scale
        self._may_open = may_open
        self.are_laid = False  # a new leader has found the lanes of the campaigns that it took over
        self.withdrawals = 0  # of lanes that their campaigns could have used
        self._chains: dict[int, Chain] = {}  # by campaign
        self._wishes: dict[Holder, int] = {}  # what lanes lack that running tasks will free
        self._wished_bytes = 0
        self._new: dict[Need, None] = {}  # since the last step
        self._has_wide = False  # at the last review, some lane or wish was larger than the door
        self._reviewed_at = -math.inf
        self._streams: dict[Need, int] = {}  # how far their lanes should widen

    # The rule.

    @property
    def door_bytes(self) -> float:
        return DOOR * self._scale.cap_bytes

    @property
    def _wide_bytes(self) -> float:
        return WIDE * self._scale.cap_bytes

    def kept_from(self, need: Need | None) -> float:
        """Return the free room that is not the campaign's to book."""
        kept_bytes = self._book.kept_bytes + self._wished_bytes + self.door_bytes
        if need and (lane := self._book.lanes.get(holder := holder_of(need))):
            kept_bytes -= lane.kept_bytes + self._wishes.get(holder, 0)
        return kept_bytes

    def left_for(self, need: Need, free_bytes: int) -> float:
        """Return what the campaign may book. It may fill its lane whatever is left of the door."""
        left_bytes, book = free_bytes - self.kept_from(need), self._book
        if not (lane := book.lanes.get(holder_of(need))) or left_bytes >= lane.kept_bytes:
            return left_bytes
        spare_bytes = max(free_bytes - book.unused_bytes - self._wished_bytes, 0)
        return min(lane.kept_bytes, lane.unused_bytes + spare_bytes, free_bytes)

    def has_room_for(self, need: Need, task: int, new: list[int], free_bytes: int) -> bool:
        """Return whether the task's `new` files fit the campaign's lane, which may grow for it."""
        if not self.takes(need, task, new):
            return False
        lane, size_bytes = self._book.of(need), sum(map(self._files.size.item, new))
        if not need.has_opened:
            self._fit_to(need, task)
        if self.are_laid and lane.size_bytes < self._size_for(need) and self._may_open(need, task):
            self._widen(need, lane, free_bytes)
        return size_bytes <= min(lane.unused_bytes, free_bytes)

    def admits(self, need: Need, task: int, new: list[int], free_bytes: int) -> bool:
        """Return whether booking the task's `new` files keeps the invariant, and the door."""
        size_bytes, lane = sum(map(self._files.size.item, new)), self._book.of(need)
        if size_bytes <= free_bytes - self.kept_from(None) + lane.kept_bytes - lane.unused_bytes:
            return True
        if self.has_room_for(need, task, new, free_bytes):
            return True
        return size_bytes <= self.left_for(need, free_bytes) and self.takes(need, task, new)

    def admits_first(self, need: Need, new: list[int], free_bytes: int) -> bool:
        """Likewise for the line's first task, whose proof counts on the whole buffer.

        It may take the door, its own lane, and the lanes that are barred. That passes
        the rule by one task at most, since a campaign or party that keeps idle files may not.
        """
        if need.party.idle_bytes if need.is_request else need.queue.held_bytes:
            return False
        own = self._book.of(need)
        others = (it for it in self._book.lanes.values() if not (it is own or it.is_barred))
        kept_bytes = sum([lane.unused_bytes for lane in others])
        return free_bytes - sum(map(self._files.size.item, new)) >= kept_bytes

    def note_refusal(self, need: Need, new: list[int], cause: Cause) -> None:
        """The campaign has nothing open, and a task that lacks these files was refused."""
        shares = self._stay_for_others(need, new)
        need.shares_next = cause is Cause.ROOM and shares
        need.is_out_of_turn |= cause is Cause.TURN
        self._book.of(need).is_barred = shares or cause not in (Cause.ROOM, Cause.TURN)

    def covers(self, need: Need) -> bool:
        """Return whether the campaign has a lane that is as large as it needs."""
        lane = self._book.lanes.get(holder_of(need))
        return bool(lane and lane.size_bytes >= self._size_for(need) > 0)

    def would_cover(self, need: Need, free_bytes: int) -> bool:
        spare_bytes = free_bytes - self._book.unused_bytes
        return self.covers(need) or self._lacking_bytes(need) <= spare_bytes

    def is_empty_for(self, need: Need) -> bool:
        """Return whether the campaign has nothing open, and its lane may take its next task."""
        lane = self._book.lanes.get(holder_of(need))
        return bool(lane and lane.unused_bytes) and not (need.has_opened or need.queue.stalled)

    def book(self, need: Need, task: int) -> None:
        """Call this as a task opens. A lane is filled first, so a busy one keeps no room idle."""
        lane = self._book.of(need)
        lane.is_barred = need.shares_next = need.is_out_of_turn = False
        self._fit_to(need, task)
        if lane.used_bytes < max(lane.size_bytes, self._size_for(need), self._streams.get(need, 0)):
            new = self._books.unbooked(need.queue.campaign.inputs(task))
            if new and self.takes(need, task, new):
                self._book.enter(lane, new)

    def takes(self, need: Need, task: int, new: list[int]) -> bool:
        """Return whether the files would leave the lane again, if all go on as they do now."""
        if need.queue.stalled or self._stay_for_others(need, new):
            return False
        if not self._is_chain(need):
            return True
        first = first_of(need) if need.queue.id in self._chains else None
        return self._claim(need) and not (first and first[1] != task)

    def _stay_for_others(self, need: Need, files: list[int]) -> bool:
        """A chain's width allows for the few files that it shares with other linked tasks."""
        waiting = (it for its in self._books.distinct_claimants(files) for it in its.waiting)
        are_pins = not self._is_chain(need) and any(other is not need for other in waiting)
        return are_pins or bool(self.find_sick(need, files))

    def find_sick(self, need: Need, files: list[int]) -> Need | None:
        """Return another campaign that reads one of the files, and may keep it for good."""
        owners = (it for its in self._books.distinct_claimants(files) for it in its.owners)
        return next((it for it in owners if it is not need and not _is_well(it)), None)

    def _size_for(self, need: Need) -> int:
        lane = self._book.lanes.get(holder_of(need))
        if lane and lane.chain is need and lane.peak_bytes:
            return lane.peak_bytes
        return self._width_of(need)

    def _lacking_bytes(self, need: Need) -> int:
        lane = self._book.of(need)
        return max(self._size_for(need) - lane.used_bytes, 0) - lane.unused_bytes

    def _width_of(self, need: Need) -> int:
        """Return the most that the campaign needs at once, if its tasks run one by one.

        A wide task that is above the mean counts only in its turn, so no room idles for it.
        Without a backlog the campaign may soon come to it, and twice the width is allowed.
        """
        if not need.index:
            return 0
        if chain := self._chains.get(need.queue.id):
            return max(chain.width_from(need.order.at if need.order else 0), 1)
        if self._is_chain(need):
            return math.ceil(need.queue.campaign.facts.input_bytes * need.queue.distinct)
        largest_bytes = need.index.largest_bytes
        if largest_bytes <= self._wide_bytes * (1 if need.backlog_bytes else 2):
            return largest_bytes
        usual_bytes = max(int(self.door_bytes), math.ceil(need.queue.task_bytes))
        return min(largest_bytes, max(usual_bytes, need.latest_bytes))

    def _fit_to(self, need: Need, task: int) -> None:
        if need.index and need.index.largest_bytes > self._wide_bytes:
            need.latest_bytes = sum(map(self._files.size.item, need.queue.campaign.inputs(task)))

    def _widen(self, need: Need, lane: Lane, free_bytes: float) -> int:
        """Make the lane large enough for the campaign, or return what it lacks for that."""
        size_bytes, lacking_bytes = self._size_for(need), self._lacking_bytes(need)
        if lacking_bytes > max(free_bytes - self._book.unused_bytes, 0):
            return lacking_bytes
        self._book.resize(lane, max(size_bytes, lane.size_bytes))
        self._wished_bytes -= self._wishes.pop(holder_of(need), 0)
        self._has_wide |= size_bytes > self.door_bytes
        return 0

    # Chains: campaigns whose tasks leave files on disk for later ones.

    def follow(self, chains: dict[int, Chain]) -> None:
        """The line has a new order. A chain keeps its lane, unless it needs more room in that."""
        book, changed, self._chains = self._book, self._chains.keys() | chains.keys(), chains
        for lane in book.lanes.values():
            if (need := lane.chain) and need.queue.id in changed:
                had_room, unused_bytes = bool(lane.size_bytes), lane.unused_bytes
                book.resize(lane, 0)
                book.empty(lane)
                if had_room and need.is_live and need.queue.id in chains:
                    lane.chain = need
                    if (peak_bytes := self._measure(need, lane)) <= lane.used_bytes + unused_bytes:
                        book.resize(lane, peak_bytes)
        self._has_wide, self._reviewed_at = True, -math.inf

    def _is_chain(self, need: Need) -> bool:
        """A request that is not in the line is small, and its lane takes all its files."""
        if need.order and need.order.is_last:
            return need.is_request and need.queue.distinct < 1
        return need.queue.id in self._chains

    def _claim(self, need: Need) -> bool:
        """Return whether the lane is this chain's. Two that were half read could fill it."""
        lane = self._book.of(need)
        if lane.chain is not need and not (lane.chain and _can_go_on(lane.chain)):
            lane.chain, lane.peak_bytes = need, None
        return lane.chain is need

    def is_only_early(self, need: Need, task: int, new: list[int], free_bytes: int) -> bool:
        """Return whether only the room that is kept for the chain's earlier tasks is in the way.

        If that is little, a sweep does better to wait for room than to give way to those tasks.
        """
        is_ample = self._book.of(need).unused_bytes > self.door_bytes
        first = first_of(need) if is_ample and need.queue.id in self._chains else None
        fits = sum(map(self._files.size.item, new)) <= self.left_for(need, free_bytes)
        return fits and bool(first and first[1] != task)

    def _tighten(self, need: Need, lane: Lane, free_bytes: int, is_tick: bool) -> None:
        """Measure the chain if that may gain room. Its lane grows by no more than it takes in.

        A narrow chain is spared that work while its whole width can stand idle.
        """
        unused_bytes, cap_bytes = lane.unused_bytes, self._scale.cap_bytes
        if self._width_of(need) <= min(SLACK * cap_bytes, free_bytes - self.kept_from(None)):
            if lane.peak_bytes:
                self._book.empty(lane)
                self._book.resize(lane, self._width_of(need))
                lane.chain = need
            return
        lane.least_bytes = min(lane.least_bytes, unused_bytes)
        may_gain = lane.size_bytes < self._size_for(need) or unused_bytes > SLACK * cap_bytes
        is_due = may_gain and (is_tick or lane.peak_bytes is None)
        if is_due or unused_bytes > lane.least_bytes + GROWTH * cap_bytes:
            first_of(need)  # which moves its order on
            peak_bytes = self._measure(need, lane)
            if 0 < lane.size_bytes < peak_bytes <= lane.used_bytes + unused_bytes:
                self._book.resize(lane, peak_bytes)

    def _measure(self, need: Need, lane: Lane) -> int:
        """Take the chain's early files into its lane, so that their room is not kept twice.

        Return the size that the lane then needs.
        """
        book, chain, owed = self._book, self._chains[need.queue.id], self._books.owed_on
        if len(files := chain.files) > 4 * (len(self._buffer.by_file) + len(owed)):
            debts = np.fromiter(owed, np.int32, len(owed))
            files = chain.own(distinct(np.concatenate([self._buffer.files(), debts])))
        book.enter(lane, files := self._books.claimed_and_booked(files))
        files = files[book.holds(lane, files)]
        place = need.order.at if need.order else 0
        lane.peak_bytes = max(chain.peak_from(place, files, self._files.size[files]), 1)
        lane.least_bytes = max(lane.peak_bytes - lane.used_bytes, 0)
        return lane.peak_bytes

    # Who has a lane.

    def note(self, need: Need) -> None:
        """The campaign has come, or has other tasks now."""
        self._new[need] = None

    def forget(self, need: Need) -> None:
        self._new.pop(need, None)
        self._streams.pop(need, None)
        for holder in list[Holder]([need] if need.party.campaigns else [need, need.party]):
            self._book.remove(holder)
            self._wished_bytes -= self._wishes.pop(holder, 0)

    def begin_step(self, free_bytes: int, coming_bytes: float, *, is_tick: bool) -> None:
        """`coming_bytes` is about what tasks hold that run, or are on their way."""
        context, needs, new = self._context, self._books.needs, self._new
        self._new = {}
        is_due = is_tick or not self.are_laid
        for need in () if is_due else filter(self._wants_a_lane, new):
            lane = self._book.of(need)
            self._has_wide |= bool(self._widen(need, lane, free_bytes - self.door_bytes))
        spacing_s = len(needs) // CROWD * context.durations.crowd_look_s
        if is_due or (self._has_wide and context.now >= self._reviewed_at + spacing_s):
            self._review(free_bytes, coming_bytes, is_tick)

    def _wants_a_lane(self, need: Need) -> bool:
        if not _can_go_on(need):
            return False
        if need.has_opened:
            return True
        if need.shares_next:
            return False
        is_wide = self._width_of(need) > self._wide_bytes
        if need.refusal and need.refusal.cause in (Cause.SHARER, Cause.LIBRARY):
            other = need.refusal.whose
            if is_wide or other is need or not _is_well(other):
                return False
        first = first_of(need) if is_wide else None
        return not first or self._may_open(need, first[1])

    def _review(self, free_bytes: int, coming_bytes: float, is_tick: bool) -> None:
        """Shrink each lane to what its campaigns need, and widen the others, the oldest first."""
        book, by_holder = self._book, defaultdict[Holder, list[Need]](list)
        self._reviewed_at, self.are_laid = self._context.now, True
        self._wishes, self._wished_bytes = {}, 0
        for need in self._books.needs.values():
            by_holder[holder_of(need)].append(need)
        for holder in [it for it in book.lanes if it not in by_holder]:
            book.remove(holder)
        short, self._has_wide = list[Need](), False
        for needs in by_holder.values():
            lane, able = book.of(needs[0]), list(filter(self._wants_a_lane, needs))
            if self._is_clogged(lane, needs):
                book.resize(lane, 0)
                book.empty(lane)
            for need in filter(self._is_chain, able):
                if self._claim(need) and need.queue.id in self._chains:
                    self._tighten(need, lane, free_bytes, is_tick)
            sizes = list(map(self._size_for, able))
            book.resize(lane, max([it for it in sizes if it <= lane.size_bytes], default=0))
            short += [it for it, size in zip(able, sizes, strict=True) if size > lane.size_bytes]
            self._has_wide |= max(sizes, default=0) > self.door_bytes
        sizes_by_holder = {
            holder_of(it): self._size_for(it) for it in sorted(short, key=self._size_for)
        }
        if sum(sizes_by_holder.values()) > free_bytes - self.kept_from(None):
            for need in (it for holder in sizes_by_holder for it in by_holder[holder]):
                self._take_in(need, sizes_by_holder[holder_of(need)])
        for need in sorted(short, key=lambda it: it.since):
            lacking_bytes = self._widen(need, book.of(need), free_bytes)
            most_bytes = free_bytes + coming_bytes - book.unused_bytes - self._wished_bytes
            if 0 < lacking_bytes <= most_bytes and holder_of(need) not in self._wishes:
                self._wishes[holder_of(need)] = lacking_bytes
                self._wished_bytes += lacking_bytes
                self._has_wide = True
        for holder, needs in by_holder.items() if is_tick else ():
            self._clear(book.lanes[holder], needs, free_bytes)

    def widen_streams(self, productions: Iterable[Need], sick_bytes: float, free: int) -> None:
        """Beside much sick work, a lane of one task would cost a mount for each task.

        These lanes widen only by files that they hold, and by room beyond the door.
        """
        book, cap_bytes, before = self._book, self._scale.cap_bytes, self._streams
        well = filter(self._may_stream, productions if sick_bytes > SICK * cap_bytes else ())
        unread = {need: need.unread_bytes for need in well}
        part = min(STREAM * cap_bytes / (sum(unread.values()) + 1), 1)
        self._streams = {need: int(part * its) for need, its in unread.items()}
        for need in before | self._streams:
            lane, spare_bytes = book.of(need), max(int(free - self.kept_from(None)), 0)
            most_bytes = lane.used_bytes + lane.kept_bytes + spare_bytes
            book.set_stream(lane, min(self._streams.get(need, 0), most_bytes))

    def _may_stream(self, need: Need) -> bool:
        is_barred = need.refusal and need.refusal.cause in (Cause.SHARER, Cause.LIBRARY)
        has_failed = need.queue.parked and not need.queue.at_work
        return _can_go_on(need) and self.covers(need) and not (is_barred or has_failed)

    def _take_in(self, need: Need, size_bytes: int) -> None:
        """Count the campaign's own files in its lane, before that takes room from the door.

        So a new leader needs no more for the lanes than the last one kept.
        """
        lane, is_known, need.is_in_lane = self._book.of(need), need.is_in_lane, True
        if is_known or lane.used_bytes >= size_bytes or not need.index:
            return
        if need.queue.id in self._chains:
            return
        files, tasks = self._books.booked_inputs(need)
        states = need.queue.campaign.state[tasks]
        files, states = files[claims := states <= LAST_CLAIMING], states[claims]
        files, firsts, readers = np.unique(files, return_index=True, return_counts=True)
        is_own = self._files.claims[files] == readers
        files = files[is_own][np.argsort(states[firsts][is_own], kind="stable")]  # held ones last
        last = self._files.size[files].cumsum().searchsorted(size_bytes - lane.used_bytes)
        self._book.enter(lane, files[: last + 1])

    def _clear(self, lane: Lane, needs: list[Need], free_bytes: int) -> None:
        """Held files must not keep a lane for good, while there is other room for them."""
        if lane.used_bytes and not (lane.chain and _can_go_on(lane.chain)):
            cost_bytes = lane.size_bytes - lane.unused_bytes
            if free_bytes - cost_bytes >= self.kept_from(None) and not all(map(_is_well, needs)):
                self._book.empty(lane)

    def _is_clogged(self, lane: Lane, needs: list[Need]) -> bool:
        """Return whether held files keep a wide lane from use. It is then laid anew, if it fits."""
        if not lane.used_bytes or lane.size_bytes <= self._wide_bytes:
            return False
        if (lane.chain and _can_go_on(lane.chain)) or any(it.has_opened for it in needs):
            return False
        return any(it.queue.held for it in needs)

    # Room that is lost.

    def shortfall_bytes(self) -> int:
        """Return what the invariant lacks."""
        buffer, short_bytes = self._buffer, self._book.unused_bytes - self._books.free_bytes
        if short_bytes <= 0 or not self._book.unused_bytes or buffer.busy:
            return 0
        short_bytes -= sum([bytes_of(store.surplus) for store in buffer.stores])
        if (short_bytes := short_bytes - sum([it.size for it in buffer.deleting.values()])) <= 0:
            return 0
        unclaimed = (it for it in buffer.ordered.values() if not self._files.claims_at[it.file])
        return max(short_bytes - sum([copy.size for copy in unclaimed]), 0)

    def settle(self, taker: Need | None = None) -> None:
        """Withdraw lanes until the rest are covered. Their room has gone to a node's loss, a limit
        or an old disk, or else to a task of `taker` that passes the rule.
        """
        if not (short_bytes := self.shortfall_bytes()):
            return
        own = self._book.of(taker) if taker else None
        self._has_wide, self._reviewed_at = True, -math.inf
        lanes = [it for it in self._book.lanes.values() if it.unused_bytes]
        lanes.sort(key=lambda it: (it is own, it.is_barred, it.unused_bytes))
        while short_bytes > 0 and lanes:
            lane = lanes.pop()
            self.withdrawals += not (taker and (lane is own or lane.is_barred))
            short_bytes -= lane.unused_bytes
            self._book.resize(lane, 0)


def _can_go_on(need: Need) -> bool:
    return need.is_live and bool(need.stops) and not need.queue.stalled


def _is_well(need: Need) -> bool:
    queue = need.queue
    return not (queue.stalled or queue.stuck or queue.held or queue.resting or queue.parked)
