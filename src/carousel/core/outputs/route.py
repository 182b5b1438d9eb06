"""One campaign's deliveries to one destination.

Only a window of the outputs that are owed is in hand. New commits enter it as they come. Whatever
found no place in it, or was refused, is found again by a sweep over the campaign's columns.

Superseded files go with the delivery that replaces them. Those of a step's dissolved task may have
no such delivery, and then get a parcel of their own, which any node can carry. So do
those that a late write may have brought back.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from dataclasses import replace as changed
from functools import partial
from itertools import islice

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import records as r
from carousel.core.catalog import succession
from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import NO_NODE, Campaign, Facts
from carousel.core.catalog.state import COMMITTED
from carousel.core.catalog.steps import NONE
from carousel.core.context import Context
from carousel.core.interface import Commit, Lookup
from carousel.core.outputs import replacing
from carousel.core.outputs.needs import PAGE_TASKS, Need, Needs, Tasks, pages
from carousel.core.outputs.parcels import parcel
from carousel.core.peers.node import LiveNode
from carousel.protocol.commands import Destination
from carousel.protocol.location import is_folder, place_of
from carousel.protocol.storage import (
    DeliverOutputs,
    LapseOrder,
    OutputKey,
    OutputsDelivered,
    Refusal,
)
from carousel.protocol.worker import OutputFile, Result
from carousel.units import duration

WINDOW_OUTPUTS = 20_000
LOOKUP_FILES = 100_000  # for one look in the ledger
MAX_ORDER_OUTPUTS = 200
MAX_ORDER_BYTES = 64 << 20  # an order ends with the output that passes this
MAX_LISTED_BYTES = 1 << 20  # likewise, of the order's own lists of files
LISTED_BYTES_PER_FILE = 50  # beside its name
ORDERS_PER_NODE = 4  # a core hashes about 1 GB/s, so large outputs have to go side by side
REVIEW_AFTER_S, REVIEW_EVERY_S = 1.0, 10.0  # between searches for such files; with no news
SLOWEST_BYTES_PER_S = 1e6  # adds to an order's time limit

SETTLED = r.TaskFlag.DELIVERED | r.TaskFlag.DROPPED


@dataclass(slots=True)
class _Order:
    commits: list[Commit]
    sent_at: float
    overdue_at: float
    sought: set[int]  # attempts that no node has
    overdue: bool = False  # its outputs have been offered to the other holders
    lapsed: bool = False  # the node has been told to stop


@dataclass(slots=True, eq=False)
class _Sender:
    """A storage node, as one route sees it."""

    queue: dict[int, Commit] = field(default_factory=dict)  # by task; the other holder has it too
    orders: dict[int, _Order] = field(default_factory=dict)  # by token
    outage: str = ""  # until it delivers again
    outages: int = 0  # in a row
    resume_at: float = 0.0
    put_back: bool = False  # its queue is to be looked up again


def owed(campaign: Campaign, tasks: Tasks | slice) -> NDArray[np.bool_]:
    """Which of these have a standing output that a destination has yet to get."""
    unsettled: NDArray[np.bool_] = campaign.flags[tasks] & np.uint8(SETTLED) == 0
    standing: NDArray[np.bool_] = campaign.state[tasks] == COMMITTED
    return unsettled & standing


class Route:
    def __init__(
        self,
        context: Context,
        needs: Needs,
        campaign: Campaign,
        destination: Destination,
        stir: Callable[["Route"], None],
        overtaking: Callable[["Route"], bool],
        turns: replacing.Turns,
    ) -> None:
        self.campaign, self.destination = campaign, destination
        self.refusal: tuple[str, Refusal] | None = None  # the latest, with its task's name
        # Campaigns for which files may have been spared, once one of them is tied to this folder
        # only by its mark. The value says which are.
        self.spared_for: dict[str, bool] = {}
        self._sharers: dict[str, bool] = {}  # likewise, as of the last lookup
        # It then takes nothing in hand. Only a restore, and so a new leader, begins that.
        self.withheld = bool(succession.forgotten_redo(campaign))
        self._context, self._needs = context, needs
        self._stir, self._overtaking = partial(stir, self), partial(overtaking, self)
        self._turns = turns
        self._newly_named = (
            False  # what it has in hand came in without regard to its folder's names
        )
        self._place = place_of(destination.url)
        self._is_redo = campaign.facts.declared.parent is not None
        self._senders: defaultdict[int, _Sender] = defaultdict(_Sender)  # by node id
        self._in_hand: set[int] = set()  # tasks: unread, being read, queued or ordered
        self._unread: list[int] = []  # their files have to be looked up in the ledger
        self._sated = False  # the queues have as many files as one look may find
        self._unweighed_files = 0  # queued since those in the queues were last counted
        self._reading = self._closed = False
        self._opened = False  # a node has reached the destination, and has made its folder
        self._seen_mark = ""  # of that folder; it is recorded with the first delivery
        self._ledger_trouble = ""
        self._failed: set[int] = set()  # attempts
        self._rest_until = 0.0
        self._refusals = np.zeros(campaign.tasks.count, np.bool_)
        self._lost: set[int] = set()  # tasks whose output is only to be looked for there
        self._not_there: set[int] = set()  # those that have been, in vain
        self._counts: list[int] | None = None  # owed and refused; None until counted again
        self._cursor: int | None = None  # the next task of the sweep that is under way
        self._sweep_at: float | None = None
        self._vain_sweeps = 0
        self._leaving: set[int] = set()  # superseded tasks whose files are only to be removed
        self._revived: set[int] = set()  # tasks whose superseded files may have come back
        self._clearing: set[int] = set()  # those for which they are being removed again
        # Likewise, the last outputs of dissolved tasks. True while a removal is under way that may
        # be past the file.
        self._back: dict[int, bool] = {}
        self._review_due = False
        self._freed = False  # old files have gone, which may have been in a refused output's way
        self._trying_again = False  # because of that
        self._sweep_in(0)
        self.review_soon()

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
    def paths_freed(self) -> bool:
        """Refused outputs have yet to be tried since then."""
        return self._freed or self._trying_again or self._review_due

    @property
    def busy(self) -> bool:
        return any(sender.orders for sender in self._senders.values())

    @property
    def carries_superseded(self) -> bool:
        return any(
            self.campaign.state_at[commit.task] != COMMITTED
            for order in self._orders()
            if not order.overdue
            for commit in order.commits
        )

    def lapse_superseded(self) -> None:
        """No redo waits for an overdue order, which would take its files for superseded ones if
        they have the old bytes.
        """
        for node, sender in self._senders.items():
            for token, order in sender.orders.items():
                if order.overdue and not order.lapsed and any(map(self._is_past, order.commits)):
                    order.lapsed, peer = True, self._context.nodes[node].peer
                    if peer is not None:
                        self._context.send(peer, LapseOrder(token))

    def _is_past(self, commit: Commit) -> bool:
        task = commit.task
        return self.campaign.state_at[task] != COMMITTED and task not in self._leaving

    def _blocker(self) -> str:
        return self._turns.blocker(self.campaign, self.destination)

    def outage(self) -> str:
        """A node's outage counts only while an output waits for that node."""
        due = self.owed or self._leaving or self._clearing
        for node, sender in self._senders.items() if due else ():
            if sender.outage and (sender.orders or sender.queue or sender.put_back):
                return f"{self._context.nodes[node].facts.name}: {sender.outage}"
        return self._ledger_trouble if due else ""

    def waits_for(self) -> str:
        sent = [order.sent_at for order in self._orders()]
        if sent:
            return f"; the oldest order went out {duration(self._context.now - min(sent))} ago"
        if self._unread and (other := self._blocker()):
            return f"; {other} is replacing superseded files there"
        away = ", ".join(node.facts.name for node in self._context.nodes if node.away)
        return f"; storage nodes that are away: {away}" * bool(away)

    def without_a_copy(self, *gone: Need) -> tuple[int, int]:
        """Of those owed, and of those refused. The keeper has an alarm for them."""
        campaign = self.campaign
        found = (self._needs.needy(campaign, page, *gone) for page in pages(campaign))
        due = [tasks[owed(campaign, tasks)] for tasks in found if len(tasks)]
        return sum(map(len, due)), sum(int(self._refused[tasks].sum()) for tasks in due)

    def unsought(self) -> int:
        return sum(len(self._to_seek(page)) for page in pages(self.campaign))

    def _to_seek(self, page: slice) -> Tasks:
        """Lost outputs from before a restore, which may have been delivered and dropped since."""
        campaign, tasks = self.campaign, self._needs.needy(self.campaign, page, Need.LOST)
        restored = campaign.attempt[tasks] < self._context.catalog.site.restored_floor
        tasks = tasks[restored & owed(campaign, tasks)]
        return tasks[~np.isin(tasks, list(self._not_there))] if len(tasks) else tasks

    def committed(self, result: Result) -> None:
        if self._counts:
            self._counts[0] += 1
        if len(self._in_hand) >= WINDOW_OUTPUTS or self.withheld:
            self._sweep_in(0)
            return
        self._in_hand.add(result.task)
        step = self.campaign.step
        repeated = step and (step.dissolved or step.previous.values[result.task] != NONE)
        # What it supersedes is in the ledger.
        if self._is_redo or repeated or self._sated or self._blocker():
            self._unread.append(result.task)
        else:
            files = [OutputFile(f.name, f.size, f.sha256 or result.sha256) for f in result.files]
            self._queue(
                Commit(result.campaign, result.task, result.attempt, result.revision, files)
            )
        self._stir()

    def changed(self, record: r.Record, tasks: Tasks) -> None:
        """The record has changed these tasks, other than by a commit. Counting anew takes a pass
        over the campaign, so the records that come all the time must not lead to that.
        """
        state, flags = self.campaign.state[tasks], self.campaign.flags[tasks]
        self.review_soon()
        if isinstance(record, r.OutputsMoved):
            self._lost.difference_update(tasks.tolist() if self._lost else ())  # a spare is found
            self.sweep_soon()
        elif isinstance(record, r.TasksChanged):
            if record.state == r.TaskState.SUPERSEDED:
                self._no_longer_owed(tasks[flags & np.uint8(SETTLED) == 0])
        elif np.any((state == COMMITTED) & (flags & np.uint8(r.TaskFlag.DELIVERED) == 0)):
            self._counts = None

    def _no_longer_owed(self, tasks: Tasks) -> None:
        if counts := self._counts:
            self._counts = [counts[0] - len(tasks), counts[1] - int(self._refused[tasks].sum())]

    def sweep_soon(self) -> None:
        if self._counts is None or self._counts[0]:
            self._sweep_in(self._context.durations.delivery_outage.first_s)

    def review_soon(self) -> None:
        """The files of a dissolved task may have been replaced by now."""
        if self.withheld or not (self.campaign.step and self.campaign.step.dissolved):
            return
        self._freed = True
        if not self._review_due:
            self._review_due = True
            self._context.timers.set(self._context.now + REVIEW_AFTER_S, self._review)

    def _review(self) -> None:
        self._review_due, catalog, campaign = False, self._context.catalog, self.campaign
        if self._closed:
            return
        if len(rows := succession.left_behind(campaign, list(self._back))):
            if not campaign.ended:  # no record says that an input was passed over
                self._context.timers.set(self._context.now + REVIEW_EVERY_S, self._review)
            seen = succession.Seen(self._context.passed_over, self._refused)
            rows = rows[succession.replaced(catalog, campaign, rows, seen)]
        self._leaving = set(rows[: WINDOW_OUTPUTS // 2].tolist())
        if self._leaving:
            self._unread += sorted(self._leaving - self._in_hand)
            self._in_hand |= self._leaving
            self.review_soon()
        self._stir()

    def remove_again(self, tasks: Tasks) -> None:
        """The files that these supersede."""
        if not self.withheld and replacing.stale_at(self.campaign, self.destination):
            self._revived.update(tasks.tolist())
            self._clear_revived()
            if (step := self.campaign.step) and step.dissolved:
                keys = step.key.values[tasks]
                rows = succession.last_outputs(step, keys[step.is_dissolved.values[keys]])
                self._back |= {row: row in self._in_hand for row in rows[rows != NONE].tolist()}
                self.review_soon()

    def hand_over(self, heir: "Route") -> None:
        """It follows this one, perhaps with another path at the same place."""
        if heir._place == self._place and (tasks := {*self._revived, *self._clearing, *self._back}):
            # Not at once: the amendment has yet to say which outputs are owed again.
            again = partial(heir.remove_again, np.array(sorted(tasks)))
            self._context.timers.set(self._context.now + REVIEW_AFTER_S, again)

    def _clear_revived(self) -> None:
        """A delivery or removal that is under way may be past the file, so it has to end first."""
        campaign, in_hand = self.campaign, self._in_hand
        if self._closed:
            return
        waiting = self._revived | (self._clearing - in_hand)
        waiting = {task for task in waiting if campaign.state_at[task] == COMMITTED}
        due = {t for t in waiting - in_hand if int(campaign.flags[t]) & r.TaskFlag.DELIVERED}
        self._revived, self._clearing = waiting - due, (self._clearing & in_hand) | due
        self._unread += sorted(due)
        in_hand |= due
        if self._revived or self._clearing:
            self._context.timers.set(self._context.now + REVIEW_EVERY_S, self._clear_revived)
        self._stir()

    def overdue_in(self, node: LiveNode, token: int) -> list[OutputKey]:
        sender = self._senders.get(node.facts.id)
        order = sender.orders.get(token) if sender else None
        commits = order.commits if order and order.overdue else []
        return [OutputKey(c.campaign, c.task, c.attempt) for c in commits if not c.leaving]

    def forget_spared(self) -> bool:
        spared, self.spared_for = self.spared_for, {}
        return bool(spared)

    def retry(self) -> int:
        if refused := self.refused:
            self._refused[:], self._counts, self._vain_sweeps = False, None, 0
            # The whole folder may have been moved out of the way.
            self._opened, self._seen_mark = False, ""
            self._sweep_in(0)
        return refused

    def seek_again(self) -> int:
        """The owner may have put back the files of lost outputs that were not there."""
        if not self._not_there:
            return 0
        self._not_there.clear()
        self._sweep_in(0)
        return self.unsought()

    def close(self) -> None:
        """The campaign has another destination, or none. Answers no longer count."""
        self._closed = True
        self._stir()

    def gone(self, node: LiveNode) -> None:
        if sender := self._senders.pop(node.facts.id, None):
            ordered = [
                c for order in sender.orders.values() if not order.overdue for c in order.commits
            ]
            self._queue_again([*ordered, *sender.queue.values()], without=node.facts.id)
            self._stir()

    def answered(self, node: LiveNode, answer: OutputsDelivered) -> None:
        sender = self._senders.get(node.facts.id)
        if not (sender and answer.token in sender.orders):
            return
        order = sender.orders.pop(answer.token)
        self._context.timers.cancel(self._overdue, node.facts.id, answer.token)
        if self._closed:
            self._stir()
            return
        self._seen_mark = self._seen_mark or answer.mark
        self._record_names(answer.names)
        left = {commit.attempt: commit for commit in order.commits}
        delivered = [left.pop(attempt) for attempt in answer.delivered]
        absent = [left.pop(attempt) for attempt in answer.absent]
        refused = [(left.pop(refusal.attempt), refusal) for refusal in answer.refused]
        if not order.overdue:
            self._in_hand.difference_update(c.task for c in order.commits if c.attempt not in left)
        if first_refused := [commit for commit, _ in refused if not self._refused[commit.task]]:
            self.review_soon()
        if self.refused and any(commit.leaving for commit in delivered):
            self._sweep_in(0)
        self._freed |= any(map(self._replaced, (*delivered, *first_refused)))
        self._record(delivered, answer.mark)
        self._failed.difference_update(answer.delivered)
        self._lost.difference_update(commit.task for commit in (*delivered, *absent))
        self._note_refusals(refused)
        self._not_there.update(commit.task for commit in absent if commit.attempt in order.sought)
        if absent := [commit for commit in absent if not commit.leaving]:
            self._needs.strike(self.campaign, _tasks(absent), node.facts.id)
            self.sweep_soon()
        returned = [] if order.overdue else list(left.values())
        if answer.outage:
            self._failed.update(answer.failed)
            self._pause(sender, answer.outage, returned)
        else:
            if sender.outage:
                self.sweep_soon()  # for the outputs that it had no place for
            sender.outage, sender.outages, self._opened = "", 0, True
            self._queue_again(returned)
        self._stir()

    def advance(self) -> None:
        if self._turns.has(self._stir) and not self._uses_its_turn:
            self._put_back()
            self._turns.give_back(self._stir)
            return
        if self._closed:
            return
        self._try_freed_paths()
        self._sweep()
        self._weigh()
        self._sated &= any(its.queue and not its.outage for its in self._senders.values())
        resting = self._context.now < self._rest_until
        if self._unread and not (self._reading or self._sated or resting):
            self._look_up()
        step = self.campaign.step
        superseding = self._is_redo or (step and step.count > step.keys)
        if superseding and self._in_hand and self._overtaking():
            self._context.timers.set(
                self._context.now + self._context.durations.delivery_refusal.first_s,
                self._stir_for,
                "overtaking",
            )
            return
        if self._newly_named and not self._turns.has(self._stir) and self._blocker():
            self._turns.wait(self._stir)
            return
        self._newly_named = False
        self._give_orders()

    def _try_freed_paths(self) -> None:
        """Once all else is done, since the campaign would then count as held."""
        if self._in_hand or self._cursor is not None:
            return
        self._trying_again = self._freed and self.campaign.ended and bool(self.refused)
        if self._trying_again:
            self._freed = False
            self._sweep_in(0)

    def _weigh(self) -> None:
        if self._unweighed_files > LOOKUP_FILES:
            queued = {t: c for sender in self._senders.values() for t, c in sender.queue.items()}
            self._sated |= _files(queued) > LOOKUP_FILES
            self._unweighed_files = 0

    @property
    def _uses_its_turn(self) -> bool:
        """Whether a node is acting on what the ledger has said, or is about to."""
        now = self._context.now
        willing = any(its.queue and its.resume_at <= now for its in self._senders.values())
        return self.busy or (not self._closed and (self._reading or willing))

    def guard(self) -> None:
        """Another campaign has got a destination, which may share what the ledger has let go."""
        catalog, campaign = self._context.catalog, self.campaign
        unguarded = (self._in_hand or self.busy) and not self._turns.has(self._stir)
        if unguarded and replacing.sharers(catalog, campaign, self.destination):
            self._turns.take(self._stir, campaign, self.destination)
            self._stir()

    def named(self, root: Campaign, place: str) -> None:
        """A folder has other names, so its files may meet others that they were not known to."""
        if root is self.campaign.root and place == self._place:
            self._newly_named = True
        if self._turns.has(self._stir):
            self._turns.take(self._stir, self.campaign, self.destination)
        self.guard()

    def _put_back(self) -> None:
        """What waits out an outage must not keep the turn, so it is looked up again afterwards."""
        waiting = [sender for sender in self._senders.values() if sender.queue]
        self._unread += {task: None for sender in waiting for task in sender.queue}
        self._rest_until = min((sender.resume_at for sender in waiting), default=0)
        for sender in waiting:
            sender.queue, sender.put_back = {}, True

    def _look_up(self) -> None:
        if self._blocker():
            self._turns.wait(self._stir)
            return
        campaign, tasks = self.campaign, self._unread
        self._unread, self._reading = [], True
        if sharers := replacing.sharers(self._context.catalog, campaign, self.destination):
            self._turns.take(self._stir, campaign, self.destination)
        self._sharers = replacing.by_mark_alone(self._context.catalog, sharers)
        then, leaving = partial(self._read, tasks), list(self._leaving.intersection(tasks))
        seen = succession.Seen(self._context.passed_over)
        lookup = Lookup(
            campaign.id, np.sort(tasks), then, True, LOOKUP_FILES, sharers, leaving, seen
        )
        self._context.ready.lookups.append(lookup)

    def _give_orders(self) -> None:
        """In rounds, so that the nodes share the work. One with an outage has one try at a time."""
        now, senders = self._context.now, self._senders
        willing = [node for node, its in senders.items() if its.queue and its.resume_at <= now]
        willing.sort(key=lambda node: bool(senders[node].outage))
        for most in range(1, ORDERS_PER_NODE + 1):
            for node in willing:
                # One node makes the folder. Any that then cannot see it does not share that disk.
                if self._is_first and any(not order.overdue for order in self._orders()):
                    return
                sender = senders[node]
                if sender.queue and len(sender.orders) < (1 if sender.outage else most):
                    self._order(self._context.nodes[node], sender)

    def _orders(self) -> Iterator[_Order]:
        return (order for sender in self._senders.values() for order in sender.orders.values())

    @property
    def _is_first(self) -> bool:
        """The next order carries nothing: it makes the folder, or learns its mark."""
        return not self._opened and not self._mark and (self._is_new or is_folder(self._place))

    @property
    def _is_new(self) -> bool:
        used = any(it.delivered and not it.destination_untried for it in self._kin())
        return not (used or self._earlier_marks())

    @property
    def _mark(self) -> str:
        present = next((it.folder_mark for it in self._kin() if it.folder_mark), "")
        return present or max(self._earlier_marks(), default="") or self._seen_mark

    def _earlier_marks(self) -> list[str]:
        """One for each of the family that has delivered to this place, wherever it delivers now."""
        remembered = (member.facts.earlier_marks for member in self.campaign.root.family)
        return [marks[self._place] for marks in remembered if self._place in marks]

    def _kin(self) -> Iterator[Facts]:
        """Of the campaign, and of all others of its family that deliver to the same place."""
        for member in self.campaign.root.family:
            if self._is_here(member):
                yield member.facts

    def _is_here(self, campaign: Campaign) -> bool:
        return any(place_of(there.url) == self._place for there in campaign.destinations[-1:])

    def _counted(self) -> list[int]:
        if self._counts is None:
            self._counts = [0, 0]
            for page in pages(self.campaign):
                due = owed(self.campaign, page)
                self._counts[0] += int(np.count_nonzero(due))
                self._counts[1] += int(np.count_nonzero(due & self._refused[page]))
        return self._counts

    def _is_owed(self, task: int) -> bool:
        campaign = self.campaign
        return campaign.state_at[task] == COMMITTED and not int(campaign.flags[task]) & SETTLED

    def _is_due(self, commit: Commit) -> bool:
        task = commit.task
        if task in self._clearing:
            return commit.leaving and self.campaign.state_at[task] == COMMITTED
        return task in self._leaving if commit.leaving else self._is_owed(task)

    def _stir_for(self, _: object) -> None:
        """The argument keeps the timers of different waits apart."""
        self._stir()

    def _sweep_in(self, pause_s: float) -> None:
        when = self._context.now + pause_s
        if self._sweep_at is None or when < self._sweep_at:
            self._sweep_at = when
            self._context.timers.set(when, self._stir_for, "sweep")

    def _sweep(self) -> None:
        """Take in a page's worth at most, so that no step grows with the campaign."""
        context, campaign = self._context, self.campaign
        if self._cursor is None:
            if self._sweep_at is None or context.now < self._sweep_at:
                return
            self._sweep_at = None
            if self.withheld or not self.owed:
                return
            self._cursor = 0
            if self.refused:
                self._vain_sweeps += 1
        room = WINDOW_OUTPUTS - len(self._in_hand)
        if room <= WINDOW_OUTPUTS // 2:  # the next answer stirs the route again
            return
        page = slice(self._cursor, self._cursor + PAGE_TASKS)
        found = np.flatnonzero(owed(campaign, page)) + page.start
        willing = [node.facts.id for node in context.nodes if self._takes_more(node.facts.id)]
        found = found[np.isin(campaign.holders[found], willing).any(axis=1)]
        if willing and len(lost := self._to_seek(page)):
            self._lost.update(lost.tolist())
            found = np.union1d(found, lost)
        new = [task for task in found[:room].tolist() if task not in self._in_hand]
        self._in_hand.update(new)
        self._unread += new
        self._cursor = int(found[room]) if len(found) > room else page.stop
        if self._cursor >= campaign.tasks.count:
            self._cursor = None
        self._stir()

    def _read(self, tasks: list[int], commits: list[Commit] | str) -> None:
        """The ledger has answered, or has said why it cannot."""
        self._reading = False
        for sender in self._senders.values():
            sender.put_back = False
        self._in_hand.difference_update(tasks)
        self._ledger_trouble = commits if isinstance(commits, str) else ""
        if isinstance(commits, str):
            self._sweep_in(self._context.durations.delivery_outage.last_s)
        elif not self._closed:
            self._in_hand.update(tasks)
            left = set(tasks).difference(commit.task for commit in commits)
            self._unread, self._sated = [*left, *self._unread], bool(left)
            doubted = any(self._sharers.values())
            if doubted and any(old.spared for c in commits for old in self._replaced(c)):
                self.spared_for |= self._sharers
            clearing = self._clearing
            commits = [changed(c, leaving=True) if c.task in clearing else c for c in commits]
            clearing -= {c.task for c in commits if c.leaving and not self._replaced(c)}
            self._queue_again(commits)
        self._stir()

    def _takes_more(self, node: int, failed: bool = False) -> bool:
        """A node with an outage gets enough to try again with, and cannot fill the window. Outputs
        that have `failed` leave room for others, in case the trouble is theirs alone.
        """
        if node == NO_NODE or self._context.nodes[node].peer is None:
            return False
        sender, part = self._senders[node], 0.5 if failed else 1
        return not sender.outage or (
            len(sender.queue) < part * MAX_ORDER_OUTPUTS
            and _files(sender.queue) < part * LOOKUP_FILES
        )

    def _queue(self, commit: Commit, without: int = NO_NODE) -> None:
        """If no holder will take it, a sweep finds it when one comes back or recovers."""
        task = commit.task
        holders: Sequence[int] = (
            self.campaign.holder_at[2 * task : 2 * task + 2] if self._is_due(commit) else ()
        )
        if holders and (commit.leaving or task in self._lost):
            holders = [node.facts.id for node in self._context.nodes]
        failed = commit.attempt in self._failed
        takers = [node for node in holders if node != without and self._takes_more(node, failed)]
        for node in takers:
            self._senders[node].queue[task] = commit
        self._unweighed_files += len(commit.files)
        if not takers:
            self._in_hand.discard(task)

    def _queue_again(self, commits: list[Commit], without: int = NO_NODE) -> None:
        """Those that have met an outage go last, in case the trouble is theirs alone."""
        self._unqueue(commits)
        for commit in sorted(commits, key=lambda commit: commit.attempt in self._failed):
            self._queue(commit, without)

    def _unqueue(self, commits: list[Commit]) -> None:
        tasks = {commit.task for commit in commits}
        for sender in self._senders.values():
            for task in sender.queue.keys() & tasks if sender.queue else ():
                del sender.queue[task]

    def _order(self, node: LiveNode, sender: _Sender) -> None:
        context, taken, size_bytes, listed_bytes = self._context, list[Commit](), 0, 0
        first = self._is_first  # it carries nothing, since all other orders wait for it
        url, replace = self.destination.url, self.destination.replace_superseded
        for commit in islice(sender.queue.values(), 0 if first else MAX_ORDER_OUTPUTS):
            if size_bytes >= MAX_ORDER_BYTES or listed_bytes >= MAX_LISTED_BYTES:
                break
            if taken and self._replaces(commit) != replace:  # an order does so for all, or none
                continue
            replace = self._replaces(commit)
            taken.append(commit)
            size_bytes += sum(file.size for file in commit.files)
            listed_bytes += sum(map(_listed_bytes, (commit, *commit.superseded)))
        self._unqueue(taken)
        commits = [commit for commit in taken if self._is_due(commit)]
        if len(commits) < len(taken):
            self._in_hand.difference_update(c.task for c in taken if not self._is_due(c))
            self._stir()
        if not (commits or first) or node.peer is None:
            return
        overdue_at = (
            context.now + context.durations.delivery_order_s + size_bytes / SLOWEST_BYTES_PER_S
        )
        token = context.new_id()
        sought = {commit.attempt for commit in commits if commit.task in self._lost}
        sender.orders[token] = _Order(commits, context.now, overdue_at, sought)
        names = (
            self.campaign.tasks.names.take([commit.task for commit in commits]) if commits else []
        )
        pack = partial(parcel, context.catalog, self.destination)
        parcels = [
            pack(c, name, c.task in self._lost) for c, name in zip(commits, names, strict=True)
        ]
        new = first and self._is_new
        context.send(node.peer, DeliverOutputs(token, url, parcels, new, replace, self._mark))
        context.timers.set(overdue_at, self._overdue, node.facts.id, token)

    def _replaces(self, commit: Commit) -> bool:
        return self.destination.replace_superseded or bool(self._replaced(commit))

    def _replaced(self, commit: Commit) -> list[Commit]:
        return replacing.replaced(self.campaign, self.destination, commit)

    def _overdue(self, node: int, token: int) -> None:
        sender = self._senders.get(node)
        if sender and (order := sender.orders.get(token)):
            order.overdue = True
            cause = f"no answer in {duration(order.overdue_at - order.sent_at)}"
            self._pause(sender, cause, order.commits)
            self._stir()

    def _pause(self, sender: _Sender, outage: str, returned: list[Commit]) -> None:
        pauses = self._context.durations.delivery_outage
        sender.outage, sender.resume_at = outage, self._context.now + pauses.after(sender.outages)
        sender.outages += 1
        self._context.timers.set(sender.resume_at, self._stir_for, sender)
        self._queue_again([*sender.queue.values(), *returned])
        self._sweep_in(pauses.last_s)  # other nodes may empty its queue before it recovers

    def _record(self, commits: list[Commit], mark: str) -> None:
        if arrived := [commit for commit in commits if not commit.leaving]:
            self._record_arrivals(_tasks(arrived), mark)
        left = {commit.task for commit in commits if commit.leaving}
        self._leaving -= left
        self._clearing -= left
        for row in left & self._back.keys():
            if self._back.pop(row):
                self._back[row] = False
        self._record_removals(commits)

    def _record_names(self, names: list[str]) -> None:
        context, campaign = self._context, self.campaign
        known = {self._place, *replacing.names_of(campaign, self.destination)}
        if new := sorted(set(map(place_of, names)) - known):
            context.record(r.FolderNamed(context.now, campaign.id, self._place, new))

    def _record_arrivals(self, tasks: Tasks, mark: str) -> None:
        context = self._context
        if mark and not self.campaign.facts.folder_mark:
            context.record(r.FolderMarked(context.now, self.campaign.id, mark))
        self._no_longer_owed(due := tasks[owed(self.campaign, tasks)])
        if self.campaign.facts.undropped and len(found := due[self.campaign.only_sought(due)]):
            context.record(r.OutputsFlagged(context.now, self.campaign.id, r.pack(found), SETTLED))
            if not len(tasks := np.setdiff1d(tasks, found)):
                return
        root = self.campaign.root
        # A step has yet to read them, and its turnover drops them.
        awaited = root.readers or root.spec.intermediate or root.supplies
        flags = SETTLED if self.destination.drop and not awaited else r.TaskFlag.DELIVERED
        context.record(r.OutputsFlagged(context.now, self.campaign.id, r.pack(tasks), flags))

    def _record_removals(self, commits: list[Commit]) -> None:
        context = self._context
        replaced: defaultdict[int, set[int]] = defaultdict(set)  # tasks, by campaign
        for commit in commits:
            for old in self._replaced(commit):
                replaced[old.campaign].add(old.task)
        for campaign, its in replaced.items():
            if self._is_here(context.catalog.campaigns[campaign]):
                context.record(r.DeliveriesUndone(context.now, campaign, r.pack(sorted(its))))

    def _note_refusals(self, refused: list[tuple[Commit, Refusal]]) -> None:
        for commit, refusal in refused:
            if self._is_owed(commit.task):
                self._counted()[1] += not self._refused[commit.task]
                self._refused[commit.task] = True
                self.refusal = self.campaign.tasks.names[commit.task], refusal
                self._sweep_in(self._context.durations.delivery_refusal.after(self._vain_sweeps))


def _tasks(commits: list[Commit]) -> Tasks:
    return np.array([commit.task for commit in commits])


def _files(queue: dict[int, Commit]) -> int:
    return sum(len(commit.files) for commit in queue.values())


def _listed_bytes(commit: Commit) -> int:
    return sum(len(file.name) + LISTED_BYTES_PER_FILE for file in commit.files)
