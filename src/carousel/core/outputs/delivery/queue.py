"""Gets one campaign's outputs to its destination. One is delivered once a manifest lists it.

Only a window of the outputs that are owed is in hand. New commits enter it as they come. Whatever
found no place in it, or was refused, is found again by a sweep over the campaign's columns.
An output with a flaw is owed, and is neither sent nor listed until it stands.
"""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag
from carousel.core.catalog.standing import flaws, under_review
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.succession import unvouched
from carousel.core.context import Context
from carousel.core.interface import Commit, Lookup
from carousel.core.outputs.delivery import delivery_items, routines
from carousel.core.outputs.delivery.archiving import Archiving
from carousel.core.outputs.delivery.listings import record_listed
from carousel.core.outputs.delivery.manifest_writer import ManifestWriter, Posting
from carousel.core.outputs.delivery.order_runner import Listeners
from carousel.core.outputs.delivery.owed import SETTLED, Mask, Rows, flagged, owed
from carousel.core.outputs.delivery.predecessors import Predecessors
from carousel.core.outputs.delivery.redirect import deliver_again
from carousel.core.outputs.delivery.senders import LOOKUP_FILES, Senders
from carousel.core.outputs.replicas.needs import PAGE_TASKS, Need, Needs, Tasks, pages
from carousel.core.outputs.retention import may_go_unasked
from carousel.core.peers.node import LiveNode
from carousel.protocol.delivery import DeliverOutputs, Entry, OutputsDelivered
from carousel.protocol.worker import Result

WINDOW_OUTPUTS = 20_000
COLLECTED = "its output was collected, which a restore has forgotten, so it takes a redo"


