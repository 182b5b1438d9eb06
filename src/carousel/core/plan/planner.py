"""From a demand to a plan: the order of all reads, in steps of one mount, with its certificate.

This is slow and pure, and runs beside the event loop.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from carousel.core.plan import gates
from carousel.core.plan.certificate import Certificate, certify, fit_by_turn, gap_bytes
from carousel.core.plan.demand import (
    Demand,
    Flags,
    Ints,
    Masks,
    meets,
    ranks,
    run_starts,
    sorting_order,
    sums,
)
from carousel.core.plan.guard import Fallback, find_fallback, improvise_fallback
from carousel.core.plan.joins import Joins, has_joins
from carousel.core.plan.lockstep import lockstep_turns
from carousel.core.plan.lots import Lots
from carousel.core.plan.sweep import cartridge_ranks, sweep_turns

# Of the room that an order leaves, this much holds files read early to save mounts. The rest is
# for the drives to work side by side, and for running tasks.
EARLY_SHARE = 0.4
LEAN_EARLY_SHARE = 0.05
# A visit may be this many times a drive's part of that rest: most are only partway at any time.
VISIT_FACTOR = 1.5
# An order that needs more of its room than this would leave most drives waiting for one.
MEAN_SHARE, PEAK_SHARE = 0.6, 0.9
# Where no fixed order fits, the sweep will do if it needs no more than this, and leaves room for
# so many files besides.
SURE_SHARE, SURE_FILES = 3 / 4, 100
# With less spare room than this many cartridges a drive, they are read in lockstep, in strides
# that take this share of it.
LOCKSTEP_CARTRIDGES = 0.8
STRIDE_SHARE = 1 / 5
CHAINED_TURNS = 2


@dataclass(frozen=True, slots=True)
class Plan:
    """Step `s` reads `files[starts[s]:starts[s + 1]]` from `cartridge[s]`.

    Where some file is joined, each step is in the order to read it. If none is, steps are unsorted.
    """

    demand: Demand
    files: Ints
    gates: Masks  # for each of `files`: the campaigns that must have budget for it, and JOINED
    starts: Ints
    cartridge: Ints
    step_bytes: Ints
    need_bytes: NDArray[np.int64]  # the certificate's peak from each step on, and a last 0
    room_bytes: int  # what the certificate and reads ahead of their turn may take together
    pinned_bytes: int
    counted_idle_bytes: int  # of what stalled work pins, the part that `need_bytes` includes
    largest_bytes: int  # of the files
    gap_bytes: int  # the most that gaps on the nodes can cost a joined file
    certified: bool
    fallback: Fallback | None  # none if no task is joined, or no order fits
    joined: Flags  # by file id
    place: Ints  # by file id: its index in `files`, or -1


Planner = Callable[[Demand], Plan]


@dataclass(frozen=True, slots=True)
class Order:
    """A turn for each joined task, and the room in which it must work to be chosen."""

    turn: Ints
    span: int  # turns run from 0 to this, and then again for each lower tier
    room_bytes: int
    tiered: bool = False
    # A visit's lots within this many turns are read in one mount anyway, one after the other.
    chained_turns: int = 0
    frugal: bool = False  # no other order will leave more room, so it need only fit
    by_size: bool = False  # read each task's largest files first, whatever that costs in mounts


class Draft:
    """What all the orders of one demand have in common."""

    def __init__(self, demand: Demand) -> None:
        self.demand = demand
        self.masks, single = _claimants(demand)
        wanted = meets(self.masks, demand.mask(demand.wants))
        wanted[demand.on_disk] = False
        self.files = np.flatnonzero(wanted).astype(np.int32)
        self.joins = Joins(demand) if has_joins(demand) else None
        self.joined = np.zeros(len(demand.size), np.bool_)
        if self.joins:
            self.joined[self.joins.files[self.joins.wanted]] = True
        self.rank = cartridge_ranks(
            demand, self.files, self.masks[self.files], self.joined[self.files], self.joins
        )
        self.tier: Ints = np.zeros(0, np.int32)
        self.counted_idle_bytes = 0
        if self.joins:
            task_masks, self.counted_idle_bytes = gates.widen(
                demand, self.joins, self.masks, single
            )
            self.tier = _tiers(demand, self.joins, task_masks)
        self.idle_bytes = max(demand.idle_bytes - self.counted_idle_bytes, 0)

    @cached_property
    def fallback(self) -> Fallback | None:
        demand, joins = self.demand, self.joins
        return (
            (find_fallback(demand, joins) or improvise_fallback(demand, joins)) if joins else None
        )

    def plan(self, orders: Callable[["Draft", Joins], Iterator[Order]]) -> Plan:
        """By the first order that fits. Failing that, by the one that comes closest."""
        joins, total_bytes = self.joins, sum(self.demand.shares)
        if not joins or not len(joins.to_read):
            nothing = np.zeros(0, np.int32)
            return self._assemble(nothing, nothing, nothing, len(self.rank), total_bytes)
        best: tuple[Certificate, Order, Lots] | None = None
        for order in orders(self, joins):
            lots = self.lots(joins, order)
            base = self.certificate(joins, lots, lots.apart())
            if base.holds and (order.room_bytes == total_bytes or self._has_room(order, base)):
                return self._with_merges(joins, base, order, lots)
            if order.room_bytes == total_bytes and (
                not best or base.peak_bytes < best[0].peak_bytes
            ):
                best = (base, order, lots)
        if best is None:
            raise ValueError("there must be an order that may use the whole buffer")
        return self._with_merges(joins, *best)

    def lots(self, joins: Joins, order: Order) -> Lots:
        turn, to_read = order.turn.astype(np.int64), joins.to_read
        if order.tiered:
            turn += self.tier * order.span
        first, size = joins.earliest(turn)[to_read], joins.size[to_read]
        if order.by_size:
            first = ranks(np.lexsort((-size, first)))
        fence = self._postponed_tier * order.span if order.tiered else order.span
        return Lots(joins.cartridge[to_read], first, size, fence)

    def base(self, joins: Joins, order: Order) -> Certificate:
        lots = self.lots(joins, order)
        return self.certificate(joins, lots, lots.apart())

    def certificate(self, joins: Joins, lots: Lots, leads: Flags) -> Certificate:
        visit_rank = ranks(np.lexsort((self.rank[lots.cartridge[leads]], lots.turn[leads])))
        visit = visit_rank[np.cumsum(leads) - 1][lots.of_file]
        position = self.demand.position[joins.files[joins.to_read]]
        return certify(joins, joins.to_read[_in_order(visit, position)], self.demand.splits)

    @property
    def _postponed_tier(self) -> int:
        return len({want.priority for want in self.demand.wants})

    def _has_room(self, order: Order, base: Certificate) -> bool:
        room_bytes = order.room_bytes - self.idle_bytes
        if order.frugal:
            return base.peak_bytes <= room_bytes
        mean_bytes = float(base.need_bytes.mean())
        return base.peak_bytes <= PEAK_SHARE * room_bytes and mean_bytes <= MEAN_SHARE * room_bytes

    def _with_merges(self, joins: Joins, base: Certificate, order: Order, lots: Lots) -> Plan:
        spare_bytes = order.room_bytes - self.idle_bytes - lots.peaks(base.need_bytes)
        share = LEAN_EARLY_SHARE if self.demand.lean else EARLY_SHARE
        early_bytes = np.maximum(share * spare_bytes, 0).astype(np.int64)
        visit_bytes = (VISIT_FACTOR * (spare_bytes - early_bytes)).astype(
            np.int64
        ) // self.demand.drives
        leads = lots.merged(early_bytes, visit_bytes, order.chained_turns)
        visit = (np.cumsum(leads, dtype=np.int32) - np.int32(1))[lots.of_file]
        turn = lots.turn[leads] - (self._postponed_tier - 1) * order.span * order.tiered
        return self._assemble(visit, lots.cartridge[leads], turn, order.span, order.room_bytes)

    def _assemble(
        self, joined_visit: Ints, cartridge: Ints, turn: Ints, span: int, room_bytes: int
    ) -> Plan:
        """Add the files that wait for no other to their cartridge's largest visit, or a new one."""
        demand, files, count = self.demand, self.files, len(self.rank)
        joined = self.joined[files]
        volume = sums(joined_visit, demand.size[files[joined]], len(cartridge))
        by_volume = np.argsort(volume, kind="stable")
        largest = np.arange(len(cartridge), len(cartridge) + count, dtype=np.int32)
        largest[cartridge[by_volume]] = by_volume
        visit = largest[demand.cartridge[files]]
        visit[joined] = joined_visit
        cartridge = np.r_[cartridge, np.arange(count)]
        turn = np.r_[turn, self.rank.astype(np.int64) * span // count]
        visit = ranks(np.lexsort((self.rank[cartridge], turn)))[visit]
        # With nothing joined, steps are sorted when they begin: a new leader has its plan sooner.
        joins = len(joined_visit)
        files = files[_in_order(visit, demand.position[files]) if joins else sorting_order(visit)]
        del visit
        cartridge = demand.cartridge[files]
        starts = run_starts(cartridge)
        place = np.full(len(demand.size), -1, np.int32)
        place[files] = np.arange(len(files), dtype=np.int32)
        need_bytes, proof = self._prove(files, starts)
        size = demand.size[files]
        largest_bytes = int(size.max(initial=0))
        largest_joined = self.joins.size[self.joins.wanted].max() if self.joins else 0
        return Plan(
            demand=demand,
            files=files,
            gates=self.masks[files],
            starts=np.r_[starts, len(files)],
            cartridge=cartridge[starts],
            step_bytes=np.add.reduceat(size, starts),
            need_bytes=np.maximum.accumulate(need_bytes[::-1])[::-1],
            room_bytes=room_bytes,
            pinned_bytes=proof.pinned_bytes,
            counted_idle_bytes=self.counted_idle_bytes,
            largest_bytes=largest_bytes,
            gap_bytes=int(gap_bytes(np.array([largest_joined]), demand.shares)[0]),
            certified=proof.holds and largest_bytes <= max(demand.shares),
            fallback=self.fallback,
            joined=self.joined,
            place=place,
        )

    def _prove(self, files: Ints, starts: Ints) -> tuple[NDArray[np.int64], Certificate]:
        need_bytes = np.zeros(len(starts) + 1, np.int64)
        if not self.joins:
            return need_bytes, Certificate(need_bytes, 0, holds=True)
        places = np.flatnonzero(self.joined[files])
        local = np.empty(len(self.joined), np.int32)
        local[self.joins.files] = np.arange(len(self.joins.files), dtype=np.int32)
        proof = certify(self.joins, local[files[places]], self.demand.splits)
        np.maximum.at(need_bytes, np.searchsorted(starts, places, "right") - 1, proof.need_bytes)
        return need_bytes, proof


def make_plan(demand: Demand) -> Plan:
    return Draft(demand).plan(_orders)


def shortfall(demand: Demand) -> int | None:
    """The room needed, gaps included, if the demand is not sure of a plan whenever it is asked."""
    if not has_joins(demand):
        return None
    joins = Joins(demand)
    fallback = find_fallback(demand, joins)
    if (fallback and fallback.splits == demand.splits) or sweep_is_sure(demand):
        return None
    return _least_need_bytes(joins, demand.splits)[0]


def sweep_is_sure(demand: Demand) -> bool:
    """The sweep changes with the other campaigns, so it counts only with a good margin."""
    draft = Draft(demand)
    if not draft.joins:
        return True
    sweep = draft.base(draft.joins, _sweep_order(draft, draft.joins))
    total_bytes, margin_bytes = sum(demand.shares), SURE_FILES * float(draft.joins.size.mean())
    return sweep.peak_bytes <= min(SURE_SHARE * total_bytes, total_bytes - margin_bytes)


def least_buffer_bytes(demand: Demand) -> int:
    """What must be on disk at once in the most frugal order found, gaps on the nodes left out."""
    draft = Draft(demand)
    least_bytes = int(demand.size[draft.files].max(initial=0))
    if not draft.joins:
        return least_bytes
    joins = draft.joins
    wanted_bytes = int(joins.size[joins.wanted].sum())
    fixed_bytes = _least_need_bytes(joins, [(wanted_bytes,)])[0]
    sweep_bytes = draft.base(joins, _sweep_order(draft, joins)).pinned_bytes
    return max(least_bytes, min(fixed_bytes, sweep_bytes))


def _least_need_bytes(joins: Joins, splits: list[tuple[int, ...]]) -> tuple[int, Ints]:
    needs = [
        (int(fit_by_turn(joins, turn, splits)[0].max()), turn) for turn in joins.fixed_orders()
    ]
    return min(needs, key=lambda pair: pair[0])


def _sweep_order(draft: Draft, joins: Joins) -> Order:
    turn = sweep_turns(draft.demand, joins, draft.rank)
    return Order(turn, len(draft.rank) + 1, sum(draft.demand.shares))


def _orders(draft: Draft, joins: Joins) -> Iterator[Order]:
    """The orders to try, the quickest on tape first.

    One that is not the fallback leaves free the room that the fallback needs, or the guard would
    keep stopping it.
    """
    demand, total_bytes = draft.demand, sum(draft.demand.shares)
    if (fallback := draft.fallback) and fallback.splits == demand.splits:
        room_bytes, fixed = int(fallback.spare_bytes.min()), fallback.turn
    else:
        reserve_bytes, fixed = _least_need_bytes(joins, demand.splits)
        room_bytes, fixed = total_bytes - reserve_bytes, fallback.turn if fallback else fixed
    sweep = _sweep_order(draft, joins)
    if room_bytes > 0:
        yield from _lockstep_orders(draft, joins, room_bytes)
        roomy = replace(sweep, room_bytes=room_bytes)
        yield replace(roomy, tiered=True)
        if draft.tier.min() < draft.tier.max():
            yield Order(fixed, len(sweep.turn), room_bytes, tiered=True, frugal=True)
            # Any order without tiers stops at the first task that waits for a stalled campaign.
            if any(want.stalled for want in demand.wants):
                yield replace(sweep, tiered=True)
                yield Order(fixed, len(sweep.turn), total_bytes, tiered=True)
            yield roomy
    yield Order(fixed, len(fixed), total_bytes)
    yield from _exact_orders(draft, joins)
    yield sweep


def _lockstep_orders(draft: Draft, joins: Joins, room_bytes: int) -> Iterator[Order]:
    """Unless there is room for each drive to take a whole cartridge."""
    demand, to_read = draft.demand, joins.to_read
    volume = sums(joins.cartridge[to_read], joins.size[to_read], len(draft.rank)).astype(float)
    typical_bytes = volume @ volume / max(volume.sum(), 1)
    spare_bytes = room_bytes - demand.idle_bytes - joins.size[joins.hot & joins.wanted].sum()
    if 0 < spare_bytes < LOCKSTEP_CARTRIDGES * demand.drives * typical_bytes:
        stride_bytes = int(STRIDE_SHARE * spare_bytes / demand.drives)
        if turns := lockstep_turns(demand, joins, draft.rank, stride_bytes):
            yield Order(*turns, room_bytes, tiered=True, chained_turns=CHAINED_TURNS)


def _exact_orders(draft: Draft, joins: Joins) -> Iterator[Order]:
    """For a campaign that is left with no fallback: its best chance is largest files first."""
    for turn in joins.fixed_orders():
        yield Order(turn, len(joins.to_read), sum(draft.demand.shares), by_size=True)


def _claimants(demand: Demand) -> tuple[Masks, Flags]:
    """For each file, the campaigns that want it, and whether it is some task's only input."""
    masks = np.zeros((len(demand.size), demand.mask_bytes), np.uint8)
    single = np.zeros(len(demand.size), np.bool_)
    for want in demand.wants:
        inputs, row = want.tasks.inputs, demand.mask([want])
        if want.joined:
            counts = np.diff(want.tasks.offsets)
            single[inputs[want.tasks.offsets[:-1][want.open & (counts == 1)]]] = True
            inputs = inputs[np.repeat(want.open, counts)]
        else:
            inputs = inputs[want.open]
            single[inputs] = True
        column = int(row.argmax())
        masks[:, column][inputs] |= row[column]
    return masks, single


def _tiers(demand: Demand, joins: Joins, task_masks: Masks) -> Ints:
    """Tasks by the highest priority that they serve; last, those that cannot be completed now."""
    priorities = sorted({want.priority for want in demand.wants}, reverse=True)
    tier = np.zeros(len(task_masks), np.int64)
    for number, priority in reversed(list(enumerate(priorities))):
        level = demand.mask(want for want in demand.wants if want.priority == priority)
        tier[meets(task_masks, level)] = number
    blocked = meets(task_masks, demand.mask(want for want in demand.wants if want.postponed))
    blocked |= joins.held
    if demand.closed:
        shut = np.isin(joins.cartridge, list(demand.closed)) & ~joins.on_disk
        blocked |= np.logical_or.reduceat(shut[joins.inputs], joins.starts)
    tier[blocked] = len(priorities)
    return tier


def _in_order(visit: Ints, position: Ints) -> Ints:
    """Sort by visit and then by position, with one key: five times quicker than with two."""
    bits = 62 - int(visit.max(initial=0)).bit_length()
    key = position >> max(int(position.max(initial=0)).bit_length() - bits, 0)
    key |= visit.astype(np.int64) << bits
    order = sorting_order(visit)  # most inventories then leave the second sort little to do
    return order[np.argsort(key[order], kind="stable")]
