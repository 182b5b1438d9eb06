"""The storage nodes: their shares of the cap, their directory, and what the log keeps of them."""

import math
from collections.abc import Callable, Iterable

from carousel.core.catalog import records as r
from carousel.core.catalog.node import Node
from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.core.peers import domains, shares
from carousel.core.peers.barriers import Barriers
from carousel.core.peers.node import LiveNode
from carousel.core.peers.presence import EXPIRED, Kind, Presence
from carousel.protocol.listing import staged_in
from carousel.protocol.room import DiskRoom
from carousel.protocol.storage import (
    Address,
    Barrier,
    BarrierPassed,
    Directory,
    OutputSpace,
    SetShare,
    Sharing,
    StorageHello,
)


class Roster:
    def __init__(self, context: Context, drop: Callable[[Peer], None]) -> None:
        self._context = context
        self.barriers = Barriers(context, drop)
        self._unconfirmed: dict[int, tuple[int, SetShare]] = {}  # by node id, with its barrier
        self._told: dict[int, SetShare] = {}  # by node id: the last on this connection
        self._changed = True
        self._sharing = Sharing()
        self._idle_bytes: int | None = None  # a limit to each share, while there is no work
        context.nodes = list(map(self._expect, context.catalog.site.nodes))
        self._set_targets()
        self._set_domains()
        self.directory = self._directory()

    def node(self, name: str) -> LiveNode:
        return self._context.nodes[self._context.catalog.node_ids[name]]

    def refuses(self, hello: StorageHello) -> bool:
        """A node's disk may hold its whole share, so a twin stays out until that is destroyed."""
        if hello.name not in self._context.catalog.node_ids:
            return False
        facts = (node := self.node(hello.name)).facts
        if facts.standing == "destroyed":
            return False
        if hello.url == facts.url:  # it may have been a restart, and the older hello only late
            refused = facts.twin == (hello.incarnation, hello.url) and node.peer is not None
        else:  # a node that has moved brings its disk, which remembers its last joining
            is_in_use = bool(facts.url and self._context.catalog.campaigns)
            is_known = facts.twin is not None and facts.twin[1] == hello.url
            has_other_disk = _has_new_disk(hello) or hello.last_joining < facts.joining
            is_older = hello.incarnation == node.predecessor
            refused = is_known or (is_in_use and has_other_disk and not is_older)
        if refused:
            node.twin_refused_at, node.twin_url = self._context.now, hello.url
        return refused

    def hello(self, peer: Peer, hello: StorageHello) -> None:
        context = self._context
        facts = self.node(hello.name).facts if hello.name in context.catalog.node_ids else None
        twin = self._find_twin(self.node(hello.name), hello) if facts else None
        takes_outputs = hello.output_limit_bytes > 0
        claimed = (hello.incarnation, hello.url, hello.most_bytes, hello.rack, takes_outputs)
        if not facts or facts.standing != "good" or _as_joined(facts) != claimed:
            context.record(r.NodeJoined(context.now, hello.name, *claimed, twin, context.next_id))
        context.node_at[peer] = node = self.node(hello.name)
        if not node.facts.share_known:
            self._learn_share(node.facts, hello)
        node.output_bytes, node.output_limit_bytes = hello.output_bytes, hello.output_limit_bytes
        node.output_full = hello.output_bytes >= hello.output_limit_bytes
        self._set_takers()
        self.barriers.hello(node, bool(hello.arriving))
        self._changed = True

    def _find_twin(self, node: LiveNode, hello: StorageHello) -> tuple[int, str] | None:
        """A new incarnation passes for a restart, until the one before it comes back."""
        facts = node.facts
        if facts.standing == "destroyed":
            node.predecessor = None
            return None
        if hello.incarnation == facts.incarnation:
            return facts.twin
        if hello.incarnation == node.predecessor:
            return facts.incarnation, facts.url
        node.predecessor = facts.incarnation
        return None if facts.twin and facts.twin[1] == facts.url else facts.twin

    def _learn_share(self, facts: Node, hello: StorageHello) -> None:
        """A backup has the shares of its time, so only what the nodes remember is safe. One with a
        new disk can vouch only for what it holds.
        """
        context, sharing = self._context, hello.last_sharing
        self._enrol(sharing.nodes)
        held_bytes = int(staged_in(hello)["size"].sum()) + sum([c.size for c in hello.arriving])
        share_bytes = max(hello.last_share_bytes or 0, held_bytes)
        told = share_bytes, sharing.total_bytes, sharing.edition
        context.record(
            r.ShareChanged(context.now, facts.id, *told, restarted=not hello.share_bytes)
        )
        (set_at, cap_bytes), known = sharing.cap, context.catalog.site.cap
        if set_at > (known.at if known else 0) and cap_bytes < context.settings.cap_bytes:
            context.record(r.CapSet(set_at, cap_bytes, sharing.total_bytes))  # promise 3

    def _enrol(self, names: Iterable[str]) -> None:
        """Nodes that a backup lacks count as written off, so that they are waited for, shown and
        declared destroyed like any other.
        """
        context = self._context
        for name in names:
            if name not in context.catalog.node_ids:
                context.record(r.NodeJoined(context.now, name, 0, "", 0))
                context.record(r.WrittenOff(context.now, context.catalog.node_ids[name], 0))

    def gone(self, peer: Peer) -> None:
        node = self._context.node_at.pop(peer, None)
        if node:
            node.granted_bytes, node.usable_bytes, node.disk_bytes = 0, 0, math.inf
            self._context.timers.cancel(self._ask_again, node)
            self._unconfirmed.pop(node.facts.id, None)
            self._told.pop(node.facts.id, None)

    def reviewed(self) -> None:
        """What is known against some storage node has changed."""
        self._changed = True

    def moved(self, presence: Presence) -> None:
        context, node = self._context, self.node(presence.name)
        _set_usable(node)
        if presence.state is EXPIRED:
            context.record(r.WrittenOff(context.now, node.facts.id, context.next_id))
        durations = context.durations
        pause_s = durations.relapse_s if node.up else durations.absence_note_s
        at_once = node.given_up or node.facts.absent_s >= durations.storage_grace_s
        context.timers.set(context.now + (0 if at_once else pause_s), self._note_absence, node)

    def output_space(self, peer: Peer, space: OutputSpace) -> None:
        node = self._context.node_at[peer]
        self._changed |= node.output_full != space.full
        node.output_bytes, node.output_limit_bytes = space.output_bytes, space.output_limit_bytes
        if (node.output_full, node.output_short_of_room) != (space.full, space.short_of_room):
            node.output_full, node.output_short_of_room = space.full, space.short_of_room
            self._set_takers()
        node.salvaging = space.salvaging

    def disk_room(self, peer: Peer, room: DiskRoom) -> None:
        node = self._context.node_at[peer]
        node.disk_bytes = math.inf if room.buffer_bytes is None else room.buffer_bytes
        _set_usable(node)

    def barrier_passed(self, peer: Peer, passed: BarrierPassed) -> None:
        node = self._context.node_at[peer]
        token, told = self._unconfirmed.get(node.facts.id, (0, SetShare(0)))
        self.barriers.passed(node, passed.token)
        if passed.token == token:
            node.read_floor = told.read_floor
            self._confirmed(node, told.share_bytes, passed.buffer_bytes)

    def applied(self, record: r.Record) -> None:
        nodes, known = self._context.nodes, self._context.catalog.site.nodes
        if isinstance(record, shares.MOVED_BY | r.SplitChosen):
            nodes.extend(map(self._expect, known[len(nodes) :]))
            self._set_targets()
            self._set_domains()
            self._changed = True
        if isinstance(record, r.TapeRelieved) and record.floor:  # ahead of this step's barriers
            self._unconfirmed.clear()
            self._changed = True
        if isinstance(record, r.WrittenOff):
            node = nodes[record.node]
            self._context.presences.expire(node.presence)
            node.output_bytes = node.output_limit_bytes = 0

    def advance(self) -> bool:
        """Move the shares towards their targets, and say whether the directory has changed."""
        self.barriers.advance()
        self._review_idleness()
        if not self._changed:
            return False
        self._close_accounts()
        self._changed = False
        self._sharing = shares.sharing(self._context.settings, self._context.catalog)
        for node in self._context.node_at.values():
            self._adjust(node)
        before, self.directory = self.directory, self._directory()
        return self.directory != before

    def _expect(self, facts: Node) -> LiveNode:
        context = self._context
        presence = context.presences.expect(Kind.STORAGE, facts.name, context.now, facts.absent_s)
        if facts.standing != "good":
            context.presences.expire(presence)
        return LiveNode(facts, presence)

    def _directory(self) -> Directory:
        return Directory([_address(n) for n in self._context.nodes if n.facts.standing == "good"])

    def _note_absence(self, node: LiveNode) -> None:
        """So that the next leader does not begin its patience anew."""
        context = self._context
        if node.presence.restarting:
            return
        absent_s = max(context.now - node.presence.absent_from, 0)
        if absent_s != node.facts.absent_s and (absent_s or not node.away):
            context.record(r.Absent(context.now, node.facts.id, absent_s))
        if node.away and absent_s < context.durations.storage_grace_s:
            due = context.now + context.durations.absence_note_s
            context.timers.set(due, self._note_absence, node)

    def _set_targets(self) -> None:
        context = self._context
        targets = shares.targets(context.settings, context.catalog)
        context.presences.excuse({node.facts.name for node in context.nodes if node.facts.draining})
        for node in context.nodes:
            node.target_bytes = targets[node.facts.name]
            _set_usable(node)

    def _set_domains(self) -> None:
        facts = self._context.catalog.site.nodes
        drawn = zip(
            self._context.nodes, domains.racks_of(facts), domains.draw(facts)[1], strict=True
        )
        for node, rack, domain in drawn:
            node.rack, node.domain = rack, domain
        self._set_takers()

    def _set_takers(self) -> None:
        """An output may use a full node's reserve, or need a node that has ample room."""
        staying = [node for node in self._context.nodes if domains.is_staying(node.facts)]
        unfilled = [node for node in staying if not node.output_full]
        roomy = [node for node in unfilled if not node.output_short_of_room]
        self._context.presences.set_domains(
            [{node.facts.name: node.domain for node in its} for its in (staying, unfilled, roomy)]
        )

    def _review_idleness(self) -> None:
        context = self._context
        most_bytes = shares.idle_bytes(context.settings, context.catalog)
        binds = len(context.nodes) > 1 and any(n.target_bytes > most_bytes for n in context.nodes)
        idle = binds and not context.catalog.unfinished
        before, self._idle_bytes = self._idle_bytes, most_bytes if idle else None
        self._changed |= self._idle_bytes != before

    def _close_accounts(self) -> None:
        """After a restore: once every node has told its last share, or those told are the total and
        the others have had time to say otherwise.
        """
        context = self._context
        if context.catalog.site.learned_bytes is None:
            return
        self._enrol(context.settings.storage_nodes)
        unheard_bytes = shares.unheard_bytes(context.settings, context.catalog)
        all_told = all(node.facts.share_known for node in context.nodes)
        waited = all(node.facts.share_known or node.given_up for node in context.nodes)
        if all_told or (waited and unheard_bytes < len(context.nodes)):  # shares are rounded down
            context.record(r.SharesKnown(context.now))

    def _spare_bytes(self) -> int:
        context, cap_bytes = self._context, self._context.settings.cap_bytes
        room_bytes = cap_bytes - shares.unheard_bytes(context.settings, context.catalog)
        return room_bytes - sum(n.facts.share_bytes for n in context.nodes if n.facts.share_known)

    def _adjust(self, node: LiveNode) -> None:
        context, facts = self._context, node.facts
        if node.peer is None or facts.id in self._unconfirmed:
            return
        spare_bytes, due_bytes = self._spare_bytes(), node.target_bytes
        if self._idle_bytes is not None:
            due_bytes = min(due_bytes, self._idle_bytes)
        if facts.share_bytes < due_bytes and spare_bytes > 0:
            share_bytes = min(due_bytes, facts.share_bytes + spare_bytes)
            context.record(r.ShareChanged(context.now, facts.id, share_bytes))
        # After the cap was lowered, the others may hold more than it leaves for them.
        left_bytes = max(facts.share_bytes + min(spare_bytes, 0), 0)
        floor, sharing = context.catalog.site.read_floor, self._sharing
        order = SetShare(min(left_bytes, due_bytes), floor, sharing, node.spared, facts.joining)
        # Work may come, or the target rise again, before the node has answered.
        node.granted_bytes = min(node.granted_bytes, order.share_bytes)
        _set_usable(node)
        if self._told.get(facts.id) != order:
            token = context.new_id()
            self._told[facts.id], self._unconfirmed[facts.id] = order, (token, order)
            context.send(node.peer, order)
            context.send(node.peer, Barrier(token))

    def _confirmed(self, node: LiveNode, share_bytes: int, buffer_bytes: int) -> None:
        context, facts = self._context, node.facts
        del self._unconfirmed[facts.id]
        node.granted_bytes = share_bytes
        _set_usable(node)
        self._changed = True
        held_bytes = max(share_bytes, buffer_bytes)
        if held_bytes < facts.share_bytes:
            context.record(r.ShareChanged(context.now, facts.id, held_bytes, 0, context.next_id))
        if facts.share_bytes > share_bytes:
            pause_s = context.durations.shrink_check_s
            context.timers.set(context.now + pause_s, self._ask_again, node)

    def _ask_again(self, node: LiveNode) -> None:
        self._told.pop(node.facts.id, None)
        self._changed = True


def _has_new_disk(hello: StorageHello) -> bool:
    return hello.last_share_bytes is None and not (hello.staged or hello.output_bytes)


def _as_joined(facts: Node) -> tuple[int, str, int, str, bool]:
    return facts.incarnation, facts.url, facts.most_bytes, facts.rack, facts.takes_outputs


def _set_usable(node: LiveNode) -> None:
    most_bytes = min(node.granted_bytes, node.target_bytes, node.disk_bytes)
    node.usable_bytes = int(most_bytes) if node.up else 0


def _address(node: LiveNode) -> Address:
    """A node that has yet to find a new leader, or is away with most others, may serve as ever."""
    facts, presence = node.facts, node.presence
    silent = node.given_up or (presence.heard and presence.absent_from < math.inf)
    doubted = bool(presence.faulted_by or presence.is_checked) and presence.answers
    return Address(
        facts.name,
        facts.url,
        facts.incarnation,
        node.writable,
        node.accepting,
        silent,
        doubted,
        facts.draining,
        node.domain,
    )
