"""When coordinators that have no etcd cluster may form one, and from whose log. No I/O.

An acknowledged entry is on a majority of the coordinators, and its head is on `marks_needed`
witnesses. Any minority of the coordinators, and the witnesses of any one failure domain, may since
have lost their disks or gone back to old ones without knowing. A log passes to other coordinators
or witnesses only once so many of its own witnesses know of it that every later start under the old
names meets one.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from hashlib import sha256

import msgspec
from msgspec.structs import replace

from carousel.consensus.frames import Head
from carousel.consensus.interface import Obstacle
from carousel.consensus.witness import Handover, WitnessReply


class Unsealed(msgspec.Struct, frozen=True):
    """A restore that others may overtake in a generation with a lower number than its own."""

    generation: int  # of its seed
    knew: int  # the greatest generation whose log it was meant to replace
    made_at: float


class Disk(msgspec.Struct, frozen=True):
    """What a coordinator found on its disk when it came to the gate."""

    head: Head | None = None
    base_sequence: int = 0
    generation: int = 0  # the greatest that it ever started a member of
    founder: bool = False
    epoch: int = 0  # the greatest that it has heard of, which need not be the head's
    formed_at: float = 0  # when it started that member, by its own clock
    unsealed: Unsealed | None = None


@dataclass(frozen=True)
class Roster:
    coordinators: Sequence[str]
    witnesses: Sequence[str]
    gone: Sequence[str] = ()  # former witnesses that the operator says are not to be waited for
    domains: Mapping[str, str] = field(default_factory=dict)  # by default, each witness is one

    @cached_property
    def digest(self) -> str:
        names = [sorted(self.coordinators), sorted(self.witnesses)]
        return sha256(msgspec.json.encode(names)).hexdigest()[:16]

    @property
    def majority(self) -> int:
        return len(self.coordinators) // 2 + 1

    @property
    def marks_needed(self) -> int:
        """Half, so that one of two witnesses is enough. Reading the mark then takes both."""
        return (len(self.witnesses) + 1) // 2

    @property
    def answers_needed(self) -> int:
        """How many witnesses a start must hear, so that one of them has had the last mark."""
        return len(self.witnesses) - self.marks_needed + 1 if self.witnesses else 0

    def outlasts(self, heard: Collection[str], restarted: Iterable[str], blank: int = 0) -> bool:
        """Say whether every acknowledged mark must be on one of the witnesses `heard`. Those of one
        domain that have restarted may all be on old disks, and `blank` of them have no mark.
        """
        doubted = Counter(self.domains.get(name, name) for name in restarted)
        silent = len(self.witnesses) - len(heard)
        return silent + max([blank, *doubted.values()]) < self.marks_needed

    def of(self, head: Head) -> "Roster":
        """Returns this roster with the witnesses that had the marks of that log."""
        return Roster(self.coordinators, head.witnesses or self.witnesses, self.gone, self.domains)

    def stamp(self, head: Head) -> Head:
        """Returns the head as that of a log which these coordinators and witnesses keep."""
        return replace(head, roster=self.digest, witnesses=tuple(sorted(self.witnesses)))


def freshest(disks: Mapping[str, Disk]) -> str:
    return _by_freshness(disks)[0]


def founders(
    roster: Roster, disks: Mapping[str, Disk], witness_replies: Mapping[str, WitnessReply]
) -> list[str]:
    """Who may form the cluster, the freshest first. One with a fresher log is as good as absent,
    unless that log has been restored since.
    """

    def may(mine: Disk) -> bool:
        rest = {name: disk for name, disk in disks.items() if _level(disk) <= _level(mine)}
        origins = {
            disk.head.origin for name, disk in disks.items() if disk.head and name not in rest
        }
        restored = origins - {mine.head.origin if mine.head else None}
        return not restored and not obstacle(roster, rest, witness_replies)

    return [name for name in _by_freshness(disks) if may(disks[name])]


def _level(disk: Disk) -> tuple[int, ...]:
    return (1, *disk.head.rank) if disk.head else (0, disk.founder)


def _by_freshness(disks: Mapping[str, Disk]) -> list[str]:
    def rank(name: str) -> tuple[tuple[int, ...], int]:
        return _level(disks[name]), disks[name].base_sequence

    return sorted(sorted(disks), key=rank, reverse=True)


def without_overtaken(disks: Mapping[str, Disk]) -> dict[str, Disk]:
    """A restore is dropped once others have formed a cluster without it. Clocks are believed only
    to that end, since it loses nothing: `_doubted_restore` waits in the other cases.
    """

    def overtaken(note: Unsealed | None) -> bool:
        return note is not None and any(
            _unknown_to(note, disk.head) and disk.formed_at > note.made_at
            for disk in disks.values()
        )

    return {
        name: Disk(generation=max(disk.generation, disk.head.generation), epoch=disk.epoch)
        if disk.head and overtaken(disk.unsealed)
        else disk
        for name, disk in disks.items()
    }


def _unknown_to(note: Unsealed, head: Head | None) -> bool:
    """Another restore's seed does not count: it has acknowledged nothing."""
    if head is None or head.generation == head.origin:
        return False
    return note.knew < head.generation < note.generation


