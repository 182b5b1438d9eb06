"""Which cartridge a drive gets next, and which reads may have room in the buffer now."""

from collections.abc import Iterable, Iterator, Set
from enum import Enum, auto
from itertools import chain, islice, takewhile

import numpy as np

from carousel.core.buffer.copies import ORDERED, Buffer
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import JOINED, Ints, meets
from carousel.core.plan.guard import Guard
from carousel.core.plan.itinerary import Itinerary
from carousel.core.recall import mount_rule
from carousel.core.recall.budgets import Budgets
from carousel.core.recall.media import Media
from carousel.core.recall.visits import Visit, Visits
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.tape import Read

# Reads on order hold room, so they take only this much of what is free. That is hours of work at
# a real site, and keeps the drives streaming through any failover.
AHEAD_SHARE = 1 / 8
UNMOUNTED_SHARE = 1 / 4  # of that, for a visit that waits for a drive
# A visit keeps a few reads on order in any case, and a new one needs room for a fair start, as
# long as all drives together take no more than this much of the buffer for it.
START_SHARE = 1 / 4
PACKING_SHARE = 1 / 16  # of the buffer: if gaps on the nodes could waste more, they are packed
SEQUEL_SHARE = 3 / 4  # of the plan's spare room: a cartridge stays in for a step that near
FEW_READS = 3
FEW_MOUNTS = 2
MAX_READS_AHEAD = 10_000  # of one visit: as many as CTA wants for a mount
MAX_STEPS_EXAMINED = 500  # in one step of the core
MAX_READS_ORDERED = 256  # likewise: a burst of orders, and then of arrivals, would hold up commits
# When slots set the pace, files of a higher priority bring their other readers with them and would
# leave drives idle. This share of the drives then goes on with the sweep.
FILLER_SHARE = 1 / 2


class Lack(Enum):
    NOTHING = auto()
    FILES = auto()  # none that may be read
    ROOM = auto()
    SLACK = auto()  # the certificate allows no more early files


