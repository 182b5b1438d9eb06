"""The scheduler's face to the engine: it routes events to its parts, and sets their order."""

import math
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.blocks.holds import Holds
from carousel.core.blocks.look import Observed
from carousel.core.buffer import rot
from carousel.core.buffer.needs import needs_of
from carousel.core.buffer.store import Copy, Store
from carousel.core.catalog import records as r
from carousel.core.catalog import trials
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign, with_all_made_from
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Unclaimed
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.presence import DOWN, EXPIRED, UP, Kind, Presence, State
from carousel.core.peers.shares import MOVED_BY
from carousel.core.recall.steering.report import SteeringReport
from carousel.core.tasks import silence, stranded
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.voiding import void_forerunners
from carousel.core.views.figures import Figures
from carousel.core.views.usage import usage
from carousel.errors import CarouselError
from carousel.protocol import relay, room, storage, tape, worker
from carousel.protocol.base import Message
from carousel.protocol.commands import CampaignSpec
from carousel.protocol.people import Usage
from carousel.protocol.status import CartridgeMap, Sample

ROUNDS_PER_RUN = 4  # looks for stragglers, probes and the like, in the shortest typical run time
# A round looks at every running campaign. Past so many, rounds take a few percent of the time.
CROWD_CAMPAIGNS, ROUND_S_PER_CAMPAIGN = 128, 5e-4
ROUND_PORTION = 2_048  # campaigns: with more, a round takes several steps
MAX_TASKS_BY_NAME = 10_000  # a change to more is quicker to follow by going through the window


