"""An attempt joins a campaign's queue to a worker. These are the books of all three."""

import math
import sys
from collections import defaultdict
from collections.abc import Callable, Sequence
from enum import IntEnum, auto
from typing import NamedTuple

import msgspec
import numpy as np

from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskState
from carousel.core.catalog.suspicion import BreakerTrip, HostState
from carousel.core.durations import Durations
from carousel.core.interface import Peer
from carousel.core.peers.presence import Presence
from carousel.core.tasks.backlog import Backlog
from carousel.core.tasks.breaker import Breaker
from carousel.core.tasks.overflow import Entry
from carousel.core.tasks.runtimes import MIN_SAMPLES, RunTimes
from carousel.core.tasks.verdicts import CampaignState
from carousel.protocol.commands import is_external
from carousel.protocol.worker import Input, Resources, WorkerHello, lease_pool

Party = tuple[object, ...]  # a group, or a group and an owner
SLOTS_PER_WAITING = 8  # a worker may hold one waiting attempt for so many slots, and at least one
DEADLINE_MARGIN = 1.5  # times a task's likely run time: a pilot with less time left does not get it
FRESH_FRACTION = (
    0.9  # unless the pilot has this much of its life ahead, and so no like one has more
)
MAX_GROWTHS = 20
QUICK_FAILURE_S = 60  # a host that lacks something fails an attempt so soon
PATIENCE = 4  # times as long as the slowest that is known, for a task or for a mount and a read
NOT_STARTED = -math.inf
# A change to one of these settings cannot mend a failure.
MENDS_NOTHING = ("max_running", "keep_logs", "intermediate", "discard_unread", "keep_for")

Parties = tuple[Party, Party]  # a group, and an owner in it


class StartLimit(IntEnum):
    """What may keep a campaign from starting attempts. `gate.py` takes the least of them."""

    PHASE = auto()  # it has no claims, is paused or held, or waits for earlier deletes
    BREAKER = auto()
    # Their owners write these four into `TaskQueue.limits`.
    SUPPLIER = auto()  # a new step of it waits for shared files, and is to share its pass over tape
    DESTINATION = auto()  # its undelivered outputs fill their part of the output area
    REDO = auto()  # a redo is working out which of its tasks to run again
    STEPS = auto()  # its outputs wait for the steps that read them
    NODES = auto()  # too few storage nodes take outputs
    GROUP = auto()  # its group's outputs fill their part of the output area
    MAX_RUNNING = auto()
    NEW_LEADER = auto()  # its attempts must be counted, and some workers have yet to come back


class Reservation(NamedTuple):
    """The next free slot on one of these workers is wanted. See `reservations.py`."""

    since: float
    workers: list["Worker"]


