"""Which cartridge a campaign's next drive goes to."""

import math
from collections import deque
from collections.abc import Callable
from itertools import islice

import numpy as np

from carousel.core.context import Context
from carousel.core.plan.demand import Ints, distinct
from carousel.core.recall.libraries import Library
from carousel.core.recall.media import Media
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.balance import Balance
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.index import FEW_TASKS
from carousel.core.recall.steering.line import first_of
from carousel.core.recall.steering.needs import Need, Refusal, Standing
from carousel.core.recall.steering.reading import ERRAND, Reading, Turn
from carousel.core.recall.steering.room import Room, Welcome
from carousel.core.recall.steering.scale import Scale
from carousel.core.recall.steering.turns import Turns
from carousel.protocol.travel import hop_s

WORTH = 96  # debts get a mount once the tasks that wait for them hold this part of the free room
ERRANDS = 48  # cartridges with debts, for each drive that stays on errands
NEAR = 2  # times the drives: a cartridge so near the route's head is swept when it has debts
TRIES = 8  # the bound on every search
MAX_OPENED_WHOLE = 4_096  # tasks of one stop
ERRAND_TURNS = 2  # allowances: a stop whose files have more readers is swept, which can pause

MayHave = Callable[[Need, int], bool]  # says whether the campaign may have a cartridge now


