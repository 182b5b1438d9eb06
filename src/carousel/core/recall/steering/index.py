"""Where a campaign's tasks lie on tape. Making an index is slow and pure.

A *series* is tasks in a row that read the same files, as the members of one bundle do. It takes one
row of the index, so that the work at a cartridge goes by its files, however many tasks read them.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.bulk import TaskBatch, among
from carousel.core.plan.demand import (
    Flags,
    Ints,
    dense_ids,
    distinct,
    run_starts,
    sorting_order,
    spans,
)
from carousel.core.plan.kinds import find_kinds
from carousel.core.plan.layout import MINOR_FACTOR, Layout
from carousel.core.plan.repeats import repeated

PART_ROWS = 2**18  # at a time, so that a long list takes little memory
FEW_TASKS = 64  # are too few to show which cartridges were written side by side

Places = Callable[[Ints], Ints]  # returns the cartridge from which each file is read


class Stops:
    """Pairs of a file and a task, by cartridge. Pairs that follow each other on one cartridge are
    kept as a run, so a list in tape order takes no memory.
    """

    def __init__(
        self, files: Ints, tasks: Ints | None, is_open: Flags, size: Ints, places: Places
    ) -> None:
        """Without `tasks`, file `n` is that of task `n`. With them, the two columns may be put
        in another order. `is_open` is by task.
        """
        self._files, self._tasks, self.largest_bytes = files, tasks, 0
        parts = [np.zeros((3, 0), np.int64)]
        for first in range(0, len(files), PART_ROWS):
            rows = slice(first, first + PART_ROWS)
            on = places(files[rows])
            if tasks is not None and 4 * np.count_nonzero(on[1:] != on[:-1]) > PART_ROWS:
                on = on[order := sorting_order(on)]
                files[rows], tasks[rows] = files[rows][order], tasks[rows][order]
            sizes = (size[files[rows]] + 1) * is_open[rows if tasks is None else tasks[rows]]
            starts, self.largest_bytes = (
                run_starts(on),
                max(self.largest_bytes, int(sizes.max()) - 1),
            )
            parts.append(np.array([on[starts], starts + first, np.add.reduceat(sizes, starts)]))
        on, starts, sizes = np.concatenate(parts, axis=1)
        order = sorting_order(on)
        self._counts = np.diff(starts, append=len(files))[order].astype(np.int32)
        self._starts, firsts = starts[order], run_starts(on := on[order])
        cartridges, edges = on[firsts].tolist(), [*firsts.tolist(), len(on)]
        self._runs = dict(zip(cartridges, map(slice, edges, edges[1:]), strict=True))
        totals = np.add.reduceat(sizes[order], firsts).tolist() if len(on) else []
        # By cartridge, for the tasks that were open when this was made.
        self.bytes: dict[int, int] = dict(zip(cartridges, totals, strict=True))

    def at(self, cartridge: int) -> tuple[Ints, Ints]:
        """Return the files on a cartridge, and the index's row of each: see `Index.first_with`."""
        runs = self._runs.get(cartridge, slice(0, 0))
        if runs.stop - runs.start == 1:
            first = self._starts.item(runs.start)
            rows = np.arange(first, first + self._counts.item(runs.start))
        else:
            rows = spans(self._starts[runs], self._counts[runs])
        return self._files[rows], rows if self._tasks is None else self._tasks[rows]


@dataclass(frozen=True, slots=True)
class Index:
    count: int  # of tasks
    largest_bytes: int  # of a task's inputs
    leads: Stops
    minors: Stops | None = None  # the inputs on the cartridges where their tasks have no lead
    home: Ints | None = None  # by row: the cartridge of its first lead
    # Where each row's inputs begin, and for each input that it is not among the minors.
    leading: tuple[Ints, Flags] | None = None
    series: Ints | None = None  # each row's first task, and then `count`. Or else a row is a task

    def _row(self, task: int) -> int:
        return task if self.series is None else int(self.series.searchsorted(task, "right")) - 1

    def leads_among(self, task: int, inputs: Sequence[int]) -> Sequence[int]:
        """Return the leads among a task's inputs. A task that is newer than this has none."""
        if self.leading is None:
            return inputs
        first = self.leading[0].item(self._row(min(task, self.count)))
        return list(compress(inputs, self.leading[1].data[first : first + len(inputs)]))

    def home_of(self, task: int) -> int:
        """Return the cartridge of a linked task's first lead, or -1 if that is not known."""
        return -1 if self.home is None or task >= self.count else self.home.item(self._row(task))

    def series_of(self, task: int) -> slice | None:
        if self.series is None or task >= self.count:
            return None
        row = self._row(task)
        return slice(self.series.item(row), self.series.item(row + 1))

    def first_with(self, column: NDArray[np.uint8], value: int, rows: Ints) -> Ints:
        """Return a task for each row: the first that has this value in the column, if any has."""
        if self.series is None:
            return rows
        tasks, ends = self.series[rows], self.series[rows + 1]
        if (lacks := column[tasks] != value).any():
            low = int(tasks[lacks].min())
            has = column[low : ends[lacks].max()] == value
            firsts = np.r_[np.flatnonzero(has[1:] > has[:-1]) + low + 1, self.count]
            found = firsts[firsts.searchsorted(tasks)]
            tasks = np.where(lacks & (found < ends), found, tasks)
        return tasks


