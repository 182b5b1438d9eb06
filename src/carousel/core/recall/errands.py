"""Sends drives to the requests' stops, in their turn, and gives them back to the sweep.

An *errand* is one stop being read. It takes a free drive, or the one that has its cartridge, or
ends the visit of whoever is furthest beyond its share. When it is done the sweep reads on there, so
a request costs the sweep one mount and not two.
"""

from collections import deque
from dataclasses import dataclass, field
from itertools import islice

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog.campaign import LAST_CLAIMING
from carousel.core.catalog.ties import gains_if_it_yields
from carousel.core.context import Context
from carousel.core.plan.demand import Flags, Ints
from carousel.core.recall.admission import Admission
from carousel.core.recall.libraries import Library
from carousel.core.recall.orders import MAX_READS_AHEAD, has_long_order, short_order_bytes
from carousel.core.recall.requests import CLEAN_FRACTION, toll_s
from carousel.core.recall.stops import Due, Line
from carousel.core.recall.turns import CLEAR_LEAD, Turns
from carousel.core.recall.visits import FEW_READS, Visit, Visits
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.core.tasks.readers import WIDE_READERS
from carousel.protocol.tape import Read, Timing

COUNT_PAUSE_S = 0.03  # for each 100 campaigns that a count goes through: twenty times their cost
LONG_TOLLS = 2  # an errand is ended early only with so many tolls' worth left
MAX_STOPS_PER_STEP = 256


@dataclass(slots=True, eq=False)
class Errand:
    visit: Visit
    line: Line
    due: Due = field(default_factory=dict)
    files: deque[int] = field(default_factory=deque)  # yet to be ordered
    booked: frozenset[int] = frozenset()
    left_bytes: int = 0
    skipped: bool = False  # some files, which may not be read for now
    began_at: float = 0
    starts: dict[Line, int] = field(default_factory=dict)  # positions of the other stops there


