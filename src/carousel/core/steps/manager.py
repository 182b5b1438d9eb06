"""All the steps of a site, for one term: it tells each what has happened, and sets their order."""

import contextlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.claims import passes_through, unfinished_supplier
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.catalog.ties import head_of, raw_steps_from, read_together
from carousel.core.context import Context
from carousel.core.interface import Commit, Peer
from carousel.core.recall.campaign_admission import CampaignAdmission
from carousel.core.steps.cascade import source_of
from carousel.core.steps.early_tasks import EarlyRedoTasks
from carousel.core.steps.intermediates import NODES_FRACTION, IntermediateOutputs
from carousel.core.steps.reader import Reader
from carousel.core.steps.undelivered import Undelivered
from carousel.core.tasks.attempts import Run, StartLimit
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.storage import PaceOutputs
from carousel.protocol.worker import Result


class StepManager:
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues],
        admissions: CampaignAdmission,
        cancel: Callable[[list[Run]], None],
        bars_reads: Callable[[Campaign], bool],
    ) -> None:
        self._buffer, queues = parts
        self._admissions, self._cancel, self._bars_reads = admissions, cancel, bars_reads
        self.awaited_suppliers: dict[Campaign, Campaign] = {}  # by the root that waits for each
        self._told: dict[Peer, tuple[list[list[int]], list[int]]] = {}  # what each node paces
        self._kept_out: set[Campaign] = set()  # suppliers whose steps give up their claims for them
        self._undelivered = Undelivered(context, queues)
        self._early_tasks = EarlyRedoTasks(context, admissions, self._kept_out)
        self._context, self._queues, self._campaigns = context, queues, context.catalog.campaigns
        self.readers: dict[int, Reader] = {}  # by campaign
        self._intermediates: dict[int, IntermediateOutputs] = {}  # by root
        self._busy: dict[int, Reader] = {}  # those that may have work
        self._halts: Counter[Campaign] = Counter()  # by the campaign that reads tape
        self._stopped: defaultdict[StartLimit, set[Campaign]] = defaultdict(set)
        self._any_set_aside = bool(context.catalog.site.set_aside_floor)  # ever
        for campaign in context.catalog.unsealed():
            self._add(campaign)
            if campaign.active and not campaign.reads_tape:
                queues.start(queues.all[campaign.id])

    def spare(self, root: Campaign, until: float) -> None:
        """A redo is working out what it needs, so no output of the production is removed."""
        if intermediates := self._intermediates.get(root.id):
            intermediates.spared_until = until
        for reader in root.readers:
            self.spare(reader, until)

    def leftovers(self, root: Campaign) -> tuple[int, str]:
        """How many of its intermediate outputs stay for a file that no step read, and one such."""
        intermediates = self._intermediates.get(root.id)
        return (intermediates.leftovers, intermediates.leftover_name) if intermediates else (0, "")

    @contextlib.contextmanager
    def halted(self, source: Campaign) -> Iterator[None]:
        """A redo is at work on the steps that follow this campaign."""
        self._halts += {source: 1}
        try:
            yield
        finally:
            self._halts -= {source: 1}
            self._stop_halted()

    def _stop_halted(self) -> None:
        steps = (it.campaign for it in self.readers.values()) if self._halts else ()
        self._stop(StartLimit.REDO, set(filter(self._is_halted, steps)))

    def _stop(self, limit: StartLimit, campaigns: set[Campaign]) -> None:
        """Have this limit stop these campaigns, and no others."""
        if not (campaigns or self._stopped[limit]):
            return
        freed, self._stopped[limit] = self._stopped[limit] - campaigns, campaigns
        for campaign in campaigns | freed:
            self._queues.all[campaign.id].allow(limit, None if campaign in freed else 0)
        if freed:
            self._context.wake(self._context.now)

    def _is_halted(self, campaign: Campaign) -> bool:
        if self._any_set_aside and campaign.set_aside_by:
            return True
        return bool(self._halts) and source_of(campaign) in self._halts

    def behind(self) -> list[Campaign]:
        """Return the steps whose parents must commit nothing for now."""
        return [it.campaign for it in self._busy.values() if it.follower and it.follower.is_behind]

    def applied(self, record: r.Record) -> None:
        if isinstance(record, r.Declared):
            self._add(self._campaigns[-1])
            self._changed(self._campaigns[-1], record)
        elif isinstance(record, r.Committed):
            if self.readers or self._intermediates:
                by_campaign: defaultdict[int, list[Result]] = defaultdict(list)
                for result in record.results:
                    by_campaign[result.campaign].append(result)
                for number, results in by_campaign.items():
                    self._committed(self._campaigns[number], results)
        elif isinstance(record, r.OutputsFlagged):
            self._flagged(self._campaigns[record.campaign], record)
        elif isinstance(record, r.OutputsUnflagged) and record.flags & TaskFlag.DROPPED:
            self._changed(self._campaigns[record.campaign], record)
        elif isinstance(record, r.OutputsMoved):
            self._moved(self._campaigns[record.campaign], r.unpack(record.tasks))
        elif isinstance(record, r.TasksFormed):
            reader = self.readers[record.campaign]
            count = len(r.unpack(record.counts))
            reader.step_queue.offer(np.arange(reader.step.count - count, reader.step.count))
            self._parent_changed(reader.campaign)
        elif isinstance(record, r.AttemptsVoided) and record.campaign in self.readers:
            step_queue, rows = self.readers[record.campaign].step_queue, r.unpack(record.tasks)
            step_queue.forget(rows.tolist())  # their outputs may be about to be superseded
            step_queue.offer(rows)
        elif isinstance(record, r.OutputsDeleted) and record.intermediate:
            pass
        elif isinstance(record, r.OutputsAccepted | r.TakenUp):
            for each in self._intermediates.values():
                each.search()
        elif isinstance(record, r.FilesCorrected):  # a retired file may be back
            for reader in self.readers.values():
                if reader.follower and reader.campaign.facts.counts[TaskState.ABANDONED]:
                    self._busy[reader.campaign.id] = reader
                    reader.follower.consider(None)
        elif isinstance(record, r.ManifestsRead):
            if intermediates := self._intermediates.get(record.campaign):
                intermediates.search()
        elif isinstance(record, _CHANGES):
            self._changed(self._campaigns[record.campaign], record)

    def advance(self, *, workers_known: bool) -> None:
        context = self._context
        for reader in self.readers.values() if self._busy else ():  # parents come first
            campaign = reader.campaign
            if campaign.id not in self._busy or self._is_halted(campaign):
                continue
            if campaign.facts.phase == Phase.QUEUED and not campaign.reads_tape:
                context.set_phase(campaign.id, Phase.ACTIVE)
            if campaign.facts.phase != Phase.CANCELLED:
                reader.builder.advance()
                if passed := reader.builder.newly_passed:
                    reader.builder.newly_passed = []
                    self._consider(reader.step.parent, np.array(passed))
            if reader.queue.live and reader.follower and self._admissions.is_indexed(reader.queue):
                self._make_room(reader)
                reader.follower.advance(self._kept_out)
            if reader.queue.live and workers_known:
                reader.step_queue.advance()
            reader.listings.trim()
            if campaign.ended and not self._may_revive(reader):
                del self._busy[campaign.id]
        self._find_awaited_suppliers()
        of_all = list(self._intermediates.values())
        paced = [t for t in of_all if not all(member.ended for member in t.root.family)]
        for intermediates in of_all:
            if self._is_halted(intermediates.root):
                intermediates.forget_sightings()
            else:
                intermediates.remove()
        for intermediates in paced:
            if not self._is_halted(intermediates.root):
                self._cancel(intermediates.pace(len(paced)))
        if self._undelivered.paced:
            self._undelivered.advance()
        if paced or self._undelivered.paced or self._told:
            self._tell_nodes(paced)
        self._stop(StartLimit.DESTINATION, _families(context.backed_up))
        self._stop(StartLimit.SUPPLIER, _families(self.awaited_suppliers))
        self._stop_halted()

    def _find_awaited_suppliers(self) -> None:
        queued = (it for it in self._busy.values() if it.follower and not it.queue.live)
        pairs = ((it.step.parent, self._supplier_to_await(it)) for it in queued)
        self.awaited_suppliers = {parent: supplier for parent, supplier in pairs if supplier}

    def _supplier_to_await(self, reader: Reader) -> Campaign | None:
        """Return a new step's supplier, if the parent should commit nothing until that has ended.
        It then frees no file that the step is about to claim. But the supplier may need that room.
        """
        context, step = self._context, reader.campaign
        until = step.facts.declared.at + context.durations.supplier_wait_s
        if context.now >= until or step.facts.phase != Phase.QUEUED:
            return None
        supplier = unfinished_supplier(step)
        if not (supplier and read_together(context.catalog, step, reader.step.parent)):
            return None
        queue = self._queues.all[supplier.id]
        stopped = supplier.facts.phase > Phase.ACTIVE or (queue.live and queue.stalled)
        if (
            stopped
            or not queue.open_tasks
            or self._is_kept_out(supplier, reader.step.parent.family)
        ):
            return None
        context.wake(until)
        return supplier

    def _unread(self, supplier: Campaign) -> np.ndarray:
        files = supplier.claimed_inputs()
        return np.asarray(files[~self._buffer.counted[files]])

    def _is_kept_out(self, supplier: Campaign, holders: list[Campaign]) -> bool:
        """Say whether a shared file may have to wait until the holders have freed some files."""
        catalog, unread, index = self._context.catalog, self._unread(supplier), self._queues.readers
        readers = index.of(unread, 1) if index and any(map(self._bars_reads, holders)) else ()
        if not all(catalog.campaigns[it].root.supplies for it, _, _ in readers):
            return True  # it is read at the pace of its other readers, which may be the holders'
        gaps = (store.room_bytes - store.used_bytes for store in self._buffer.stores)
        return bool(len(unread) and catalog.files.size[unread].max() > max(gaps, default=0))

    def _make_room(self, reader: Reader) -> None:
        """Have a step give up its claims if its shared files are to be copied again, and cannot be
        read beside them. The limit in time covers any way in which it bars them unnoticed.
        """
        context, supplier = self._context, reader.step.supplier
        if not supplier or supplier in self._kept_out:
            return
        holders = [*head_of(reader.campaign).family, *raw_steps_from(head_of(reader.campaign))]
        for redo in supplier.family:
            if redo.active and redo.facts.counts[TaskState.OPEN] and len(self._unread(redo)):
                until = redo.facts.declared.at + context.durations.supplier_wait_s
                knows_room = all(node.presence.heard or node.given_up for node in context.nodes)
                if context.now >= until or (knows_room and self._is_kept_out(redo, holders)):
                    self._kept_out.add(supplier)
                    self._supply_changed(reader)
                    return
                context.wake(until)

    def review_parents(self) -> None:
        """Tell each step that reads tape whether its parent can run. Call this before recalls."""
        for reader in list(self._busy.values()):  # early tasks may wake a step that had ended
            if reader.follower and not (self._any_set_aside and reader.campaign.set_aside_by):
                for member in reader.step.parent.family:
                    if queue := self._queues.on_tape.get(member.id):
                        self._early_tasks.review(queue)
                live = filter(
                    None, (self._queues.live.get(m.id) for m in reader.step.parent.family)
                )
                is_sick = any(queue.open_tasks and (queue.stalled or queue.stuck) for queue in live)
                if shared := reader.step_queue.shared:
                    is_sick |= shared.needs_owner or not all(
                        m.ended for m in shared.supplier.family
                    )
                self._admissions.note_parent(reader.queue, is_sick=is_sick)

    def _may_revive(self, reader: Reader) -> bool:
        """Say whether a step has yet to see if its parent has taken abandoned tasks up again."""
        waits = reader.campaign.active and reader.campaign.facts.counts[TaskState.ABANDONED]
        return bool(waits and reader.follower and not reader.follower.caught_up)

    def holds_back(self, root: Campaign) -> bool:
        return root in self._stopped[StartLimit.DESTINATION]

    def _tell_nodes(self, paced: list[IntermediateOutputs]) -> None:
        families = [[member.id for member in intermediates.root.family] for intermediates in paced]
        excused = [c.id for t in paced if t.excuse_due for c in t.root.family]
        excused, undelivered = excused + self._undelivered.excused, list(self._undelivered.paced)
        share, floor = (
            NODES_FRACTION / max(len(paced), 1),
            self._context.catalog.site.restored_floor,
        )
        order = PaceOutputs(families, share, excused, undelivered, floor)
        told = families, undelivered
        for peer in self._context.node_at:
            if excused or self._told.get(peer, ([], [])) != told:
                self._context.send(peer, order)
        self._told = dict.fromkeys(self._context.node_at, told) if any(told) else {}
        for intermediates in paced:
            intermediates.excuse_due = False

    def _add(self, campaign: Campaign) -> None:
        if campaign.step and (reading := campaign.spec.outputs_of):
            parts = self._queues, self._admissions
            reader = Reader(self._context, parts, campaign, campaign.step, reading)
            self.readers[campaign.id] = self._busy[campaign.id] = reader
            if above := self.readers.get(campaign.step.parent.id):
                reader.builder.follow(above.builder)
            self._review_intermediates(campaign.step.parent)
        self._review_intermediates(campaign.root)

    def _review_intermediates(self, root: Campaign) -> None:
        through = passes_through(root)
        self._undelivered.watch(root)
        if through and root.id not in self._intermediates:
            self._intermediates[root.id] = IntermediateOutputs(
                self._context, self._queues, root, self.readers
            )
        elif not through and root.id in self._intermediates:
            del self._intermediates[root.id]
            for member in root.family:
                self._queues.all[member.id].allow(StartLimit.STEPS, None)
        for reader in root.readers:
            if reader.id < self._queues.known:
                self._queues.all[reader.id].use_reserve(through)

    def _readers_of(self, root: Campaign) -> list[Reader]:
        live = (c for c in root.readers if c.facts.phase != Phase.CANCELLED)
        return [self.readers[campaign.id] for campaign in live]

    def _consider(self, root: Campaign, keys: np.ndarray) -> None:
        if intermediates := self._intermediates.get(root.id):
            intermediates.consider(keys)

    def _committed(self, campaign: Campaign, results: list[Result]) -> None:
        root, own = campaign.root, self.readers.get(campaign.id)
        if intermediates := self._intermediates.get(root.id):
            for result in results:
                intermediates.committed(result.size)
        if root.supplies and root.supplies.reads_tape and campaign.ended:
            self._supply_changed(self.readers[root.supplies.id])
        if not (own or root.readers):
            return
        rows = [result.task for result in results]
        keys = root.versions.keys(campaign, np.array(rows, np.int32))
        if own:
            own.step_queue.forget(rows)
            self._consider(own.step.parent, own.step.sources_of(keys)[0])
        commits = dict(zip(keys.tolist(), map(Commit.of, results), strict=True))
        if intermediates:
            intermediates.learn(commits)
        for reader in self._readers_of(root):
            if not reader.campaign.ended:
                reader.listings.learn(commits)
                reader.builder.matches.note(commits.values())
                reader.builder.arrived(list(commits))
                reader.step_queue.offer(its := reader.rows_reading(keys))
                if reader.follower:
                    reader.follower.consider(its[reader.campaign.follows(its)])

    def _moved(self, campaign: Campaign, tasks: np.ndarray) -> None:
        """A copy may have been found of an output that was dropped, or called lost."""
        intermediates = self._intermediates.get((root := campaign.root).id)
        if intermediates and campaign.undropped(tasks).any():
            intermediates.recount()
        for reader in self._readers_of(root):
            if reader.campaign.facts.counts[TaskState.UNREADABLE]:
                rows = reader.rows_reading(root.versions.keys(campaign, tasks))
                rows = rows[reader.campaign.state[rows] == TaskState.UNREADABLE]
                reader.step_queue.offer(rows)
                if reader.follower:
                    reader.follower.consider(rows)
                self._context.wake(self._context.now)

    def _flagged(self, campaign: Campaign, record: r.OutputsFlagged) -> None:
        if record.flags & TaskFlag.DELIVERED and campaign.root.id in self._intermediates:
            tasks = r.unpack(record.tasks)
            self._intermediates[campaign.root.id].arrived(
                campaign.root.versions.keys(campaign, tasks)
            )

    def _parent_changed(self, root: Campaign) -> None:
        for reader in self._readers_of(root):
            self._busy[reader.campaign.id] = reader

    def _changed(self, campaign: Campaign, record: r.Record) -> None:
        """Something rare, after which everything near is looked at again."""
        root, own = campaign.root, self.readers.get(campaign.id)
        state = record.state if isinstance(record, r.TasksChanged) else None
        if own:
            self._busy[campaign.id] = own
            self._own_change(own, record)
        self._tell_followers(campaign, record)
        self._early_tasks.changed(campaign)
        if root.supplies:
            self._supply_changed(self.readers[root.supplies.id])
        if state in (TaskState.HELD, TaskState.UNREADABLE, TaskState.DEFERRED):
            self._undelivered.watch(root)
            self._parent_changed(root)  # they may have been given up before, and its steps ended
            return
        self._review_intermediates(root)
        self._parent_changed(root)
        for reader in self._readers_of(root):
            reader.builder.parent_changed()
            reader.step_queue.search()
            if isinstance(record, r.TasksChanged) and state == TaskState.SUPERSEDED:
                reader.listings.forget()
                reader.builder.superseded(root.versions.keys(campaign, r.unpack(record.tasks)))
        for near in (root, own.step.parent) if own else (root,):
            if intermediates := self._intermediates.get(near.id):
                intermediates.search()

    def _supply_changed(self, reader: Reader) -> None:
        reader.step_queue.supplier_changed()
        if reader.step.supplier and not unfinished_supplier(reader.campaign):
            self._kept_out.discard(reader.step.supplier)
        if reader.follower:
            self._busy[reader.campaign.id] = reader
            reader.follower.consider(None)
            self._tell_those_below(reader.campaign, None)
            self._early_tasks.changed(reader.campaign)
            self._admissions.consider(reader.queue)

    def _tell_followers(self, campaign: Campaign, record: r.Record) -> None:
        root, own = campaign.root, self.readers.get(campaign.id)
        rows = r.unpack(record.tasks) if isinstance(record, r.TasksChanged) else None
        if own and own.follower:
            own.follower.consider(rows)
        if root.readers:
            self._tell_those_below(
                root, None if rows is None else root.versions.keys(campaign, rows)
            )
        if isinstance(record, r.TasksChanged) and record.state == TaskState.SUPERSEDED:
            for follower in filter(None, (reader.follower for reader in self._readers_of(root))):
                follower.superseded()

    def _tell_those_below(self, root: Campaign, keys: np.ndarray | None) -> None:
        """The prospects of these tasks, or of all, may have changed."""
        for reader in self._readers_of(root):
            if reader.follower:
                self._busy[reader.campaign.id] = reader
                reader.follower.consider(
                    rows := None if keys is None else reader.rows_reading(keys)
                )
                its = None if rows is None else reader.step.key.values[rows]
                self._tell_those_below(reader.campaign, its)

    def _own_change(self, own: Reader, record: r.Record) -> None:
        if isinstance(record, r.TasksChanged) and record.state == TaskState.OPEN:
            own.step_queue.offer(r.unpack(record.tasks))
        elif isinstance(record, r.TasksChanged) and record.state != TaskState.SUPERSEDED:
            own.step_queue.forget((rows := r.unpack(record.tasks)).tolist())
            if record.cause == r.Cause.DISSOLVED:
                own.builder.released(np.unique(own.step.sources_of(own.step.key.values[rows])[0]))
        else:
            own.step_queue.search()


def _families(roots: Iterable[Campaign]) -> set[Campaign]:
    return {member for root in roots for member in root.family}


_CHANGES = (
    r.PhaseChanged | r.TasksChanged | r.TasksRepeated | r.Growing | r.OutputsDeleted
    | r.DestinationChanged | r.Reconfigured | r.Closed | r.TasksAdded | r.Approved
)  # fmt: skip
