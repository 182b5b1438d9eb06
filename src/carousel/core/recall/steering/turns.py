"""For which campaign a drive works."""

import heapq
import math
from collections import Counter, defaultdict
from enum import IntEnum
from itertools import count

from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.recall.libraries import Libraries, Library
from carousel.core.recall.steering.needs import Need, Party, Standing
from carousel.core.recall.steering.room import IDLE, Room
from carousel.core.recall.steering.scale import Scale
from carousel.core.recall.steering.shares import Shares

URGENT = 16  # a step of priority, and how much less patient a campaign must be to outrank another
MAX_LEVELS = 64  # of priority that are told apart, so that weights stay finite
CRITICAL = 0.6  # of the drives' remaining time: a campaign whose slots need more is critical
SOON_HOURS = 2  # the most that a critical campaign waits, and the time that backlog feeds it
STRAGGLER = 3  # times the usual run time: what a campaign's last task may take
STARVING, SATED = 0.9, 1.3  # of what a campaign's slots can take: the supply at which it is so
OFTEN = 1 / 8  # of the sweeps: when more are cut short, a sweep may leave longer campaigns out,
FAVOUR = 1 / 64  # if their second mounts add less than this part to their need
STEADY = 0.95  # the least uptime of workers that have had no long outage in the last days
STOCK_HOURS = 6  # for so long a backlog may feed workers that come and go
FEW_READY = 8  # tasks beyond the running ones: a campaign with more lacks slots


class Claim(IntEnum):
    """Which campaigns of one standing get drives first."""

    CUTS = 0  # it may cut a sweep short
    WAITS = 1
    SATED = 2  # its slots could not use another drive


_Entry = tuple[Claim, float, float, int, Need]  # with its rank, when it is due, and a ticket


