"""Steps: campaigns whose tasks read another campaign's outputs, and are formed as those commit.

A task may be run again after a redo, in another row or another campaign. Its *key* stays the same:
for a campaign that reads tape, its row in the root, and for a step, the number that is its name.
A step's tasks name what they read by key, and so always read the latest output.

Outputs that are made again may no longer suit the task that read them. That task is then
*dissolved*: it counts nowhere, its key is never used again, and its outputs form new tasks.
"""

from itertools import pairwise
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from carousel.core.catalog.bulk import TaskBatch, extended
from carousel.core.catalog.texts import Rows, Texts

Ints = NDArray[Any]
NONE = -1
# Why a task took no further output. Stored formats before 3 do not say; it was full, or there was
# no room to wait; its group had no more.
UNTOLD, CUT, COMPLETE = range(3)


class Column:
    """An array that grows. Rows that have never been written are zero, and take no memory."""

    def __init__(self, kind: type, count: int = 0) -> None:
        self.values: NDArray[Any] = np.zeros(count, kind)

    def reach(self, count: int) -> NDArray[Any]:
        if count > len(self.values):
            self.values = extended(self.values, count)
        return self.values

    def extend(self, more: NDArray[Any]) -> None:
        first = len(self.values)
        self.reach(first + len(more))[first:] = more


def ranges(starts: Ints, counts: Ints) -> Ints:
    """`counts[i]` numbers upwards from each `starts[i]`, one run after another."""
    if len(counts) == counts.sum() and counts.all():
        return starts
    shift = np.repeat(starts - (np.cumsum(counts) - counts), counts)
    return np.asarray(shift + np.arange(len(shift)))


def any_in_runs(flags: NDArray[np.bool_], counts: Ints) -> NDArray[np.bool_]:
    """For each run of so many flags, none of them empty, whether any is set."""
    if len(flags) == len(counts):
        return flags
    return np.logical_or.reduceat(flags, np.cumsum(counts) - counts)


class _Numbers(Texts):
    def __init__(self, keys: Column) -> None:
        super().__init__()
        self._keys = keys

    def __getitem__(self, row: int) -> str:
        return str(self._keys.values[row])

    def take(self, rows: Rows) -> list[str]:
        return list(map(str, self._keys.values[np.asarray(rows, np.int64)].tolist()))


