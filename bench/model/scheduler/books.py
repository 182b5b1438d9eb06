"""The counts of room. Each changes only with the task or file that it counts."""

from collections import Counter, defaultdict, deque
from pathlib import Path

from scheduler.state import OWED, READING, STAGED, TAPE, Campaign, State, Task

SPARE = 1 / 16  # of the cap: the most that is kept of files that may be evicted


class Books(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.guests: set[int] = set()
        self.loans: dict[int, Campaign] = {}  # file -> the request for which it was booked
        self.users: Counter[int] = Counter()  # file -> its open, unfinished readers
        self.spare: dict[int, None] = {}  # loans that may be evicted, longest unused first
        self.spare_bytes = 0
        self.pins: deque[tuple[float, int]] = deque()  # since when, and which file
        self.debts: dict[int, dict[int, list[Campaign]]] = defaultdict(dict)
        self.fronts: set[int] = set()  # debts that are leads

    def count_claim(self, c: Campaign, file: int, sign: int) -> None:
        others, size = self.owners[file], sign * self.size[file]
        if sign < 0:
            others.remove(c)
        if self.state[file] != TAPE:
            c.held += size
        else:
            c.unread += size
            self.unread += size * (not others)
            c.shared += size * bool(others)
            if len(others) == 1:
                others[0].shared += size
        if sign > 0:
            others.append(c)

    def count_unopened(self, task: Task, sign: int) -> None:
        c, edge = task.campaign, sign < 0
        for file in task.inputs if task.linked else ():
            if self.state[file] != TAPE:
                size = sign * self.size[file]
                c.pinned += size * (c.pending[file] == edge and file not in self.guests)
                self.pinned += size * (self.pending[file] == edge)
            c.pending[file] += sign
            self.pending[file] += sign

    def count_unready(self, task: Task, sign: int) -> None:
        task.campaign.unready += sign * task.weight
        self.unready += sign * task.weight

    def mark_open(self, task: Task, sponsor: Campaign, in_turn: bool, guest: bool) -> None:
        """Book all inputs. The debts are owed to the task's campaign and to the sponsor."""
        self.leave_line(task, in_turn)
        if task.missing:
            self.count_unready(task, 1)
        else:
            self.make_ready(task)
        for file in task.inputs:
            self.users[file] += 1
            self.count_spare(file, False)
            if self.state[file] == TAPE:
                self.book(file, sponsor, in_turn, guest)
            if self.state[file] == OWED:
                for c in dict.fromkeys((task.campaign, sponsor)):
                    self.owe(file, c, task.weight / task.missing)
                if file in task.leads:
                    self.fronts.add(file)

    def book(self, file: int, sponsor: Campaign, in_turn: bool, guest: bool) -> None:
        size, owners, cartridge = self.size[file], self.owners[file], self.cartridge[file]
        self.state[file], self.debts[cartridge][file] = OWED, []
        self.booked += size
        self.unread -= size
        self.pinned += size * (self.pending[file] > 0)
        if self.pending[file]:
            self.pins.append((self.now, file))
        if self.pending[file] and not in_turn:
            self.count_ahead(file, True)
        if guest:
            self.guests.add(file)
        if self.is_request(sponsor) and file in sponsor.claims:
            self.loans[file] = sponsor
            sponsor.group.lent += size
        for c in owners:
            c.held += size
            c.unread -= size
            c.shared -= size * (len(owners) > 1)
            c.pinned += size * (c.pending[file] > 0 and not guest)
        for task in self.readers[file]:
            task.unbooked -= 1
            if task.open:
                continue
            if not task.unbooked and not self.declines(task.campaign, sponsor):
                self.mark_open(task, sponsor, in_turn=False, guest=False)

    def declines(self, c: Campaign, sponsor: Campaign) -> bool:
        """Returns whether the campaign leaves a task unopened whose inputs a request has booked."""
        lent = c.lends and c is not sponsor and self.is_request(sponsor)
        return lent and self.is_backed_up(c, 1 / 2)

    def owe(self, file: int, c: Campaign, gain: float) -> None:
        files = c.owed.setdefault(cartridge := self.cartridge[file], {})
        if file not in files:
            self.debts[cartridge][file].append(c)
        files[file] = files.get(file, 0) + gain
        if not c.ticket and cartridge not in self.visits:
            self.enqueue(c)

    def settle(self, file: int) -> None:
        self.fronts.discard(file)
        for c in self.debts[cartridge := self.cartridge[file]].pop(file):
            del c.owed[cartridge][file]
            if not c.owed[cartridge]:
                del c.owed[cartridge]

    def finish(self, task: Task, losers: str) -> None:
        c, task.done = task.campaign, True
        for attempt in task.attempts:
            self.stop(attempt, losers)
        c.opened -= 1
        c.left -= 1
        for file in task.inputs:
            c.claims[file] -= 1
            self.users[file] -= 1
            if not c.claims[file]:
                del c.claims[file]
                self.count_claim(c, file, -1)
            self.release(file)
        if not c.left:
            c.group.promised -= c.promised
            c.ticket = 0
            self.linked.pop(c, None)
            self.productions.pop(c, None)
            self.levels -= Counter([c.terms.priority])

    def release(self, file: int) -> None:
        """Frees the file if nobody claims it, and notes it as spare if it may be evicted."""
        if self.owners[file]:
            self.count_spare(file, self.may_evict(file))
        elif self.state[file] != READING:
            self.unbook(file)
            del self.readers[file], self.owners[file], self.users[file]

    def unbook(self, file: int) -> None:
        if self.state[file] == OWED:
            self.settle(file)
        if self.state[file] == STAGED:
            self.remove(file, "evicted" if self.owners[file] else "released")
        self.booked -= self.size[file] * (self.state[file] != TAPE)
        self.state[file] = TAPE
        self.guests.discard(file)
        self.end_loan(file)

    def end_loan(self, file: int) -> None:
        self.count_spare(file, False)
        if sponsor := self.loans.pop(file, None):
            sponsor.group.lent -= self.size[file]

    def may_evict(self, file: int) -> bool:
        if file not in self.loans or self.users[file] or self.state[file] != STAGED:
            return False
        return all(c.lends and c is not self.loans[file] for c in self.owners[file])

    def count_spare(self, file: int, spare: bool) -> None:
        if spare != (file in self.spare):
            self.spare_bytes += self.size[file] if spare else -self.size[file]
            self.spare.setdefault(file) if spare else self.spare.pop(file)

    def evict_spare_files(self) -> None:
        kept = self.starved[1] if self.starved else 0
        while self.spare and self.spare_bytes > min(
            SPARE * self.cap, self.cap - self.booked - kept
        ):
            self.count_spare(file := next(iter(self.spare)), False)
            if self.may_evict(file):
                self.evict(file)

    def evict(self, file: int) -> None:
        size, owners = self.size[file], self.owners[file]
        self.unread += size
        self.pinned -= size * (self.pending[file] > 0)
        if not self.promised[file]:
            self.count_ahead(file, False)
        for c in owners:
            c.held -= size
            c.unread += size
            c.shared += size * (len(owners) > 1)
            c.pinned -= size * (c.pending[file] > 0 and file not in self.guests)
        for task in self.readers[file]:
            task.unbooked += 1
            task.missing += 1
        self.unbook(file)
