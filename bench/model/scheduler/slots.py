"""Which ready task gets a free slot."""

import heapq
import math
from collections import defaultdict
from functools import partial
from pathlib import Path

from world import Attempt

from scheduler.state import (
    DAY,
    HOUR,
    RETRY_S,
    STRAGGLER,
    TICK_S,
    TRIES,
    Campaign,
    Group,
    State,
    Task,
)

BREAKER = 8  # failures in a row after which a campaign starts one attempt a tick
UNKNOWN_S = 2 * HOUR  # taken as the usual run time of a campaign of few tasks and no commit
SLOT_GRACE = 1 / 24  # of a pool over a day: what a group may use beyond its share, unnoticed
FEW_SLOTS = 3  # the least such grace, which matters in a small pool


class Slots(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.uptime = dict.fromkeys(self.slots, 1.0)  # of each pool, over the last days
        self.slot_queues: dict[str, dict[Group, list[tuple[float, int, Campaign]]]]
        self.slot_queues = defaultdict(dict)  # by pool and group, a heap
        self.attempts: dict[Attempt, Task] = {}

    def is_stalled(self, c: Campaign) -> bool:
        return c.failures >= BREAKER or not any(map(self.pool_is_up, c.terms.pools))

    def make_ready(self, task: Task, first: bool = False) -> None:
        c, task.queued = task.campaign, True
        (c.ready.appendleft if first else c.ready.append)(task)
        self.count_backlog(c, task.weight)
        if len(c.ready) == 1:
            self.ask_for_slot(c)

    def take_ready(self, c: Campaign) -> Task:
        task = c.ready.popleft()
        task.queued = False
        self.count_backlog(c, -task.weight)
        return task

    def count_backlog(self, c: Campaign, size: int) -> None:
        c.backlog += size
        c.account.backlog += size
        self.backlog += size

    def ask_for_slot(self, c: Campaign) -> None:
        c.slot_ticket = next(self.tickets)
        if c.ready and (c.failures < BREAKER or self.now >= c.probe_s):
            entry = c.running / self.weight(c), c.slot_ticket, c
            for pool in c.terms.pools:
                heapq.heappush(self.slot_queues[pool].setdefault(c.group, []), entry)

    def dispatch(self) -> None:
        """A free slot goes to a group within its share of the last day, and first to the group that
        runs fewest tasks. There it goes to the campaign that runs fewest tasks for its priority.
        """
        for pool, queues in self.slot_queues.items():
            while queues and self.free[pool] and self.pool_is_up(pool):
                group = min(queues, key=partial(self.slot_standing, pool))
                _, ticket, c = heapq.heappop(queues[group])
                if ticket == c.slot_ticket and c.ready:
                    if not (task := self.take_ready(c)).done:
                        self.launch(task, pool)
                    self.ask_for_slot(c)
                if not queues[group]:
                    del queues[group]

    def slot_standing(self, pool: str, group: Group) -> tuple[float, int]:
        use = group.slot_use.get(pool, 0) - max(SLOT_GRACE, FEW_SLOTS / self.slots[pool])
        return max(use / self.share_of(group), 1), group.running[pool]

    def update_pools(self) -> None:
        for pool, up in self.uptime.items():
            self.uptime[pool] += (self.pool_is_up(pool) - up) * TICK_S / DAY / 2
        for group in self.groups.values():
            for pool, running in group.running.items():
                use = group.slot_use.get(pool, 0)
                group.slot_use[pool] = use + (running / self.slots[pool] - use) * TICK_S / DAY

    def launch(self, task: Task, pool: str) -> None:
        c = task.campaign
        attempt = self.start(c.terms.name, task.number, pool)
        self.attempts[attempt] = task
        task.attempts += (attempt,)
        c.began_s = c.began_s or self.now
        c.running += 1
        c.working += task.weight
        c.group.running[pool] += 1
        self.watch(attempt)
        if c.failures >= BREAKER:
            c.probe_s = self.now + TICK_S
            self.at(c.probe_s, self.ask_for_slot, c)

    def watch(self, attempt: Attempt) -> None:
        """A straggler gets one duplicate, and sooner at its campaign's end."""
        if (task := self.attempts.get(attempt)) and not task.queued and len(task.attempts) == 1:
            c = task.campaign
            usual_s = task.weight * c.seen_s / c.seen_bytes if c.seen_s else math.inf
            if not c.seen_s and c.left <= TRIES:
                usual_s = UNKNOWN_S
            if self.now - attempt.since > usual_s * STRAGGLER / (1 if c.unread or c.ready else 2):
                self.make_ready(task, first=True)
            else:
                self.at(self.now + min(1.5 * usual_s + RETRY_S, HOUR), self.watch, attempt)

    def ended(self, attempt: Attempt, outcome: str) -> None:
        task = self.attempts.pop(attempt)
        c, task.attempts = task.campaign, tuple(a for a in task.attempts if a is not attempt)
        c.running -= 1
        c.working -= task.weight
        c.group.running[attempt.pool] -= 1
        if outcome == "committed":
            c.failures *= attempt.since < c.failing_s
            c.seen = 0.99 * c.seen + 1
            c.seen_s = 0.99 * c.seen_s + self.now - attempt.since
            c.seen_bytes = 0.99 * c.seen_bytes + task.weight
            c.account.committed += task.weight
            self.finish(task, "duplicate")
            self.unfinished -= not c.left
        elif not task.done:
            if outcome == "failed":
                c.failing_s = min(c.failing_s, attempt.since) if c.failures else attempt.since
                c.failures += 1
            if not task.queued:
                self.make_ready(task)
        self.ask_for_slot(c)
