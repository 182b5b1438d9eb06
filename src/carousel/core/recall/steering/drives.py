"""Keeps every drive on a visit: begins visits, feeds them, passes them on and cuts them short."""

import math
from collections import defaultdict
from dataclasses import dataclass
from functools import partial
from itertools import islice

import numpy as np

from carousel.core.context import Context
from carousel.core.recall import mount_rule
from carousel.core.recall.guarded import Guarded
from carousel.core.recall.libraries import Library
from carousel.core.recall.media import Media
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.batches import Batches
from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.needs import Need, Refusal
from carousel.core.recall.steering.orders import Orders
from carousel.core.recall.steering.reading import Reading, Turn
from carousel.core.recall.steering.room import FIRST_S, Room
from carousel.core.recall.steering.routes import TRIES, Routes
from carousel.core.recall.steering.scale import Scale
from carousel.core.recall.steering.turns import Claim, Turns
from carousel.core.recall.visits import Visit, Visits
from carousel.protocol.tape import Read, Timing
from carousel.protocol.travel import leave_s, read_s, travel_s

WAIT = 0.5  # of the drive time that a cut wastes: how long a visit waits to avoid the cut
LEVEL = 6  # mounts: at the end, the least difference between two cartridges that is worth a cut
NOTICE = 0.5  # of a visit's toll: so long before a drive runs dry, its next turn is chosen
IDLE_TICKS = 36  # over which the drives' idleness is averaged
MAX_CLAIMANTS = 256  # that are tried in one step
FEW_PENDING = 64  # reads on order, whose moves are timed one by one


@dataclass(eq=False, slots=True)
class Mount:
    """A visit, with one turn at a time. A retry has none."""

    visit: Visit
    turn: Turn | None = None
    head: int = 0  # after the last read on order
    ready_at: float = math.inf  # when the cartridge is mounted, and its turn has begun
    dry_at: float = math.inf  # when the reads on order should be over
    look_at: float = math.inf  # when its next turn is to be chosen
    latest: float = math.inf  # when it must have a drive, if it is one too many
    asker: Need | None = None  # the quick campaign for which it was queued under a mount rule
    lacks_owner: bool = False  # it is an earlier leader's, and has had no turn yet
    is_cut: bool = False
    is_parked: bool = False  # it has nothing to read, and keeps its drive while it waits for room