class DeliveryQueue:
    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        needs: Needs,
        campaign: Campaign,
        writer: ManifestWriter,
        mark_dirty: Callable[["DeliveryQueue"], None],
    ) -> None:
        self.campaign, self.destination, self.writer = campaign, campaign.destinations[-1], writer
        self._context, self._needs, self.mark_dirty = context, needs, partial(mark_dirty, self)
        self.senders = Senders(context, listeners, self, self.mark_dirty)
        self.archiving = Archiving(context, campaign, partial(self.sweep_in, 0))
        self._predecessors = Predecessors(context, campaign)
        self.refusal = "", ""  # the latest: its task's name, and its cause
        self.ledger_trouble = ""
        self._in_hand: set[int] = set()  # tasks: unread, being read, queued or ordered
        self._unread: list[int] = []  # their files have to be looked up in the ledger
        self._arrived: set[int] = set()  # tasks that wait for a manifest
        self._failing: set[int] = set()  # nodes whose latest answer told of an outage
        self._bare: set[int] = set()  # nodes that miss a share: only the first report counts
        self._outages = 0  # that have begun. One at a route fails no manifest, so they count here
        self._reading = self._closed = False
        self._withheld = unvouched(campaign) or campaign.on_trial  # it then takes nothing in hand
        self._refusals = np.zeros(0, np.bool_)
        self._lost: set[int] = set()  # tasks whose output is only to be looked for there
        self._not_there: set[int] = set()  # those that have been, in vain
        self._counts: list[int] | None = None  # owed, refused and flawed; None until counted again
        self._cursor: int | None = None  # the next task of the sweep that is under way
        self._sweep_at: float | None = None
        self._vain_sweeps = 0
        self.sweep_in(0)

    @property
    def _refused(self) -> NDArray[np.bool_]:
        self._refusals = extended(self._refusals, self.campaign.tasks.count)  # it may have grown
        return self._refusals

    @property
    def owed(self) -> int:
        return self._counted()[0]

    @property
    def refused(self) -> int:
        """Of those owed: something was in their way when they were last tried."""
        return self._counted()[1]

    @property
    def flawed(self) -> int:
        """Of those owed: they do not stand. None of them counts as refused."""
        return self._counted()[2]

    @property
    def _is_withheld(self) -> bool:
        return self._withheld or under_review(self._context.catalog, self.campaign)

    def without_a_copy(self, *gone: Need) -> tuple[int, int]:
        """Count these outputs as owed and as refused. `ReplicaManager` has their alarm."""
        campaign = self.campaign
        found = (self._needs.needy(campaign, page, *gone) for page in pages(campaign))
        due = [tasks[self._due(tasks)] for tasks in found if len(tasks)]
        return sum(map(len, due)), sum(int(self._refused[tasks].sum()) for tasks in due)

    def unsought(self) -> int:
        return sum(len(self._to_seek(page)) for page in pages(self.campaign))

    def committed(self, result: Result, at: float) -> None:
        is_flawed = self._is_flawed(result.task)
        if self._counts:
            self._counts[0] += 1
            self._counts[2] += is_flawed
        if is_flawed:
            self.mark_dirty()  # it takes room all the same
            return
        if len(self._in_hand) + len(self._arrived) >= WINDOW_OUTPUTS or self._is_withheld:
            self.sweep_in(0)
            if self._withheld:  # no sweep comes, and what waits must still be weighed
                self.mark_dirty()
            return
        self._in_hand.add(result.task)
        if self.senders.sated:
            self._unread.append(result.task)
        else:
            self.senders.queue(Commit.of(result, at))
        self.mark_dirty()

    def changed(self, record: r.Record, tasks: Tasks) -> None:
        """The record has changed these tasks, other than by a commit. Counting anew takes a pass
        over the campaign, so the records that come all the time must not lead to that.
        """
        campaign = self.campaign
        if isinstance(record, r.OutputsMoved):
            self._lost.difference_update(tasks.tolist() if self._lost else ())  # a spare is found
            self.sweep_soon()
        elif isinstance(record, r.TasksChanged):
            if record.state == r.TaskState.SUPERSEDED:
                self._no_longer_owed(tasks[~flagged(campaign, tasks, SETTLED)])
        elif (campaign.state[tasks] == COMMITTED)[
            ~flagged(campaign, tasks, TaskFlag.DELIVERED)
        ].any():
            self._counts = None
            self.sweep_soon()

    def flaws_changed(self) -> None:
        self._counts = None

    def review_hold(self) -> None:
        """The hold of a restore, a trial or a review may have begun or ended."""
        self._withheld, self._sweep_at = unvouched(self.campaign) or self.campaign.on_trial, None
        self.sweep_in(0)

    def sweep_soon(self) -> None:
        if self._counts is None or self._counts[0]:
            self.sweep_in(self._context.durations.delivery_outage.first_s)

    def sweep_in(self, pause_s: float) -> None:
        when = self._context.now + pause_s
        if self._sweep_at is None or when < self._sweep_at:
            self._sweep_at = when
            self._context.timers.set(when, self.mark_dirty)

    def retry(self) -> int:
        if refused := self.refused:
            self._refused[:], self._counts, self._vain_sweeps = False, None, 0
            self.writer.open_anew()
            self.sweep_in(0)
        return refused

    def seek_again(self) -> int:
        """The owner may have put back the files of lost outputs that were not there."""
        if not self._not_there:
            return 0
        self._not_there.clear()
        self.sweep_in(0)
        return self.unsought()

    def close(self) -> None:
        """The campaign has another destination, or none."""
        self._closed = True
        self.senders.close()

    def advance(self) -> None:
        if self._closed or self._is_withheld:
            return
        self._sweep()
        self.senders.weigh()
        if self._unread and not (self._reading or self.senders.sated):
            tasks, self._unread, self._reading = self._unread, [], True
            then = partial(self._read, tasks)
            lookup = Lookup(self.campaign.id, np.sort(tasks), then, LOOKUP_FILES)
            self._context.ready.lookups.append(lookup)
        if self._in_hand and self.writer.get_ready(self.campaign):
            self.senders.give_orders()

    def carriers(self, task: int) -> Sequence[int]:
        if not self._is_owed(task) or task in self._arrived:
            return ()
        if task in self._lost:
            return range(len(self._context.nodes))
        return self.campaign.holder_at[2 * task : 2 * task + 2]

    def delivery_item_bytes(self) -> int:
        return sum(len(it.url) + 2 * len(it.path) for it in set(self.campaign.destinations))

    def order(self, token: int, commits: list[Commit]) -> DeliverOutputs:
        packed = delivery_items.delivery_items(self._context.catalog, self.campaign, commits)
        for delivery_item in packed:
            if (task := delivery_item.key.task) not in self._lost:
                delivery_item.holders = delivery_items.holders(
                    self._context.catalog, self.campaign, task
                )
            else:
                delivery_items.seek_everywhere(self._context.catalog, self.campaign, delivery_item)
        on_tape = self.destination.until == "on_tape"
        routes = self.writer.routes(self.destination)
        return DeliverOutputs(
            token,
            self.destination.url,
            self.writer.mark,
            packed,
            on_tape,
            routes,
            self._context.catalog.site.mounts,
            self.destination.drop or self.campaign.spec.intermediate,
        )

    def release(self, task: int) -> None:
        self._in_hand.discard(task)

    def answered(self, node: LiveNode, order: DeliverOutputs, answer: OutputsDelivered) -> None:
        self.writer.learn_mark(answer.replaced)
        for mount in answer.mounts:
            if mount not in self._context.catalog.site.mounts:
                self._context.record(r.MountSeen(self._context.now, self.campaign.root.id, mount))
        self._outages += bool(answer.outage and order.routes and node.facts.id not in self._failing)
        (self._failing.add if answer.outage else self._failing.discard)(node.facts.id)
        is_news = answer.bare and not self._closed and node.facts.id not in self._bare
        if is_news:
            self._bare.add(node.facts.id)
            self._outages, context = self._outages + 1, self._context
            for record in deliver_again(context.now, self.campaign):
                context.record(record)
        elif answer.arrived and not answer.outage:
            self._bare.discard(node.facts.id)
        if not (fresh := not answer.bare and self.writer.is_fresh(order)):
            self.sweep_soon()
        sent = {delivery_item.key.attempt: delivery_item for delivery_item in order.delivery_items}
        entries = [
            delivery_items.delivered(sent[it.attempt], it, self.destination.routes)
            for it in answer.arrived
            if fresh and sent[it.attempt].key.task not in self._arrived
        ]
        if tasks := [entry.task_id for entry in entries]:
            self._arrived.update(tasks)
            self._lost.difference_update(tasks)
            self._post(order, entries)
        for task in (sent[attempt].key.task for attempt in answer.archiving):
            self.archiving.add(task)
            if self._refused[task] and self._is_owed(task):  # what was in its way has gone
                self._counted()[1] -= 1
                self._refused[task] = False
        if tasks := [sent[attempt].key.task for attempt in answer.elsewhere]:
            self._lost.difference_update(tasks)
            self._settle(np.array(tasks), SETTLED, TaskFlag.ONCE_DELIVERED)
        for refusal in answer.refused:
            self._refuse(sent[refusal.attempt].key.task, refusal.cause)
        if absent := [sent[attempt] for attempt in answer.absent]:
            self._lost.difference_update(
                tasks := [delivery_item.key.task for delivery_item in absent]
            )
            self._not_there.update(
                delivery_item.key.task for delivery_item in absent if not delivery_item.holders
            )
            self._needs.strike(self.campaign, np.array(tasks), node.facts.id)
            self.sweep_soon()

    def _post(self, order: DeliverOutputs, entries: list[Entry]) -> None:
        """Have one manifest list these outputs, and their tasks' earlier outputs as superseded."""

        def post_with_predecessors() -> routines.Routine[None]:
            earlier = yield from self._predecessors.entries(untold)
            self.ledger_trouble = earlier if isinstance(earlier, str) else ""
            if isinstance(earlier, str) or not self.writer.is_fresh(order):
                listed([])
            else:
                self.writer.post(Posting(earlier + entries, holds, listed))

        tasks, holds = [it.task_id for it in entries], partial(self._holds, self._outages)
        listed = partial(self._listed, self._outages, tasks)
        if untold := self._predecessors.untold(tasks):
            routines.run(self._context, post_with_predecessors())
        else:
            self.writer.post(Posting(entries, holds, listed))

    def _holds(self, outages: int, entry: Entry) -> bool:
        if self._closed or outages != self._outages:
            return False
        if entry.event == "superseded":
            return self._predecessors.is_untold(entry)
        return self._is_owed(entry.task_id) and not self._is_withheld

    def _listed(self, outages: int, tasks: list[int], entries: list[Entry]) -> None:
        entries = [it for it in entries if it.event == "delivered" and outages == self._outages]
        self._arrived.difference_update(tasks)
        if len(entries) < len(tasks):
            self.sweep_soon()
        if entries and not self._closed:
            self._record(np.array([entry.task_id for entry in entries]))
            record_listed(self._context, self.campaign, entries)
        self.mark_dirty()

    @property
    def _awaited(self) -> bool:
        """Return True if a step may read these outputs, so that delivery must not drop them."""
        root = self.campaign.root
        return bool(root.readers or root.spec.intermediate or root.supplies)

    def _record(self, tasks: Tasks) -> None:
        """Record these as delivered. One that was only looked for is dropped again."""
        dropped = self.campaign.only_sought(tasks)
        if self.destination.drop and not self._awaited:
            dropped |= may_go_unasked(self._context.catalog, self.campaign, tasks, arrived=True)
        self._settle(tasks[dropped], SETTLED)
        self._settle(tasks[~dropped], TaskFlag.DELIVERED)

    def _settle(self, tasks: Tasks, flags: TaskFlag, proof: TaskFlag = TaskFlag.LISTED) -> None:
        if len(tasks):
            self._no_longer_owed(tasks[owed(self.campaign, tasks)])
            change = self.campaign.id, r.pack(tasks), flags | proof
            self._context.record(r.OutputsFlagged(self._context.now, *change))

    def _refuse(self, task: int, cause: str) -> None:
        if self._is_owed(task):
            self._counted()[1] += not self._refused[task]
            self._refused[task] = True
            self.refusal = self.campaign.tasks.names[task], cause
            self.sweep_in(self._context.durations.delivery_refusal.after(self._vain_sweeps))

    def _counted(self) -> list[int]:
        if self._counts is None:
            self._counts = [0, 0, 0]
            for page in pages(self.campaign):
                due = owed(self.campaign, page)
                self._counts[0] += int(np.count_nonzero(due))
                is_flawed = flaws(self.campaign, page) > 0
                self._counts[1] += int(np.count_nonzero(due & self._refused[page] & ~is_flawed))
                self._counts[2] += int(np.count_nonzero(due & is_flawed))
        return self._counts

    def _no_longer_owed(self, tasks: Tasks) -> None:
        if counts := self._counts:  # a superseded output no longer shows the flaws that it had
            refused = counts[1] - int(self._refused[tasks].sum())
            may_be_flawed = counts[2] and not self._due(tasks).all()
            self._counts = None if may_be_flawed else [counts[0] - len(tasks), refused, counts[2]]

    def _due(self, rows: Rows) -> Mask:
        """Tell which of these outputs are owed, and have no flaw."""
        return np.asarray(owed(self.campaign, rows) & (flaws(self.campaign, rows) == 0))

    def _is_owed(self, task: int) -> bool:
        """The same as `_due`, for one."""
        campaign = self.campaign
        is_settled = int(campaign.flags[task]) & SETTLED
        return campaign.state_at[task] == COMMITTED and not (is_settled or self._is_flawed(task))

    def _is_flawed(self, task: int) -> bool:
        return bool(self.campaign.facts.flaws and flaws(self.campaign, slice(task, task + 1))[0])

    def _to_seek(self, page: slice) -> Tasks:
        """Find the owed outputs with no copy that may be at the destination all the same: since
        before a restore, since before its settings were changed, or on their way to tape.
        """
        campaign, tasks = self.campaign, self._needs.needy(self.campaign, page, Need.MISSING)
        once = flagged(campaign, tasks, TaskFlag.LISTED | TaskFlag.ONCE_DELIVERED)
        tasks = tasks[self._restored(tasks) | once | bool(self.destination.tape_urls)]
        tasks = tasks[self._due(tasks) & ~flagged(campaign, tasks, TaskFlag.DOOMED)]
        return tasks[~np.isin(tasks, list(self._not_there))] if len(tasks) else tasks

    def _restored(self, tasks: Tasks) -> NDArray[np.bool_]:
        return np.asarray(self.campaign.attempt[tasks] < self._context.catalog.site.restored_floor)

    def _sweep(self) -> None:
        """Take in a page's worth at most, so that no step grows with the campaign."""
        context, campaign = self._context, self.campaign
        if self._cursor is None:
            if self._sweep_at is None or context.now < self._sweep_at:
                return
            self._sweep_at = None
            if self.owed == self.flawed:
                return
            self._cursor = 0
            self._vain_sweeps += bool(self.refused)
        room = WINDOW_OUTPUTS - len(self._in_hand) - len(self._arrived)
        if room <= WINDOW_OUTPUTS // 2:  # the next answer marks this queue dirty again
            return
        page = slice(self._cursor, self._cursor + PAGE_TASKS)
        found = self._sendable(page)
        new = [t for t in found[:room].tolist() if not (t in self._in_hand or t in self._arrived)]
        self._in_hand.update(new)
        self._unread += new
        self._cursor = int(found[room]) if len(found) > room else page.stop
        if self._cursor >= campaign.tasks.count:
            self._cursor = None
        self.mark_dirty()

    def _sendable(self, page: slice) -> Tasks:
        """Find the owed outputs that some node could deliver or look for, and settle the rest."""
        campaign, nodes = self.campaign, range(len(self._context.nodes))
        lost = self._to_seek(page)
        restored = self._restored(lost)
        # No manifest says whether tape was asked for when it was written.
        listed = flagged(campaign, lost, TaskFlag.LISTED) & (not self.destination.tape_urls)
        if self._awaited and (self.destination.drop or campaign.spec.intermediate):
            listed &= restored  # the others may be owed since a look has missed their files
        if listed.any():
            self._record(lost[listed & restored])  # a manifest has said so since the backup
            self._settle(lost[listed & ~restored], TaskFlag.DELIVERED)  # not read back: no drop
        found = np.flatnonzero(self._due(page)) + page.start
        doomed = flagged(campaign, found, TaskFlag.DOOMED)  # a late removal could take them
        for task in found[doomed & ~self._refused[found]].tolist():
            self._refuse(task, COLLECTED)
        willing = list(filter(self.senders.takes_more, nodes))
        found = found[~doomed & np.isin(campaign.holders[found], willing).any(axis=1)]
        if willing and len(lost := lost[~listed]):
            self._lost.update(lost.tolist())
            found = np.union1d(found, lost)
        return self.archiving.due(np.asarray(found))

    def _read(self, tasks: list[int], commits: list[Commit] | str) -> None:
        """The ledger has answered, or has said why it cannot."""
        self._reading = False
        self.ledger_trouble = commits if isinstance(commits, str) else ""
        if isinstance(commits, str):
            self._in_hand.difference_update(tasks)
            self.sweep_in(self._context.durations.delivery_outage.last_s)
        elif not self._closed:
            left = set(tasks).difference(commit.task for commit in commits)
            self._unread, self.senders.sated = [*left, *self._unread], bool(left)
            self.senders.queue_again(commits)
        self.mark_dirty()
