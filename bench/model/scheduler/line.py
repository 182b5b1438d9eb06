"""The line of linked tasks that is known to fit, and the campaigns that enter and leave it."""

import math
from collections import Counter, defaultdict, deque
from pathlib import Path

import numpy as np
from world import Declaration

from scheduler.slots import BREAKER
from scheduler.state import (
    DAY,
    HOUR,
    REQUEST,
    STAGED,
    TAPE,
    TICK_S,
    TRIES,
    Account,
    Campaign,
    Group,
    State,
    Task,
)

REDRAW_S = 3 * HOUR  # between two new lines for queued campaigns


class Line(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.line: deque[Task] = deque()
        self.widths: list[int] = []
        self.linked: dict[Campaign, None] = {}  # the campaigns in the line
        self.ahead: set[int] = set()  # pins made out of turn, and the promised files
        self.ahead_bytes = 0
        self.promised: Counter[int] = Counter()  # file -> its readers at the end of the line
        self.entrance: deque[Campaign] = deque()
        self.spans: dict[Campaign, int] = {}  # rows of the trace
        self.redraw_s = 0.0
        self.accounts: dict[tuple[object, ...], Account] = defaultdict(Account)

    def arrived(self, declaration: Declaration) -> None:
        options = self.options[declaration.name]
        group, aside = options.get("group", "production"), options.get("may_step_aside", False)
        lends = self.all_chose or options.get("keep_for") == "started"
        group = self.groups.setdefault(group, Group(None))
        c = Campaign(declaration, group, aside, self.now, lends)
        c.tasks = self.describe(c)
        c.volume = sum(task.weight for task in c.tasks)
        c.line = deque(task for task in c.tasks if task.linked)
        if self.is_request(c):
            self.asked_s = self.now
            c.account = self.accounts[group, declaration.priority, *declaration.pools]
        if not self.append(c) and (self.is_request(c) or not self.redraw([c])):
            self.entrance.append(c)

    def admit_queued(self) -> None:
        """Tries a few at the line's end. Then, now and then, a new line for the longest queued."""
        for _ in range(min(TRIES, len(self.entrance))):
            if not self.append(c := self.entrance.popleft()):
                self.entrance.append(c)
        if self.entrance and self.now >= self.redraw_s:
            first = self.entrance[0]
            self.redraw_s = self.now + max(REDRAW_S, (self.now - first.since) / 4)
            alike = [c for c in self.entrance if c.account is first.account]
            if self.redraw(alike):
                self.entrance = deque(c for c in self.entrance if c.account is not first.account)

    def append(self, c: Campaign) -> bool:
        """Promises a request its files, at the line's end. Its group's promises count twice."""
        files = [file for task in c.line for file in task.inputs]
        need = sum(self.size[file] for file in set(files) if file not in self.ahead)
        spare = self.cap - self.ahead_bytes - self.width() - c.group.promised
        if need and (need > spare or (need > REQUEST * self.cap and not self.is_request(c))):
            return False
        c.promised = need
        c.group.promised += need
        self.promised.update(files)
        self.line.extend(c.line)
        for file in files:
            self.count_ahead(file, True)
        self.activate(c)
        return True

    def redraw(self, newcomers: list[Campaign]) -> bool:
        """Admits the newcomers, if a new line of all linked tasks fits beside the pins."""
        members = [*self.linked, *newcomers]
        tasks = [t for m in members for t in (*m.skipped, *m.line) if not t.open]
        line, widths = self.draw_line(tasks)
        ahead = {file for task in line for file in task.inputs if self.state[file] != TAPE}
        ahead_bytes = sum(self.size[file] for file in ahead)
        if ahead_bytes + widths[0] > self.cap:
            return False
        self.line, self.widths = deque(line), widths
        self.promised, self.ahead, self.ahead_bytes = Counter(), ahead, ahead_bytes
        for turn, task in enumerate(line):
            task.turn = turn
        self.rank_cartridges(line)
        for c in newcomers:
            self.activate(c)
        for m in members:
            m.group.promised -= m.promised
            m.line, m.skipped = deque(sorted((*m.skipped, *m.line), key=lambda t: t.turn)), []
            m.promised = 0
            self.lay_route(m)
        return True

    def activate(self, c: Campaign) -> None:
        self.spans[c] = len(self._log["active"])
        self._log["active"].append((c.terms.name, self.now, None))
        c.left = len(c.tasks)
        self.levels[c.terms.priority] += 1
        if not self.is_request(c):
            self.productions[c] = None
        if c.line:
            self.linked[c] = None
        for task in c.tasks:
            for file in task.inputs:
                self.readers[file].append(task)
                task.unbooked += self.state[file] == TAPE
                task.missing += self.state[file] != STAGED
                if not c.claims[file]:
                    self.count_claim(c, file, 1)
                c.claims[file] += 1
            self.count_unopened(task, 1)
        self.add_stops(c)
        self.pins += ((self.now, file) for file in c.pending if self.state[file] != TAPE)
        for task in c.tasks:
            if not task.unbooked:
                self.mark_open(task, c, in_turn=False, guest=False)
        self.lay_route(c)
        self.enqueue(c)

    def step_aside(self, c: Campaign) -> None:
        """Give up every claim. What is left arrives again when the campaign may be well."""
        name, since, _ = self._log["active"][self.spans[c]]
        self._log["active"][self.spans[c]] = name, since, self.now
        tasks = [task for task in c.tasks if not task.done]
        for file in (file for file in c.claims if self.loans.get(file) is c):
            self.end_loan(file)
        while c.ready:
            self.take_ready(c)
        for task in tasks:
            if not task.open:
                self.leave_line(task, False)
                self.users.update(task.inputs)
            elif task.missing:
                self.count_unready(task, -1)
        for task in tasks:
            self.finish(task, "lost")
        rows, t = np.isin(c.terms.task, [task.number for task in tasks]), c.terms
        rest = Declaration(t.name, t.priority, t.pools, t.task[rows], t.file[rows])
        self.at(self.now + (DAY if c.failures >= BREAKER else HOUR), self.come_back, rest)

    def come_back(self, rest: Declaration) -> None:
        if any(map(self.pool_is_up, rest.pools)):
            self.arrived(rest)
        else:
            self.at(self.now + TICK_S, self.come_back, rest)

    def count_ahead(self, file: int, ahead: bool) -> None:
        self.ahead_bytes += self.size[file] * (ahead - (file in self.ahead))
        (self.ahead.add if ahead else self.ahead.discard)(file)

    def leave_line(self, task: Task, in_turn: bool) -> None:
        task.open = True
        task.campaign.opened += 1
        self.count_unopened(task, -1)
        for file in task.inputs if task.linked else ():
            if task.turn == math.inf:
                self.promised[file] -= 1
            if not self.pending[file] or (in_turn and not self.promised[file]):
                self.count_ahead(file, False)

    def first(self, line: deque[Task]) -> Task | None:
        while line and line[0].open:
            line.popleft()
        return line[0] if line else None

    def width(self) -> int:
        head = self.first(self.line)
        return self.widths[int(head.turn)] if head and head.turn < math.inf else 0