def _doubted_restore(disks: Mapping[str, Disk], mark: Head | None, absent: str) -> str | None:
    name = freshest(disks)
    if (note := disks[name].unsealed) is None:
        return None
    heads = [*(disk.head for disk in disks.values()), mark if absent else None]
    if not any(_unknown_to(note, head) for head in heads):
        return None
    return (
        f"{absent + ', or ' if absent else ''}a decision: {name} was restored while no witnesses "
        f"answered, and there is a later log than it knew of. To replace that log, stop {name} and "
        f"restore again while the storage nodes run. To keep it, start {name} on an empty disk"
    )


def next_generation(disks: Iterable[Disk], witness_replies: Iterable[WitnessReply]) -> int:
    seen = [max(disk.generation, disk.head.generation if disk.head else 0) for disk in disks]
    return 1 + max(*seen, 0, *(witness_reply.sealed for witness_reply in witness_replies))


def last_epoch(disks: Iterable[Disk], witness_replies: Iterable[WitnessReply]) -> int:
    marked = [said.mark.epoch for said in witness_replies if said.mark]
    return max([0, *marked, *(disk.epoch for disk in disks)])


def obstacle(
    roster: Roster, disks: Mapping[str, Disk], witness_replies: Mapping[str, WitnessReply]
) -> str | None:
    """What those at the gate must wait for. None if the freshest log is sure to be whole.

    The replies are those of the roster's witnesses, and of the `former_witnesses` of that log.
    """
    away = [name for name in roster.coordinators if name not in disks]
    silent = [name for name in roster.witnesses if name not in witness_replies]
    absent = _names(away)
    if len(disks) < roster.majority:
        return f"a majority of the coordinators ({absent} not at the gate)"
    best = disks[freshest(disks)]
    mark = max((said.mark for said in witness_replies.values() if said.mark), default=None)
    if mark and (best.head is None or best.head < mark):
        have = best.head.sequence if best.head else 0
        cure = f"start {absent}, or use `carousel restore`" if absent else "use `carousel restore`"
        return (
            f"a coordinator whose log reaches entry {mark.sequence} of epoch {mark.epoch}, which "
            f"the witnesses have marked (the best here ends at {have}): {cure}"
        )
    if doubt := _doubted_restore(disks, mark, absent):
        return doubt
    if lack := witnesses_obstacle(roster, best.head, witness_replies):
        return lack
    witness_replies = {
        name: said for name, said in witness_replies.items() if name in roster.witnesses
    }
    if best.head is None:
        return _first_start(best, away)
    if not absent:
        return None
    if best.head.roster != roster.digest:
        words = f"{absent}: after a change of coordinators or witnesses, all must start together"
        return Obstacle(words, away)
    if any(said.restored > best.head.generation for said in witness_replies.values()):
        return Obstacle(
            f"{absent}: the witnesses know of a restore that no log here has. Start the restored "
            "coordinator. To drop the restore, start it on an empty disk",
            away,
        )
    if not vouch(roster, witness_replies):
        others = f", or for the witnesses {_names(silent)}" if silent else ""
        return Obstacle(
            f"{absent}{others}: nothing else can show that the logs here are not old copies. "
            "Start a coordinator whose disk is gone for good on an empty one, or replace it",
            away + silent,
        )
    return None