class Routes:
    def __init__(
        self,
        context: Context,
        media: Media,
        rules: tuple[Books, Room, Turns, Reading, Balance],
        scale: Scale,
    ) -> None:
        self._files, self._media, self._scale = context.catalog.files, media, scale
        self._most_readers = ERRAND_TURNS * context.allowance.whole
        self._books, self._room, self._turns, self._reading, self._balance = rules
        self.awaits_line = False  # a linked production is about to come in, and change the routes
        self.resume: dict[int, int] = {}  # cartridge: where its last sweep was interrupted

    def lay(self, need: Need) -> None:
        """First where older productions read too, then as the line goes, then where no other
        library can take over, then the fullest.
        """
        rank, callers = self._room.line.rank, self._books.callers
        volume = need.index.leads.bytes if need.index else {}
        elders = [it for it in self._room.productions if it.since < need.since]
        if not (elders and self._room.shared_bytes(need)):
            elders = []

        def order(cartridge: int) -> tuple[bool, float, bool, int]:
            is_alone = not any(it in callers[cartridge] for it in elders)
            # Neighbouring tranches share cartridges, so they keep their order.
            last = cartridge if self._files.tranches else -volume[cartridge]
            return is_alone, rank.get(cartridge, math.inf), cartridge in self._balance.doubled, last

        need.routes, need.slowdown = {}, self._slowdown(need)
        for cartridge in sorted(need.stops, key=order):
            need.routes.setdefault(self._media.libraries.of(cartridge), deque()).append(cartridge)

    def _slowdown(self, need: Need) -> float:
        """Return how much the moves between files prolong the reading, on a few of the stops."""
        if not need.index or need.linked or need.index.count <= FEW_TASKS:
            return 1  # linked tasks have files beside their leads, and few files cost mostly mounts
        timing, reading_s, moving_s = self._scale.timing, 0.0, 0.0
        for cartridge in islice(need.stops, 0, None, len(need.stops) // TRIES + 1):
            files = distinct(need.index.leads.at(cartridge)[0])
            positions, sizes = self._media.positions(files, cartridge), self._files.size[files]
            gaps = np.maximum(np.sort(positions)[1:] - np.sort(positions + sizes)[:-1], 0)
            reading_s += sizes.sum() / timing.drive_bytes_per_s
            moving_s += hop_s(timing, gaps, np.minimum).sum() + timing.file_s * len(files)
        return float(1 + moving_s / reading_s) if reading_s else 1

    def plan(self, need: Need, library: Library, may_have: MayHave) -> Turn | None:
        """Return debts that are worth a mount, or the route's next cartridge, or any debts."""
        turn = self._collect(need, may_have, self._turns.is_quick(need))
        found = turn or self._follow_route(need, library, may_have)
        if isinstance(found, Turn):
            return found
        need.refusal = found or need.refusal
        if found and self._room.may_use_lane(need) and (first := first_of(need)):
            self._room.try_open(need, first[1], need, Welcome())  # a chain's lane takes no other
        is_out_of_turn = found and found.cause in (Cause.PINS, Cause.TURN)
        if found and is_out_of_turn and not any(may_have(need, it) for it in need.owed):
            self._room.follow_line(need, found)
        return self._collect(need, may_have, is_pressed=True)

    # The route.

    def put_last(self, need: Need, cartridge: int) -> None:
        """A sweep has left strays there. Others will mostly have read them by the route's end."""
        need.put_last.add(cartridge)
        if (route := need.routes.get(self._media.libraries.of(cartridge))) and cartridge in route:
            route.remove(cartridge)
            route.append(cartridge)

    def _follow_route(
        self, need: Need, library: Library, may_have: MayHave
    ) -> Turn | Refusal | None:
        """A stop at which a sharer is in the way goes to the route's end."""
        if not (route := need.routes.get(library)) or (self.awaits_line and not need.is_request):
            return None
        holds_room = (need.has_opened or need.backlog_bytes) and not self._room.may_use_lane(need)
        if holds_room and not self._reading.may_sweep(need):
            while need.is_request and route and not self._books.waiting_at(need, route[0]):
                route.popleft()  # others have read its files there
            return Refusal(Cause.ROOM, need) if route else None
        at, tries, found = 0, TRIES, None
        if library.obstacles.slowed:  # while every read fails, the visits are spread
            route.rotate(-int(len(route) * (math.sqrt(5) - 1) / 2))
        while at < len(route) and tries:
            if route[at] in need.stops and not may_have(need, route[at]):
                at += 1
            elif not (stop := self._books.waiting_at(need, cartridge := route[at])):
                del route[at]
            elif isinstance(found := self._begin_or_spill(need, cartridge, stop, tries), Turn):
                self._reading.look_ahead(need, route[min(at + self._scale.drives, len(route) - 1)])
                return found
            elif found and not self._room.is_passable(found):
                return found
            else:
                tries -= 1
                if found:
                    del route[at]
                    route.append(cartridge)
        return found

    def _begin_or_spill(
        self, need: Need, cartridge: int, stop: tuple[Ints, Ints], tries: int
    ) -> Turn | Refusal | None:
        """A production that has found a sharer in the way of stop after stop goes on further."""
        found = self.begin(need, cartridge, stop)
        if not (isinstance(found, Refusal) and found.cause is Cause.SHARER):
            need.stops_passed *= not isinstance(found, Turn)
            return found
        need.stops_passed += 1
        if tries <= TRIES // 2 and need.stops_passed >= min(len(need.stops), TRIES**2):
            return self.begin(need, cartridge, stop, spills=True)
        return found

    def begin(
        self, need: Need, cartridge: int, stop: tuple[Ints, Ints], *, spills: bool = False
    ) -> Turn | Refusal | None:
        """Open a task at a stop, for a sweep. A quick campaign's short stop is opened whole."""
        turn, found, (files, tasks) = Turn(cartridge, need, is_sweep=True), None, stop
        turn.welcome.spills = spills
        if self._turns.is_quick(need) and self._is_errand(need, cartridge, files):
            turn.is_sweep = False
            self._books.look_up(distinct(files).tolist())
            for file, task in zip(files.tolist(), tasks.tolist(), strict=True):
                found = self._try_open(turn, file, task) or found
            return turn if cartridge in need.owed else found
        turn.start = self.resume.get(cartridge, 0)
        turn.wraps, positions = turn.start > 0, self._media.positions(files, cartridge)
        order = np.argsort(positions)
        ahead = int(positions[order].searchsorted(turn.start)) % len(order)
        rows = [ahead, len(order) // 2, -1]
        if need.refusal and self._room.is_passable(need.refusal):  # any task may be free of that
            rows += [int(len(order) * (need.nap_s * (n + math.pi) % 1)) for n in range(TRIES)]
            self._books.look_up(list(dict.fromkeys(files[order[rows]].tolist())))
        for row in order[rows].tolist():
            found = self._try_open(turn, files.item(row), tasks.item(row))
            if not found and cartridge in need.owed:
                return turn
            if not found or not self._room.is_passable(found):
                return found
        return found

    def _try_open(self, turn: Turn, file: int, task: int) -> Refusal | None:
        need = turn.owner
        if need.linked and not self._reading.waits(need, task, file):
            return None
        return self._room.try_open(need, task, need, turn.welcome)

    def _is_errand(self, need: Need, cartridge: int, files: Ints) -> bool:
        """Return whether the stop is short, and a sweep there would read for no production.

        What is opened whole passes the limits on backlogs, so it must be little of the cap.
        """
        others = (it for it in self._room.productions if it is not need and cartridge in it.stops)
        if len(files) > MAX_OPENED_WHOLE or self._books.readers_of(files) > self._most_readers:
            return False
        if not all(self._turns.passes_over(need, other) for other in others):
            return False
        scale = self._scale
        most_bytes = min(ERRAND * scale.toll_bytes, scale.cap_bytes / 4 / scale.drives)
        return bool(self._files.size[distinct(files)].sum() < most_bytes)

    # Debts.

    def _collect(self, need: Need, may_have: MayHave, is_pressed: bool) -> Turn | None:
        """Return a turn for the debts that free most. Errands that are due go before fronts."""
        if not need.owed:
            return None
        free_bytes, is_roomy = self._reading.free_for(need), self._reading.may_sweep(need)
        best, chosen = (False, -1.0), None
        if len(need.owed) > ERRANDS * (self._turns.errands + 1):
            free_bytes = 0  # or debts would pile up while all drives sweep, and stop the sweeps
        for cartridge, files in need.owed.items():
            is_due = WORTH * (gain := sum(files.values())) > free_bytes
            if (is_due or is_pressed) and (is_due and is_roomy, gain) > best:
                is_front = self._is_front(need, cartridge)
                key = is_due and is_roomy and not is_front, gain
                if key > best and may_have(need, cartridge):
                    best, chosen = key, (cartridge, is_front)
        if not chosen:
            return None
        cartridge, is_front = chosen
        stop = self._turns.is_quick(need) and self._books.waiting_at(need, cartridge)
        if stop and self._is_errand(need, cartridge, stop[0]):
            self.begin(need, cartridge, stop)
        elif is_front and (start := self._first_front(need, cartridge)) is not None:
            return Turn(cartridge, need, is_sweep=True, start=start, wraps=True)
        return Turn(cartridge, need, is_sweep=False)

    def _first_front(self, need: Need, cartridge: int) -> int | None:
        fronts = list(self._books.fronts.intersection(need.owed.get(cartridge, ())))
        return int(self._media.positions(np.array(fronts), cartridge).min()) if fronts else None

    def _is_front(self, need: Need, cartridge: int) -> bool:
        """Return whether a drive that pays the debts there should sweep on."""
        books, rank = self._books, self._room.line.rank
        if not (fronts := books.fronts.intersection(need.owed[cartridge])):
            return False
        if self._turns.is_quick(need):
            return bool(books.waiting_at(need, cartridge))
        route = need.routes.get(self._media.libraries.of(cartridge))
        if route and len(fronts) <= TRIES / 2:
            gap = abs(rank.get(cartridge, 0) - rank.get(route[0], 0))
            if gap >= NEAR * self._scale.drives:
                return False
        callers = list(islice(books.callers[cartridge], TRIES))
        return any(books.waiting_at(other, cartridge) for other in callers)

    # A cartridge that is mounted already.

    def pass_on(
        self, cartridge: int, head: int, last: Turn | None, others: dict[Need, None], stay: bool
    ) -> Turn | None:
        """Return the next turn there: a quick campaign's, or if the drive may stay, anyone's."""
        books, turns = self._books, self._turns
        creditors = islice(books.debts[cartridge].values(), TRIES**2)
        others = others | {need: None for its in creditors for need in its}
        others |= dict.fromkeys(islice(books.callers[cartridge], TRIES**2))
        if not others:
            return None
        rival = turns.claimant(self._media.libraries.of(cartridge))
        first = sorted(others, key=lambda it: (it.party.standing, it.patience_s))[: 2 * TRIES]
        if sum(map(turns.is_quick, first)) > 1:  # all are served, so the nearest goes first
            first.sort(key=lambda it: (it.party.standing, self._distance(it, cartridge, head)))
        for need in first:
            is_owed, is_quick = cartridge in need.owed, turns.is_quick(need)
            yields = not stay or (rival and not is_owed and turns.goes_before(rival[0], need))
            if yields and (not is_quick or need.party.standing[0] is Standing.HEAVY):
                continue
            if stop := books.waiting_at(need, cartridge):
                if is_quick:
                    found = self.begin(need, cartridge, stop)
                else:
                    found = self._sweep_on(need, cartridge, head, last)
                if isinstance(found, Turn):
                    return found
            if is_owed:
                return Turn(cartridge, need, is_sweep=False)
        return None

    def _distance(self, need: Need, cartridge: int, head: int) -> tuple[bool, float]:
        stop = self._turns.is_quick(need) and self._books.waiting_at(need, cartridge)
        files = stop[0] if stop else np.fromiter(need.owed.get(cartridge, ()), np.int32)
        if not (len(files) and self._turns.is_quick(need)):
            return True, math.inf
        position = int(self._media.positions(files, cartridge).min())
        return position < head, position

    def _sweep_on(self, need: Need, cartridge: int, head: int, last: Turn | None) -> Turn | None:
        """Linked tasks are swept only where a sweep has begun. Others are swept from the head.

        A sweep is repeated only if held tasks were in its way, since those may have yielded.
        """
        again = last if last and last.owner is need and last.is_sweep else None
        if (again and again.left_at is None) or not self._reading.may_sweep(need):
            return None
        start = self._first_front(need, cartridge)
        if again and again.left_at is not None:
            start = again.left_at
        elif cartridge not in self._room.line.rank or not last:
            start = head
        elif start is None and (start := self.resume.get(cartridge)) is None:
            return None
        turn = Turn(cartridge, need, is_sweep=True, start=start, wraps=True)
        if self._reading.next_file(turn, head) is None:
            return None
        turn.rows = None  # its first file is a debt now
        return turn
