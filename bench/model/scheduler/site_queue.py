"""Visits at a site that mounts only for a long queue or an old request, and has other users."""

import math
from pathlib import Path

from scheduler.cuts import WAIT
from scheduler.drive_state import Turn, Visit
from scheduler.state import Campaign, State

AHEAD = 1.25  # times the site's age limit: the work that all drives have queued in short visits


class SiteQueue(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.rule = self.timing.mount_rule
        self.queued: dict[Visit, float] = {}  # too short to be mounted yet -> its drive time

    def waits_at_site(self, visit: Visit) -> bool:
        """Orders a chosen visit. Returns whether it must wait for the age limit."""
        turn = visit.turn
        if not self.rule or self.fills(turn):
            return False
        files = list(self.debts[turn.cartridge])
        self.queued[visit] = self.timing.mount_s + self.visit_s(0, self.in_order(files, 0))
        self.at(self.now + self.rule.age_s, self.come_due, visit)
        return True

    def fills(self, turn: Turn) -> bool:
        """Opens a sweep's next tasks, until its debts are enough for a mount."""
        own = turn.owner.owed.get(turn.cartridge, ())
        ordered, size = set(own), sum(self.size[file] for file in own)
        for file in self.files_ahead(turn) if turn.sweep else ():
            if size >= self.rule.bytes or len(ordered) >= self.rule.files:
                break
            stopped = file in self.led and self.open_at(file, turn)
            if file not in ordered and self.is_due(turn, file):
                ordered.add(file)
                size += self.size[file]
            if stopped:
                break
        return size >= self.rule.bytes or len(ordered) >= self.rule.files

    def come_due(self, visit: Visit) -> None:
        self.next_up.append(visit)
        if self.is_quick(owner := visit.turn.owner):
            visit.latest, self.recheck = self.now + WAIT * self.toll_s, True
        self.queue_ahead(owner)

    def queue_has_room(self) -> bool:
        return sum(self.queued.values()) < AHEAD * self.drives * self.rule.age_s

    def queue_ahead(self, c: Campaign) -> None:
        """Orders the campaign's next short visits now, so that they are due as drives fall free."""
        while c.ticket and self.queue_has_room() and (turn := self.next_turn(c)):
            if visit := self.choose(turn):
                self.next_up.append(visit)
                return

    def free_of_others(self, drive: int, since: float) -> float:
        """Returns when a drive that has been idle is next between two mounts of other users."""
        if not (self.rule and self.rule.others_s):
            return self.now
        mount_s = self.rule.others_s * (0.5 + (drive + 0.5) / self.drives)
        return since + math.ceil((self.now - since - 1e-6) / mount_s) * mount_s
