"""Which sweep is cut short, and when."""

import math
from bisect import insort
from itertools import islice
from pathlib import Path

from scheduler.drive_state import Claim, Turn, Visit
from scheduler.state import OWED, TICK_S, TRIES, Campaign, State

WAIT = 0.5  # of the drive time that a cut wastes: how long a visit waits to avoid the cut
LEVEL = 6  # mounts: at the end, the least difference between two cartridges that is worth a cut


class Cuts(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.ending = 0  # the visits that are leaving or cut
        self.cartridge_bytes, self.level_at = max(self.position), 0.0

    def preempt(self) -> None:
        """Finds a drive for each claimant that may cut: one that is free soon, or by a cut."""
        while (c := self.claimant()) and c.group.queue[0][0] == Claim.CUTS:
            victim = self.victim(c)
            if not (victim or (self.rule and self.queue_has_room())):
                break
            if (turn := self.next_turn(c)) and (visit := self.choose(turn)):
                self.next_up.append(visit)
                visit.latest = self.cut_at(victim) + WAIT * self.waste_s(victim) if victim else 0
                self.make_way(victim)
        self.make_way(None)

    def make_way(self, known: Visit | None) -> None:
        """Cuts a sweep short for each chosen visit that would get its drive too late."""
        if len(self.next_up) <= self.ending:
            return
        ends = sorted(v.free_at for v in self.mounted.values() if self.drive_is_up(v.drive))
        for number, visit in enumerate(self.next_up):
            late = self.ending <= number < len(ends) and ends[number] > visit.latest
            if late and (victim := known or self.victim(visit.turn.owner)):
                ends.remove(victim.free_at)
                self.cut(victim)
                insort(ends, victim.free_at)
                known = None

    def victim(self, c: Campaign) -> Visit | None:
        """Returns the visit that it costs least to cut short for the campaign."""
        allowed: dict[Campaign, bool] = {}
        best, chosen = math.inf, None
        for visit in self.mounted.values():
            fresh = not (visit.has_read or visit.parked)
            if fresh or visit.cut or visit.leaving or visit.free_at < self.now + self.toll_s:
                continue
            if (turn := visit.turn).owner not in allowed:
                allowed[turn.owner] = self.may_cut(c, turn.owner)
            if (allowed[turn.owner] or visit.parked) and self.drive_is_up(visit.drive):
                cost = self.cut_at(visit) + WAIT * self.waste_s(visit)
                cost += self.toll_s * (turn.quick + (not turn.sweep))
                if cost < best:
                    best, chosen = cost, visit
        return chosen

    def cut_at(self, visit: Visit) -> float:
        return max(visit.busy_until, self.now) + self.visit_s(visit.head)

    def waste_s(self, visit: Visit) -> float:
        return 0 if visit.parked else self.resume_s(visit.head)

    def cut(self, visit: Visit) -> None:
        visit.cut, visit.free_at = True, self.cut_at(visit)
        self.ending += 1
        self.unpark(visit)

    def level(self) -> None:
        """At the end, a cartridge that would outlast the rest gets the drive with least to read."""
        if self.now < self.level_at or self.unread > self.drives * self.cartridge_bytes:
            return
        self.level_at = self.now + TICK_S
        if self.next_up or any(map(self.drive_is_up, self.idle)):
            return
        wanted = (v for v in range(self.cartridges) if self.callers.get(v) or self.debts.get(v))
        left = {cartridge: self.bytes_left(cartridge) for cartridge in wanted}
        mean, toll = sum(left.values()) / self.drives, self.toll_s * self.rate
        for cartridge in sorted(left.keys() - self.visits.keys(), key=lambda v: -left[v]):
            if left[cartridge] + 2 * toll < mean or not (callers := self.wanted_by(cartridge)):
                return
            others = (v for v in self.mounted.values() if self.makes_way(v, callers[0]))
            victim = min(others, key=lambda v: left.get(v.turn.cartridge, 0), default=None)
            if not victim or left[cartridge] < left.get(victim.turn.cartridge, 0) + LEVEL * toll:
                return
            for turn in (Turn(cartridge, c, sweep=True) for c in callers):
                if self.next_file(turn, 0) is not None:
                    if visit := self.choose(turn):
                        self.next_up.append(visit)
                        self.cut(victim)
                    break

    def wanted_by(self, cartridge: int) -> list[Campaign]:
        callers = list(islice(self.callers[cartridge], TRIES**2))
        creditors = [c for cs in islice(self.debts[cartridge].values(), TRIES) for c in cs]
        return [c for c in callers if self.stop_at(c, cartridge)] + creditors

    def makes_way(self, visit: Visit, c: Campaign) -> bool:
        """A quick campaign's turn makes way only for its like in the same group."""
        owner = visit.turn.owner
        alike = owner.group is c.group and self.is_quick(c) and self.weight(owner) <= self.weight(c)
        return not (visit.cut or visit.leaving) and (alike or not visit.turn.quick)

    def bytes_left(self, cartridge: int) -> float:
        claimed = (file for file in self.shelf[cartridge] if self.owners.get(file))
        return self.work_bytes([file for file in claimed if self.state[file] <= OWED])
