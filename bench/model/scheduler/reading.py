"""Which files a drive reads from its cartridge."""

from collections import deque
from collections.abc import Iterable
from itertools import chain, islice
from pathlib import Path

from scheduler.drive_state import Turn
from scheduler.routes import ERRAND
from scheduler.state import TAPE, TRIES, Campaign, Obstacle, State

HOLD = 16  # a mount is worth this many times its part of the drives' time, in time of the buffer
WINDOW = 64  # files that a sweep of linked tasks books ahead on serpentine tape, to order them
REORDER = 1.25  # debts are ordered again when they have grown by this factor


class Reading(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.frontier = 0.0  # the mean rank of the last few sweeps

    def next_file(self, turn: Turn, head: int) -> int | None:
        """Returns the sweep's next file, or else the owner's nearest debt."""
        if turn.sweep and (file := self.sweep(turn, head)) is not None:
            return file
        files, at = turn.owner.owed.get(turn.cartridge, {}), self.position
        if not files and turn.wraps and not turn.blocked and self.may_sweep(turn.owner):
            turn.cursor, turn.wraps = 0, False
            return self.sweep(turn, head)
        if self.timing.serpentine:
            return next(iter(self.debts_in_order(turn, head)), None)
        return min(files, key=lambda file: (at[file] < head, at[file]), default=None)

    def debts_in_order(self, turn: Turn, head: int) -> deque[int]:
        files = turn.owner.owed.get(turn.cartridge, {})
        while turn.debts and turn.debts[0] not in files:
            turn.debts.popleft()
        if len(files) > REORDER * len(turn.debts):
            turn.debts = deque(self.in_order(files, head))
        return turn.debts

    def lay_path(self, turn: Turn, head: int) -> None:
        """Orders all files that the sweep wants, or if some are linked, the next few."""
        shelf = self.shelf[turn.cartridge]
        callers = (c for c in self.callers[turn.cartridge] if c in self.linked)
        if any(self.carries(turn, c) for c in callers):
            files = self.open_window(turn)
        else:
            files = [file for file in shelf[turn.cursor :] if self.wants(turn, file)]
            turn.path_end = len(shelf)
        turn.path = deque(self.in_order(files, head))

    def wants(self, turn: Turn, file: int) -> bool:
        waiting = (task.campaign for task in self.led.get(file, ()) if not task.open)
        return self.is_due(turn, file) or any(self.carries(turn, c) for c in waiting)

    def is_due(self, turn: Turn, file: int) -> bool:
        return any(self.carries(turn, c) for c in self.debts[turn.cartridge].get(file, ()))

    def open_window(self, turn: Turn) -> list[int]:
        """Opens tasks by position until a window of files is due. Returns that window."""
        shelf, files, turn.path_end = self.shelf[turn.cartridge], [], turn.cursor
        room = self.cap / self.drives
        while turn.path_end < len(shelf) and len(files) < WINDOW and room > 0:
            file = shelf[turn.path_end]
            stopped = file in self.led and self.open_at(file, turn)
            if stopped and files:
                break
            turn.path_end += 1
            if stopped:
                return [file]
            if self.is_due(turn, file):
                files.append(file)
                room -= self.size[file]
        return files

    def reached(self, turn: Turn, head: int) -> int | None:
        """Returns the file that the sweep has come to, or None at the cartridge's end."""
        shelf = self.shelf[turn.cartridge]
        if not self.timing.serpentine:
            return shelf[turn.cursor] if turn.cursor < len(shelf) else None
        if not turn.path:
            self.lay_path(turn, head)
        if not turn.path:
            turn.cursor = turn.path_end
        return turn.path[0] if turn.path else None

    def files_ahead(self, turn: Turn) -> Iterable[int]:
        """Returns the files that a sweep will pass after its mount, in that order."""
        shelf = self.shelf[turn.cartridge]
        if self.reached(turn, 0) is None or not turn.path:
            return islice(shelf, turn.cursor, None)
        return chain(turn.path, islice(shelf, turn.path_end, None))

    def move_on(self, turn: Turn) -> None:
        if not turn.path:
            turn.cursor += 1
            return
        turn.path.popleft()
        turn.cursor = turn.cursor if turn.path else turn.path_end

    def sweep(self, turn: Turn, head: int) -> int | None:
        """Opens tasks from the cursor on, up to a file that is owed or to an obstacle."""
        debts, turn.blocked = self.debts[turn.cartridge], False
        while (file := self.reached(turn, head)) is not None:
            stopped = file in self.led and self.open_at(file, turn)
            if file in debts and self.is_due(turn, file):
                return file
            if stopped:
                turn.blocked = stopped.cause == "room"
                return None
            self.move_on(turn)
        return None

    def carries(self, turn: Turn, c: Campaign) -> bool:
        if (known := turn.carries.get(c)) is None:
            known = turn.carries[c] = c is turn.owner or not self.passes_over(turn.owner, c)
        return known

    def open_at(self, file: int, turn: Turn) -> Obstacle | None:
        """Opens the tasks that this file leads. Returns what ends the sweep, if anything."""
        owner, stopped = turn.owner, None
        for task in self.led[file]:
            if task.open:
                continue
            if (c := task.campaign) is not owner:
                if not self.carries(turn, c):
                    continue
                if c not in turn.welcome:
                    turn.welcome[c] = not self.is_backed_up(c, 1 / 2)
                    if task.linked and not self.is_request(c) and not self.is_quick(owner):
                        owner.riders[c] = None
                if not turn.welcome[c]:
                    continue
            found = self.try_open(task, owner, turn.welcome)
            if found and c is not owner and self.is_backed_up(c, 1):
                turn.welcome[c] = False
            elif found and (found.cause == "room" or (c is owner and found.cause != "sharer")):
                stopped = found
        if all(task.open for task in self.led[file]):
            del self.led[file]
        return stopped

    # Inputs that do not lead.

    def read_early(self, turn: Turn) -> None:
        """Books minor inputs, soonest needed first, until holding them costs as much as a mount."""
        minors, owner = self.minors[turn.cartridge], turn.owner
        if self.is_quick(owner):
            return
        if turn.sweep and turn.cartridge in self.rank:
            self.frontier += (self.rank[turn.cartridge] - self.frontier) / 4
        gaps = []
        for file, tasks in list(minors.items()):
            while tasks and tasks[-1].open:
                tasks.pop()
            if not tasks:
                del minors[file]
            elif self.state[file] == TAPE and self.carries(turn, tasks[-1].campaign):
                homes = (self.cartridge[task.leads[0]] for task in tasks[-TRIES:] if not task.open)
                gaps.append((min(abs(self.rank.get(v, 0) - self.frontier) for v in homes), file))
        price = HOLD * self.cap * self.toll_s / self.drives
        for gap, file in sorted(gaps):
            price -= self.size[file] * gap * self.rank_s
            if price < 0:
                return
            self.pin(file, owner, 0)

    def look_ahead(self, c: Campaign, at: int) -> None:
        """Books the long minor inputs that the route needs one round of the drives from now."""
        at = min(at + self.drives, len(c.route) - 1)
        if not self.is_quick(c) and (tasks := self.stop_at(c, c.route[at])):
            for file in tasks[len(tasks) // 2].inputs:
                long = self.size[file] > ERRAND * self.toll_s * self.rate
                if long and file in self.minors[self.cartridge[file]]:
                    self.pin(file, c, self.cap)

    def pin(self, file: int, c: Campaign, gain: float) -> None:
        if self.state[file] == TAPE and self.may_pin(file):
            self.book(file, c, in_turn=False, guest=True)
            self.owe(file, c, gain)
