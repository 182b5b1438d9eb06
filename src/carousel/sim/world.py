"""Play a scenario against the real core, in virtual time.

The nodes keep exact times. The core hears from them once a tick, which acts as the network's
latency and makes the batches that a busy coordinator sees too.
"""

import gc
import math
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Literal, Protocol, cast

import msgspec
import numpy as np

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import FileBatch, TaskBatch
from carousel.core.catalog.state import Catalog
from carousel.core.context import Context, Scheduling
from carousel.core.engine import Engine
from carousel.core.interface import Job, Peer
from carousel.core.outbox import Answer, Outbox
from carousel.core.scheduler import Scheduler
from carousel.core.status import site_status
from carousel.errors import CarouselError
from carousel.inputs import inventory
from carousel.protocol.base import Message
from carousel.protocol.commands import CampaignSpec, ChangeTasks
from carousel.protocol.status import Sample, Status
from carousel.sim.clock import Clock
from carousel.sim.nodes import Nodes
from carousel.sim.recorder import DriveTime, Mount, Recorder, Tally
from carousel.sim.scenario import Scenario, spec_of
from carousel.sim.trace import TraceWriter
from carousel.sim.workers import Script

DAY_S = 86_400
MAX_TICK_S = 60  # a fifth of the five minutes that a release may take
MIN_TICK_S = 0.001
TICKS_PER_TASK = 50
STORAGE_NODES = 3
MIN_FILES_PER_SHARE = 30  # with fewer, the buffer is left in one piece, as the scenario has it
MAX_ROUNDS_AT_ONCE = 50
MAX_SAMPLES = 1_000
MAX_BACKLOG_BYTES = 32_000_000  # that wait to be written to the trace
MIN_PATIENCE_S = 7 * DAY_S  # without a commit or a read, before a run is called stuck
MAX_OWNER_RETRIES = 10  # of one held task
MAX_TRIES = (1 + MAX_OWNER_RETRIES) * (1 + CampaignSpec(name="any", command=["any"]).retries)
GC_THRESHOLD = 100_000  # objects
CHORES_EVERY = 16  # steps


class Policy(Scheduling, Protocol):
    """The real scheduler, or a baseline, which has no status."""

    def sample(self) -> Sample: ...


class Ending(msgspec.Struct):
    name: str
    tasks: int
    committed: int
    end_s: float | None  # of its last commit, if it finished
    problem: str = ""  # why it was refused, or what holds it up


class Summary(msgspec.Struct):
    outcome: Literal["finished", "refused", "stuck"]
    end_s: float  # of the last commit
    tick_s: float
    cap_bytes: int
    campaigns: list[Ending]
    retried_by_owner: int  # times that a held task was given new retries
    totals: Tally
    drive_time: DriveTime


@dataclass(frozen=True, slots=True)
class Simulation:
    summary: Summary
    samples: list[Sample]
    mounts: list[Mount]


def feed(engine: Engine[Policy], now: float, messages: list[tuple[Peer, Message | None]]) -> None:
    engine.receive_all(now, [(peer, m if m is None else [m]) for peer, m in messages])


