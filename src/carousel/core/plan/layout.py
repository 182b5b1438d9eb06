"""Where the tasks with several inputs lie on tape, and an order that keeps them whole.

A task's *home* is the cartridge with most of its input. An input *leads* the task if a drive that
reaches it should start the task. The others are *minor*: small or much-read files, and strays that
lie far from the rest.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components, dijkstra

from carousel.core.plan.demand import Flags, Floats, Ints, dense_ids, distinct, ranks, run_starts
from carousel.core.plan.kinds import Kinds
from carousel.core.plan.repeats import repeated
from carousel.protocol.tape import TRANCHE, TRANCHE_NAME

GOLDEN = (5**0.5 - 1) / 2
# An input is minor if its bytes for each reader are this much less than those of the task's main
# input, or if it has this many times the readers. A tie this much weaker than usual is a stray's.
MINOR_FACTOR = 8
NEAR_RANKS = 8  # cartridges this close in the sweep are read at about the same time
LEAST_TIES = 3  # tasks: fewer may span two cartridges by chance
SMOOTHING, SMOOTHED_PAIRS = 100, 2**27  # rounds, and pairs of a file and a cartridge in all rounds


def spread(count: int, names: Sequence[str] = ()) -> Floats:
    """Return a shuffle of the cartridges in which those that come close together lie far apart.

    Each library's tranches, told by their `names`, keep their order: neighbours share cartridges.
    """
    places = np.modf(np.arange(count, dtype=np.float64) * GOLDEN)[0]
    libraries: dict[str, list[tuple[int, int]]] = {}
    for cartridge, name in enumerate(names[:count]):
        if TRANCHE in name and (found := TRANCHE_NAME.match(name)):
            libraries.setdefault(found[1], []).append((int(found[2]), cartridge))
    for its in libraries.values():
        places[[cartridge for _, cartridge in sorted(its)]] = np.arange(len(its)) / len(its)
    return places


class Layout:
    """Task `t` has `counts[t]` inputs, one task's after another's in `inputs`. `size`, `cartridge`
    and `on_disk` are by file. Each pair of a task and an input is an *edge*.
    """

    def __init__(
        self,
        counts: Ints,
        inputs: Ints,
        size: Ints,
        cartridge: Ints,
        on_disk: Flags,
        count: int,
        usual_bytes: float = 0,
        kinds: Kinds | None = None,
    ) -> None:
        """A cartridge is taken to hold `usual_bytes`, if the tasks read less there. If the tasks
        stand for `kinds`, whatever is counted over tasks counts each `_times`.
        """
        self._times = kinds.times if kinds else np.ones(len(counts), np.int32)
        self._usual_bytes = usual_bytes
        self._inputs, self._size, self._count = inputs, size + 1.0, count
        self._starts = np.cumsum(counts) - counts
        self._task = task = repeated(np.arange(len(counts), dtype=np.int32), counts)
        self._readers = kinds.readers if kinds else np.bincount(inputs, minlength=len(size))
        self._part = (self._size / np.maximum(self._readers, 1))[inputs]
        self._on = cartridge[inputs]
        major = self._major()
        self.home, strong = self._homes(major)  # by task
        home = self.home[task]
        awaits = self._awaits(major, home)
        self._far: Flags = np.logical_or.reduceat(awaits, self._starts)
        self.awaits: Flags = awaits  # by edge. Such a task starts once these files are in.
        self.rank = self._ranks(major, home, on_disk)  # by cartridge
        near = np.abs(self.rank[self._on] - self.rank[home]) <= NEAR_RANKS
        near |= np.isin(_pair(self._on, home, count), strong)
        self.leads: Flags = major & near & ~self._far[task]  # by edge

    def _major(self) -> Flags:
        """A small file among large ones on its cartridge is no different from them."""
        inputs, task, part, times = self._inputs, self._task, self._part, self._times[self._task]
        top = np.maximum.reduceat(part, self._starts)[task]
        usual = np.bincount(inputs, top * times) / np.maximum(np.bincount(inputs, times), 1)
        readers = self._readers[inputs]
        few = readers < MINOR_FACTOR * np.minimum.reduceat(readers, self._starts)[task]
        edges = np.maximum(np.bincount(self._on, times), 1)
        typical = np.maximum(part, (np.bincount(self._on, part * times) / edges)[self._on])
        major: Flags = few & (MINOR_FACTOR * typical >= usual[inputs])
        lacking = ~np.logical_or.reduceat(major, self._starts)
        major |= lacking[task] & (part == top)
        return major

    def _homes(self, major: Flags) -> tuple[Ints, Ints]:
        """Each task's home, and the pairs of cartridges that were written side by side."""
        count = self._count
        keys = self._task[major].astype(np.int64) * count + self._on[major]
        order = np.argsort(keys, kind="stable")
        keys = keys[order]
        groups = run_starts(keys)  # a group is a task's inputs on one cartridge
        weight = np.add.reduceat(self._part[major][order], groups)
        task, cartridge = np.divmod(keys[groups], count)
        firsts = run_starts(task)

        def heaviest(weight: Floats) -> tuple[Ints, Flags, Ints]:
            most = np.flatnonzero(weight == np.maximum.reduceat(weight, firsts)[task])
            home = np.empty(len(firsts), np.int32)
            home[task[most]] = cartridge[most]
            return home, cartridge != home[task], _pair(home[task], cartridge, count)

        home, away, pairs = heaviest(weight)
        times = self._times[task]
        strong = _strong(pairs[away], times[away], np.bincount(home, self._times, count))
        # A good part of a cartridge is no stray, even if only one task reads it.
        held = np.maximum(np.bincount(cartridge, weight * times), self._usual_bytes)
        bulky = 2 * MINOR_FACTOR * weight > held[cartridge]
        strong = np.union1d(strong, pairs[away & bulky])
        tied = np.bincount(task, weight * (np.isin(pairs, strong) | ~away))
        # The heaviest input may itself be a stray. Then another has more of the task beside it.
        for _ in range(2):
            weight_away = weight * (away & ~np.isin(pairs, strong))
            other, away, pairs = heaviest(weight_away)
            beside = np.bincount(task, weight * (np.isin(pairs, strong) | ~away))
            home, tied = np.where(beside > tied, other, home), np.maximum(beside, tied)
        return home, strong

    def _awaits(self, major: Flags, home: Ints) -> Flags:
        """The edges to a large shared file whose other readers are gathered elsewhere. Starting
        such a task at its own home would keep that file on disk until the drives get there.
        """
        own = np.add.reduceat(self._part * major, self._starts)
        large = np.flatnonzero(~major & (self._size[self._inputs] > own[self._task]))
        large = large[self._readers[self._inputs[large]] > 2 * MINOR_FACTOR]
        file = self._inputs[large]
        place, keys = dense_ids(file.astype(np.int64) * self._count + home[large])
        peers = np.bincount(place, self._times[self._task[large]], len(keys))
        most = np.zeros(len(self._size))
        np.maximum.at(most, keys // self._count, peers)
        awaits = np.zeros(len(major), np.bool_)
        awaits[large] = 2 * MINOR_FACTOR * peers[place] < most[file]
        return awaits

    def _ranks(self, major: Flags, home: Ints, on_disk: Flags) -> Ints:
        """Tie two cartridges by the bytes that stay on disk between their visits."""
        count, near = self._count, ~self._far[self._task]
        there = on_disk[self._inputs]
        away = near & (there | (major & (self._on != home)))
        one, other = home[away], np.where(there[away], count, self._on[away])
        shared = near & ~major & ~there
        keys = np.unique(self._inputs[shared].astype(np.int64) * count + home[shared])
        file, where = np.divmod(keys, count)
        same = file[1:] == file[:-1]
        each = (self._size[file] / np.bincount(file)[file])[1:][same]
        edges = np.r_[one, where[1:][same]], np.r_[other, where[:-1][same]]
        ties = self._part[away] * self._times[self._task[away]]
        return ranks(_by_adjacency(edges, np.r_[ties, each], count))

    def lengthwise(self) -> Ints:
        """Return ranks that go from one end of the work to the other.

        `rank` grows outwards from anywhere. That suits a chain. Where the tasks' neighbourhoods
        overlap in two directions, all the rim of what it has read stays on disk.
        """
        count, home = self._count, self.home[self._task]
        away = self.leads & (self._on != home)
        ties = away | (self._readers[self._inputs] > 1)
        keys = self._inputs[ties].astype(np.int64) * count + home[ties]
        keys = np.r_[keys, self._inputs[away].astype(np.int64) * count + self._on[away]]
        file, cartridge = np.divmod(distinct(keys), count)
        spans = np.bincount(file)[file] > 1
        numbers, files = dense_ids(file[spans])
        return _by_distance(numbers, cartridge[spans], self._size[files].astype(np.float64), count)

    def turns(self, rank: Ints) -> Ints:
        """Return for each task the rank at which the drives come to it."""
        turn = rank[self.home]
        if self._far.any():
            near = ~self._far[self._task]
            first = np.full(len(self._size), self._count, np.int32)
            np.minimum.at(first, self._inputs[near], turn[self._task[near]])
            last = np.maximum.reduceat(first[self._inputs] * self.awaits, self._starts)
            turn = np.where(self._far, last, turn)
        return turn


def _pair(one: Ints, other: Ints, count: int) -> Ints:
    return np.minimum(one, other).astype(np.int64) * count + np.maximum(one, other)


def _strong(pairs: Ints, times: Ints, homed: Ints) -> Ints:
    """The pairs of cartridges that more tasks span than would by chance, or that most tasks do."""
    numbers, pairs = dense_ids(pairs)
    ties = np.bincount(numbers, times, len(pairs))
    low, high = np.divmod(pairs, len(homed))
    degree = np.bincount(low, ties, len(homed)) + np.bincount(high, ties, len(homed))
    by_chance = degree[low] * degree[high] / max(degree.sum(), 1)
    usual = np.minimum(
        LEAST_TIES * by_chance + LEAST_TIES - 1, np.maximum(homed[low], homed[high]) / 2
    )
    return pairs[(ties >= usual) & (ties >= LEAST_TIES)]


def _by_adjacency(edges: tuple[Ints, Ints], weight: Floats, count: int) -> Ints:
    """Always take the cartridge with the largest part of its ties leading to those taken."""
    ties = coo_array((weight, edges), (count + 1, count + 1)).tocsr()
    ties = (ties + ties.T).tocsr()
    pull = ties.data / ties.sum(axis=0)[ties.indices]
    score = np.r_[-1e-6 * spread(count), -np.inf]
    order = np.empty(count, np.int64)
    taken = count  # the buffer stands for a cartridge that has been read
    for place in range(count):
        row = slice(ties.indptr[taken], ties.indptr[taken + 1])
        score[ties.indices[row]] += pull[row]
        order[place] = taken = int(score.argmax())
        score[taken] = -np.inf
    return order


def _by_distance(file: Ints, cartridge: Ints, size: Floats, count: int) -> Ints:
    """Each `file` ties the cartridges that it is paired with. Rank those by how far they are from
    two ends, and then draw each towards its neighbours, so that one stretch ends before the next.
    """
    nodes, spanned = count + len(size), np.bincount(file)
    narrow = spanned[file] <= MINOR_FACTOR * np.median(spanned) if len(file) else file > 0
    edges = cartridge[narrow], count + file[narrow]
    graph = coo_array((np.ones(len(edges[0])), edges), (nodes, nodes)).tocsr()
    part = connected_components(graph, directed=False)[1][:count]
    before = hops = np.zeros(count)
    for _ in range(3):  # from any cartridge, from the farthest, and from the farthest of that
        order = np.lexsort((-hops, part))
        ends = order[run_starts(part[order])]
        before, hops = hops, dijkstra(graph, False, ends, unweighted=True, min_only=True)[:count]
    place: NDArray[Any] = before - hops
    file, cartridge = file[narrow], cartridge[narrow]
    pull = (size / spanned)[file]
    pull /= np.bincount(cartridge, pull)[cartridge]
    for _ in range(min(SMOOTHING, SMOOTHED_PAIRS // (len(file) + 1))):
        middle = np.bincount(file, place[cartridge], len(size)) / spanned
        place = np.bincount(cartridge, pull * middle[file], count)
    return ranks(np.lexsort((place, part)))