class TaskQueue(Backlog):
    """A campaign's backlog, and what is known of its attempts and of the workers it can use."""

    def __init__(self, campaign: Campaign, pools: tuple[str, ...], most_ready: int) -> None:
        super().__init__(campaign.tasks.count, most_ready)
        self.campaign, self.id = campaign, campaign.id
        spec = campaign.spec
        self.external = is_external(spec.command)  # its attempts are leases
        self.configure(pools)
        self.most_memory_bytes = 0  # of any worker that can take its tasks; 0 for no limit
        # For a step: where a task's inputs are. With None, it is queued again when they are back.
        self.find_inputs: Callable[[int], list[Input] | None] | None = None
        self.frees_room = False  # its commits remove outputs, so it may use the nodes' reserve
        self.limits: dict[StartLimit, int] = {}  # the attempts that each allows it to start
        self.parent_is_sick = False  # of a step that reads tape, and then keeps its files
        self.single = campaign.single
        self.live = False  # it is active, and its files can be traced to its tasks
        self.distinct = 1.0  # see Readers.distinct
        self.least_s: dict[int, float] = {}  # task: the time that a worker must have left for it
        self.outlasted = False  # at the last look, no worker had the time for an outlasting task
        self.missing: dict[int, int] = {}  # task: at least this many inputs are yet to be staged
        self.runs: dict[int, tuple[Run, ...]] = {}  # by task, in order of assignment
        # Attempts whose outputs, of these sizes, wait for room.
        self.short_of_room: dict[Run, int] = {}
        # Its commits, when an output last began to wait.
        self.short_of_room_after: int | None = None
        self.comes_last = False  # at a free slot, while such attempts give theirs up
        self.tries: dict[int, int] = {}  # task: attempts that have started and are over
        self.deaths: dict[int, int] = {}  # task: workers that have died while they ran it
        self.failed_before = False  # under an earlier leader, and it has not been mended since
        self.reserved: dict[int | None, Reservation] = {}  # by task; None for a probe
        self.overdue: set[int] = set()  # tasks that may have a second attempt beside the first
        self.held = self.count_held()  # how many wait for their owner, as last counted
        self.held_bytes = 0
        self.awaited: list[int] = []  # the nodes that are away with inputs of its open tasks
        # Tasks that are known to fail say nothing about a release, so the breaker leaves them out.
        self.suspect = extended(np.zeros(0, np.bool_), campaign.tasks.count)
        self.suspect_at = self.suspect.data
        self.assigned = 0  # attempts of the others
        self.slots = 0  # on the workers that can take its tasks, those briefly away included
        self.hosts = 0
        self.slot_weight = self.rank_weight = 1.0
        self.is_weighed = False  # by the scheduler, so that dispatch leaves those two alone
        self.parties: Parties = ("",), ("", "")  # whose share of the slots it uses
        self.output_bytes = 0  # that its next attempt is expected to store, if a group must know
        self.load = 0  # its attempts that hold a slot or wait for one
        self.last_served = 0  # rises with the ids of attempts
        self.breaker = Breaker()
        self.times = RunTimes(spec.estimate_s)
        facts = campaign.facts
        if (done := sum(facts.counts[TaskState.COMMITTED :])) >= MIN_SAMPLES:  # before this term
            means = facts.committed_seconds / done, facts.committed_input_bytes / done
            self.times.presume(PATIENCE * means[0], means[1])
        self._overdue = False  # at the last pulse
        self._pulse = (0, math.inf)  # `times.done_bytes`, and since when it has had work with that

    def configure(self, pools: tuple[str, ...]) -> None:
        """Call this when the campaign's settings have changed."""
        spec = self._configured = self.campaign.spec
        self.use_pools(pools)
        self.needs = Resources(spec.cores, spec.memory_bytes, spec.scratch_bytes, spec.gpus)
        self.has_needs = self.needs != Resources()
        self.max_running = spec.max_running or sys.maxsize

    def use_pools(self, pools: tuple[str, ...]) -> None:
        """Take these pools of the site's, unless the campaign names its own."""
        pools = (lease_pool(self.campaign.root.name),) if self.external else pools
        self.pools = frozenset(self.campaign.spec.pools or pools)

    @property
    def is_mended(self) -> bool:
        """Whether its settings have changed, since `configure`, in a way that may cure a task."""
        steered = {key: getattr(self.campaign.spec, key) for key in MENDS_NOTHING}
        return msgspec.structs.replace(self._configured, **steered) != self.campaign.spec

    def grown(self, task: int) -> tuple[Resources, float | None]:
        """The needs and the time limit of a task that has run out of either."""
        spec, (memory, time) = self.campaign.spec, self.campaign.facts.shortfalls[task]
        memory_bytes = spec.memory_bytes * spec.memory_growth ** min(memory, MAX_GROWTHS)
        memory_bytes = max(min(memory_bytes, self.most_memory_bytes or 2**62), spec.memory_bytes)
        limit_s = spec.time_limit_s and spec.time_limit_s * spec.time_growth ** min(
            time, MAX_GROWTHS
        )
        return Resources(spec.cores, int(memory_bytes), spec.scratch_bytes, spec.gpus), limit_s

    def fit_columns(self) -> None:
        """Call this when the campaign has grown."""
        campaign = self.campaign
        self.single = campaign.single
        self.grow(campaign.tasks.count)
        self.suspect = extended(self.suspect, campaign.tasks.count)
        self.suspect_at = self.suspect.data

    @property
    def open_tasks(self) -> int:
        return self.campaign.facts.counts[TaskState.OPEN]

    @property
    def forming(self) -> bool:
        """It is a step, and more of its tasks will be formed."""
        return bool(self.campaign.step) and self.campaign.facts.growing

    @property
    def backlog_bytes(self) -> float:
        """About what its ready and resting tasks pin."""
        return (self.ready_bytes + self.resting_bytes) * self.distinct

    @property
    def task_bytes(self) -> float:
        """What one of its tasks pins, on average."""
        return self.distinct * self.campaign.facts.input_bytes / max(self.campaign.tasks.count, 1)

    @property
    def running_bytes(self) -> float:
        return len(self.runs) * self.task_bytes * self.times.bulk

    @property
    def pinned_bytes(self) -> float:
        """By all its tasks that are not running."""
        return self.backlog_bytes + self.held_bytes

    @property
    def lacks_slots(self) -> bool:
        """It has tasks to run, and none has started."""
        runs = (run for runs in self.runs.values() for run in runs)
        wanting = self.campaign.may_run and bool(self.runs or self.ready_tasks())
        return wanting and all(run.started == NOT_STARTED for run in runs)

    @property
    def allowance(self) -> int | None:
        """What `limits` allow, if there is any."""
        return max(min(self.limits.values()), 0) if self.limits else None

    @property
    def stalled(self) -> bool:
        """One whose breaker has tripped must go on reading until it has a task to probe with."""
        facts = self.campaign.facts
        if (
            not self.slots
            or facts.paused
            or facts.on_hold
            or self.campaign.held_by
            or (self.parent_is_sick and not self.runs)
        ):
            return True
        return self.only_probed and (not self.live or self.at_work or self.breaker.seeks_tasks)

    @property
    def standing(self) -> bool:
        """Most of what it pins is not about to go."""
        return self.stalled or self.held_bytes > self.backlog_bytes

    @property
    def only_probed(self) -> bool:
        """Its breaker has tripped, and no host that has not failed is at work for it."""
        return self.breaker.tripped and self.breaker.state is not CampaignState.PARTLY

    @property
    def failing(self) -> bool:
        """It is only probed, and has tasks left to probe with."""
        return self.only_probed and self.open_tasks > 0

    @property
    def probing(self) -> bool:
        """Its breaker has quick probes left, or awaits a task that has yet to fail."""
        breaker, probe_read = self.breaker, self.breaker.probe_read
        coming = [probe_read] if probe_read is not None and breaker.probe_read_has_room else []
        return any(
            task not in breaker.failed and not self.campaign.state_at[task]
            for task in (*self.runs, *coming)
        ) or (breaker.quick_probes > 0 and bool(self.runs or self.ready or self.again))

    def has_ready_besides(self, tasks: set[int]) -> bool:
        return any(task not in tasks for _, task, _ in self.ready)

    @property
    def troubled(self) -> bool:
        return bool(self.held or self.breaker.tripped or self.short_of_room)

    def count_held(self) -> int:
        return sum(self.campaign.facts.counts[TaskState.HELD : TaskState.DEFERRED])

    @property
    def at_work(self) -> bool:
        return bool(self.runs or self.ready or self.again or self.resting)

    @property
    def stuck(self) -> bool:
        """It has had tasks to run, and no result, for far too long."""
        return self._overdue and self.at_work

    def feel_pulse(self, now: float, durations: Durations) -> None:
        """Bring `stuck` up to date."""
        times, (done_bytes, since) = self.times, self._pulse
        if self.stalled or not self.at_work:
            since = math.inf
        elif done_bytes != times.done_bytes or since == math.inf:
            since = now
        self._pulse = times.done_bytes, since
        still_s = now - since
        self._overdue = still_s > durations.stall_s and still_s > self.patience_s(durations)

    def forget_pulse(self) -> None:
        """Its time without claims must not count as time without a result."""
        self._overdue, self._pulse = False, (0, math.inf)

    def mean_run_s(self) -> float | None:
        """Run times that have been seen take over from the owner's estimate."""
        facts = self.campaign.facts
        done = sum(facts.counts[TaskState.COMMITTED :])
        return facts.committed_seconds / done if done else self.campaign.spec.estimate_s

    def longest_run_s(self) -> float | None:
        return max(self.times.samples) if self.times.samples else self.mean_run_s()

    def patience_s(self, durations: Durations) -> float:
        """An attempt that has run for longer is taken to hang."""
        longest_s = self.longest_run_s()
        patience_s = durations.first_run_s if longest_s is None else PATIENCE * longest_s
        return max(patience_s, durations.stall_s)

    @property
    def finds_no_room(self) -> bool:
        """An output has had to wait since its last commit."""
        return self.short_of_room_after == self.campaign.facts.counts[TaskState.COMMITTED]

    def note_short_of_room(self, run: "Run", size_bytes: int | None, now: float) -> None:
        if size_bytes is None:
            self.short_of_room.pop(run, None)
            run.short_of_room_since, self.short_of_room_after = math.inf, None
            return
        self.short_of_room[run] = size_bytes
        if run.short_of_room_since == math.inf:
            run.short_of_room_since = now
            self.short_of_room_after = self.campaign.facts.counts[TaskState.COMMITTED]

    def review_short_of_room(self) -> None:
        """Forget the attempts that have ended."""
        for run in [run for run in self.short_of_room if run not in self.runs.get(run.task, ())]:
            del self.short_of_room[run]

    def take_short_of_room(self) -> list["Run"]:
        runs, self.short_of_room = list(self.short_of_room), {}
        return runs

    def find_inputs_with(self, find: Callable[[int], list[Input] | None]) -> None:
        self.find_inputs = find

    def allow(self, limit: StartLimit, attempts: int | None) -> None:
        """Set the caller's own limit, or lift it with None. Each new attempt uses up one."""
        if attempts is None:
            self.limits.pop(limit, None)
        else:
            self.limits[limit] = attempts

    def use_reserve(self, allowed: bool) -> None:
        self.frees_room = allowed

    def probe_at(self, when: float) -> None:
        self.breaker.probe_at = when

    def probe_read_with(self, trip: BreakerTrip, has_room: bool) -> None:
        self.breaker.trip, self.breaker.probe_read_has_room = trip, has_room


