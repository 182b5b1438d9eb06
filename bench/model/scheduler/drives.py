"""A drive's steps: mount, read, unmount."""

from pathlib import Path

from scheduler.drive_state import Visit
from scheduler.state import HOUR, OWED, READING, STAGED, State


class Drives(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.visits: dict[int, Visit] = {}
        self.idle = list(range(self.drives))
        self.freeing: list[int] = []  # drives that unmount, and will then be idle

    def assign_drives(self) -> None:
        for drive in [d for d in self.idle if self.drive_is_up(d)] if self.wanting else ():
            if not (visit := self.next_visit()):
                break
            self.idle.remove(drive)
            self.mount(drive, visit)

    def mount(self, drive: int, visit: Visit) -> None:
        visit.drive, visit.since = drive, self.now
        self.at(self.now + self.library["mount_s"], self.advance, visit)

    def advance(self, visit: Visit) -> None:
        successor = None
        if self.drive_is_up(visit.drive):
            pressed = visit.has_read and self.soonest <= self.now + HOUR
            if pressed and not any(map(self.drive_is_up, (*self.idle, *self.freeing))):
                successor = self.next_visit(rival=visit.owner)
            if not successor:
                if (file := self.next_file(visit)) is None:
                    file = self.pass_on(visit)
                if file is not None:
                    travel_s = self.travel_s(self.position[file] - visit.head)
                    visit.has_read, visit.head = True, self.position[file]
                    self.at(self.now + travel_s, self.begin_read, visit, file)
                    return
        visit.leaving = True
        self.freeing += [] if successor else [visit.drive]
        self.cuts += (bool(successor) - self.cuts) / 100
        self.count_drive(visit.owner, -1)
        free_s = self.unmount(visit.drive, visit.cartridge, visit.since, visit.head)
        self.at(free_s, self.unmounted, visit, successor)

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
            if not task.missing and not task.done:
                self.count_unready(task, -1)
                self.make_ready(task)
        self.release(file)
        self.advance(visit)

    def unmounted(self, visit: Visit, successor: Visit | None) -> None:
        del self.visits[visit.cartridge]
        if not successor:
            self.freeing.remove(visit.drive)
        elif self.drive_is_up(visit.drive):
            self.mount(visit.drive, successor)
            return
        else:
            del self.visits[successor.cartridge]
            self.count_drive(successor.owner, -1)
        self.idle.append(visit.drive)
