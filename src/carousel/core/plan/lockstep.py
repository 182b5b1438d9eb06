"""An order for buffers too small to hold a cartridge for each drive.

Cartridges that were written side by side are read side by side, each at the pace of the others, so
that a task's inputs arrive together. One such front keeps only a few drives busy, so the archive
is cut into as many as it takes to use them all.
"""

import math

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import breadth_first_order, connected_components, minimum_spanning_tree

from carousel.core.plan.demand import Demand, Ints, sums
from carousel.core.plan.joins import Joins
from carousel.core.plan.sweep import medians

STRAY_SHARE = 1 / 4  # a tie this much weaker than both its cartridges' best is only strays
SPARE_DRIVES = 0.15  # of a front: for so few drives another is not opened
LEAST_WIDTH = 1.1  # cartridges side by side, on average
MAX_TURNS = 2**20


def lockstep_turns(
    demand: Demand, joins: Joins, rank: Ints, stride_bytes: int
) -> tuple[Ints, int] | None:
    """Each task's turn, and how many there are. In one turn each front moves `stride_bytes`.

    None if hardly any cartridges lie side by side. Each drive can then take one from end to end.
    """
    position, to_read = demand.position[joins.files], joins.to_read
    first = np.full(len(rank), np.iinfo(np.int64).max)
    last = np.zeros(len(rank), np.int64)
    np.minimum.at(first, joins.cartridge[to_read], position[to_read])
    np.maximum.at(last, joins.cartridge[to_read], position[to_read] + joins.size[to_read])
    used = np.flatnonzero(first <= last)
    offset, stripe = _align(joins, position, len(rank))
    length = _lay_end_to_end(offset, stripe, used[np.argsort(rank[used])], first, last)
    width = (last[used] - first[used]).sum() / length
    if width < LEAST_WIDTH:
        return None
    fronts = max(math.ceil(demand.drives / max(width, 1) - SPARE_DRIVES), 1)
    # A thin selection covers more tape than it puts on disk.
    density = joins.size[to_read].sum() / max((last[used] - first[used]).sum(), 1)
    stride = max(int(stride_bytes / max(density, 1e-9)), length // MAX_TURNS, 1)
    place = np.where(joins.on_disk, 0, (offset[joins.cartridge] + position) // stride + 1)
    middle = medians(demand, joins, np.maximum(place, 0))
    span = length // (stride * fronts) + 1
    return np.where(middle, (middle - 1) % span + 1, 0), span + 1


def _align(joins: Joins, position: Ints, count: int) -> tuple[Ints, Ints]:
    """For each cartridge, a shift that lines its files up with their tasks' other inputs, and
    the set of cartridges that it was lined up with.
    """
    cold = ~(joins.hot | joins.on_disk)[joins.inputs]
    inputs, task = joins.inputs[cold], joins.task[cold]
    where = joins.cartridge[inputs].astype(np.int64)
    tied = np.flatnonzero((task[1:] == task[:-1]) & (where[1:] != where[:-1]))
    one, other = where[tied], where[tied + 1]
    shift = (position[inputs[tied]] - position[inputs[tied + 1]]) * np.sign(other - one)
    keys = np.minimum(one, other) * count + np.maximum(one, other)
    pairs, pair, ties = np.unique(keys, return_inverse=True, return_counts=True)
    shift = sums(pair, shift, len(pairs)) // np.maximum(ties, 1)  # of the higher from the lower
    low, high = np.divmod(pairs, count)
    best = np.zeros(count, np.int64)
    np.maximum.at(best, np.r_[low, high], np.r_[ties, ties])
    strong = ties >= STRAY_SHARE * np.minimum(best[low], best[high])
    graph = coo_array((1 / ties[strong], (low[strong], high[strong])), (count + 1, count + 1))
    tree = minimum_spanning_tree(graph).tocoo()
    stripe = connected_components(tree, directed=False)[1][:count]
    # One more node, tied to a cartridge of each set, lets one search reach them all.
    roots = np.unique(stripe, return_index=True)[1]
    edges = (np.r_[tree.row, roots], np.r_[tree.col, np.full(len(roots), count)])
    forest = coo_array((np.ones(len(edges[0])), edges), tree.shape).tocsr()
    order, parent = breadth_first_order(forest, count, directed=False)
    offset = np.zeros(count, np.int64)
    for child in order[1 + len(roots) :].tolist():
        above = int(parent[child])
        step = shift[np.searchsorted(pairs, min(above, child) * count + max(above, child))]
        offset[child] = offset[above] + (step if child > above else -step)
    return offset, stripe


def _lay_end_to_end(offset: Ints, stripe: Ints, used: Ints, first: Ints, last: Ints) -> int:
    """Shift each set of cartridges to follow the last, in the order of `used`. Return the end."""
    count = int(stripe.max()) + 1
    begins, ends = np.full(count, np.iinfo(np.int64).max), np.full(count, np.iinfo(np.int64).min)
    np.minimum.at(begins, stripe[used], offset[used] + first[used])
    np.maximum.at(ends, stripe[used], offset[used] + last[used])
    order = stripe[used][np.sort(np.unique(stripe[used], return_index=True)[1])]
    lengths = ends[order] - begins[order]
    shift = np.zeros(count, np.int64)
    shift[order] = np.cumsum(lengths) - lengths - begins[order]
    offset += shift[stripe]
    return max(int(lengths.sum()), 1)
