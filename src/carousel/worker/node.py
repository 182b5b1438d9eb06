"""One worker: its slots, its queue of waiting attempts, and its results until their verdicts.

Its event log has these rows, where `t` is the wall clock, which nothing else here reads:

    "start", t, attempt, campaign, task             before the leader hears of it
    "end", t, attempt, outcome                      it is over; `result`, `lost` or an Ended's
    "verdict", t, attempt, verdict                  `accepted`, `refused` or `stale`
"""

import asyncio
import logging
import math
import secrets
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec.structs import astuple, replace

from carousel import release
from carousel.common.backoff import Backoff
from carousel.common.eventlog import EventLog
from carousel.common.threads import is_shortage
from carousel.config import Site
from carousel.errors import CarouselError, TooLarge
from carousel.net.link import LeaderLink
from carousel.net.security import Credential
from carousel.protocol import folders, members
from carousel.protocol.base import Message
from carousel.protocol.storage import Directory, OutputKey
from carousel.protocol.worker import (
    AskLog,
    Assign,
    Attempt,
    Cancel,
    Ended,
    Held,
    LogTail,
    Payload,
    Report,
    Resources,
    Result,
    ShortOfRoom,
    Verdicts,
    WorkerHello,
    report_gap_s,
)
from carousel.transfer.client import StorageClient
from carousel.transfer.patience import Patience
from carousel.worker.job import Executor, Job, Output, Rest
from carousel.worker.offers import Offers
from carousel.worker.outcomes import NoResult
from carousel.worker.sharing import Key, worth_sharing

# Past this many results without a verdict, nothing more starts, so that scratch stays bounded.
KEPT_RESULTS_PER_SLOT = 16
KEPT_RESULTS_AT_LEAST = 1_000
SLOTS_PER_AHEAD = 2  # for so many slots, one waiting attempt may fetch its inputs
LEAD_S = 0.2  # it asks for as many more attempts as it has got through in this time
SURPLUS_S = 1.0  # and it hands those back that it would no longer start in this time
SURPLUS = "the worker would not start it soon"
GAP_S_PER_EXTRA, MOST_GAP_S = 1e-4, 0.01  # with those in hand, its reports can be fewer
STALE_PAUSES = Backoff(0.01, 1)

log = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Offer:
    """What a worker brings to its pool."""

    host: str
    pool: str
    slots: int
    resources: Resources = field(default_factory=Resources)
    deadline: float | None = None  # on the monotonic clock
    gpus: tuple[str, ...] = ()  # the devices that `resources` counts


@dataclass(slots=True)
class _Running:
    job: Job
    task: asyncio.Task[Output]


@dataclass(slots=True)
class _Kept:
    job: Job
    seconds: float
    output: Output
    storing: asyncio.Task[None] | None = None  # again, after a stale verdict
    pause_s: float = 0.0


