"""Each campaign's tasks in the window: those ready to run, those running and those held."""

import math
from bisect import bisect_right
from collections import deque
from dataclasses import dataclass
from typing import TYPE_CHECKING

import numpy as np

from carousel.core.campaign import Campaign
from carousel.core.context import Context
from carousel.core.records import TaskFlag, TaskState
from carousel.core.scheduler.breaker import Breaker
from carousel.core.scheduler.buffer import Buffer, Copy
from carousel.core.scheduler.demand import Ints
from carousel.core.scheduler.readers import Readers
from carousel.core.scheduler.runtimes import RunTimes
from carousel.protocol.worker import Resources

if TYPE_CHECKING:
    from carousel.core.scheduler.workforce import Run

HELD_STATES = (TaskState.HELD, TaskState.UNREADABLE)
WIDE_READERS = 64  # a file with more is handled with arrays rather than task by task
# A file can make millions of tasks ready at once. They join the queue this many at a time, so
# that other campaigns get their turn.
BULK_CHUNK = 1_024
MAX_READY = 2**18  # a campaign with this many ready tasks gets no more reads, however small


@dataclass(slots=True)
class Rest:
    """An open task with its inputs staged, kept out of the queues between two attempts."""

    input_bytes: int
    until: float = math.inf


class Lane:
    def __init__(self, campaign: Campaign, pools: tuple[str, ...]) -> None:
        self.campaign, self.id = campaign, campaign.id
        spec = campaign.spec
        self.pools = frozenset(spec.pools or pools)
        self.needs = Resources(spec.cores, spec.memory_bytes, spec.scratch_bytes)
        self.has_needs = self.needs != Resources()
        self.single = campaign.single
        self.live = False  # it is active, and its files can be traced to its tasks
        self.distinct = 1.0  # see Readers.distinct
        self.ready: deque[tuple[float, int, int]] = deque()  # since when, task, input bytes
        self.again: deque[tuple[int, int, str]] = deque()  # task, input bytes, a host to avoid
        self.bulk: deque[Ints] = deque()
        self.ready_bytes = 0  # summed over `ready` and `again`
        self.queued = np.zeros(campaign.tasks.count, np.bool_)  # in those three, or kept out
        self.queued_at = self.queued.data
        self.resting: dict[int, Rest] = {}  # by task
        self.resting_bytes = 0
        self.least_s: dict[int, float] = {}  # task: the time that a worker must have left for it
        self.outlasting: dict[int, None] = {}  # the resting tasks that wait for such a worker
        self.outlasted = False  # at the last look, no worker had the time for one of those
        self.failures_at = campaign.failures.data
        self.missing: dict[int, int] = {}  # task: at least this many inputs are yet to be staged
        self.runs: dict[int, tuple[Run, ...]] = {}  # by task, in order of assignment
        self.tries: dict[int, int] = {}  # task: attempts that have started and are over
        self.overdue: set[int] = set()  # tasks that may have a second attempt beside the first
        self.cramped: dict[Run, int] = {}  # attempts whose outputs, of these sizes, wait for room
        self.held: set[int] = set()
        self.held_bytes = 0
        self.awaited: list[int] = []  # the nodes that are away with inputs of its open tasks
        self.stranded_bytes = 0  # pinned elsewhere by those that wait for a hot file
        # Tasks that are known to fail say nothing about a release, so the breaker leaves them out.
        self.suspect = np.zeros(campaign.tasks.count, np.bool_)
        self.suspect_at = self.suspect.data
        self.assigned = 0  # attempts of the others
        self.slots = 0  # on the workers that can take its tasks, those briefly away included
        self.hosts = 0
        self.breaker = Breaker()
        self.times = RunTimes(spec.estimate_s)

    @property
    def open_tasks(self) -> int:
        return self.campaign.facts.counts[TaskState.OPEN]

    @property
    def backlog_bytes(self) -> float:
        """About what its ready and resting tasks pin."""
        return (self.ready_bytes + self.resting_bytes) * self.distinct

    @property
    def pinned_bytes(self) -> float:
        """By all its tasks that are not running."""
        return self.backlog_bytes + self.held_bytes + self.stranded_bytes

    @property
    def stalled(self) -> bool:
        return not self.slots or self.campaign.facts.paused or self.breaker.tripped

    @property
    def standing(self) -> bool:
        """Most of what it pins is not about to go."""
        return self.stalled or self.held_bytes > self.backlog_bytes

    @property
    def failing(self) -> bool:
        """Its breaker has tripped, and it has tasks left to probe with."""
        return self.breaker.tripped and self.open_tasks > 0

    def review_cramped(self) -> None:
        """Forget those that have ended."""
        for run in [run for run in self.cramped if run not in self.runs.get(run.task, ())]:
            del self.cramped[run]

    def ready_tasks(self) -> int:
        return len(self.ready) + len(self.again) + sum(map(len, self.bulk))