class Scheduler(Observed):
    figures: Figures

    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self._context = context
        self.figures = Figures(context, self)
        parts, idle_bytes = (self.buffer, self.queues, self.media), self.holdups.idle_bytes
        self.blame.watch_reads(self.steering.gets_no_reads)
        self.recall = SteeringReport(context, parts, self.steering, self.replanner, idle_bytes)
        self.holds = Holds(context, self)
        self._round_at, self._round_from = math.inf, context.now
        self._wanted_round_s = 0.0
        self._round_left: Iterator[None] | None = None
        self._preemption_due = False
        context.presences.hurry(False)
        self._receivers: dict[type, Callable[[Peer, Any], None]] = {
            worker.Report: self.workforce.report,
            worker.WorkerHello: self.workforce.hello,
            relay.Detour: lambda peer, _: self.workforce.detour(peer),
            storage.Staged: self._staged,
            storage.Removed: self._removed,
            room.CopiesSynced: lambda peer, it: self.buffer.synced(self._store(peer), it),
            room.Intake: lambda peer, it: self.buffer.pacing.hear(self._store(peer), it),
            room.MirrorsHeld: lambda p, it: self.mover.mirroring.told(self._store(p), p, it),
            storage.StorageHello: self._storage_hello,
            tape.TapeReport: self.visits.report,
            tape.OnlineFiles: self._online_files,
            tape.TapeHello: self._tape_hello,
        }

    def receive(self, peer: Peer, message: Message) -> None:
        self._receivers[type(message)](peer, message)

    def gone(self, peer: Peer) -> None:
        self.workforce.gone(peer)
        self.visits.gone(peer)
        if peer in self._context.node_at:
            self.buffer.away(self._store(peer))
            self.visits.divert_unless_back(self._store(peer))

    def moved(self, presence: Presence, before: State) -> None:
        if presence.kind is Kind.WORKER:
            self.workforce.moved(presence)
        if presence.kind is not Kind.STORAGE or presence.state is EXPIRED:
            return
        store = self.buffer.store(self._context.catalog.node_ids[presence.name])
        if presence.state is UP:
            self.visits.spare(store)
            self._returned(self.buffer.back(store))
            return
        if before is UP and presence.peer is not None:
            self.visits.divert_soon_from(store)
        self.buffer.away(store)
        if presence.state is DOWN:
            self.buffer.set_aside(store)

    def expect(self, reports: list[tuple[Peer, worker.Report]]) -> None:
        self.workforce.expect(reports)

    def dismissed(self, results: list[worker.Result]) -> None:
        self.workforce.dismissed(results)

    def applied(self, record: r.Record, unclaimed: Unclaimed) -> None:
        if isinstance(unclaimed, np.ndarray):
            self.buffer.release_all(staged := self.staged(unclaimed))
            self.steering.released_all(staged)
        elif unclaimed:
            self.buffer.release(list(unclaimed))
            self.steering.released(unclaimed)
        if isinstance(record, r.Committed):
            self.steering.committed(record.results)
            if self.workforce.committed(record.results):
                self.replanner.tasks_withdrawn()
            for campaign in {result.campaign for result in record.results}:
                self._retire(self.queues.all[campaign])
        elif not isinstance(
            record,
            r.Failed
            | r.Blamed
            | r.Suspected
            | r.UsualChanged
            | r.FailuresRefused
            | r.Absent
            | r.OutputsMoved
            | r.OutputsGone
            | r.OutputsFlagged
            | r.FilesFailing,
        ):
            self._decided(record)
        self.step_manager.applied(record)
        self.group_room.applied(record)

    def advance(self) -> None:
        """Each phase comes after those whose changes it must see within the step."""
        context = self._context
        self._returned(self.buffer.advance())
        self._follow_the_nodes()
        if kept := self.buffer.count_on_spares():
            self._returned(kept)
        self._settle_failures()  # before dispatch, so that no hopeless task gets a slot
        self.queues.advance()
        if context.now >= self._round_at or self._round_left:
            self._go_on_with_round()
        self.mover.mirroring.advance()
        # Before the steering, whose limits count what is still waiting.
        self.dispatcher.advance(self.group_room.left_bytes())
        self.giving_way.advance()  # after dispatch, so that only what is left over counts
        if not self.buffer.taking_in:
            self.mover.advance()  # before the steering, which would take the room
        self.step_manager.review_parents()
        self._recall()
        self.mover.mirroring.advance()  # spare mirrors yield the room that has just been booked
        self.visits.send_take_backs()
        if kept := self.buffer.send_deletes():  # last, so that each is judged on this step's claims
            self._returned(kept)
            context.wake(context.now)
        if any(not (node.presence.heard or node.given_up) for node in context.nodes):
            context.presences.hurry(self._waits_for_reads())
        self._set_round()

    def review(
        self, spec: CampaignSpec, tasks: TaskBatch, then: Callable[[CarouselError | None], None]
    ) -> None:
        self.replanner.review(spec, tasks, then)

    def review_buffer_limit(self, buffer_bytes: int, node_bytes: int | None = None) -> None:
        self.replanner.review_buffer_limit(buffer_bytes, node_bytes)

    def retry(self, campaign: Campaign, tasks: NDArray[np.int32], then: Callable[[], None]) -> None:
        if not campaign.reads_tape:  # it needs no room in the buffer
            if len(tasks):
                self._context.set_tasks(
                    campaign.id, tasks, TaskState.OPEN, "by the owner", r.Cause.OWNER
                )
            then()
            return
        tasks = tasks[~trials.awaits_approval(campaign, tasks)]
        self.replanner.retry(self.queues.all[campaign.id], tasks, then)

    def staged(self, files: NDArray[np.int32]) -> NDArray[np.int32]:
        return files[self.buffer.counted[files]]

    def spare_outputs(self, root: Campaign, until: float) -> None:
        self.step_manager.spare(root, until)

    def steps_halted(self, root: Campaign) -> AbstractContextManager[None]:
        return self.step_manager.halted(root)

    def yet_to_form(self, step: Campaign, keys: NDArray[Any]) -> NDArray[np.bool_]:
        return self.step_manager.readers[step.id].builder.wanted_among(keys)

    def steps_behind(self) -> list[Campaign]:
        return self.step_manager.behind()

    def has_queued_tasks(self, campaign: int) -> bool:
        queue = self.queues.all[campaign]
        return self.admissions.waits(queue) or queue.campaign in self.steps_behind()

    def quota_left(self, campaign: Campaign) -> float:
        return self.group_room.quota_left(campaign)

    def is_being_weighed(self, campaign: int) -> bool:
        has_job = self.admissions.indexing or self.replanner.busy
        return has_job and self.admissions.is_undecided(self.queues.all[campaign])

    def crowded_out(self, campaign: int) -> bool:
        queue = self.queues.all[campaign]
        by_plan = campaign in self.replanner.crowded_out or campaign in self.replanner.behind_paused
        return by_plan or self.admissions.is_crowded_out(queue)

    def deleting_for(self, campaign: int) -> set[int]:
        readers, queue = self.queues.readers, self.queues.all[campaign]
        nodes: set[int] = set()
        for copy in (
            self.buffer.doomed() if queue.campaign.unfinished and queue.campaign.reads_tape else ()
        ):
            node = copy.store.node.facts.id
            if node not in nodes and (not readers or readers.may_read(campaign, copy.file)):
                nodes.add(node)
        return nodes

    def usage(self) -> Usage:
        return usage(self._context.catalog, self)

    def cartridge_map(self) -> CartridgeMap:
        return self.figures.cartridge_map()

    def sample(self) -> Sample:
        return self.figures.sample()

    def file_story(self, file: int) -> str:
        return self.figures.file_story(file)

    def task_story(self, campaign: Campaign, task: int) -> str:
        return self.figures.task_story(self.queues.all[campaign.id], task)

    def running(self, campaign: Campaign, task: int) -> list[tuple[int, str, Peer | None]]:
        """The task's attempts, each with its worker's host and connection."""
        runs = self.queues.all[campaign.id].runs.get(task, ())
        return [(run.attempt, run.worker.host.name, run.worker.peer) for run in runs]

    def workers_to_await(self) -> int:
        """For the next leader: how many may hold attempts, or 0 if that is not known yet."""
        workforce, earlier = self.workforce, self._context.settings.earlier_workers
        if not (self.awaits_workers or workforce.counts_the_absent):
            return workforce.count
        return earlier and workforce.count + max(earlier - workforce.returned, 0)

    def hosts(self) -> list[str]:
        """Those that have a worker connected."""
        return list(self.workforce.hosts)

    def _follow_the_nodes(self) -> None:
        shares = self.buffer.shares
        if self.buffer.measure():
            self.steering.reconsider()
            self._review_stranded()
            if self.buffer.shares != shares:
                for store in self.buffer.stores:
                    if store.used_bytes > store.node.target_bytes:  # it would refuse its reads
                        self.visits.divert_from(store)
                self.replanner.replan()
        if self.awaits_workers:
            self._await_workers()

    def _waits_for_reads(self) -> bool:
        """Whether a campaign waits for a plan, or could run more tasks if it had their inputs."""
        if any(map(self.admissions.waits, self.queues.on_tape.values())):
            return True
        return not self.awaits_workers and any(
            queue.open_tasks > len(queue.runs) and not (queue.ready_tasks() or queue.stalled)
            for queue in self.queues.live.values()
        )

    def _settle_failures(self) -> None:
        is_seeking = self.awaits_workers or self.queues.searching or self.buffer.taking_in
        self.blame.advance(tasks_known=not is_seeking)
        self.step_manager.advance(workers_known=not self.awaits_workers)
        if self.workforce.changed:
            self.workforce.count_slots()
            self.steering.reconsider()
            self.admissions.review_lines()
            self._preemption_due = True

    def _recall(self) -> None:
        steering, lack = self.steering, self.steering.lack
        if self.outages.advance():
            self.media.reroute_all()
            self.admissions.reach_again()
            steering.reconsider()
        self.admissions.advance()
        if not self.buffer.taking_in:  # between the step's last new claim and its first read
            self.media.advance(self.buffer.by_file)
        self._order_reads()
        self._preemption_due |= self.replanner.found_blockers() or self.yielding.is_due
        if (self._preemption_due or steering.lack is not lack) and not self.awaits_workers:
            self._preemption_due = False
            self.yielding.review()  # after the steering, which finds who keeps the drives idle
            self.preemption.review()
            self.holds.review()
        self.admissions.enrol_the_stuck()
        self.replanner.advance()
        if self.buffer.unwanted:  # a campaign has just stood aside, and its reads are taken back
            self._order_reads()

    def _order_reads(self) -> None:
        self.steering.advance(workers_known=not self.awaits_workers)

    def _relist(self, queues: Iterable[TaskQueue]) -> None:
        for queue in queues:
            self.steering.roster.changed(queue)

    def _retire(self, queue: TaskQueue) -> None:
        """Stop looking after a campaign that will never read a file again."""
        over = not queue.open_tasks or queue.campaign.facts.phase == Phase.CANCELLED
        if over and self.queues.retire(queue):
            self.blame.forget(queue, None)
            self.admissions.stopped(queue)
        elif not queue.open_tasks:  # it may have ended, with abandoned tasks that could be retried
            self.admissions.regroup([queue])

    def _changed(self, queue: TaskQueue) -> None:
        """What a campaign has left to read, or how urgently, is not as it was."""
        if queue.id in self.queues.sweep_places:
            self.replanner.replan()
        self._relist([queue])

    def _review_stranded(self) -> None:
        stranded.review(self._context, self.buffer, self.queues, self.visits.being_read)

    def _store(self, peer: Peer) -> Store:
        return self.buffer.store(self._context.node_at[peer].facts.id)

    def _staged(self, peer: Peer, message: storage.Staged) -> None:
        copies = self.buffer.told_staged(self._store(peer), message.copies)
        self.visits.arrived(copies)
        self.queues.staged(copies)

    def _removed(self, peer: Peer, message: storage.Removed) -> None:
        rot.record(self._context, message.rotted)
        self.buffer.removed(self._store(peer), message.copies)

    def _storage_hello(self, peer: Peer, hello: storage.StorageHello) -> None:
        self._returned(self.buffer.hello(self._store(peer), hello, self.visits.visit_of))

    def _returned(self, copies: list[Copy]) -> None:
        if copies:
            self.visits.arrived(copies)
            if not self.awaits_workers:
                self.queues.staged(copies)
        for files in self.buffer.take_found():
            self.visits.found(files)
            if not self.awaits_workers:
                self.queues.found(files)
            elif not self.buffer.taking_in:  # reads are ordered before the workers are back
                self.queues.weigh_later(self.queues.live.values())

    def _tape_hello(self, peer: Peer, hello: tape.TapeHello) -> None:
        self.visits.hello(peer, hello)
        self.steering.reconsider()
        if self.replanner.busy:
            self.replanner.replan()

    def _online_files(self, peer: Peer, asked: tape.OnlineFiles) -> None:
        context, answer = self._context, tape.FileNeeds()
        if self.visits.libraries.at(peer):
            answer = needs_of(context, self.buffer, asked, self.visits.trusted)
        (context.send if answer.needs.strip(b"\0") else context.send_eager)(peer, answer)

    def _await_workers(self) -> None:
        context = self._context
        if context.now < (until := self.workforce.awaited_until()):
            context.wake(until)
        elif self.queues.readers:
            self.awaits_workers, self._preemption_due = False, True
            self.queues.scan(list(self.queues.live.values()))

    def _decided(self, record: r.Record) -> None:
        self._preemption_due = True
        self.figures.stalls.note(record)
        first = isinstance(record, r.Declared) and not self.queues.known
        if isinstance(record, MOVED_BY) or first:  # which takes the share of a node that never came
            self.replanner.review_split()
        match record:
            case r.Declared():
                self.queues.add_new()
                self.workforce.count_slots_of(queue := self.queues.all[self.queues.known - 1])
                self.preemption.watch(queue)
                self.admissions.consider(queue)
            case r.TasksListed():
                self.admissions.consider(self.queues.all[record.campaign])
            case r.Approved(opens=True):
                self.workforce.recount()
                self.admissions.consider(self.queues.all[record.campaign])
            case r.Closed() | r.Approved():
                self._retire(self.queues.all[record.campaign])
            case r.TasksAdded():
                self._tasks_added(self.queues.all[record.campaign])
            case r.Settled():
                self.buffer.heated()
                self._returned([])
                self._review_stranded()
            case r.PhaseChanged():
                self._phase_changed(record)
            case r.TasksChanged():
                self._tasks_changed(record)
            case r.Paused() | r.Amended() | r.OutputsAccepted() | r.RedoForgotten() | r.TakenUp():
                self._steered(record)
            case r.CampaignHeld() | r.CampaignReleased():
                self.queues.upset(queue := self.queues.all[record.campaign])
                self._relist([queue])
            case r.TasksFormed() | r.TasksRepeated() | r.Growing():
                self._step_grew(record)
            case r.Reconfigured():
                self._reconfigured(self.queues.all[record.campaign])
            case r.RevisionWithdrawn():
                self._voided(queue := self.queues.all[record.campaign], list(queue.runs))
            case r.AttemptsVoided():
                queue, tasks = self.queues.all[record.campaign], r.unpack(record.tasks).tolist()
                self._voided(queue, [task for task in tasks if task in queue.runs])
            case r.FilesAdded():
                self.buffer.fit_inventory()
            case r.FilesMoved():
                self._inventory_changed()
            case r.FilesCorrected():
                self.buffer.give_up_outdated()
                for queue in self.queues.running.values():  # a worker may have cached such a copy
                    self.workforce.cancel_waiting(queue)
                self._inventory_changed()
            case r.WrittenOff():
                self.buffer.write_off(self.buffer.store(record.node))
            case r.DeletesWrittenOff():
                self.buffer.write_off_deletes(self.buffer.store(record.node))
            case r.Limited() | r.CapSet() | r.CartridgeHeld() | r.KeptFor():
                self.steering.enforce_limits()
                if isinstance(record, r.CartridgeHeld):
                    self.media.review_holds()
                    self.replanner.replan()
            case r.GroupSet() | r.GroupRemoved() | r.TokenIssued() | r.OwnerChanged():
                self._party_changed(record)
            case r.TapeRelieved() if record.floor:
                self.visits.spare_the_others(record.library)
            case r.HostDrained():
                self.workforce.review_host(record.host)
            case r.PoolAdded():
                self.workforce.add_pool(record.name)

    def _tasks_added(self, queue: TaskQueue) -> None:
        self.workforce.recount()
        if queue.campaign.single:  # or it was planned
            self._changed(queue)
        else:
            self._relist([queue])
        self.media.check_again()

    def _step_grew(self, record: r.TasksFormed | r.TasksRepeated | r.Growing) -> None:
        queue = self.queues.all[record.campaign]
        queue.fit_columns()
        if not isinstance(record, r.TasksFormed):
            self.workforce.recount()
        if queue.campaign.reads_tape:
            self.queues.bring_back(queue)
            self._relist([queue])
            self.admissions.consider(queue)

    def _inventory_changed(self) -> None:
        self.media.forget(self._context.catalog.files.replaced[-1].ids)
        self.steering.rerouted()
        self._relist(self.queues.requests.values())
        self.replanner.replan()

    def _party_changed(self, record: r.Record) -> None:
        table = self.queues.all
        if isinstance(record, r.OwnerChanged):
            root = table[record.campaign].campaign
            supplier = root.step and root.step.supplier
            queues = [table[x.id] for x in root.family + (supplier.family if supplier else [])]
        elif isinstance(record, r.TokenIssued):
            owner_of = self._context.catalog.owner_of
            queues = [it for it in table.values() if owner_of(it.campaign) == record.name]
        else:
            queues = list(table.values())
        self.queues.find_parties(queues)
        self.admissions.regroup(queues)
        self._relist(queues)

    def _phase_changed(self, record: r.PhaseChanged) -> None:
        queue = self.queues.all[record.campaign]
        if record.phase == Phase.ACTIVE:
            self.queues.start(queue)
            self.queues.scan([queue])
            if queue.campaign.step:
                self.steering.slots.share()
            self._relist([queue])
            queue.probe_at(record.at)
            self.media.check_again()
        else:
            if queue.id in self.queues.sweep_places:
                self.replanner.replan()
            self.queues.stop(queue)
            self.blame.forget(queue, None)
            self.workforce.cancel_hopeless(queue, queue.runs)
            self.admissions.stopped(queue)
            self._retire(queue)

    def _tasks_changed(self, record: r.TasksChanged) -> None:
        if record.state == TaskState.SUPERSEDED:
            return
        queue, tasks = self.queues.all[record.campaign], r.unpack(record.tasks)
        self.queues.states_changed(queue, tasks, record.state)
        self.admissions.regroup([queue])
        if record.state == TaskState.OPEN:
            self._reopened(record)
            return
        few = tasks.tolist() if len(tasks) <= MAX_TASKS_BY_NAME else None
        self.blame.forget(queue, few)
        self.queues.close(queue, tasks)
        self.workforce.cancel_hopeless(queue, few or queue.runs)
        if queue.id not in self.queues.requests:
            self.replanner.tasks_withdrawn()
        if few is None:
            self._changed(queue)
        if record.state == TaskState.DEFERRED and queue.campaign.reads_tape:
            by_owner = record.cause not in (r.Cause.OTHER, r.Cause.PARENT)
            self.preemption.deferred(queue, by_owner=by_owner)

    def _voided(self, queue: TaskQueue, tasks: list[int]) -> None:
        self.workforce.cancel_hopeless(queue, tasks)
        for task in tasks:
            if task not in queue.runs:
                self.queues.requeue(queue, task)

    def _reopened(self, record: r.TasksChanged) -> None:
        queue, tasks = self.queues.all[record.campaign], r.unpack(record.tasks)
        if record.cause is r.Cause.PARENT:
            self.media.check_again()
        elif record.cause is not r.Cause.READABLE:
            self.blame.reset(queue)
            if queue.campaign.reads_tape:
                self.media.forget(queue.campaign.tasks.inputs_of(tasks))
        self.workforce.recount()
        is_suspect = ~trials.is_of_the_bulk(queue.campaign, tasks)  # which its failures mark
        self.queues.reopen(queue, tasks, suspect=is_suspect & (record.cause is not r.Cause.PARENT))
        self.steering.roster.reopened(queue, tasks)
        self._relist([queue])
        if record.cause is r.Cause.LATER_SWEEP:
            self.preemption.sweep_begun(queue)
        elif not self.buffer.servable[queue.campaign.tasks.inputs_of(tasks)].all():
            self._changed(queue)

    def _steered(
        self, record: r.Paused | r.Amended | r.OutputsAccepted | r.RedoForgotten | r.TakenUp
    ) -> None:
        if isinstance(record, r.Paused | r.Amended):
            self._amended(record)
            return
        # To the scheduler, `held_by` is a pause of all that stems from the campaign.
        for member in with_all_made_from(self.queues.all[record.campaign].campaign):
            self._amended(r.Paused(record.at, member.id, not member.may_run))

    def _amended(self, record: r.Paused | r.Amended) -> None:
        queue = self.queues.all[record.campaign]
        self.queues.upset(queue)
        self.admissions.regroup([queue])
        if isinstance(record, r.Paused):
            self._relist([queue])
            if record.paused:
                self.workforce.cancel_waiting(queue)
            queue.probe_at(record.at)
            return
        if record.command is not None:
            self.workforce.cancel_waiting(queue)
            self._mended(queue)
        if record.priority is not None:
            self.steering.slots.share()
            self._changed(queue)

    def _reconfigured(self, queue: TaskQueue) -> None:
        is_mended = queue.is_mended
        self.workforce.reconfigured(queue)
        if is_mended:
            self._mended(queue)
        self.queues.upset()
        self.preemption.watch(queue)
        self.steering.reconsider()

    def _mended(self, queue: TaskQueue) -> None:
        self.blame.reset(queue)
        self.preemption.mended(queue)

    def _in_motion(self) -> bool:
        running = any(queue.runs or queue.again for queue in self.queues.running.values())
        if running or self.visits.reading or self.blame.unsettled:
            return True
        # Only a round finds that tasks which may not start have waited too long.
        return any(
            q.at_work and not (q.stalled or q.stuck)
            for q in self.queues.running.values()
            if q.campaign.reads_tape
        )

    def _set_round(self) -> None:
        """Bring the next round forward if a campaign needs it sooner, whatever the others' run
        times. A crowd is asked only once a round, and its rounds are spaced by its size.
        """
        context = self._context
        if self._round_at == math.inf:
            if not self._in_motion():
                return
            self._round_from = context.now
            self.figures.set_in_motion()
        due_at = self.blame.due_at(tape_idle=not self.visits.reading)
        crowd = len(self.queues.running)
        crowd_s = ROUND_S_PER_CAMPAIGN * crowd * (crowd > CROWD_CAMPAIGNS)
        if not crowd_s or self._round_at == math.inf:
            self._wanted_round_s = self._round_s()
        self._round_at = min(
            self._round_at,
            self._round_from + max(self._wanted_round_s, crowd_s, self.workforce.look_s),
            max(due_at, self._round_from + max(context.durations.due_round_s, crowd_s)),
        )
        context.wake(max(self._round_at, context.now))

    def _round_s(self) -> float:
        durations, round_s, unknown = self._context.durations, math.inf, False
        for queue in self.queues.running.values():
            if (run_s := queue.times.soonest_s) is None:
                unknown |= bool(queue.runs)
            elif queue.open_tasks:
                round_s = min(round_s, max(run_s / ROUNDS_PER_RUN, durations.least_round_s))
        if unknown or round_s == math.inf:
            idle_s = max(durations.idle_round_s, self.timing.mount_s if self.timing else 0)
            return min(round_s, idle_s)
        return round_s

    def _go_on_with_round(self) -> None:
        """Do the whole round, or beside a crowd one part of it."""
        self._round_left = self._round_left or self._round()
        for _ in self._round_left:
            if len(self.queues.running) > ROUND_PORTION:
                self._context.wake(self._context.now)
                return
        self._round_left, self._preemption_due = None, True

    def _round(self) -> Iterator[None]:
        """Do the work that no single event calls for, and yield between its parts."""
        self._round_at = math.inf
        least_s = self._context.durations.late_answer_s
        if self.workforce.has_deadlines:
            self.workforce.recount()
        if not self.awaits_workers:
            silence.review(self._context, self.queues, self.workforce, least_s)
        self.dispatcher.rebalance()
        yield
        self.blame.review(tape_idle=not self.visits.reading)
        for number, queue in enumerate(list(self.queues.running.values())):
            if number % ROUND_PORTION == 0:
                yield
            if queue.id not in self.queues.running:
                continue
            queue.times.observe(self._context.now, len(queue.runs))
            if (queue.runs or queue.times.unseen) and not self.awaits_workers:
                self.dispatcher.duplicate_stragglers(queue, least_s)
            if queue.held:
                self.queues.weigh_held(queue)
            queue.review_short_of_room()
            queue.feel_pulse(self._context.now, self._context.durations)
            if queue.short_of_room and not self.awaits_workers:
                void_forerunners(self._context, queue)
            self.queues.let_sleep(queue)
            if queue.id not in self.queues.running:
                self.figures.stalls.pulse(queue)
        yield
        self._review_stranded()
        yield
        self.steering.slots.share()
        yield
        self.figures.mark()
