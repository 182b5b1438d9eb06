"""The order in which the linked tasks are known to fit, and the room that is promised after it."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from carousel.core.plan.certificate import overlap
from carousel.core.plan.demand import (
    Flags,
    Ints,
    Want,
    dense_ids,
    middles,
    run_starts,
    sorting_order,
)
from carousel.core.plan.layout import Layout
from carousel.core.plan.proof import Proof
from carousel.core.recall.steering.needs import Need, Order


@dataclass(frozen=True, slots=True)
class Chain:
    """A campaign whose tasks share inputs with each other, and few with the line's others."""

    widths: Ints  # by place in its order: the most that it needs on disk from there on
    on_disk: Ints  # its files that were there when the line was drawn. The widths count them

    def width_from(self, place: int) -> int:
        return int(self.widths[place]) if place < len(self.widths) else 0


@dataclass(frozen=True, slots=True)
class Line:
    width_bytes: int = 0  # the most that it needs on disk
    orders: dict[int, tuple[Ints, Ints]] = field(default_factory=dict)  # by campaign: tasks, turns
    rank: dict[int, int] = field(default_factory=dict)  # the cartridges, in the order to read them
    chains: dict[int, Chain] = field(default_factory=dict)  # by campaign

    def order_of(self, need: Need) -> Order:
        if its := self.orders.get(need.queue.id):
            return Order(*its)
        return Order(np.arange(len(need.marks), dtype=np.int32), None)


def draw(plan: Proof) -> Line:
    """Make the line of a plan. This is slow and pure."""
    if not plan.has_joins:
        return Line()
    rank = _rank(plan)
    if not (fallback := plan.fallback):
        return Line(rank=rank)
    turns = sorting_order(fallback.campaign).astype(np.int32)
    parts = np.split(turns, run_starts(fallback.campaign[turns])[1:])
    orders = {fallback.campaign.item(its[0]): (fallback.task[its], its) for its in parts}
    for want in (want for want in plan.demand.wants if want.campaign in orders):
        (tasks, its), is_left = orders[want.campaign], want.open.copy()
        is_left[tasks] = False  # the tasks with one input come last
        left = np.flatnonzero(is_left).astype(np.int32)
        orders[want.campaign] = np.r_[tasks, left], np.r_[its, left * 0 + len(turns)]
    return Line(fallback.need_bytes - fallback.promised_bytes, orders, rank, _chains(plan, orders))


def _chains(plan: Proof, orders: dict[int, tuple[Ints, Ints]]) -> dict[int, Chain]:
    demand, found = plan.demand, dict[int, Chain]()
    wants = [want for want in demand.wants if want.campaign in orders]
    places = [_places(want, orders[want.campaign][0]) for want in wants]
    numbered = [
        dense_ids(want.tasks.inputs[its >= 0]) for want, its in zip(wants, places, strict=True)
    ]
    owners, is_there = np.zeros(len(demand.size), np.int16), np.zeros(len(demand.size), np.bool_)
    is_there[demand.on_disk] = True
    for _, files in numbered:
        owners[files] += 1
    for want, its, (numbers, files) in zip(wants, places, numbered, strict=True):
        sizes = demand.size[files]
        if len(files) < len(numbers) and 2 * sizes[owners[files] > 1].sum() <= sizes.sum():
            widths = _widths(its[its >= 0], numbers, sizes, is_there[files])
            found[want.campaign] = Chain(widths, files[is_there[files]])
    return found


def _places(want: Want, order: Ints) -> Ints:
    """Return for each input the place of its task in the order, or -1."""
    places = np.full(want.tasks.count, -1, np.int32)
    places[order] = np.arange(len(order))
    return places.repeat(np.diff(want.tasks.offsets))


def _widths(places: Ints, numbers: Ints, sizes: Ints, is_there: Flags) -> Ints:
    """The task at each of `places` reads the file with that one of `numbers`."""
    count = int(places.max()) + 1
    since, until = np.full(len(sizes), count, np.int32), np.zeros(len(sizes), np.int32)
    np.minimum.at(since, numbers, places)
    np.maximum.at(until, numbers, places)
    since[is_there] = 0
    return np.maximum.accumulate(overlap(since, until, sizes, count)[::-1])[::-1]


def _rank(plan: Proof) -> dict[int, int]:
    """Order the cartridges by their ties, as the inventory goes, or as the line goes: whichever
    keeps the least on disk.
    """
    (joins, kinds), count = plan.take_joins().by_kinds(), plan.demand.cartridges
    usual_bytes = float(plan.demand.size.sum()) / count
    columns = joins.counts, joins.inputs, joins.size, joins.cartridge, joins.on_disk
    layout = Layout(*columns, count, usual_bytes, kinds)
    edges = kinds.weighted(layout.leads) if kinds else layout.leads
    leads = joins.inputs[edges]
    on = joins.cartridge[leads]
    led, keys = np.flatnonzero(np.bincount(on)), [layout.rank, middles(on, leads, count)]
    if plan.fallback:
        turns = plan.fallback.turn[kinds.firsts] if kinds else plan.fallback.turn
        keys.append(middles(on, turns[joins.task[edges]], count))
    size = joins.size * kinds.stands_for if kinds else joins.size
    is_near = np.bincount(joins.task[layout.leads], minlength=len(joins.counts)) > 0

    def held_bytes(order: Ints) -> float:
        """Return the sum, over the cartridges, of what stays on disk past each."""
        rank = np.zeros(count, np.int32)
        rank[order] = np.arange(len(order))
        turn = rank[layout.home]
        first = joins.earliest(np.where(is_near, turn, len(order)))
        last = joins.latest(np.where(is_near, turn, 0))
        first[leads], last[leads] = (
            np.minimum(first[leads], rank[on]),
            np.maximum(last[leads], rank[on]),
        )
        first[joins.on_disk] = 0
        return float(size @ np.maximum(last - first, 0).astype(np.float64))

    best = min((led[np.argsort(key[led], kind="stable")] for key in keys), key=held_bytes)
    return {cartridge: number for number, cartridge in enumerate(best.tolist())}


def first_of(need: Need) -> tuple[float, int] | None:
    """Return the turn of the campaign's first unopened task in the line, and that task."""
    return need.order.first(need.marks) if need.order else None


def head_of(needs: Iterable[Need]) -> tuple[Need, int] | None:
    """Return the first unopened task of these campaigns."""
    least, head = math.inf, None
    for need in needs:
        if (first := first_of(need)) and (head is None or first[0] < least):
            least, head = first[0], (need, first[1])
    return head
