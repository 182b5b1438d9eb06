"""Which cartridge a campaign's next drive goes to."""

from bisect import bisect_left
from collections import defaultdict, deque
from itertools import islice
from pathlib import Path

from scheduler.drive_state import Standing, Turn, Visit
from scheduler.state import TRIES, Campaign, Obstacle, State, Task

ERRAND = 4  # mounts: a quick campaign's stop that reads for less time is opened at once
RUN = 32  # mounts: a new sweep needs room to read for so long
WORTH = 96  # debts get a mount once the tasks that wait for them hold this part of the free room
NEAR = 2  # times the drives: a cartridge so near the route's head is swept when it has debts


class Routes(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.waiters: dict[int, dict[Campaign, None]] = defaultdict(dict)  # found it in use
        self.resume: dict[int, int] = {}  # cartridge -> where its last sweep was interrupted

    def plan(self, c: Campaign) -> Turn | None:
        """Returns debts that are worth a mount, or the route's next cartridge, or any debts."""
        found = self.collect(c, self.is_quick(c)) or self.follow_route(c)
        if isinstance(found, Turn):
            return found
        if found and found.cause in ("pins", "turn") and all(v in self.visits for v in c.owed):
            self.follow_line(c, found)
        return self.collect(c, True)

    def free_for(self, c: Campaign) -> float:
        """Returns the room for the campaign's sweeps, which open its riders' tasks too."""
        riders = (other for other in c.riders if other.unready > other.backlog)
        return min(map(self.room_for, (c, *riders)))

    def may_sweep(self, c: Campaign) -> bool:
        run = min(RUN * self.toll_s * self.rate, self.cap / 4 / self.drives, c.unread)
        needs_run = c.backlog or (c.opened and not self.is_request(c))
        free = self.free_for(c) - (run if needs_run else 0)
        return not c.parked and free > 0 and not self.is_full(c, 1 / 2)

    def may_have(self, c: Campaign, cartridge: int) -> bool:
        """Returns whether the cartridge is free, or the campaign may take it over in its drive."""
        if not (visit := self.visits.get(cartridge)):
            return True
        if (owner := visit.turn.owner) is c:
            return False
        stays = visit.drive >= 0 and not (visit.leaving or visit.cut)
        takes = visit.has_read and self.is_quick(c) and self.may_cut(c, owner)
        if stays and (visit.parked or takes):
            return True
        if self.is_quick(c) and len(self.waiters[cartridge]) < TRIES**2:
            self.waiters[cartridge][c] = None
        return False

    def stop_at(self, c: Campaign, cartridge: int) -> deque[Task] | None:
        if cartridge in c.stops and not self.first(c.stops[cartridge]):
            del c.stops[cartridge], self.callers[cartridge][c]
        return c.stops.get(cartridge)

    # The route.

    def follow_route(self, c: Campaign) -> Turn | Obstacle | None:
        """A stop at which a sharer is in the way goes to the route's end."""
        at, tries, found = 0, TRIES if not c.opened or self.may_sweep(c) else 0, None
        while at < len(c.route) and tries:
            if not (tasks := self.stop_at(c, cartridge := c.route[at])):
                del c.route[at]
            elif not self.may_have(c, cartridge):
                at += 1
            elif isinstance(found := self.begin(c, cartridge, tasks), Turn):
                self.look_ahead(c, at)
                return found
            elif found and found.cause != "sharer":
                return found
            elif found:
                del c.route[at]
                c.route.append(cartridge)
                tries -= 1
        return found

    def begin(self, c: Campaign, cartridge: int, tasks: deque[Task]) -> Turn | Obstacle | None:
        """Opens a task at a stop, for a sweep. A quick campaign's short stop is opened whole."""
        turn, found = Turn(cartridge, c, sweep=True), None
        if self.is_quick(c) and self.is_short(tasks, cartridge):
            turn.sweep = False
            for task in tasks:
                found = (not task.open and self.try_open(task, c, turn.welcome)) or found
            return turn if cartridge in c.owed else found or None
        turn.cursor = self.resume.get(cartridge, 0)
        turn.wraps = turn.cursor > 0
        ahead = (t for t in tasks if not t.open and self.place(t, cartridge) >= turn.cursor)
        for task in (next(ahead, tasks[0]), tasks[len(tasks) // 2], tasks[-1]):
            if not task.open:
                found = self.try_open(task, c, turn.welcome)
                if not found and cartridge in c.owed:
                    return turn
                if not found or found.cause != "sharer":
                    return found
        return found

    def place(self, task: Task, cartridge: int) -> int:
        return next(self.index[file] for file in task.leads if self.cartridge[file] == cartridge)

    def is_short(self, tasks: deque[Task], cartridge: int) -> bool:
        if len(tasks) > TRIES**3:
            return False
        files = {file for task in tasks if not task.open for file in task.inputs}
        volume = sum(self.size[file] for file in files if self.cartridge[file] == cartridge)
        return volume < ERRAND * self.toll_s * self.rate

    # Debts.

    def collect(self, c: Campaign, pressed: bool) -> Turn | None:
        """Returns a turn for the debts that free most. Errands that are due go before fronts."""
        if not c.owed:
            return None
        best, chosen, free, roomy = (False, -1.0), None, self.free_for(c), self.may_sweep(c)
        for cartridge, files in c.owed.items():
            due = WORTH * (gain := sum(files.values())) > free
            if due or pressed:
                front = self.is_front(c, cartridge)
                key = due and roomy and not front, gain
                if key > best and self.may_have(c, cartridge):
                    best, chosen = key, (cartridge, front)
        if not chosen:
            return None
        cartridge, front = chosen
        tasks = self.stop_at(c, cartridge)
        if tasks and self.is_quick(c) and self.is_short(tasks, cartridge):
            self.begin(c, cartridge, tasks)
        elif front:
            cursor = min(self.index[file] for file in c.owed[cartridge] if file in self.fronts)
            return Turn(cartridge, c, sweep=True, cursor=cursor, wraps=True)
        return Turn(cartridge, c, sweep=False)

    def is_front(self, c: Campaign, cartridge: int) -> bool:
        """Returns whether a drive that pays the debts there should sweep on."""
        if self.fronts.isdisjoint(files := c.owed[cartridge]):
            return False
        if self.is_quick(c):
            return bool(self.stop_at(c, cartridge))
        if c.route and len(self.fronts.intersection(files)) <= TRIES / 2:
            gap = abs(self.rank.get(cartridge, 0) - self.rank.get(c.route[0], 0))
            if gap >= NEAR * self.drives:
                return False
        return any(self.stop_at(o, cartridge) for o in list(islice(self.callers[cartridge], TRIES)))

    # A cartridge that is mounted already.

    def pass_on(self, visit: Visit, stay: bool) -> Turn | None:
        """Returns the next turn there: a quick campaign's, or if the drive may stay, anyone's."""
        cartridge, rival = visit.turn.cartridge, self.claimant()
        others = self.waiters.pop(cartridge, {})
        others |= {c: None for cs in islice(self.debts[cartridge].values(), TRIES**2) for c in cs}
        others |= dict.fromkeys(islice(self.callers[cartridge], TRIES**2))
        for c in sorted(others, key=lambda c: (c.group.standing, c.patience))[: 2 * TRIES]:
            tasks, owed, quick = self.stop_at(c, cartridge), cartridge in c.owed, self.is_quick(c)
            yields = not stay or (rival and not owed and self.goes_before(rival, c))
            if yields and (not quick or c.group.standing[0] == Standing.HEAVY):
                continue
            if tasks:
                found = self.begin(c, cartridge, tasks) if quick else self.sweep_on(c, visit)
                if isinstance(found, Turn):
                    return found
            if owed:
                return Turn(cartridge, c, sweep=False)
        return None

    def sweep_on(self, c: Campaign, visit: Visit) -> Turn | None:
        """Linked tasks are swept only where a sweep has begun. Others are swept from the head."""
        cartridge = visit.turn.cartridge
        if (c is visit.turn.owner and visit.turn.sweep) or not self.may_sweep(c):
            return None
        leads = (self.index[file] for file in c.owed.get(cartridge, ()) if file in self.fronts)
        cursor = min(leads, default=self.resume.get(cartridge))
        if cartridge not in self.rank:
            cursor = bisect_left(self.shelf[cartridge], visit.head, key=self.position.__getitem__)
        if cursor is None:
            return None
        turn = Turn(cartridge, c, sweep=True, cursor=cursor, wraps=True)
        return None if self.next_file(turn, visit.head) is None else turn

    def goes_before(self, c: Campaign, other: Campaign) -> bool:
        if c.group.standing != other.group.standing:
            return c.group.standing < other.group.standing
        sooner = c.patience < other.patience and other.patience > self.toll_s
        return sooner and self.passes_over(c, other)
