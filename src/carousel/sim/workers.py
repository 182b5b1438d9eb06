"""Workers in virtual time. Only they know how long a task runs, and whether it fails."""

from array import array
from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Sequence
from typing import Literal

import msgspec

from carousel.locality import prefetch
from carousel.protocol.base import Message
from carousel.protocol.storage import Directory, OutputKey
from carousel.protocol.worker import (
    Assign,
    Attempt,
    Cancel,
    Ended,
    Held,
    Input,
    OutputFile,
    OutputPart,
    Payload,
    Report,
    Resources,
    Result,
    Verdicts,
    WorkerHello,
)
from carousel.sim.calendar import Calendar
from carousel.sim.scenario import Event, Work
from carousel.sim.storage import StorageNode
from carousel.sim.wire import Fate, Node, Wire

OUTPUT_COPIES = 2
_OUTPUT = [OutputFile("output", 1)]
_SHA256 = bytes(32)
_NONE: list[Input] = []


class Script:
    """What the stand-in payload does for one campaign, and what it has done so far."""

    def __init__(self, number: int, name: str, work: Work, events: list[Event]) -> None:
        self.number, self.name = number, name  # as in the scenario
        self.names = work.tasks["task"]
        self.mean_s = float(work.seconds.mean())
        # Views, because they give up one number three times as fast as an array does.
        self.seconds: Sequence[float] = work.seconds.data
        self.straggle: Sequence[float] = work.straggle.data
        self.fails: Sequence[int] = work.fails.data
        self.broken = [(e.from_s, e.to_s) for e in events if e.campaign == name]
        self.files: Callable[[int], list[OutputFile]] | None = None  # of an attempt; else one byte
        self.starts = array("i", bytes(4 * len(work.seconds)))


class Run(msgspec.Struct, eq=False):
    """An attempt that has taken a slot."""

    attempt: Attempt
    worker: "Worker"
    script: Script
    start_s: float
    end_s: float
    failing: bool


class WorkerObserver:
    """Is told what the workers really do. This one keeps nothing."""

    def started(self, run: Run) -> None:
        """An attempt has taken a slot."""

    def settled(self, run: Run, fate: Fate, now: float) -> None:
        """An attempt is over, and its worker knows what came of it."""


def _expect(runs: list[Run]) -> None:
    prefetch.objects(runs)
    prefetch.objects(attempts := [run.attempt for run in runs])
    prefetch.entries([run.worker.running for run in runs], [a.attempt for a in attempts])


class Farm:
    """One agenda for all workers, so that the first of two rival results is heard first."""

    def __init__(self, storage: Mapping[str, StorageNode], events: list[Event]) -> None:
        self.storage, self.events = storage, events
        self.scripts: dict[str, Script] = {}
        self.agenda: Calendar[Run] = Calendar(_expect)
        self.unstored: list[Run] = []  # finished, and waiting for two storage nodes
        self.lives = 0

    @property
    def next_s(self) -> float:
        return self.agenda.next_s

    @property
    def busy(self) -> bool:
        return any(run.worker.running.get(attempt) is run for _, attempt, run in self.agenda)

    def advance(self, now: float) -> None:
        if self.unstored:
            runs, self.unstored = self.unstored, []
            for run in runs:
                run.worker.offer_again(run.attempt.attempt)
        for run in self.agenda.due(now):
            run.worker.finish(run)


