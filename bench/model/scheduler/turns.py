"""For whom a drive works."""

import heapq
import math
from collections import Counter
from pathlib import Path

from scheduler.drive_state import Visit
from scheduler.state import (
    DAY,
    HOUR,
    IDLE,
    RETRY_S,
    SMALL,
    STRAGGLER,
    TICK_S,
    Campaign,
    Group,
    State,
)

URGENT = 16  # a step of priority, and how much less patient a campaign must be to outrank another
CRITICAL = 0.8  # of the drives' remaining time: a campaign whose slots need more is fed first
GRACE = 1 / 24  # of the drives over a day: what a group may use beyond its share, unnoticed


class Turns(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.levels: Counter[int] = Counter()  # the priorities in use
        self.wanting: dict[Group, None] = {}
        self.soonest = 0.0  # when the best claimant is due
        self.cuts = 0.0  # the part of the recent visits that were cut short

    def weight(self, c: Campaign) -> int:
        return int(URGENT ** sum(level < c.terms.priority for level in self.levels))

    def enqueue(self, c: Campaign) -> None:
        """It is due after the time that it needs of all drives, or sooner if slots limit it."""
        if not c.left:
            return
        all_s = self.unread / self.rate / self.drives
        own_s = (c.unread / self.rate + self.toll_s * (len(c.stops) + len(c.owed))) / self.drives
        c.patience, pace = own_s / self.weight(c), math.inf
        if c.seen_s:
            slots, run_s = sum(self.slots[pool] for pool in c.terms.pools), c.seen_s / c.seen
            pace = min(slots * c.seen_bytes / c.seen_s, IDLE * self.cap / run_s)
            up = max(*(self.uptime[pool] for pool in c.terms.pools), 1 / 2)
            if pace * up < self.rate * self.drives:
                slack_s = CRITICAL * all_s - c.unread / pace / up - STRAGGLER * run_s
                c.patience = min(c.patience, max(slack_s, DAY / 12))
        c.ticket, sated = next(self.tickets), c.drives * self.rate > pace
        due = self.now + (own_s + all_s if sated else c.patience)
        heapq.heappush(c.group.queue, (due, c.ticket, c))
        self.wanting[c.group], self.soonest = None, min(self.soonest, due)

    def excess(self, group: Group) -> float:
        share = group.share or self.rest / (len(self.groups) - self.listed or 1)
        return max(group.use - share - GRACE, 0)

    def claimant(self) -> Campaign | None:
        """Groups within their share come first. Then the earliest due, and the fewest drives."""
        best, chosen, self.soonest = (math.inf, math.inf), None, math.inf
        for group in list(self.wanting):
            queue = group.queue
            while queue and queue[0][1] != queue[0][2].ticket:
                heapq.heappop(queue)
            if not queue:
                del self.wanting[group]
            elif (key := (self.excess(group), queue[0][0] + self.toll_s * group.drives)) < best:
                best, (self.soonest, _, chosen) = key, queue[0]
        return chosen

    def outranks(self, c: Campaign, other: Campaign) -> bool:
        return URGENT * c.patience + self.toll_s < other.patience

    def may_cut(self, c: Campaign, other: Campaign) -> bool:
        """Whether it may take the other's drive. A group within its share may from one beyond."""
        mine, its = self.excess(c.group), self.excess(other.group)
        if mine == 0 < its and not self.outranks(other, c):
            return True
        return mine <= its and self.outranks(c, other)

    def passes_over(self, c: Campaign, other: Campaign) -> bool:
        """Whether its visits leave the other's files out, which is cheap if many are cut short."""
        if c.group is not other.group and self.is_small(c):
            return True  # a request's visit is charged to its group, and so reads for no other
        cheap = self.cuts > SMALL and c not in self.linked and other not in self.linked
        return self.outranks(c, other) or (cheap and 2 * c.patience + HOUR < other.patience)

    def goes_before(self, c: Campaign, other: Campaign) -> bool:
        sooner = other.patience > self.toll_s and self.passes_over(c, other)
        return sooner or self.excess(c.group) < self.excess(other.group)

    def next_visit(self, rival: Campaign | None = None) -> Visit | None:
        """A visit for the best claimant that can use one. With a rival, only if worth its drive."""
        while c := self.claimant():
            if rival and (
                c.backlog
                or self.soonest > self.now + min(HOUR, rival.patience)
                or not self.may_cut(c, rival)
            ):
                break
            if not (visit := self.plan(c)):
                c.ticket = 0
                if (c.stops or c.owed) and not c.asleep:
                    c.asleep, c.nap_s = True, min(c.nap_s + RETRY_S / 2, TICK_S)
                    self.at(self.now + c.nap_s, self.wake, c)
            elif visit.cartridge in self.visits:
                self.hand_over(self.visits[visit.cartridge], visit)
            else:
                self.visits[visit.cartridge] = visit
                self.count_drive(c, 1)
                return visit
        return None

    def wake(self, c: Campaign) -> None:
        c.asleep = False
        if not c.ticket:
            self.enqueue(c)

    def count_drive(self, c: Campaign, sign: int) -> None:
        c.drives, c.nap_s = c.drives + sign, 0
        c.group.drives += sign
        if sign > 0 or c.ticket:
            self.enqueue(c)

    def hand_over(self, visit: Visit, to: Visit) -> None:
        self.count_drive(visit.owner, -1)
        self.count_drive(to.owner, 1)
        visit.owner, visit.cursor, visit.errand = to.owner, to.cursor, to.errand
        visit.welcome, visit.has_read = to.welcome, False

    def update_shares(self) -> None:
        for group in self.groups.values():
            group.use += (group.drives / self.drives - group.use) * TICK_S / DAY