class Drives:
    def __init__(
        self,
        context: Context,
        parts: tuple[Visits, Media, Guarded, Orders, Batches],
        rules: tuple[Books, Room, Turns, Reading, Routes],
        scale: Scale,
    ) -> None:
        self._context, self._files, self._scale = context, context.catalog.files, scale
        self._visits, self._media, self._guarded, self._orders, self._batches = parts
        self._books, self._room, self._turns, self._reading, self._routes = rules
        self.mounts: dict[int, Mount] = {}  # by visit
        self._on: dict[int, Mount] = {}  # by cartridge
        self._waiters: dict[int, dict[Need, None]] = defaultdict(dict)  # found it in use
        self._unusable: frozenset[int] = frozenset()  # cartridges
        self._tries = 0  # of claimants, that this step has left

    # A step.

    def follow_the_visits(self) -> None:
        """Forget the visits that will take no more reads, and take up those that are not known."""
        visits = self._visits
        for number, mount in list(self.mounts.items()):
            if number not in visits.feeding:
                self._end_turn(mount)
            if visits.open.get(number) is not mount.visit:
                self._forget(mount)
        for visit in visits.open.values() if len(visits.open) > len(self.mounts) else ():
            if visit.id not in self.mounts:
                self._adopt(visit)

    def _forget(self, mount: Mount) -> None:
        del self.mounts[mount.visit.id]
        self._turns.recheck = True
        if self._on.get(cartridge := mount.visit.cartridge) is mount:
            del self._on[cartridge]
            for need in self._waiters.pop(cartridge, {}):
                has_ticket = mount.visit.library in need.tickets
                if not has_ticket and (cartridge in need.stops or cartridge in need.owed):
                    self._turns.wake(need)

    def _adopt(self, visit: Visit) -> None:
        mount = self.mounts[visit.id] = self._on[visit.cartridge] = Mount(visit)
        if visit.last_file >= 0:
            mount.head = self._media.position(visit.last_file, visit.cartridge)
        self._time(mount)
        if visit.id in self._visits.feeding:
            visit.more, mount.look_at = True, self._context.now
            mount.lacks_owner = not visit.is_retry

    def _find_owner(self, mount: Mount) -> None:
        """Give an earlier leader's visit a turn, without which nobody could cut it short."""
        pending = islice(mount.visit.pending.values(), TRIES)
        owners = (self._books.claimants(it.file).owners for it in pending if it.file >= 0)
        known = [need for its in owners for need in its if need.index]
        if owner := min(known, key=lambda it: it.haste_s, default=None):
            self._begin_turn(mount, Turn(mount.visit.cartridge, owner, False, is_adopted=True))
            self._turns.recheck = True

    def waits_for(self, need: Need, cartridge: int) -> bool:
        """If the cartridge is in use, have the campaign woken when it is free, and return True."""
        if is_in_use := cartridge in self._on:
            self._waiters[cartridge][need] = None
        return is_in_use

    def is_due(self) -> bool:
        """Return whether a step has anything to decide."""
        if self._visits.hungry or self._turns.recheck:
            return True
        look_at = min([mount.look_at for mount in self.mounts.values()], default=math.inf)
        self._context.wake(look_at)
        return look_at <= self._context.now or any(
            self._turns.is_wanted(it) and self._spare(it) > 0 for it in self._media.libraries
        )

    def advance(self) -> None:
        visits, now = self._visits, self._context.now
        self._unusable = self._guarded.barred | self._media.libraries.resting
        self._context.allowance.begin_phase()
        self._tries, hungry, visits.hungry = MAX_CLAIMANTS, visits.hungry, {}
        for number, mount in list(self.mounts.items()):
            if mount.lacks_owner and number in visits.feeding:
                self._find_owner(mount)
            if number in visits.feeding and (number in hungry or mount.look_at <= now):
                self._feed(mount)
        recheck, self._turns.recheck = self._turns.recheck, False
        for library in self._media.libraries:
            if library.usable_drives and library.trusted:
                self._assign(library)
                if recheck or self._turns.recheck:
                    self._preempt(library)
        self._turns.recheck = not self._may_try
        looks = [mount.look_at for mount in self.mounts.values()]
        self._context.wake(now if self._turns.recheck else min(looks, default=math.inf))

    def _spare(self, library: Library) -> int:
        """Return the drives that have no visit, or that soon will not. It may be negative."""
        visits = self._visits
        spare = self._guarded.drives_in(library) - len(visits.feeding_in[library])
        if library.timing and library.timing.mount_rule:  # those that wait for it take no drive yet
            fed = filter(None, map(self.mounts.get, visits.feeding_in[library]))
            spare += sum(map(self._is_early, fed))
        if len(visits.open_in[library]) > len(visits.feeding_in[library]):
            soon = self._context.now + self._scale.toll_s
            for mount in map(self.mounts.get, visits.open_in[library].keys() - visits.feeding):
                spare -= bool(mount and not mount.is_cut and soon < mount.dry_at < math.inf)
        return spare

    def _is_early(self, mount: Mount) -> bool:
        """Return whether the visit is too short and too young for the site to mount it."""
        return self._context.now < mount_rule.due_at(mount.visit)

    def _assign(self, library: Library) -> None:
        while self._turns.is_wanted(library) and self._may_begin(library):
            if self._spare(library) > 0:
                if not self._begin_any(library):
                    return
                continue
            parked = self._parked(library) if self._spare(library) == 0 else []
            if not (parked and self._begin_any(library)):
                return
            if (parked := [mount for mount in parked if mount.is_parked]) and self._spare(library):
                self._close(min(parked, key=lambda mount: len(mount.visit.pending)))

    @property
    def _may_try(self) -> bool:
        """Whether this step has time for another claimant."""
        return bool(self._tries and self._orders.allowance) and not self._context.allowance.is_spent

    def _may_begin(self, library: Library) -> bool:
        return self._may_try and self._guarded.may_queue(library, counts_full=False)

    def _begin_any(self, library: Library) -> Mount | None:
        """Serve claimants while a drive is free or waits for room, until one needs a mount."""
        while self._may_begin(library) and (first := self._turns.claimant(library)):
            if mount := self._serve(first[0], library):
                return mount
            if self._spare(library) <= 0 and not self._parked(library):
                break
        return None

    def _parked(self, library: Library) -> list[Mount]:
        mounts = (self.mounts[number] for number in self._visits.feeding_in[library])
        return [mount for mount in mounts if mount.is_parked]

    def _serve(self, need: Need, library: Library) -> Mount | None:
        """Give the campaign its next turn. Return the new visit, if that needs a drive."""
        self._tries -= 1
        if self._goes_on_in_place(need, library):
            self._turns.rest(need, library)
            return None
        turn = self._routes.plan(need, library, partial(self._may_have, library))
        if turn and (mount := self._on.get(turn.cartridge)) and mount.visit.more:
            if not self._take_over(mount, turn):
                self._turns.rest(need, library)
                return None
            return None if mount.visit.mounted else mount
        if not (turn and (mount := self._begin(turn))):
            self._turns.rest(need, library)
            return None
        return mount

    def _goes_on_in_place(self, need: Need, library: Library) -> bool:
        """Give the campaign's room to a drive that waits for room on its files, which saves a
        mount. Return whether that drive reads again.
        """
        for mount in self._parked(library):
            if (turn := mount.turn) and (need is turn.owner or need in turn.campaigns):
                self._feed(mount)
                if mount.turn and not mount.is_parked:
                    return True
        return False

    def _may_have(self, library: Library, need: Need, cartridge: int) -> bool:
        """Return whether the cartridge is free, or the campaign may take it over in its drive."""
        if cartridge in self._unusable or self._media.libraries.of(cartridge) is not library:
            return False
        if not (mount := self._on.get(cartridge)):
            return True
        turns, turn = self._turns, mount.turn
        if mount.visit.more and self._is_early(mount) and not turns.is_quick(need):
            return self._orders.may_fill_up(mount.visit) or not self.waits_for(need, cartridge)
        if turn and turn.owner is not need and mount.visit.mounted:
            takes = self._has_read(mount) and turns.is_quick(need)
            if mount.is_parked or (takes and turns.may_cut(need, turn.owner)):
                return True
        return not self.waits_for(need, cartridge)

    # One visit.

    def _begin(self, turn: Turn) -> Mount | None:
        """Open a visit for a turn, unless no read can be ordered."""
        mount, reads = Mount(self._visits.new(turn.cartridge), turn), list[Read]()
        mount.visit.more = True
        self._fill(mount, turn, reads)
        if not reads:
            turn.owner.refusal = turn.owner.refusal or Refusal(Cause.ROOM, turn.owner)
            return None
        self.mounts[mount.visit.id] = self._on[turn.cartridge] = mount
        self._begin_turn(mount, turn)
        # It stays open while it waits, so that others who want the cartridge can follow it.
        if turn.is_quick and self._timing(mount).mount_rule:
            mount.asker = turn.owner
            self._context.timers.set(mount_rule.due_at(mount.visit), self._come_due, mount)
        self._visits.order(mount.visit, reads)
        return mount

    def _begin_turn(self, mount: Mount, turn: Turn) -> None:
        owner, mount.turn, mount.lacks_owner = turn.owner, turn, False
        turn.party, turn.is_quick = owner.party, self._turns.is_quick(owner)
        mount.visit.group = owner.party.group
        if not turn.is_adopted:
            self._reading.read_early(turn)
        self._turns.errands += not (turn.is_sweep or turn.is_quick)
        self._turns.count_turn(owner, owner.party, turn.is_quick, 1)
        if mount.visit.mounted and not turn.is_adopted:
            self._note_ready(mount, self._context.now + self._scale.toll_s / 8)

    def _note_ready(self, mount: Mount, when: float) -> None:
        mount.ready_at = when
        self._context.timers.set(when, self._recheck, mount)

    def _recheck(self, mount: Mount) -> None:
        """Each mount has a timer of its own, or the last to be set would replace the others."""
        self._turns.recheck = True

    def _come_due(self, mount: Mount) -> None:
        self._turns.recheck = True

    def _has_read(self, mount: Mount) -> bool:
        return mount.is_parked or self._context.now >= mount.ready_at

    def _end_turn(self, mount: Mount) -> None:
        self._unpark(mount)
        turn, mount.turn, mount.look_at = mount.turn, None, math.inf
        if not (turn and turn.party):
            return
        if turn.is_sweep:
            self._turns.cut_part += (mount.is_cut - self._turns.cut_part) / 100
            for need in filter(None, turn.campaigns):
                self._books.waiting_at(need, turn.cartridge)  # which drops a stop that is done
        for need in turn.left_strays if turn.is_through else ():
            self._routes.put_last(need, turn.cartridge)
        if turn.is_sweep and not turn.is_quick:
            self._routes.resume.pop(turn.cartridge, None)
            if not turn.is_through:
                self._routes.resume[turn.cartridge] = turn.start
        self._turns.errands -= not (turn.is_sweep or turn.is_quick)
        self._turns.count_turn(turn.owner, turn.party, turn.is_quick, -1)

    def _unpark(self, mount: Mount) -> None:
        if mount.is_parked and mount.turn:
            mount.turn.owner.parked -= 1
        mount.is_parked = False

    def _fill(self, mount: Mount, turn: Turn, reads: list[Read]) -> bool:
        """Add the turn's next reads. Return whether it has no more, for now."""
        visit, orders, books, owner = mount.visit, self._orders, self._books, turn.owner
        orders.size_up(
            visit, owner, self._room.window_bytes(owner), short=self._room.has_requests()
        )
        self._reading.begin_tranche(turn)
        failed, put_off = self._media.put_off(turn.cartridge)
        while not orders.has_enough(visit):
            is_plain = owner.is_live and not (put_off or visit.failed or self._guarded.frozen)
            if is_plain and self._batches.order(turn, visit, reads):
                mount.head = self._media.position(reads[-1].file, turn.cartridge) + reads[-1].size
                continue
            if not owner.is_live or (file := self._reading.next_file(turn, mount.head)) is None:
                if goes_on := owner.is_live and turn.is_paused:
                    orders.allowance = 0
                return not goes_on
            if file in put_off and any(copy.file == failed for copy in visit.pending.values()):
                turn.rows = None
                return False
            if file in visit.failed or (file in put_off and failed in visit.failed):
                turn.skipped.add(file)
            elif not orders.is_wanted(file, turn.cartridge):
                self._books.unsure += books.drop_debts([file])
            elif orders.order(visit, file, reads):
                owner.density += ((owner in books.on_order[file]) - owner.density) / 100
                mount.head = self._media.position(file, turn.cartridge)
                mount.head += self._files.size.item(file)
            elif self._buffer_is_full(file):
                turn.blocked, turn.rows = True, None
                return True
            else:
                turn.skipped.add(file)
        return False

    def _buffer_is_full(self, file: int) -> bool:
        guard = self._guarded.guard
        is_granted = not guard or guard.grant(file, self._files.size.item(file))
        return is_granted and file != self._orders.gapless

    def _timing(self, mount: Mount) -> Timing:
        return mount.visit.library.timing or self._scale.timing

    def _time(self, mount: Mount) -> None:
        """Estimate when the reads on order will be over."""
        visit, timing, now = mount.visit, self._timing(mount), self._context.now
        if not visit.mounted:
            return
        if mount.ready_at == math.inf:
            self._note_ready(mount, now + timing.mount_s * (not visit.read_files))
        mount.dry_at = max(now, mount.ready_at if not visit.read_files else now)
        unread_bytes = visit.pending_bytes - visit.travelling_bytes
        mount.dry_at += read_s(timing, unread_bytes, len(visit.pending) - len(visit.travelling))
        if len(visit.pending) <= FEW_PENDING:
            head = None if visit.read_files else 0
            for copy in visit.pending.values():
                at = self._media.position(copy.file, visit.cartridge) if copy.file >= 0 else 0
                mount.dry_at += 0 if head is None else travel_s(timing, head, at)
                head = at + copy.size

    def _feed(self, mount: Mount) -> None:
        visit, reads, now = mount.visit, list[Read](), self._context.now
        self._unpark(mount)
        mount.look_at = math.inf
        for _ in range(TRIES):
            turn = mount.turn
            is_done = not turn or turn.is_adopted or self._fill(mount, turn, reads)
            self._time(mount)
            if not self._orders.allowance:
                self._visits.feed_later(visit)
            if not (is_done and visit.mounted and self._orders.allowance):
                break
            if (notice_at := mount.dry_at - NOTICE * self._scale.toll_s) > now:
                mount.look_at = notice_at
                break
            stay = self._spare(visit.library) >= 0
            if following := self._pass_on(mount, stay):
                self._end_turn(mount)
                self._begin_turn(mount, following)
            elif turn and turn.blocked and turn.owner.is_live and stay:
                mount.is_parked, turn.owner.parked = True, turn.owner.parked + 1
                mount.look_at = now + self._scale.retry_s
                break
            elif turn and turn.is_adopted and visit.travelling and mount.dry_at > now:
                # Its reads last only seconds, and a new leader's first steps have little room.
                mount.look_at = now + FIRST_S
                break
            else:
                visit.more = False
                break
        else:
            visit.more = bool(visit.pending)
            mount.look_at = now + self._scale.retry_s
        if reads or not visit.more:
            self._visits.order(visit, reads)
        if not visit.more:
            self._end_turn(mount)

    def _pass_on(self, mount: Mount, stay: bool) -> Turn | None:
        cartridge = mount.visit.cartridge
        if cartridge in self._unusable or mount.visit.failed:
            return None
        waiters = self._waiters.get(cartridge, {})
        waiters = {need: None for need in islice(waiters, TRIES**2) if need.is_live}
        last = None if mount.turn and mount.turn.is_adopted else mount.turn
        turn = self._routes.pass_on(cartridge, mount.head, last, waiters, stay)
        is_same = turn and last and turn.owner is last.owner and not turn.is_sweep
        return None if is_same and last and (last.blocked or last.skipped) else turn

    def _close(self, mount: Mount) -> None:
        self._visits.close(mount.visit)
        self._end_turn(mount)

    def _take_back(self, mount: Mount, keep: Need | None = None) -> None:
        """Take back the reads after the one under way, but for those of a campaign to `keep`."""
        visit, on_order = mount.visit, self._books.on_order
        copies = list(visit.pending.values())
        kept = copies[: visit.mounted]
        kept += [it for it in copies[1:] if keep in on_order.get(it.file, ())]
        taken = [copy for copy in copies if copy not in kept] if keep else copies[len(kept) :]
        for copy in taken:
            self._visits.take_back(copy)
        if kept:
            mount.head = self._media.position(kept[-1].file, visit.cartridge) + kept[-1].size
        if taken and mount.turn:
            files = np.array([copy.file for copy in taken], np.int32)
            start = int(self._media.positions(files, visit.cartridge).min())
            mount.turn.start, mount.turn.is_through = start, False

    def _take_over(self, mount: Mount, turn: Turn) -> bool:
        """Return False if the visit waits for room or for its age, and this turn adds nothing.

        Such a turn would queue its campaign again, and so ask for the next step at once.
        """
        reads = list[Read]()
        if mount.is_parked or not mount.visit.mounted:
            if (self._fill(mount, turn, reads) or not mount.visit.mounted) and not reads:
                return False
            self._visits.order(mount.visit, reads)
        else:
            self._take_back(mount, keep=turn.owner)
        self._end_turn(mount)
        self._begin_turn(mount, turn)
        self._feed(mount)
        return True

    # Cuts.

    def _preempt(self, library: Library) -> None:
        """Find a drive for each claimant that may cut: one that is free soon, or by a cut."""
        turns, limit = self._turns, self._context.catalog.site.drive_limit
        if library.timing and library.timing.mount_rule and limit is None:
            self._preempt_at_site(library)
            return
        while self._tries and (first := turns.claimant(library)) and first[1] is Claim.CUTS:
            if not (victim := self._victim(first[0], library)):
                break
            if not self._may_begin(library):
                is_cutting = any(mount.is_cut for mount in self.mounts.values())
                if self._guarded.at_limit and not is_cutting:
                    self._cut(victim)
                break
            if mount := self._serve(first[0], library):
                mount.latest = self._cut_at(victim) + WAIT * self._waste_s(victim)
                self._make_way(library, victim)
        self._make_way(library)

    def _preempt_at_site(self, library: Library) -> None:
        """Under a mount rule, queue quick campaigns' visits at once, and cut once they are due.

        The site gives each free drive to the oldest visit that is due.
        """
        turns, now = self._turns, self._context.now
        while self._may_begin(library) and (first := turns.claimant(library)):
            if first[1] is not Claim.CUTS or not turns.is_quick(first[0]):
                break
            self._serve(first[0], library)
        mounts = [self.mounts[number] for number in self._visits.open_in[library]]
        latest = now + WAIT * self._scale.toll_s
        kept = [it for it in mounts if it.visit.mounted and not self._leaves_by(it, latest)]
        spare = self._guarded.drives_in(library) - len(kept)
        fed = map(self.mounts.__getitem__, self._visits.feeding_in[library])
        mounted = [it for it in fed if it.visit.mounted]  # few, where thousands may wait
        for mount in (it for it in mounts if not (it.visit.mounted or self._is_early(it))):
            spare -= 1
            asker = mount.asker if spare < 0 else None
            if asker and (victim := self._victim(asker, library, mounted)):
                self._cut(victim)
                spare += 1

    def _leaves_by(self, mount: Mount, latest: float) -> bool:
        is_closed = mount.visit.id not in self._visits.feeding
        return is_closed or self._free_at(mount) <= latest + self._scale.toll_s

    def _make_way(self, library: Library, known: Mount | None = None) -> None:
        """Cut a sweep short for each visit too many that would get its drive too late."""
        if (excess := -self._spare(library)) <= 0:
            return
        mounts = [self.mounts[number] for number in self._visits.feeding_in[library]]
        waiting = [it for it in mounts if it.latest < math.inf and not it.visit.mounted]
        ends = sorted([self._free_at(mount) for mount in mounts if mount not in waiting])
        for mount in waiting[-excess:]:
            if ends and ends[0] <= mount.latest:
                ends.pop(0)
            elif victim := known or (mount.turn and self._victim(mount.turn.owner, library)):
                self._cut(victim)
                known = None

    def _free_at(self, mount: Mount) -> float:
        """Return when the drive should be free. That is unknown for a sweep."""
        if mount.look_at == math.inf or mount.is_parked:
            return math.inf
        return mount.dry_at + float(leave_s(self._timing(mount), mount.head))

    def _victim(
        self, need: Need, library: Library, among: list[Mount] | None = None
    ) -> Mount | None:
        """Return the visit that it costs least to cut short for the campaign."""
        allowed: dict[Need, bool] = {}
        best, chosen, toll_s = math.inf, None, self._scale.toll_s
        fed = map(self.mounts.__getitem__, self._visits.feeding_in[library])
        for mount in fed if among is None else among:
            if not (turn := mount.turn):
                continue
            is_queued = not (mount.visit.mounted or turn.is_quick or mount.latest < math.inf)
            if not (is_queued or self._has_read(mount)):
                continue
            if turn.owner not in allowed:
                allowed[turn.owner] = self._turns.may_cut(need, turn.owner)
            if not (allowed[turn.owner] or mount.is_parked):
                continue
            if self._free_at(mount) >= self._context.now + toll_s:
                cost = self._cut_at(mount) + WAIT * self._waste_s(mount)
                cost += toll_s * (turn.is_quick + (not turn.is_sweep))
                if cost < best:
                    best, chosen = cost, mount
        return chosen

    def _cut_at(self, mount: Mount) -> float:
        """Return about when the drive would be free."""
        timing, first = self._timing(mount), next(iter(mount.visit.pending.values()), None)
        if not mount.visit.mounted:
            return self._context.now + timing.unmount_s
        under_way_s = read_s(timing, first.size) / 2 if first else 0
        return float(self._context.now + under_way_s + leave_s(timing, mount.head))

    def _waste_s(self, mount: Mount) -> float:
        """Return the time that a drive loses if it unmounts here and comes back."""
        if mount.is_parked or not mount.visit.mounted:
            return 0
        timing = self._timing(mount)
        return float(leave_s(timing, mount.head) + timing.mount_s + travel_s(timing, 0, mount.head))

    def _cut(self, mount: Mount) -> None:
        mount.is_cut = True
        self._take_back(mount, keep=mount.asker)
        self._close(mount)

    def tick(self) -> None:
        reading = sum([bool(mount.visit.pending) for mount in self.mounts.values()])
        idle_part, turns = max(1 - reading / self._scale.drives, 0), self._turns
        turns.idle_part += (idle_part - turns.idle_part) / IDLE_TICKS
        self._level()

    def _level(self) -> None:
        """At the end, a cartridge that would outlast the rest gets the drive with least to read."""
        scale, books, files = self._scale, self._books, self._files
        most_bytes = scale.drives * files.total_bytes / max(len(files.cartridge_names), 1)
        if self._turns.unread_bytes > most_bytes:
            return
        libraries = [it for it in self._media.libraries if it.trusted and self._spare(it) == 0]
        wanted = [it for it, callers in books.callers.items() if callers] if libraries else []
        if not wanted or len(wanted) > TRIES * scale.drives:
            return
        left = {cartridge: self._bytes_left(cartridge) for cartridge in wanted}
        mean_bytes = sum(left.values()) / scale.drives
        for cartridge in sorted(left.keys() - self._on.keys(), key=lambda it: -left[it]):
            library = self._media.libraries.of(cartridge)
            if left[cartridge] + 2 * scale.toll_bytes < mean_bytes or not books.callers[cartridge]:
                return
            if library not in libraries or cartridge in self._unusable:
                continue
            callers = list(islice(books.callers[cartridge], TRIES))
            others = (it for it in self.mounts.values() if self._makes_way(it, callers[0], library))
            victim = min(others, key=lambda it: left.get(it.visit.cartridge, 0), default=None)
            if not (victim and self._may_begin(library)):
                return
            if left[cartridge] < left.get(victim.visit.cartridge, 0) + LEVEL * scale.toll_bytes:
                return
            if any(self._begin(Turn(cartridge, need, is_sweep=True)) for need in callers):
                self._cut(victim)

    def _makes_way(self, mount: Mount, need: Need, library: Library) -> bool:
        """A quick campaign's turn makes way only for its like in the same party."""
        if not ((turn := mount.turn) and mount.visit.mounted and mount.visit.library is library):
            return False
        turns, owner = self._turns, turn.owner
        is_alike = owner.party is need.party and turns.weight(owner) <= turns.weight(need)
        return not turn.is_quick or (is_alike and turns.is_quick(need))

    def _bytes_left(self, cartridge: int) -> int:
        callers = list(islice(self._books.callers[cartridge], TRIES**2))
        stops = filter(None, (self._books.waiting_at(need, cartridge) for need in callers))
        files = np.unique(np.concatenate([np.zeros(0, np.int32), *(its for its, _ in stops)]))
        return int(self._files.size[files].sum())
