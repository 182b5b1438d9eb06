"""The parts of the scheduler, put together."""

from pathlib import Path

from world import Declaration

from scheduler.books import Books
from scheduler.drives import Drives
from scheduler.line import Line
from scheduler.ordering import Ordering
from scheduler.relief import Relief
from scheduler.room import Room
from scheduler.slots import Slots
from scheduler.state import TICK_S
from scheduler.turns import Turns


class Scheduler(Books, Line, Room, Relief, Slots, Ordering, Turns, Drives):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.unfinished, self.ticking = 0, False

    def _arrive(self, declaration: Declaration) -> None:
        self.unfinished += 1
        self.arrived(declaration)
        if not self.ticking:
            self.tick()

    def tick(self) -> None:
        self.update_shares()
        self.update_pools()
        self.survey_productions()
        self.free_pins()
        if self.starved and self.now - self.starved[2] > 2 * TICK_S:
            self.starved = None
        self.admit_queued()
        while self.in_the_way:
            c = self.in_the_way.popitem()[0]
            if c.left and self.is_stalled(c) and any(map(self.drive_is_up, self.idle)):
                self.step_aside(c)
        if not self.unready and (head := self.first(self.line)):  # the way out, whatever else waits
            self.try_open(head, head.campaign, {})
        self.ticking = bool(self.unfinished)
        if self.ticking:
            self.at(self.now + TICK_S, self.tick)

    def decide(self) -> None:
        self.evict_spare_files()
        self.assign_drives()
        self.dispatch()
