"""Which ready task gets a free slot."""

import heapq
import math
from collections import defaultdict
from pathlib import Path

from world import Attempt

from scheduler.state import (
    HOUR,
    RETRY_S,
    STRAGGLER,
    TICK_S,
    Campaign,
    State,
    Task,
)

BREAKER = 8  # failures in a row after which a campaign starts one attempt a tick


class Slots(State):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self.uptime = dict.fromkeys(self.slots, 1.0)  # of each pool, over the last days
        self.slot_queues: dict[str, list[tuple[float, int, Campaign]]] = defaultdict(list)
        self.attempts: dict[Attempt, Task] = {}

    def is_stalled(self, c: Campaign) -> bool:
        return c.failures >= BREAKER or not any(map(self.pool_is_up, c.terms.pools))

    def count_stalled(self, c: Campaign) -> None:
        held = c.held if self.is_request(c) and self.is_stalled(c) else 0
        c.group.stalled += held - c.counted
        c.counted = held

    def make_ready(self, task: Task, first: bool = False) -> None:
        c, task.queued = task.campaign, True
        (c.ready.appendleft if first else c.ready.append)(task)
        c.backlog += task.weight
        self.backlog += task.weight
        if len(c.ready) == 1:
            self.ask_for_slot(c)

    def take_ready(self, c: Campaign) -> Task:
        task = c.ready.popleft()
        task.queued = False
        c.backlog -= task.weight
        self.backlog -= task.weight
        return task

    def ask_for_slot(self, c: Campaign) -> None:
        """A free slot goes to the campaign that runs fewest tasks for its priority."""
        c.slot_ticket = next(self.tickets)
        self.count_stalled(c)
        if c.ready and (c.failures < BREAKER or self.now >= c.probe_s):
            entry = c.running / self.weight(c), c.slot_ticket, c
            for pool in c.terms.pools:
                heapq.heappush(self.slot_queues[pool], entry)

    def dispatch(self) -> None:
        for pool, queue in self.slot_queues.items():
            while queue and self.free[pool] and self.pool_is_up(pool):
                _, ticket, c = heapq.heappop(queue)
                if ticket != c.slot_ticket or not c.ready:
                    continue
                if not (task := self.take_ready(c)).done:
                    attempt = self.start(c.terms.name, task.number, pool)
                    self.attempts[attempt] = task
                    task.attempts += (attempt,)
                    c.running += 1
                    self.watch(attempt)
                    if c.failures >= BREAKER:
                        c.probe_s = self.now + TICK_S
                        self.at(c.probe_s, self.ask_for_slot, c)
                self.ask_for_slot(c)

    def watch(self, attempt: Attempt) -> None:
        """A straggler gets one duplicate, and sooner at its campaign's end."""
        if (task := self.attempts.get(attempt)) and not task.queued and len(task.attempts) == 1:
            c = task.campaign
            usual_s = task.weight * c.seen_s / c.seen_bytes if c.seen_s else math.inf
            if self.now - attempt.since > usual_s * STRAGGLER / (1 if c.unread or c.ready else 2):
                self.make_ready(task, first=True)
            else:
                self.at(self.now + min(1.5 * usual_s + RETRY_S, HOUR), self.watch, attempt)

    def ended(self, attempt: Attempt, outcome: str) -> None:
        task = self.attempts.pop(attempt)
        c, task.attempts = task.campaign, tuple(a for a in task.attempts if a is not attempt)
        c.running -= 1
        if outcome == "committed":
            c.failures, c.seen = 0, 0.99 * c.seen + 1
            c.seen_s = 0.99 * c.seen_s + self.now - attempt.since
            c.seen_bytes = 0.99 * c.seen_bytes + task.weight
            c.committed += task.weight
            self.finish(task, "duplicate")
            self.unfinished -= not c.left
        elif not task.done:
            c.failures += outcome == "failed"
            if not task.queued:
                self.make_ready(task)
        self.ask_for_slot(c)