class Errands:
    def __init__(
        self, context: Context, parts: tuple[Buffer, TaskQueues, Visits, Admission]
    ) -> None:
        self._context, self._files = context, context.catalog.files
        self._buffer, self._queues, self._visits, self._sweep = parts
        self._requests, self._turns = self._sweep.requests, self._sweep.turns
        self._stops, self._orders = self._requests.stops, self._sweep.orders
        self.by_visit: dict[int, Errand] = {}
        self.cramped: set[Line] = set()  # they have found no room
        self.waiting: set[tuple[Line, int]] = set()  # stops whose files may not be read for now
        self.shut_by: set[int] = set()  # the campaigns for whose sake healthy requests wait there
        self._loose: dict[int, Visit] = {}  # their errands are done, in this step
        self._open: dict[int, Visit] = {}  # by cartridge
        self._closed: frozenset[int] = frozenset()
        self._seen: object = None  # how things stood when `waiting` was last cleared
        self._next_count_at, self._count_put_off = context.now, False
        self._used_bytes = 0  # of the buffer, when a line last found no room
        self._allowance = 0
        self._moved = False  # an errand has begun or ended in this step
        self._due = False  # the drives are to be offered

    def review(self) -> None:
        """Time has passed, or something has changed that no other event tells of."""
        self._seen = None

    def are_stuck(self) -> bool:
        return bool(self.cramped or self.waiting) and not self.by_visit

    def stuck(self) -> list[TaskQueue]:
        """Return the first healthy request of each line that cannot go on."""
        stops = {
            line: cartridge
            for line in self.cramped
            for library in self._visits.libraries
            if (cartridge := self._stops.first(library, line, lambda *_: False)) is not None
        }
        found = (
            self._stops.at(line, cartridge)
            for line, cartridge in (stops | dict(self.waiting)).items()
            if not line.stalled
        )
        queues = (self._queues.requests.get(min(due, key=due.__getitem__)) for due in found if due)
        return list(filter(None, queues))

    def go_first(self) -> None:
        """Feed the errands, and begin those that come before the sweep."""
        visits, requests = self._visits, self._requests
        self._due = False
        if not (visits.trusted and visits.timing) or self._buffer.taking_in:
            return
        requests.list_some(visits.timing)
        unseated = len(self._queues.on_tape) > len(self._queues.seats)
        if not (unseated or self.by_visit or self._stops.counts or requests.holds_any):
            return
        self._orders.begin_step(max(self._sweep.drives, 1), None)
        self._allowance = MAX_STOPS_PER_STEP
        self._follow_changes()
        for number in sorted(visits.hungry.keys() & self.by_visit.keys()):
            del visits.hungry[number]
            self._feed(self.by_visit[number])
        self._due = bool(self._stops.counts and (visits.changed or requests.changed or self._loose))
        requests.offered()
        for library in visits.libraries if self._due else ():
            self._offer(library, first=True)
        self._hand_back()

    def go_last(self) -> None:
        """Offer the drives that the sweep has left."""
        visits = self._visits
        for library in visits.libraries if self._due else ():
            if len(visits.feeding_in[library]) < self._sweep.drives_in(library):
                self._offer(library, first=False)
        self._hand_back()
        if self._moved:
            self._moved = False
            for turns in self._turns.values():
                turns.refresh()

    def _hand_back(self) -> None:
        for visit in self._loose.values():
            self._sweep.resume(visit)
        self._loose.clear()

    def _follow_changes(self) -> None:
        sweep, visits, requests = self._sweep, self._visits, self._requests
        for errand in list(self.by_visit.values()) if visits.changed else ():
            if errand.visit.id not in visits.feeding:
                self._end(errand)
        seen = requests.barring, requests.bar_requests, sweep.terms
        freed = bool(self.cramped) and self._buffer.used_bytes < self._used_bytes
        due = bool(self.cramped or requests.holds_any) and seen != self._seen
        if self._may_count(due) or requests.is_stale(visits.read_bytes, self._buffer.used_bytes):
            errands = self.by_visit.values()
            on_order = [(e.line, e.visit.pending_bytes) for e in errands if not e.booked]
            requests.recount(on_order, visits.read_bytes, self._buffer.used_bytes)
        if freed or seen != self._seen:
            requests.offer_again(bool(self.cramped))
            self.cramped.clear()
        if seen != self._seen:
            self._seen = seen
            self.waiting.clear()
            self.shut_by.clear()
            requests.offer_again(self._stops.unpark())

    def _may_count(self, due: bool) -> bool:
        """Say whether to count the accounts now. Among many requests, that may be put off."""
        context, queues = self._context, self._queues
        if not (due or self._count_put_off):
            return False
        if context.now < self._next_count_at:
            self._count_put_off = True
            context.wake(self._next_count_at)
            return False
        if self._count_put_off:  # lines have since been turned away on the strength of the old one
            self._count_put_off, self._seen = False, None
        hundreds = (len(queues.running) + len(queues.booked)) // 100
        self._next_count_at = context.now + hundreds * COUNT_PAUSE_S
        return True

    def _offer(self, library: Library, *, first: bool) -> None:
        """Begin errands in their lanes' order, for as long as one finds a drive."""
        visits, turns = self._visits, self._turns[library]
        if not (timing := library.timing):
            return
        closed, self._closed = self._closed, self._sweep.barred | visits.libraries.resting
        self._stops.unpark(closed - self._closed)
        while self._orders.allowance and self._allowance > 0 and library.obstacles.may_visit:
            before, self._open = self._open, {v.cartridge: v for v in visits.open.values()}
            self._stops.unpark(before.keys() - self._open.keys())
            holders, drives = self._holders(library)
            movable = [v for v in holders if not v.on_errand or self._is_long(v)]
            surplus = 0 if _waits_anyway(timing) else len(holders) + 1 - drives
            lines = [line for line in self._stops.lines(library) if line not in self.cramped]
            if not lines or (surplus > 0 and not movable):
                return
            turns.refresh()
            lines = turns.in_order(lines, timing)
            movable = self._cheapest_first(movable, turns) if surplus > 0 else []
            if not any(self._try(library, line, movable, surplus, first) for line in lines):
                return
        if library.obstacles.may_visit:
            self._requests.offer_again(True)
            self._context.wake(self._context.now)

    def _holders(self, library: Library) -> tuple[list[Visit], int]:
        """Return the visits with which an errand there competes, and for how many drives."""

        def holding(visits: dict[int, Visit]) -> list[Visit]:
            return [v for v in visits.values() if v.more or (v.pending and not v.withdrawn)]

        here, drives = holding(self._visits.open_in[library]), self._sweep.drives_in(library)
        if len(here) < drives and self._sweep.at_limit:  # which is on all libraries together
            return holding(self._visits.open), self._sweep.drives
        return here, drives

    def _is_shut(self, line: Line, cartridge: int) -> bool:
        if cartridge in self._closed or (line, cartridge) in self.waiting:
            return True
        if not (visit := self._open.get(cartridge)):
            return False
        if errand := self.by_visit.get(visit.id):
            return errand.line == line or not self._may_oust(line, visit)
        if visit.id in self._visits.feeding:
            return False
        timing = visit.library.timing
        return not (timing and has_long_order(visit)) or _waits_anyway(timing)

    def _is_long(self, visit: Visit) -> bool:
        """Return whether an errand has had a fair turn, and has as much again left."""
        if not (timing := visit.library.timing):
            return True
        errand, long_s = self.by_visit[visit.id], LONG_TOLLS * toll_s(timing)
        left_s = errand.left_bytes / timing.drive_bytes_per_s
        return min(self._context.now - errand.began_at, left_s) >= long_s

    def _cheapest_first(self, found: list[Visit], turns: Turns) -> list[Visit]:
        """Return these visits in the order in which they give way."""
        libraries, sweep = self._visits.libraries, self._sweep
        on_drives = {drive.visit for it in libraries for _, drive in it.drives.values()}
        lanes = sorted({visit.lane for visit in found if visit.lane}, key=turns.standing)
        ranks = {lane: -rank for rank, lane in enumerate(lanes)} | {None: -len(lanes)}
        worths = {visit.id: sweep.worth(visit) for visit in found}
        least = min([worths[v.id][0] for v in found if not v.on_errand], default=0)

        def cost(visit: Visit) -> tuple[object, ...]:
            if visit.id in self._loose:
                return (-1,)
            worth = worths[visit.id]
            # One that waits for a drive costs no mount, but a short campaign's has to get there.
            spare = visit.id not in on_drives and not visit.on_errand and worth[0] <= least
            return not spare, not visit.more, ranks[visit.lane], not visit.mounted, worth

        return sorted(found, key=cost)

    def _may_oust(self, line: Line, visit: Visit) -> bool:
        errand, turns = self.by_visit.get(visit.id), self._turns[visit.library]
        if visit.id in self._loose or not (errand or visit.lane):
            return not line.stalled and turns.sweeps_lead(line.lane) <= 0
        if line.stalled:
            return False
        if not errand:
            return bool(visit.lane) and turns.lead(line.lane, visit.lane or line.lane) >= 0
        if not self._is_long(visit):
            return False
        return errand.line.stalled or turns.lead(line.lane, errand.line.lane) > CLEAR_LEAD

    def _try(
        self, library: Library, line: Line, movable: list[Visit], surplus: int, first: bool
    ) -> bool:
        """Begin the line's next errand if it may have a drive, for which `surplus` of the visits
        must give way. Say whether anything has changed.
        """
        cartridge = self._stops.first(library, line, self._is_shut)
        if cartridge is None or not self._sweep.drives_in(library):
            return False
        visit, ousted = self._open.get(cartridge), list[Visit]()
        if visit:
            if not self._may_oust(line, visit):
                return False
        elif surplus > 0:
            ousted = list(islice((v for v in movable if self._may_oust(line, v)), surplus))
            if len(ousted) < surplus:
                return False
        elif first and (line.stalled or self._turns[library].sweeps_lead(line.lane) > 0):
            return False
        self._allowance -= 1
        errand = Errand(visit or self._visits.new(cartridge), line)
        self._load(errand)
        if not (errand.files and self._has_room(errand, errand.files[0])):
            self._put_back(errand)
            return True
        for holder in ousted:
            self._oust(holder)
            self._visits.withdraw(holder)
        if not visit and self._sweep.at_limit:
            self._put_back(errand)
            return False
        self._begin(errand)
        return True

    def _oust(self, visit: Visit) -> None:
        if errand := self.by_visit.get(visit.id):
            self._end(errand)
        self._loose.pop(visit.id, None)

    def _begin(self, errand: Errand) -> None:
        visit, errand.began_at = errand.visit, self._context.now
        self._oust(visit)
        for copy in visit.pending.values():  # or its own reads would wait behind these
            self._visits.take_back(copy)
        visit.serve(errand.line.lane, on_errand=True)
        if visit.id in self._visits.open and visit.id not in self._visits.feeding:
            self._visits.order(visit, [])  # so that it keeps its drive
        self.by_visit[visit.id], self._moved = errand, True
        self._feed(errand)

    def _load(self, errand: Errand) -> None:
        """Take up the line's stop on the errand's cartridge, which may be a further one."""
        due, files, booked = self._requests.take_stop(errand.line, errand.visit.cartridge)
        errand.due, errand.booked = errand.due | due, frozenset(booked.tolist())
        if len(files):
            shut = self._are_shut(errand, files) & ~np.isin(files, booked)
            errand.skipped |= bool(shut.any())
            errand.files, errand.left_bytes = deque(files[~shut].tolist()), 0
            errand.left_bytes = self._files.bytes_of(files[~shut])

    def _are_shut(self, errand: Errand, files: Ints) -> Flags:
        """Return which files would stay on disk for somebody who may have no more, or would count
        towards a proof that is not in force.
        """
        sweep, buffer, requests = self._sweep, self._buffer, self._requests
        barring = set(requests.barring if errand.line.stalled or requests.bar_requests else ())
        if sweep.spare_bytes < sweep.budgets.kept_bytes + CLEAN_FRACTION * buffer.room_bytes:
            barring |= sweep.budgets.hard
        crowded = set() if errand.line.stalled else set(barring)
        barring |= sweep.clogged
        if not sweep.proof:
            barring |= {queue.id for queue in self._queues.swept.values() if not queue.single}
        shut = np.zeros(len(files), np.bool_)
        readers = self._queues.readers if barring else None
        for campaign, its, tasks in readers.of(files, WIDE_READERS) if readers else ():
            if campaign in barring:
                claiming = self._queues.all[campaign].campaign.state[tasks] <= LAST_CLAIMING
                shut |= np.isin(files, its[claiming])
                if campaign in crowded and claiming.any() and self._is_held_up(errand, campaign):
                    self.shut_by.add(campaign)
        return shut

    def _is_held_up(self, errand: Errand, by: int) -> bool:
        catalog = self._context.catalog
        waiters = (catalog.campaigns[number] for number in errand.due)
        return any(gains_if_it_yields(catalog, it, catalog.campaigns[by]) for it in waiters)

    def _has_room(self, errand: Errand, file: int) -> bool:
        size, line, requests = self._files.size.item(file), errand.line, self._requests
        if file in errand.booked:
            fits = size <= self._buffer.free_bytes
        elif not requests.allow(line, size):
            fits = False
        elif not (fits := size <= self._sweep.spare_bytes) and not line.stalled:
            requests.ask_for_room(line, max(errand.left_bytes, size))
        if not fits:
            self._cramp(line)
        return fits

    def _cramp(self, line: Line) -> None:
        self.cramped.add(line)
        self._used_bytes = self._buffer.used_bytes

    def _feed(self, errand: Errand) -> None:
        visit, reads = errand.visit, list[Read]()
        if not (timing := visit.library.timing):
            return
        lasted = self._context.now - errand.began_at > LONG_TOLLS * toll_s(timing)
        if lasted and errand.files and self._must_give_way(errand):
            self._end(errand)
            self._loose[visit.id] = visit
            return
        while not errand.files and self._load_next(errand):
            pass
        whole = _waits_anyway(timing) or timing.orders_whole_visits
        most_bytes = np.inf if whole else short_order_bytes(timing)
        while errand.files and self._orders.allowance and len(visit.pending) < MAX_READS_AHEAD:
            if visit.pending_bytes >= most_bytes and len(visit.pending) >= FEW_READS:
                break
            if not self._order(errand, errand.files[0], reads):
                break
            errand.left_bytes -= self._files.size.item(errand.files.popleft())
        visit.want_more(most_bytes * 2 / 3 if errand.files else 0)
        if reads:
            self._visits.order(visit, reads)
        if errand.files and not self._orders.allowance:
            self._visits.feed_later(visit)
            self._context.wake(self._context.now)
        elif not visit.pending or (_waits_anyway(timing) and not visit.mounted):
            self._end(errand)
            if visit.mounted and not visit.failed:
                self._loose[visit.id] = visit
            else:
                self._visits.close(visit)

    def _load_next(self, errand: Errand) -> bool:
        """Go on to another stop on the same cartridge, which saves its line a mount. Those ahead
        come first, and the rest on the way back.
        """
        cartridge, turns = errand.visit.cartridge, self._turns[errand.visit.library]
        lines = [
            line
            for line in self._stops.lines_at(cartridge)
            if line not in self.cramped
            and (line, cartridge) not in self.waiting
            and (line == errand.line or not (line.stalled or turns.sweeps_lead(line.lane) > 0))
        ]
        if not lines or errand.visit.failed:
            return False
        starts, (_, head) = errand.starts, self._sweep.worth(errand.visit)
        starts |= {x: self._requests.start_of(x, cartridge) for x in lines if x not in starts}
        line = min(lines, key=lambda line: (starts[line] < head, abs(starts[line] - head)))
        del starts[line]
        if line != errand.line:
            self._put_back(errand)
            errand.line, errand.due, errand.skipped, self._moved = line, {}, False, True
            errand.visit.serve(line.lane, on_errand=True)
        self._load(errand)
        return True

    def _must_give_way(self, errand: Errand) -> bool:
        turns = self._turns[errand.visit.library]
        turns.refresh()
        if errand.line.stalled:
            return turns.sweep_is_hungry
        return turns.sweeps_lead(errand.line.lane) > CLEAR_LEAD

    def _order(self, errand: Errand, file: int, reads: list[Read]) -> bool:
        """Order the file's read, or pass over it. False if it finds no room."""
        visit, guard, booked = errand.visit, self._sweep.guard, file in errand.booked
        size = self._files.size.item(file)
        if self._buffer.counted_at[file] or not self._files.claims_at[file]:
            return True
        if not self._has_room(errand, file):
            return False
        if file in visit.failed or not (booked or self._sweep.grants(file, size)):
            errand.skipped = True
            return True
        if not self._orders.order(visit, file, size, reads, guard):
            self._cramp(errand.line)
            return False
        self._sweep.ordered_by_others(file)
        if booked:
            self._requests.booking.ordered(size)
        else:
            self._requests.charge(errand.line, size)
        return True

    def _end(self, errand: Errand) -> None:
        del self.by_visit[errand.visit.id]
        errand.visit.serve(None)
        self._moved = True
        self._put_back(errand)
        self._requests.offer_again(self._stops.unpark([errand.visit.cartridge]))

    def _put_back(self, errand: Errand) -> None:
        stop = errand.line, errand.visit.cartridge
        if errand.due and (errand.files or errand.skipped):
            self._stops.add(*stop, errand.due)
        if errand.skipped and not (errand.files or errand.visit.failed):
            self.waiting.add(stop)


def _waits_anyway(timing: Timing) -> bool:
    """Whether the site mounts small orders only after a wait, which no drive should be kept for."""
    return bool(timing.mount_rule and timing.mount_rule.age_s)