class Lanes:
    def __init__(self, context: Context, buffer: Buffer) -> None:
        self._context, self._buffer = context, buffer
        self._files = context.catalog.files
        self.all: list[Lane] = []  # by campaign id
        self.live: dict[int, Lane] = {}
        self.waiting: dict[int, Lane] = {}  # those with tasks in `ready` or `again`
        self.readers: Readers | None = None
        self.churn_bytes = math.inf  # backlog gained or lost since the budgets last looked
        self._indexed: list[Lane] = []
        self.add_new()

    def add_new(self) -> None:
        for campaign in self._context.catalog.campaigns[len(self.all) :]:
            lane = Lane(campaign, self._context.settings.pools)
            if any(campaign.facts.counts[TaskState.HELD : TaskState.DEFERRED]):
                held = np.isin(campaign.state, HELD_STATES, kind="table")
                lane.held = set(np.flatnonzero(held).tolist())
            if campaign.facts.failures and campaign.unfinished:
                deferred = campaign.flags & np.uint8(TaskFlag.WAS_DEFERRED)
                lane.suspect[np.flatnonzero(campaign.failures | deferred)] = True
            self.all.append(lane)

    def use(self, readers: Readers) -> None:
        self.readers = readers
        self._indexed = [self.all[campaign] for campaign in readers.campaigns]
        for lane in self._indexed:
            lane.distinct = readers.distinct[lane.id]

    def start(self, lane: Lane) -> None:
        lane.live, self.live[lane.id] = True, lane
        self.churn_bytes = math.inf

    def stop(self, lane: Lane) -> None:
        lane.live, lane.ready_bytes, lane.held_bytes = False, 0, 0
        for collection in (lane.ready, lane.again, lane.bulk, lane.missing, lane.overdue):
            collection.clear()
        lane.resting, lane.resting_bytes, lane.outlasting = {}, 0, {}
        lane.queued = np.zeros(len(lane.queued), np.bool_)
        lane.queued_at = lane.queued.data
        self.live.pop(lane.id, None)
        self.waiting.pop(lane.id, None)
        self.churn_bytes = math.inf

    def staged(self, copies: list[Copy]) -> None:
        """Queue the tasks for which one of these was the last input."""
        readers = self.readers
        if readers is None:
            return
        first_at, task_at, bases = readers.first_at, readers.task_at, readers.bases
        indexed, now, servable = self._indexed, self._context.now, self._buffer.servable_at
        gained_bytes = 0
        for copy in copies:
            file = copy.file
            if not servable[file]:
                continue
            row, end = first_at[file], first_at[file + 1]
            if end - row > WIDE_READERS:
                self._staged_wide(readers, file)
                continue
            while row < end:  # a slice would cost more than its one or two tasks
                number = task_at[row]
                row += 1
                k = bisect_right(bases, number) - 1
                lane, task = indexed[k], number - bases[k]
                taken = lane.queued_at[task] or task in lane.runs
                if taken or not lane.live or lane.campaign.state_at[task]:
                    lane.missing.pop(task, None)  # a count that skips a file would be too high
                    continue
                size = copy.size if lane.single else self._count_down(lane, task)
                if size is not None:
                    if not lane.ready:
                        self.waiting[lane.id] = lane
                    lane.queued_at[task] = True
                    lane.ready.append((now, task, size))
                    lane.ready_bytes += size
                    gained_bytes += size
        self.churn_bytes += gained_bytes

    def scan(self, lanes: list[Lane]) -> None:
        """Queue every task of these campaigns whose inputs are staged already."""
        chosen = {lane.id: lane for lane in lanes if lane.live}
        if self.readers and chosen:
            for campaign, _, tasks in self.readers.of(self._buffer.files()):
                if campaign in chosen:
                    lane = chosen[campaign]
                    lane.missing.clear()
                    tasks = tasks[~np.isin(tasks, np.fromiter(lane.runs, np.int32), kind="table")]
                    firsts = np.unique(tasks, return_index=True)[1]
                    self.offer(lane, tasks[np.sort(firsts)], MAX_READY)

    def offer(self, lane: Lane, tasks: Ints, at_once: int = BULK_CHUNK) -> None:
        """Queue those of these distinct tasks that are open and have their inputs."""
        batch = lane.campaign.tasks
        tasks = tasks[(lane.campaign.state[tasks] == TaskState.OPEN) & ~lane.queued[tasks]]
        if not lane.live or not len(tasks):
            return
        servable = self._buffer.servable[batch.inputs_of(tasks)]
        tasks = tasks[np.logical_and.reduceat(servable, _starts(lane, tasks))]
        if len(tasks):
            lane.queued[tasks] = True
            lane.bulk.append(tasks)
            if at_once > BULK_CHUNK or len(lane.ready) < BULK_CHUNK:
                self.refill(lane, at_once)

    def refill(self, lane: Lane, count: int = BULK_CHUNK) -> None:
        tasks = lane.bulk.popleft()
        if len(tasks) > count:
            lane.bulk.appendleft(tasks[count:])
            tasks = tasks[:count]
        inputs = lane.campaign.tasks.inputs_of(tasks)
        sizes = np.add.reduceat(self._files.size[inputs], _starts(lane, tasks)).tolist()
        now = self._context.now
        lane.ready.extend(zip([now] * len(sizes), tasks.tolist(), sizes, strict=True))
        self._gained(lane, sum(sizes))

    def requeue(self, lane: Lane, task: int, avoid: str = "", *, first: bool = True) -> None:
        """Give an open task another attempt. By default it goes ahead: it has waited longest."""
        if not lane.live or lane.campaign.state_at[task] or lane.queued_at[task]:
            return
        size = self.input_bytes(lane, task)
        lane.queued_at[task] = True
        if first:
            lane.again.append((task, size, avoid if lane.hosts > 1 else ""))
        else:
            lane.ready.append((self._context.now, task, size))
        self._gained(lane, size)

    def rest(self, lane: Lane, task: int) -> Rest | None:
        """Keep a task out of the queues until `wake`. None if it needs no further attempt."""
        taken = lane.queued_at[task] or task in lane.runs
        if taken or not lane.live or lane.campaign.state_at[task]:
            return None
        rest = lane.resting[task] = Rest(self.input_bytes(lane, task))
        lane.queued_at[task] = True
        lane.resting_bytes += rest.input_bytes
        self.churn_bytes += rest.input_bytes
        return rest

    def await_worker(self, lane: Lane, task: int) -> None:
        if self.rest(lane, task):
            lane.outlasting[task] = None

    def wake(self, lane: Lane, task: int, avoid: str = "") -> None:
        lane.resting_bytes -= lane.resting.pop(task).input_bytes
        lane.outlasting.pop(task, None)
        lane.queued_at[task] = False
        self.requeue(lane, task, avoid)

    def purge(self, lane: Lane) -> None:
        """Drop the queued and resting tasks that are no longer open."""
        state = lane.campaign.state_at
        for task in [task for task in lane.resting if state[task]]:
            self.wake(lane, task)
        lane.ready = deque(entry for entry in lane.ready if not state[entry[1]])
        lane.again = deque(entry for entry in lane.again if not state[entry[0]])
        lane.bulk = deque(
            left for tasks in lane.bulk if len(left := tasks[lane.campaign.state[tasks] == 0])
        )
        lane.ready_bytes = sum(e[2] for e in lane.ready) + sum(e[1] for e in lane.again)
        self.settle(lane)
        self.churn_bytes = math.inf

    def settle(self, lane: Lane) -> None:
        """Call after taking tasks from a lane."""
        if lane.bulk and len(lane.ready) < BULK_CHUNK:
            self.refill(lane)
        if not lane.ready and not lane.again:
            self.waiting.pop(lane.id, None)

    def input_bytes(self, lane: Lane, task: int) -> int:
        size = self._files.size.data
        return sum([size[file] for file in lane.campaign.inputs(task)])

    def weigh_held(self, lane: Lane) -> None:
        held = np.fromiter(lane.held if lane.live else (), np.int32)
        inputs = lane.campaign.tasks.inputs_of(held)
        staged = np.unique(inputs[self._buffer.servable[inputs]])
        held_bytes = int(self._files.size[staged].sum())
        if held_bytes != lane.held_bytes:
            lane.held_bytes, self.churn_bytes = held_bytes, math.inf

    def wanted(self, file: int) -> bool:
        """Whether an open task reads a claimed file. Held tasks stage nothing more."""
        if self.readers is None:
            return False
        readers = self.readers
        first, end = readers.first_at[file], readers.first_at[file + 1]
        if end - first > WIDE_READERS:
            return any(self.open_readers(np.array([file])))
        for number in readers.task_at[first:end]:
            k = bisect_right(readers.bases, number) - 1
            lane = self._indexed[k]
            if lane.live and not lane.campaign.state_at[number - readers.bases[k]]:
                return True
        return False

    def open_readers(self, files: Ints) -> list[tuple[Lane, Ints]]:
        found = []
        for campaign, _, tasks in self.readers.of(files) if self.readers else ():
            lane = self.all[campaign]
            tasks = tasks[lane.campaign.state[tasks] == TaskState.OPEN]
            if lane.live and len(tasks):
                found.append((lane, np.unique(tasks)))
        return found

    def _gained(self, lane: Lane, size: int) -> None:
        lane.ready_bytes += size
        self.churn_bytes += size
        self.waiting[lane.id] = lane

    def _staged_wide(self, readers: Readers, file: int) -> None:
        for campaign, _, tasks in readers.of(np.array([file])):
            self.all[campaign].missing.clear()
            self.offer(self.all[campaign], tasks)

    def _count_down(self, lane: Lane, task: int) -> int | None:
        """The task's input bytes, if all its inputs are staged."""
        left = lane.missing.pop(task, 1) - 1
        if not left:
            servable = self._buffer.servable_at
            left = len([file for file in lane.campaign.inputs(task) if not servable[file]])
            if not left:
                return self.input_bytes(lane, task)
        lane.missing[task] = left
        return None


def _starts(lane: Lane, tasks: Ints) -> Ints:
    offsets = lane.campaign.tasks.offsets
    counts = offsets[tasks + 1] - offsets[tasks]
    starts: Ints = np.cumsum(counts) - counts
    return starts
