"""The tasks with several inputs, as a graph. Only they can gridlock the buffer."""

from collections.abc import Iterator
from copy import copy
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components, reverse_cuthill_mckee

from carousel.core.catalog.records import unpack
from carousel.core.plan.demand import Demand, Flags, Ints, dense_ids, middles, ranks, sums
from carousel.core.plan.kinds import Kinds, find_kinds
from carousel.core.plan.layout import Layout
from carousel.core.plan.repeats import repeated

# A file is hot if it has this many times the readers of the typical file. Hot files tie
# everything to everything, so they say nothing about which tasks belong together.
HOT_FACTOR = 8
NARROWER = 2 / 3  # of the order by ties: going lengthwise gives up ties, so it must need less


class Joins:
    """The open tasks with several inputs. Files are numbered by their place in `files`.

    `hot` and `fixed_orders` come from the tasks as declared, whatever has been done
    since, so that a new leader finds the same ones.
    """

    def __init__(self, demand: Demand) -> None:
        counts, inputs, self._open, held, campaign, task_id = _declared(demand)
        used = np.zeros(len(demand.size), np.bool_)
        used[inputs] = True
        self.files = np.flatnonzero(used).astype(np.int32)
        numbers = np.empty(len(used), np.int32)  # only the pages that are written take memory
        numbers[self.files] = np.arange(len(self.files), dtype=np.int32)
        self._declared, self._demand = (counts, inputs := numbers[inputs]), demand
        self.held: Flags = _kept(held, self._open)
        self.campaign: Ints = _kept(campaign, self._open)
        self.task_id: Ints = _kept(task_id, self._open)  # in its campaign
        self._list(_kept(counts, self._open), _kept(inputs, self._open, counts))
        self.promised_bytes = demand.promised_bytes
        self.size: Ints = demand.size[self.files]
        self.cartridge: Ints = demand.cartridge[self.files]
        used[:] = False
        used[demand.on_disk] = True
        self.on_disk: Flags = used[self.files]
        used[demand.leaving] = True
        self.maybe_on_disk: Flags = used[self.files]
        self.wanted: Flags = np.zeros(len(self.files), np.bool_)
        self.wanted[self.inputs] = True

    def _list(self, counts: Ints, inputs: Ints) -> None:
        self.counts, self.inputs = counts, inputs
        self._offsets = np.zeros(len(counts) + 1, np.int64)
        np.cumsum(counts, out=self._offsets[1:])
        self.starts: Ints = self._offsets[:-1]
        self.task = repeated(np.arange(len(counts), dtype=np.int32), counts)

    def by_kinds(self) -> tuple["Joins", Kinds | None]:
        """Return the same with one task for each kind, if the list is long, to be laid out."""
        place = 2 * self.cartridge + self.on_disk
        if not (kinds := find_kinds(self._offsets, self.inputs, self.size, place)):
            return self, None
        few = copy(self)
        few._list(kinds.counts, kinds.inputs)
        few.files, few.size = self.files[kinds.files], kinds.size
        few.cartridge, few.on_disk = self.cartridge[kinds.files], self.on_disk[kinds.files]
        return few, kinds

    @cached_property
    def _readers(self) -> Ints:
        readers = np.zeros(len(self.files), np.int32)
        np.add.at(readers, self._declared[1], np.int32(1))
        return readers

    @cached_property
    def hot(self) -> Flags:
        count = len(self.files)  # `median` alone is five times slower where most are equal
        typical = np.median(np.sort(self._readers)[(count - 1) // 2 : count // 2 + 1])
        return np.asarray(self._readers > HOT_FACTOR * typical)

    def _links(self) -> tuple[Ints, Ints, Flags]:
        """Return, for each input that an earlier task reads too, its task, the file's first reader,
        and whether the file is not hot.
        """
        (counts, inputs), task = self._declared, self.task
        if len(task) < len(inputs):
            task = repeated(np.arange(len(counts), dtype=np.int32), counts)
        first_reader = np.full(len(self.files), len(counts), np.int32)
        np.minimum.at(first_reader, inputs, task)
        later = np.flatnonzero((other := first_reader[inputs]) != task)
        return task.take(later), other.take(later), ~self.hot[inputs.take(later)]

    def fixed_orders(self) -> Iterator[Ints]:
        """Each open task's turn: by cluster, by cluster with its band narrowed, as listed, by
        where most of its inputs are in the inventory, by the band of the hot files, and as on tape.
        """
        (task, other, is_cold), count = self._links(), len(self._open)
        family = _first_linked(task, other, count)
        cluster = _first_linked(task := task[is_cold], other := other[is_cold], count)
        yield self._turns(np.lexsort((cluster, family)))
        if len(task):
            links = _graph(task, other, count)
            banded = ranks(reverse_cuthill_mckee((links + links.T).tocsr(), True))
            yield self._turns(np.lexsort((banded, cluster, family)))
        yield np.arange(len(self.counts), dtype=np.int32)
        cold = ~self.hot[self.inputs]
        middle = middles(self.task[cold], self.files[self.inputs[cold]], len(self.counts))
        yield ranks(np.argsort(middle, kind="stable"))
        if self.hot.any():
            yield self._turns(self._by_hot_files())
        yield from map(self._turns, self._as_on_tape())

    def put_last(self) -> Flags:
        """By open task: it could not go on when the fixed order was last changed."""
        last = np.zeros(len(self.counts), np.bool_)
        for campaign, tasks in self._demand.last.items():
            its = self.campaign == campaign
            last[its] = np.isin(self.task_id[its], unpack(tasks)) if tasks else True
        return last

    def _by_hot_files(self) -> Ints:
        """Hot files that are alike, such as each night's calibrations, do say what belongs
        together. Only those that stand out even among them are left out.
        """
        counts, inputs = self._declared
        tasks = len(counts)
        linking = (self._readers <= HOT_FACTOR * np.median(self._readers[self.hot]))[inputs]
        linking &= self._readers[inputs] > 1
        task = repeated(np.arange(tasks, dtype=np.int32), counts)
        links = _graph(task[linking], tasks + inputs[linking], tasks + len(self.files))
        order: Ints = reverse_cuthill_mckee((links + links.T).tocsr(), True)
        return order[order < tasks]

    def _as_on_tape(self) -> Iterator[Ints]:
        """As the files were first listed, so that no repack or correction changes the order."""
        (counts, inputs), files = self._declared, self.files
        size, cartridge = self.size.copy(), self.cartridge.copy()
        position = self._demand.position[files]
        for old in reversed(self._demand.replaced):
            _, here, there = np.intersect1d(files, old.ids, return_indices=True)
            size[here], cartridge[here] = old.size[there], old.cartridge[there]
            position[here] = old.position[there]
        nothing, cartridges = np.zeros(len(files), np.bool_), int(cartridge.max()) + 1
        layout = Layout(counts, inputs, size, cartridge, nothing, cartridges)
        position = np.maximum.reduceat(position[inputs] * layout.leads, np.cumsum(counts) - counts)
        yield (by_ties := np.lexsort((position, layout.turns(layout.rank))))
        lengthwise = np.lexsort((position, layout.turns(layout.lengthwise())))
        if self._width(lengthwise, size) < NARROWER * self._width(by_ties, size):
            yield lengthwise

    def _width(self, order: Ints, size: Ints) -> int:
        """Return the most that the declared tasks have on disk in this order."""
        counts, inputs = self._declared
        turn = repeated(ranks(order), counts)
        since, until = np.full(len(size), len(order), turn.dtype), np.zeros(len(size), turn.dtype)
        np.minimum.at(since, inputs, turn)
        np.maximum.at(until, inputs, turn)
        change = sums(since, size, len(order) + 1) - sums(until + 1, size, len(order) + 1)
        return int(change.cumsum().max())

    def chains(self, linking: Flags) -> Ints:
        """For each open task, the number that it has in common with all those that a chain of
        `linking` files and other open tasks leads to.
        """
        edges, tasks = linking[self.inputs], len(self.counts)
        reader = np.zeros(len(self.files), np.int32)
        reader[self.inputs] = self.task
        links = _graph(self.task[edges], reader[self.inputs[edges]], tasks)
        chains: Ints = connected_components(links, directed=False)[1]
        return chains

    def earliest(self, turn: Ints) -> Ints:
        """For each file, the first turn of a task that reads it."""
        first = np.full(len(self.files), np.iinfo(turn.dtype).max, turn.dtype)
        np.minimum.at(first, self.inputs, turn[self.task])
        return first

    def latest(self, turn: Ints) -> Ints:
        last = np.full(len(self.files), -1, turn.dtype)
        np.maximum.at(last, self.inputs, turn[self.task])
        return last

    def _turns(self, order: Ints) -> Ints:
        return ranks(order) if self._open.all() else ranks(np.argsort(ranks(order)[self._open]))


def has_joins(demand: Demand) -> bool:
    return any(
        want.joined and bool((np.diff(want.tasks.offsets)[want.open] > 1).any())
        for want in demand.wants
    )


def _declared(demand: Demand) -> tuple[Ints, Ints, Flags, Flags, Ints, Ints]:
    counts, inputs, is_open, held, campaign, task = [], [], [], [], [], []
    for want in sorted(demand.wants + demand.past, key=lambda want: want.campaign):
        if want.joined:
            tasks = want.tasks
            rows = np.arange(tasks.count, dtype=np.int32) if tasks.latest is None else tasks.latest
            offsets = tasks.offsets[: len(rows) + 1]  # a task that runs again keeps its place
            count = np.diff(offsets)
            several = count > 1
            counts.append(_kept(count, several))
            inputs.append(_kept(tasks.inputs[: offsets[-1]], several, count))
            task.append(rows := _kept(rows, several))
            is_open.append(want.open[rows])
            held.append(np.zeros_like(is_open[-1]) if want.held is None else want.held[rows])
            campaign.append(np.full_like(task[-1], want.campaign))
    return _join(counts), _join(inputs), _join(is_open), _join(held), _join(campaign), _join(task)


def _join(parts: list[NDArray[Any]]) -> NDArray[Any]:
    return parts[0] if len(parts) == 1 else np.concatenate(parts)


def _kept(column: NDArray[Any], chosen: Flags, counts: Ints | None = None) -> NDArray[Any]:
    """Return the rows of the chosen tasks, each of which has one row or `counts` rows."""
    if chosen.all():
        return column
    return np.asarray(column[chosen if counts is None else repeated(chosen, counts)])


def _first_linked(task: Ints, earlier: Ints, count: int) -> Ints:
    """Return for each task the first of all to which a chain of these links leads.

    Each task joins its earliest neighbour first, which mostly leaves few links for a graph.
    """
    first = np.arange(count, dtype=np.int32)
    np.minimum.at(first, task, earlier)
    one, other = first[task], first[earlier]
    if not len(left := np.flatnonzero(one != other)):
        return first
    ends, tasks = dense_ids(np.r_[one[left], other[left]])
    links = _graph(ends[: len(left)], ends[len(left) :], len(tasks))
    chains, chain = connected_components(links, directed=False)
    least, moved = np.full(chains, count), np.arange(count, dtype=np.int32)
    np.minimum.at(least, chain, tasks)
    moved[tasks] = least[chain]
    return moved[first]


def _graph(one: Ints, other: Ints, count: int) -> Any:
    differ = one != other
    edges = (one[differ], other[differ])
    return coo_array((np.ones(len(edges[0]), np.bool_), edges), (count, count)).tocsr()
