"""What the rules remember about a campaign that reads tape, and about its owner."""

import math
from collections import deque
from dataclasses import dataclass, field
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.records import TaskState
from carousel.core.plan.demand import Ints
from carousel.core.recall.libraries import Library
from carousel.core.recall.report import Cause
from carousel.core.recall.steering.index import Index
from carousel.core.tasks.attempts import TaskQueue

OUT, WAITING, OPEN = range(3)  # a linked campaign's task: it needs no reads, is unopened, is open
SEARCHED_TASKS = 2**12  # at a time, for the first that is unopened


class Standing(IntEnum):
    """Which parties get drives first."""

    IN_ARREARS = 0  # it holds fewer drives than are kept for it
    LIGHT = 1
    HEAVY = 2


@dataclass(eq=False, slots=True)
class Party:
    """One owner in one group. The owners of a group split its share equally."""

    group: str
    share: float = 1
    campaigns: int = 0
    open_bytes: float = 0  # of its requests' open and held tasks
    idle_bytes: float = 0  # of those, the backlogs that wait for more than a slot
    stalled_bytes: float = 0  # of those, the backlogs of requests that are paused or lack workers
    lent_bytes: int = 0  # booked for its requests, and still in the buffer
    drives: int = 0
    quick_drives: int = 0  # of those, the drives of its quick campaigns
    use: float = 0  # its part of the drives over the last day
    arrears_s: float = 0  # of all drives: how far the others have kept it from its share
    kept: int = 0  # the drives that are kept for it, until its arrears have halved
    need_s: float = 0  # the sum over its campaigns
    standing: tuple[Standing, float] = Standing.LIGHT, 0  # and a heavy party's use over its share


@dataclass(eq=False, slots=True)
class Account:
    """A production has an account of its own. A party's requests that are alike share an account,
    so that a flood of requests is limited like one campaign.
    """

    backlog_bytes: float = 0
    committed_bytes: float = 0


class Refusal(NamedTuple):
    """Why a task cannot open."""

    cause: Cause
    whose: "Need"


class Order:
    """A linked campaign's tasks in the line's order, from the first that is unopened."""

    def __init__(self, tasks: Ints, turns: Ints | None) -> None:
        """A request at the line's end has no `turns`."""
        self._tasks, self._turns = tasks, turns
        self.at = 0
        self.passed = 0  # the tasks before this place wait for a campaign that is backed up

    @property
    def is_last(self) -> bool:
        return self._turns is None

    def first(self, marks: NDArray[np.uint8]) -> tuple[float, int] | None:
        """Return the turn and the task."""
        self.at = self._next(marks, self.at)
        return self._entry(self.at)

    def first_unpassed(self, marks: NDArray[np.uint8]) -> tuple[float, int] | None:
        self.passed = self._next(marks, max(self.at, self.passed))
        return self._entry(self.passed)

    def _entry(self, at: int) -> tuple[float, int] | None:
        if at == len(self._tasks):
            return None
        return math.inf if self._turns is None else self._turns.item(at), self._tasks.item(at)

    def _next(self, marks: NDArray[np.uint8], at: int) -> int:
        tasks, most = self._tasks, 16
        while at < len(tasks) and marks.item(tasks.item(at)) != WAITING:
            waiting = marks[tasks[at : at + most]] == WAITING
            at += int(waiting.argmax()) if waiting.any() else len(waiting)
            most = SEARCHED_TASKS
        return at


