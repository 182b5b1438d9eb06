"""Whether a task may open."""

import math
from collections import deque
from pathlib import Path

from scheduler.state import (
    DAY,
    IDLE,
    MINOR,
    REQUEST,
    TAPE,
    TRIES,
    Campaign,
    Obstacle,
    State,
    Task,
)

# The usable room is the cap, less pins and backlogs.
BACKLOG = 1 / 3  # of the working room: what one account may have waiting for slots
START = 1 / 2  # of that, before the account has committed anything
STALLED = 1 / 4  # of that, for which a stalled campaign's own tasks are opened
GREED = 16  # times the free room: the most that a production may have open
CAUTION = 4  # bytes to commit, for each in the others' stuck backlogs, to earn the free room once
KEEP, SLOWER = 3 / 16, 4  # of the cap: kept from productions whose tasks run so many times longer
MEMORY_S = 7 * DAY  # a site has requests for so long after the last one
WINDOW = 0.55  # of the usable room: a production's open tasks, on a site that has requests
FEED = 1 / 8  # of the cap: what may be open there beyond the running tasks in any case
PINS = 1 / 3  # of the usable room: the pins that a production may make beyond the line's width
AHEAD_PART = 3 / 4  # of what the width leaves: pins out of turn. The rest is for newcomers
EARLY, EARLY_ALONE = 1 / 16, 0.4  # of the cap: the limit of pins for early reads; without requests
# Of the cap: how far pins and backlogs may grow by the files that are shared with...
FITS = 3 / 4  # a production,
CEILING = 0.92  # a request,
TOP = 0.98  # and a request of a higher priority
PINNED = 1 / 2  # of the cap: how far all but the last may take the pins,
PINNED_ROOMY, ROOMY = 2 / 3, 1 / 5  # and how far while so much of the cap is free
LEAST_SHARE, EXCESS = 1 / 16, 4  # what a group's requests hold beyond its share counts this often


