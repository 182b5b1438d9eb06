"""The order of the cartridges, and the turn in it of each task with several inputs."""

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array

from carousel.core.plan.demand import Demand, Flags, Ints, Masks, meets, middles, ranks, sums
from carousel.core.plan.joins import Joins

GOLDEN = (5**0.5 - 1) / 2
# With joins, a cartridge is in a campaign's sweep if it has this much of the keenest one's
# bytes there. A few strays left behind do not make it due.
BULK_SHARE = 1 / 4
# Among joined cartridges a later lap is only a handicap, in parts of a cartridge's ties. Made a
# rule, it would tear apart the cartridges that hold one task's inputs.
LAP_PENALTY = 1 / 2
# A cluster of tasks moves as one if each drive could have this many of them in the buffer.
CLUSTERS_PER_DRIVE = 4


def cartridge_ranks(
    demand: Demand, files: Ints, masks: Masks, joined: Flags, joins: Joins | None
) -> Ints:
    """Each cartridge's place in the sweep. `masks` and `joined` describe the `files` to read.

    What the longest active campaign still needs comes first. A late campaign therefore joins
    where the sweep is and wraps round, with no position to remember.
    """
    count = int(demand.cartridge.max(initial=0)) + 1
    cartridge, size = demand.cartridge[files], demand.size[files]
    lap = _laps(demand, cartridge, size, masks, joined, count)
    # Neighbours in an inventory hold like data. Mixing them evens out the load on the pools.
    order = np.lexsort((np.arange(count) * GOLDEN % 1, lap))
    if joins:
        order = _by_adjacency(joins, -LAP_PENALTY * lap / (lap + 1) - ranks(order) * (1e-6 / count))
    return ranks(order)


def sweep_turns(demand: Demand, joins: Joins, rank: Ints) -> Ints:
    return medians(demand, joins, np.where(joins.on_disk, 0, rank[joins.cartridge] + 1))


def medians(demand: Demand, joins: Joins, place: Ints) -> Ints:
    """Put each task at the median place of its inputs, so that a stray does not drag it."""
    cold = ~joins.hot[joins.inputs]
    inputs, task = joins.inputs[cold], joins.task[cold]
    clusters = int(joins.cluster.max()) + 1
    volume = sums(joins.cluster[task], joins.size[inputs], clusters)
    small = volume <= sum(demand.shares) // (CLUSTERS_PER_DRIVE * demand.drives)
    alone = clusters + np.arange(len(joins.cluster))
    group = np.where(small[joins.cluster], joins.cluster, alone)
    return middles(group[task], place[inputs], alone[-1] + 1)[group]


def _laps(
    demand: Demand, cartridge: Ints, size: Ints, masks: Masks, joined: Flags, count: int
) -> Ints:
    """For each cartridge, the first of the campaigns for which it is due."""
    volumes = np.zeros((len(demand.wants) + 1, count), np.int64)
    due = np.zeros(volumes.shape, np.bool_)
    due[-1] = True
    for row, want in enumerate(demand.wants):
        its = meets(masks, demand.mask([want]))
        due[row, cartridge[its & ~joined]] = True
        its &= joined
        volumes[row] = sums(cartridge[its], size[its], count)
    due |= volumes > BULK_SHARE * volumes.max(axis=0)
    lap: Ints = due.argmax(axis=0)
    return lap


def _by_adjacency(joins: Joins, score: NDArray[np.float64]) -> Ints:
    """Always take the cartridge with the largest part of its ties leading to those taken."""
    count = len(score)
    cold = ~joins.hot[joins.inputs]
    task = joins.task[cold]
    where = np.where(joins.on_disk, count, joins.cartridge)[joins.inputs[cold]]
    tied = (task[1:] == task[:-1]) & (where[1:] != where[:-1])
    pairs = (where[1:][tied], where[:-1][tied])
    ties = coo_array((np.ones(len(pairs[0]), np.float32), pairs), (count + 1, count + 1)).tocsr()
    ties = (ties + ties.T).tocsr()
    pull = ties.data / ties.sum(axis=0)[ties.indices]
    score = np.r_[score, -np.inf]
    order = np.empty(count, np.int64)
    taken = count  # the buffer stands for a cartridge that has been read
    for place in range(count):
        row = slice(ties.indptr[taken], ties.indptr[taken + 1])
        score[ties.indices[row]] += pull[row]
        order[place] = taken = int(score.argmax())
        score[taken] = -np.inf
    return order
