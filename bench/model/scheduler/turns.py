"""For which campaign a drive works."""

import heapq
import math
from collections import Counter
from pathlib import Path

from scheduler.drive_state import Claim, Standing, Turn
from scheduler.state import (
    HOUR,
    IDLE,
    RETRY_S,
    STRAGGLER,
    TICK_S,
    TRIES,
    Campaign,
    Group,
    State,
)

URGENT = 16  # a step of priority, and how much less patient a campaign must be to outrank another
CRITICAL = 0.6  # of the drives' remaining time: a campaign whose slots need more is critical
QUICK_S = HOUR  # a campaign in more haste is quick
SOON_S = 2 * HOUR  # the most that a critical campaign waits, and the time that backlog feeds it
STARVING, SATED = 0.9, 1.3  # of what a campaign's slots can take: the supply at which it is so
OFTEN = 1 / 8  # of the sweeps: when more are cut short, a sweep may leave longer campaigns out,
FAVOUR = 1 / 64  # if their second mounts add less than this part to their need


class Turns(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.levels: Counter[int] = Counter()  # the priorities in use
        self.wanting: dict[Group, None] = {}
        self.cut_part = 0.0  # of the recent sweeps
        self.recheck = False  # whether there may be a new reason to cut a sweep short

    def weight(self, c: Campaign) -> int:
        return int(URGENT ** (c.pressed + sum(level < c.terms.priority for level in self.levels)))

    def is_quick(self, c: Campaign) -> bool:
        return c.haste < QUICK_S

    def enqueue(self, c: Campaign, latest: float = math.inf) -> None:
        """Queues the campaign for its next drive."""
        self.count_need(c)
        if not c.left:
            return
        pace = self.pace(c)
        wait_s = self.set_patience(c, pace)
        claim, quick = self.claim(c, pace), self.is_quick(c)
        if (
            c.critical
            or c.pressed
            or (c.backlog and claim > (Claim.CUTS if quick else Claim.WAITS))
        ):
            self.nap(c, TICK_S)  # its claim changes as its backlog runs down
        if not (c.seen_s or c.opened or c.drives):  # it may prove to be critical
            latest = min(latest, self.now + SOON_S)
        due = min(c.due, self.now + URGENT * wait_s) if quick else self.now + wait_s
        c.due, c.ticket = min(due, latest), next(self.tickets)
        rank = -self.weight(c) if claim == Claim.CUTS and quick else 0
        heapq.heappush(c.group.queue, (claim, rank, c.due, c.ticket, c))
        self.wanting[c.group] = None
        self.recheck |= claim == Claim.CUTS

    def set_patience(self, c: Campaign, pace: float) -> float:
        """Returns how long the campaign waits for a drive: its patience, or its slack if less."""
        own_s, slack_s = c.need_s, math.inf
        if c.unread and pace < self.rate * self.drives:
            all_s = CRITICAL * max(self.unread / self.rate / self.drives, c.need_s)
            own_s = max(own_s, c.unread / pace + STRAGGLER * c.seen_s / c.seen)
            slack_s = max(all_s - own_s, SOON_S * min(1, all_s / own_s) ** 2)
        left_s = self.options[c.terms.name].get("deadline_s", math.inf) - self.now
        spare_s = left_s - 2 * own_s if own_s < left_s else math.inf
        c.critical, c.pressed = slack_s <= SOON_S, spare_s < SOON_S
        spare_s = max(spare_s, QUICK_S + abs(left_s) / 1000)  # so the earliest deadline goes first
        weight = self.weight(c)
        c.haste, c.patience = min(c.declared_s / weight, spare_s), min(c.need_s / weight, spare_s)
        return min(c.patience, slack_s)

    def claim(self, c: Campaign, pace: float) -> Claim:
        supply, stalled = c.drives * self.rate * c.density + c.backlog / SOON_S, self.is_stalled(c)
        short = supply < STARVING * pace and not stalled and self.now >= c.served_at + TICK_S
        c.starving = (c.critical or c.pressed) and short and not self.is_quick(c)
        if supply > SATED * pace / self.availability(c) or (c.backlog and stalled):
            return Claim.SATED
        has_slots = len(c.ready) <= c.running + TRIES
        return Claim.CUTS if c.starving or (self.is_quick(c) and has_slots) else Claim.WAITS

    def availability(self, c: Campaign) -> float:
        return max(*(self.uptime[pool] for pool in c.terms.pools), 1 / 2)

    def pace(self, c: Campaign) -> float:
        """Returns the bytes a second that the campaign's slots can take, as far as is known."""
        if not c.seen_s:
            return math.inf
        slots = sum(self.slots[pool] for pool in c.terms.pools)
        at_once = min(slots * c.seen_bytes, IDLE * self.cap * c.seen)
        return self.availability(c) * at_once / c.seen_s

    def claimant(self) -> Campaign | None:
        """Returns the first by standing, claim, fewest quick drives and due time."""
        best, chosen = None, None
        for group in list(self.wanting):
            queue = group.queue
            while queue and queue[0][-2] != queue[0][-1].ticket:
                if not (c := heapq.heappop(queue)[-1]).left:
                    self.count_need(c)
            if not queue:
                del self.wanting[group]
                continue
            claim, _, due, _, c = queue[0]
            key = group.standing, claim, group.quick_drives if claim == Claim.CUTS else 0, due
            if best is None or key < best:
                best, chosen = key, c
        return chosen

    def outranks(self, c: Campaign, other: Campaign) -> bool:
        return URGENT * c.haste + self.toll_s < other.patience

    def may_cut(self, c: Campaign, other: Campaign) -> bool:
        """Returns whether the campaign may take the other's drive."""
        if c.group is not other.group and other.group.drives <= other.group.kept:
            return False
        mine, its = c.group.standing[0], other.group.standing[0]
        if mine != its:
            return mine < its and not self.outranks(other, c)
        heavy = c.group is not other.group and mine != Standing.LIGHT
        if heavy and self.weight(c) <= self.weight(other):
            return False
        has_slack = not other.critical and other.patience > SOON_S
        return self.outranks(c, other) or (c.starving and has_slack)

    def passes_over(self, c: Campaign, other: Campaign) -> bool:
        """Returns whether the campaign's sweeps leave the other's files out."""
        if c.group is not other.group and (self.is_request(c) or self.is_request(other)):
            return True  # a turn is charged to its owner's group
        mounts_s = self.toll_s * len(c.stops) / self.drives
        cheap = self.cut_part > OFTEN and mounts_s < FAVOUR * other.need_s
        cheap = cheap and c not in self.linked and other not in self.linked and not other.critical
        return self.outranks(c, other) or (cheap and 2 * c.patience + HOUR < other.patience)

    def next_turn(self, c: Campaign) -> Turn | None:
        """Returns the campaign's next turn, if that needs a drive. Without any turn, it naps."""
        if not (turn := self.plan(c)):
            c.ticket, c.nap_s = 0, min(c.nap_s + RETRY_S / 2, HOUR)
            self.count_need(c)
            self.nap(c, c.nap_s)
        elif visit := self.visits.get(turn.cartridge):
            self.hand_over(visit, turn)
            return None
        return turn

    def nap(self, c: Campaign, seconds: float) -> None:
        if (c.stops or c.owed) and self.now + seconds < c.wake_at:
            c.wake_at = self.now + seconds
            self.at(c.wake_at, self.wake, c)

    def wake(self, c: Campaign) -> None:
        if c.wake_at == self.now:
            c.wake_at = math.inf
            self.enqueue(c, c.due)

    def count_turn(self, turn: Turn, sign: int) -> None:
        c = turn.owner
        if sign > 0:
            turn.quick, c.served_at = self.is_quick(c), self.now
        c.drives, c.nap_s = c.drives + sign, 0
        c.group.drives += sign
        c.group.quick_drives += sign * turn.quick
        self.enqueue(c)
