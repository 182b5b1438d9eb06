"""Which files a drive reads from its cartridge."""

from pathlib import Path

from scheduler.drive_state import Turn
from scheduler.routes import ERRAND
from scheduler.state import TAPE, TRIES, Campaign, Obstacle, State

HOLD = 16  # a mount is worth this many times its part of the drives' time, in time of the buffer


class Reading(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.frontier = 0.0  # the mean rank of the last few sweeps

    def next_file(self, turn: Turn, head: int) -> int | None:
        """Returns the sweep's next file, or else the owner's nearest debt."""
        if turn.sweep and (file := self.sweep(turn)) is not None:
            return file
        files, at = turn.owner.owed.get(turn.cartridge, {}), self.position
        if not files and turn.wraps and not turn.blocked and self.may_sweep(turn.owner):
            turn.cursor, turn.wraps = 0, False
            return self.sweep(turn)
        return min(files, key=lambda file: (at[file] < head, at[file]), default=None)

    def sweep(self, turn: Turn) -> int | None:
        """Opens tasks from the cursor on, up to a file that is owed or to an obstacle."""
        shelf, debts = self.shelf[turn.cartridge], self.debts[turn.cartridge]
        turn.blocked = False
        while turn.cursor < len(shelf):
            file = shelf[turn.cursor]
            stopped = file in self.led and self.open_at(file, turn)
            if file in debts and any(self.carries(turn, c) for c in debts[file]):
                return file
            if stopped:
                turn.blocked = stopped.cause == "room"
                return None
            turn.cursor += 1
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