class Host:
    """A machine, and its results with all campaigns. The catalog has those with each campaign."""

    __slots__ = ("barred", "bars", "failing_from", "name", "strikes", "won", "workers")

    def __init__(self, name: str) -> None:
        self.name = name
        self.workers: dict[Worker, None] = {}
        self.won = 0  # its latest attempt that succeeded
        self.strikes: list[int] = []  # attempts on which a task failed for the first time
        self.failing_from = 0  # the next attempt, when it was last barred
        self.barred: dict[int, float] = {}  # campaign: until when it gets none of its tasks
        self.bars: dict[int, float] = {}  # campaign: its last bar in this trip, in run times

    @property
    def is_failing(self) -> bool:
        """Whether it has been barred, and has not succeeded since with any campaign."""
        return self.won < self.failing_from


class Holding:
    """What one group, or one owner in a group, has of a pool."""

    __slots__ = ("attempts", "expected_bytes", "served")

    def __init__(self) -> None:
        self.attempts = 0  # that hold a slot or wait for one
        self.served = 0  # the latest one's id
        self.expected_bytes = 0  # of their outputs, for a group


class Pool:
    def __init__(self, name: str) -> None:
        self.name = name
        self.workers: dict[str, Worker] = {}
        self.machines: dict[str, dict[Worker, None]] = {}  # the same, by `nearness.machine_of`
        self.slots = 0
        self.last_left = (0.0, "")  # when a worker last left, and its host
        # These two have each worker's connection.
        self.idle: dict[Worker, Peer] = {}  # those with a free slot
        self.spare: dict[Worker, Peer] = {}  # those with none, but with room for a waiting attempt
        self.passed: dict[Worker, None] = {}  # taken out of those two: they fit none of `refused`
        self.refused: set[int] = set()
        self.holdings: defaultdict[Party, Holding] = defaultdict(Holding)


