"""Has any one storage node do a piece of work at a destination, and tries the next on failure."""

from collections.abc import Callable
from typing import Any

from carousel.core.context import Context
from carousel.core.peers.node import LiveNode
from carousel.protocol.delivery import Order, OrderDone
from carousel.units import duration

Listeners = dict[int, Callable[[Any], None]]  # by an order's token: who is to hear its answer


class OrderRunner:
    """Runs one order at a time. After a failure, its owner is stirred to make the order anew."""

    def __init__(
        self, context: Context, listeners: Listeners, stir: Callable[[], None], turn: int
    ) -> None:
        """`turn` picks the first node, so that campaigns do not all ask the same one."""
        self._context, self._listeners, self._stir = context, listeners, stir
        self.outage = ""  # of the last order, with its node's name
        self._under_way: tuple[int, LiveNode, Callable[[OrderDone], None]] | None = None
        self._turn = turn
        self._failures, self._resting = 0, False
        self._limit_s = context.durations.manifest_order_s

    @property
    def free(self) -> bool:
        return not (self._under_way or self._resting)

    def send(self, make: Callable[[int], Order], then: Callable[[OrderDone], None]) -> None:
        """`make` gets the order's token, and `then` its answer, unless it fails."""
        context = self._context
        nodes = [node for node in context.nodes if node.peer is not None]
        nodes = [node for node in nodes if node.up and node.presence.answers] or nodes
        node, token = nodes[self._turn % len(nodes)] if nodes else None, context.new_id()
        if node is None or node.peer is None:
            self._rest()
            return
        self._under_way, self._listeners[token] = (token, node, then), self._answered
        context.send(node.peer, make(token))
        context.timers.set(context.now + self._limit_s, self._overdue)

    def gone(self, node: LiveNode) -> None:
        if self._under_way and self._under_way[1] is node:
            self._end()

    def _end(self) -> None:
        if self._under_way:
            del self._listeners[self._under_way[0]]
        self._under_way = None
        self._context.timers.cancel(self._overdue)
        self._stir()

    def _answered(self, answer: OrderDone) -> None:
        if answer.outage:
            self._fail(answer.outage)
        elif under_way := self._under_way:
            self.outage, self._failures = "", 0
            self._end()
            under_way[2](answer)

    def _overdue(self) -> None:
        """Its answer no longer counts, so a slow destination must get more time."""
        self._fail(f"no answer in {duration(self._limit_s)}")
        self._limit_s = min(2 * self._limit_s, self._context.durations.longest_manifest_order_s)

    def _fail(self, cause: str) -> None:
        if self._under_way:
            self.outage = f"{self._under_way[1].facts.name}: {cause}"
        self._turn += 1
        self._end()
        self._rest()

    def _rest(self) -> None:
        pause_s = self._context.durations.delivery_outage.after(self._failures)
        self._resting, self._failures = True, self._failures + 1
        self._context.timers.set(self._context.now + pause_s, self._rested)

    def _rested(self) -> None:
        self._resting = False
        self._stir()
