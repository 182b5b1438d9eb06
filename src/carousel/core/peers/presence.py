"""Whether a peer does its work: one machine for storage nodes, workers and tape services.

The evidence is what each observer says. The leader knows whether a peer is connected, and whether
it has fallen silent. Workers and tape services complain of the storage nodes that fail them.

One rule weighs it all: **a finding against most of a kind is not believed**, and counts against
the observer instead.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, IntEnum, auto
from functools import cache

from carousel.core.durations import Durations
from carousel.core.interface import Peer
from carousel.protocol.storage import OUTPUT_COPIES, Complaints, is_most
from carousel.protocol.tape import MAIN


class Kind(Enum):
    STORAGE = auto()
    WORKER = auto()
    TAPE = auto()


class State(IntEnum):
    """A peer passes through these in order, and is UP again as soon as nothing is against it."""

    UP = 0
    SUSPECT = 1  # it gets no new work, and nothing that it has is given up
    DOWN = 2  # the cluster does without its copies and its share, or its queue of reads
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
    unreached: frozenset[str] = frozenset()  # those of them to which it cannot connect
    disk_hangs: bool = False  # by its own word
    distrust: bool = False  # it says that a refused token or certificate causes its complaints
    complaining_since: float = math.inf
    cut_off: bool = False  # it complains of most of them, or of its own disk
    cannot_store: bool = False  # a worker that misses too many of the failure domains with room
    checked_at: float = math.inf  # when the others were asked to probe the nodes that it misses
    is_checked: bool = False  # a storage node that all are to probe for that reason
    standby: bool = False  # a tape service that is not on duty
    restarting: bool = False  # a storage node that has stopped in good order
    restarted_at: float = -math.inf
    faulted_by: list["Presence"] = field(default_factory=list)  # the callers that are believed
    # The next two stand still, at infinity, while the leader is itself in doubt.
    absent_from: float = math.inf
    expires_at: float = math.inf
    extra_grace_s: float = 0  # for a worker that has lost its link together with a crowd
    earlier_s: float = 0  # of an absence that counts towards the next, if that comes at once
    # A peer that is slow only under load passes its probes as soon as it has no work.
    strikes: int = 0  # how often it has been dropped for complaints, each time soon after the last
    first_strike_at: float = math.inf
    struck_by: list["Presence"] = field(default_factory=list)  # `faulted_by` at the latest
    probation_s: float = 0  # for which it stays out once the complaints have ended
    cleared_at: float = math.inf  # when they did

    @property
    def heard(self) -> bool:
        """Whether it has said hello in this term."""
        return self.last_peer >= 0

    @property
    def answers(self) -> bool:
        return self.peer is not None and not self.silent

    def flaps(self, now: float, durations: Durations) -> bool:
        return self.strikes > 1 and (self.state is not UP or now - self.since <= durations.flap_s)


class Presences:
    def __init__(self) -> None:
        self.of: dict[Kind, dict[str, Presence]] = {kind: {} for kind in Kind}
        self.at: dict[Peer, Presence] = {}
        self.on_duty: dict[str, Presence] = {}  # tape services, by library
        self._remount_s: dict[str, float] = {}  # likewise
        self._hurried = True
        self.due_at = dict.fromkeys(Kind, math.inf)
        self._excused: Collection[str] = ()
        self._domains: Sequence[Mapping[str, str]] = ()
        self._complainers: dict[Presence, None] = {}
        # The workers that something is, or lately was, against. A review leaves the rest alone.
        self._in_question: dict[Presence, None] = {}
        self._misses: dict[Peer, frozenset[str]] = {}

    def expect(self, kind: Kind, name: str, now: float, absent_s: float = 0) -> Presence:
        """A peer that has yet to say hello. Earlier leaders missed it for `absent_s`."""
        self.reconsider(kind)
        return self.of[kind].setdefault(name, Presence(kind, name, name, now, earlier_s=absent_s))

    def excuse(self, names: Collection[str]) -> None:
        """These storage nodes may rightly be switched off."""
        self._excused = names
        self.reconsider(Kind.STORAGE)

    def set_domains(self, domains: Sequence[Mapping[str, str]]) -> None:
        """Note the sets of storage nodes that an output may be confined to, with their domains."""
        self._domains = domains
        self.reconsider(Kind.STORAGE)

    def check(self, worker: Presence, wanted: bool, now: float) -> None:
        """Have all probe, for a moment, the nodes that a worker complains of. Those that make no
        calls would not notice that they are as cut off.
        """
        if wanted != (worker.checked_at < math.inf):
            worker.checked_at = now if wanted else math.inf
            self.reconsider(Kind.STORAGE)

    def price_a_mount(self, seconds: float, library: str = MAIN) -> None:
        """Giving a peer up costs a mount and an unmount, so it is worth waiting as long for it."""
        self._remount_s[library] = seconds
        self.reconsider(Kind.STORAGE)
        self.reconsider(Kind.TAPE)

    def hurry(self, hurried: bool) -> None:
        """Whether work waits for the reads that a new leader puts off while it misses a node."""
        if hurried != self._hurried:
            self._hurried = hurried
            self.reconsider(Kind.STORAGE)

    def put_on_duty(self, library: str, name: str) -> None:
        self.on_duty[library] = self.of[Kind.TAPE][name]
        for service in self.of[Kind.TAPE].values():
            service.standby = service not in self.on_duty.values()
        self.reconsider(Kind.TAPE)

    def await_restart(self, peer: Peer) -> None:
        self.at[peer].restarting = True
        self.reconsider(Kind.STORAGE)

    def extend_grace(self, presence: Presence, seconds: float) -> None:
        """Give a worker longer to come back, until its next hello."""
        presence.extra_grace_s = seconds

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
        presence.state, presence.extra_grace_s = min(presence.state, DOWN), 0
        if presence.restarting:  # the time that it took is not held against it
            presence.restarting, presence.absent_from, presence.earlier_s = False, math.inf, 0
            presence.strikes, presence.probation_s = 0, 0
            presence.since = presence.restarted_at = now
        if kind is not Kind.STORAGE and presence.state is not UP:  # it brings no complaint yet
            _recover(presence, now)
            presence.strikes = max(presence.strikes - 1, 0)  # the same one may follow
        self.at[peer] = presence
        self.reconsider(kind)
        return presence

    def gone(self, peer: Peer, now: float) -> None:
        if presence := self.at.get(peer):
            self.complain(peer, Complaints([]), now)
            self.miss(peer, ())
            presence.peer, presence.unheard_since = None, min(presence.unheard_since, now)
            del self.at[peer]
            self._question(presence)

    def set_silent(self, presence: Presence, silent: bool, now: float) -> None:
        if presence.silent != silent:
            presence.silent = silent
            presence.unheard_since = (
                math.inf if presence.answers else min(presence.unheard_since, now)
            )
            self._question(presence)

    def complain(self, peer: Peer, complaints: Complaints, now: float) -> None:
        caller, nodes, own_disk = self.at[peer], complaints.nodes, complaints.own_disk
        caller.distrust = complaints.distrust
        if caller.unreached != (
            unreached := frozenset(nodes if caller.distrust else complaints.unreached)
        ):
            caller.unreached = unreached
            self._question(caller)
        if (caller.complaints, caller.disk_hangs) != (frozenset(nodes), own_disk):
            most = own_disk or is_most(len(nodes), len(self.of[Kind.STORAGE]))
            if caller.cut_off and not most:
                caller.complaining_since = now  # it is coming back, a few nodes at a time
            caller.complaints, caller.disk_hangs, caller.cut_off = frozenset(nodes), own_disk, False
            if nodes or own_disk:
                caller.complaining_since = min(caller.complaining_since, now)
                self._complainers[caller] = None
            else:
                caller.complaining_since = math.inf
                del self._complainers[caller]
            self.reconsider(Kind.STORAGE)
            self._question(caller)

    def miss(self, peer: Peer, coordinators: Collection[str]) -> None:
        """Note which coordinators the peer cannot reach."""
        self._misses.pop(peer, None)
        if coordinators:
            self._misses[peer] = frozenset(coordinators)

    def missing(self, coordinator: str) -> list[Presence]:
        """Return the peers that cannot reach the coordinator."""
        return [self.at[peer] for peer, names in self._misses.items() if coordinator in names]

    def reconsider(self, kind: Kind) -> None:
        self.due_at[kind] = -math.inf
        if self._complainers:  # so that the verdicts on each kind depend on the others
            self.due_at = dict.fromkeys(Kind, -math.inf)

    def _question(self, presence: Presence) -> None:
        if presence.kind is Kind.WORKER:
            self._in_question[presence] = None
        self.reconsider(presence.kind)

    def _members(self, kind: Kind) -> tuple[list[Presence], int]:
        """Return those that a review has to look at, and the number of the rest, who are well."""
        members = list(self._in_question if kind is Kind.WORKER else self.of[kind].values())
        return members, len(self.of[kind]) - len(members)

    def review(
        self, now: float, durations: Durations, kinds: Iterable[Kind] = Kind
    ) -> list[tuple[Presence, State]]:
        """Return the peers whose state has changed, each with its earlier one."""
        changes: list[tuple[Presence, State]] = []
        for kind in (kind for kind in kinds if self.due_at[kind] <= now):
            members, well = self._members(kind)
            self.due_at[kind] = math.inf
            if kind is Kind.STORAGE:
                self._review_checks(now, durations)
            unheard, faulted, leader_in_doubt = self._diagnose(kind, members, well, now)
            for presence in members:
                before = presence.state
                if presence in unheard or presence in faulted:
                    if before is UP:
                        _suspect(presence, now, durations, presence not in unheard)
                    due_at = self._worsen(presence, now, durations, leader_in_doubt)
                    self.due_at[kind] = min(self.due_at[kind], due_at)
                elif before is not UP:
                    _recover(presence, now)
                if presence.state is not before:
                    changes.append((presence, before))
                    if kind is Kind.STORAGE and self._complainers:
                        self.due_at[Kind.WORKER] = -math.inf
                if kind is not Kind.WORKER or presence in self._complainers:
                    continue
                if presence.state is EXPIRED:
                    del self.of[kind][presence.name], self._in_question[presence]
                elif presence.state is UP and presence.answers:
                    del self._in_question[presence]
        return changes

    def _diagnose(
        self, kind: Kind, members: list[Presence], well: int, now: float
    ) -> tuple[set[Presence], set[Presence], bool]:
        """Those that the leader finds against, those that callers do, and whether the leader
        misses most.
        """
        sick = {each for each in members if each.peer is None}
        serving = [
            each
            for each in members
            if each.state is not EXPIRED
            and (each.peer is not None or not (each.standby or each.name in self._excused))
        ]
        unheard = {each for each in serving if not each.answers}
        leader_in_doubt = is_most(len(unheard), total := well + len(serving))
        leader_in_doubt &= kind is not Kind.TAPE or len(unheard) == total  # each site fails alone
        sick |= {each for each in unheard if not leader_in_doubt or each.state is not UP}
        if kind is Kind.WORKER:
            sick |= self._unable_to_store(members)
        if kind is Kind.STORAGE:
            faulted, least = self._weigh_complaints(members), OUTPUT_COPIES
        else:
            faulted, least = (
                {each for each in self._complainers if each.kind is kind and each.cut_off},
                1,
            )
        for found in (faulted | self._on_probation(kind, members, faulted, now), faulted):
            lost = len(unheard | found)
            if not is_most(lost, total) and total - lost >= least:
                return sick, found, leader_in_doubt
        return sick, set(), leader_in_doubt

    def _unable_to_store(self, workers: list[Presence]) -> set[Presence]:
        """Such workers can finish no task, so it loses nothing to believe any number of them."""
        up = {name for name, node in self.of[Kind.STORAGE].items() if node.state is UP}

        def suffice(domains: Mapping[str, str], names: set[str]) -> bool:
            return len({domains[name] for name in domains.keys() & names}) >= OUTPUT_COPIES

        @cache
        def are_needed(names: frozenset[str]) -> bool:
            return any(suffice(it, up) and not suffice(it, up - names) for it in self._domains)

        for each in workers:
            each.cannot_store = bool(each.unreached) and are_needed(each.unreached)
        return {each for each in workers if each.cannot_store}

    def _review_checks(self, now: float, durations: Durations) -> None:
        names: set[str] = set()
        for caller in self._complainers:
            if now < (ends_at := caller.checked_at + durations.check_call_s) < math.inf:
                names |= caller.complaints
                self.due_at[Kind.STORAGE] = min(self.due_at[Kind.STORAGE], ends_at)
        for node in self.of[Kind.STORAGE].values():
            node.is_checked = node.name in names

    def _on_probation(
        self, kind: Kind, members: list[Presence], faulted: set[Presence], now: float
    ) -> set[Presence]:
        held = set()
        for each in members:
            if each.probation_s and each.state is not UP:
                each.cleared_at = math.inf if each in faulted else min(each.cleared_at, now)
                if now < (ends_at := each.cleared_at + each.probation_s):
                    held.add(each)
                    self.due_at[kind] = min(self.due_at[kind], ends_at)
        return held

    def _weigh_complaints(self, nodes: list[Presence]) -> set[Presence]:
        """The storage nodes that most of the workers complain of, or a tape service on duty."""
        answering = {node.name for node in nodes if node.answers}
        for caller in self._complainers:
            failing = len(caller.complaints & answering)
            caller.cut_off = caller.disk_hangs or is_most(failing, len(answering))
        believed = list(filter(_is_witness, self._complainers))
        accusers: defaultdict[str, list[Presence]] = defaultdict(list)
        for caller in believed:
            for name in caller.complaints:
                accusers[name].append(caller)
        for node in nodes:
            node.faulted_by = accusers[node.name]
        faulted = set()
        for kind in {caller.kind for caller in believed}:
            members, well = self._members(kind)
            callers = well + sum(map(_is_witness, members))
            for node in nodes:
                accusing = sum(caller.kind is kind for caller in node.faulted_by)
                if is_most(accusing, 1 if kind is Kind.TAPE else callers):
                    faulted.add(node)
        return {node for node in faulted if node.answers}

    def _worsen(
        self, presence: Presence, now: float, durations: Durations, leader_in_doubt: bool
    ) -> float:
        """Move a sick peer on, and return when it is due to move again."""
        is_worker = presence.kind is Kind.WORKER
        # Giving up a node costs recalls and repairs. A whole pool of workers may simply have ended.
        if presence.state is EXPIRED or (leader_in_doubt and not is_worker):
            presence.absent_from = presence.expires_at = math.inf
            return math.inf
        if presence.absent_from == math.inf:
            presence.absent_from = now - presence.earlier_s
        if presence.peer is not None or presence.kind is Kind.TAPE:
            presence.expires_at = math.inf
        elif presence.expires_at == math.inf:
            grace_s = durations.worker_grace_s if is_worker else durations.storage_grace_s
            grace_s += presence.extra_grace_s
            presence.expires_at = (now if presence.heard else presence.absent_from) + grace_s
        down_at = presence.absent_from + self._patience_s(presence, durations)
        if now >= presence.expires_at:
            presence.state = EXPIRED
            return now  # there is one fewer to count
        if now >= down_at:
            presence.state = DOWN
        return min(presence.expires_at, down_at if presence.state is SUSPECT else math.inf)

    def _patience_s(self, presence: Presence, durations: Durations) -> float:
        """Until it is DOWN."""
        remount_s = max(self._remount_s.values(), default=None)
        if presence.kind is Kind.WORKER:
            return math.inf
        if presence.kind is Kind.STORAGE and presence.heard:
            worth_s = math.inf if presence.restarting else remount_s or 0
            return max(durations.down_s, min(worth_s, durations.storage_grace_s))
        # No read at all is ordered meanwhile.
        if presence.kind is Kind.STORAGE and not self._hurried:
            return durations.down_s
        worth_s = math.inf if remount_s is None else max(remount_s, durations.first_hello_s)
        return min(durations.down_s, worth_s)


def _is_witness(caller: Presence) -> bool:
    return caller.answers and not (caller.cut_off or caller.standby)


def _suspect(presence: Presence, now: float, durations: Durations, struck: bool) -> None:
    """`struck`: for complaints, and not for silence."""
    again = struck and presence.strikes > 0
    if now - presence.since > (durations.flap_s if again else durations.relapse_s):
        presence.earlier_s, again = 0, False
    if again:
        presence.strikes += 1
        presence.probation_s = durations.probation.following(presence.probation_s)
    else:
        presence.strikes, presence.probation_s, presence.first_strike_at = int(struck), 0, now
    presence.state, presence.since = SUSPECT, now
    presence.struck_by, presence.cleared_at = presence.faulted_by, math.inf


def _recover(presence: Presence, now: float) -> None:
    presence.earlier_s = max(now - presence.absent_from, presence.earlier_s)
    presence.state, presence.since = UP, now
    presence.absent_from = presence.expires_at = presence.checked_at = math.inf
