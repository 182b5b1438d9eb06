"""Barriers: waiting until the storage nodes have answered all that was sent to them before.

No wait outlasts the node's usefulness. A node that is not up has its deletes lapse within seconds
(`storage/lease.py`), and one that is down has no news that anything counts on.
"""

import math

from carousel.core.context import Context
from carousel.core.peers.node import LiveNode, Wait
from carousel.protocol.storage import Barrier


class Barriers:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._waits: dict[int, Wait] = {}  # by the token of their barrier
        self._returned: list[LiveNode] = []  # in this step

    def hello(self, node: LiveNode) -> None:
        self._returned.append(node)

    def passed(self, node: LiveNode, token: int) -> None:
        node.fenced = True
        node.waits.pop(token, None)

    def advance(self) -> None:
        nodes = self._context.nodes
        for node in nodes if self._waits else ():
            if node.waits and not node.up:
                self._excuse(node)
        for token in list(self._waits):
            if not any(token in node.waits for node in nodes):
                self._waits.pop(token).then()

    def send(self) -> None:
        """Last in a step, and so after the deletes that a new connection has to carry again."""
        context = self._context
        while self._returned:
            node = self._returned.pop(0)
            for token in node.waits:
                self._send(node, token)
        while context.new_barriers:
            token = context.new_id()
            wait = self._waits[token] = context.new_barriers.pop(0)
            for node in context.nodes:
                named = wait.nodes is None or node.facts.id in wait.nodes
                if node.facts.standing == "good" and (named or (wait.fence and not node.fenced)):
                    node.waits[token] = wait
                    self._send(node, token)
            context.wake(context.now)

    def _send(self, node: LiveNode, token: int) -> None:
        if node.peer is not None:
            self._context.send(node.peer, Barrier(token))

    def _excuse(self, node: LiveNode) -> None:
        context, presence = self._context, node.presence
        lapsed_at = math.inf
        if node.given_up or presence.absent_from < math.inf:
            last_order_at = max(presence.since, presence.last_delete_at)
            lapsed_at = last_order_at + context.durations.deletes_lapse_s
        if node.facts.standing != "good":
            lapsed_at = -math.inf
        if context.now < lapsed_at:
            context.wake(lapsed_at)
        node.waits = {
            token: wait
            for token, wait in node.waits.items()
            if (context.now < lapsed_at if wait.fence else not node.given_up)
        }
