"""Whether a task may open."""

from collections import deque
from itertools import islice
from pathlib import Path

from scheduler.state import IDLE, REQUEST, SMALL, TAPE, TRIES, Campaign, Obstacle, State, Task

BACKLOG = 1 / 3  # of the working room: what one campaign may have waiting for slots
WINDOW = 16  # times the free room: what one campaign may hold
CAUTION = 4  # bytes to commit, for each in the others' backlogs, to earn the free room once
PINS = 1 / 3  # of the room that pins and backlogs leave: the pins that a sweep may make
CEILING = 7 / 8
TOP = 15 / 16
PINNED = 3 / 4
OWN = 1 / 4
WAITING = 1 / 2
SHARERS = 0
START = 1 / 2
EARLY = 1 / 8
FITS = 3 / 4


class Room(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.in_the_way: dict[Campaign, None] = {}
        self.starved: tuple[Campaign, int, float] | None = None  # who, for what room, and when

    def is_small(self, c: Campaign) -> bool:
        return c.unread < SMALL * self.cap

    def is_request(self, c: Campaign) -> bool:
        return c.volume < REQUEST * self.cap

    def room_for(self, c: Campaign) -> float:
        """Returns the bytes that the campaign could still book."""
        free = self.cap - self.booked
        if self.is_request(c):
            return free
        return max(0, min(free, WAITING * self.cap - self.waiting(c)))

    def waiting(self, c: Campaign) -> int:
        return c.unready + c.backlog
        return c.held - c.working

    def may_pin(self, file: int) -> bool:
        """Returns whether a drive may read the file in passing, for tasks that are not open."""
        size = self.size[file]
        return (
            self.pinned + size <= EARLY * self.cap
            and max(self.booked, self.ahead_bytes + self.width()) + size <= IDLE * self.cap
        )

    def is_backed_up(self, c: Campaign, part: float) -> bool:
        room = min(self.cap - self.booked + self.unready, self.cap - self.pinned - self.backlog)
        earned = BACKLOG * min(1, START + c.account.committed / self.cap)
        if SHARERS and c.opened and self.waiting(c) > WAITING * self.cap * SHARERS:
            return True
        return c.account.backlog > max(0, part * earned * room)

    def is_full(self, c: Campaign, free: int, part: float) -> bool:
        if self.is_request(c):
            return self.is_backed_up(c, part)
        earned = (free / 2 + c.account.committed) / (CAUTION * (self.backlog - c.backlog) + 1)
        over = c.held - c.pinned > min(WINDOW, earned) * free or not self.room_for(c)
        return c.opened > 0 and (over or self.is_backed_up(c, part))

    def is_clogged(self, c: Campaign) -> bool:
        return c.pinned > self.width() + PINS * (self.cap - self.pinned - self.backlog)

    def fits(self, c: Campaign, other: Campaign) -> bool:
        """Whether all that `c` could ever leave on disk for `other` has room."""
        if other.lends and c is not other and self.is_request(c):
            return True
        left, ceiling = min(c.shared, other.shared), FITS
        if self.is_request(c) and not self.is_stalled(c):
            left += OWN * c.group.lent
            ceiling = TOP if self.weight(c) > self.weight(other) else CEILING
            if other in self.linked and self.pinned + left > PINNED * self.cap:
                return False
        return c is not other and self.pinned + self.backlog + left <= ceiling * self.cap

    def obstacle(self, task: Task, welcome: dict[Campaign, bool]) -> Obstacle | None:
        c, size, free = task.campaign, self.size, self.cap - self.booked
        new = [file for file in task.inputs if self.state[file] == TAPE]
        need, idle = sum(size[file] for file in new), self.pinned + self.backlog
        if self.starved and self.starved[0] is not c and self.booked > idle:
            free -= self.starved[1]
        if need > free or self.is_full(c, free, 1):
            its_turn = not self.starved or self.starved[0] is c
            if its_turn and not c.opened and idle + need <= self.cap and not self.is_stalled(c):
                self.starved = c, need, self.now
            return Obstacle("room", c)
        pins = {c: -sum(size[f] for f in task.inputs if self.state[f] and c.pending[f] == 1)}
        for file in new:
            for other in self.owners[file]:
                stays = other.pending[file] > (other is c and task.linked)
                pins[other] = pins.get(other, 0) + size[file] * stays
        is_head = task is self.first(self.line)
        for other in (other for other in pins if not self.fits(c, other)):
            if other is not c:  # a visit that has left a campaign out goes on doing so
                part = 1 if other in welcome else 1 / 2
                welcome[other] = welcome.get(other, True) and not self.is_backed_up(other, part)
                if not welcome[other]:
                    if other.may_step_aside:
                        self.in_the_way[other] = None
                    return Obstacle("sharer", other)
            guest = other is not c and self.is_request(c)
            if pins[other] > 0 and not is_head and (guest or self.is_clogged(other)):
                first = self.first(other.line)
                if not first or task is not self.first(c.line) or task.turn > first.turn:
                    return Obstacle("pins", other)
        jump = sum(size[f] for f in new if self.pending[f] > task.linked and f not in self.ahead)
        if jump and not is_head and self.ahead_bytes + jump + self.width() > self.cap:
            return Obstacle("turn", c)
        return None

    def try_open(
        self, task: Task, sponsor: Campaign, welcome: dict[Campaign, bool], guest: bool = False
    ) -> Obstacle | None:
        if not (obstacle := self.obstacle(task, welcome)):
            in_turn = task is self.first(self.line)
            for file in () if self.is_request(sponsor) else task.inputs:
                self.end_loan(file)
            self.mark_open(task, sponsor, in_turn, guest or self.is_request(sponsor))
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
            if not task or c.unready > self.room_for(c) + self.unready - c.unready:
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

    def relieve(self, c: Campaign) -> None:
        """While pins are many, open the tasks that free more of them than they make."""
        for task in list(islice(c.pinning, 4 * TRIES)):
            if 2 * self.pinned < PINS * (self.cap - self.pinned - self.backlog):
                return
            if not task.open:
                c.pinning[task] = c.pinning.pop(task)
                new = sum(self.size[file] for file in task.inputs if self.state[file] == TAPE)
                its_part = sum(self.size[file] / self.pending[file] for file in task.inputs)
                if its_part > new and self.try_open(task, c, {}, guest=True) == ("room", c):
                    return