class Worker:
    """An attempt is waiting, then running, then either ended or kept until its verdict.

    Several workers of one process may share `storage`, which they leave open. A job that
    `overlaps` may begin before it has a slot, and give that up before it has stored its output.
    """

    def __init__(
        self,
        site: Site,
        offer: Offer,
        runner: Executor,
        storage: StorageClient,
        events: EventLog,
        overlaps: Callable[[Job], bool] = lambda _: False,
        role: Credential = "worker",
    ) -> None:
        self.offer = offer
        self.draining = False
        self.changed = asyncio.Event()  # set when `idle` or `draining` may have changed
        self._was_idle = True
        self._runner, self._storage, self._events = runner, storage, events
        self._id = f"{offer.host}-{secrets.token_hex(6)}"
        self._is_new = True
        self._link = LeaderLink(site, role, self._hello, self._receive)
        self._payloads: dict[tuple[int, int], Payload] = {}
        self._waiting: OrderedDict[int, Job] = OrderedDict()
        self._running: dict[int, _Running] = {}  # all that have begun
        self._ahead: OrderedDict[int, Job] = OrderedDict()  # those of them that await a slot
        self._in_slots: set[int] = set()
        self._leads: dict[int, Job] = {}  # by follower: the lead of its batch
        self._resuming: set[int] = set()  # followers whose own task has yet to take a step
        self._readers: dict[Key | None, dict[int, Job]] = {}  # waiting or running, by first input
        self._unmatched: set[Key | None] = set()  # of those: one has come or begun just now
        self._overlaps, self._input_bytes = overlaps, 0
        self._most_kept = max(KEPT_RESULTS_AT_LEAST, KEPT_RESULTS_PER_SLOT * offer.slots)
        self._freed_at: deque[float] = deque(maxlen=self._most_kept)
        self._most_extra = 0  # that it has asked for since its tasks were last slow
        self._kept: dict[int, _Kept] = {}
        self._offers = Offers()
        self._patience = Patience()
        self._silent: set[str] = set()  # storage nodes
        self._untold: list[Ended] = []  # ended while there was no leader
        self._told_short_of_room: dict[int, int | None] = {}  # by attempt: the last word on it
        self._used = (0, 0, 0)  # as in Resources
        self._free_gpus = offer.gpus
        self._report: Report | None = None
        self._report_gap_s = self._reported_at = 0.0
        self._closed = False
        self._tasks: set[asyncio.Task[Any]] = set()
        self._bug: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._run_s: dict[int, float] = {}  # by campaign: its last run here that gave a result

    @property
    def idle(self) -> bool:
        return not (self._waiting or self._running or self._kept)

    async def run(self) -> None:
        """Until cancelled. Then whatever still runs is lost, with no word to the leader."""
        link = self._spawn(self._link.run())
        self._storage.on_short_of_room.append(self._short_of_room)
        self._storage.node_health.watchers.append(self._complain)
        try:
            await self._bug
        finally:
            self._closed = True
            self._storage.on_short_of_room.remove(self._short_of_room)
            self._storage.node_health.watchers.remove(self._complain)
            link.cancel()
            for attempt in self._running.keys() - self._ahead.keys():
                self._events.add("end", time.time(), attempt, "lost")
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
            for attempt in list(self._kept):
                self._forget(attempt)

    def jobs(self) -> list[Job]:
        """Give those that have a slot."""
        return [self._running[number].job for number in self._in_slots]

    def stop(self, job: Job, why: NoResult) -> None:
        self._stop([job.attempt.attempt], why)

    def drain(self) -> None:
        """Take no more work, and hand back what has not started."""
        self.draining = self._next_report().draining = True
        self._stop([*self._ahead, *self._waiting], NoResult("returned"))
        self.changed.set()

    def hand_back(self) -> None:
        """Drain, and stop what runs. Results still wait for their verdicts."""
        self.drain()
        self._stop(list(self._running), NoResult("returned"))

    async def flush(self) -> None:
        self._send_report()
        await self._link.flush()

    def may_start(self, job: Job) -> bool:
        if job.payload.resources.gpus > len(self._free_gpus):
            return False
        needs, limits = astuple(job.payload.resources), astuple(self.offer.resources)
        return not any(needs) or all(
            not limit or used + need <= limit
            for used, need, limit in zip(self._used, needs, limits, strict=False)
        )

    def _spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._joined)
        return task

    def _joined(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        error = None if task.cancelled() else task.exception()
        if error and not isinstance(error, NoResult) and not self._bug.done():
            self._bug.set_exception(error)

    def _hello(self) -> WorkerHello:
        now = time.monotonic()
        untold = self._untold + (self._report.ended if self._report else [])
        self._untold, self._report = [], None
        jobs = [*self._waiting.values()]
        jobs += (lead.followers[number] for number, lead in self._leads.items())
        jobs += (held.job for held in self._running.values())
        jobs += (held.job for held in self._kept.values())
        attempts = [
            Held(*_names(job.attempt), -1 if job.started is None else now - job.started)
            for job in jobs
        ]
        # Named in the hello, so that a failure during a failover still counts.
        attempts += (Held(*astuple(ended)[:5]) for ended in untold)
        self._offers = Offers()
        for kept in self._kept.values():
            if not kept.storing:
                self._offers.add(_result(kept))
        short_of_room = [
            ShortOfRoom(*told) for told in self._told_short_of_room.items() if self._stores(told[0])
        ]
        self._link.send(Report([], self._offers.take(), untold, self.draining, short_of_room))
        if (complaints := self._storage.node_health.complaints).nodes or complaints.own_disk:
            self._link.send(complaints)
        offer = self.offer
        left_s = None if offer.deadline is None else offer.deadline - now
        place = (offer.host, offer.pool, offer.slots, offer.resources)
        state = (attempts, left_s, self.draining)
        number = self._link.connection
        return WorkerHello(
            self._id, *place, *state, connection=number, is_new=self._is_new, release=release()
        )

    def _receive(self, message: Message) -> None:
        if self._closed:
            return
        self._is_new = False
        match message:
            case Assign(attempts=[]):
                self._next_report()
            case Assign():
                for attempt in message.attempts:
                    self._accept(attempt)
            case Verdicts():
                self._hear(message)
            case Cancel():
                named = message.attempts
                waiting = {*self._waiting, *self._ahead, *self._leads}
                wanted = waiting & {*named} if message.only_waiting else named
                self._stop(wanted, NoResult("cancelled"))
            case AskLog(attempt=number):
                self._spawn(self._show_log(number))
            case Payload():
                self._payloads[message.campaign, message.revision] = message
            case Directory():
                self._storage.node_health.hear(message)
                self._avoid_silent_nodes()
        self._fill()

    def _complain(self) -> None:
        self._link.send(self._storage.node_health.complaints)
        self._avoid_silent_nodes()
        self._fill()

    def _avoid_silent_nodes(self) -> None:
        self._storage.update(directory := self._storage.node_health.view())
        self._silent = {node.name for node in directory.nodes if node.silent}
        self._leave()

    def _out_of_reach(self, attempt: Attempt) -> set[str]:
        """The nodes of the inputs that only silent ones hold."""
        lacking = (wanted for wanted in attempt.inputs if self._silent.issuperset(wanted.holders))
        return {wanted.node for wanted in lacking if not self._runner.has_cached(wanted)}

    def _leave(self) -> None:
        """Hand back the attempts that would hold their slots waiting for silent storage nodes."""

        def stuck(job: Job) -> bool:
            return not job.fetched and bool(self._out_of_reach(job.attempt))

        def give_up(job: Job) -> None:
            if stuck(job):
                self._stop([job.attempt.attempt], NoResult("returned"))

        for job in [*self._ahead.values(), *self._waiting.values()]:
            give_up(job)
        jobs = [running.job for running in self._running.values() if stuck(running.job)]
        self._patience.watch((job.began, partial(give_up, job)) for job in jobs)

    async def _show_log(self, attempt: int) -> None:
        running = self._running.get(attempt)
        runner = running.job.runner if running and attempt in self._in_slots else None
        text = await runner.log_end() if runner else None
        self._next_report().logs.append(LogTail(attempt, text))

    def _accept(self, attempt: Attempt) -> None:
        number = attempt.attempt
        if number in self._waiting or number in self._running or number in self._kept:
            return
        if number in self._leads:
            return
        payload = self._payloads.get((attempt.campaign, attempt.revision))
        if payload and attempt.resources:
            payload = replace(payload, resources=attempt.resources)
        if payload and attempt.time_limit_s:
            payload = replace(payload, time_limit_s=attempt.time_limit_s)
        if self.draining:
            self._end(attempt, 0, NoResult("returned"))
        elif payload is None:
            self._end(attempt, 0, NoResult("returned", "the leader sent no command"))
        elif why := folders.why_outdated(attempt):
            self._end(attempt, 0, NoResult("failed", "the folder has changed", why))
        elif why := members.why_outdated(attempt):
            self._end(attempt, 0, NoResult("failed", "the bundle has changed", why))
        elif self._silent and (away := self._out_of_reach(attempt)):
            self._end(attempt, 0, NoResult("returned", f"storage node {min(away)} is out of reach"))
        elif not _within(payload.resources, self.offer.resources):
            self._end(attempt, 0, NoResult("worker", "the task needs more than the worker has"))
        else:
            job = self._waiting[number] = Job(attempt, payload)
            if (key := worth_sharing(attempt.inputs)) and not payload.in_place:
                self._readers.setdefault(key, {})[number] = job
                self._unmatched.add(key)

    def _stop(self, attempts: Iterable[int], why: NoResult) -> None:
        for number in attempts:
            if job := self._waiting.pop(number, None):
                self._forget_reader(job.attempt)
                self._end(job.attempt, 0, why)
            elif lead := self._leads.get(number):
                (job := lead.followers[number]).stopped = why
                if lead.is_ahead:  # or else it may be running, and ends with its batch
                    self.settle(lead, job, None)
            elif (running := self._running.get(number)) and not running.job.stopped:
                running.job.stopped = why
                self._ahead.pop(number, None)
                if number not in self._resuming:
                    running.task.cancel()

    def _fill(self) -> None:
        if self._was_idle or self.idle:
            self._was_idle = self.idle
            self.changed.set()
        self._take_turns()
        self._invite_sharers()

    def _take_turns(self) -> None:
        waiting, ahead, slots = self._waiting, self._ahead, self.offer.slots
        while (line := ahead or waiting) and len(self._in_slots) < slots:
            job = next(iter(line.values()))
            if len(self._kept) >= self._most_kept or not self.may_start(job):
                return
            attempt, deadline = job.attempt, self.offer.deadline
            if deadline and time.monotonic() + self._run_s.get(attempt.campaign, 0) > deadline:
                log.info("draining: the next task would not finish by the deadline")
                self.drain()
                return
            del line[attempt.attempt]
            self._start(job)
        while waiting and SLOTS_PER_AHEAD * len(ahead) < slots:
            if not self._may_go_ahead(job := next(iter(waiting.values()))):
                return
            self._go_ahead(job)

    def _invite_sharers(self) -> None:
        """Let attempts go ahead out of turn, while another is fetching their input."""
        while self._unmatched:
            jobs = self._readers.get(self._unmatched.pop(), {})
            if any(number in self._running and not job.fetched for number, job in jobs.items()):
                for job in [job for number, job in jobs.items() if number in self._waiting]:
                    if len(self._ahead) < self.offer.slots and self._may_go_ahead(job):
                        self._go_ahead(job)

    def _go_ahead(self, job: Job) -> None:
        number = job.attempt.attempt
        self._ahead[number], job.is_ahead = self._waiting.pop(number), True
        self._begin(job)

    def _forget_reader(self, attempt: Attempt) -> None:
        if jobs := self._readers.get(key := worth_sharing(attempt.inputs)):
            jobs.pop(attempt.attempt, None)
            if not jobs:
                del self._readers[key]
                self._unmatched.discard(key)

    def _may_go_ahead(self, job: Job) -> bool:
        return self._overlaps(job) and self._has_scratch_for(job)

    def _has_scratch_for(self, job: Job) -> bool:
        """Return whether its inputs would leave plenty of scratch to the attempts that run."""
        limit_bytes = self.offer.resources.scratch_bytes or math.inf
        return 2 * (self._input_bytes + _input_bytes(job)) + self._used[2] <= limit_bytes

    def _begin(self, job: Job) -> None:
        job.began = time.monotonic()
        if (key := worth_sharing(job.attempt.inputs)) in self._readers:
            self._unmatched.add(key)
        self._input_bytes, job.queue = self._input_bytes + _input_bytes(job), self
        self._run(job, partial(self._runner.run, job, self._storage))

    def _run(self, job: Job, rest: Rest) -> None:
        task = asyncio.create_task(self._attempt(job, rest))
        self._running[job.attempt.attempt] = _Running(job, task)
        task.add_done_callback(partial(self._finished, job))
        self._tasks.add(task)

    def recruit(self, lead: Job, choose: Callable[[Job, Iterable[Job], int], list[Job]]) -> None:
        """A batch takes at most two slots' shares, so that the last attempts spread out. It
        halves their cost, so they end no later than alone.
        """
        unstarted = len(self._waiting) + self._followers_ahead
        for job in choose(lead, self._waiting.values(), 2 * (unstarted // self.offer.slots)):
            if self._has_scratch_for(job):
                self._input_bytes += _input_bytes(job)
                self._leads[number := job.attempt.attempt] = lead
                lead.followers[number] = self._waiting.pop(number)

    def settle(self, lead: Job, follower: Job, outcome: Output | Rest | NoResult | None) -> None:
        number = follower.attempt.attempt
        del self._leads[number], lead.followers[number]
        if not lead.followers:
            asyncio.get_running_loop().call_soon(self._go_on)
        if outcome is None and (self.draining or self._out_of_reach(follower.attempt)):
            outcome = NoResult("returned")
        if follower.stopped and isinstance(outcome, Output) and outcome.discard:
            outcome.discard()
        if follower.stopped and not callable(outcome):
            outcome = follower.stopped
        if isinstance(outcome, NoResult):
            follower.started = None
            return self._conclude(follower, outcome)
        if outcome is None:
            self._input_bytes -= _input_bytes(follower)
            self._waiting[number] = follower
            return self._waiting.move_to_end(number, last=False)
        self._note_start(follower)
        self._freed_at.append(time.monotonic())
        if isinstance(outcome, Output):
            return self._conclude(follower, outcome)
        if follower.runner:
            self._in_slots.discard(lead.attempt.attempt)
            self._take_slot(follower)
        self._take(follower.payload.resources, 1)
        self._resuming.add(number)
        self._run(follower, outcome)

    def _note_start(self, job: Job) -> None:
        attempt = job.attempt
        self._events.add("start", time.time(), attempt.attempt, attempt.campaign, attempt.task)
        self._next_report().started.append(attempt.attempt)

    def _take_slot(self, job: Job) -> None:
        self._in_slots.add(job.attempt.attempt)
        job.free_slot = partial(self._free_slot, job)

    def _start(self, job: Job) -> None:
        self._note_start(job)
        if count := job.payload.resources.gpus:
            job.gpus, self._free_gpus = self._free_gpus[:count], self._free_gpus[count:]
        if not job.is_ahead:
            self._begin(job)
        elif job.on_slot:
            job.on_slot()
        job.started, job.is_ahead = time.monotonic(), False
        self._take(job.payload.resources, 1)
        self._take_slot(job)

    @property
    def _storing(self) -> int:
        """How many attempts have given up their slots, and have no result yet."""
        return len(self._running) - len(self._in_slots) - len(self._ahead)

    @property
    def _followers_ahead(self) -> int:
        return sum([len(lead.followers) for lead in self._ahead.values()])

    def _free_slot(self, job: Job) -> None:
        number = job.attempt.attempt
        if number in self._in_slots and self._storing <= self.offer.slots and self._overlaps(job):
            self._in_slots.remove(number)
            self._freed_at.append(time.monotonic())
            self._next_report()
            self._fill()

    def _lately_freed(self) -> int:
        while self._freed_at and self._freed_at[0] < time.monotonic() - LEAD_S:
            self._freed_at.popleft()
        return len(self._freed_at)

    def _return_surplus(self) -> None:
        """If tasks have turned slow, a more urgent one would wait behind all that are in hand."""
        wanted = round(self._lately_freed() * SURPLUS_S / LEAD_S)
        count = min(self._most_extra, len(self._waiting) - self.offer.slots) - wanted
        if count > 0:
            self._stop(list(self._waiting)[-count:], NoResult("returned", SURPLUS))
        if wanted and not self._closed:
            asyncio.get_running_loop().call_later(SURPLUS_S, self._return_surplus)
            return
        if self._most_extra > self.offer.slots:  # the leader may not know yet that it wants fewer
            self._next_report()
        self._most_extra = 0

    def _take(self, needs: Resources, sign: int) -> None:
        cores, memory_bytes, scratch_bytes = self._used
        self._used = (
            cores + sign * needs.cores,
            memory_bytes + sign * needs.memory_bytes,
            scratch_bytes + sign * needs.scratch_bytes,
        )

    async def _attempt(self, job: Job, rest: Rest) -> Output:
        # A task that is cancelled before its first step would not clean up after a follower.
        self._resuming.discard(number := job.attempt.attempt)
        if job.stopped:
            self._running[number].task.cancel()
        try:
            return await rest()
        except NoResult:
            raise
        except Exception as error:
            raise _blame(error) from error

    def _finished(self, job: Job, task: asyncio.Task[Output]) -> None:
        self._joined(task)
        number = job.attempt.attempt
        why = (job.stopped or NoResult("returned")) if task.cancelled() else task.exception()
        if self._closed or not (why is None or isinstance(why, NoResult)):
            return
        del self._running[number]
        self._forget_reader(job.attempt)
        self._ahead.pop(number, None)
        self._in_slots.discard(number)
        # One that may have stored an output must not make another under the same number.
        for follower in reversed([*job.followers.values()]):
            self.settle(job, follower, None if job.started is None else NoResult("returned"))
        if job.started is not None:
            self._take(job.payload.resources, -1)
            self._free_gpus += job.gpus
        self._conclude(job, why or task.result())
        self._go_on()

    def _go_on(self) -> None:
        if not self._closed:
            self._offer()
            self._fill()

    def _conclude(self, job: Job, outcome: Output | NoResult) -> None:
        """Report an attempt's end, or keep its output for the next `_offer`."""
        self._input_bytes, seconds = self._input_bytes - _input_bytes(job), 0.0
        if job.started is not None:
            seconds = time.monotonic() - job.started
            ending = "result" if isinstance(outcome, Output) else outcome.outcome
            self._events.add("end", time.time(), job.attempt.attempt, ending)
        if isinstance(outcome, NoResult):
            return self._end(job.attempt, seconds, outcome)
        self._run_s[job.attempt.campaign] = seconds
        self._report_gap_s = report_gap_s(seconds)
        kept = self._kept[job.attempt.attempt] = _Kept(job, seconds, outcome)
        self._offers.add(_result(kept))

    def _end(self, attempt: Attempt, seconds: float, why: NoResult) -> None:
        if why.outcome in ("input", "worker"):
            log.warning("attempt %d: %s: %s", attempt.attempt, why.cause, why.log_tail)
        # A file's name may hold bytes that no report could carry.
        texts = (text.encode(errors="replace").decode() for text in (why.cause, why.log_tail))
        ended = Ended(*_names(attempt), seconds, why.outcome)
        ended.cause, ended.log_tail = texts
        ended.exit_code, ended.exceeded = why.exit_code, why.exceeded
        self._next_report().ended.append(ended)

    def _hear(self, verdicts: Verdicts) -> None:
        now = time.time()
        for verdict, numbers in (("accepted", verdicts.accepted), ("refused", verdicts.refused)):
            for number in numbers:
                self._events.add("verdict", now, number, verdict)
                self._forget(number)
        for number in verdicts.stale:
            self._events.add("verdict", now, number, "stale")
            self._offers.answered(number)
            if (kept := self._kept.get(number)) and not kept.storing:
                kept.storing = self._spawn(self._store_again(kept))
        self._offer()

    def _offer(self, kept: _Kept | None = None) -> None:
        if kept:
            self._offers.add(_result(kept))
        if results := self._offers.take():
            self._next_report().results.extend(results)

    def _forget(self, number: int) -> None:
        self._offers.answered(number)
        if kept := self._kept.pop(number, None):
            if kept.storing:
                kept.storing.cancel()
            if kept.output.discard:
                kept.output.discard()

    async def _store_again(self, kept: _Kept) -> None:
        # The leader may not have met a restarted node yet, and would say stale again at once.
        await asyncio.sleep(kept.pause_s)
        kept.pause_s = STALE_PAUSES.following(kept.pause_s)
        output, why = kept.output, NoResult("worker", "the output changed on the worker's disk")
        try:
            stored = await output.store_again(output.stored.receipts)
        except Exception as error:
            stored, why = None, _blame(error)
        kept.storing = None
        if stored and stored.sha256 == output.stored.sha256:
            output.stored = stored
            self._offer(kept)
        else:
            self._forget(kept.job.attempt.attempt)
            self._end(kept.job.attempt, kept.seconds, why)
            self._fill()

    def _short_of_room(self, key: OutputKey, size: int | None) -> None:
        number, told = key.attempt, self._told_short_of_room
        if size != told.get(number) and self._stores(number):
            self._told_short_of_room = {n: told[n] for n in told if self._stores(n)} | {
                number: size
            }
            self._next_report().short_of_room.append(ShortOfRoom(number, size))

    def _stores(self, number: int) -> bool:
        """Whether the attempt may be storing its output."""
        return number in self._running or bool((kept := self._kept.get(number)) and kept.storing)

    def _next_report(self) -> Report:
        if self._report is None:
            self._report = Report()
            gap_s = max(self._report_gap_s, min(GAP_S_PER_EXTRA * len(self._freed_at), MOST_GAP_S))
            wait_s = self._reported_at + gap_s - time.monotonic()
            asyncio.get_running_loop().call_later(max(wait_s, 0), self._send_report)
        return self._report

    def _send_report(self) -> None:
        report, self._report = self._report, None
        if report is None or self._closed:
            return
        if self._link.connected:
            self._events.flush()
            report.draining, report.extra = self.draining, self._storing + self._lately_freed()
            # Only half of the followers in hand are made up for, so that the queue stays short.
            report.extra += (len(self._leads) - self._followers_ahead) // 2
            if report.extra and not self._most_extra:
                asyncio.get_running_loop().call_later(SURPLUS_S, self._return_surplus)
            self._most_extra = max(self._most_extra, report.extra)
            self._link.send(report)
            self._reported_at = time.monotonic()
        else:
            self._untold += report.ended


def _names(attempt: Attempt) -> tuple[int, int, int, int]:
    return attempt.attempt, attempt.campaign, attempt.task, attempt.revision


def _input_bytes(job: Job) -> int:
    return sum([wanted.size for wanted in job.attempt.inputs])


def _result(kept: _Kept) -> Result:
    names, output = _names(kept.job.attempt), kept.output
    result = Result(*names, kept.seconds, *astuple(output.stored) + output.measures)
    result.image = output.image
    return result


def _within(needs: Resources, limits: Resources) -> bool:
    return needs.gpus <= limits.gpus and not any(
        0 < limit < need for need, limit in zip(astuple(needs), astuple(limits), strict=True)
    )


def _blame(error: Exception) -> NoResult:
    """An attempt shares no state with the others, so whatever it raises ends only itself."""
    if is_shortage(error):
        return NoResult("worker", "no thread can be started", "raise `ulimit -u` or TasksMax")
    if not isinstance(error, CarouselError | OSError):
        log.error("an attempt has met an unforeseen error", exc_info=error)
        # It uses a retry: a task that draws it on every worker must be held in the end.
        return NoResult("failed", f"{type(error).__name__} in the worker", repr(error)[:1_000])
    if isinstance(error, TooLarge):
        return NoResult("failed", "output too large", str(error))
    cause = error.code if isinstance(error, CarouselError) else error.strerror or str(error)
    return NoResult("worker", cause, str(error))
