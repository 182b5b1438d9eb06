"""One term as the leader: the core, between the links and the log."""

import asyncio
import itertools
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from functools import partial
from typing import Any, TypeVar, TypeVarTuple

from carousel.config import Site
from carousel.consensus.interface import Lost, Term
from carousel.coordinator import batches, fields, lookups, subjects, troubles
from carousel.coordinator.batches import Batch, Segment
from carousel.coordinator.checkpoints import Checkpoints
from carousel.coordinator.ledger import campaigns_in
from carousel.coordinator.offload import Offload
from carousel.coordinator.pacing import Pacer
from carousel.coordinator.replica import Replica
from carousel.coordinator.survey import Survey
from carousel.core.campaigns.signer import Signature
from carousel.core.catalog import records as r
from carousel.core.catalog.cold_store import ColdStoreDamaged
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.ties import head_of
from carousel.core.durations import Durations
from carousel.core.engine import Engine
from carousel.core.interface import Commit, Job, Lookup, News, Peer, Ready, Settings
from carousel.core.outbox import Outbox
from carousel.core.scheduler import Scheduler
from carousel.errors import CarouselError, Internal, Unavailable
from carousel.net.parts import in_parts
from carousel.net.relaying_hub import RelayingHub
from carousel.protocol.base import Message
from carousel.protocol.commands import Outcome
from carousel.protocol.storage import Delete, NewsPace
from carousel.protocol.tape import Read, Recall
from carousel.protocol.worker import Assign, Attempt, Input, Payload

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

# Of the API request that is being handled. It goes on the record with whatever `ask` changes.
SIGNATURE: ContextVar[Signature | None] = ContextVar("signature", default=None)

JOB_THREADS = 2
# For all terms: a job that has begun cannot be stopped, and a large plan takes gigabytes.
_THREADS = ThreadPoolExecutor(JOB_THREADS, "core-job")
MAX_ASSIGNED_INPUTS = 4_000  # in one message: with the longest names, a third of a frame
# An append takes some turns of the loop for each reply. With a step in every turn, a busy leader's
# appends took a second each.
TURNS_PER_STEP = 8
TURNS_PER_ANSWER = 3  # from a late append's end until those that waited for it have their answers
# News is taken in by slices, one in each turn of the loop, since a flood that kept the loop from
# the heartbeats of the log would cost the leader its term. A slice is as long as the rest of the
# last turn, within these bounds: while hundreds of links open at once, turns are slow.
MIN_SLICE_S, MAX_SLICE_S = 0.001, 0.05
BREATH_S = 0.01  # after a longer slice, such as a full node's hello, for requests that take turns
JUDGED_AT_ONCE = 16  # messages, at least, unless a step comes first
GIVE_WAY_S = 0.002  # between a step's looks at the append that it waits for
# An append costs as much as fifty commits, so a busy leader pauses after each, by its size.
APPEND_PAUSE_S_PER_BYTE = 1e-6
MIN_APPEND_PAUSE_S, MAX_APPEND_PAUSE_S = 0.002, 0.02
SLOW_APPEND_S = 0.04  # no pause goes on past this from the append's start: commits wait for both
LATE_APPEND_WAIT_S = 1  # at most, before an answer is worked out


