"""For whom a drive works."""

import heapq
import math
from collections import Counter
from pathlib import Path

from scheduler.drive_state import Turn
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
CRITICAL = 0.8  # of the drives' remaining time: a campaign whose slots need more is fed
GRACE = 1 / 24  # of the drives over a day: what a light group may use beyond its share
HEAVY_S = 3 * HOUR  # of all drives: a group that needs more is heavy
QUICK_S = HOUR  # a campaign with less patience is quick
PRESSED_S = 2 * HOUR  # the patience of a campaign that has no slack
WITHIN, LIGHT, HEAVY = range(3)  # a group is within its share, or beyond it and light or heavy
FEED, FEED_S = 1.2, 6 * HOUR
SRPT, CHEAP, PROBE = 1, SMALL, 1


class Turns(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.levels: Counter[int] = Counter()  # the priorities in use
        self.wanting: dict[Group, None] = {}
        self.cuts = 0.0  # the part of the recent sweeps that were cut short
        self.recheck = False  # whether a quick campaign may have a new reason to cut a sweep short

    def weight(self, c: Campaign) -> int:
        return int(URGENT ** (c.pressed + sum(level < c.terms.priority for level in self.levels)))

    def is_quick(self, c: Campaign) -> bool:
        return c.haste < QUICK_S

    def enqueue(self, c: Campaign) -> None:
        """Queue the campaign for its next drive."""
        self.count_need(c)
        if not c.left:
            return
        all_s, pace = self.unread / self.rate / self.drives, self.pace(c)
        own_s, slack_s = c.need_s, math.inf
        if pace < self.rate * self.drives:
            own_s = max(own_s, c.unread / pace + STRAGGLER * c.seen_s / c.seen)
            slack_s = max(CRITICAL * all_s - own_s, PRESSED_S)
        left_s = self.options[c.terms.name].get("deadline_s", math.inf) - self.now
        c.pressed = own_s < left_s < 2 * own_s + PRESSED_S
        if own_s < left_s:
            slack_s = min(slack_s, max(left_s - 2 * own_s, QUICK_S + left_s / 1000))
        weight = self.weight(c)
        c.patience, c.haste = min(c.need_s / weight, slack_s), min(c.declared_s / weight, slack_s)
        due = self.now + c.patience
        if self.is_quick(c):
            due = min(c.due, self.now + c.patience * SRPT)
        if PROBE and not c.seen_s and not c.opened and not c.drives:
            due = min(due, self.now + PRESSED_S)
        c.due, c.ticket = due, next(self.tickets)
        supply = c.drives * self.rate + c.backlog / FEED_S
        sated = supply > FEED * pace / self.availability(c)
        late = sated or not self.is_quick(c)
        entry = late, self.now + c.need_s + all_s if sated else due, c.ticket, c
        heapq.heappush(c.group.queue, entry)
        self.wanting[c.group] = None
        self.recheck |= not late

    def count_need(self, c: Campaign) -> None:
        mounts = len(c.stops) + len(c.owed) / 2
        need_s = (c.unread / self.rate + self.toll_s * mounts) / self.drives if c.left else 0
        c.group.need_s += need_s - c.need_s
        c.need_s, c.declared_s = need_s, c.declared_s or need_s

    def availability(self, c: Campaign) -> float:
        return max(*(self.uptime[pool] for pool in c.terms.pools), 1 / 2)

    def pace(self, c: Campaign) -> float:
        """The bytes a second that the campaign's slots can take, as far as is known."""
        if not c.seen_s:
            return math.inf
        slots = sum(self.slots[pool] for pool in c.terms.pools)
        at_once = min(slots * c.seen_bytes, IDLE * self.cap * c.seen)
        return self.availability(c) * at_once / c.seen_s

    def update_shares(self) -> None:
        for group in self.groups.values():
            group.use += (group.drives / self.drives - group.use) * TICK_S / DAY

    def standing(self, group: Group) -> tuple[int, float]:
        share = group.share or self.rest / (len(self.groups) - self.listed or 1)
        if group.need_s < HEAVY_S:
            return LIGHT if group.use > share + GRACE else WITHIN, 0
        use = group.use + group.drives / self.drives * TICK_S / DAY
        return (HEAVY, use / share) if use > share else (WITHIN, 0)

    def claimant(self) -> Campaign | None:
        """By the group's standing. Then quick campaigns, by fewest drives. Then the earliest."""
        best, chosen = None, None
        for group in list(self.wanting):
            queue = group.queue
            while queue and queue[0][2] != queue[0][3].ticket:
                heapq.heappop(queue)
            if not queue:
                del self.wanting[group]
                continue
            late, due, _, c = queue[0]
            key = self.standing(group), late, 0 if late else group.quick_drives, due
            if best is None or key < best:
                best, chosen = key, c
        return chosen

    def outranks(self, c: Campaign, other: Campaign) -> bool:
        return URGENT * c.haste + self.toll_s < other.patience

    def may_cut(self, c: Campaign, other: Campaign) -> bool:
        """Whether it may take the other's drive."""
        if c.group is other.group:
            return self.outranks(c, other)
        mine, its = self.standing(c.group)[0], self.standing(other.group)[0]
        if c.group.need_s >= HEAVY_S:
            return mine <= its and mine == WITHIN and self.outranks(c, other)
        return (mine <= its and self.outranks(c, other)) or (
            its == HEAVY and not self.outranks(other, c)
        )

    def passes_over(self, c: Campaign, other: Campaign) -> bool:
        """Whether its sweeps leave the other's files out, which is cheap if many are cut short."""
        if c.group is not other.group and (self.is_small(c) or self.is_small(other)):
            return True  # a visit is charged to its owner's group
        cheap = self.cuts > CHEAP and c not in self.linked and other not in self.linked
        return self.outranks(c, other) or (cheap and 2 * c.patience + HOUR < other.patience)

    def next_turn(self, c: Campaign) -> Turn | None:
        """The campaign's next turn, if it needs a drive for it. Without any turn, it naps."""
        if not (turn := self.plan(c)):
            c.ticket = 0
            self.count_need(c)
            if (c.stops or c.owed) and not c.asleep:
                c.asleep, c.nap_s = True, min(c.nap_s + RETRY_S / 2, TICK_S)
                self.at(self.now + c.nap_s, self.wake, c)
        elif visit := self.visits.get(turn.cartridge):
            self.hand_over(visit, turn)
            return None
        return turn

    def wake(self, c: Campaign) -> None:
        c.asleep = False
        if not c.ticket:
            self.enqueue(c)

    def count_turn(self, turn: Turn, sign: int) -> None:
        c = turn.owner
        if sign > 0:
            turn.quick = self.is_quick(c)
        c.drives, c.nap_s = c.drives + sign, 0
        c.group.drives += sign
        c.group.quick_drives += sign * turn.quick
        self.enqueue(c)
