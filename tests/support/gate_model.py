"""An exhaustive explorer of the start gate. It runs the real `rules` and the real `witness.hear`.

It checks that each generation has a greater number than those before it, that it begins with every
entry that an earlier one acknowledges at any time, and that the gate opens when it should.

etcd is trusted within one generation: it has one log, whose tip commits once a majority has stored
it. Nothing stops an old leader, so it may mark and acknowledge at any later time. The first
minority of the coordinators, and the witnesses of the first rack, may come back any number of times
with an empty disk or with any earlier head at all. A single coordinator may do so as well. With
`all_old` each of several may, in place of that rack.

A model may have other rosters. Each meeting at the gate then has any one of them in its
cluster.toml, so a change can be made, cut short, or taken back at any time.

To keep the states few, a fault is chosen only when it can be seen. Coordinators crash as they meet
at the gate, and what is on a disk is chosen as it is read. The survey and the seal are one step,
since a mark needs no live coordinator and so might as well have come before both.
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from functools import cache, cached_property, partial
from itertools import chain, combinations, product
from typing import NamedTuple

from msgspec.structs import replace

from carousel.consensus import rules
from carousel.consensus.frames import Head
from carousel.consensus.rules import Disk, Roster
from carousel.consensus.witness import Ask, WitnessReply, hear

WIPED, AS_INIT_MADE_IT = Disk(), Disk(founder=True)
BLANK = WitnessReply("", False, 0, None)
Disks = tuple[tuple[int, Disk], ...]
Heard = tuple[tuple[int, WitnessReply], ...]


class Generation(NamedTuple):
    # A head's digest is the log itself: for each entry, the generation that wrote it.
    committed: tuple[Head, ...]
    proposed: Head | None  # it may be on any voter's disk
    marked: frozenset[int] | None = None  # who has the last committed; None once acknowledged
    knows: frozenset[int] = frozenset()  # the first rack's witnesses, in their present incarnations

    @property
    def heads(self) -> tuple[Head, ...]:
        return (*self.committed, self.proposed) if self.proposed else self.committed


class State(NamedTuple):
    disks: tuple[Disk, ...]  # the least that each holds, if it is sound
    votes_in: tuple[int, ...]  # each coordinator's generation, by its place in `generations`
    witnesses: tuple[WitnessReply, ...]
    generations: tuple[Generation, ...]
    entries: int = 0

    def committed(self) -> list[Head]:
        return [head for one in self.generations for head in one.committed]


class Violation(Exception):
    pass


@dataclass(frozen=True)
class Model:
    coordinators: int = 3
    witnesses: int = 3
    generations: int = 2  # formed after the first; the last takes no steps of its own
    entries: int = 1
    changes: tuple[tuple[str, str], ...] = ()  # the coordinators and witnesses of other rosters
    rack: int = 1  # the witnesses in the first. Each of the others has a rack to itself
    all_old: bool = False
    # Parts to leave out, to show that each is needed and that the explorer would notice.
    gate: bool = True
    seal: bool = True
    doubt_restarts: bool = True
    doubt_racks: bool = True
    confirm: bool = True
    hand_over: bool = True

    @cached_property
    def roster(self) -> Roster:
        return self._roster(map(str, range(self.coordinators)), map(str, range(self.witnesses)))

    def _roster(self, coordinators: Iterable[str], witnesses: Iterable[str]) -> Roster:
        domains = {str(who): "first" for who in range(self.rack * self.doubt_racks)}
        return Roster([*coordinators], [*witnesses], domains=domains)

    @cached_property
    def rosters(self) -> dict[str, Roster]:
        others = (self._roster(ones, witnesses) for ones, witnesses in self.changes)
        return {roster.digest: roster for roster in (self.roster, *others)}

    @cached_property
    def single(self) -> bool:
        return any(len(roster.coordinators) == 1 for roster in self.rosters.values())

    @cached_property
    def unsound(self) -> frozenset[int]:
        """The witnesses that may come back with an old or empty disk."""
        if self.all_old or (self.single and self.rack >= self.roster.marks_needed):
            return frozenset()  # or no disk that has an entry need be left
        return frozenset(range(min(self.rack, self.witnesses)))

    def explore(self) -> int:
        """Returns the number of states, or raises Violation with a shortest way to it."""
        head = self.roster.stamp(Head(1, 0, 0, b"", ""))
        more_disks = max(max(_numbers(r.coordinators)) for r in self.rosters.values()) + 1
        more_disks -= self.coordinators
        last = max(max(_numbers(r.witnesses), default=-1) for r in self.rosters.values())
        start = State(
            (Disk(head, generation=1),) * self.coordinators + (WIPED,) * more_disks,
            (0,) * self.coordinators + (-1,) * more_disks,
            (WitnessReply("", True, 1, head),) * self.witnesses
            + (BLANK,) * (last + 1 - self.witnesses),
            (Generation((head,), None, None, self.unsound),),
        )
        came_from: dict[State, tuple[State, str] | None] = {start: None}
        queue = [start]
        for state in queue:
            try:
                _check_safety(state)
                for step, after in self._steps(state):
                    if after not in came_from:
                        came_from[after] = (state, step)
                        queue.append(after)
            except Violation as violation:
                steps = [str(violation)]
                while earlier := came_from[state]:
                    state, step = earlier
                    steps.append(step)
                raise Violation("; ".join(reversed(steps))) from None
        return len(queue)

    def _steps(self, state: State) -> Iterator[tuple[str, State]]:
        last = len(state.generations) > self.generations
        for place, it in enumerate(state.generations[: self.generations]):
            marks = self._mark(state, place)
            for step, after in marks if last else chain(marks, self._store(state, place)):
                yield f"generation {it.heads[0].generation} {step}", after
        for who in self.unsound:
            yield f"w{who} is wiped", _restart_witness(state, who, BLANK)
        if not last:
            self._check_liveness(state)
            yield from self._meet(state)

    def _store(self, state: State, place: int) -> Iterator[tuple[str, State]]:
        it = state.generations[place]
        roster = self.rosters[it.heads[0].roster]
        voters = [who for who, where in enumerate(state.votes_in) if where == place]
        if it.proposed:
            for quorum in combinations(voters, roster.majority):
                after = _update(state, place, committed=it.heads, proposed=None, marked=frozenset())
                for who in quorum:
                    after = _write(after, who, replace(state.disks[who], head=it.proposed), place)
                yield f"commits {_show(it.proposed)} on {quorum}", after
        elif len(voters) >= roster.majority:
            tip = it.committed[-1]
            for who in {*_numbers(roster.coordinators)} - {*voters}:
                yield (
                    f"takes c{who} in",
                    _write(state, who, replace(state.disks[who], head=tip), place),
                )
            if it.marked is None and state.entries < self.entries:
                log = tip.digest + bytes([tip.generation])
                after = _update(state, place, proposed=replace(tip, sequence=len(log), digest=log))
                yield "appends", after._replace(entries=state.entries + 1)

    def _mark(self, state: State, place: int) -> Iterator[tuple[str, State]]:
        it = state.generations[place]
        if not it.committed:
            return
        tip = it.committed[-1]
        roster = self.rosters[tip.roster]
        if it.marked is not None and len(it.marked) >= roster.marks_needed:
            yield f"acknowledges {_show(tip)}", _update(state, place, marked=None)
            return
        if state.votes_in.count(place) >= roster.majority or not self.confirm:
            yield "confirms itself to the first rack", _update(state, place, knows=self.unsound)
        for who in _numbers(roster.witnesses):
            if who in self.unsound - it.knows:
                continue
            said = hear(state.witnesses[who], Ask(mark=tip))
            if said.sealed == tip.generation:
                marked = None if it.marked is None else it.marked | {who}
                after = _update(_testify(state, who, said), place, marked=marked)
                yield f"marks {_show(tip)} on w{who}", after

    def _meet(self, state: State) -> Iterator[tuple[str, State]]:
        hearings = cache(partial(self._possible_hearings, state))
        last, seen = len(state.generations) == self.generations, set()
        for digest, roster in self.rosters.items():
            for present in _subsets(roster.coordinators, roster.majority):
                for disks in self._possible_disks(state, present):
                    # Nothing reads the disks after the last meeting.
                    gist = (_freshest(disks), max(disk.generation for _, disk in disks))
                    for heard in hearings(_to_ask(roster, disks), roster.marks_needed):
                        key = digest, heard, gist if last else disks
                        if key not in seen and not _obstacle(self, digest, disks, heard):
                            seen.add(key)
                            yield from self._begin(state, roster, disks, heard)

    def _possible_hearings(self, state: State, names: frozenset[str], least: int) -> list[Heard]:
        askings = _subsets(names, least)
        return [
            heard for asked in askings for heard in self._possible_witness_replies(state, asked)
        ]

    def _begin(
        self, state: State, roster: Roster, disks: Disks, heard: Heard
    ) -> Iterator[tuple[str, State]]:
        """Forms a generation, or begins a change of roster that reaches one witness only."""
        number = rules.next_generation(dict(disks).values(), dict(heard).values())
        best = _freshest(disks) or Head(0, 0, 0, b"", "")
        who_meet = f"{[*dict(disks)]} meet under the witnesses {[*roster.witnesses]}"
        former = _numbers(rules.former_witnesses(roster, best)) * self.hand_over
        ask, before = Ask(seal=number * self.seal), state
        for who, said in heard:
            if said != state.witnesses[who]:
                before = state = _restart_witness(state, who, said)
            if who in former:
                handover = rules.handover(roster, best, number)
                said = hear(said, Ask(handover=handover))
                if best.generation == 1:
                    yield f"{who_meet}, and tell w{who}", _testify(before, who, said)
            state = _testify(state, who, hear(said, ask))
        yield (
            f"{who_meet}, with {_told(heard)}",
            self._form(state, disks, roster.stamp(best), number),
        )

    def _form(self, state: State, disks: Disks, best: Head, number: int) -> State:
        place = len(state.generations)
        for who, disk in disks:
            state = _write(state, who, replace(disk, generation=number), place)
        if place == self.generations:
            state = state._replace(disks=(), votes_in=())  # nothing reads them again
        opening = Generation((), replace(best, generation=number))
        return state._replace(generations=(*state.generations, opening))

    def _check_liveness(self, state: State) -> None:
        """Everyone together always resumes, also without the first rack if it has under half of
        the witnesses. So then do the sound coordinators alone, and if that rack is under a quarter,
        also without it.
        """
        if self.single or self.all_old or self.changes:
            return self._check_some_roster_opens(state)
        everyone, witnesses = tuple(range(self.coordinators)), tuple(range(self.witnesses))
        sound, rest = everyone[self.coordinators // 2 :], witnesses[self.rack :]
        cases = [(everyone, witnesses)]
        cases += [(everyone, rest), (sound, witnesses)] * (self.witnesses > 2 * self.rack)
        cases += [(sound, rest)] * (self.witnesses > 4 * self.rack)
        for present, asked in cases:
            hearings = list(self._possible_witness_replies(state, asked))
            for disks, heard in product(self._possible_disks(state, present), hearings):
                if obstacle := _obstacle(self, self.roster.digest, disks, heard):
                    raise Violation(f"{present} wait for {obstacle}")

    def _check_some_roster_opens(self, state: State) -> None:
        """With everyone up and on the current disk, some cluster.toml lets the cluster resume."""
        for digest, roster in self.rosters.items():
            everyone = _numbers(roster.coordinators)
            current = [tuple((who, state.disks[who]) for who in everyone)]
            for disks in self._possible_disks(state, everyone) if self.single else current:
                heard = tuple((w, state.witnesses[w]) for w in _numbers(_to_ask(roster, disks)))
                if not _obstacle(self, digest, disks, heard):
                    return
        raise Violation("all wait, whichever cluster.toml they have")

    def _possible_witness_replies(self, state: State, asked: tuple[int, ...]) -> Iterator[Heard]:
        olds = {
            BLANK,
            *(WitnessReply("", False, head.generation, head) for head in state.committed()),
        }
        choices = [{state.witnesses[w], *(olds if w in self.unsound else ())} for w in asked]
        return (tuple(zip(asked, heard, strict=True)) for heard in product(*choices))

    def _possible_disks(self, state: State, present: tuple[int, ...]) -> Iterator[Disks]:
        faulty = self.coordinators if self.all_old else max(self.coordinators // 2, self.single)
        olds = {WIPED, AS_INIT_MADE_IT, *(Disk(h, 0, h.generation) for h in state.committed())}
        if self.single and self.changes:  # with new witnesses as well, that is a new cluster
            olds.remove(AS_INIT_MADE_IT)
        choices = []
        for who in present:
            least, heads = state.disks[who], state.generations[state.votes_in[who]].heads
            heads = heads if state.votes_in[who] >= 0 else ()
            disks = {
                least,
                *(replace(least, head=h) for h in heads if not least.head or h > least.head),
            }
            disks |= olds if who < faulty else set()
            choices.append([(who, disk) for disk in disks])
        return product(*choices)


def _check_safety(state: State) -> None:
    for earlier, later in combinations(state.generations, 2):
        opening = later.heads[0]
        if opening.generation <= earlier.heads[0].generation:
            raise Violation(f"generation {opening.generation} is not the greatest so far")
        acknowledged = earlier.committed if earlier.marked is None else earlier.committed[:-1]
        if acknowledged and not opening.digest.startswith(acknowledged[-1].digest):
            raise Violation(f"{_show(acknowledged[-1])} is lost in {_show(opening)}")


@cache
def _obstacle(model: Model, digest: str, disks: Disks, heard: Heard) -> str | None:
    if not model.gate:
        return None
    witness_replies = {
        str(who): said if model.doubt_restarts else replace(said, current=True)
        for who, said in heard
    }
    roster = model.rosters[digest]
    obstacle = rules.obstacle(roster, _named(disks), witness_replies)
    if len(roster.coordinators) == 1:
        return obstacle or rules.lone_obstacle(roster, _freshest(disks), witness_replies)
    return obstacle


def _named(disks: Disks) -> dict[str, Disk]:
    return {str(who): disk for who, disk in disks}


@cache
def _freshest(disks: Disks) -> Head | None:
    named = _named(disks)
    return named[rules.freshest(named)].head


def _to_ask(roster: Roster, disks: Disks) -> frozenset[str]:
    return frozenset([*roster.witnesses, *rules.former_witnesses(roster, _freshest(disks))])


def _update(state: State, place: int, **changes: object) -> State:
    changed = state.generations[place]._replace(**changes)
    return state._replace(generations=_put(state.generations, place, changed))


def _write(state: State, who: int, disk: Disk, place: int) -> State:
    disks, votes_in = _put(state.disks, who, disk), _put(state.votes_in, who, place)
    return state._replace(disks=disks, votes_in=votes_in)


def _testify(state: State, who: int, said: WitnessReply) -> State:
    return state._replace(witnesses=_put(state.witnesses, who, said))


def _restart_witness(state: State, who: int, said: WitnessReply) -> State:
    generations = tuple(one._replace(knows=one.knows - {who}) for one in state.generations)
    return _testify(state, who, said)._replace(generations=generations)


def _put(items: tuple, place: int, item: object) -> tuple:
    return (*items[:place], item, *items[place + 1 :])


def _numbers(names: Iterable[str]) -> tuple[int, ...]:
    return tuple(sorted(map(int, names)))


def _subsets(names: Iterable[str], least: int) -> Iterator[tuple[int, ...]]:
    numbers = _numbers(names)
    for size in range(least, len(numbers) + 1):
        yield from combinations(numbers, size)


def _show(head: Head | None) -> str:
    return f"log {list(head.digest)} of generation {head.generation}" if head else "nothing"


def _told(heard: Heard) -> str:
    return " and ".join(f"{_show(said.mark)} on w{who}" for who, said in heard)
