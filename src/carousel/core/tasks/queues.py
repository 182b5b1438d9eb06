"""Each campaign's tasks in the window: those ready to run, those running and those held."""

import math
from bisect import bisect_right
from collections import deque
from dataclasses import dataclass
from typing import TYPE_CHECKING

import numpy as np

from carousel.core.buffer.copies import Buffer, Copy
from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.context import Context
from carousel.core.plan.demand import Ints
from carousel.core.tasks.breaker import Breaker
from carousel.core.tasks.readers import Readers
from carousel.core.tasks.runtimes import RunTimes
from carousel.protocol.worker import Resources

if TYPE_CHECKING:
    from carousel.core.tasks.workforce import Run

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


class TaskQueue:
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

    def fit_columns(self) -> None:
        """Call this when the campaign has grown."""
        campaign = self.campaign
        self.single, self.failures_at = campaign.single, campaign.failures.data
        self.queued = extended(self.queued, campaign.tasks.count)
        self.suspect = extended(self.suspect, campaign.tasks.count)
        self.queued_at, self.suspect_at = self.queued.data, self.suspect.data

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


class TaskQueues:
    def __init__(self, context: Context, buffer: Buffer) -> None:
        self._context, self._buffer = context, buffer
        self._files = context.catalog.files
        self.all: list[TaskQueue] = []  # by campaign id
        self.live: dict[int, TaskQueue] = {}
        self.waiting: dict[int, TaskQueue] = {}  # those with tasks in `ready` or `again`
        self.readers: Readers | None = None
        self.churn_bytes = math.inf  # backlog gained or lost since the budgets last looked
        self._indexed: list[TaskQueue] = []
        self.add_new()

    def add_new(self) -> None:
        for campaign in self._context.catalog.campaigns[len(self.all) :]:
            queue = TaskQueue(campaign, self._context.settings.pools)
            if any(campaign.facts.counts[TaskState.HELD : TaskState.DEFERRED]):
                held = np.isin(campaign.state, HELD_STATES, kind="table")
                queue.held = set(np.flatnonzero(held).tolist())
            if campaign.facts.failures and campaign.unfinished:
                deferred = campaign.flags & np.uint8(TaskFlag.WAS_DEFERRED)
                queue.suspect[np.flatnonzero(campaign.failures | deferred)] = True
            self.all.append(queue)

    def use(self, readers: Readers) -> None:
        self.readers = readers
        self._indexed = [self.all[campaign] for campaign in readers.campaigns]
        for queue in self._indexed:
            queue.distinct = readers.distinct[queue.id]

    def start(self, queue: TaskQueue) -> None:
        queue.live, self.live[queue.id] = True, queue
        self.churn_bytes = math.inf

    def stop(self, queue: TaskQueue) -> None:
        queue.live, queue.ready_bytes, queue.held_bytes = False, 0, 0
        for collection in (queue.ready, queue.again, queue.bulk, queue.missing, queue.overdue):
            collection.clear()
        queue.resting, queue.resting_bytes, queue.outlasting = {}, 0, {}
        queue.queued = np.zeros(len(queue.queued), np.bool_)
        queue.queued_at = queue.queued.data
        self.live.pop(queue.id, None)
        self.waiting.pop(queue.id, None)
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
                queue, task = indexed[k], number - bases[k]
                taken = queue.queued_at[task] or task in queue.runs
                if taken or not queue.live or queue.campaign.state_at[task]:
                    queue.missing.pop(task, None)  # a count that skips a file would be too high
                    continue
                size = copy.size if queue.single else self._count_down(queue, task)
                if size is not None:
                    if not queue.ready:
                        self.waiting[queue.id] = queue
                    queue.queued_at[task] = True
                    queue.ready.append((now, task, size))
                    queue.ready_bytes += size
                    gained_bytes += size
        self.churn_bytes += gained_bytes

    def scan(self, queues: list[TaskQueue]) -> None:
        """Queue every task of these campaigns whose inputs are staged already."""
        chosen = {queue.id: queue for queue in queues if queue.live}
        if self.readers and chosen:
            for campaign, _, tasks in self.readers.of(self._buffer.files()):
                if campaign in chosen:
                    queue = chosen[campaign]
                    queue.missing.clear()
                    tasks = tasks[~np.isin(tasks, np.fromiter(queue.runs, np.int32), kind="table")]
                    firsts = np.unique(tasks, return_index=True)[1]
                    self.offer(queue, tasks[np.sort(firsts)], MAX_READY)

    def offer(self, queue: TaskQueue, tasks: Ints, at_once: int = BULK_CHUNK) -> None:
        """Queue those of these distinct tasks that are open and have their inputs."""
        batch = queue.campaign.tasks
        tasks = tasks[(queue.campaign.state[tasks] == TaskState.OPEN) & ~queue.queued[tasks]]
        if not queue.live or not len(tasks):
            return
        servable = self._buffer.servable[batch.inputs_of(tasks)]
        tasks = tasks[np.logical_and.reduceat(servable, _starts(queue, tasks))]
        if len(tasks):
            queue.queued[tasks] = True
            queue.bulk.append(tasks)
            if at_once > BULK_CHUNK or len(queue.ready) < BULK_CHUNK:
                self.refill(queue, at_once)

    def refill(self, queue: TaskQueue, count: int = BULK_CHUNK) -> None:
        tasks = queue.bulk.popleft()
        if len(tasks) > count:
            queue.bulk.appendleft(tasks[count:])
            tasks = tasks[:count]
        inputs = queue.campaign.tasks.inputs_of(tasks)
        sizes = np.add.reduceat(self._files.size[inputs], _starts(queue, tasks)).tolist()
        now = self._context.now
        queue.ready.extend(zip([now] * len(sizes), tasks.tolist(), sizes, strict=True))
        self._gained(queue, sum(sizes))

    def requeue(self, queue: TaskQueue, task: int, avoid: str = "", *, first: bool = True) -> None:
        """Give an open task another attempt. By default it goes ahead: it has waited longest."""
        if not queue.live or queue.campaign.state_at[task] or queue.queued_at[task]:
            return
        size = self.input_bytes(queue, task)
        queue.queued_at[task] = True
        if first:
            queue.again.append((task, size, avoid if queue.hosts > 1 else ""))
        else:
            queue.ready.append((self._context.now, task, size))
        self._gained(queue, size)

    def rest(self, queue: TaskQueue, task: int) -> Rest | None:
        """Keep a task out of the queues until `wake`. None if it needs no further attempt."""
        taken = queue.queued_at[task] or task in queue.runs
        if taken or not queue.live or queue.campaign.state_at[task]:
            return None
        rest = queue.resting[task] = Rest(self.input_bytes(queue, task))
        queue.queued_at[task] = True
        queue.resting_bytes += rest.input_bytes
        self.churn_bytes += rest.input_bytes
        return rest

    def await_worker(self, queue: TaskQueue, task: int) -> None:
        if self.rest(queue, task):
            queue.outlasting[task] = None

    def wake(self, queue: TaskQueue, task: int, avoid: str = "") -> None:
        queue.resting_bytes -= queue.resting.pop(task).input_bytes
        queue.outlasting.pop(task, None)
        queue.queued_at[task] = False
        self.requeue(queue, task, avoid)

    def purge(self, queue: TaskQueue) -> None:
        """Drop the queued and resting tasks that are no longer open."""
        state = queue.campaign.state_at
        for task in [task for task in queue.resting if state[task]]:
            self.wake(queue, task)
        queue.ready = deque(entry for entry in queue.ready if not state[entry[1]])
        queue.again = deque(entry for entry in queue.again if not state[entry[0]])
        queue.bulk = deque(
            left for tasks in queue.bulk if len(left := tasks[queue.campaign.state[tasks] == 0])
        )
        queue.ready_bytes = sum(e[2] for e in queue.ready) + sum(e[1] for e in queue.again)
        self.settle(queue)
        self.churn_bytes = math.inf

    def settle(self, queue: TaskQueue) -> None:
        """Call after taking tasks from a queue."""
        if queue.bulk and len(queue.ready) < BULK_CHUNK:
            self.refill(queue)
        if not queue.ready and not queue.again:
            self.waiting.pop(queue.id, None)

    def input_bytes(self, queue: TaskQueue, task: int) -> int:
        size = self._files.size.data
        return sum([size[file] for file in queue.campaign.inputs(task)])

    def weigh_held(self, queue: TaskQueue) -> None:
        held = np.fromiter(queue.held if queue.live else (), np.int32)
        inputs = queue.campaign.tasks.inputs_of(held)
        staged = np.unique(inputs[self._buffer.servable[inputs]])
        held_bytes = int(self._files.size[staged].sum())
        if held_bytes != queue.held_bytes:
            queue.held_bytes, self.churn_bytes = held_bytes, math.inf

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
            queue = self._indexed[k]
            if queue.live and not queue.campaign.state_at[number - readers.bases[k]]:
                return True
        return False

    def open_readers(self, files: Ints) -> list[tuple[TaskQueue, Ints]]:
        found = []
        for campaign, _, tasks in self.readers.of(files) if self.readers else ():
            queue = self.all[campaign]
            tasks = tasks[queue.campaign.state[tasks] == TaskState.OPEN]
            if queue.live and len(tasks):
                found.append((queue, np.unique(tasks)))
        return found

    def _gained(self, queue: TaskQueue, size: int) -> None:
        queue.ready_bytes += size
        self.churn_bytes += size
        self.waiting[queue.id] = queue

    def _staged_wide(self, readers: Readers, file: int) -> None:
        for campaign, _, tasks in readers.of(np.array([file])):
            self.all[campaign].missing.clear()
            self.offer(self.all[campaign], tasks)

    def _count_down(self, queue: TaskQueue, task: int) -> int | None:
        """The task's input bytes, if all its inputs are staged."""
        left = queue.missing.pop(task, 1) - 1
        if not left:
            servable = self._buffer.servable_at
            left = len([file for file in queue.campaign.inputs(task) if not servable[file]])
            if not left:
                return self.input_bytes(queue, task)
        queue.missing[task] = left
        return None


def _starts(queue: TaskQueue, tasks: Ints) -> Ints:
    offsets = queue.campaign.tasks.offsets
    counts = offsets[tasks + 1] - offsets[tasks]
    starts: Ints = np.cumsum(counts) - counts
    return starts