@dataclass(eq=False, slots=True)
class Need:
    """A live campaign that has open or held tasks."""

    queue: TaskQueue
    party: Party
    since: float
    account: Account = field(default_factory=Account)
    is_request: bool = False
    is_live: bool = True
    priority: int = 0
    index: Index | None = None
    stops: dict[int, None] = field(default_factory=dict)  # cartridges that may have unopened tasks
    routes: dict[Library, deque[int]] = field(default_factory=dict)  # those, in order
    owed: dict[int, dict[int, float]] = field(default_factory=dict)  # cartridge: debt: its gain
    refusal: Refusal | None = None  # the last, until something is ordered for it
    stops_passed: int = 0  # in a row, for a sharer that was in the way
    put_last: set[int] = field(default_factory=set)  # stops at which a sweep has left strays
    # If it is linked.
    linked: bool = False
    marks: NDArray[np.uint8] = field(default_factory=lambda: np.zeros(0, np.uint8))
    mark_at: memoryview = field(default_factory=lambda: memoryview(b""))
    open_tasks: int = 0
    order: Order | None = None
    pins: dict[int, int] = field(default_factory=dict)  # file: its unopened readers
    pinned_bytes: int = 0  # less the guests
    # Its room.
    unready_bytes: float = 0  # of open tasks that wait for tape
    ordered_bytes: int = 0  # on order, of the files that it claims
    backlog_bytes: float = 0
    working_bytes: float = 0  # of the running attempts
    stuck_bytes: float = 0  # the part of its backlog that is over those, at the last tick
    parent_bytes: float = 0  # a step's staged files that wait for its parent's tasks
    counted_bytes: float = 0  # of its commits, those that its account has been credited with
    latest_bytes: int = 0  # of the task that it last opened, or asked for with nothing open
    shares_next: bool = False  # with nothing open, it lacked room for files that others would keep
    is_out_of_turn: bool = False  # the guard has refused it since it last opened a task
    is_in_lane: bool = False  # the files that it had on disk have been offered to its lane
    sampled: tuple[int, float] = -1, 0  # the epoch and its unread bytes, at the last sample
    shared_part: float = 0  # of its unread bytes, what other campaigns read too
    own_part: float = 1  # of those bytes, if each file is split among its readers
    # Its drives.
    sharers: dict["Need", None] = field(default_factory=dict)  # its sweeps open their tasks
    drives: int = 0
    parked: int = 0  # of those, the drives that wait for room
    density: float = 1  # the part of the recent reads in its turns that were its own
    slowdown: float = 1  # the time to read its files with the moves between them, over that without
    need_s: float = 0  # the time that it needs of all drives
    load_s: float = 0  # what that adds to its party's need
    declared: tuple[float, float] | None = None  # its unread bytes and mounts when it arrived
    patience_s: float = 0
    haste_s: float = 0  # its patience, by the need that it declared
    due_at: float = math.inf
    critical: bool = False  # its slots may set the site's end
    pressed: bool = False  # its deadline is near
    starving: bool = False  # it is critical or pressed, and has fewer drives than it can use
    served_at: float = -math.inf  # when its last turn began
    usual_slots: int = 0
    uptime: float = 1  # of its workers, over the last days
    stock_bytes: float = 0  # the backlog that is of use, if its workers come and go
    tickets: dict[Library, int] = field(default_factory=dict)  # its valid entries in the queues
    nap_s: float = 0
    wake_at: float = math.inf

    def marks_of(self, tasks: Ints) -> NDArray[np.uint8]:
        """Return the marks of these tasks. A task that has no mark gets OUT."""
        if tasks.max(initial=-1) < len(self.marks):
            return self.marks.take(tasks)
        marks, known = np.full(len(tasks), OUT, np.uint8), tasks < len(self.marks)
        marks[known] = self.marks[tasks[known]]
        return marks

    def mark_open(self, task: int) -> int:
        """Mark an unopened task, and those of its series. Return how many that is."""
        if not (series := self.index and self.index.series_of(task)):
            self.mark_at[task], count = OPEN, 1
        else:
            waits = (marks := self.marks[series]) == WAITING
            marks[waits], count = OPEN, int(np.count_nonzero(waits))
        self.open_tasks += count
        return count

    @property
    def opened_bytes(self) -> float:
        return self.unready_bytes + self.backlog_bytes + self.working_bytes

    @property
    def has_opened(self) -> bool:
        """Whether it has a task that is on its way, or that could run."""
        return bool(self.unready_bytes or self.owed or self.ordered_bytes) or self.queue.at_work

    @property
    def unread_bytes(self) -> float:
        """About what its unopened tasks read. It is 0 only if it has no stops."""
        if not self.stops:
            return 0
        queue, facts = self.queue, self.queue.campaign.facts
        tasks = queue.campaign.tasks.count - sum(facts.counts[TaskState.COMMITTED :])
        left_bytes = (facts.input_bytes - facts.committed_input_bytes) * queue.distinct
        left_bytes *= queue.open_tasks / max(tasks, 1)
        return max(left_bytes + queue.held_bytes - self.opened_bytes, 1)