class FormedTasks(TaskBatch):
    """A step's task list. If its tasks read files from tape too, `raw` lists those by row.

    A task reads whole outputs, or one piece of an output that is too large for one task. The pieces
    of one output have consecutive keys.
    """

    def __init__(self, declared: TaskBatch) -> None:
        vars(self).update(vars(declared.head(0)))
        self.raw: TaskBatch | None = None
        self._zeros = Column(np.int64, 1)
        # By row.
        self.key, self.output_bytes = Column(np.int32), Column(np.int64)
        self.previous = Column(np.int32)  # the superseded row of the same key, or NONE
        self.first_repeat = np.iinfo(np.int32).max  # the first row that has one
        # By key.
        self.row, self.pieces, self.size = Column(np.int32), Column(np.int32), Column(np.int64)
        self.starts, self.sources = Column(np.int64, 1), Column(np.int32)  # the parent's keys
        self.closure = Column(np.uint8)  # UNTOLD, COMPLETE or CUT
        self.is_dissolved, self.dissolved = Column(np.bool_), 0  # and how many are
        self._first_reader = Column(np.int32)  # by the parent's key: its key here, plus one
        self.read = 0  # how many of the parent's keys have one, unless it is `raw`
        # By the parent's key: a dissolved task was to read it, and no other has taken it yet.
        self._is_released, self._released = Column(np.bool_), 0
        self.names = _Numbers(self.key)
        if declared.reads is not None:
            self._declare(declared.reads)
            self.raw = declared

    def _declare(self, reads: pa.LargeListArray) -> None:
        """Do what `form` would for a whole list, which at millions of tasks takes it seconds."""
        count = self.count = len(reads)
        keys, starts = np.arange(count, dtype=np.int32), reads.offsets.to_numpy()
        self.starts.values = starts - starts[0] if starts[0] else starts
        self.sources.values = sources = reads.flatten().to_numpy()
        self.key.values, self.row.values = keys, keys.copy()
        self.pieces.values = np.ones(count, np.int32)
        self.previous.values = np.full(count, NONE, np.int32)
        for column in (self.size, self.closure, self.is_dissolved, self.output_bytes):
            column.reach(count)
        readers = keys if len(sources) == count else np.repeat(keys, np.diff(starts))
        self._first_reader.reach(int(sources.max()) + 1)[sources] = readers + 1

    @property
    def keys(self) -> int:
        return len(self.row.values)

    def inputs_of(self, tasks: Ints) -> NDArray[np.int32]:
        return self.inputs  # which is empty

    def form(self, counts: Ints, sources: Ints, pieces: Ints, sizes: Ints, closures: Ints) -> None:
        """Add tasks. Each reads `counts[i]` of the `sources`, of which it is one of `pieces[i]`."""
        keys = np.arange(self.keys, self.keys + len(counts), dtype=np.int32)
        self.starts.extend(self.starts.values[-1] + np.cumsum(counts, dtype=np.int64))
        self.sources.extend(sources)
        self.pieces.extend(pieces)
        self.size.extend(sizes)
        self.closure.extend(closures)
        for column in (self.closure, self.is_dissolved):
            column.reach(len(self.size.values))
        first = self._first_reader.reach(int(sources.max()) + 1)
        read, at = np.unique(sources, return_index=True)
        new = first[read] == 0  # an output's pieces may come in two pages of a checkpoint
        first[read[new]] = np.repeat(keys, counts)[at[new]] + 1
        self.read += int(np.count_nonzero(new))
        self._release(read, False)
        self.row.extend(np.full(len(keys), NONE))
        self.repeat(keys)

    def repeat(self, keys: Ints) -> None:
        """Give each of these a new row."""
        self.previous.extend(previous := self.row.values[keys])
        if (previous != NONE).any():
            self.first_repeat = min(self.first_repeat, self.count)
        self.row.values[keys] = np.arange(self.count, self.count + len(keys))
        self.key.extend(keys)
        self.count += len(keys)
        self.output_bytes.reach(self.count)
        self.offsets = self._zeros.reach(self.count + 1)
        if self.raw:  # a plan may be at work on the old list, so this is a new one
            self.raw = self.raw.plus(TaskBatch(self.raw.table(keys, names=False)))
            self.raw.names, self.raw.latest = self.names, self.row.values.copy()

    def dissolve(self, keys: Ints) -> None:
        """These must be all the readers of what they read."""
        self.is_dissolved.values[keys] = True
        self.dissolved += len(keys)
        self._first_reader.values[read := self.sources_of(keys)[0]] = 0
        before = self._released
        self._release(read, True)
        self.read -= self._released - before

    def _release(self, sources: Ints, is_released: bool) -> None:
        if is_released or self._released:
            column = self._is_released.reach(len(self._first_reader.values))
            changed = np.unique(sources[column[sources] != is_released])
            column[changed] = is_released
            self._released += len(changed) if is_released else -len(changed)

    @property
    def released(self) -> Ints:
        """The parent's keys that a task here has had, and that none has now."""
        return np.flatnonzero(self._is_released.values[: None if self._released else 0])

    def are_released(self, sources: Ints) -> NDArray[np.bool_]:
        return np.asarray(self._is_released.reach(int(sources.max(initial=0)) + 1)[sources])

    def restore_dissolved(self, keys: Ints) -> None:
        """After the last page of a checkpoint. Later tasks may read what these did."""
        if len(keys):
            self.dissolve(keys)
            standing = np.flatnonzero(~self.is_dissolved.values)
            sources, counts = self.sources_of(standing)
            read, at = np.unique(sources, return_index=True)
            self._first_reader.values[read] = np.repeat(standing, counts)[at] + 1
            self.read = len(read)
            self._release(read, False)

    def sources_of(self, keys: Ints) -> tuple[Ints, Ints]:
        """The parent's keys that these tasks read, and how many each does."""
        starts = self.starts.values[keys]
        counts = self.starts.values[keys + 1] - starts
        return self.sources.values[ranges(starts, counts)], counts

    def first_readers(self, sources: Ints) -> Ints:
        """For each of the parent's keys, the first task that reads it, or NONE."""
        firsts: Ints = self._first_reader.reach(int(sources.max(initial=0)) + 1)[sources] - 1
        return firsts

    def readers_of(self, sources: Ints) -> tuple[NDArray[np.bool_], Ints, Ints]:
        """Which of the parent's keys are read, the tasks that read them, and how many do each."""
        firsts = self.first_readers(sources)
        read = firsts != NONE
        counts = self.pieces.values[firsts[read]]
        return read, ranges(firsts[read], counts), counts

    def stored(self, rows: slice) -> dict[str, Any]:
        """For a checkpoint. What a task reads is kept with its first row."""
        keys = self.key.values[rows]
        first = self.previous.values[rows] == NONE
        sources, counts = self.sources_of(keys[first])
        offsets = np.zeros(len(keys) + 1, np.int64)
        offsets[1:][first] = counts
        return {
            "key": keys,
            "output_bytes": self.output_bytes.values[rows].copy(),
            "pieces": self.pieces.values[keys],
            "size": self.size.values[keys],
            "closure": self.closure.values[keys],
            "sources": pa.LargeListArray.from_arrays(np.cumsum(offsets), sources),
        }

    def restore(self, page: pa.Table, first: int) -> None:
        """Take in a checkpoint's next page, which begins at this row."""
        if first + len(page) > self.count:
            self._add_rows(page.slice(self.count - first))
        self.output_bytes.values[first : first + len(page)] = page["output_bytes"].to_numpy()

    def _add_rows(self, page: pa.Table) -> None:
        keys, pieces, sizes = (page[name].to_numpy() for name in ("key", "pieces", "size"))
        told = "closure" in page.column_names
        closures = page["closure"].to_numpy() if told else np.full(len(keys), UNTOLD)
        counts = pc.list_value_length(page["sources"]).to_numpy()
        sources, ends = pc.list_flatten(page["sources"]).to_numpy(), np.cumsum(counts)
        edges = [0, *(np.flatnonzero(np.diff(counts > 0)) + 1).tolist(), len(keys)]
        for start, end in pairwise(edges):
            if counts[start]:
                its = sources[ends[start] - counts[start] : ends[end - 1]]
                part = slice(start, end)
                self.form(counts[part], its, pieces[part], sizes[part], closures[part])
            else:
                # The keys of one redo rise, so none comes twice in a run that rises.
                for run in np.split(
                    keys[start:end], np.flatnonzero(np.diff(keys[start:end]) <= 0) + 1
                ):
                    self.repeat(run)
        self.size.values[keys] = sizes  # the page with a task's latest row has its present size