class Turns:
    def __init__(
        self, context: Context, libraries: Libraries, room: Room, shares: Shares, scale: Scale
    ) -> None:
        self._context, self._libraries = context, libraries
        self._room, self._shares, self._scale = room, shares, scale
        self.levels: Counter[int] = Counter()  # the priorities in use
        self.sleeping: dict[Need, None] = {}  # they have found no turn, the longest ago first
        self.unread_bytes = 0.0  # of all campaigns, at the last tick
        self.cut_part = 0.0  # of the recent sweeps
        self.idle_part = 0.0  # of the drives, over the last hours
        self.errands = 0  # drives that are on one, for a campaign that is not quick
        self.recheck = False  # there may be a new reason to cut a sweep short
        self._queues: dict[Library, dict[Party, list[_Entry]]] = defaultdict(dict)  # heaps
        self._tickets = count(1)

    def weight(self, need: Need) -> float:
        level = need.pressed + sum([level < need.priority for level in self.levels])
        return float(URGENT ** min(level, MAX_LEVELS))

    def is_quick(self, need: Need) -> bool:
        return need.haste_s < self._scale.hour_s

    def is_wanted(self, library: Library) -> bool:
        return bool(self._queues[library])

    def count_need(self, need: Need) -> None:
        work = need.unread_bytes * need.slowdown, len(need.stops) + len(need.owed) / 2
        need_s = self._scale.need_s(*work)
        load_s = need_s - self._scale.need_s(0, self._room.shared_mounts(need))
        need.party.need_s, need.load_s = need.party.need_s + load_s - need.load_s, load_s
        need.need_s, need.declared = need_s, need.declared or (work if need_s else None)
        self._shares.update(need.party)

    def enqueue(self, need: Need, latest: float = math.inf) -> None:
        """Queue the campaign for its next drive, in each library that it has use for."""
        self.count_need(need)
        self.sleeping.pop(need, None)
        need.tickets = {}
        if not (need.stops or need.owed):
            return
        need.usual_slots = min(need.queue.slots, need.queue.max_running) or need.usual_slots
        scale, now, pace = self._scale, self._context.now, self.pace(need)
        if need.queue.slots:
            comes_and_goes = need.uptime < STEADY and pace < math.inf and not need.is_request
            need.stock_bytes = pace * STOCK_HOURS * scale.hour_s if comes_and_goes else 0
        wait_s = self._set_patience(need, pace)
        claim, quick = self._claim(need, pace), self.is_quick(need)
        has_enough = need.backlog_bytes and claim > (Claim.CUTS if quick else Claim.WAITS)
        if need.critical or need.pressed or has_enough:
            self._nap(need, scale.tick_s)  # its claim changes as its backlog runs down
        if pace == math.inf and not (need.has_opened or need.drives):  # it may prove critical
            latest = min(latest, now + SOON_HOURS * scale.hour_s)
        due_at = min(need.due_at, now + URGENT * wait_s) if quick else now + wait_s
        need.due_at = min(due_at, latest)
        rank = -self.weight(need) if claim is Claim.CUTS and quick else 0
        for library in self._libraries_of(need):
            need.tickets[library] = ticket = next(self._tickets)
            heap = self._queues[library].setdefault(need.party, [])
            heapq.heappush(heap, (claim, rank, need.due_at, ticket, need))
            if len(heap) > 4 * need.party.campaigns + 64:
                heap[:] = sorted(it for it in heap if it[-1].tickets.get(library) == it[-2])
        self.recheck |= claim is Claim.CUTS

    def _libraries_of(self, need: Need) -> list[Library]:
        if not self._libraries.several:
            return [self._libraries.main]
        found = {it: None for it, route in need.routes.items() if route}
        return list(found | dict.fromkeys(map(self._libraries.of, need.owed)))

    def _set_patience(self, need: Need, pace: float) -> float:
        """Return how long the campaign waits for a drive: its patience, or its slack if less."""
        scale, queue, unread_bytes = self._scale, need.queue, need.unread_bytes
        own_s, slack_s, soon_s = need.need_s, math.inf, SOON_HOURS * scale.hour_s
        if unread_bytes and pace < scale.bytes_per_s * scale.drives:
            all_s = CRITICAL * max(self.unread_bytes / scale.bytes_per_s / scale.drives, own_s)
            own_s = max(own_s, unread_bytes / pace + STRAGGLER * (queue.mean_run_s() or 0))
            slack_s = max(all_s - own_s, soon_s * min(1, all_s / own_s) ** 2)
        deadline = queue.campaign.spec.deadline
        left_s = math.inf if deadline is None else deadline - self._context.now
        winding_s = scale.toll_s / 2 * len(need.stops) / scale.drives  # which may not be needed
        spare_s = left_s - 2 * own_s if own_s - winding_s < left_s else math.inf
        need.critical, need.pressed = slack_s <= soon_s, spare_s < soon_s
        spare_s = max(spare_s, scale.hour_s + abs(left_s) / 1000)  # the earliest deadline is first
        weight = self.weight(need)
        need.haste_s = min(scale.need_s(*need.declared or (0, 0)) / weight, spare_s)
        need.patience_s = min(need.need_s / weight, spare_s)
        return min(need.patience_s, slack_s)

    def _claim(self, need: Need, pace: float) -> Claim:
        scale, queue = self._scale, need.queue
        supply = need.drives * scale.bytes_per_s * need.density
        supply += (need.backlog_bytes - queue.held_bytes) / (SOON_HOURS * scale.hour_s)
        is_short = supply < STARVING * pace and not queue.stalled
        is_short &= self._context.now >= need.served_at + scale.tick_s
        need.starving = (need.critical or need.pressed) and is_short and not self.is_quick(need)
        is_idle = queue.campaign.facts.paused or (need.backlog_bytes and queue.stalled)
        if is_idle or supply > SATED * pace / max(need.uptime, 1 / 2):
            return Claim.SATED
        has_slots = queue.listed <= len(queue.runs) + FEW_READY
        return Claim.CUTS if need.starving or (self.is_quick(need) and has_slots) else Claim.WAITS

    def pace(self, need: Need) -> float:
        """Return the bytes a second that the campaign's slots can take, as far as is known."""
        queue, facts = need.queue, need.queue.campaign.facts
        slots = min(queue.slots, queue.max_running) or need.usual_slots
        if queue.times.s_per_byte:
            run_s = queue.times.mean_s
            task_bytes = run_s / queue.times.s_per_byte * queue.distinct
        elif done := sum(facts.counts[TaskState.COMMITTED :]):
            run_s = facts.committed_seconds / done
            task_bytes = facts.committed_input_bytes / done * queue.distinct
        else:
            run_s, task_bytes = queue.campaign.spec.estimate_s or 0, queue.task_bytes
        if not (run_s and task_bytes and slots):
            return math.inf
        at_once_bytes = min(slots * task_bytes, IDLE * self._scale.cap_bytes)
        return max(need.uptime, 1 / 2) * at_once_bytes / run_s

    def claimant(self, library: Library) -> tuple[Need, Claim] | None:
        """Return the first by standing, claim, fewest quick drives and due time."""
        best, chosen, queues = None, None, self._queues[library]
        for party, heap in list(queues.items()):
            while heap and heap[0][-2] != heap[0][-1].tickets.get(library):
                heapq.heappop(heap)
            if not heap:
                del queues[party]
                continue
            claim, _, due_at, _, need = heap[0]
            key = party.standing, claim, party.quick_drives * (claim is Claim.CUTS), due_at
            if best is None or key < best:
                best, chosen = key, (need, claim)
        return chosen

    def outranks(self, need: Need, other: Need) -> bool:
        return URGENT * need.haste_s + self._scale.toll_s < other.patience_s

    def may_cut(self, need: Need, other: Need) -> bool:
        """Return whether the campaign may take the other's drive."""
        if need.party is not other.party and other.party.drives <= other.party.kept:
            return False
        mine, its = need.party.standing[0], other.party.standing[0]
        if mine != its:
            return mine < its and not self.outranks(other, need)
        is_heavy = need.party is not other.party and mine != Standing.LIGHT
        if is_heavy and self.weight(need) <= self.weight(other):
            return False
        if self.is_quick(need) and other.haste_s > URGENT * self._scale.hour_s:
            return True  # also in the other's last hours, when little is left of its need
        has_slack = not other.critical and other.patience_s > SOON_HOURS * self._scale.hour_s
        return self.outranks(need, other) or (need.starving and has_slack)

    def passes_over(self, need: Need, other: Need) -> bool:
        """Return whether the campaign's sweeps leave the other's files out."""
        if need.party is not other.party and (need.is_request or other.is_request):
            return True  # a turn is charged to its owner's party
        shares_slots = need.queue.pools == other.queue.pools and not self.is_quick(need)
        if shares_slots and self._room.is_backed_up(other, 1 / 4):
            return False  # or the pool would fill with the tasks of shared files, and drives idle
        scale = self._scale
        mounts_s = scale.toll_s * len(need.stops) / scale.drives
        is_cheap = self.cut_part > OFTEN and mounts_s < FAVOUR * other.need_s
        is_cheap &= not (need.linked or other.linked or other.critical)
        is_sooner = 2 * need.patience_s + scale.hour_s < other.patience_s
        return self.outranks(need, other) or (is_cheap and is_sooner)

    def defers(self, need: Need, other: Need) -> bool:
        """Return whether the campaign's sweeps skip long stretches that only the other reads."""
        is_sooner = 2 * need.patience_s + self._scale.hour_s < other.patience_s
        return is_sooner and self.cut_part > OFTEN and not other.critical

    def goes_before(self, need: Need, other: Need) -> bool:
        if need.party.standing != other.party.standing:
            return need.party.standing < other.party.standing
        is_sooner = need.patience_s < other.patience_s and other.patience_s > self._scale.toll_s
        return is_sooner and (self.passes_over(need, other) or self.defers(need, other))

    def rest(self, need: Need, library: Library) -> None:
        """The campaign has no turn to take there, and is tried again ever less often."""
        scale = self._scale
        need.tickets.pop(library, None)
        need.nap_s = min(need.nap_s + scale.retry_s, max(scale.hour_s, scale.tick_s))
        self.count_need(need)
        if need.stops or need.owed:
            self.sleeping[need] = None
            self._nap(need, need.nap_s)

    def _nap(self, need: Need, seconds: float) -> None:
        if (when := self._context.now + seconds) < need.wake_at:
            need.wake_at = when
            self._context.timers.set(when, self._wake_up, need)

    def _wake_up(self, need: Need) -> None:
        need.wake_at = math.inf
        self.wake(need)

    def wake(self, need: Need) -> None:
        if need.is_live:
            self.enqueue(need, need.due_at)

    def count_turn(self, need: Need, party: Party, quick: bool, sign: int) -> None:
        """A turn of the campaign has begun or ended."""
        if sign > 0:
            need.served_at = self._context.now
        need.drives, need.nap_s = need.drives + sign, 0
        party.drives += sign
        party.quick_drives += sign * quick
        if need.is_live:
            self.enqueue(need)

    def remove(self, need: Need) -> None:
        self.enqueue(need)  # with no stops and no debts
        self._context.timers.cancel(self._wake_up, need)