def simulate(
    scenario: Scenario,
    policy: Callable[[Context], Policy],
    trace: Path | None = None,
    seed: int = 0,
    tick_s: float | None = None,
    storage_nodes: int | None = None,
) -> Simulation:
    files, plays = _load(scenario)
    if storage_nodes is None:
        coarse = files.size.max() * MIN_FILES_PER_SHARE * STORAGE_NODES > scenario.cap_bytes
        storage_nodes = 1 if coarse else STORAGE_NODES
    with (
        TraceWriter(trace) if trace else nullcontext() as writer,
        ThreadPoolExecutor(1) as scribe,
        _seldom_collecting(),
    ):
        recorder = Recorder(scenario, files, [script for script, _ in plays], writer, scribe)
        shares = [scenario.cap_bytes // storage_nodes] * storage_nodes
        nodes = Nodes(scenario, files, recorder, shares, keeps_outputs=False)
        for node in nodes.storage.values():
            node.hold_mirrors()
        engine = Engine(Catalog(), nodes.settings(seed), 1, 0.0, policy)
        engine.add_files(0.0, 0, ("inventory", files))
        for group in scenario.groups:
            engine.context.record(r.GroupSet(0.0, group.name, group.share))
        if scenario.yield_after_s is not None:
            engine.context.record(r.YieldAfter(0.0, scenario.yield_after_s))
        if scenario.keep_for == "started":
            engine.context.record(r.KeptFor(0.0, started_only=True))
        world = _World(nodes, engine, recorder, plays, tick_s or _tick_s(scenario, plays))
        return world.run()


@contextmanager
def _seldom_collecting() -> Iterator[None]:
    """A run makes millions of short-lived objects and hardly a cycle."""
    before = gc.get_threshold()
    gc.set_threshold(GC_THRESHOLD)
    try:
        yield
    finally:
        gc.set_threshold(*before)


def _load(scenario: Scenario) -> tuple[FileBatch, list[tuple[Script, TaskBatch]]]:
    table = inventory.read_with_places(scenario.inventory_path)
    files, table = FileBatch(table), table.select(["file"])
    plays = []
    for number, (campaign, work) in enumerate(
        zip(scenario.campaigns, scenario.works(table), strict=True)
    ):
        plays.append((Script(number, campaign.name, work, scenario.events), TaskBatch(work.tasks)))
    return files, plays


def _tick_s(scenario: Scenario, plays: list[tuple[Script, TaskBatch]]) -> float:
    """Small beside a task's run, and beside the time in which the drives fill the buffer."""
    task_s = min(script.mean_s for script, _ in plays)
    fill_s = scenario.cap_bytes / scenario.bytes_per_s
    return max(MIN_TICK_S, min(MAX_TICK_S, min(task_s, fill_s) / TICKS_PER_TASK))


class _World:
    def __init__(
        self,
        nodes: Nodes,
        engine: Engine[Policy],
        recorder: Recorder,
        plays: list[tuple[Script, TaskBatch]],
        tick_s: float,
    ) -> None:
        self._nodes, self._engine, self._recorder, self._tick_s = nodes, engine, recorder, tick_s
        self._scenario, self._catalog, self._plays = nodes.scenario, engine.context.catalog, plays
        self._wake_s = self._progress_s = self._last_commit_s = 0.0
        self._reads = self._useful_tries = 0
        self._refusals: dict[str, str] = {}
        self._unanswered: dict[int, str] = {}  # submissions, by request
        self._samples: list[Sample] = []
        self._sample_every_s, self._next_sample_s = tick_s, 0.0
        nodes.farm.scripts = {script.name: script for script, _ in plays}
        self._retries: Counter[tuple[str, int]] = Counter()
        self._clock = Clock()
        self._jobs: list[Job] = []
        self._outbox = Outbox(
            store=self._note,
            send=lambda sends: nodes.deliver(sends, self._clock.now),
            answer=self._answered,
            drop=self._drop,
            run=self._jobs.append,
        )
        self._write_plot()

    def _write_plot(self) -> None:
        """What the scenario does, and when. At one instant, a pool's return precedes its loss."""
        for event in sorted(self._scenario.events, key=lambda event: (event.from_s, event.to_s)):
            if event.kind == "pool_down" and event.pool:
                self._clock.at(event.from_s, partial(self._set_pool, event.pool, False))
                self._clock.at(event.to_s, partial(self._set_pool, event.pool, True))
            self._clock.at(event.to_s, self._dial)  # so that no run is called stuck before then
        for number, campaign in enumerate(self._scenario.campaigns):
            self._clock.at(campaign.start_s, partial(self._submit, number))

    def run(self) -> Simulation:
        nodes, clock, steps = self._nodes, self._clock, 0
        self._dial()
        self._converse()
        while True:
            if clock.next_s <= clock.now:
                clock.run_due()
                self._converse()
                self._progress_s = clock.now
            due_s = clock.now if nodes.wire.sent else min(nodes.next_s, self._wake_s)
            next_s = min(max(due_s, clock.now + self._tick_s), clock.next_s)
            steps += 1
            if next_s == math.inf or (steps % CHORES_EVERY == 0 and self._chores()):
                return self._conclude()
            clock.now = next_s
            self._exchange()

    def _exchange(self) -> None:
        now, nodes, engine = self._clock.now, self._nodes, self._engine
        nodes.advance(now)
        feed(engine, now, nodes.wire.take())
        while True:
            ready = engine.step(now)
            self._wake_s = ready.wake_at
            self._outbox.carry_out_at_once(ready)
            if not self._jobs:
                return
            while self._jobs:
                job = self._jobs.pop(0)
                engine.job_done(now, job, job.work())

    def _converse(self) -> None:
        """Let the nodes and the core talk with no time passing, so that a submission is on time."""
        for _ in range(MAX_ROUNDS_AT_ONCE):
            self._exchange()
            if not self._nodes.wire.sent and self._wake_s > self._clock.now:
                return

    def _note(self, records: list[r.Record]) -> None:
        now = self._clock.now
        for record in records:
            if isinstance(record, r.Committed):
                self._progress_s = self._last_commit_s = now
            elif isinstance(record, r.PhaseChanged):
                name = self._catalog.campaigns[record.campaign].name
                self._recorder.activity(name, record.phase == r.Phase.ACTIVE, now)
            elif isinstance(record, r.TasksChanged) and record.state == r.TaskState.HELD:
                self._plan_retry(self._catalog.campaigns[record.campaign].name, record.tasks)

    def _answered(self, request: int, answer: Answer) -> None:
        name = self._unanswered.pop(request, "")
        if name and isinstance(answer, CarouselError):
            self._refusals[name] = str(answer)

    def _drop(self, peer: Peer) -> None:
        if node := self._nodes.wire.nodes.get(peer):
            node.disconnect()
            node.connect(self._clock.now)

    def _plan_retry(self, name: str, held: bytes) -> None:
        """The owner retries held tasks a few times, once any bad release is over."""
        tasks = r.unpack(held).tolist()
        tasks = [task for task in tasks if self._retries[name, task] < MAX_OWNER_RETRIES]
        self._retries.update((name, task) for task in tasks)
        broken = self._nodes.farm.scripts[name].broken
        at_s = max(
            [self._clock.now, *(to_s for from_s, to_s in broken if from_s <= self._clock.now)]
        )
        retry, ids = ChangeTasks(campaign=name, verb="retry"), np.array(tasks, np.int32)
        if tasks:
            self._clock.at(at_s, lambda: self._engine.command(self._clock.now, 0, retry, ids))

    def _dial(self) -> None:
        for node in self._nodes:
            if node.alive and not node.peer:
                node.connect(self._clock.now)

    def _set_pool(self, pool: str, up: bool) -> None:
        self._nodes.set_pool(pool, up, self._clock.now)
        self._dial()

    def _submit(self, number: int) -> None:
        spec = spec_of(self._scenario.campaigns[number])
        self._unanswered[number + 1] = spec.name
        self._engine.submit(self._clock.now, number + 1, spec, spec.name, self._plays[number][1])

    def _chores(self) -> bool:
        """Keep the records, and say whether the run is over."""
        now, recorder, catalog = self._clock.now, self._recorder, self._catalog
        if recorder.backlog_bytes > MAX_BACKLOG_BYTES:
            recorder.flush()
        if len(catalog.campaigns) + len(self._refusals) == len(self._plays):
            quiet = self._nodes.empty and not self._nodes.farm.busy
            if quiet and not any(campaign.unfinished for campaign in catalog.campaigns):
                return True
        if now >= self._next_sample_s:
            self._sample()
        if recorder.reads > self._reads or self._clock.next_s < math.inf:
            self._reads, self._progress_s = recorder.reads, now
        return now - self._progress_s > MIN_PATIENCE_S and self._hopeless()

    def _observe(self, at_s: float) -> Sample:
        """The scheduler's own view, with the bytes that are really on the disks."""
        on_disk = sum(node.used_bytes for node in self._nodes.storage.values())
        return msgspec.structs.replace(
            self._engine.scheduler.sample(), at=at_s, buffer_bytes=on_disk
        )

    def _sample(self) -> None:
        self._samples.append(self._observe(self._clock.now))
        if len(self._samples) >= MAX_SAMPLES:
            del self._samples[1::2]
            self._sample_every_s = 2 * self._clock.now / MAX_SAMPLES
        self._next_sample_s = self._clock.now + self._sample_every_s

    def _hopeless(self) -> bool:
        """Say whether no attempt, under way or since the last look, leads towards a success."""
        runs = (run for worker in self._nodes.workers for run in worker.running.values())
        if any(run.script.fails[run.attempt.task] < MAX_TRIES for run in runs):
            return False
        before, self._useful_tries = self._useful_tries, 0
        for script, _ in self._plays:
            fails = np.asarray(script.fails, np.int64)
            self._useful_tries += int(np.minimum(script.starts, fails)[fails < MAX_TRIES].sum())
        if self._useful_tries > before:
            self._progress_s = self._clock.now
        return self._useful_tries == before

    def _conclude(self) -> Simulation:
        scheduler, recorder = self._engine.scheduler, self._recorder
        recorder.close()
        status = (
            site_status(cast(Engine[Scheduler], self._engine))
            if isinstance(scheduler, Scheduler)
            else None
        )
        endings = [self._ending(script, status) for script, _ in self._plays]
        stuck = any(campaign.unfinished for campaign in self._catalog.campaigns)
        last = self._observe(self._last_commit_s)
        summary = Summary(
            "stuck" if stuck or self._unanswered else "refused" if self._refusals else "finished",
            self._last_commit_s,
            self._tick_s,
            self._scenario.cap_bytes,
            endings,
            self._retries.total(),
            recorder.tally,
            recorder.drive_time(self._last_commit_s),
        )
        samples = [sample for sample in self._samples if sample.at < last.at] + [last]
        return Simulation(summary, samples, recorder.mounts)

    def _ending(self, script: Script, status: Status | None) -> Ending:
        name, tasks = script.name, len(script.seconds)
        if name not in self._catalog.campaign_ids:
            return Ending(name, tasks, 0, None, self._refusals.get(name, "it got no answer"))
        facts = self._catalog.campaign(name).facts
        ending = Ending(name, tasks, facts.counts[r.TaskState.COMMITTED], facts.finished_at)
        if ending.committed < tasks:
            reasons = {c.name: c.why.message for c in status.campaigns} if status else {}
            ending.problem = reasons.get(name, "nothing more can be staged or run")
        return ending
