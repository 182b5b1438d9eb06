"""The proof that the accepted work can finish in the buffer. Making one is slow and pure."""

from collections.abc import Callable
from dataclasses import dataclass, field

import numpy as np

from carousel.core.plan.certificate import fit_by_turn, gap_bytes
from carousel.core.plan.demand import Demand, Flags, Ints
from carousel.core.plan.guard import Fallback, find_fallback, improvise_fallback
from carousel.core.plan.joins import Joins, has_joins
from carousel.core.plan.repeats import repeated


@dataclass(frozen=True, slots=True)
class Proof:
    demand: Demand
    joined_files: Ints  # the inputs of the open tasks that have several, in rising order
    gap_bytes: int  # the most that gaps on the nodes can cost one of those files
    fallback: Fallback | None  # none if no task is joined, or no order fits
    largest_bytes: int  # of the files that are not on disk
    _joins: list[Joins] = field(default_factory=list)

    def take_joins(self) -> Joins:
        """Hand over those that it was made from. They are too large to keep."""
        return self._joins.pop() if self._joins else Joins(self.demand)

    @property
    def has_joins(self) -> bool:
        return bool(len(self.joined_files))

    @property
    def certified(self) -> bool:
        return self.fits(self.demand.shares)

    @property
    def joins_proven(self) -> bool:
        """As `certified`, but a file that is too large may keep a task with one input waiting."""
        return self._joins_fit(self.demand.shares)

    def is_joined(self, file: int) -> bool:
        at = int(self.joined_files.searchsorted(np.int32(file)))
        return at < len(self.joined_files) and self.joined_files.item(at) == file

    def fits(self, shares: tuple[int, ...]) -> bool:
        """Whether the work is sure to finish on these nodes, which may not be those planned for."""
        return self.largest_bytes <= max(shares, default=0) and self._joins_fit(shares)

    def _joins_fit(self, shares: tuple[int, ...]) -> bool:
        if not self.fallback:
            return not self.has_joins
        splits = self.fallback.splits
        if sorted(shares) in map(sorted, splits):
            return True
        gaps_bytes = max(len(shares) - len(splits[0]), 0) * self.gap_bytes
        lost_bytes = sum(splits[0]) - sum(shares) + gaps_bytes
        return lost_bytes + self.fallback.early_bytes <= self.fallback.least_spare_bytes


Prover = Callable[[Demand], Proof]


def prove(demand: Demand) -> Proof:
    joins = Joins(demand) if has_joins(demand) else None
    kept = [joins] if joins else []
    return Proof(demand, *prove_joins(demand, joins), _largest_unread_bytes(demand), kept)


def prove_joins(demand: Demand, joins: Joins | None) -> tuple[Ints, int, Fallback | None]:
    """Return a proof's `joined_files`, `gap_bytes` and `fallback`."""
    if joins is None:
        return np.zeros(0, np.int32), 0, None
    largest = joins.size[joins.wanted].max(keepdims=True)
    return (
        joins.files[joins.wanted].astype(np.int32),
        int(max(gap_bytes(largest, demand.shares)[0], largest[0])),
        find_fallback(demand, joins) or improvise_fallback(demand, joins),
    )


def _largest_unread_bytes(demand: Demand) -> int:
    if not demand.wants:
        return 0
    unread = _wanted(demand)
    unread[demand.on_disk] = False
    return int(demand.size.max(initial=0, where=unread))


def shortfall(demand: Demand) -> int | None:
    """The room needed, gaps included, if the demand is not sure of a plan whenever it is asked."""
    if not has_joins(demand):
        return None
    joins, needs = Joins(demand), list[int]()
    for turn in joins.fixed_orders():  # any will do, and the later ones cost the most
        need_bytes, holds = fit_by_turn(joins, turn, demand.splits)
        if holds:
            return None
        needs.append(int(need_bytes.max()))
    fallback = find_fallback(demand, joins) if demand.last else None
    return None if fallback and fallback.splits == demand.splits else min(needs)


def least_buffer_bytes(demand: Demand) -> int:
    """What must be on disk at once in the most frugal order found, gaps on the nodes left out."""
    least_bytes = int(demand.size.max(initial=0, where=_wanted(demand)))
    if not has_joins(demand):
        return least_bytes
    joins = Joins(demand)
    return max(least_bytes, _least_need_bytes(joins, [(int(joins.size[joins.wanted].sum()),)]))


def _least_need_bytes(joins: Joins, splits: list[tuple[int, ...]]) -> int:
    return min(int(fit_by_turn(joins, turn, splits)[0].max()) for turn in joins.fixed_orders())


def _wanted(demand: Demand) -> Flags:
    """Return for each file whether an open task reads it."""
    wanted = np.zeros(len(demand.size), np.bool_)
    for want in demand.wants:
        is_open = repeated(want.open, np.diff(want.tasks.offsets)) if want.joined else want.open
        wanted[want.tasks.inputs[is_open]] = True
    return wanted