def make_index(
    tasks: TaskBatch, is_open: Flags, size: Ints, places: Places, usual_bytes: float
) -> Index:
    """A cartridge holds `usual_bytes` on average."""
    if (firsts := _series(tasks)) is None:
        return _of_tasks(tasks, is_open, size, places, usual_bytes)
    rows = TaskBatch(tasks.table(firsts, names=False))
    index = _of_tasks(rows, np.logical_or.reduceat(is_open, firsts), size, places, usual_bytes)
    return replace(index, count=tasks.count, series=np.r_[firsts, tasks.count])


def _series(tasks: TaskBatch) -> Ints | None:
    """Return the first task of each series, unless that would not halve the index."""
    if tasks.count <= FEW_TASKS:
        return None
    heads = tasks.inputs if tasks.single else tasks.inputs[tasks.offsets[:-1]]
    repeats = np.r_[False, heads[1:] == heads[:-1]]
    if not tasks.single:
        counts = np.diff(tasks.offsets)
        repeats[1:] &= counts[1:] == counts[:-1]
        step = max(PART_ROWS * tasks.count // len(tasks.inputs), 1)
        for first in range(0, tasks.count, step):
            if len(its := first + np.flatnonzero(repeats[first : first + step])):
                same = tasks.inputs_of(its) == tasks.inputs_of(its - 1)
                repeats[its] = np.logical_and.reduceat(same, counts[its].cumsum() - counts[its])
    return np.flatnonzero(~repeats) if 2 * np.count_nonzero(repeats) >= tasks.count else None


def _of_tasks(
    tasks: TaskBatch, is_open: Flags, size: Ints, places: Places, usual_bytes: float
) -> Index:
    if tasks.single:
        stops = Stops(tasks.inputs, None, is_open, size, places)
        return Index(tasks.count, stops.largest_bytes, stops)
    largest_bytes = int(np.add.reduceat(size[tasks.inputs], tasks.offsets[:-1]).max())
    inputs = tasks.inputs
    task = repeated(np.arange(tasks.count, dtype=np.int32), np.diff(tasks.offsets))
    if tasks.count <= FEW_TASKS:
        numbers = dense_ids(inputs)[0]
        readers = np.bincount(numbers)[numbers]
        leads = readers < MINOR_FACTOR * np.minimum.reduceat(readers, tasks.offsets[:-1])[task]
        stops = Stops(inputs[leads], task[leads], is_open, size, places)
        return Index(tasks.count, largest_bytes, stops, leading=(tasks.offsets, leads))
    numbers, files = dense_ids(inputs)
    leads, awaits, minor = _roles(tasks.offsets, numbers, size[files], places(files), usual_bytes)
    lead_files, lead_tasks = _leads(leads, awaits, tasks, task, numbers)
    home = np.empty(tasks.count, np.int32)
    home[lead_tasks[::-1]] = places(lead_files[::-1])
    return Index(
        tasks.count,
        largest_bytes,
        Stops(lead_files, lead_tasks, is_open, size, places),
        Stops(inputs[minor], task[minor], is_open, size, places),
        home,
        (tasks.offsets, ~minor),
    )


def _roles(offsets: Ints, inputs: Ints, size: Ints, on: Ints, usual_bytes: float) -> list[Flags]:
    """Say for each input whether it leads, is awaited, and is among the minors."""
    if kinds := find_kinds(offsets, inputs, size, on):
        inputs, size, on = kinds.inputs, kinds.size, on[kinds.files]
    counts, (on, cartridges) = kinds.counts if kinds else np.diff(offsets), dense_ids(on)
    nothing = np.zeros(len(size), np.bool_)
    layout = Layout(counts, inputs, size, on, nothing, len(cartridges), usual_bytes, kinds)
    visit = repeated(np.arange(len(counts)), counts) * len(cartridges) + on[inputs]
    roles = [layout.leads, layout.awaits, ~among(visit, distinct(visit[layout.leads]))]
    return list(map(kinds.for_all, roles)) if kinds else roles


def _leads(
    leads: Flags, awaits: Flags, tasks: TaskBatch, task: Ints, numbers: Ints
) -> tuple[Ints, Ints]:
    """Return the leads and their tasks. A task that lies apart from the other readers of a large
    input takes the lead of one of those readers.
    """
    inputs, first = tasks.inputs, np.full(tasks.count, -1, np.int32)
    files, led = inputs.compress(leads), task.compress(leads)
    first[led[::-1]] = files[::-1]
    if not len(apart := np.flatnonzero(first < 0)):
        return files, led
    near, beside = first[task] >= 0, np.full(int(numbers.max()) + 1, -1, np.int32)
    beside[numbers[near]] = first[task[near]]
    borrowed = np.maximum.reduceat(np.where(awaits, beside[numbers], -1), tasks.offsets[:-1])
    own = inputs[tasks.offsets[apart]]
    borrowed = np.where(borrowed[apart] >= 0, borrowed[apart], own)
    return np.r_[files, borrowed], np.r_[led, apart.astype(np.int32)]
