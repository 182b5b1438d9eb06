"""Steps: campaigns whose tasks read another campaign's outputs, and are formed as those commit.

A task may be run again after a redo, in another row or another campaign. Its *key* stays the same:
for a campaign that reads tape, its row in the root, and for a step, the number that is its name.
A step's tasks name what they read by key, and so always read the latest output.
"""

from collections.abc import Iterator
from itertools import pairwise
from typing import TYPE_CHECKING, Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import ArrayLike, NDArray

from carousel.core.catalog.bulk import TaskBatch, Texts, extended
from carousel.core.catalog.records import Phase, TaskState

if TYPE_CHECKING:
    from carousel.core.catalog.campaign import Campaign

Ints = NDArray[Any]
NONE = -1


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

    def take(self, rows: list[int]) -> list[str]:
        return list(map(str, self._keys.values[rows].tolist()))


class Step(TaskBatch):
    """A step's task list. No task reads a file from tape.

    A task reads whole outputs, or one piece of an output that is too large for one task. The pieces
    of one output have consecutive keys.
    """

    def __init__(self, empty: TaskBatch, parent: "Campaign") -> None:
        vars(self).update(vars(empty))
        self.parent = parent  # a root
        self._zeros = Column(np.int64, 1)
        # By row.
        self.key, self.output_bytes = Column(np.int32), Column(np.int64)
        self.previous = Column(np.int32)  # the superseded row of the same key, or NONE
        # By key.
        self.row, self.pieces, self.size = Column(np.int32), Column(np.int32), Column(np.int64)
        self.starts, self.sources = Column(np.int64, 1), Column(np.int32)  # the parent's keys
        self._first_reader = Column(np.int32)  # by the parent's key: its key here, plus one
        self.names = _Numbers(self.key)

    @property
    def keys(self) -> int:
        return len(self.row.values)

    def form(self, counts: Ints, sources: Ints, pieces: Ints, sizes: Ints) -> None:
        """Add tasks. Each reads `counts[i]` of the `sources`, of which it is one of `pieces[i]`."""
        keys = np.arange(self.keys, self.keys + len(counts), dtype=np.int32)
        self.starts.extend(self.starts.values[-1] + np.cumsum(counts, dtype=np.int64))
        self.sources.extend(sources)
        self.pieces.extend(pieces)
        self.size.extend(sizes)
        first = self._first_reader.reach(int(sources.max()) + 1)
        read, at = np.unique(sources, return_index=True)
        new = first[read] == 0  # an output's pieces may come in two pages of a checkpoint
        first[read[new]] = np.repeat(keys, counts)[at[new]] + 1
        self.row.extend(np.full(len(keys), NONE))
        self.repeat(keys)

    def repeat(self, keys: Ints) -> None:
        """Give each of these a new row."""
        self.previous.extend(self.row.values[keys])
        self.row.values[keys] = np.arange(self.count, self.count + len(keys))
        self.key.extend(keys)
        self.count += len(keys)
        self.output_bytes.reach(self.count)
        self.offsets = self._zeros.reach(self.count + 1)

    def sources_of(self, keys: Ints) -> tuple[Ints, Ints]:
        """The parent's keys that these tasks read, and how many each does."""
        starts = self.starts.values[keys]
        counts = self.starts.values[keys + 1] - starts
        return self.sources.values[ranges(starts, counts)], counts

    def first_readers(self, sources: Ints) -> Ints:
        """For each of the parent's keys, the first task that reads it, or NONE."""
        firsts: Ints = self._first_reader.reach(self.parent.versions.count)[sources] - 1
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
            "sources": pa.LargeListArray.from_arrays(np.cumsum(offsets), sources),
        }

    def restore(self, page: pa.Table) -> None:
        """Add the rows of a checkpoint's next page."""
        keys, pieces, sizes = (page[name].to_numpy() for name in ("key", "pieces", "size"))
        counts = pc.list_value_length(page["sources"]).to_numpy()
        sources, ends = pc.list_flatten(page["sources"]).to_numpy(), np.cumsum(counts)
        first = self.count
        edges = [0, *(np.flatnonzero(np.diff(counts > 0)) + 1).tolist(), len(keys)]
        for start, end in pairwise(edges):
            if counts[start]:
                its = sources[ends[start] - counts[start] : ends[end - 1]]
                self.form(counts[start:end], its, pieces[start:end], sizes[start:end])
            else:
                # The keys of one redo rise, so none comes twice in a run that rises.
                for run in np.split(
                    keys[start:end], np.flatnonzero(np.diff(keys[start:end]) <= 0) + 1
                ):
                    self.repeat(run)
        self.output_bytes.values[first:] = page["output_bytes"].to_numpy()


