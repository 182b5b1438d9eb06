"""The tasks with several inputs, as a graph. Only they can gridlock the buffer."""

from collections.abc import Iterator
from typing import Any

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components, reverse_cuthill_mckee

from carousel.core.catalog.records import unpack
from carousel.core.plan.demand import Demand, Flags, Ints, middles, ranks
from carousel.core.plan.layout import Layout
from carousel.core.plan.repeats import repeated

# A file is hot if it has this many times the readers of the typical file. Hot files tie
# everything to everything, so they say nothing about which tasks belong together.
HOT_FACTOR = 8


class Joins:
    """The open tasks with several inputs. Files are numbered by their place in `files`.

    `hot`, `cluster` and `fixed_orders` come from the tasks as declared, whatever has been done
    since, so that a new leader finds the same ones.
    """

    def __init__(self, demand: Demand) -> None:
        counts, inputs, self._open, held, campaign, task_id = _declared(demand)
        used = np.zeros(len(demand.size), np.bool_)
        used[inputs] = True
        self.files = np.flatnonzero(used).astype(np.int32)
        inputs = (np.cumsum(used, dtype=np.int32) - np.int32(1))[inputs]
        readers = np.bincount(inputs, minlength=len(self.files))
        self.hot: Flags = readers > HOT_FACTOR * np.median(readers)
        self._declared, self._readers, self._demand = (counts, inputs), readers, demand
        task = repeated(np.arange(len(counts), dtype=np.int32), counts)
        first_reader = np.full(len(self.files), len(counts), np.int32)
        np.minimum.at(first_reader, inputs, task)
        other, hot = first_reader[inputs], self.hot[inputs]
        self._links = _graph(task[~hot], other[~hot], len(counts))
        self._cluster = connected_components(self._links, directed=False)[1]
        clusters = _graph(self._cluster[task[hot]], self._cluster[other[hot]], len(counts))
        self._family = connected_components(clusters, directed=False)[1][self._cluster]

        self.cluster: Ints = self._cluster[self._open]  # tasks linked by files that are not hot
        self.held: Flags = held[self._open]
        self.campaign: Ints = campaign[self._open]
        self.task_id: Ints = task_id[self._open]  # in its campaign
        self.inputs: Ints = inputs[self._open[task]]
        self.counts: Ints = counts[self._open]
        self.starts: Ints = np.cumsum(self.counts) - self.counts
        self.task = repeated(np.arange(len(self.counts), dtype=np.int32), self.counts)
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

    def fixed_orders(self) -> Iterator[Ints]:
        """Each open task's turn: by cluster, by cluster with its band narrowed, as listed, by
        where most of its inputs are in the inventory, by the band of the hot files, and as on tape.
        """
        yield self._turns(np.lexsort((self._cluster, self._family)))
        if self._links.nnz:
            banded = ranks(reverse_cuthill_mckee((self._links + self._links.T).tocsr(), True))
            yield self._turns(np.lexsort((banded, self._cluster, self._family)))
        yield np.arange(len(self.counts), dtype=np.int32)
        cold = ~self.hot[self.inputs]
        middle = middles(self.task[cold], self.files[self.inputs[cold]], len(self.counts))
        yield ranks(np.argsort(middle, kind="stable"))
        if self.hot.any():
            yield self._turns(self._by_hot_files())
        yield self._turns(self._as_on_tape())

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

    def _as_on_tape(self) -> Ints:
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
        position = position[inputs] * layout.leads
        return np.lexsort((np.maximum.reduceat(position, np.cumsum(counts) - counts), layout.turn))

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
        return ranks(np.argsort(ranks(order)[self._open]))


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
            counts.append(count[several])
            inputs.append(tasks.inputs[: offsets[-1]][repeated(several, count)])
            task.append(rows := rows[several])
            is_open.append(want.open[rows])
            held.append(np.zeros_like(is_open[-1]) if want.held is None else want.held[rows])
            campaign.append(np.full_like(task[-1], want.campaign))
    join = np.concatenate
    return join(counts), join(inputs), join(is_open), join(held), join(campaign), join(task)


def _graph(one: Ints, other: Ints, count: int) -> Any:
    differ = one != other
    edges = (one[differ], other[differ])
    return coo_array((np.ones(len(edges[0]), np.bool_), edges), (count, count)).tocsr()
