"""An exhaustive explorer of the start gate. It runs the real `rules` and the real `witness.hear`.

It checks that each generation has a greater number than those before it, that it begins with every
entry that an earlier one acknowledges at any time, and that the gate opens when it should.

etcd is trusted within one generation: it has one log, whose tip commits once a majority has stored
it. Nothing stops an old leader, so it may mark and acknowledge at any later time. The first
minority of the coordinators, and the first witness, may come back any number of times with an
empty disk or with any earlier head at all.

To keep the states few, a fault is chosen only when it can be seen. Coordinators crash as they meet
at the gate, and what is on a disk is chosen as it is read. The survey and the seal are one step,
since a mark needs no live coordinator and so might as well have come before both.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache, cached_property
from itertools import chain, combinations, product
from typing import NamedTuple

from msgspec.structs import replace

from carousel.consensus import rules
from carousel.consensus.frames import Head
from carousel.consensus.rules import Disk, Roster
from carousel.consensus.witness import Ask, Testimony, hear

WIPED, AS_INIT_MADE_IT = Disk(), Disk(founder=True)
BLANK = Testimony("", False, 0, None)
Disks = tuple[tuple[int, Disk], ...]
Heard = tuple[tuple[int, Testimony], ...]


class Generation(NamedTuple):
    # A head's digest is the log itself: for each entry, the generation that wrote it.
    committed: tuple[Head, ...]
    proposed: Head | None  # it may be on any voter's disk
    marked: frozenset[int] | None = None  # who has the last committed; None once acknowledged
    knows_first_witness: bool = False  # in its present incarnation

    @property
    def heads(self) -> tuple[Head, ...]:
        return (*self.committed, self.proposed) if self.proposed else self.committed


class State(NamedTuple):
    disks: tuple[Disk, ...]  # the least that each holds, if it is sound
    votes_in: tuple[int, ...]  # each coordinator's generation, by its place in `generations`
    witnesses: tuple[Testimony, ...]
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
    # Parts to leave out, to show that each is needed and that the explorer would notice.
    gate: bool = True
    seal: bool = True
    doubt_restarts: bool = True
    confirm: bool = True

    @cached_property
    def roster(self) -> Roster:
        return Roster([*map(str, range(self.coordinators))], [*map(str, range(self.witnesses))])

    def explore(self) -> int:
        """Returns the number of states, or raises Violation with a shortest way to it."""
        head = Head(1, 0, 0, b"", self.roster.digest)
        start = State(
            (Disk(head, generation=1),) * self.coordinators,
            (0,) * self.coordinators,
            (Testimony("", True, 1, head),) * self.witnesses,
            (Generation((head,), None, None, True),),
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
        if self.witnesses:
            yield "w0 is wiped", _restart_first_witness(state, BLANK)
        if not last:
            self._check_liveness(state)
            yield from self._meet(state)

    def _store(self, state: State, place: int) -> Iterator[tuple[str, State]]:
        it = state.generations[place]
        voters = [who for who, where in enumerate(state.votes_in) if where == place]
        if it.proposed:
            for quorum in combinations(voters, self.roster.majority):
                after = _update(state, place, committed=it.heads, proposed=None, marked=frozenset())
                for who in quorum:
                    after = _write(after, who, replace(state.disks[who], head=it.proposed), place)
                yield f"commits {_show(it.proposed)} on {quorum}", after
        elif len(voters) >= self.roster.majority:
            tip = it.committed[-1]
            for who in {*range(self.coordinators)} - {*voters}:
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
        if it.marked is not None and len(it.marked) >= self.roster.marks_needed:
            yield f"acknowledges {_show(tip)}", _update(state, place, marked=None)
            return
        if state.votes_in.count(place) >= self.roster.majority or not self.confirm:
            yield "confirms itself to w0", _update(state, place, knows_first_witness=True)
        for who in range(0 if it.knows_first_witness else 1, self.witnesses):
            said = hear(state.witnesses[who], Ask(mark=tip))
            if said.sealed == tip.generation:
                marked = None if it.marked is None else it.marked | {who}
                after = _update(_testify(state, who, said), place, marked=marked)
                yield f"marks {_show(tip)} on w{who}", after

    def _meet(self, state: State) -> Iterator[tuple[str, State]]:
        askings = _subsets(self.witnesses, self.roster.marks_needed)
        hearings = [heard for asked in askings for heard in _possible_testimonies(state, asked)]
        for present in _subsets(self.coordinators, self.roster.majority):
            for disks, heard in product(self._possible_disks(state, present), hearings):
                if not _obstacle(self, disks, heard):
                    yield f"{present} form, with {_told(heard)}", self._form(state, disks, heard)

    def _form(self, state: State, disks: Disks, heard: Heard) -> State:
        number = rules.next_generation(dict(disks).values(), dict(heard).values())
        for who, said in heard:
            if said != state.witnesses[who]:
                state = _restart_first_witness(state, said)
            state = _testify(state, who, hear(said, Ask(seal=number * self.seal)))
        named = {str(who): disk for who, disk in disks}
        best = named[rules.freshest(named)].head or Head(0, 0, 0, b"", self.roster.digest)
        place = len(state.generations)
        for who, disk in disks:
            state = _write(state, who, replace(disk, generation=number), place)
        if place == self.generations:
            state = state._replace(disks=(), votes_in=())  # nothing reads them again
        opening = Generation((), replace(best, generation=number))
        return state._replace(generations=(*state.generations, opening))

    def _check_liveness(self, state: State) -> None:
        """Everyone together always resumes, also without the witness that may lose its disk.
        With three witnesses, so do the sound coordinators alone; with five, also without that one.
        """
        everyone, witnesses = tuple(range(self.coordinators)), tuple(range(self.witnesses))
        sound = everyone[self.coordinators // 2 :]
        cases = [(everyone, witnesses), (everyone, witnesses[1:])]
        cases += [(sound, witnesses)] * (self.witnesses >= 3)
        cases += [(sound, witnesses[1:])] * (self.witnesses >= 5)
        for present, asked in cases:
            hearings = list(_possible_testimonies(state, asked))
            for disks, heard in product(self._possible_disks(state, present), hearings):
                if obstacle := _obstacle(self, disks, heard):
                    raise Violation(f"{present} wait for {obstacle}")

    def _possible_disks(self, state: State, present: tuple[int, ...]) -> Iterator[Disks]:
        olds = {WIPED, AS_INIT_MADE_IT, *(Disk(h, 0, h.generation) for h in state.committed())}
        choices = []
        for who in present:
            least, heads = state.disks[who], state.generations[state.votes_in[who]].heads
            disks = {
                least,
                *(replace(least, head=h) for h in heads if not least.head or h > least.head),
            }
            disks |= olds if who < self.coordinators // 2 else set()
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


def _possible_testimonies(state: State, asked: tuple[int, ...]) -> Iterator[Heard]:
    olds = {BLANK, *(Testimony("", False, head.generation, head) for head in state.committed())}
    choices = [{state.witnesses[who], *(() if who else olds)} for who in asked]
    return (tuple(zip(asked, heard, strict=True)) for heard in product(*choices))


@cache
def _obstacle(model: Model, disks: Disks, heard: Heard) -> str | None:
    if not model.gate:
        return None
    testimonies = {
        str(who): said if model.doubt_restarts else replace(said, current=True)
        for who, said in heard
    }
    return rules.obstacle(model.roster, {str(who): disk for who, disk in disks}, testimonies)


def _update(state: State, place: int, **changes: object) -> State:
    changed = state.generations[place]._replace(**changes)
    return state._replace(generations=_put(state.generations, place, changed))


def _write(state: State, who: int, disk: Disk, place: int) -> State:
    disks, votes_in = _put(state.disks, who, disk), _put(state.votes_in, who, place)
    return state._replace(disks=disks, votes_in=votes_in)


def _testify(state: State, who: int, said: Testimony) -> State:
    return state._replace(witnesses=_put(state.witnesses, who, said))


def _restart_first_witness(state: State, said: Testimony) -> State:
    generations = tuple(one._replace(knows_first_witness=False) for one in state.generations)
    return _testify(state, 0, said)._replace(generations=generations)


def _put(items: tuple, place: int, item: object) -> tuple:
    return (*items[:place], item, *items[place + 1 :])


def _subsets(count: int, least: int) -> Iterator[tuple[int, ...]]:
    for size in range(least, count + 1):
        yield from combinations(range(count), size)


def _show(head: Head | None) -> str:
    return f"log {list(head.digest)} of generation {head.generation}" if head else "nothing"


def _told(heard: Heard) -> str:
    return " and ".join(f"{_show(said.mark)} on w{who}" for who, said in heard)
