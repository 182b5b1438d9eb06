"""Shares a campaign's deliveries among the storage nodes that hold them, as orders."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import islice
from typing import Protocol

from carousel.common.units import duration
from carousel.core.catalog.campaign import NO_NODE
from carousel.core.context import Context
from carousel.core.interface import Commit
from carousel.core.outputs.delivery.order_runner import Listeners
from carousel.core.peers.node import LiveNode
from carousel.protocol.delivery import DeliverOutputs, OutputsDelivered

LOOKUP_FILES = 100_000  # for one look in the ledger, and so for the queues
MAX_ORDER_OUTPUTS = 200
MAX_ORDER_BYTES = 64 << 20  # an order ends with the output that passes this
MAX_LISTED_BYTES = 1 << 20  # likewise, of the order's own lists of files
LISTED_BYTES_PER_FILE = 50  # beside its name
ORDERS_PER_NODE = 4  # a core hashes about 1 GB/s, so large outputs have to go side by side
SLOWEST_BYTES_PER_S = 1e6  # adds to an order's time limit


class Client(Protocol):
    """Whoever has the outputs sent."""

    def carriers(self, task: int) -> Sequence[int]:
        """Give the nodes that could deliver this output: none if it is no longer owed."""

    def delivery_item_bytes(self) -> int:
        """Give about the most that an order needs for each output, beside its list of files."""

    def order(self, token: int, commits: list[Commit]) -> DeliverOutputs: ...

    def answered(self, node: LiveNode, order: DeliverOutputs, answer: OutputsDelivered) -> None: ...

    def release(self, task: int) -> None:
        """Hear that this output is in no queue and no order any more."""

    def sweep_in(self, pause_s: float) -> None: ...


@dataclass(slots=True)
class _Order:
    sent: DeliverOutputs
    commits: list[Commit]
    sent_at: float
    overdue: bool = False  # its outputs have been offered to the other holders


@dataclass(slots=True, eq=False)
class _Sender:
    """A storage node, as one campaign sees it."""

    queue: dict[int, Commit] = field(default_factory=dict)  # by task; the other holder has it too
    orders: dict[int, _Order] = field(default_factory=dict)  # by token
    outage: str = ""  # until it delivers again
    outages: int = 0  # in a row
    resume_at: float = 0.0


class Senders:
    def __init__(
        self, context: Context, listeners: Listeners, client: Client, mark_dirty: Callable[[], None]
    ) -> None:
        self._context, self._listeners, self._client, self._mark_dirty = (
            context,
            listeners,
            client,
            mark_dirty,
        )
        self._senders: defaultdict[int, _Sender] = defaultdict(_Sender)  # by node id
        self._failed: set[int] = set()  # attempts that have met an outage
        self.sated = False  # the queues have as many files as one look in the ledger may find
        self._unweighed_files = 0  # queued since those in the queues were last counted

    def outage(self) -> str:
        """A node's outage counts only while an output waits for that node."""
        for node, sender in self._senders.items():
            if sender.outage and (sender.orders or sender.queue):
                return f"{self._context.nodes[node].facts.name}: {sender.outage}"
        return ""

    def first_sent_at(self) -> float | None:
        return min((order.sent_at for order in self._orders()), default=None)

    def takes_more(self, node: int, failed: bool = False) -> bool:
        """A node with an outage gets enough to try again with, and cannot fill the window. Outputs
        that have `failed` leave room for others, in case the trouble is theirs alone.
        """
        if node == NO_NODE or self._context.nodes[node].peer is None:
            return False
        sender, part = self._senders.get(node), 0.5 if failed else 1
        return not (sender and sender.outage) or (
            len(sender.queue) < part * MAX_ORDER_OUTPUTS
            and _files(sender.queue) < part * LOOKUP_FILES
        )

    def queue(self, commit: Commit, without: int = NO_NODE) -> None:
        """If no holder will take it, a sweep finds it when one comes back or recovers."""
        failed, nodes = commit.attempt in self._failed, self._client.carriers(commit.task)
        takers = [node for node in nodes if node != without and self.takes_more(node, failed)]
        for node in takers:
            self._senders[node].queue[commit.task] = commit
        self._unweighed_files += commit.weight
        if not takers:
            self._client.release(commit.task)

    def queue_again(self, commits: list[Commit], without: int = NO_NODE) -> None:
        """Those that have met an outage go last, in case the trouble is theirs alone."""
        self._unqueue(commits)
        for commit in sorted(commits, key=lambda commit: commit.attempt in self._failed):
            self.queue(commit, without)

    def weigh(self) -> None:
        """Bring `sated` up to date."""
        senders = self._senders.values()
        if self._unweighed_files > LOOKUP_FILES:
            queued = {task: commit for its in senders for task, commit in its.queue.items()}
            self.sated |= _files(queued) > LOOKUP_FILES
            self._unweighed_files = 0
        self.sated &= any(its.queue and not its.outage for its in senders)

    def give_orders(self) -> None:
        """In rounds, so that the nodes share the work. One with an outage has one try at a time."""
        now, senders = self._context.now, self._senders
        willing = [node for node, its in senders.items() if its.queue and its.resume_at <= now]
        willing.sort(key=lambda node: bool(senders[node].outage))
        for most in range(1, ORDERS_PER_NODE + 1):
            for node in willing:
                sender = senders[node]
                if sender.queue and len(sender.orders) < (1 if sender.outage else most):
                    self._order(self._context.nodes[node], sender)

    def gone(self, node: int) -> None:
        if sender := self._senders.pop(node, None):
            for token in sender.orders:
                del self._listeners[token]
            ordered = [c for its in sender.orders.values() if not its.overdue for c in its.commits]
            self.queue_again([*ordered, *sender.queue.values()], without=node)
            self._mark_dirty()

    def close(self) -> None:
        """Stop for good. Answers no longer count."""
        for order in self._orders():
            del self._listeners[order.sent.token]
        self._senders.clear()

    def _orders(self) -> Iterator[_Order]:
        return (order for sender in self._senders.values() for order in sender.orders.values())

    def _unqueue(self, commits: list[Commit]) -> None:
        tasks = {commit.task for commit in commits}
        for sender in self._senders.values():
            for task in sender.queue.keys() & tasks if sender.queue else ():
                del sender.queue[task]

    def _order(self, node: LiveNode, sender: _Sender) -> None:
        context, taken, size_bytes, listed_bytes = self._context, list[Commit](), 0, 0
        delivery_item_bytes = self._client.delivery_item_bytes()
        for commit in islice(sender.queue.values(), MAX_ORDER_OUTPUTS):
            if size_bytes >= MAX_ORDER_BYTES or listed_bytes >= MAX_LISTED_BYTES:
                break
            taken.append(commit)
            size_bytes += sum(file.size for file in commit.files)
            listed_bytes += sum(len(file.name) + LISTED_BYTES_PER_FILE for file in commit.files)
            listed_bytes += delivery_item_bytes + len(commit.tree.encoded())
        self._unqueue(taken)
        commits = []
        for commit in taken:
            if self._client.carriers(commit.task):
                commits.append(commit)
            else:
                self._client.release(commit.task)
                self._mark_dirty()
        if not commits or node.peer is None:
            return
        message = self._client.order(token := context.new_id(), commits)
        sender.orders[token] = _Order(message, commits, context.now)
        self._listeners[token] = partial(self._answered, node, sender)
        context.send(node.peer, message)
        limit_s = context.durations.delivery_order_s + size_bytes / SLOWEST_BYTES_PER_S
        context.timers.set(context.now + limit_s, self._overdue, node.facts.id, token)

    def _answered(self, node: LiveNode, sender: _Sender, answer: OutputsDelivered) -> None:
        order = sender.orders.pop(answer.token)
        del self._listeners[answer.token]
        self._context.timers.cancel(self._overdue, node.facts.id, answer.token)
        arrived = [arrival.attempt for arrival in answer.arrived]
        self._failed.difference_update(arrived, answer.archiving)
        self._client.answered(node, order.sent, answer)
        ended = {*arrived, *answer.absent, *answer.archiving, *answer.elsewhere}
        ended.update(refusal.attempt for refusal in answer.refused)
        returned = []
        for commit in () if order.overdue else order.commits:
            if commit.attempt in ended:
                self._client.release(commit.task)
            else:
                returned.append(commit)
        if answer.outage:
            self._failed.update(answer.failed)
            self._pause(sender, answer.outage, returned)
        else:
            if sender.outage:  # for the outputs that it had no place for
                self._client.sweep_in(self._context.durations.delivery_outage.first_s)
            sender.outage, sender.outages = "", 0
            self.queue_again(returned)
        self._mark_dirty()

    def _overdue(self, node: int, token: int) -> None:
        sender = self._senders.get(node)
        if sender and (order := sender.orders.get(token)):
            order.overdue = True
            cause = f"no answer in {duration(self._context.now - order.sent_at)}"
            self._pause(sender, cause, order.commits)
            self._mark_dirty()

    def _pause(self, sender: _Sender, outage: str, returned: list[Commit]) -> None:
        pauses = self._context.durations.delivery_outage
        sender.outage, sender.resume_at = outage, self._context.now + pauses.after(sender.outages)
        sender.outages += 1
        self._context.timers.set(sender.resume_at, self._resume, sender)
        self.queue_again([*sender.queue.values(), *returned])
        self._client.sweep_in(pauses.last_s)  # other nodes may empty its queue before it recovers

    def _resume(self, _: _Sender) -> None:
        """The argument keeps the timers of different senders apart."""
        self._mark_dirty()


def _files(queue: dict[int, Commit]) -> int:
    return sum(commit.weight for commit in queue.values())
