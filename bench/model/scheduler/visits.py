"""Which cartridge a drive mounts, and which files it reads there."""

from bisect import bisect_left
from collections import defaultdict, deque
from itertools import islice
from pathlib import Path

from scheduler.drive_state import Turn, Visit
from scheduler.state import OWED, TAPE, TRIES, Campaign, Obstacle, State, Task

ERRAND = 4  # mounts: a quick campaign's stop that reads for less is opened at once
WORTH = 32  # debts get a mount once they hold this part of the free room
HOLD = 16  # a mount is worth this many times its part of the drives' time in the buffer
RUN = 32  # mounts: a new sweep needs room to read for so long
STAY, WRAP, LINE, LEND = 1, 1, 0, 1
ZERO, FOLLOW = 16, 64
AHEAD, NEAR = 1, 2


class Visits(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.waiters: dict[int, dict[Campaign, None]] = defaultdict(dict)  # found it in use
        self.resume: dict[int, int] = {}  # cartridge -> where its last sweep was interrupted
        self.frontier = 0  # the rank of the cartridge that was last taken from a route

    def free_for(self, c: Campaign) -> float:
        """The room for the campaign's sweeps, which open its riders' tasks too."""
        riders = (other for other in c.riders if other.left and other.unready > other.backlog)
        return min(map(self.room_for, (c, *riders)))

    def may_have(self, c: Campaign, cartridge: int) -> bool:
        if not (visit := self.visits.get(cartridge)):
            return True
        if (owner := visit.turn.owner) is c:
            return False
        stays = visit.drive >= 0 and not (visit.leaving or visit.cut)
        if stays and (visit.parked or (self.is_quick(c) and self.may_cut(c, owner))):
            return True
        if self.is_quick(c):
            self.waiters[cartridge][c] = None
        return False

    def stop_at(self, c: Campaign, cartridge: int) -> deque[Task] | None:
        if cartridge in c.stops and not self.first(c.stops[cartridge]):
            del c.stops[cartridge], self.callers[cartridge][c]
        return c.stops.get(cartridge)

    # Which cartridge.

    def plan(self, c: Campaign) -> Turn | None:
        """Debts that are worth a mount, or the next cartridge on its route, or any debts."""
        self.relieve(c)
        found = self.collect(c, self.is_quick(c)) or self.follow_route(c)
        if isinstance(found, Turn):
            return found
        pinned = found and found.cause in ("pins", "turn")
        if pinned and LEND and found.whose is not c and not self.is_quick(c):
            lent = self.collect(found.whose, False) or self.follow_route(found.whose)
            if isinstance(lent, Turn):
                return lent
        if pinned and (LINE or not any(v not in self.visits for v in c.owed)):
            self.follow_line(c, found)
        return self.collect(c, True)

    def may_sweep(self, c: Campaign) -> bool:
        run = min(RUN * self.toll_s * self.rate, self.cap / 4 / self.drives, c.unread)
        free = self.free_for(c) - run * (c.opened > 0 and not self.is_quick(c))
        return not c.parked and free > 0 and not self.is_full(c, free, 1 / 2)

    def follow_route(self, c: Campaign) -> Turn | Obstacle | None:
        at, tries, found = 0, TRIES if self.may_sweep(c) or not c.opened else 0, None
        while at < len(c.route) and tries:
            if not (tasks := self.stop_at(c, cartridge := c.route[at])):
                del c.route[at]
            elif not self.may_have(c, cartridge):
                at += 1
            elif found := self.begin(c, cartridge, tasks):
                if isinstance(found, Turn):
                    self.look_ahead(c, at)
                if isinstance(found, Turn) or found.cause != "sharer":
                    return found
                del c.route[at]
                c.route.append(cartridge)
                tries -= 1
        return found

    def look_ahead(self, c: Campaign, at: int) -> None:
        """Book the long minor inputs that the route needs one round of the drives from now."""
        at = min(at + self.drives, len(c.route) - 1)
        if AHEAD and not self.is_quick(c) and (tasks := self.stop_at(c, c.route[at])):
            for file in tasks[len(tasks) // 2].inputs:
                long = self.size[file] > ERRAND * self.toll_s * self.rate
                if long and file in self.minors[self.cartridge[file]]:
                    self.pin(file, c, self.cap)

    def pin(self, file: int, c: Campaign, gain: float) -> None:
        if self.state[file] == TAPE and self.may_pin(file):
            self.book(file, c, in_turn=False, guest=True)
            self.owe(file, c, gain)

    def begin(self, c: Campaign, cartridge: int, tasks: deque[Task]) -> Turn | Obstacle | None:
        """Open tasks at a stop until the cartridge has a debt. A short, quick stop opens all."""
        turn, found = Turn(cartridge, c, sweep=True), None
        most = ERRAND * self.toll_s * self.rate
        if self.is_quick(c) and len(tasks) < 500 and self.volume(tasks, cartridge) < most:
            turn.sweep = False
            for task in tasks:
                found = (not task.open and self.try_open(task, c, turn.welcome)) or found
            return turn if cartridge in c.owed else found or None
        turn.cursor = self.resume.get(cartridge, 0)
        turn.wraps = turn.cursor > 0
        ahead = next(
            (t for t in tasks if not t.open and self.place(t, cartridge) >= turn.cursor), tasks[0]
        )
        for task in (ahead, tasks[len(tasks) // 2], tasks[-1]):
            if not task.open:
                found = self.try_open(task, c, turn.welcome)
                if not found and cartridge in c.owed:
                    return turn
                if not found or found.cause != "sharer":
                    return found
        return found

    def place(self, task: Task, cartridge: int) -> int:
        return next(self.index[f] for f in task.leads if self.cartridge[f] == cartridge)

    def volume(self, tasks: deque[Task], cartridge: int) -> int:
        files = {file for task in tasks if not task.open for file in task.inputs}
        return sum(self.size[file] for file in files if self.cartridge[file] == cartridge)

    def collect(self, c: Campaign, pressed: bool) -> Turn | None:
        """The debts that free most, if they are worth a mount. At leads, the drive sweeps on."""
        best, chosen, free = (False, -1.0), None, self.free_for(c)
        roomy = bool(c.owed) and self.may_sweep(c)
        for cartridge, files in c.owed.items():
            gain = sum(files.values())
            front = not self.fronts.isdisjoint(files) and self.has_stop(c, cartridge)
            if front and NEAR and c.route and not self.is_quick(c):
                gap = abs(self.rank.get(cartridge, 0) - self.rank.get(c.route[0], 0))
                front = gap < NEAR * self.drives or len(self.fronts.intersection(files)) > 3
            follows = front and roomy
            if pressed or (FOLLOW if follows else WORTH) * gain > free:
                key = roomy and not front and WORTH * gain > free, gain
                if key > best and self.may_have(c, cartridge):
                    best, chosen = key, (cartridge, front)
        if not chosen:
            return None
        cartridge, front = chosen
        if self.is_quick(c) and (tasks := self.stop_at(c, cartridge)):
            turn = self.begin(c, cartridge, tasks)
            if isinstance(turn, Turn) and not turn.sweep:
                return turn
        if not front:
            return Turn(cartridge, c, sweep=False)
        first = min(self.fronts.intersection(c.owed[cartridge]), key=self.index.__getitem__)
        cursor = self.index[first] * (ZERO * self.position[first] > free)
        return Turn(cartridge, c, sweep=True, cursor=cursor, wraps=bool(WRAP and cursor))

    def turn_at(self, cartridge: int) -> Turn | None:
        creditors = [c for cs in islice(self.debts[cartridge].values(), TRIES) for c in cs]
        for c in (*islice(self.callers[cartridge], TRIES), *creditors):
            turn = Turn(cartridge, c, sweep=True)
            if self.next_file(turn, 0) is not None:
                return turn
        return None

    def has_stop(self, c: Campaign, cartridge: int) -> bool:
        callers = [c] if self.is_quick(c) else list(islice(self.callers[cartridge], TRIES))
        return any(self.stop_at(caller, cartridge) for caller in callers)

    # Which file.

    def next_file(self, turn: Turn, head: int) -> int | None:
        """The sweep's next file, or else the owner's nearest debt."""
        if turn.sweep and (file := self.sweep(turn)) is not None:
            return file
        files, at = turn.owner.owed.get(turn.cartridge, {}), self.position
        if not files and turn.wraps and not turn.blocked and self.may_sweep(turn.owner):
            turn.cursor, turn.wraps = 0, False
            return self.sweep(turn)
        long = self.toll_s * self.rate  # a long file that no open task needs goes last
        return min(
            files,
            key=lambda f: (not files[f] and self.size[f] > long, at[f] < head, at[f]),
            default=None,
        )

    def sweep(self, turn: Turn) -> int | None:
        """Open tasks from the cursor on, up to a file that is owed or to an obstacle."""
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
        """Open the tasks that this file leads. Returns what ends the sweep, if anything."""
        owner, stopped, rest = turn.owner, None, []
        for task in self.led[file]:
            if task.open:
                continue
            rest.append(task)
            if (c := task.campaign) is not owner:
                rides = self.state[file] == OWED and not self.is_small(owner)
                if not rides and not self.carries(turn, c):
                    continue
                if c not in turn.welcome:
                    turn.welcome[c] = not self.is_backed_up(c, 1 / 2)
                    if task.linked and not self.is_request(c) and not self.is_quick(owner):
                        owner.riders[c] = None
                if not turn.welcome[c]:
                    continue
            found = self.try_open(task, owner, turn.welcome)
            if not found:
                rest.pop()
            elif c is not owner and self.is_backed_up(c, 1):
                turn.welcome[c] = False
            elif found.cause == "room" or (c is owner and found.cause != "sharer"):
                stopped = found
        if rest:
            self.led[file] = rest
        else:
            del self.led[file]
        return stopped

    def read_early(self, turn: Turn) -> None:
        """Book the minor inputs that are needed soonest. The more pins, the sooner they must be."""
        minors, owner = self.minors[turn.cartridge], turn.owner
        if turn.sweep and not self.is_quick(owner) and turn.cartridge in self.rank:
            self.frontier += (self.rank[turn.cartridge] - self.frontier) / 4
        if not minors or self.is_quick(owner):
            return
        gaps = []
        for file, tasks in list(minors.items()):
            while tasks and tasks[-1].open:
                tasks.pop()
            if not tasks:
                del minors[file]
            elif self.state[file] == TAPE and self.carries(turn, tasks[-1].campaign):
                ranks = (
                    self.rank.get(self.cartridge[t.leads[0]], 0)
                    for t in tasks[-TRIES:]
                    if not t.open
                )
                gaps.append((min(abs(rank - self.frontier) for rank in ranks), file))
        price = HOLD * self.cap * self.toll_s / self.drives
        for gap, file in sorted(gaps):
            price -= self.size[file] * gap * self.rank_s
            if price < 0:
                return
            self.pin(file, owner, 0)

    def pass_on(self, visit: Visit, stay: bool) -> Turn | None:
        """Another turn on the mounted cartridge: for a quick campaign, or if it may stay, any."""
        cartridge, old, rival = visit.turn.cartridge, visit.turn, self.claimant()
        creditors = {c: None for cs in islice(self.debts[cartridge].values(), TRIES**2) for c in cs}
        callers = dict.fromkeys(islice(self.callers[cartridge], TRIES**2))
        others = self.waiters.pop(cartridge, {}) | creditors | callers
        here = bisect_left(self.shelf[cartridge], visit.head, key=self.position.__getitem__)
        for c in sorted(others, key=lambda c: (self.standing(c.group), c.patience))[: 2 * TRIES]:
            tasks, owed, quick = self.stop_at(c, cartridge), cartridge in c.owed, self.is_quick(c)
            heavy = self.standing(c.group)[0] == 2
            if not (tasks or owed):
                continue
            yields = not stay or (rival and not owed and self.goes_before(rival, c))
            if yields and (heavy or not quick):
                continue
            if quick and tasks and isinstance(turn := self.begin(c, cartridge, tasks), Turn):
                return turn
            if tasks and not quick and self.may_sweep(c) and not (c is old.owner and old.sweep):
                front = [self.index[f] for f in c.owed.get(cartridge, ()) if f in self.fronts]
                cursor = min(front, default=self.resume.get(cartridge))
                if cartridge not in self.rank and STAY:
                    cursor = here
                elif cursor is None and STAY > 1:
                    cursor = 0
                if cursor is not None:
                    turn = Turn(cartridge, c, sweep=True, cursor=cursor, wraps=True)
                    if self.next_file(turn, visit.head) is not None:
                        return turn
            if owed:
                return Turn(cartridge, c, sweep=False)
        return None

    def goes_before(self, c: Campaign, other: Campaign) -> bool:
        if c.group is not other.group and self.standing(c.group) != self.standing(other.group):
            return self.standing(c.group) < self.standing(other.group)
        return (
            c is not other
            and other.patience > self.toll_s
            and self.passes_over(c, other)
            and c.patience < other.patience
        )
