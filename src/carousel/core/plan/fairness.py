"""Whose turn it is at a resource: among groups, then among their owners, then by priority.

There is one rule at each level. Whoever would be least beyond its share, once it has had what it
asks for, goes first. So each gets its share if it can use it, what is left is lent equally, and a
light user never waits for a heavy one. Only a party's totals count, so splitting gains it nothing.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

from carousel.core.plan.allotments import MAX_RANK, PRIORITY_FACTOR

Party = tuple[object, ...]  # a lane, or the first one or two of its fields
Standing = tuple[float, str, float, str, float, int, bool]
LEVELS = 1, 2, 4  # the fields of a lane that name a group, an owner, and the lane itself


class Lane(NamedTuple):
    """One owner's campaigns of one priority: either those in the sweep, or its requests."""

    group: str
    owner: str
    priority: int
    of_requests: bool


class Fairness:
    """Keeps each party's *excess*: what it has used beyond its share, in units times seconds.

    Use is forgotten over `memory_s`. Each unit that a party holds counts for `horizon_s` more, and
    so does each of the first `most_asked` turns that it waits for. A party earns its share only
    while it has use for it.
    """

    def __init__(self, now: float) -> None:
        self._at, self._memory_s, self._horizon_s = now, 1.0, 1.0
        self._excess: dict[Party, float] = {}
        self._rates: dict[Party, float] = {}  # at which each excess grows
        self._asked: dict[Party, float] = {}
        self._most_asked = 0.0
        self._seen_at: dict[Party, float] = {}
        self._fractions: dict[Party, float] = {}  # each one's part of what its parent holds
        self._shares: Mapping[str, float] = {}  # from which those were worked out
        self._divided_until = now

    def set_pace(self, memory_s: float, horizon_s: float, most_asked: float = 0) -> None:
        self._memory_s, self._horizon_s, self._most_asked = memory_s, horizon_s, most_asked

    def update(
        self,
        now: float,
        held: Mapping[Lane, float],
        wanted: Mapping[Lane, float],
        shares: Mapping[str, float],
        asked: Mapping[Lane, float] | None = None,
    ) -> None:
        """From now on the lanes hold so many units, could use so many, and have `asked` for so many
        more turns. Groups that `shares` leaves out split the rest equally.
        """
        self._settle(now)
        used, usable = _totals(held), _totals(wanted)
        active = [party for party in used | usable if party]
        self._meet(now, active, shares)
        self._rates, self._asked = {}, _totals(asked or {})
        for party in active:
            due = min(self._fractions[party] * used.get(_parent(party), 0), usable.get(party, 0))
            self._rates[party] = used.get(party, 0) - due

    def standing(self, lane: Lane) -> Standing:
        """Return a key by which the lane whose turn it is sorts first."""
        group, owner, own = (self._ahead(lane[:level]) for level in LEVELS)
        return group, lane.group, owner, lane.owner, own, -lane.priority, not lane.of_requests

    def places(self, late: Mapping[Lane, float]) -> dict[Lane, tuple[float, ...]]:
        """Return keys by which waiting lanes take turns: what each holds beyond its share at this
        moment, less the turns by which it is `late`. A party is as late as its latest lane, but a
        flood that has had more than its share is late only by its own doing.
        """
        latest: dict[Party, float] = {}
        for lane, turns in late.items():
            for level in LEVELS:
                latest[lane[:level]] = max(latest.get(lane[:level], 0), turns)
        keys = {
            party: self._rates.get(party, 0) - turns * (not self._floods(party))
            for party, turns in latest.items()
        }
        return {lane: tuple([keys[lane[:level]] for level in LEVELS]) for lane in late}

    def lead(self, lane: Lane, other: Lane) -> float:
        """Return by how many units, held for the horizon, `lane` comes before `other`."""
        for level in LEVELS:
            if lane[:level] != other[:level]:
                return (self._ahead(other[:level]) - self._ahead(lane[:level])) / self._horizon_s
        return 0

    def _meet(self, now: float, active: list[Party], shares: Mapping[str, float]) -> None:
        """Divide among all who have been here within memory. Otherwise a party that is always here
        would own what the occasional ones lend, and come before them.
        """
        known = len(self._seen_at)
        self._seen_at |= dict.fromkeys(active, now)
        if known == len(self._seen_at) and now < self._divided_until and shares == self._shares:
            return
        self._seen_at = {p: at for p, at in self._seen_at.items() if now - at < self._memory_s}
        self._shares, self._divided_until, self._fractions = shares, now + self._horizon_s, {}
        siblings: dict[Party, list[Party]] = {}
        for party in self._seen_at:
            siblings.setdefault(_parent(party), []).append(party)
        for parties in siblings.values():
            self._fractions |= fractions(parties, shares)

    def _floods(self, party: Party) -> bool:
        return self._asked.get(party, 0) >= self._most_asked and self._excess.get(party, 0) > 0

    def _ahead(self, party: Party) -> float:
        turns = self._rates.get(party, 0) + min(self._asked.get(party, 0), self._most_asked)
        return self._excess.get(party, 0) + turns * self._horizon_s

    def _settle(self, now: float) -> None:
        if now == self._at:
            return
        kept = math.exp((self._at - now) / self._memory_s)
        excess = {party: kept * past for party, past in self._excess.items() if abs(past) > 1e-6}
        for party, rate in self._rates.items():
            excess[party] = excess.get(party, 0) + rate * (1 - kept) * self._memory_s
        self._excess, self._at = excess, now


def _parent(party: Party) -> Party:
    return party[: min(len(party) - 1, 2)]


def _totals(units: Mapping[Lane, float]) -> dict[Party, float]:
    totals: dict[Party, float] = {}
    for lane, count in units.items():
        for level in (0, *LEVELS):
            totals[lane[:level]] = totals.get(lane[:level], 0) + count
    return totals


def fractions(parties: list[Party], shares: Mapping[str, float]) -> dict[Party, float]:
    """Return each sibling's part of what their parent holds."""
    if len(parties[0]) == 1:
        listed = {party: shares[str(party[0])] for party in parties if party[0] in shares}
        rest = max(1 - math.fsum(shares.values()), 0) / max(len(parties) - len(listed), 1)
        return {party: listed.get(party, rest) for party in parties}
    if len(parties[0]) == 2 or len(parties) == 1:
        return dict.fromkeys(parties, 1 / len(parties))
    levels = sorted({Lane._make(party).priority for party in parties})
    ranks = {party: levels.index(Lane._make(party).priority) for party in parties}
    weights = {party: PRIORITY_FACTOR ** min(rank, MAX_RANK) for party, rank in ranks.items()}
    total = math.fsum(weights.values())
    return {party: weight / total for party, weight in weights.items()}
