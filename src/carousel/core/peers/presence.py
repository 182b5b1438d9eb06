"""Whether a peer does its work: one machine for storage nodes, workers and the tape service.

The evidence is what each observer says. The leader knows whether a peer is connected, and whether
it has fallen silent. Workers and the tape service complain of the storage nodes that fail them.

One rule weighs it all: **a finding against most of a kind is not believed**, and counts against
the observer instead.
"""

import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from enum import Enum, IntEnum, auto

from carousel.core.durations import Durations
from carousel.core.interface import Peer
from carousel.protocol.storage import OUTPUT_COPIES, is_most


class Kind(Enum):
    STORAGE = auto()
    WORKER = auto()
    TAPE = auto()


class State(IntEnum):
    """A peer passes through these in order, and is UP again as soon as nothing is against it."""

    UP = 0
    SUSPECT = 1  # it gets no new work, and nothing that it has is given up
    DOWN = 2  # a storage node: the cluster carries on without its copies and its share
    EXPIRED = 3  # a storage node is written off, and a worker is forgotten


UP, SUSPECT, DOWN, EXPIRED = State


@dataclass(slots=True, eq=False)
class Presence:
    """Only `Presences` writes here."""

    kind: Kind
    name: str
    host: str  # what operators call it
    since: float  # when it last became UP, or ceased to be
    state: State = SUSPECT
    peer: Peer | None = None
    last_peer: Peer = -1
    connection: int = 0  # the highest that its hellos have named
    silent: bool = False  # it keeps its connection, and does not answer the leader
    unheard_since: float = math.inf  # with no connection, or silent
    complaints: frozenset[str] = frozenset()  # its own, of storage nodes
    complaining_since: float = math.inf
    cut_off: bool = False  # it complains of most of them
    faulted_by: list["Presence"] = field(default_factory=list)  # the callers that are believed
    # The next two stand still, at infinity, while the leader is itself in doubt.
    absent_from: float = math.inf
    expires_at: float = math.inf
    last_delete_at: float = -math.inf  # of those sent to it although it was not UP
    earlier_s: float = 0  # of an absence that counts towards the next, if that comes at once

    @property
    def heard(self) -> bool:
        """Whether it has said hello in this term."""
        return self.last_peer >= 0

    @property
    def answers(self) -> bool:
        return self.peer is not None and not self.silent


