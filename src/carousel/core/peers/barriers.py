"""Barriers: waiting until the storage nodes have answered all that was sent to them before.

No wait outlasts the node's usefulness. One that is down has no news that anything counts on. And
the copies that an absent node was told to delete are written off, since nobody can know whether it
will: it may be stopped just short of the unlink. No clock bears on that but for when it is done.
"""

import math
from collections.abc import Callable

from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers.node import LiveNode, Wait
from carousel.protocol.storage import Barrier


class Barriers:
    def __init__(self, context: Context, drop: Callable[[Peer], None]) -> None:
        self._context, self._drop = context, drop
        self._waits: dict[int, Wait] = {}  # by the token of their barrier
        self._returned: list[LiveNode] = []  # in this step

    def hello(self, node: LiveNode, unsettled: bool) -> None:
        """`unsettled`: it lists copies that are not staged, and may be unlinking them."""
        node.fenced &= not unsettled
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
        fences = [wait.since for wait in node.waits.values() if wait.fence]
        fenced = node.facts.standing != "good"
        # While the leader misses most nodes, it gives none up.
        if fences and not fenced and (node.given_up or presence.absent_from < math.inf):
            due_at = min(fences) if presence.answers else min(presence.since, *fences)
            due_at += context.durations.fence_s
            if fenced := context.now >= due_at:
                self._write_off_deletes(node)
            else:
                context.wake(due_at)
        node.waits = {
            token: wait
            for token, wait in node.waits.items()
            if not (fenced if wait.fence else node.has_no_news)
        }

    def _write_off_deletes(self, node: LiveNode) -> None:
        """Closing its connection saves most of those copies, and makes the node list them anew."""
        if node.peer is not None:
            self._drop(node.peer)
        self._context.record(r.DeletesWrittenOff(self._context.now, node.facts.id))
        node.fenced = True
