"""Has any one storage node do a piece of work at a destination, and tries the next on failure.

A folder's mark is believed only once a second node has seen it too. Otherwise the folder could be
on the first one's own disk.
"""

from collections.abc import Callable
from functools import partial
from typing import Any, NamedTuple

from msgspec.structs import replace

from carousel.common.units import duration
from carousel.core.catalog.campaign import NO_NODE
from carousel.core.context import Context
from carousel.core.outputs.replicas.repair import SLOWEST_BYTES_PER_S
from carousel.core.peers import domains
from carousel.core.peers.node import LiveNode
from carousel.protocol.delivery import OpenDestination, Order, OrderDone, OutputsDelivered

Listeners = dict[int, Callable[[Any], None]]  # by an order's token: who is to hear its answer


class _UnderWay(NamedTuple):
    order: Order
    node: LiveNode
    then: Callable[[Any], None]
    seconds: list[LiveNode]  # further nodes that could confirm a mark, should this one not


class OrderRunner:
    """Runs one order at a time. A failure marks the owner dirty, which makes the order anew."""

    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        mark_dirty: Callable[[], None],
        turn: int,
        failed: Callable[[str], None] = lambda _: None,
    ) -> None:
        """`turn` picks the first node, so that campaigns do not all ask the same one. `failed`
        hears of each order that fails or finds no node, with its answer's `replaced`.
        """
        self._failed = failed
        self._context, self._listeners, self._mark_dirty = context, listeners, mark_dirty
        self.outage = ""  # of the last order, with its node's name
        self._under_way: _UnderWay | None = None
        self._turn = turn
        self.failures, self._resting = 0, False  # of orders, in a row
        self.limit_s = context.durations.manifest_order_s  # of the next order
        self._more_s = 0.0  # that the present order has for its bytes
        self.answered_by = NO_NODE  # the id of the node that gave the latest answer

    @property
    def free(self) -> bool:
        return not (self._under_way or self._resting)

    def send(
        self,
        make: Callable[[int], Order],
        then: Callable[[Any], None],
        stored_bytes: int = 0,
        read_bytes: int = 0,
    ) -> None:
        """`make` gets the order's token, and `then` its answer, unless it fails. An order that has
        `stored_bytes` to store goes to a node with room, and gets time for them, as for
        `read_bytes`.
        """
        context, self._more_s = self._context, (stored_bytes + read_bytes) / SLOWEST_BYTES_PER_S
        nodes = [node for node in context.nodes if node.peer is not None]
        nodes = [node for node in nodes if node.up and node.presence.answers] or nodes
        nodes = [node for node in nodes if node.writable or not stored_bytes] or nodes
        node, token = nodes[self._turn % len(nodes)] if nodes else None, context.new_id()
        if node is None:
            self._rest("")
        else:
            self._give(_UnderWay(make(token), node, then, []))

    def _give(self, it: _UnderWay) -> None:
        context = self._context
        self._under_way, self._listeners[it.order.token] = it, partial(self._answered, it)
        if it.node.peer is not None:
            context.send(it.node.peer, it.order)
        context.timers.set(context.now + self.limit_s + self._more_s, self._overdue)

    def gone(self, node: LiveNode) -> None:
        if self._under_way and self._under_way.node is node:
            self._end()

    def _end(self) -> None:
        if self._under_way:
            del self._listeners[self._under_way.order.token]
        self._under_way = None
        self._context.timers.cancel(self._overdue)
        self._mark_dirty()

    def _answered(self, under_way: _UnderWay, answer: OrderDone | OutputsDelivered) -> None:
        order, node, then, seconds = under_way
        outage = answer.outage
        if isinstance(order, OpenDestination) and isinstance(answer, OrderDone) and not outage:
            seconds = self._seconds(node) if answer.mark != order.mark else []
            order = replace(order, mark=answer.mark, seen_by=node.facts.name)
            outage = "no second storage node is in reach to confirm the folder" * bool(seconds)
        if not outage:
            self.outage, self.failures, self.answered_by = "", 0, node.facts.id
            self._end()
            then(answer)
        elif seconds := [it for it in seconds if it.peer is not None and it.presence.answers]:
            self._end()
            order = replace(order, token=self._context.new_id())
            self._give(_UnderWay(order, seconds.pop(self._turn % len(seconds)), then, seconds))
        else:
            self._fail(outage, answer.replaced)

    def _seconds(self, first: LiveNode) -> list[LiveNode]:
        """Give the other nodes that are not written off: on other hosts, if there are such."""
        nodes, host = self._context.nodes, domains.host_of(first.facts)
        others = [it for it in nodes if it is not first and it.facts.standing == "good"]
        others = [it for it in others if domains.is_staying(it.facts)]
        return [it for it in others if domains.host_of(it.facts) != host] or others

    def _overdue(self) -> None:
        """Its answer no longer counts, so a slow destination must get more time."""
        self._fail(f"no answer in {duration(self.limit_s + self._more_s)}")
        self.limit_s = min(2 * self.limit_s, self._context.durations.longest_manifest_order_s)

    def _fail(self, cause: str, replaced: str = "") -> None:
        if self._under_way:
            self.outage = f"{self._under_way.node.facts.name}: {cause}"
        self._turn += 1
        self._end()
        self._rest(replaced)

    def _rest(self, replaced: str) -> None:
        self._failed(replaced)
        pause_s = self._context.durations.delivery_outage.after(self.failures)
        self._resting, self.failures = True, self.failures + 1
        self._context.timers.set(self._context.now + pause_s, self._rested)

    def _rested(self) -> None:
        self._resting = False
        self._mark_dirty()