class Presences:
    def __init__(self) -> None:
        self.of: dict[Kind, dict[str, Presence]] = {kind: {} for kind in Kind}
        self.at: dict[Peer, Presence] = {}
        self._first_hello_s = math.inf
        self.due_at = dict.fromkeys(Kind, math.inf)
        self._excused: Collection[str] = ()
        self._complainers: dict[Presence, None] = {}

    def expect(self, name: str, now: float, absent_s: float, state: State = SUSPECT) -> Presence:
        """A storage node that has yet to say hello. Earlier leaders missed it for `absent_s`."""
        found = Presence(Kind.STORAGE, name, name, now, state, earlier_s=absent_s)
        self.reconsider(Kind.STORAGE)
        return self.of[Kind.STORAGE].setdefault(name, found)

    def excuse(self, names: Collection[str]) -> None:
        """These storage nodes may rightly be switched off."""
        self._excused = names
        self.reconsider(Kind.STORAGE)

    def await_hellos(self, seconds: float) -> None:
        """So long may a storage node take to find this leader, before reads go on without it."""
        self._first_hello_s = seconds
        self.reconsider(Kind.STORAGE)

    def note_delete(self, presence: Presence, now: float) -> None:
        presence.last_delete_at = now

    def expire(self, presence: Presence) -> None:
        presence.state, presence.expires_at = EXPIRED, math.inf
        self.reconsider(presence.kind)

    def outdated(self, kind: Kind, name: str, peer: Peer, connection: int = 0) -> Peer | None:
        """The link that has to end for a hello, which may be its own: an old one can come last."""
        known = self.of[kind].get(name)
        if known and (peer < known.last_peer or connection < known.connection):
            return peer
        return known.peer if known else None

    def hello(
        self, kind: Kind, name: str, host: str, peer: Peer, now: float, connection: int = 0
    ) -> Presence:
        presence = self.of[kind].setdefault(name, Presence(kind, name, host, now))
        presence.peer = presence.last_peer = peer
        presence.connection, presence.silent, presence.unheard_since = connection, False, math.inf
        presence.state = min(presence.state, DOWN)
        if kind is not Kind.STORAGE and presence.state is not UP:  # it brings no complaint yet
            _recover(presence, now)
        self.at[peer] = presence
        self.reconsider(kind)
        return presence

    def gone(self, peer: Peer, now: float) -> None:
        if presence := self.at.get(peer):
            self.complain(peer, (), now)
            presence.peer, presence.unheard_since = None, min(presence.unheard_since, now)
            del self.at[peer]
            self.reconsider(presence.kind)

    def set_silent(self, presence: Presence, silent: bool, now: float) -> None:
        if presence.silent != silent:
            presence.silent = silent
            presence.unheard_since = (
                math.inf if presence.answers else min(presence.unheard_since, now)
            )
            self.reconsider(presence.kind)

    def complain(self, peer: Peer, nodes: Collection[str], now: float) -> None:
        caller = self.at[peer]
        if caller.complaints != frozenset(nodes):
            if caller.cut_off and not is_most(len(nodes), len(self.of[Kind.STORAGE])):
                caller.complaining_since = now  # it is coming back, a few nodes at a time
            caller.complaints, caller.cut_off = frozenset(nodes), False
            caller.complaining_since = min(caller.complaining_since, now) if nodes else math.inf
            if nodes:
                self._complainers[caller] = None
            else:
                del self._complainers[caller]
            self.reconsider(Kind.STORAGE)
            self.reconsider(caller.kind)

    def reconsider(self, kind: Kind) -> None:
        self.due_at[kind] = -math.inf
        if self._complainers:  # so that the verdicts on each kind depend on the others
            self.due_at = dict.fromkeys(Kind, -math.inf)

    def review(
        self, now: float, durations: Durations, kinds: Iterable[Kind] = Kind
    ) -> list[tuple[Presence, State]]:
        """Return the peers whose state has changed, each with its earlier one."""
        changes: list[tuple[Presence, State]] = []
        for kind in [kind for kind in kinds if self.due_at[kind] <= now]:
            members = list(self.of[kind].values())
            sick, leader_in_doubt = self._diagnose(kind, members)
            self.due_at[kind] = math.inf
            for presence in members:
                before = presence.state
                if presence in sick:
                    due_at = self._worsen(presence, now, durations, leader_in_doubt)
                    self.due_at[kind] = min(self.due_at[kind], due_at)
                elif before is not UP:
                    _recover(presence, now)
                if presence.state is not before:
                    changes.append((presence, before))
                if presence.state is EXPIRED and kind is Kind.WORKER:
                    del self.of[kind][presence.name]
        return changes

    def _diagnose(self, kind: Kind, members: list[Presence]) -> tuple[set[Presence], bool]:
        """Those that something is against, and whether the leader misses most of them."""
        sick = {each for each in members if each.peer is None}
        serving = [
            each
            for each in members
            if each.state is not EXPIRED
            and (each.peer is not None or each.name not in self._excused)
        ]
        unheard = {each for each in serving if not each.answers}
        leader_in_doubt = is_most(len(unheard), len(serving))
        sick |= {each for each in unheard if not leader_in_doubt or each.state is not UP}
        if kind is Kind.STORAGE:
            faulted, least = self._weigh_complaints(members), OUTPUT_COPIES
        else:
            faulted, least = (
                {each for each in self._complainers if each.kind is kind and each.cut_off},
                1,
            )
        lost = len(unheard | faulted)
        if not is_most(lost, len(serving)) and len(serving) - lost >= least:
            sick |= faulted
        return sick, leader_in_doubt

    def _weigh_complaints(self, nodes: list[Presence]) -> set[Presence]:
        """The storage nodes that most of the workers complain of, or the tape service."""
        answering = {node.name for node in nodes if node.answers}
        for caller in self._complainers:
            caller.cut_off = is_most(len(caller.complaints & answering), len(answering))
        believed = [each for each in self._complainers if each.answers and not each.cut_off]
        for node in nodes:
            node.faulted_by = [caller for caller in believed if node.name in caller.complaints]
        faulted = set()
        for kind in {caller.kind for caller in believed}:
            callers = sum(each.answers and not each.cut_off for each in self.of[kind].values())
            for node in nodes:
                if is_most(sum(caller.kind is kind for caller in node.faulted_by), callers):
                    faulted.add(node)
        return {node for node in faulted if node.answers}

    def _worsen(
        self, presence: Presence, now: float, durations: Durations, leader_in_doubt: bool
    ) -> float:
        """Move a sick peer on, and return when it is due to move again."""
        is_node = presence.kind is Kind.STORAGE
        if presence.state is UP:
            if now - presence.since > durations.relapse_s:
                presence.earlier_s = 0
            presence.state, presence.since = SUSPECT, now
        # Giving up a node costs recalls and repairs. A whole pool of workers may simply have ended.
        if presence.state is EXPIRED or presence.kind is Kind.TAPE or (is_node and leader_in_doubt):
            presence.absent_from = presence.expires_at = math.inf
            return math.inf
        if presence.absent_from == math.inf:
            presence.absent_from = now - presence.earlier_s
        if presence.peer is not None:
            presence.expires_at = math.inf
        elif presence.expires_at == math.inf:
            grace_s = durations.storage_grace_s if is_node else durations.worker_grace_s
            presence.expires_at = (now if presence.heard else presence.absent_from) + grace_s
        patience_s = (
            durations.down_s if presence.heard else min(durations.down_s, self._first_hello_s)
        )
        down_at = presence.absent_from + patience_s if is_node else math.inf
        if now >= presence.expires_at:
            presence.state = EXPIRED
            return now  # there is one fewer to count
        if now >= down_at:
            presence.state = DOWN
        return min(presence.expires_at, down_at if presence.state is SUSPECT else math.inf)


def _recover(presence: Presence, now: float) -> None:
    presence.earlier_s = max(now - presence.absent_from, presence.earlier_s)
    presence.state, presence.since = UP, now
    presence.absent_from = presence.expires_at = math.inf
