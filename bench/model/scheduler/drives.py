"""A drive's steps: mount, read, wait for room, and unmount."""

import math
from collections import deque
from pathlib import Path

from scheduler.cuts import Cuts
from scheduler.drive_state import Turn, Visit
from scheduler.price import Price
from scheduler.reading import Reading
from scheduler.routes import Routes
from scheduler.shares import Shares
from scheduler.site_queue import SiteQueue
from scheduler.state import OWED, READING, RETRY_S, STAGED, TICK_S


class Drives(Shares, Routes, Reading, Cuts, Price, SiteQueue):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.visits: dict[int, Visit] = {}  # by cartridge
        self.mounted: dict[int, Visit] = {}  # by drive
        self.next_up: deque[Visit] = deque()  # chosen, and waiting for a drive that is free soon
        self.idle = dict.fromkeys(range(self.drives), 0.0)  # since when
        self.woken: dict[int, float] = {}  # when other users next let go of an idle drive

    def assign_drives(self) -> None:
        if self.idle and (self.wanting or self.next_up):
            for drive in [d for d in self.idle if self.drive_is_up(d) and self.is_free(d)]:
                if not (visit := self.next_up.popleft() if self.next_up else self.next_visit()):
                    break
                del self.idle[drive]
                self.mount(drive, visit)
        if self.recheck:
            self.preempt()
            self.recheck = False
        self.level()

    def is_free(self, drive: int) -> bool:
        if (free_s := self.free_of_others(drive, self.idle[drive])) <= self.now + 1e-6:
            return True
        if self.woken.get(drive) != free_s:
            self.woken[drive] = free_s
            self.at(free_s, self.assign_drives)
        return False

    def next_visit(self) -> Visit | None:
        while c := self.claimant():
            if turn := self.next_turn(c):
                if visit := self.choose(turn):
                    return visit
                if not self.queue_has_room():
                    break
        return None

    def choose(self, turn: Turn) -> Visit | None:
        """Returns the visit, unless the site keeps it waiting."""
        visit = self.visits[turn.cartridge] = Visit(turn)
        self.count_turn(turn, 1)
        return None if self.waits_at_site(visit) else visit

    def mount(self, drive: int, visit: Visit) -> None:
        visit.drive, visit.since, self.mounted[drive] = drive, self.now, visit
        visit.busy_until = self.now + self.library["mount_s"]
        self.begin_turn(visit)
        self.at(visit.busy_until, self.advance, visit)
        if self.queued.pop(visit, None):
            self.queue_ahead(visit.turn.owner)

    def begin_turn(self, visit: Visit) -> None:
        turn = visit.turn
        self.read_early(turn)
        visit.has_read, visit.free_at, self.recheck = False, math.inf, True
        if not turn.sweep:
            reads_s = self.visit_s(visit.head, self.debts_in_order(turn, visit.head))
            visit.free_at = max(visit.busy_until, self.now) + reads_s

    def end_turn(self, visit: Visit) -> None:
        self.unpark(visit)
        if (turn := visit.turn).sweep and not turn.quick:
            self.resume.pop(turn.cartridge, None)
            cursor = min(map(self.index.__getitem__, turn.path or ()), default=turn.cursor)
            if cursor < len(self.shelf[turn.cartridge]):
                self.resume[turn.cartridge] = cursor
        self.count_turn(turn, -1)

    def hand_over(self, visit: Visit, turn: Turn) -> None:
        self.end_turn(visit)
        visit.turn = turn
        self.count_turn(turn, 1)
        self.begin_turn(visit)

    def advance(self, visit: Visit) -> None:
        """Reads the next file, or waits for room, or leaves."""
        if self.drive_is_up(visit.drive) and not visit.cut:
            if (file := self.next_file(visit.turn, visit.head)) is None:
                stay = len(self.next_up) <= self.ending
                if turn := self.pass_on(visit, stay):
                    self.hand_over(visit, turn)
                    file = self.next_file(turn, visit.head)
                elif visit.turn.blocked and stay and not self.rule and self.park(visit):
                    return
            if file is not None:
                start = self.now + self.travel_s(visit.head, file)
                self.recheck |= not visit.has_read
                visit.has_read, visit.head, visit.nap_s = True, self.position[file], 0
                visit.busy_until = start + self.size[file] / self.rate + self.timing.file_s
                self.at(start, self.begin_read, visit, file)
                return
        if visit.turn.sweep:
            self.cut_part += (visit.cut - self.cut_part) / 100
        self.ending += not visit.cut
        visit.leaving = True
        self.end_turn(visit)
        visit.free_at = self.unmount(visit.drive, visit.turn.cartridge, visit.since, visit.head)
        self.at(visit.free_at, self.unmounted, visit)

    def park(self, visit: Visit) -> bool:
        """Keeps the cartridge of a sweep that lacks room, unless the drive has another use."""
        visit.turn.owner.parked += 1
        visit.cut = True  # so that nobody takes the cartridge over meanwhile
        other = None if any(map(self.drive_is_up, self.idle)) else self.next_visit()
        visit.cut = False
        if other:
            visit.turn.owner.parked -= 1
            self.next_up.append(other)
            return False
        visit.parked, visit.busy_until = True, self.now
        visit.nap_s = min(visit.nap_s + RETRY_S / 2, TICK_S / 2)
        self.at(self.now + visit.nap_s, self.retry, visit, self.now)
        return True

    def retry(self, visit: Visit, since: float) -> None:
        if visit.busy_until == since:
            self.unpark(visit)

    def unpark(self, visit: Visit) -> None:
        if visit.parked:
            visit.parked = False
            visit.turn.owner.parked -= 1
            self.at(self.now, self.advance, visit)

    def begin_read(self, visit: Visit, file: int) -> None:
        if not self.drive_is_up(visit.drive) or self.state[file] != OWED:
            self.advance(visit)
            return
        self.state[file] = READING
        self.settle(file)
        visit.head += self.size[file]
        self.at(self.read(visit.drive, file), self.staged, visit, file)

    def staged(self, visit: Visit, file: int) -> None:
        self.state[file], owner = STAGED, visit.turn.owner
        owner.density += ((file in owner.claims) - owner.density) / 100
        for task in self.readers[file]:
            task.missing -= 1
            if task.open and not task.missing and not task.done:
                self.count_unready(task, -1)
                self.make_ready(task)
        self.release(file)
        self.advance(visit)

    def unmounted(self, visit: Visit) -> None:
        del self.visits[visit.turn.cartridge], self.mounted[visit.drive]
        self.ending -= 1
        self.idle[visit.drive] = self.now
        self.recheck = True
        for c in self.waiters.pop(visit.turn.cartridge, ()):
            if not c.ticket:
                self.enqueue(c)