class Room(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.productions: dict[Campaign, None] = {}
        self.quickest: Campaign | None = None  # the healthy production with the shortest tasks
        self.stuck = 0  # the productions' backlogs, less what their running tasks hold
        self.asked_s = -math.inf  # when the last request came
        self.in_the_way: dict[Campaign, None] = {}
        self.starved: tuple[Campaign, int, float] | None = None  # who, for what room, and when

    def is_request(self, c: Campaign) -> bool:
        return c.volume < REQUEST * self.cap * (2 if c.terms.priority > 0 else 1)

    def has_requests(self) -> bool:
        return self.now < self.asked_s + MEMORY_S

    def usable(self) -> int:
        return self.cap - self.pinned - self.backlog

    # A campaign's own limits.

    def room_for(self, c: Campaign) -> float:
        """Returns the bytes that the campaign could still book."""
        room = self.cap - self.booked if self.is_request(c) else self.window_left(c)
        if c.account.backlog:
            limit = self.backlog_limit(c) * (STALLED if self.is_stalled(c) else 1)
            room = min(room, limit - c.account.backlog)
        return max(room, 0)

    def window_left(self, c: Campaign) -> float:
        free, opened = self.cap - self.booked, c.unready + c.backlog + c.working
        if self.quickest and self.run_s(c) > SLOWER * self.run_s(self.quickest):
            free -= max(0, KEEP * self.cap - self.quickest.held)
        stuck = max(0, self.stuck - c.stuck)
        earned = (max(free, 0) / 2 + c.account.committed) / (CAUTION * stuck + 1)
        times = min(GREED, max(earned, earned**3))
        left = (times * free - opened) / (1 + times)
        if not self.has_requests():
            return left
        window = max(WINDOW * (self.usable() + c.backlog), c.working + FEED * self.cap)
        return min(left, window - opened)

    def run_s(self, c: Campaign) -> float:
        """Returns how long the campaign's tasks run, as far as is known."""
        return c.seen_s / c.seen if c.seen else (self.now - c.began_s if c.running else 0)

    def survey_productions(self) -> None:
        for c in self.productions:
            c.stuck = max(0, c.backlog - c.working)
        self.stuck = sum(c.stuck for c in self.productions)
        well = (c for c in self.productions if c.unread and not self.is_backed_up(c, 1 / 2))
        well = (c for c in well if not self.is_stalled(c))
        self.quickest = min(well, key=self.run_s, default=None)

    def backlog_limit(self, c: Campaign) -> float:
        room = min(self.cap - self.booked + self.unready, self.usable())
        return BACKLOG * min(1, START + c.account.committed / self.cap) * max(room, 0)

    def is_backed_up(self, c: Campaign, part: float) -> bool:
        return c.account.backlog > 0 and c.account.backlog > part * self.backlog_limit(c)

    def is_full(self, c: Campaign, part: float) -> bool:
        if not c.opened and not self.is_request(c):
            return False
        return not self.room_for(c) or self.is_backed_up(c, part)

    def is_clogged(self, c: Campaign) -> bool:
        return c.pinned > self.width() + PINS * self.usable()

    def may_pin(self, file: int) -> bool:
        """Returns whether a drive may read the file in passing, for tasks that are not open."""
        size = self.size[file]
        return (
            self.pinned + size <= (EARLY if self.has_requests() else EARLY_ALONE) * self.cap
            and self.ahead_bytes + self.width() + size <= IDLE * self.cap
            and self.booked + size <= CEILING * self.cap
        )

    # What a campaign may leave on disk for others.

    def fits(self, c: Campaign, other: Campaign) -> bool:
        """Returns whether all that `c` could ever leave on disk for `other` has room."""
        if c is other:
            return False
        left, ceiling = min(c.shared, other.shared), FITS
        if self.is_request(c):
            if other.lends:
                return True
            if not self.is_stalled(c):
                share = max(self.share_of(c.group), LEAST_SHARE)
                left += EXCESS * max(0, c.group.lent - share * self.cap)
                ceiling = TOP if self.weight(c) > self.weight(other) else CEILING
        most = PINNED_ROOMY if self.cap - self.booked > ROOMY * self.cap else PINNED
        if ceiling < TOP and other in self.linked and self.pinned + left > most * self.cap:
            return False
        return self.pinned + self.backlog + left <= ceiling * self.cap

    def holds_up(self, other: Campaign, c: Campaign, welcome: dict[Campaign, bool]) -> bool:
        """Returns whether the other's backlog keeps the files that both read on tape.

        A visit that has left a campaign out goes on doing so.
        """
        if other is c or self.fits(c, other):
            return False
        part = 1 if other in welcome else 1 / 2
        welcome[other] = welcome.get(other, True) and not self.is_backed_up(other, part)
        if not welcome[other] and other.may_step_aside:
            self.in_the_way[other] = None
        return not welcome[other]

    def find_sharer(
        self, c: Campaign, new: list[int], welcome: dict[Campaign, bool]
    ) -> Campaign | None:
        """Returns a backed-up campaign that reads one of the new files. For a production, it also
        returns one that holds up another's task for which a new file would become a pin.
        """
        seen = {c}
        for file in new:
            for other in self.owners[file]:
                if other not in seen and self.holds_up(other, c, welcome):
                    return other
                seen.add(other)
        if len(seen) == 1 or not self.backlog or self.is_request(c):
            return None
        for file in (file for file in new if 0 < self.pending[file] <= 1 / MINOR):
            for task in self.readers[file]:
                if not task.open and task.campaign is not c:
                    lacking = (f for f in task.inputs if self.state[f] == TAPE)
                    for other in (o for f in lacking for o in self.owners[f] if o not in seen):
                        if self.holds_up(other, task.campaign, welcome):
                            return other
                        seen.add(other)
        return None

    def find_full(self, c: Campaign, pins: list[int]) -> Campaign | None:
        """Returns another campaign that lacks the room to open the tasks for these pins."""
        for other in {o: None for file in pins for o in self.owners[file] if o.pending[file]}:
            if (
                other is not c
                and other.opened
                and not (self.fits(c, other) or self.room_for(other))
            ):
                return other
        return None

    def find_clogged(self, task: Task, new: list[int]) -> Campaign | None:
        """Returns a campaign for which the task would make too many pins out of turn."""
        c, size = task.campaign, self.size
        pins = {c: -sum(size[f] for f in task.inputs if self.state[f] and c.pending[f] == 1)}
        for file in new:
            for other in self.owners[file]:
                if other.pending[file] > (other is c and task.linked):
                    pins[other] = pins.get(other, 0) + size[file]
        for other, added in pins.items():
            guest = other is not c and self.is_request(c)
            if added > 0 and (guest or self.is_clogged(other)) and not self.fits(c, other):
                first = self.first(other.line)
                if not first or task is not self.first(c.line) or task.turn > first.turn:
                    return other
        return None

    # The decision.

    def lacks_room(self, c: Campaign, need: int) -> bool:
        """Room is kept for one campaign at a time that has nothing open."""
        free, idle = self.cap - self.booked, self.pinned + self.backlog
        if self.starved and self.starved[0] is not c and self.booked > idle:
            free -= self.starved[1]
        if need <= free and not self.is_full(c, 1):
            return False
        its_turn = not self.starved or self.starved[0] is c
        if its_turn and not c.opened and free < need <= self.usable() and not self.is_stalled(c):
            self.starved = c, need, self.now
        return True

    def obstacle(
        self, task: Task, welcome: dict[Campaign, bool], frees: bool = False
    ) -> Obstacle | None:
        c, size = task.campaign, self.size
        new = [file for file in task.inputs if self.state[file] == TAPE]
        if self.lacks_room(c, sum(size[file] for file in new)):
            return Obstacle("room", c)
        if other := self.find_sharer(c, new, welcome):
            return Obstacle("sharer", other)
        pins = [file for file in new if self.pending[file] > task.linked]
        if not pins or task is self.first(self.line):
            return None
        if not self.is_request(c) and (other := self.find_full(c, pins)):
            return Obstacle("room", other)
        if not frees and (other := self.find_clogged(task, new)):
            return Obstacle("pins", other)
        jump = sum(size[file] for file in pins if file not in self.ahead)
        if jump and self.ahead_bytes + jump > AHEAD_PART * (self.cap - self.width()):
            return Obstacle("turn", c)
        return None

    def try_open(
        self, task: Task, sponsor: Campaign, welcome: dict[Campaign, bool], frees: bool = False
    ) -> Obstacle | None:
        if not (obstacle := self.obstacle(task, welcome, frees)):
            in_turn = task is self.first(self.line)
            for file in () if self.is_request(sponsor) else task.inputs:
                self.end_loan(file)
            self.mark_open(task, sponsor, in_turn, frees or self.is_request(sponsor))
            if self.starved and self.starved[0] is task.campaign:
                self.starved = None
        return obstacle

    def line_of(self, obstacle: Obstacle) -> deque[Task]:
        return self.line if obstacle.cause == "turn" else obstacle.whose.line

    def follow_line(self, sponsor: Campaign, obstacle: Obstacle) -> None:
        """Open tasks in the line's order. Those that a backed-up sharer holds up are passed by."""
        c, welcome = obstacle.whose, dict[Campaign, bool]()
        if c.skipped:
            found = None if c.skipped[0].open else self.obstacle(c.skipped[0], {})
            if not found or not self.is_backed_up(found.whose, 1 / 2):
                c.line.extendleft(reversed(c.skipped))
                c.skipped.clear()
        for _ in range(32 * TRIES):
            task = self.first(self.line_of(obstacle))
            if not task or 2 * c.unready > self.room_for(c) + self.unready:
                return
            while found := self.try_open(task, sponsor, welcome):
                if found.cause in ("room", "sharer"):
                    break
                if (before := self.first(self.line_of(found))) is None or before.turn >= task.turn:
                    return
                task = before
            if found:
                held_up = found.whose is not c and self.is_backed_up(found.whose, 1 / 2)
                crowded = self.pinned + self.backlog > IDLE * self.cap
                if not held_up or crowded or obstacle.cause == "turn":
                    return
                c.skipped.append(c.line.popleft())
            if not self.is_clogged(c) and self.ahead_bytes + self.width() <= IDLE * self.cap:
                return