class Leader:
    def __init__(
        self,
        site: Site,
        replica: Replica,
        term: Term,
        offload: Offload,
        earlier_workers: int,
        first: Sequence[r.Record] = (),
    ) -> None:
        """The `first` records are applied before the core sees the catalog."""
        cluster, timers = site.cluster, site.cluster.timers
        settings = Settings(
            cap_bytes=cluster.cap_bytes,
            pools=tuple(cluster.pools),
            tape_services=cluster.services,
            earlier_workers=earlier_workers,
            storage_nodes={node.name: node.buffer_bytes for node in cluster.storage},
            durations=Durations(timers.worker_grace_s, timers.storage_grace_s).sped_up(
                timers.speedup
            ),
        )
        self._clock_offset = time.time() - time.monotonic()
        self._loop = asyncio.get_running_loop()
        self.replica, self.catalog, self.term = replica, replica.catalog, term
        self.ended: asyncio.Future[None] = self._loop.create_future()
        self.failed_request: Signature | None = None  # if a person's has ended the term
        for record in first:
            self.catalog.apply(record)
        self.engine = Engine(replica.catalog, settings, term.epoch, self.now(), Scheduler)
        self.engine.context.ready.records[:0] = first
        self.survey = Survey(self.engine)
        self.hub = RelayingHub(site, term.epoch, self._note, self._note, self._hear)
        self._inbox: deque[Callable[[], None]] = deque()  # each adds to `_news`
        self._news: News = []
        self.alone = partial(troubles.alone, self.engine.context)
        self._checkpoints = Checkpoints(replica, term, offload, self._seal, self.alone)
        self._outbox = Outbox(
            store=self._store,
            send=self._send,
            answer=self._reply,
            drop=self.hub.drop,
            run=self._start_job,
            look_up=self._start_lookup,
        )
        self._offload = offload
        self._lookups: set[asyncio.Task[Any]] = set()
        self._jobs: set[asyncio.Future[Any]] = set()
        self._batch = Batch()  # the next to be appended
        self._batch_campaigns: set[int] = set()  # for the ledger
        self._logged_campaigns = len(self.catalog.campaigns)  # so many have gone to the log
        self._append_due = asyncio.Event()
        self._log_idle = True
        self._append_end: asyncio.Future[None] | None = None  # if anybody waits for it
        self._requests = itertools.count()
        self._replies: dict[int, asyncio.Future[Outcome]] = {}
        self._step_due = False
        self._step_begun = False  # some of its records are in the batch already
        self._left_undone = False  # the last step asked for another at once
        self._pacer = Pacer(self.now())
        self._alarm_at = 0.0
        self._alarm: asyncio.TimerHandle | None = None

    def engine_now(self) -> Engine[Scheduler]:
        """Tell the core the time, for a question whose answer depends on it."""
        return self.engine.at(self.now())

    def now(self) -> float:
        """Unix time that never jumps."""
        return time.monotonic() + self._clock_offset

    async def run(self) -> None:
        """Return when the term is over. The replica is then ahead of the log, and of no use."""
        chores = [self.term.lost(), self._append_forever(), self._checkpoints.run()]
        tasks = [asyncio.create_task(chore) for chore in chores]
        self._step_soon()
        try:
            done, _ = await asyncio.wait([self.ended, *tasks], return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                task.result()
        except Lost:
            pass
        finally:
            self.ended.cancel()
            tasks += self._lookups
            for work in (*tasks, *self._jobs):
                work.cancel()
            if self._alarm:
                self._alarm.cancel()
            await self.hub.close()
            await asyncio.gather(*tasks, return_exceptions=True)

    def feed(self, call: Callable[[float, *Arguments], None], *arguments: *Arguments) -> None:
        """Tell the core of something."""
        self._guarded(call, self.engine_now().context.now, *arguments)
        self._step_soon()

    async def ask(
        self, call: Callable[[float, int, *Arguments], None], *arguments: *Arguments
    ) -> Outcome:
        """Make a request of the core, and wait for its durable answer."""
        return await self.post(call, *arguments)

    def post(
        self, call: Callable[[float, int, *Arguments], None], *arguments: *Arguments
    ) -> Awaitable[Outcome]:
        """Make the request at once. Those that are posted in one turn share one append."""
        self.engine.signer.admit(SIGNATURE.get())
        request = next(self._requests)
        reply: asyncio.Future[Outcome] = self._loop.create_future()

        def signed(now: float) -> None:
            with self.engine.signer.signing(SIGNATURE.get()):
                call(now, request, *arguments)

        if self.ended.done():
            return self._unless_ended(reply)
        if any(getattr(it, "dry_run", False) for it in arguments):  # so it fails alone
            signed(self.engine_now().context.now)
            self._step_soon()
        else:
            self.feed(signed)
            self.failed_request = SIGNATURE.get() if self.ended.done() else None
        self._replies[request] = reply
        if self.engine.context.ready.records:  # the next append steps the core, ahead of its pace
            self._append_due.set()
        return self._unless_ended(reply)

    async def confirm(self) -> None:
        """Return once all that the catalog holds now is durable, and we are known to lead."""
        done: asyncio.Future[None] = self._loop.create_future()
        self._outbox.when_durable(partial(done.set_result, None))
        self._append_due.set()
        await self._unless_ended(done)

    async def after_late_append(self) -> None:
        """Wait for the append in flight, if it is late.

        An answer needs the next append anyway. To work one out in each turn of the loop would
        delay this one, which takes many turns, and with it every commit.
        """
        if self._pacer.append_is_late(self.now()):
            self._append_end = self._append_end or self._loop.create_future()
            either = [self._append_end, self.ended]
            await asyncio.wait(
                either, timeout=LATE_APPEND_WAIT_S, return_when=asyncio.FIRST_COMPLETED
            )

    async def _unless_ended(self, future: asyncio.Future[T]) -> T:
        either: list[asyncio.Future[Any]] = [future, self.ended]
        await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        if future.done():
            return future.result()
        bug, signature = not self.ended.cancelled() and self.ended.exception(), SIGNATURE.get()
        if isinstance(bug, Exception) and signature and self._has_caused(signature, bug):
            raise Internal(  # which is final: to send it again would end the next term too
                f"the leader failed over this request, and has dropped the change that it was "
                f"making: {type(bug).__name__}: {bug}. Its log has more"
            )
        raise Unavailable("the leader changed before it could answer; it is safe to ask again")

    def _has_caused(self, signature: Signature, bug: Exception) -> bool:
        """A campaign that has yet to reach the log cannot be set aside, so its submission fails."""
        if signature is self.failed_request:
            return not isinstance(bug, ColdStoreDamaged)
        root, number = (
            subjects.of_error(self.catalog, bug),
            self.catalog.campaign_ids.get(signature.campaign or ""),
        )
        if root and number is not None and min(root.id, number) >= self._logged_campaigns:
            return head_of(root) is head_of(self.catalog.campaigns[number])
        return False

    async def _seal(self, segment: Segment) -> None:
        self._batch.sealed.append(segment)
        await self.confirm()

    def give_up(self, cause: Exception) -> None:
        """End the term. `run` raises the cause."""
        if not self.ended.done():
            self.ended.set_exception(cause)

    def _guarded(self, call: Callable[[*Arguments], None], *arguments: *Arguments) -> None:
        """A bug in the core must end the term, not just the connection that met it."""
        if not self.ended.done():
            try:
                call(*arguments)
            except Exception as bug:
                self.give_up(bug)

    def _hear(self, news: Callable[[], None]) -> None:
        if not self._inbox:
            self._loop.call_soon(self._guarded, self._take_in, self.now())
        self._inbox.append(news)

    def _take_in(self, waiting_since: float) -> None:
        """Each result is decoded, judged, encoded and freed before it has left the cache."""
        inbox, unjudged = self._inbox, 0
        now = began = self.now()
        until = now + MIN_SLICE_S
        if not self._pacer.append_is_late(now):  # or the next might grow without end
            until = max(until, now + min(now - waiting_since, MAX_SLICE_S))
        while inbox and now < until:
            inbox[0]()
            inbox.popleft()
            unjudged += len(self._news)
            self.engine.receive_all(now, self._news)
            self._news.clear()
            # An append that is about to begin would have to wait for another step.
            if unjudged >= JUDGED_AT_ONCE and not (self._log_idle and self._append_due.is_set()):
                unjudged, self._step_begun = 0, True
                self._outbox.carry_out(Ready(self.engine.judge(now)))
            now = self.now()
        if inbox and now - began > MAX_SLICE_S:
            self._loop.call_later(BREATH_S, self._guarded, self._take_in, now)
        elif inbox:
            self._take_in_after(TURNS_PER_STEP * self._pacer.is_appending, now)
        self._step_soon()

    def _take_in_after(self, turns: int, since: float) -> None:
        """Leave the append in flight some quick turns of the loop, since it needs dozens."""
        if turns and self.now() < since + MIN_SLICE_S:
            self._loop.call_soon(self._take_in_after, turns - 1, since)
        else:
            self._loop.call_soon(self._guarded, self._take_in, since)

    def _note(self, peer: Peer, messages: list[Message] | None = None) -> None:
        self._news.append((peer, messages))

    def _step_soon(self, *, paced: bool = True) -> None:
        if not self._step_due:
            self._step_due = True
            if paced:
                self._step_in_time()
            else:
                self._step_after(TURNS_PER_STEP)

    def _step_in_time(self) -> None:
        """Wait for the next step's time. An append that steps the core meanwhile puts that off."""
        if wait_s := self._pacer.wait_s(self.now()):
            self._loop.call_later(max(wait_s, MIN_SLICE_S), self._step_in_time)
        else:
            self._step_after(TURNS_PER_STEP)

    def _step_after(self, turns: int) -> None:
        if turns:
            self._loop.call_soon(self._step_after, turns - 1)
        elif self._pacer.gives_way(self.now()) and not self.ended.done():
            self._loop.call_later(GIVE_WAY_S, self._step_after, 0)
        else:
            self._step_due = False
            self._guarded(self._step)

    def _step(self) -> None:
        self._pacer.stepping(self.now())
        self._step_begun = False
        ready = self.engine.step(self.now())
        self.hub.tell_headcount(self.engine.scheduler.workers_to_await())
        self._outbox.carry_out(ready)
        if self._outbox.append_due:
            self._append_due.set()
        self._pacer.stepped(self.now())
        self._left_undone = ready.wake_at <= self.now()
        if self._left_undone:
            self._step_soon(paced=False)
        elif ready.wake_at < (self._alarm_at if self._alarm else float("inf")):
            if self._alarm:
                self._alarm.cancel()
            self._alarm = self._loop.call_later(max(ready.wake_at - self.now(), 0), self._ring)
            self._alarm_at = ready.wake_at

    def _ring(self) -> None:
        self._alarm = None
        self._step_soon()

    def _start_job(self, job: Job) -> None:
        work = partial(troubles.refusing, job.work) if job.is_review else job.work
        running = self._loop.run_in_executor(_THREADS, work)
        self._jobs.add(running)
        running.add_done_callback(self._jobs.discard)
        running.add_done_callback(partial(self._job_done, job))

    def _start_lookup(self, lookup: Lookup) -> None:
        running = asyncio.create_task(self._look_up(lookup))
        self._lookups.add(running)
        running.add_done_callback(self._lookups.discard)
        running.add_done_callback(partial(self._job_done, lookup))

    async def _look_up(self, lookup: Lookup) -> list[Commit] | str:
        with self.alone("a search of the ledger"):
            return await lookups.commits(self.replica, self._offload, lookup)
        return "the leader cannot read its ledger: see its log"

    def _job_done(self, job: Job | Lookup, running: asyncio.Future[Any]) -> None:
        if not running.cancelled():
            self.feed(lambda now: self.engine.job_done(now, job, running.result()))

    def _store(self, records: list[r.Record]) -> None:
        self._batch_campaigns |= campaigns_in(records)
        self._batch.records.extend(map(batches.compact, records))

    def _reply(self, request: int, answer: Outcome | CarouselError) -> None:
        reply = self._replies.pop(request)
        if isinstance(answer, Internal) and answer.__cause__:
            troubles.report("a request", answer.__cause__)
        if isinstance(answer, CarouselError):
            reply.set_exception(answer)
        else:
            reply.set_result(answer)

    def _send(self, sends: list[tuple[Peer, Message]]) -> None:
        _add_names(self.catalog, sends)
        send = self.hub.send
        for peer, message in sends:
            if type(message) is Delete:
                message.sequence = self.replica.sequence
            elif type(message) is Assign and _is_long(message):
                for attempts in in_parts(message.attempts, _inputs_of, MAX_ASSIGNED_INPUTS):
                    send(peer, Assign(attempts))
                continue
            send(peer, message.sendable() if type(message) is Payload else message)

    async def _append_forever(self) -> None:
        replica, pace = self.replica, NewsPace()
        while await self._append_due.wait():
            # The batch must have all that the catalog has, and only whole steps.
            if self._step_begun or self.engine.context.ready.records:
                self._guarded(self._step)
                if self._replies and self._left_undone:  # a request is settled in its second step
                    self._guarded(self._step)
            if self.ended.done():
                await self.ended
            self._append_due.clear()
            self._log_idle = False
            self._outbox.appending()
            batch, campaigns, began = self._batch, self._batch_campaigns, self.now()
            self._batch, self._batch_campaigns = Batch(), set()
            self._logged_campaigns = len(self.catalog.campaigns)
            data = batches.encode(batch)
            entries = batches.to_entries(batch, data, replica.sequence)
            sequence = entries[-1].sequence
            replica.note_spans(sequence, batch)
            self._checkpoints.offer(sequence)
            self._pacer.appending(self.now())
            for entry in entries:
                await self.term.append(entry)
            self._pacer.appended()
            replica.note_durable(sequence, batch, data, campaigns)
            self._checkpoints.durable(sequence)
            self._outbox.appended()
            awaited, self._append_end = self._append_end, None
            if awaited:
                awaited.set_result(None)
            left_s = began + SLOW_APPEND_S - self.now()
            pause_s = min(len(data) * APPEND_PAUSE_S_PER_BYTE, MAX_APPEND_PAUSE_S, left_s)
            # The smallest append costs etcd and the witnesses as much as a large one. But the
            # holder of a lease waits for each commit, and may have no other until then.
            if campaigns and not any(map(self._has_leases, campaigns)):
                pause_s = max(pause_s, began + pace.book(began) - self.now())
            if pause_s >= MIN_APPEND_PAUSE_S:
                await asyncio.sleep(pause_s)
            for _ in range(TURNS_PER_ANSWER if awaited else 0):
                await asyncio.sleep(0)  # so that they share the next append
            self._log_idle = True

    def _has_leases(self, campaign: int) -> bool:
        queue = self.engine.scheduler.queues.live.get(campaign)
        return bool(queue and queue.external)


def _is_long(assign: Assign) -> bool:
    return sum(map(_inputs_of, assign.attempts)) > MAX_ASSIGNED_INPUTS


def _inputs_of(attempt: Attempt) -> int:
    """Count its inputs, and one more for each thousand characters of their empty folders."""
    inputs = attempt.inputs
    if not (inputs and inputs[-1].part):
        return len(inputs)
    return len(inputs) + sum([len(x.part.empty_folders or "") for x in inputs if x.part]) // 1_000


def _add_names(catalog: Catalog, sends: list[tuple[Peer, Message]]) -> None:
    """The core knows tasks and files by their ids alone."""
    attempts: defaultdict[int, list[Attempt]] = defaultdict(list)  # by campaign
    files: list[Input | Read] = []
    for _, message in sends:
        if type(message) is Assign:
            for attempt in message.attempts:
                attempts[attempt.campaign].append(attempt)
                for one in attempt.inputs:
                    if one.part is None and one.member is None:  # those have their names
                        files.append(one)
        elif type(message) is Recall:
            files += message.reads
    if files and (floor := catalog.site.restored_floor):  # a restore may give a name other bytes
        for item in files:
            if isinstance(item, Input):
                item.edition = max(item.edition, floor)
    for campaign, its in attempts.items():
        names = catalog.campaigns[campaign].tasks.names.take([attempt.task for attempt in its])
        for attempt, name in zip(its, names, strict=True):
            attempt.name = name
        fields.add(catalog, catalog.campaigns[campaign], its)
    if files:
        paths = catalog.files.names.take([item.file for item in files])
        for item, path in zip(files, paths, strict=True):
            item.path = path
    for its in attempts.values():
        fields.put_members_for_bundles(catalog, its)
