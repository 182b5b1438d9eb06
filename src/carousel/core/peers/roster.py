"""The storage nodes: who is here, their shares of the cap, write-offs and barriers."""

import math

from carousel.core.catalog import records as r
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers import shares
from carousel.core.peers.node import LiveNode, Wait
from carousel.protocol.storage import (
    Address,
    Barrier,
    BarrierPassed,
    Directory,
    OutputSpace,
    SetShare,
    Silence,
    StorageHello,
)


class Roster:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._waits: dict[int, Wait] = {}  # by the token of their barrier
        self._returned: list[LiveNode] = []  # in this step
        self._unconfirmed: dict[int, tuple[int, int]] = {}  # node id: the token and the share sent
        self._told: dict[int, int] = {}  # node id: the share last sent on this connection
        self._changed = True
        self._next_write_off_at = math.inf
        context.nodes = [
            LiveNode(facts, away_since=context.now) for facts in context.catalog.site.nodes
        ]
        self._set_targets()
        self.directory = self._directory()

    def node(self, name: str) -> LiveNode | None:
        node_id = self._context.catalog.node_ids.get(name)
        return None if node_id is None else self._context.nodes[node_id]

    def hello(self, peer: Peer, hello: StorageHello) -> None:
        context, node = self._context, self.node(hello.name)
        facts = node.facts if node else None
        claimed = (hello.incarnation, hello.url, hello.most_bytes, "good")
        if not facts or (facts.incarnation, facts.url, facts.most_bytes, facts.standing) != claimed:
            context.record(r.NodeJoined(context.now, hello.name, *claimed[:3]))
        node = context.nodes[context.catalog.node_ids[hello.name]]
        node.peer = node.last_peer = peer
        node.silent_since, node.write_off_at = None, math.inf
        context.node_at[peer] = node
        node.output_bytes, node.output_limit_bytes = hello.output_bytes, hello.output_limit_bytes
        node.output_full = hello.output_bytes >= hello.output_limit_bytes
        self._returned.append(node)
        self._changed = True

    def gone(self, peer: Peer) -> None:
        node = self._context.node_at.pop(peer, None)
        if node:
            node.peer, node.granted_bytes, node.usable_bytes = None, 0, 0
            self._context.timers.cancel(self._ask_again, node)
            self._unconfirmed.pop(node.facts.id, None)
            self._told.pop(node.facts.id, None)
            node.away_since = self._context.now
            self._changed = True

    def silence(self, peer: Peer, silence: Silence) -> None:
        node = self._context.node_at[peer]
        node.silent_since = None if silence.over else self._context.now
        _set_usable(node)
        self._changed = True

    def output_space(self, peer: Peer, space: OutputSpace) -> None:
        node = self._context.node_at[peer]
        self._changed |= node.output_full != space.full
        node.output_bytes, node.output_limit_bytes = space.output_bytes, space.output_limit_bytes
        node.output_full = space.full

    def barrier_passed(self, peer: Peer, passed: BarrierPassed) -> None:
        node = self._context.node_at[peer]
        token, share_bytes = self._unconfirmed.get(node.facts.id, (0, 0))
        node.fenced = True
        node.waits.pop(passed.token, None)
        if passed.token == token:
            self._confirmed(node, share_bytes, passed.buffer_bytes)

    def applied(self, record: r.Record) -> None:
        nodes, known = self._context.nodes, self._context.catalog.site.nodes
        if isinstance(record, r.NodeJoined | r.WrittenOff | r.NodeDraining | r.FilesAdded):
            nodes.extend(LiveNode(facts) for facts in known[len(nodes) :])
            self._set_targets()
            self._changed = True
        if isinstance(record, r.WrittenOff):
            node = nodes[record.node]
            node.waits.clear()
            node.output_bytes = node.output_limit_bytes = 0

    def advance(self) -> bool:
        """Move the shares towards their targets, and say whether the directory has changed."""
        if self._changed or self._context.now >= self._next_write_off_at:
            self._write_off_the_overdue()
        self._context.wake(self._next_write_off_at)
        for token in list(self._waits):
            if not any(token in node.waits for node in self._context.nodes):
                self._waits.pop(token).then()
        if not self._changed:
            return False
        self._changed = False
        for node in self._context.node_at.values():
            self._adjust(node)
        before, self.directory = self.directory, self._directory()
        return self.directory != before

    def send_barriers(self) -> None:
        """Last in a step, and so after the deletes that a new connection has to carry again."""
        context = self._context
        while self._returned:
            node = self._returned.pop(0)
            for token in node.waits:
                self._send_barrier(node, token)
        while context.new_barriers:
            token = context.new_id()
            wait = self._waits[token] = context.new_barriers.pop(0)
            for node in context.nodes:
                named = wait.nodes is None or node.facts.id in wait.nodes
                if node.facts.standing == "good" and (named or not node.fenced):
                    node.waits[token] = wait
                    self._send_barrier(node, token)
            context.wake(context.now)

    def _send_barrier(self, node: LiveNode, token: int) -> None:
        if node.peer is not None:
            self._context.send(node.peer, Barrier(token))

    def _directory(self) -> Directory:
        nodes = [(n.facts, n) for n in self._context.nodes if n.facts.standing == "good"]
        return Directory(
            [
                Address(f.name, f.url, f.incarnation, n.writable, n.accepting, n.silent)
                for f, n in nodes
            ]
        )

    def _write_off_the_overdue(self) -> None:
        """While most nodes are away, the fault is more likely the leader's or the network's, and
        reading their files again would not help. So no grace runs, and each starts anew after.
        """
        context = self._context
        serving = [n for n in context.nodes if n.facts.standing == "good"]
        serving = [n for n in serving if not (n.away and n.facts.draining)]  # switched off, rightly
        most_are_away = 2 * sum([node.away for node in serving]) > len(serving)
        for node in context.nodes:
            if most_are_away or not node.away:
                node.write_off_at = math.inf
            elif node.write_off_at == math.inf:
                node.write_off_at = context.now + context.durations.storage_grace_s
            elif node.write_off_at <= context.now:
                node.write_off_at = math.inf
                context.record(r.WrittenOff(context.now, node.facts.id, context.next_id))
        self._next_write_off_at = min([n.write_off_at for n in context.nodes], default=math.inf)

    def _set_targets(self) -> None:
        context = self._context
        targets = shares.targets(context.settings, context.catalog)
        for node in context.nodes:
            node.target_bytes = targets[node.facts.name]
            _set_usable(node)

    def _adjust(self, node: LiveNode) -> None:
        context, facts = self._context, node.facts
        if node.peer is None or facts.id in self._unconfirmed:
            return
        spare_bytes = context.settings.cap_bytes - sum(n.facts.share_bytes for n in context.nodes)
        if facts.share_bytes < node.target_bytes and spare_bytes > 0:
            share_bytes = min(node.target_bytes, facts.share_bytes + spare_bytes)
            context.record(r.ShareChanged(context.now, facts.id, share_bytes))
        share_bytes = min(facts.share_bytes, node.target_bytes)
        if self._told.get(facts.id) != share_bytes:
            token = context.new_id()
            self._told[facts.id], self._unconfirmed[facts.id] = share_bytes, (token, share_bytes)
            context.send(node.peer, SetShare(share_bytes))
            context.send(node.peer, Barrier(token))

    def _confirmed(self, node: LiveNode, share_bytes: int, buffer_bytes: int) -> None:
        context, facts = self._context, node.facts
        del self._unconfirmed[facts.id]
        node.granted_bytes = share_bytes
        _set_usable(node)
        self._changed = True
        held_bytes = max(share_bytes, buffer_bytes)
        if held_bytes < facts.share_bytes:
            context.record(r.ShareChanged(context.now, facts.id, held_bytes))
        if facts.share_bytes > share_bytes:
            pause_s = context.durations.shrink_check_s
            context.timers.set(context.now + pause_s, self._ask_again, node)

    def _ask_again(self, node: LiveNode) -> None:
        self._told.pop(node.facts.id, None)
        self._changed = True


def _set_usable(node: LiveNode) -> None:
    node.usable_bytes = 0 if node.silent else min(node.granted_bytes, node.target_bytes)
