"""The scheduler's face to the engine: it routes events to its parts, and sets their order."""

import math
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.buffer.copies import Buffer, Copy, Store
from carousel.core.campaigns.preemption import Preemption
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Unclaimed
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.plan.planner import Planner, make_plan
from carousel.core.recall.admission import Admission
from carousel.core.recall.media import Media
from carousel.core.recall.replanning import BY_THE_OWNER, LATER_SWEEP, Replanner
from carousel.core.recall.visits import Visits
from carousel.core.tasks import silence, stranded
from carousel.core.tasks.blame import Blame
from carousel.core.tasks.dispatch import Dispatcher
from carousel.core.tasks.queues import TaskQueues
from carousel.core.views.figures import Figures
from carousel.errors import CarouselError
from carousel.protocol import relay, storage, tape, worker
from carousel.protocol.base import Message
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.status import CartridgeMap, Sample, Status

ROUNDS_PER_RUN = 4  # looks for stragglers, probes and the like, in the shortest typical run time
MAX_TASKS_BY_NAME = 10_000  # a change to more is quicker to follow by going through the window


class Scheduler:
    def __init__(
        self, context: Context, planner: Planner = make_plan, admitter: type[Admission] = Admission
    ) -> None:
        """`planner` and `admitter` are where bench/alternatives puts the designs that lost."""
        self._context = context
        self.buffer = buffer = Buffer(context)
        self.queues = queues = TaskQueues(context, buffer)
        self.media = media = Media(context, queues)
        self.visits = visits = Visits(context, buffer, media)
        self.admission = admission = admitter(context, buffer, queues, visits, media)
        self.replanner = Replanner(context, (buffer, queues, visits, media, admission), planner)
        self.preemption = Preemption(context, (buffer, queues, visits, admission), self.replanner)
        self.blame = Blame(context, queues)
        self.workforce = self.blame.workforce
        self.dispatcher = Dispatcher(context, buffer, queues, self.workforce)
        self.figures = Figures(context, self)
        # Until the workers are back, a task whose inputs an earlier leader staged may be running.
        self._inherited = any(c.active and c.unfinished for c in context.catalog.campaigns)
        self._round_at = math.inf
        self._turns_due = False
        self._receivers: dict[type, Callable[[Peer, Any], None]] = {
            worker.Report: self.workforce.report,
            worker.WorkerHello: self.workforce.hello,
            relay.Detour: lambda peer, _: self.workforce.detour(peer),
            storage.Staged: self._staged,
            storage.Removed: self._removed,
            storage.Silence: self._silence,
            storage.StorageHello: self._storage_hello,
            tape.TapeReport: visits.report,
            tape.TapeHello: self._tape_hello,
        }

    @property
    def timing(self) -> tape.Timing | None:
        return self.visits.timing

    @property
    def drives(self) -> int:
        return self.admission.drives

    @property
    def awaits_workers(self) -> bool:
        return self._inherited

    @property
    def slots(self) -> dict[str, int]:
        return {name: pool.slots for name, pool in self.workforce.pools.items()}

    def receive(self, peer: Peer, message: Message) -> None:
        self._receivers[type(message)](peer, message)

    def gone(self, peer: Peer) -> None:
        self.workforce.gone(peer)
        self.figures.stalls.gone(peer)
        self.visits.gone(peer)
        if peer in self._context.node_at:
            self.buffer.away(self._store(peer))
            self.visits.divert_from(self._store(peer))
            self._review_stranded_later(peer)

    def dismissed(self, results: list[worker.Result]) -> None:
        self.workforce.dismissed(results)

    def applied(self, record: r.Record, unclaimed: Unclaimed) -> None:
        if isinstance(unclaimed, np.ndarray):
            unclaimed = self.staged(unclaimed).tolist()
        if unclaimed:
            self.buffer.release(unclaimed)
            self.admission.released(unclaimed)
        if isinstance(record, r.Committed):
            if self.workforce.committed(record.results):
                self.replanner.tasks_withdrawn()
        elif not isinstance(record, r.Failed | r.Blamed | r.OutputsMoved | r.OutputsFlagged):
            self._decided(record)

    def advance(self) -> None:
        context, buffer, admission = self._context, self.buffer, self.admission
        shares = buffer.shares
        self.workforce.offers.clear()
        if buffer.measure():
            admission.reconsider()
            self._review_stranded()
            if buffer.shares != shares:
                self.replanner.replan()
        if self._inherited:
            self._await_workers()
        self.blame.advance()
        self.media.hold_tasks(buffer.by_file)
        if self.workforce.changed:
            self.workforce.count_slots()
            self._turns_due = True
        if context.now >= self._round_at:
            self._round()
        self.dispatcher.advance()
        lack = admission.lack
        admission.advance()
        if (self._turns_due or admission.lack is not lack) and not self._inherited:
            self._turns_due = False
            self.preemption.review()
        self.replanner.advance()
        if buffer.unwanted:
            admission.advance()
        self.visits.send_take_backs()
        if kept := buffer.send_deletes():
            self._returned(kept)
            context.wake(context.now)
        if self._round_at == math.inf and self._in_motion():
            self._round_at = context.now + self._round_s()
            self.figures.set_in_motion()
        context.wake(self._round_at)

    def review(
        self, spec: CampaignSpec, tasks: TaskBatch, then: Callable[[CarouselError | None], None]
    ) -> None:
        self.replanner.review(spec, tasks, then)

    def review_buffer_limit(self, buffer_bytes: int) -> None:
        self.replanner.review_buffer_limit(buffer_bytes)

    def retry(self, campaign: Campaign, tasks: NDArray[np.int32], then: Callable[[], None]) -> None:
        queue = self.queues.all[campaign.id]

        def decided() -> None:
            if (campaign.state[tasks] == TaskState.DEFERRED).any():
                self.preemption.deferred(
                    queue, by_owner=True
                )  # so that the next leader runs them too
                self._turns_due = True
            then()

        self.replanner.retry(queue, tasks, decided)

    def staged(self, files: NDArray[np.int32]) -> NDArray[np.int32]:
        on_disk = np.zeros(len(self._context.catalog.files), np.bool_)
        on_disk[self.buffer.files()] = True
        return files[on_disk[files]]

    def crowded_out(self, campaign: int) -> bool:
        return campaign in self.replanner.crowded_out

    def deleting_for(self, campaign: int) -> set[int]:
        readers, queue = self.queues.readers, self.queues.all[campaign]
        nodes: set[int] = set()
        for copy in self.buffer.doomed() if queue.campaign.unfinished else ():
            node = copy.store.node.facts.id
            if node not in nodes and (not readers or readers.may_read(campaign, copy.file)):
                nodes.add(node)
        return nodes

    def status(self) -> Status:
        return self.figures.status()

    def cartridge_map(self) -> CartridgeMap:
        return self.figures.cartridge_map()

    def sample(self) -> Sample:
        return self.figures.sample()

    def file_story(self, file: int) -> str:
        return self.figures.file_story(file)

    def task_story(self, campaign: Campaign, task: int) -> str:
        return self.figures.task_story(self.queues.all[campaign.id], task)

    def hosts(self) -> list[str]:
        """Those that have a worker connected."""
        return list(self.workforce.hosts)

    def _review_stranded(self) -> None:
        stranded.review(self._context, self.buffer, self.queues, self.admission.budgets.soft)

    def _review_stranded_later(self, peer: Peer) -> None:
        context = self._context
        due = stranded.patience_ends(context, context.node_at[peer], context.now)
        context.timers.set(due, self._patience_over, context.node_at[peer].facts.id)

    def _patience_over(self, node: int) -> None:
        self._review_stranded()

    def _store(self, peer: Peer) -> Store:
        return self.buffer.store(self._context.node_at[peer].facts.id)

    def _staged(self, peer: Peer, message: storage.Staged) -> None:
        copies = self.buffer.staged(self._store(peer), message.copies)
        self.visits.arrived(copies)
        self.queues.staged(copies)

    def _removed(self, peer: Peer, message: storage.Removed) -> None:
        self.buffer.removed(self._store(peer), message.copies)

    def _storage_hello(self, peer: Peer, hello: storage.StorageHello) -> None:
        self._returned(self.buffer.hello(self._store(peer), hello))

    def _silence(self, peer: Peer, silence: storage.Silence) -> None:
        store = self._store(peer)
        if silence.over:
            self.visits.spare(store)
            self._returned(self.buffer.back(store))
        else:
            self.buffer.away(store)
            self.visits.divert_soon_from(store)
            self._review_stranded_later(peer)

    def _returned(self, copies: list[Copy]) -> None:
        self.visits.arrived(copies)
        if not self._inherited:
            self.queues.staged(copies)

    def _tape_hello(self, peer: Peer, hello: tape.TapeHello) -> None:
        self.visits.hello(peer, hello)
        itinerary = self.admission.itinerary
        if self.replanner.busy or (itinerary and itinerary.plan.demand.drives != len(hello.drives)):
            self.replanner.replan()

    def _await_workers(self) -> None:
        context = self._context
        until = context.started_at + context.durations.worker_grace_s
        if self.workforce.last_hello_at >= context.started_at:
            until = min(until, self.workforce.last_hello_at + context.durations.workers_back_s)
        if context.now < until:
            context.wake(until)
        elif self.queues.readers:
            self._inherited, self._turns_due = False, True
            self.queues.scan(list(self.queues.live.values()))

    def _decided(self, record: r.Record) -> None:
        self._turns_due = True
        match record:
            case r.Declared():
                self.queues.add_new()
                self.workforce.changed = True
                self.replanner.replan()
            case r.TasksListed():
                self.replanner.replan()
            case r.TasksAdded():
                self.workforce.changed = self.media.recheck = True
            case r.Settled():
                self._review_stranded()
            case r.PhaseChanged():
                self._phase_changed(record)
            case r.TasksChanged():
                self._tasks_changed(record)
            case r.Paused() | r.Amended():
                self._amended(record)
            case r.RevisionWithdrawn():
                self._revision_withdrawn(record)
            case r.FilesAdded():
                self.buffer.fit_inventory()
            case r.FilesMoved():
                self.media.forget()
                self.replanner.replan(incomplete=True)
            case r.FilesCorrected():
                self.buffer.give_up_outdated()
                self.media.forget()
                self.replanner.replan(incomplete=True)
            case r.WrittenOff():
                self.buffer.write_off(self.buffer.store(record.node))
            case r.Limited() | r.CartridgeHeld():
                self.admission.enforce_limits()
                if isinstance(record, r.CartridgeHeld) and record.reason is None:
                    self.replanner.replan()
            case r.HostDrained():
                self.workforce.review_host(record.host)

    def _phase_changed(self, record: r.PhaseChanged) -> None:
        queue = self.queues.all[record.campaign]
        if record.phase == Phase.ACTIVE:
            self.queues.start(queue)
            self.queues.scan([queue])
            self.preemption.activated(queue)
            queue.breaker.probe_at, self.media.recheck = record.at, True
        else:
            self.queues.stop(queue)
            self.blame.forget(queue, None)
            self.workforce.cancel_hopeless(queue, queue.runs)
            self.replanner.second_sweep.discard(queue.id)
            self.replanner.replan()

    def _tasks_changed(self, record: r.TasksChanged) -> None:
        if record.state == TaskState.SUPERSEDED:
            return
        queue, tasks = self.queues.all[record.campaign], r.unpack(record.tasks)
        if record.state != TaskState.OPEN and record.state <= LAST_CLAIMING:
            queue.held.update(tasks.tolist())
        elif queue.held:
            queue.held.difference_update(tasks.tolist())
        self.queues.weigh_held(queue)
        if record.state == TaskState.OPEN:
            self._reopened(record)
            return
        few = tasks.tolist() if len(tasks) <= MAX_TASKS_BY_NAME else None
        parked = self.blame.forget(queue, few)
        if np.count_nonzero(queue.queued[tasks]) > parked or few is None:
            self.queues.purge(queue)
        queue.queued[tasks] = False
        self.workforce.cancel_hopeless(queue, few or queue.runs)
        self.replanner.tasks_withdrawn()
        if record.state == TaskState.DEFERRED:
            self.preemption.deferred(queue, by_owner=record.reason == BY_THE_OWNER)

    def _revision_withdrawn(self, record: r.RevisionWithdrawn) -> None:
        queue = self.queues.all[record.campaign]
        tasks = list(queue.runs)
        self.workforce.cancel_hopeless(queue, tasks)
        for task in tasks:
            if task not in queue.runs:
                self.queues.requeue(queue, task)

    def _reopened(self, record: r.TasksChanged) -> None:
        queue, tasks = self.queues.all[record.campaign], r.unpack(record.tasks)
        queue.missing.clear()
        self.blame.reset(queue)
        queue.suspect[tasks] = True
        self.media.forget()
        self.workforce.changed = True
        self.queues.offer(queue, tasks)
        if record.reason == LATER_SWEEP:
            self.preemption.sweep_begun(queue)
        elif not self.buffer.servable[queue.campaign.tasks.inputs_of(tasks)].all():
            self.replanner.replan(incomplete=True)

    def _amended(self, record: r.Paused | r.Amended) -> None:
        queue = self.queues.all[record.campaign]
        self.queues.churn_bytes = math.inf
        if isinstance(record, r.Paused):
            if record.paused:
                self.workforce.cancel_waiting(queue)
            queue.breaker.probe_at = record.at
            return
        if record.command is not None:
            self.workforce.cancel_waiting(queue)
            self.blame.reset(queue)
            self.preemption.mended(queue)
        if record.priority is not None:
            self.replanner.replan()

    def _in_motion(self) -> bool:
        running = any(queue.runs or queue.again for queue in self.queues.live.values())
        return running or self.visits.reading or self.blame.unsettled

    def _round_s(self) -> float:
        durations = self._context.durations
        known = [
            queue.times.typical_s
            for queue in self.queues.live.values()
            if queue.times.typical_s is not None and queue.open_tasks
        ]
        if not known:
            return max(durations.idle_round_s, self.timing.mount_s if self.timing else 0)
        return max(min(known) / ROUNDS_PER_RUN, durations.least_round_s)

    def _round(self) -> None:
        """The work that no single event calls for."""
        self._round_at, self._turns_due = math.inf, True
        least_s = self._context.durations.late_answer_s
        self.workforce.changed |= self.workforce.has_deadlines
        if not self._inherited:
            silence.review(self._context, self.queues, self.workforce, least_s)
        self.dispatcher.rebalance()
        self.blame.review(tape_idle=not self.visits.reading)
        for queue in list(self.queues.live.values()):
            queue.times.observe(self._context.now, len(queue.runs))
            if (queue.runs or queue.times.unseen) and not self._inherited:
                self.dispatcher.duplicate_stragglers(queue, least_s)
            if queue.held:
                self.queues.weigh_held(queue)
            queue.review_cramped()
        self._review_stranded()
        self.replanner.review_postponed()
        self.figures.mark()
