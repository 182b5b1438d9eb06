"""Where a campaign's tasks lie on tape. Making an index is slow and pure."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import compress

import numpy as np

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.plan.demand import Flags, Ints, dense_ids, run_starts, sorting_order, spans
from carousel.core.plan.layout import MINOR_FACTOR, Layout
from carousel.core.plan.repeats import repeated

PART_ROWS = 2**22  # at a time, so that a long list takes little memory
FEW_TASKS = 64  # are too few to show which cartridges were written side by side

Places = Callable[[Ints], Ints]  # returns the cartridge from which each file is read


class Stops:
    """Pairs of a file and a task, by cartridge. Pairs that follow each other on one cartridge are
    kept as a run, so a list in tape order takes no memory.
    """

    def __init__(
        self, files: Ints, tasks: Ints | None, is_open: Flags, size: Ints, places: Places
    ) -> None:
        """Without `tasks`, file `n` is that of task `n`. `is_open` is by task."""
        self._files, self._tasks, self.largest_bytes = files, tasks, 0
        parts = [np.zeros((3, 0), np.int64)]
        for first in range(0, len(files), PART_ROWS):
            rows = slice(first, first + PART_ROWS)
            on = places(files[rows])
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
        """Return the files on a cartridge, and the task of each."""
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
    home: Ints | None = None  # by task: the cartridge of its first lead
    leading: Flags | None = None  # for each of the tasks' inputs: it is not among the minors

    def leads_among(self, first: int, inputs: Sequence[int]) -> Sequence[int]:
        """Return the leads among a task's inputs, which begin at `first` in the campaign's list."""
        if self.leading is None:
            return inputs
        return list(compress(inputs, self.leading.data[first : first + len(inputs)]))


def make_index(
    tasks: TaskBatch, is_open: Flags, size: Ints, places: Places, usual_bytes: float
) -> Index:
    """A cartridge holds `usual_bytes` on average."""
    if tasks.single:
        stops = Stops(tasks.inputs, None, is_open, size, places)
        return Index(tasks.count, stops.largest_bytes, stops)
    largest_bytes = int(np.add.reduceat(size[tasks.inputs], tasks.offsets[:-1]).max())
    counts, inputs = np.diff(tasks.offsets), tasks.inputs
    task, on = repeated(np.arange(tasks.count, dtype=np.int32), counts), places(inputs)
    if tasks.count <= FEW_TASKS:
        numbers = dense_ids(inputs)[0]
        readers = np.bincount(numbers)[numbers]
        leads = readers < MINOR_FACTOR * np.minimum.reduceat(readers, tasks.offsets[:-1])[task]
        stops = Stops(inputs[leads], task[leads], is_open, size, places)
        return Index(tasks.count, largest_bytes, stops, leading=leads)
    (numbers, files), (cartridge, cartridges) = dense_ids(inputs), dense_ids(on)
    of_file = np.empty(len(files), np.int32)
    of_file[numbers] = cartridge
    nothing = np.zeros(len(files), np.bool_)
    layout = Layout(counts, numbers, size[files], of_file, nothing, len(cartridges), usual_bytes)
    lead_files, lead_tasks = _leads(layout, tasks, task, numbers)
    home = np.empty(tasks.count, np.int32)
    home[lead_tasks[::-1]] = places(lead_files[::-1])
    visit = task.astype(np.int64) * len(cartridges) + cartridge
    minor = ~np.isin(visit, visit[layout.leads])
    return Index(
        tasks.count,
        largest_bytes,
        Stops(lead_files, lead_tasks, is_open, size, places),
        Stops(inputs[minor], task[minor], is_open, size, places),
        home,
        ~minor,
    )


def _leads(layout: Layout, tasks: TaskBatch, task: Ints, numbers: Ints) -> tuple[Ints, Ints]:
    """Return the leads and their tasks. A task that lies apart from the other readers of a large
    input takes the lead of one of those readers.
    """
    inputs, leads = tasks.inputs, layout.leads
    first = np.full(tasks.count, -1, np.int32)
    first[task[leads][::-1]] = inputs[leads][::-1]
    if not len(apart := np.flatnonzero(first < 0)):
        return inputs[leads], task[leads]
    near, beside = first[task] >= 0, np.full(int(numbers.max()) + 1, -1, np.int32)
    beside[numbers[near]] = first[task[near]]
    borrowed = np.maximum.reduceat(np.where(layout.awaits, beside[numbers], -1), tasks.offsets[:-1])
    own = inputs[tasks.offsets[apart]]
    borrowed = np.where(borrowed[apart] >= 0, borrowed[apart], own)
    return np.r_[inputs[leads], borrowed], np.r_[task[leads], apart.astype(np.int32)]