def former_witnesses(roster: Roster, head: Head | None) -> tuple[str, ...]:
    """Returns the log's own witnesses, if it is to pass to another roster."""
    return (head.witnesses or ()) if head and head.roster != roster.digest else ()


def handover(roster: Roster, head: Head, generation: int) -> Handover:
    """Returns what the `former_witnesses` are told before this roster forms that generation."""
    return Handover(generation - 1, (head.roster, roster.digest))


def witnesses_obstacle(
    roster: Roster, head: Head | None, witness_replies: Mapping[str, WitnessReply]
) -> str | None:
    """Says what to wait for if too few witnesses answer, or if one says that the log has passed to
    another roster. The answers must also allow the log to leave its own witnesses.
    """
    change = (head.roster if head else "", roster.digest)
    for name, said in sorted(witness_replies.items()):
        told = said.handover
        if told and told.generation >= (head.generation if head else 0) and told.rosters != change:
            return (
                f"the current cluster.toml and data folders: the witness {name} says that the "
                "coordinators or witnesses were changed after this log. Start with the file of "
                "that change, or use `carousel restore`"
            )
    silent = [name for name in roster.witnesses if name not in witness_replies]
    if len(roster.witnesses) - len(silent) < roster.answers_needed:
        return Obstacle(
            f"{roster.answers_needed} of the witnesses ({_names(silent)} not answering): start "
            "them, or move any that are lost for good from `witnesses` to `gone_witnesses`",
            silent,
        )
    if head and (former := former_witnesses(roster, head)):
        old = Roster(roster.coordinators, former)
        # Coordinators that are left out keep their old logs, and may even be running.
        needed = old.answers_needed if old.digest == head.roster else len(former)
        silent = [
            name for name in former if name not in witness_replies and name not in roster.gone
        ]
        if len(former) - len(silent) < needed:
            return Obstacle(
                f"{needed} of the former witnesses to hear of the change ({_names(silent)} not "
                "answering): start them, or name those that are lost in `gone_witnesses`",
                silent,
            )
    return None


def lone_obstacle(
    roster: Roster, head: Head | None, witness_replies: Mapping[str, WitnessReply]
) -> str | None:
    """Says what else a single coordinator must wait for. No other disk can speak for its log.

    A folder that has yet to start with these witnesses may be a copy of one that has.
    """
    lacking = {
        *missed(roster, witness_replies),
        *(missed(roster.of(head), witness_replies) if head else ()),
    }
    if awaited := sorted(lacking - {*roster.gone}):
        return Obstacle(
            f"the witnesses {_names(awaited)}: nothing else can show that the log here is not an "
            "old copy. Start them, on empty disks if theirs are gone, or move any that are lost "
            "for good from `witnesses` to `gone_witnesses`",
            awaited,
        )
    return None


def missed(roster: Roster, witness_replies: Mapping[str, WitnessReply]) -> list[str]:
    """Names the silent witnesses, if they alone may have the last acknowledged mark."""
    silent = [name for name in roster.witnesses if name not in witness_replies]
    return [] if vouch(roster, witness_replies) else silent


def vouch(roster: Roster, witness_replies: Mapping[str, WitnessReply]) -> bool:
    """Says whether every acknowledged mark must be on one of the witnesses among these."""
    heard = {name: witness_replies[name] for name in roster.witnesses if name in witness_replies}
    restarted = (name for name, said in heard.items() if not said.current)
    return roster.outlasts(heard, restarted, sum(said.mark is None for said in heard.values()))


def _first_start(best: Disk, absent: list[str]) -> str | None:
    """A founder's marker proves nothing alone, since it may be on an old copy of a disk."""
    if absent:
        words = f"{_names(absent)}: no log is here, and a first start needs every coordinator"
        return Obstacle(words, absent)
    if not best.founder:
        return (
            "`carousel restore`: no coordinator has a log or a data folder made by `init`. At a "
            "first start, move what `bundle` put in data/NAME onto any disk that is mounted there"
        )
    return None


def _names(names: Iterable[str]) -> str:
    return ", ".join(names)
