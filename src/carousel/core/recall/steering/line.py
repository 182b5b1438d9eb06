"""The order in which the linked tasks are known to fit, and the room that is promised after it."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from operator import itemgetter

import numpy as np

from carousel.core.plan.certificate import overlap
from carousel.core.plan.demand import Ints, middles, run_starts, sorting_order
from carousel.core.plan.guard import SMALL_FRACTION
from carousel.core.plan.layout import Layout
from carousel.core.plan.proof import Proof
from carousel.core.recall.steering.chains import Chain, find_chains
from carousel.core.recall.steering.needs import Need, Order

COMMON = 4  # tasks that read one file


@dataclass(frozen=True, slots=True)
class Line:
    width_bytes: int = 0  # the most that it needs on disk
    orders: dict[int, tuple[Ints, Ints]] = field(default_factory=dict)  # by campaign: tasks, turns
    rank: dict[int, int] = field(default_factory=dict)  # the cartridges, in the order to read them
    chains: dict[int, Chain] = field(default_factory=dict)  # by campaign
    sweep_bytes: int = 0  # the most that stays on disk between two cartridges, in that order
    common_bytes: int = 0  # likewise, of the files that are common to several tasks

    def order_of(self, need: Need) -> Order:
        if its := self.orders.get(need.queue.id):
            return Order(*its)
        return Order(np.arange(len(need.marks), dtype=np.int32), None)


def draw(plan: Proof, last_rank: dict[int, int] | None = None) -> Line:
    """Make the line of a plan. This is slow and pure."""
    if not plan.has_joins:
        return Line()
    line = _along_the_tape(plan, last_rank)
    if not (fallback := plan.fallback):
        return line
    turns = sorting_order(fallback.campaign).astype(np.int32)
    parts = np.split(turns, run_starts(fallback.campaign[turns])[1:])
    orders = {fallback.campaign.item(its[0]): (fallback.task[its], its) for its in parts}
    for want in (want for want in plan.demand.wants if want.campaign in orders):
        (tasks, its), is_left = orders[want.campaign], want.open.copy()
        is_left[tasks] = False  # the tasks with one input come last
        left = np.flatnonzero(is_left).astype(np.int32)
        orders[want.campaign] = np.r_[tasks, left], np.r_[its, left * 0 + len(turns)]
    width_bytes = fallback.need_bytes - fallback.promised_bytes
    return replace(line, width_bytes=width_bytes, orders=orders, chains=find_chains(plan, orders))


def _along_the_tape(plan: Proof, last_rank: dict[int, int] | None) -> Line:
    """Order the cartridges as before, by their ties, as the inventory goes, as the line goes, or
    lengthwise: whichever keeps the least on disk.
    """
    (joins, kinds), count = plan.take_joins().by_kinds(), plan.demand.cartridges
    usual_bytes = float(plan.demand.size.sum()) / count
    columns = joins.counts, joins.inputs, joins.size, joins.cartridge, joins.on_disk
    layout = Layout(*columns, count, usual_bytes, kinds)
    edges = kinds.weighted(layout.leads) if kinds else layout.leads
    leads = joins.inputs[edges]
    on = joins.cartridge[leads]
    led, keys = np.flatnonzero(np.bincount(on)), [layout.rank, middles(on, leads, count)]
    if last_rank:  # what has been read early is for that order
        keys.insert(0, np.array([last_rank.get(it, count) for it in range(count)]))
    if plan.fallback:
        turns = plan.fallback.turn[kinds.firsts] if kinds else plan.fallback.turn
        keys.append(middles(on, turns[joins.task[edges]], count))
    size = (joins.size * kinds.stands_for).astype(np.int64) if kinds else joins.size
    is_near = np.bincount(joins.task[layout.leads], minlength=len(joins.counts)) > 0
    is_common = (kinds.readers if kinds else np.bincount(joins.inputs, None, len(size))) >= COMMON

    def sweep(key: Ints) -> tuple[float, Line]:
        """Return the sum, over the cartridges, of what stays on disk past each, and the order."""
        rank, order = np.zeros(count, np.int32), led[np.argsort(key[led], kind="stable")]
        rank[order] = np.arange(len(order))
        turn = rank[layout.home]
        first = joins.earliest(np.where(is_near, turn, len(order)))
        last = joins.latest(np.where(is_near, turn, 0))
        first[leads], last[leads] = (
            np.minimum(first[leads], rank[on]),
            np.maximum(last[leads], rank[on]),
        )
        sweep_bytes, common_bytes = (
            int(overlap(first[its], last[its] - 1, size[its], len(order)).max(initial=0))
            for its in (first < last, (first < last) & is_common)
        )
        first[joins.on_disk] = 0
        places = {cartridge: number for number, cartridge in enumerate(order.tolist())}
        line = Line(rank=places, sweep_bytes=sweep_bytes, common_bytes=common_bytes)
        return float(size @ np.maximum(last - first, 0).astype(np.float64)), line

    best = min(map(sweep, keys), key=itemgetter(0))
    if best[1].sweep_bytes > SMALL_FRACTION * sum(plan.demand.shares):
        best = min(best, sweep(layout.lengthwise()), key=itemgetter(0))
    return best[1]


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