class Versions:
    """Where the latest version of each task of a family is. It follows from the catalog."""

    def __init__(self, root: "Campaign") -> None:
        self._root = root
        self._place, self._row = Column(np.int16), Column(np.int32)  # the row counts in a redo only
        self._origins: dict[int, Ints] = {}  # by campaign: the key of each row of a redo

    @property
    def count(self) -> int:
        return self._root.step.keys if self._root.step else self._root.tasks.count

    def keys(self, member: "Campaign", rows: Ints) -> Ints:
        if member.step:
            return np.asarray(member.step.key.values[rows])
        if member is self._root:
            return rows
        self._catch_up()
        return np.asarray(self._origins[member.id][rows])

    def locate(self, keys: Ints) -> Iterator[tuple["Campaign", Ints | slice, Ints]]:
        """For each member that has some of them: their places among `keys`, and their rows."""
        root = self._root
        if len(root.family) == 1:
            yield root, slice(None), root.step.row.values[keys] if root.step else keys
            return
        self._catch_up()
        places = self._place.values[keys]
        for place in np.flatnonzero(np.bincount(places)).tolist():
            at = np.flatnonzero(places == place)
            yield root.family[place], at, self._row.values[keys[at]] if place else keys[at]

    def states(self, keys: Ints) -> NDArray[np.uint8]:
        """A task that can no longer commit counts as ABANDONED, whatever the reason."""
        states = np.zeros(len(keys), np.uint8)
        for member, at, rows in self.locate(keys):
            its = member.state[rows]
            if member.facts.phase == Phase.CANCELLED:
                its[its != TaskState.COMMITTED] = TaskState.ABANDONED
            states[at] = its
        return states

    def first_files(self, keys: Ints) -> Ints:
        """The first file on tape that each task stems from."""
        step, tasks = self._root.step, self._root.tasks
        if step:
            return step.parent.versions.first_files(step.sources.values[step.starts.values[keys]])
        return np.asarray(tasks.inputs[tasks.offsets[keys]])

    def _catch_up(self) -> None:
        root = self._root
        places, rows = self._place.reach(self.count), self._row.reach(self.count)
        for place in range(len(self._origins) + 1, len(root.family)):
            tasks = root.family[place].tasks
            origins = tasks.origins
            if origins is None:  # its list was stored without them
                origins = pc.index_in(tasks.names.column(), root.tasks.names.column()).to_numpy()
            places[origins], rows[origins] = place, np.arange(len(origins))
            self._origins[root.family[place].id] = origins


def claimed(root: "Campaign", keys: Ints, passed: dict[int, ArrayLike] | None = None) -> Any:
    """Which of these outputs some step has yet to read. `passed` says, by step, which of them are
    known to have no file for it.
    """
    wanted = np.zeros(len(keys), np.bool_)
    for reader, step in live_readers(root):
        read, tasks, counts = step.readers_of(keys)
        if reader.facts.growing:
            wanted |= ~read & ~np.asarray((passed or {}).get(reader.id, False))
        wanted[read] |= any_in_runs(reader.versions.states(tasks) < TaskState.ABANDONED, counts)
    return wanted


def consumed(root: "Campaign", keys: Ints) -> NDArray[np.bool_]:
    """Which of these outputs some step, other than a sample, has read and committed."""
    done = np.zeros(len(keys), np.bool_)
    for reader, step in live_readers(root):
        if reader.spec.outputs_of and not reader.spec.outputs_of.sample:
            read, tasks, counts = step.readers_of(keys)
            done[read] |= ~any_in_runs(reader.versions.states(tasks) != TaskState.COMMITTED, counts)
    return done


def live_readers(root: "Campaign") -> list[tuple["Campaign", Step]]:
    return [(c, c.step) for c in root.readers if c.step and c.facts.phase != Phase.CANCELLED]
