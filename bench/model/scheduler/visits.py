"""Which cartridge a drive mounts, and which files it reads there."""

import math
from bisect import bisect_left
from collections import deque
from itertools import islice
from pathlib import Path

from scheduler.drive_state import Visit
from scheduler.state import (
    DAY,
    HOUR,
    IDLE,
    MINOR,
    OWED,
    SMALL,
    TAPE,
    TRIES,
    Campaign,
    Obstacle,
    State,
    Task,
)


class Visits(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.near = self.cap / 2 / (sum(self.size) / self.cartridges)  # cartridges

    def may_have(self, c: Campaign, cartridge: int) -> bool:
        visit = self.visits.get(cartridge)
        return not visit or (not visit.leaving and self.may_cut(c, visit.owner))

    def stop_at(self, c: Campaign, cartridge: int) -> deque[Task] | None:
        if cartridge in c.stops and not self.first(c.stops[cartridge]):
            del c.stops[cartridge], self.callers[cartridge][c]
        return c.stops.get(cartridge)

    def plan(self, c: Campaign) -> Visit | None:
        """Pressing debts, or the next cartridge on its route, or the line, or any debts."""
        self.relieve(c)
        if visit := self.collect(c, c.unready > self.cap - self.booked or self.is_small(c)):
            return visit
        at, tries = 0, 0 if self.is_full(c, self.cap - self.booked, 1 / 2) else TRIES
        while at < len(c.route) and tries:
            if not (tasks := self.stop_at(c, cartridge := c.route[at])):
                del c.route[at]
            elif not self.may_have(c, cartridge):
                at += 1
            else:
                visit, found = Visit(cartridge, c), None
                samples = tasks[0], tasks[len(tasks) // 2], tasks[-1]
                for task in (task for task in samples if not task.open):
                    if not (found := self.try_open(task, c, visit.welcome)):
                        return visit
                    if found.cause != "sharer":
                        if found.cause != "room":
                            self.follow_line(c, found)
                        return self.collect(c, True)
                del c.route[at]
                c.route.append(cartridge)
                tries -= 1
        return self.collect(c, True)

    def collect(self, c: Campaign, pressed: bool) -> Visit | None:
        """Of the oldest debts, those that free most. Where they are leads, the drive goes on."""
        best, visit, roomy = -1.0, None, c.unready < self.cap - self.booked
        for cartridge, files in islice(c.owed.items(), self.drives + TRIES**2):
            if self.may_have(c, cartridge):
                age_s = self.now - self.owed_since[cartridge]
                front = [self.index[file] for file in files if file in self.fronts]
                goes_on = bool(roomy and front and self.stop_at(c, cartridge))
                gain = sum(files.values()) + self.cap * (age_s > DAY)
                worth = goes_on or pressed or gain > MINOR * self.cap / 2
                if worth and (gain := gain * (1 if roomy else 1 + age_s / HOUR)) > best:
                    cursor = min(front) if goes_on else 0
                    best, visit = gain, Visit(cartridge, c, cursor, errand=not goes_on)
        return visit

    def next_file(self, visit: Visit) -> int | None:
        """The next file ahead that is owed or can be booked, or else the owner's nearest debt."""
        shelf, owner, debts = self.shelf[visit.cartridge], visit.owner, self.debts[visit.cartridge]
        while visit.cursor < len(shelf):
            file, stopped = shelf[visit.cursor], None
            if not self.leading[file]:
                if self.pending[file] and self.state[file] == TAPE:
                    self.read_early(file, visit)
            elif not visit.errand and self.state[file] <= OWED:
                stopped = self.open_at(file, visit)
            if file in debts and not all(self.passes_over(owner, c) for c in debts[file]):
                return file
            if stopped:
                if stopped.cause != "room":
                    self.follow_line(owner, stopped)
                break
            visit.cursor += 1
        files, at = owner.owed.get(visit.cartridge, {}), self.position
        return min(files, key=lambda file: (at[file] < visit.head, at[file]), default=None)

    def open_at(self, file: int, visit: Visit) -> Obstacle | None:
        """Open the tasks that this file leads. Returns what ends the visit's run, if anything."""
        owner, stopped = visit.owner, None
        for task in self.readers[file]:
            if task.open or file not in task.leads:
                continue
            if (c := task.campaign) is not owner:
                rides = self.state[file] == OWED and not self.is_small(owner)
                if self.passes_over(owner, c) and not rides:
                    continue
                if not visit.welcome.setdefault(c, not self.is_backed_up(c, 1 / 2)):
                    continue
            found = self.try_open(task, owner, visit.welcome)
            if found and c is not owner and self.is_backed_up(c, 1):
                visit.welcome[c] = False
            elif found and (found.cause == "room" or (c is owner and found.cause != "sharer")):
                stopped = found
        return stopped

    def read_early(self, file: int, visit: Visit) -> None:
        """Book in passing a stray that is soon needed, or a shared input, to save a mount."""
        size, home = self.size[file], self.cartridge[self.readers[file][-1].leads[0]]
        gap = self.rank.get(home, math.inf) - self.rank.get(visit.cartridge, 0)
        if (
            (self.pending[file] > 1 or abs(gap) <= self.near)
            and not self.outranks(visit.owner, self.owners[file][0])
            and self.pinned + size <= SMALL * self.cap
            and max(self.booked, self.ahead_bytes + self.width()) + size <= IDLE * self.cap
        ):
            self.book(file, visit.owner, in_turn=False, guest=True)
            self.owe(file, visit.owner, 0)

    def pass_on(self, visit: Visit) -> int | None:
        """Its owner is done here. The least patient other that wants the cartridge reads on."""
        cartridge, rival = visit.cartridge, self.claimant()
        creditors = {c: None for cs in islice(self.debts[cartridge].values(), TRIES) for c in cs}
        callers = dict.fromkeys(islice(self.callers[cartridge], TRIES**2))
        here = bisect_left(self.shelf[cartridge], visit.head, key=self.position.__getitem__)
        for c in sorted(creditors | callers, key=lambda c: c.patience)[:TRIES]:
            if c not in creditors and (
                not self.stop_at(c, cartridge)
                or self.is_full(c, self.cap - self.booked, 1 / 2)
                or (c is visit.owner and visit.cursor < len(self.shelf[cartridge]))
                or (visit.errand and cartridge in self.rank)
                or (rival and self.goes_before(rival, c))
            ):
                continue
            for cursor in dict.fromkeys((0 if cartridge in self.rank else here, 0)):
                to = Visit(cartridge, c, cursor, errand=c in creditors, head=visit.head)
                if (file := self.next_file(to)) is not None:
                    self.hand_over(visit, to)
                    return file
        return None
