"""What sites do today, as schedulers for the same engine. They are for `simulate` only.

Each campaign walks its own list in the user's order. The library is as good as a real one: it
sorts its queue by cartridge, mounts the one with the oldest request or with the most bytes
requested, and reads in position order.
"""

from collections import Counter, defaultdict, deque
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass, field
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.state import Unclaimed
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.presence import Presence, State
from carousel.errors import CarouselError
from carousel.protocol.base import NO_CHECKSUM, Message
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.status import Sample
from carousel.protocol.storage import Delete, Staged
from carousel.protocol.tape import Read, Recall, TapeHello, TapeReport
from carousel.protocol.worker import (
    Assign,
    Attempt,
    Input,
    Payload,
    Report,
    Resources,
    Result,
    WorkerHello,
)


@dataclass(slots=True, eq=False)
class _Window:
    """The tasks of a campaign that have asked for their inputs, and not yet committed."""

    campaign: Campaign
    next_task: int = 0
    input_bytes: int = 0
    missing: dict[int, int] = field(default_factory=dict)  # inputs, by task
    ready: deque[int] = field(default_factory=deque)


@dataclass(slots=True)
class _Copy:
    read: Read
    node: int
    users: int = 0
    waiters: list[tuple[_Window, int]] | None = field(default_factory=list)  # None once staged


@dataclass(slots=True)
class _Worker:
    hello: WorkerHello
    attempts: dict[int, tuple[_Window, int]] = field(default_factory=dict)
    campaigns: set[int] = field(default_factory=set)  # whose payload it has