class Admission:
    def __init__(
        self, context: Context, buffer: Buffer, queues: TaskQueues, visits: Visits, media: Media
    ) -> None:
        self._context, self._files = context, context.catalog.files
        self._buffer, self._queues, self._visits, self._media = buffer, queues, visits, media
        self.budgets = Budgets(queues)
        self.itinerary: Itinerary | None = None
        self.guard: Guard | None = None
        self.unsure = False  # copies have turned up that the guard cannot vouch for
        self.rescues = 0
        self.frozen = False  # so that the buffer drains for a campaign that waits
        self.lack = Lack.NOTHING  # why a drive is without a visit
        self.obstructed = False  # the plan's order waits for stalled work, and another might not
        self.over_budget_since: dict[int, float] = {}
        self._trimmed = False  # the open visits have no files that the budgets forbid
        self._bound = False  # the open visits have their files from this itinerary
        self._stuck: dict[int, Visit] = {}  # hungry, and short of room or slack
        self._stuck_for_room = False
        self._seen: object = None
        self._counted_room_bytes = 0  # as it was when the guard last caught up
        self._ahead_bytes = self._start_bytes = self._few_bytes = 0.0
        self._examined = self._allowance = 0

    @property
    def closed(self) -> frozenset[int]:
        """The cartridges that may not be mounted."""
        return frozenset(self._context.catalog.site.held_cartridges) | set(self._media.unreadable)

    @property
    def drives(self) -> int:
        limit = self._context.catalog.site.drive_limit
        return self._visits.drives_up if limit is None else min(limit, self._visits.drives_up)

    @property
    def quiet(self) -> bool:
        """Whether the buffer holds only what will not leave without further reads, or a node."""
        queues = self._queues
        if self._visits.open or any(
            queue.runs or (queue.id in queues.waiting and not queue.stalled)
            for queue in queues.live.values()
        ):
            return False
        unanswered = chain(self._buffer.deleting.values(), self._visits.strays())
        return all(copy.store.node.away for copy in unanswered)

    def released(self, files: Iterable[int]) -> None:
        for part in (self.itinerary, self.guard):
            if part:
                part.released(files)

    def follow(self, itinerary: Itinerary) -> None:
        self.itinerary, self._bound, self.obstructed = itinerary, False, False
        self._queues.upset()
        self._buffer.pack(itinerary.plan.gap_bytes > PACKING_SHARE * self._buffer.room_bytes)

    def obey(self, guard: Guard | None) -> None:
        self.guard, self.unsure = guard, False
        if guard:
            guard.forget_unclaimed()
            self._visits.wait_for_log = True

    def reconsider(self) -> None:
        """Something that limits the visits has changed."""
        self._visits.changed, self._seen = True, None

    def search_again(self) -> None:
        """Files that were passed over may now be wanted, or may no longer be claimed."""
        if self.itinerary:
            self.itinerary.search_again()
        self.reconsider()

    def enforce_limits(self) -> None:
        """End the visits that an operator's hold or limit forbids."""
        closed, limit = self.closed, self._context.catalog.site.drive_limit
        for number, visit in enumerate(list(self._visits.open.values())):
            if visit.cartridge in closed or (limit is not None and number >= limit):
                self._visits.withdraw(visit)
        self.reconsider()

    def advance(self) -> None:
        buffer, visits, itinerary = self._buffer, self._visits, self.itinerary
        if buffer.lost or buffer.unwanted:
            self._account()
        if itinerary is None:
            return
        if self.budgets.update(buffer.room_bytes - itinerary.need_bytes):
            since, now = self.over_budget_since, self._context.now
            self.over_budget_since = {other: since.get(other, now) for other in self.budgets.soft}
            self._trimmed = False
            self.reconsider()
        if not visits.trusted:
            self._bound = False
            return
        if self.guard and (not self._bound or buffer.room_bytes != self._counted_room_bytes):
            self._counted_room_bytes = buffer.room_bytes  # a node that is back may bring copies
            self.unsure |= not self.guard.catch_up(buffer.files())
        if not self._bound:
            self._bind(itinerary)
        if self.frozen or self.unsure:
            return
        if self.budgets.hard and self._resting(itinerary):
            self.lack = Lack.FILES
            return
        if self.budgets.hard and not self._trimmed:
            self._trim_visits(itinerary)
        if self._stuck or self.lack in (Lack.ROOM, Lack.SLACK):
            first = self.guard and self.guard.first_task()
            seen = (buffer.used_bytes, itinerary.early_bytes, itinerary.cursor(), first)
            if seen != self._seen or visits.changed:
                self._seen, visits.changed = seen, True
                visits.hungry.update(self._stuck)
                self._stuck, self._stuck_for_room = {}, False
        self._allowance = MAX_READS_ORDERED
        if visits.hungry or visits.changed:
            self._size_orders()
            self._feed(itinerary)
        if visits.changed:
            self._open_visits(itinerary)
        if self.lack in (Lack.ROOM, Lack.SLACK) and self.quiet:
            self._rescue(itinerary)
        if not self._allowance:
            self._context.wake(self._context.now)

    def _rescue(self, itinerary: Itinerary) -> None:
        """The plan is at a stop, so read for the task that is sure to have room."""
        first = self.guard.first_task() if self.guard and self.drives else None
        if first is None or first[0].state_at[first[1]] != TaskState.OPEN:
            return
        by_cartridge: dict[int, list[int]] = {}
        for file in first[0].inputs(first[1]):
            if file not in self._buffer.by_file:
                by_cartridge.setdefault(self._media.cartridge(file), []).append(file)
        self._size_orders()
        shut = self.closed | self._visits.obstacles.resting.keys()
        for cartridge in sorted(by_cartridge.keys() - shut)[: self.drives]:
            if self._fetch(itinerary, cartridge, by_cartridge[cartridge]) is Lack.NOTHING:
                self.rescues, self.obstructed = self.rescues + 1, True

    def _account(self) -> None:
        buffer, visits, media = self._buffer, self._visits, self._media
        for copy in buffer.unwanted:
            if copy.state is ORDERED and not self._files.claims[copy.file]:
                visits.take_back(copy)
        for copy in buffer.lost:
            if visit := visits.visit_of.get(copy):
                media.note(copy.id, copy.file, visit.cartridge, visit.id)
                visits.take_back(copy)
                visits.settle(copy, visit)
            if self.itinerary and self._files.claims[copy.file]:
                self.itinerary.give_back(copy.file, copy.size, media.cartridge(copy.file))
        if not media.unreadable.keys().isdisjoint(media.cartridge(c.file) for c in buffer.lost):
            media.recheck = True
            self._context.wake(self._context.now)
        buffer.forget_losses()
        self.reconsider()

    def _resting(self, itinerary: Itinerary) -> bool:
        """Whether every file left is for a campaign that is over budget but catching up. The open
        visits then wait for it: with nothing else to read, ending them would only cost mounts.
        """
        if self.budgets.stalled or itinerary.owed:
            return False
        return next(itinerary.steps(itinerary.bits(self.budgets.hard), 0, 0), None) is None

    def _trim_visits(self, itinerary: Itinerary) -> None:
        """Keep open visits from reading for campaigns past the hard limit."""
        self._trimmed, hard = True, self.budgets.hard
        plan, visits, blocked = itinerary.plan, self._visits, itinerary.row(itinerary.bits(hard))
        stalled = itinerary.row(itinerary.bits(self.budgets.stalled))
        for visit in list(visits.open.values()):
            if visit.step < 0:
                continue
            for copy in visit.pending.values() if stalled.any() else ():
                place = plan.place[copy.file]
                if (
                    place >= 0
                    and not plan.joined[copy.file]
                    and (plan.gates[place] & stalled).any()
                ):
                    visits.take_back(copy)
            if visit.files:
                places = np.array(visit.places[::-1])
                self._load(itinerary, visit, places[~meets(plan.gates[places], blocked)])
                if not visit.files:
                    visits.close(visit)

    def _bind(self, itinerary: Itinerary) -> None:
        """Let the open visits go on, from where their heads are, with a new plan's files."""
        self._bound, self._stuck, self._stuck_for_room = True, {}, False
        plan, blocked = itinerary.plan, itinerary.bits(self.budgets.hard)
        for visit in list(self._visits.open.values()):
            visit.step = -1
            if visit.id not in self._visits.feeding:
                continue
            visit.files, visit.places = [], []
            head = self._media.position(visit.last_file) if visit.last_file >= 0 else 0
            for step in np.flatnonzero((plan.cartridge == visit.cartridge) & itinerary.unfinished)[
                :1
            ]:
                places = itinerary.places(step, blocked, 0, self._files.claims)
                visit.step = int(step)
                self._load(
                    itinerary, visit, places[plan.demand.position[plan.files[places]] >= head]
                )
            if visit.files:
                self._visits.hungry[visit.id] = visit
            else:
                self._visits.close(visit)
        self.enforce_limits()

    def _load(self, itinerary: Itinerary, visit: Visit, places: Ints) -> None:
        places = places[::-1]
        visit.places, visit.files = places.tolist(), itinerary.plan.files[places].tolist()

    def _size_orders(self) -> None:
        visits, drives = self._visits, max(self.drives, 1)
        self._start_bytes = START_SHARE * self._buffer.room_bytes / drives
        self._ahead_bytes = AHEAD_SHARE * self._buffer.free_bytes / drives
        if timing := visits.timing:
            mount_bytes = (timing.mount_s + timing.unmount_s) * timing.drive_bytes_per_s
            few_bytes = max(FEW_MOUNTS * mount_bytes, mount_rule.least_order_bytes(timing))
            self._few_bytes = min(few_bytes, self._start_bytes)
        self._ahead_bytes = max(self._ahead_bytes, self._few_bytes)
        visits.low_bytes = max(self._ahead_bytes * 2 / 3, self._few_bytes)
        visits.low_reads = FEW_READS

    def _feed(self, itinerary: Itinerary) -> None:
        """The earliest in the plan first, so that what room there is goes where it frees most."""
        visits = self._visits
        hungry, visits.hungry = sorted(visits.hungry.values(), key=lambda v: v.step), {}
        for visit in hungry:
            if visit.id in visits.feeding and self._top_up(itinerary, visit) is not Lack.NOTHING:
                self._stuck[visit.id] = visit

    def _top_up(self, itinerary: Itinerary, visit: Visit) -> Lack:
        reads, lack = self._admit(itinerary, visit)
        while visit.step >= 0:
            itinerary.touch(visit.step)
            if visit.files or not (reads or visit.pending or visit.mounted):
                break
            if not self._go_on(itinerary, visit):
                break
            more, lack = self._admit(itinerary, visit)
            reads += more
        if reads or (not visit.files and visit.id in self._visits.feeding):
            self._visits.order(visit, reads)
        self._stuck_for_room |= lack is Lack.ROOM and visit.id in self._visits.feeding
        return lack

    def _go_on(self, itinerary: Itinerary, visit: Visit) -> bool:
        """Give a visit its cartridge's next step, if it is near and the drive can be spared."""
        plan, visits = itinerary.plan, self._visits
        step = itinerary.sequel(visit.step, SEQUEL_SHARE * (plan.room_bytes - itinerary.need_bytes))
        if step is None:
            return False
        blocked = itinerary.bits(self.budgets.soft)
        busy = {other.cartridge for other in visits.open.values()} | self.closed | {visit.cartridge}
        earlier = takewhile(step.__gt__, itinerary.steps(blocked, 0, 0))
        rivals = {
            int(plan.cartridge[other])
            for other in islice(earlier, MAX_STEPS_EXAMINED)
            if plan.cartridge[other] not in busy and itinerary.is_left(other)
        }
        if len(rivals) > self.drives - len(visits.feeding.keys() | {visit.id}):
            return False
        visit.step = step
        self._load(itinerary, visit, itinerary.places(step, blocked, 0, self._files.claims))
        return bool(visit.files)

    def _admit(self, itinerary: Itinerary, visit: Visit) -> tuple[list[Read], Lack]:
        """Set room aside for the visit's next files."""
        buffer, files, places, pending = self._buffer, visit.files, visit.places, visit.pending
        sizes, claims = self._files.size.data, self._files.claims.data
        adler32, joined_todo = self._files.adler32.data, itinerary.joined_todo
        some_held = any(queue.held for queue in self._queues.live.values())
        ahead_bytes = self._ahead_bytes * (1 if visit.mounted else UNMOUNTED_SHARE)
        room_bytes, slack_bytes = self._room_beside_owed(itinerary, visit), self._slack(itinerary)
        largest_bytes, guard = max(buffer.shares, default=0), self.guard
        reads: list[Read] = []
        while files and len(pending) < MAX_READS_AHEAD:
            if visit.pending_bytes >= ahead_bytes and self._has_few(visit):
                break
            if not self._allowance:
                self._visits.hungry[visit.id] = visit
                break
            file, place = files[-1], places[-1]
            size = sizes[file]
            if claims[file] and file not in buffer.by_file:
                if size > largest_bytes or (some_held and not self._queues.wanted(file)):
                    # It waits for a node to come back or for a retry. The certificate may rest on
                    # it, so it stays in the plan.
                    del files[-1], places[-1]
                    continue
                early = place >= 0 and joined_todo[place] and place != itinerary.cursor()
                if (early and size > slack_bytes) or (guard and not guard.grant(file, size)):
                    return reads, Lack.SLACK
                copy = buffer.reserve(file, size) if size <= room_bytes else None
                if copy is None:
                    return reads, Lack.ROOM
                if guard:
                    guard.count(file, size)
                if early:
                    itinerary.count_early(file, size, visit.step)
                    slack_bytes -= size
                room_bytes -= size
                self._allowance -= 1
                self._visits.expect(copy, visit)
                visit.last_file = file
                reads.append(Read(copy.id, file, size, adler32[file], copy.store.name))
            if place >= 0:
                itinerary.strike(place)
            else:
                itinerary.paid(file, visit.cartridge)
            del files[-1], places[-1]
        return reads, Lack.NOTHING

    def _has_few(self, visit: Visit) -> bool:
        reads = len(visit.pending)
        if visit.pending_bytes >= self._start_bytes:
            return reads >= 1 + visit.mounted
        return reads >= FEW_READS and visit.pending_bytes >= self._few_bytes

    def _slack(self, itinerary: Itinerary) -> float:
        idle_bytes = max(self.budgets.idle_bytes - itinerary.plan.counted_idle_bytes, 0)
        return itinerary.slack_bytes(self._buffer.shares) - idle_bytes

    def _room_beside_owed(self, itinerary: Itinerary, visit: Visit) -> float:
        if not itinerary.owed_bytes or visit.step < 0:
            return np.inf
        largest_bytes = max(max(owed.values()) for owed in itinerary.owed.values())
        gaps_bytes = (len(self._buffer.shares) - 1) * largest_bytes
        return self._buffer.free_bytes - itinerary.owed_bytes - gaps_bytes

    def _open_visits(self, itinerary: Itinerary) -> None:
        """Keep a visit feeding for each drive. One that has all its reads needs a successor."""
        visits, drives = self._visits, self.drives
        limit = self._context.catalog.site.drive_limit
        # The library chooses the drives, so only the number of visits can keep it to a limit.
        unlimited = limit is None or limit >= len(visits.drives)
        self.lack, self._examined = Lack.NOTHING, 0
        while self.lack is Lack.NOTHING and len(visits.feeding) < drives:
            if len(visits.open) >= (1 + unlimited) * drives and not (
                unlimited and mount_rule.queue_is_short(visits.timing, visits.open.values(), drives)
            ):
                break
            if not self._allowance:
                return
            self.lack = self._open_visit(itinerary)
        if self.lack is Lack.ROOM and itinerary.plan.pinned_bytes:
            self.obstructed |= bool(self.budgets.idle_bytes or itinerary.owed_bytes)
        visits.changed = self._examined >= MAX_STEPS_EXAMINED
        if visits.changed:
            self.lack = Lack.NOTHING
            self._context.wake(self._context.now)

    def _open_visit(self, itinerary: Itinerary) -> Lack:
        busy = {visit.cartridge for visit in self._visits.open.values()} | self.closed
        busy |= self._visits.obstacles.resting.keys()
        lacks = set()
        for cartridge, files in self._owed(itinerary, busy):
            lacks.add(self._fetch(itinerary, cartridge, files))
            if Lack.NOTHING in lacks:
                return Lack.NOTHING
        if self._stuck_for_room:
            return Lack.ROOM
        blocked = itinerary.bits(self.budgets.soft)
        for wanted in self._urgent(itinerary):
            if self._search(itinerary, blocked | JOINED, wanted, busy) is Lack.NOTHING:
                return Lack.NOTHING
        lack = self._search(itinerary, blocked, 0, busy)
        if lack is Lack.SLACK:
            step = itinerary.cursor_step()
            self.obstructed = all(visit.step != step for visit in self._visits.open.values())
            if self._search(itinerary, blocked | JOINED, 0, busy) is Lack.NOTHING:
                return Lack.NOTHING
        elif lack is Lack.ROOM and not self._visits.open:
            # The certificate covers only joined files, so another must never be in their way.
            lack = self._search(itinerary, blocked, JOINED, busy)
            return lack if lack is Lack.NOTHING else Lack.ROOM
        return Lack.ROOM if lack is Lack.FILES and lacks - {Lack.FILES} else lack

    def _fetch(self, itinerary: Itinerary, cartridge: int, files: list[int]) -> Lack:
        """Begin a visit that is no step of the plan."""
        visit = Visit(self._context.new_id(), cartridge, self._context.now)
        visit.files = sorted(files, key=self._media.position, reverse=True)
        visit.places = [-1] * len(visit.files)
        return self._begin(itinerary, visit)

    def _owed(self, itinerary: Itinerary, busy: Set[int]) -> list[tuple[int, list[int]]]:
        """The files to read again, by cartridge. Where gaps matter, the largest are placed first:
        they all had room together once, but a small one could now spoil a large one's node.
        """
        owed = [(c, list(files)) for c, files in itinerary.owed.items() if c not in busy]
        if not self._buffer.packing:
            return owed
        closed, ordered = self.closed, self._buffer.by_file
        sizes = [
            size
            for cartridge, files in itinerary.owed.items()
            for file, size in files.items()
            if cartridge not in closed and file not in ordered and self._queues.wanted(file)
        ]
        least = max(
            [size for size in sizes if size <= max(self._buffer.shares, default=0)], default=0
        )
        return [(c, [f for f in files if itinerary.owed[c][f] >= least]) for c, files in owed]

    def _urgent(self, itinerary: Itinerary) -> Iterator[int]:
        """The sets of campaigns that go ahead of the sweep, the highest priority first."""
        levels: dict[int, list[int]] = {}
        for queue in self._queues.live.values():
            if queue.open_tasks:
                levels.setdefault(queue.campaign.facts.priority, []).append(queue.id)
        if len(levels) > 1:
            fillers = sum(visit.filler for visit in self._visits.open.values())
            if not self.budgets.congested or fillers + 1 > FILLER_SHARE * self.drives:
                for priority in sorted(levels, reverse=True)[:-1]:
                    if bits := itinerary.bits(levels[priority]):
                        yield bits

    def _search(self, itinerary: Itinerary, blocked: int, wanted: int, busy: Set[int]) -> Lack:
        """Begin a visit for the first step that has files to read, if there is room for it."""
        plan = itinerary.plan
        for step in itinerary.steps(blocked, wanted, self.drives):
            cartridge = int(plan.cartridge[step])
            if cartridge in busy:
                continue
            self._examined += 1
            if self._examined >= MAX_STEPS_EXAMINED:
                break
            places = itinerary.places(step, blocked, wanted, self._files.claims)
            if not len(places):
                continue
            lack = self._lack_for_start(itinerary, step, places)
            if lack is Lack.NOTHING:
                visit = Visit(self._context.new_id(), cartridge, self._context.now)
                visit.step, visit.filler = step, wanted <= JOINED
                self._load(itinerary, visit, places)
                lack = self._begin(itinerary, visit)
            if lack is not Lack.FILES:
                return lack
            itinerary.pass_over(step, blocked, wanted)
        return Lack.FILES

    def _lack_for_start(self, itinerary: Itinerary, step: int, places: Ints) -> Lack:
        """A mount is not worth making for a trickle, unless nothing else is being read."""
        if not self._visits.feeding:
            return Lack.NOTHING
        plan = itinerary.plan
        size = self._files.size[plan.files[places]]
        if self._buffer.free_bytes < min(size.sum(), self._start_bytes):
            return Lack.ROOM
        if plan.pinned_bytes and step != itinerary.cursor_step():
            joined_bytes = size[plan.joined[plan.files[places]]].sum()
            if joined_bytes and self._slack(itinerary) < min(joined_bytes, self._start_bytes):
                return Lack.SLACK
        return Lack.NOTHING

    def _begin(self, itinerary: Itinerary, visit: Visit) -> Lack:
        lack = self._top_up(itinerary, visit)
        if visit.id not in self._visits.open:
            return Lack.FILES if lack is Lack.NOTHING else lack
        if lack is not Lack.NOTHING:
            self._stuck[visit.id] = visit
        return Lack.NOTHING