class Worker(Node):
    def __init__(
        self, wire: Wire, observer: WorkerObserver, farm: Farm, pool: str, host: str, slots: int
    ) -> None:
        super().__init__(wire)
        self._observer = observer
        self.pool, self.host, self.slots, self._farm = pool, host, slots, farm
        self._slowdowns = [
            (e.from_s, e.to_s, e.factor) for e in farm.events if e.factor and e.pool == pool
        ]
        self.faulty = False  # a machine on which every task fails
        self.running: dict[int, Run] = {}
        self.waiting: deque[Attempt] = deque()
        self.finished: dict[int, tuple[Run, Result]] = {}  # with no verdict yet
        self._scripts: dict[int, Script] = {}
        self._domains: dict[str, str] = {}  # by storage node
        self._targets: list[StorageNode] = []
        self.restart(0)

    def restart(self, now: float) -> None:
        self._farm.lives += 1
        self.alive, self.name = True, f"{self.host}.{self._farm.lives}"

    def kill(self, now: float) -> None:
        self.disconnect()
        self.alive = False
        for run in self.running.values():
            run.end_s = now
            self._observer.settled(run, "lost", now)
        for run, _ in self.finished.values():
            self._observer.settled(run, "lost", now)
        self.running, self.finished, self.waiting = {}, {}, deque()

    def leave(self, now: float) -> None:
        """As a pilot does when its batch system ends it: hand everything back, and go."""
        attempts = [*(run.attempt for run in self.running.values()), *self.waiting]
        self.send(Report(ended=[_ended(a, 0, "returned") for a in attempts], draining=True))
        self.kill(now)

    def greet(self, now: float) -> None:
        runs = [*self.running.values(), *(run for run, _ in self.finished.values())]
        ages = [(run.attempt, min(now, run.end_s) - run.start_s) for run in runs]
        ages += [(attempt, -1.0) for attempt in self.waiting]
        held = [Held(a.attempt, a.campaign, a.task, a.revision, age_s) for a, age_s in ages]
        place = (self.host, self.pool, self.slots, Resources())
        self.send(WorkerHello(self.name, *place, held, connection=self.peer))
        self.send(Report(results=[r for _, r in self.finished.values() if r.receipts]))

    def receive(self, message: Message, now: float) -> None:
        if type(message) is Assign:  # a failed `isinstance` of a struct costs as much as two calls
            if len(message.attempts) >= prefetch.LEAST_BATCH:
                self._prefetch(message.attempts)
            self.waiting.extend(message.attempts)
            self._fill(now)
            if not message.attempts:
                self.send(Report())
        elif type(message) is Verdicts:
            self._hear(message, now)
        elif isinstance(message, Cancel):
            self._cancel(message, now)
        elif isinstance(message, Payload):
            self._scripts[message.campaign] = self._farm.scripts[message.name]
        elif isinstance(message, Directory):
            self._targets = [self._farm.storage[n.name] for n in message.nodes if n.accepting]
            self._domains = {node.name: node.domain for node in message.nodes}

    def _prefetch(self, attempts: list[Attempt]) -> None:
        tasks: defaultdict[int, list[int]] = defaultdict(list)  # by campaign
        for attempt in attempts:
            tasks[attempt.campaign].append(attempt.task)
        for campaign, its in tasks.items():
            script = self._scripts[campaign]
            prefetch.rows(its, script.starts, script.seconds, script.straggle, script.fails)
        storage, inputs = self._farm.storage, [attempt.inputs[0] for attempt in attempts]
        prefetch.entries([storage[each.node].staged for each in inputs], [i.copy for i in inputs])

    def finish(self, run: Run) -> None:
        attempt = run.attempt
        if self.running.get(attempt.attempt) is not run:
            return
        del self.running[attempt.attempt]
        if run.failing:
            self._observer.settled(run, "failed", run.end_s)
            self._news().ended.append(_ended(attempt, run.end_s - run.start_s, "failed", "exit 1"))
        else:
            if run.script.starts[attempt.task] > 1:  # it must not overtake a twin that ended first
                self._wire.open_reports.pop(self.peer, None)
            if result := self._store(run):
                self._news().results.append(result)
        if self.waiting:
            self._fill(run.end_s)

    def offer_again(self, attempt: int) -> None:
        if attempt in self.finished and (result := self._store(self.finished[attempt][0])):
            self.send(Report(results=[result]))

    def _store(self, run: Run) -> Result | None:
        """Put the run's output on two nodes. If there are not two now, try again later."""
        a, nodes = run.attempt, self._targets
        number = a.attempt
        for node in nodes:
            if not node.reachable:
                nodes = [node for node in nodes if node.reachable]
                break
        if pair := self._pair(nodes, number):
            first, second = pair
            receipts = [first.receipt, second.receipt]
            if first.keeps_outputs:
                key = OutputKey(a.campaign, a.task, number)
                first.outputs[number] = second.outputs[number] = key
        else:
            receipts = []
            self._farm.unstored.append(run)
        seconds = run.end_s - run.start_s
        result = Result(
            number, a.campaign, a.task, a.revision, seconds, 1, _SHA256, _OUTPUT, receipts
        )
        if pair and first.keeps_outputs:
            result.cpu_ms = result.peak_kib = measure_of(number)
        if run.script.files:
            result.files = run.script.files(number)
            result.size = sum(file.size for file in result.files)
        self.finished[number] = run, result
        return result if receipts else None

    def _pair(self, nodes: list[StorageNode], turn: int) -> tuple[StorageNode, StorageNode] | None:
        """Return the node whose turn it is, and the next one in another failure domain."""
        for step in range(1, len(nodes)):
            first, second = nodes[turn % len(nodes)], nodes[(turn + step) % len(nodes)]
            if self._domains[first.name] != self._domains[second.name]:
                return first, second
        return None

    def _fill(self, now: float) -> None:
        """Start waiting attempts in the free slots."""
        storage, waiting, running = self._farm.storage, self.waiting, self.running
        report = None
        while waiting and len(running) < self.slots:
            attempt, report = waiting.popleft(), report or self._news()
            for wanted in attempt.inputs:
                node = storage[wanted.node]
                staged = wanted.copy in node.staged and node.reachable
                staged = staged or any(storage[name].serves(it) for name, it in wanted.mirrors)
                if not (staged or (wanted.part and self._can_read(wanted.part))):
                    cause = "an input could not be fetched"
                    report.ended.append(_ended(attempt, 0, "input", cause))
                    break
            else:
                self._start(attempt, now)
                report.started.append(attempt.attempt)

    def _can_read(self, part: OutputPart) -> bool:
        nodes = [self._farm.storage[name] for name in part.nodes]
        return any(node.reachable and part.attempt in node.outputs for node in nodes)

    def _start(self, a: Attempt, now: float) -> None:
        script, number, task = self._scripts[a.campaign], a.attempt, a.task
        earlier = script.starts[task]
        script.starts[task] = earlier + 1
        seconds = script.seconds[task] if earlier else script.seconds[task] * script.straggle[task]
        failing = earlier < script.fails[task] or self.faulty
        if self._slowdowns or script.broken:
            for from_s, to_s, factor in self._slowdowns:
                if from_s <= now < to_s:
                    seconds *= factor
            for from_s, to_s in script.broken:
                failing |= from_s <= now < to_s
        run = self.running[number] = Run(a, self, script, now, now + seconds, failing)
        self._farm.agenda.add(run.end_s, number, run)
        self._observer.started(run)
        # Its inputs are cheap to free now, and would be out of the cache at its end.
        run.attempt = Attempt(number, a.campaign, task, a.revision, a.number, _NONE)

    def _news(self) -> Report:
        """The report that is to go next."""
        report = self._wire.open_reports.get(self.peer)
        if report is None:
            report = self._wire.open_reports[self.peer] = Report()
            self.send(report)
        return report

    def _hear(self, verdicts: Verdicts, now: float) -> None:
        for attempt in verdicts.accepted:
            if found := self.finished.pop(attempt, None):
                self._observer.settled(found[0], "committed", now)
        if verdicts.refused or verdicts.stale:
            for attempt in verdicts.refused:
                if found := self.finished.pop(attempt, None):
                    self._observer.settled(found[0], "duplicate", now)
            for attempt in verdicts.stale:
                self.offer_again(attempt)

    def _cancel(self, order: Cancel, now: float) -> None:
        unwanted = set(order.attempts)
        ended = [_ended(a, 0, "cancelled") for a in self.waiting if a.attempt in unwanted]
        self.waiting = deque(a for a in self.waiting if a.attempt not in unwanted)
        for number in [] if order.only_waiting else order.attempts:
            if run := self.running.pop(number, None):
                run.end_s = now
                self._observer.settled(run, "duplicate", now)
                ended.append(_ended(run.attempt, now - run.start_s, "cancelled"))
        if ended:
            self._news().ended += ended
        self._fill(now)


def measure_of(attempt: int) -> int:
    """Make up an attempt's CPU time and peak memory, so that their sums can be checked."""
    return attempt % 977 + 1


def _ended(
    a: Attempt,
    seconds: float,
    outcome: Literal["failed", "cancelled", "input", "returned"],
    cause: str = "",
) -> Ended:
    return Ended(a.attempt, a.campaign, a.task, a.revision, seconds, outcome, cause)