class Baseline:
    """`reach` is how far a campaign asks ahead: as many tasks as it has `slots` for, which is
    recall on demand; an equal part of the `buffer`, which is a sliding window; or a part in
    `proportion` to its size, which keeps campaigns that list their files alike in step.

    Without `keeps_claims` a file goes as soon as no task in a window reads it. That breaks
    promise 1, and the file is read again for the next campaign that comes to it.
    """

    def __init__(
        self,
        context: Context,
        reach: Literal["slots", "buffer", "proportion"],
        keeps_claims: bool,
        first: Literal["oldest", "fullest"] = "oldest",
    ) -> None:
        self._fullest_first = first == "fullest"
        self._context, self._reach, self._keeps_claims = context, reach, keeps_claims
        self._windows: list[_Window] = []
        self._copies: dict[int, _Copy] = {}  # by file
        self._used: defaultdict[int, int] = defaultdict(int)  # bytes, by node
        self._requests: dict[int, list[Read]] = {}  # by cartridge, oldest first
        self._requested_bytes: Counter[int] = Counter()  # by cartridge
        self._ordered: dict[int, Read] = {}  # by copy
        self._visits: dict[int, int] = {}  # the cartridge of each
        self._workers: dict[Peer, _Worker] = {}
        self._hungry: dict[Peer, _Worker] = {}
        self._slots: defaultdict[str, int] = defaultdict(int)
        self._tape: Peer = 0
        self._drives = self._mounts = self._read_bytes = 0

    def receive(self, peer: Peer, message: Message) -> None:
        if isinstance(message, Report):
            self._report(peer, message)
        elif isinstance(message, Staged):
            for copy in message.copies:
                self._staged(self._copies[copy.file])
        elif isinstance(message, TapeReport):
            self._mounts += len(message.mounted)
            for failure in message.failed:
                self._request(self._ordered.pop(failure.copy))
            for visit in message.ended:
                del self._visits[visit]
        elif isinstance(message, TapeHello):
            self._tape, self._drives = peer, len(message.drives)
        elif isinstance(message, WorkerHello):
            self._workers[peer] = self._hungry[peer] = _Worker(message)
            self._slots[message.pool] += message.slots

    def moved(self, presence: Presence, before: State) -> None:
        """The baselines run with no faults."""

    def gone(self, peer: Peer) -> None:
        if worker := self._workers.pop(peer, None):
            self._hungry.pop(peer, None)
            self._slots[worker.hello.pool] -= worker.hello.slots
            for window, task in worker.attempts.values():
                window.ready.appendleft(task)

    def applied(self, record: r.Record, unclaimed: Unclaimed) -> None:
        if isinstance(record, r.Declared):
            self._windows.append(_Window(self._context.catalog.campaigns[-1]))
        elif isinstance(record, r.Committed):
            for result in record.results:
                self._committed(self._windows[result.campaign], result.task)

    def advance(self) -> None:
        for window in self._windows:
            if window.campaign.facts.phase == r.Phase.QUEUED:
                self._context.set_phase(window.campaign.id, r.Phase.ACTIVE)
        live = [w for w in self._windows if w.campaign.may_run and w.campaign.unfinished]
        self._slide(live)
        self._mount()
        self._dispatch(live)

    def expect(self, reports: list[tuple[Peer, Report]]) -> None:
        pass

    def dismissed(self, results: list[Result]) -> None:
        """No attempt is ever duplicated, so none is refused."""

    def review(
        self, spec: CampaignSpec, tasks: TaskBatch, then: Callable[[CarouselError | None], None]
    ) -> None:
        then(None)

    def review_buffer_limit(self, buffer_bytes: int, node_bytes: int | None = None) -> None:
        """Nothing is checked in advance."""

    def spare_outputs(self, root: Campaign, until: float) -> None:
        pass

    def steps_halted(self, root: Campaign) -> AbstractContextManager[None]:
        return nullcontext()

    def yet_to_form(self, step: Campaign, keys: NDArray[np.int32]) -> NDArray[np.bool_]:
        return np.zeros(len(keys), np.bool_)

    def steps_behind(self) -> list[Campaign]:
        return []

    def has_queued_tasks(self, campaign: int) -> bool:
        return False

    def quota_left(self, campaign: Campaign) -> float:
        return float("inf")

    def is_being_weighed(self, campaign: int) -> bool:
        return False

    def crowded_out(self, campaign: int) -> bool:
        return False

    def deleting_for(self, campaign: int) -> range:
        return range(len(self._context.nodes))

    def retry(self, campaign: Campaign, tasks: NDArray[np.int32], then: Callable[[], None]) -> None:
        self._context.set_tasks(campaign.id, tasks, r.TaskState.OPEN, "by the owner")
        then()

    def staged(self, files: NDArray[np.int32]) -> NDArray[np.int32]:
        return files[np.isin(files, list(self._copies))]

    def sample(self) -> Sample:
        return Sample(
            at=self._context.now,
            read_bytes=self._read_bytes,
            mounts=self._mounts,
            drives_busy=len(self._visits),
            slots=sum(self._slots.values()),
            slots_busy=sum(len(worker.attempts) for worker in self._workers.values()),
            buffer_bytes=sum(self._used.values()),
            buffer_by_campaign={w.campaign.name: w.input_bytes for w in self._windows},
            committed={
                w.campaign.name: w.campaign.facts.counts[r.TaskState.COMMITTED]
                for w in self._windows
            },
        )

    def _slide(self, live: list[_Window]) -> None:
        """Campaigns take turns, so that each gets its part of whatever space has come free."""
        turns = deque(live)
        while turns:
            window = turns.popleft()
            if self._has_reach(window, live) and self._admit(window):
                turns.append(window)

    def _has_reach(self, window: _Window, live: list[_Window]) -> bool:
        if window.next_task == window.campaign.tasks.count:
            return False
        if self._reach == "buffer":
            return window.input_bytes * len(live) < self._context.settings.cap_bytes
        if self._reach == "proportion":
            part = window.campaign.facts.input_bytes / sum(
                w.campaign.facts.input_bytes for w in live
            )
            return window.input_bytes < part * self._context.settings.cap_bytes
        share = sum(
            self._slots[pool] / sum(pool in self._pools(other) for other in live)
            for pool in self._pools(window)
        )
        return len(window.missing) < share

    def _pools(self, window: _Window) -> tuple[str, ...] | list[str]:
        return window.campaign.spec.pools or self._context.settings.pools

    def _admit(self, window: _Window) -> bool:
        """Ask for the next task's inputs, if all of them find room."""
        context, task = self._context, window.next_task
        size, inputs = context.catalog.files.size.data, window.campaign.inputs(task)
        free = [node.usable_bytes - self._used[node.facts.id] for node in context.nodes]
        places = {}
        for file in inputs:
            if file not in self._copies:
                node = places[file] = free.index(max(free))
                free[node] -= size[file]
                if free[node] < 0:
                    return False
        for file, node in places.items():
            read = Read(
                context.new_id(), file, size[file], NO_CHECKSUM, context.nodes[node].facts.name
            )
            self._copies[file] = _Copy(read, node)
            self._used[node] += read.size
            self._request(read)
        window.next_task += 1
        window.missing[task] = 0
        for file in inputs:
            copy = self._copies[file]
            copy.users += 1
            window.input_bytes += copy.read.size
            if copy.waiters is not None:
                copy.waiters.append((window, task))
                window.missing[task] += 1
        if not window.missing[task]:
            window.ready.append(task)
        return True

    def _request(self, read: Read) -> None:
        cartridge = self._context.catalog.files.cartridge.data[read.file]
        self._requests.setdefault(cartridge, []).append(read)
        self._requested_bytes[cartridge] += read.size

    def _mount(self) -> None:
        context, files = self._context, self._context.catalog.files
        while len(self._visits) < self._drives:
            busy = set(self._visits.values())
            waiting = (c for c in self._requests if c not in busy)
            if self._fullest_first:
                cartridge = max(waiting, key=self._requested_bytes.__getitem__, default=None)
            else:
                cartridge = next(waiting, None)
            if cartridge is None:
                return
            del self._requested_bytes[cartridge]
            reads = sorted(
                self._requests.pop(cartridge), key=lambda read: files.position[read.file]
            )
            self._ordered.update((read.copy, read) for read in reads)
            visit = context.new_id()
            self._visits[visit] = cartridge
            name = files.cartridge_names[cartridge]
            context.send_eager(self._tape, Recall(visit, name, reads, last=True, linger_s=0))

    def _staged(self, copy: _Copy) -> None:
        del self._ordered[copy.read.copy]
        self._read_bytes += copy.read.size
        for window, task in copy.waiters or ():
            window.missing[task] -= 1
            if not window.missing[task]:
                window.ready.append(task)
        copy.waiters = None

    def _dispatch(self, live: list[_Window]) -> None:
        if not any(window.ready for window in live):
            return
        for peer, worker in list(self._hungry.items()):
            turns = [w for w in live if w.ready and worker.hello.pool in self._pools(w)]
            attempts = []
            while turns and len(worker.attempts) < worker.hello.slots:
                window = max(turns, key=lambda w: len(w.ready))
                attempts.append(self._attempt(peer, worker, window))
                if not window.ready:
                    turns.remove(window)
            if attempts:
                self._context.send_eager(peer, Assign(attempts))
            if len(worker.attempts) == worker.hello.slots:
                del self._hungry[peer]

    def _attempt(self, peer: Peer, worker: _Worker, window: _Window) -> Attempt:
        campaign, task, number = window.campaign, window.ready.popleft(), self._context.new_id()
        if campaign.id not in worker.campaigns:
            worker.campaigns.add(campaign.id)
            command = campaign.spec.command
            payload = Payload(campaign.id, 1, campaign.name, command, {}, [], None, Resources())
            self._context.send_eager(peer, payload)
        worker.attempts[number] = window, task
        reads = (self._copies[file].read for file in campaign.inputs(task))
        inputs = [Input(read.file, read.copy, read.node, read.size) for read in reads]
        return Attempt(number, campaign.id, task, 1, 0, inputs)

    def _report(self, peer: Peer, report: Report) -> None:
        worker = self._workers[peer]
        for result in report.results:
            del worker.attempts[result.attempt]
        for ended in report.ended:
            window, task = worker.attempts.pop(ended.attempt)
            window.ready.append(task)
        if report.results or report.ended:
            self._hungry[peer] = worker

    def _committed(self, window: _Window, task: int) -> None:
        context = self._context
        del window.missing[task]
        for file in window.campaign.inputs(task):
            copy = self._copies[file]
            copy.users -= 1
            window.input_bytes -= copy.read.size
            if copy.users or (self._keeps_claims and context.catalog.files.claims.data[file]):
                continue
            del self._copies[file]
            self._used[copy.node] -= copy.read.size
            if (peer := context.nodes[copy.node].peer) is not None:
                context.send(peer, Delete([copy.read.copy]))