class Worker:
    __slots__ = (
        "deadline", "detour", "extra", "heard_at", "host", "is_reserved", "joined_at", "leaving",
        "left_at", "load", "most", "name", "payloads", "polled_at", "pool", "presence", "release",
        "resources", "runs", "slots", "taken", "top_up_at", "usable",
    )  # fmt: skip

    def __init__(self, hello: WorkerHello, host: Host, pool: Pool, presence: Presence) -> None:
        self.name, self.host, self.pool = hello.worker, host, pool
        self.slots, self.resources, self.release = hello.slots, hello.resources, hello.release
        self.is_reserved = False  # a reservation wants its next free slot
        self.widen(0)
        self.presence = presence
        self.leaving = False
        self.usable = False  # up, not leaving, and its host is not drained
        self.heard_at = self.polled_at = self.left_at = -math.inf
        self.detour = (-math.inf, -math.inf)  # since when it needs a new link, and by when
        self.joined_at, self.deadline = presence.since, math.inf
        self.runs: dict[int, Run] = {}  # by attempt, until each has ended or has a verdict
        self.load = 0  # of those, the ones that hold a slot or wait for one
        self.taken = [0, 0, 0, 0]  # their cores, memory, scratch space and GPUs
        self.payloads: dict[int, int] = {}  # campaign: the revision sent on this connection

    @property
    def peer(self) -> Peer | None:
        return self.presence.peer

    @property
    def last_peer(self) -> Peer:
        return self.presence.last_peer

    def widen(self, extra: int) -> None:
        """Let it hold so many attempts more than usual."""
        waiting, self.extra = max(self.slots // SLOTS_PER_WAITING, 1), extra
        self.most = self.slots + waiting + extra
        # Waiting attempts are topped up once some are used, so that one message carries several.
        self.top_up_at = self.slots + waiting // 2 + extra - extra // 4
        if self.is_reserved:
            self.top_up_at = self.slots - 1

    def on_its_way(self, now: float) -> bool:
        """Whether its link explains why nothing is heard of its attempts."""
        since, until = self.detour
        return now < until and self.heard_at <= since

    def suits(self, queue: TaskQueue, now: float) -> bool:
        """Whether it could take one of the queue's tasks if it had nothing else to do."""
        return not (self.host.barred and queue.id in self.host.barred) and self.fits(queue, now)

    def fits(self, queue: TaskQueue, now: float) -> bool:
        """Whether it has the time and the resources for the queue's tasks."""
        if not self.lasts(queue.times.typical_s or 0, now):
            return False
        return not queue.has_needs or self.has(queue.needs)

    def state_elsewhere(self, queue: TaskQueue, now: float) -> HostState:
        """A success on its host, or a lasting attempt of another queue, shows that it works."""
        if self.host.is_failing:
            return HostState.BAD
        works = self.host.won or any(
            run.queue is not queue and NOT_STARTED < run.started < now - QUICK_FAILURE_S
            for run in self.runs.values()
        )
        return HostState.WORKS if works else HostState.UNKNOWN

    def lasts(self, seconds: float, now: float) -> bool:
        """Whether it should be given a task that takes so long, or somewhat longer."""
        return seconds <= self.longest_task_s(now)

    def longest_task_s(self, now: float) -> float:
        left_s = self.deadline - now
        is_fresh = left_s >= FRESH_FRACTION * (self.deadline - self.joined_at)
        return left_s if is_fresh else left_s / DEADLINE_MARGIN

    def fitting(self, needs: Resources) -> int:
        """How many such tasks it can run at once."""
        if needs.gpus > self.resources.gpus:
            return 0
        pairs = zip(_amounts(needs), _amounts(self.resources), strict=True)
        return min([self.slots, *[limit // need for need, limit in pairs if need and limit]])

    @property
    def fullness(self) -> float:
        """The largest part of any of its resources that its attempts have declared."""
        pairs = zip(self.taken, _amounts(self.resources), strict=True)
        return max([used / limit for used, limit in pairs if limit], default=0)

    def has(self, needs: Resources, taken: Sequence[int] = (0, 0, 0, 0)) -> bool:
        return needs.gpus <= self.resources.gpus and all(
            not limit or need + used <= limit
            for need, used, limit in zip(
                _amounts(needs), taken, _amounts(self.resources), strict=True
            )
        )

    def free_in_s(self, needs: Resources, now: float) -> float:
        """About how long it is until it has room for such a task. An attempt is expected to take
        the typical time, or else as long again as it has overrun that.

        One that fills the gap is left out until it has run for as long as the worker had been
        kept before it. Otherwise each slow one would open a gap for the next, without end.
        """

        def left_s(run: Run) -> float:
            age_s = 0 if run.started == NOT_STARTED else now - run.started
            if run.kept_since < math.inf and age_s <= max(run.started - run.kept_since, 0):
                return 0
            return abs((run.queue.times.typical_s or 0) - age_s)

        taken = self.taken
        holders = [(left_s(run), run.needs) for run in self.runs.values() if run.in_slot]
        for seconds, its in sorted(holders, key=lambda holder: holder[0]):
            freed = _amounts(its or Resources())
            taken = [used - amount for used, amount in zip(taken, freed, strict=True)]
            if self.has(needs, taken):
                return seconds
        return 0

    def fill_gap(self, attempts: list[int], now: float) -> None:
        """These were given while it is kept for a more urgent task."""
        since = min([now, *[run.kept_since for run in self.runs.values() if run.in_slot]])
        for attempt in attempts:
            self.runs[attempt].kept_since = since

    def take(self, attempt: int, queue: TaskQueue, entries: Sequence[Entry]) -> None:
        """Enter an attempt of each task in the books, with ids that rise from `attempt`."""
        if not entries:
            return
        holdings, own, runs = self.pool.holdings, self.runs, queue.runs
        group, owner = holdings[queue.parties[0]], holdings[queue.parties[1]]
        serial, suspect = queue.assigned, queue.suspect_at
        output_bytes = queue.output_bytes
        for _, task, size in entries:
            run = own[attempt] = Run(
                attempt, queue, task, size, self, serial, group, owner, output_bytes
            )
            runs[task] = (*runs[task], run) if task in runs else (run,)
            if not suspect[task]:
                serial += 1
            attempt += 1
            if queue.has_needs:
                is_grown = task in queue.campaign.facts.shortfalls
                run.needs = queue.grown(task)[0] if is_grown else queue.needs
                self.count(run.needs, 1)
        queue.assigned, count = serial, len(entries)
        self.load += count
        queue.load += count
        for limit in queue.limits:
            queue.limits[limit] -= count
        group.attempts += count
        owner.attempts += count
        group.served = owner.served = attempt - 1
        group.expected_bytes += count * output_bytes

    def count(self, needs: Resources, sign: int) -> None:
        self.taken = [
            used + sign * need for used, need in zip(self.taken, _amounts(needs), strict=True)
        ]


class Run(msgspec.Struct, eq=False):
    attempt: int
    queue: TaskQueue
    task: int
    input_bytes: int
    worker: Worker
    serial: int  # how many of the queue's attempts came before it
    group: Holding  # these two are the queue's, as they were when it was assigned
    owner: Holding
    output_bytes: int  # as expected
    started: float = NOT_STARTED
    in_slot: bool = True
    is_placed: bool = False  # its host was chosen, so it is not moved
    needs: Resources | None = None  # as they were when it was assigned
    kept_since: float = math.inf  # if it fills a gap: since when its worker has been kept
    short_of_room_since: float = math.inf  # if its output waits for room
    replaceable_since: float = -math.inf  # by another worker, if for a time none could store


def _amounts(resources: Resources) -> tuple[int, int, int, int]:
    return resources.cores, resources.memory_bytes, resources.scratch_bytes, resources.gpus
