"""A drive's steps: mount, read and unmount. And which sweep is cut short for a quick campaign."""

import math
from bisect import insort
from collections import deque
from pathlib import Path

from scheduler.drive_state import Turn, Visit
from scheduler.state import OWED, READING, RETRY_S, STAGED, TICK_S, Campaign, State

WAIT = 0.5  # of the drive time that a cut wastes: how long a visit waits to avoid the cut
PARK, CHOOSE, LEVEL = 1, 1, 6


class Drives(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.visits: dict[int, Visit] = {}
        self.mounted: dict[int, Visit] = {}  # by drive
        self.next_up: deque[Visit] = deque()  # chosen, and waiting for a drive that ends soon
        self.idle = list(range(self.drives))
        self.cartridge_bytes, self.levelled = max(self.position), 0.0
        self.ending = 0  # the visits that are leaving or cut

    def assign_drives(self) -> None:
        if self.idle and (self.wanting or self.next_up):
            for drive in [d for d in self.idle if self.drive_is_up(d)]:
                if not (visit := self.next_up.popleft() if self.next_up else self.next_visit()):
                    break
                self.idle.remove(drive)
                self.mount(drive, visit)
        if self.recheck:
            self.preempt()
            self.recheck = False
        self.level()

    def next_visit(self) -> Visit | None:
        while c := self.claimant():
            if turn := self.next_turn(c):
                return self.choose(turn)
        return None

    def choose(self, turn: Turn) -> Visit:
        visit = self.visits[turn.cartridge] = Visit(turn)
        self.count_turn(turn, 1)
        return visit

    # Cutting short.

    def leave_s(self, head: int) -> float:
        return self.travel_s(-head) + self.library["unmount_s"]

    def waste_s(self, visit: Visit) -> float:
        """The drive time that is lost if the visit is cut short and resumed."""
        if visit.parked:
            return 0
        return self.leave_s(visit.head) + self.library["mount_s"] + self.travel_s(visit.head)

    def cut_at(self, visit: Visit) -> float:
        return max(visit.busy_until, self.now) + self.leave_s(visit.head)

    def victim(self, c: Campaign) -> Visit | None:
        """The visit that it costs least to cut short for the campaign."""
        allowed: dict[Campaign, bool] = {}
        best, chosen = math.inf, None
        for visit in self.mounted.values():
            if not (visit.cut or visit.leaving):
                if (owner := visit.turn.owner) not in allowed:
                    allowed[owner] = self.may_cut(c, owner)
                if (allowed[owner] or visit.parked) and self.drive_is_up(visit.drive):
                    cost = (
                        self.cut_at(visit) + WAIT * self.waste_s(visit)
                        if CHOOSE
                        else visit.busy_until
                    )
                    cost += self.toll_s * (
                        visit.turn.quick + (not visit.turn.sweep) + (not visit.has_read)
                    )
                    if cost < best:
                        best, chosen = cost, visit
        return chosen

    def preempt(self) -> None:
        """Find each quick claimant a drive: one that ends soon enough, or one that is cut short."""
        while (c := self.claimant()) and not c.group.queue[0][0] and (victim := self.victim(c)):
            if turn := self.next_turn(c):
                visit = self.choose(turn)
                visit.latest = self.cut_at(victim) + WAIT * self.waste_s(victim)
                self.next_up.append(visit)
                self.make_way()
        self.make_way()

    def make_way(self) -> None:
        if len(self.next_up) <= self.ending:
            return
        ends = sorted(v.free_at for v in self.mounted.values() if self.drive_is_up(v.drive))
        for number, visit in enumerate(self.next_up):
            late = self.ending <= number < len(ends) and ends[number] > visit.latest
            if late and (victim := self.victim(visit.turn.owner)):
                ends.remove(victim.free_at)
                self.cut(victim)
                insort(ends, victim.free_at)

    def cut(self, visit: Visit) -> None:
        visit.cut, visit.free_at = True, self.cut_at(visit)
        self.ending += 1
        self.unpark(visit)

    def level(self) -> None:
        """At the end, a cartridge that would outlast the rest gets the shortest sweep's drive."""
        if self.unread > self.drives * self.cartridge_bytes or self.idle or self.next_up:
            return
        if not LEVEL or self.now < self.levelled + TICK_S:
            return
        self.levelled = self.now
        left = {
            v: sum(
                self.size[f] for f in self.shelf[v] if self.state[f] <= OWED and f in self.owners
            )
            for v in range(self.cartridges)
            if self.callers.get(v) or self.debts.get(v)
        }
        mean, toll = sum(left.values()) / self.drives, self.toll_s * self.rate
        for cartridge in sorted(left.keys() - self.visits.keys(), key=lambda v: -left[v]):
            others = (v for v in self.mounted.values() if not (v.cut or v.leaving or v.turn.quick))
            victim = min(others, key=lambda v: left.get(v.turn.cartridge, 0), default=None)
            if not victim or left[cartridge] + 2 * toll < mean:
                return
            if left[cartridge] < left.get(victim.turn.cartridge, 0) + LEVEL * toll:
                return
            if turn := self.turn_at(cartridge):
                self.next_up.append(self.choose(turn))
                self.cut(victim)

    # A drive's steps.

    def mount(self, drive: int, visit: Visit) -> None:
        visit.drive, visit.since, self.mounted[drive] = drive, self.now, visit
        visit.busy_until = self.now + self.library["mount_s"]
        self.begin_turn(visit)
        self.at(visit.busy_until, self.advance, visit)

    def begin_turn(self, visit: Visit) -> None:
        turn, visit.has_read = visit.turn, False
        self.read_early(turn)
        visit.free_at = math.inf
        if not turn.sweep:
            files = turn.owner.owed.get(turn.cartridge, ())
            visit.free_at = max(visit.busy_until, self.now) + self.price_s(visit.head, files)
        self.recheck = True

    def price_s(self, head: int, files) -> float:
        """The time to read the files, onwards from the head, and to free the drive."""
        total_s, start, at = 0.0, head, self.position
        for file in sorted(files, key=lambda file: (at[file] < start, at[file])):
            total_s += self.travel_s(at[file] - head) + self.size[file] / self.rate
            head = at[file] + self.size[file]
        return total_s + self.leave_s(head)

    def hand_over(self, visit: Visit, turn: Turn) -> None:
        self.end_turn(visit.turn)
        visit.turn = turn
        self.count_turn(turn, 1)
        self.begin_turn(visit)

    def end_turn(self, turn: Turn) -> None:
        visit = self.visits[turn.cartridge]
        self.unpark(visit)
        if turn.sweep and not turn.quick:
            self.resume.pop(turn.cartridge, None)
            if turn.cursor < len(self.shelf[turn.cartridge]):
                self.resume[turn.cartridge] = turn.cursor
        self.count_turn(turn, -1)

    def unpark(self, visit: Visit) -> None:
        if visit.parked:
            visit.parked = False
            visit.turn.owner.parked -= 1
            self.at(self.now, self.advance, visit)

    def retry(self, visit: Visit, since: float) -> None:
        if visit.parked and visit.busy_until == since:
            self.unpark(visit)

    def advance(self, visit: Visit) -> None:
        """Read the next file, or wait for room, or leave."""
        if self.drive_is_up(visit.drive) and not visit.cut:
            turn = visit.turn
            if (file := self.next_file(turn, visit.head)) is None:
                stay = len(self.next_up) <= self.ending
                if other := self.pass_on(visit, stay):
                    self.hand_over(visit, other)
                    file = self.next_file(other, visit.head)
                elif turn.blocked and stay and PARK and self.park(visit):
                    return
            if file is not None:
                travel_s = self.travel_s(self.position[file] - visit.head)
                visit.has_read, visit.head, visit.nap_s = True, self.position[file], 0
                visit.busy_until = self.now + travel_s + self.size[file] / self.rate
                self.at(self.now + travel_s, self.begin_read, visit, file)
                return
        if visit.turn.sweep:
            self.cuts += (visit.cut - self.cuts) / 100
        self.ending += not visit.cut
        visit.leaving = True
        self.end_turn(visit.turn)
        visit.free_at = self.unmount(visit.drive, visit.turn.cartridge, visit.since, visit.head)
        self.at(visit.free_at, self.unmounted, visit)

    def park(self, visit: Visit) -> bool:
        """Keep the cartridge of a sweep that lacks room, unless the drive has another use."""
        turn = visit.turn
        turn.owner.parked += 1
        visit.cut = True  # so that nobody takes the cartridge over meanwhile
        other = None if any(map(self.drive_is_up, self.idle)) else self.next_visit()
        visit.cut = False
        if other:
            turn.owner.parked -= 1
            self.next_up.append(other)
            return False
        visit.parked, visit.busy_until = True, self.now
        visit.nap_s = min(visit.nap_s + RETRY_S / 2, TICK_S / 2)
        self.at(self.now + visit.nap_s, self.retry, visit, self.now)
        return True

    def begin_read(self, visit: Visit, file: int) -> None:
        if not self.drive_is_up(visit.drive) or self.state[file] != OWED:
            self.advance(visit)
            return
        self.state[file] = READING
        self.settle(file)
        visit.head += self.size[file]
        self.at(self.read(visit.drive, file), self.staged, visit, file)

    def staged(self, visit: Visit, file: int) -> None:
        self.state[file] = STAGED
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
        self.idle.append(visit.drive)
        self.recheck = True
        for c in self.waiters.pop(visit.turn.cartridge, ()):
            if not c.ticket:
                self.enqueue(c)
