"""Inventories and task lists as columns. Building these is slow and pure: do it off the loop."""

import contextlib
from collections.abc import Iterator
from functools import cached_property
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from carousel.core.catalog.texts import ABSENT, Chunk, Numerals, Texts, decoded

NO_CARTRIDGE = -1
FIELD = "field:"  # before the name of a column whose cells are placeholders
OWN = "own_inputs"  # how many of a task's inputs come before its shared files
WAS_SHARED = "was_shared"  # the column that marks a remainder's rows of shared files
DATASET = "dataset"  # the column of a task table's datasets, if they are no placeholders
SEARCHED_INPUTS = 1 << 16  # at a time
SIFTED_IDS = 1 << 10
LARGE_ROWS, ROOM_ROWS = 1 << 20, 1 << 29

_counting = np.zeros(0, np.int32)  # 0, 1, 2 and so on: the offsets of every list of single inputs


def extended(column: NDArray[Any], count: int) -> NDArray[Any]:
    """A view with `count` rows. Spare rows are zero, and take no memory, until they are written.

    So a column gets room for good once it is large, and is not copied when that would take long.
    """
    if len(column) == count:
        return column
    store = column.base
    if not isinstance(store, np.ndarray) or len(store) < count:
        store = _zeros(column, count + count // 4)
        if LARGE_ROWS < count < ROOM_ROWS:
            with contextlib.suppress(MemoryError):  # the machine may count what is never written
                store = _zeros(column, ROOM_ROWS)
        store[: len(column)] = column
    return store[:count]


def _zeros(like: NDArray[Any], count: int) -> NDArray[Any]:
    return np.zeros((count, *like.shape[1:]), like.dtype)


def among(ids: NDArray[Any], rising: NDArray[Any]) -> NDArray[np.bool_]:
    """Say which of the ids are among the rising ones, at a cost that goes by the former."""
    if len(ids):
        rising = rising[rising.searchsorted(ids.min()) : rising.searchsorted(ids.max(), "right")]
    if len(rising) > len(ids):
        return np.asarray(rising.take(rising.searchsorted(ids), mode="clip") == ids)
    if len(rising) < SIFTED_IDS // 256:  # this kind then compares with each, and makes no table
        return np.isin(ids, rising, kind="sort")
    if len(ids) < SIFTED_IDS:
        return np.isin(ids, rising)
    sieve = np.zeros(LARGE_ROWS, np.bool_)  # by their low bits, which is quicker than a search
    sieve[rising & LARGE_ROWS - 1] = True
    found: NDArray[np.bool_] = sieve.take(ids & LARGE_ROWS - 1)
    likely = ids[found]
    found[found] = rising.take(rising.searchsorted(likely), mode="clip") == likely
    return found


def _whole(column: pa.ChunkedArray) -> pa.Array:
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def _numbers(column: pa.ChunkedArray) -> NDArray[Any]:
    numbers: NDArray[Any] = _whole(column).to_numpy(zero_copy_only=False)
    return numbers


def _counted(count: int) -> NDArray[np.int32]:
    global _counting
    numbers = _counting
    if (known := len(numbers)) < count:
        numbers = extended(numbers, count)
        for start in range(known, count, LARGE_ROWS):
            stop = min(start + LARGE_ROWS, count)
            numbers[start:stop] = np.arange(start, stop, dtype=np.int32)
        _counting = numbers
    return numbers[:count]


def _appended(column: NDArray[Any], more: NDArray[Any]) -> NDArray[Any]:
    longer = extended(column, len(column) + len(more))
    if len(more):  # or it is the column itself, which may be read-only
        longer[len(column) :] = more
    return longer


class Ranges:
    """Rows with the same label. Range `n` begins at row `starts[n]`, and has `names[labels[n]]`."""

    def __init__(self, column: pa.ChunkedArray) -> None:
        encoded = _whole(
            (column.fill_null("") if column.null_count else column).dictionary_encode()
        )
        labels = encoded.indices.to_numpy()
        self.count, self.names = len(labels), decoded(encoded.dictionary)
        self.starts = np.flatnonzero(np.r_[self.count > 0, labels[1:] != labels[:-1]])
        self.labels: NDArray[np.int32] = labels[self.starts]

    def numbers(self, rows: NDArray[Any]) -> NDArray[np.int32]:
        """Return the place in `names` of each row's label."""
        return np.asarray(self.labels[self.starts.searchsorted(rows, "right") - 1])

    def array(self, rows: NDArray[Any]) -> pa.Array:
        return pa.array(self.names, pa.large_string()).take(self.numbers(rows))


class Places:
    """Where files are on tape, with cartridges numbered within one batch."""

    def __init__(self, cartridge: pa.ChunkedArray, position: pa.ChunkedArray) -> None:
        encoded = _whole(cartridge.dictionary_encode())
        self.names: list[str] = encoded.dictionary.to_pylist()
        self.cartridge: NDArray[np.int32] = encoded.indices.fill_null(NO_CARTRIDGE).to_numpy()
        self.position: NDArray[np.int64] = _numbers(position.fill_null(0))


class FileBatch:
    """Rows of the inventory: new ones, or with `ids` known ones that have changed.

    With `names`, which a coordinator keeps on disk, the table needs no column `file`.
    """

    def __init__(self, table: pa.Table, names: Chunk | None = None) -> None:
        self.names = Texts(table["file"].chunks if names is None else [names])
        known = "dataset" in table.column_names
        self.datasets = Ranges(
            table["dataset"] if known else pa.chunked_array([pa.repeat("", len(table))])
        )
        self.ids = _numbers(table["id"]) if "id" in table.column_names else None
        # One batch retires all its files or none.
        self.retired = "retired" in table.column_names and bool(table["retired"][0].as_py())
        # The rows of a correction with another content. The others have gained a checksum,
        # or have returned from retirement with theirs.
        self.rewritten: NDArray[np.bool_] | slice = (
            ~_numbers(table["gained"]) if "gained" in table.column_names else slice(None)
        )
        self.size: NDArray[np.int64] = _numbers(table["size"])
        self.adler32: NDArray[np.int64] = _numbers(table["adler32"])
        self.first = Places(table["cartridge"], table["position"])
        self.second = None
        if table["second_cartridge"].null_count < len(table):
            self.second = Places(table["second_cartridge"], table["second_position"])


class TaskBatch:
    """A campaign's tasks. Task `t` reads the files `inputs[offsets[t]:offsets[t + 1]]`.

    The table's column `files` has a list for each task, or its one file. With no column `task`, a
    task is named by its row, or in a redo by its `origin`.
    """

    enclosed = b""  # see EnclosedTasks
    latest: NDArray[Any] | None = None  # if later rows repeat tasks: each declared one's last row

    def __init__(self, table: pa.Table) -> None:
        self.count = len(table)
        self.columns = {
            name.removeprefix(FIELD): Texts(table[name].chunks)
            for name in table.column_names
            if name.startswith(FIELD)
        }
        # By key, if a task table gave them. A cell that is no placeholder may be empty.
        given = [name for name in (FIELD + DATASET, DATASET) if name in table.column_names]
        self.datasets = Ranges(table[given[0]]) if given else None
        # For a redo: each task's row in its root.
        self.origins = _numbers(table["origin"]) if "origin" in table.column_names else None
        # For a step that reads tape: the parent's tasks that each reads.
        self.reads = _whole(table["sources"]) if "sources" in table.column_names else None
        # For a list with shared files, unless each task has one input of its own.
        self.own = _numbers(table[OWN]) if OWN in table.column_names else None
        self.numbered = "task" not in table.column_names
        numerals = Numerals(range(self.count) if self.origins is None else self.origins)
        self.names = Texts([numerals] if self.numbered else table["task"].chunks)
        self.inputs: NDArray[np.int32]
        if pa.types.is_integer(table["files"].type):
            self.inputs = _numbers(table["files"].cast(pa.int32()))
        else:
            files = _whole(table["files"].cast(pa.large_list(pa.int32())))
            offsets = files.offsets.to_numpy()
            self.offsets = offsets - offsets[0] if offsets[0] else offsets
            self.inputs = files.flatten().to_numpy()
        # Known only after `Files.tally`. The readers of each file are kept until they are claims.
        self.input_bytes: int | None = None
        self.readers: NDArray[np.integer] | None = None
        self._longer: tuple[TaskBatch, TaskBatch] | None = None

    @cached_property
    def offsets(self) -> NDArray[Any]:
        """Where each task has one input, they are made only if somebody asks."""
        return _counted(self.count + 1)

    def __getstate__(self) -> dict[str, Any]:
        unsent = {"bounds", "offsets"} if self.single else {"bounds"}
        return {key: vars(self)[key] for key in vars(self).keys() - unsent} | {"_longer": None}

    @property
    def single(self) -> bool:
        """Whether each task has one input."""
        return len(self.inputs) == self.count

    def make_ready(self, grows: bool) -> None:
        """Take now the memory that its first use would wait for: seconds, if the list is long."""
        if self.single:
            _counted(self.count + 1)
        if grows and len(self.inputs) > LARGE_ROWS:
            self.inputs = extended(self.inputs, len(self.inputs) + 1)[:-1]

    def plus(self, piece: "TaskBatch") -> "TaskBatch":
        """Return this list with the piece's tasks after it. Numbered ones are numbered on.

        They are written into spare rows, so a list that was made with another piece is void. Only
        the first call may be slow, and a thread may make it beforehand.
        """
        if not (self._longer and self._longer[0] is piece):
            longer = self.head(self.count)
            longer.count += piece.count
            longer.inputs = _appended(self.inputs, piece.inputs)
            if not longer.single:
                offsets = self.offsets.astype(np.int64, copy=False)
                longer.offsets = _appended(offsets, piece.offsets[1:] + np.int64(len(self.inputs)))
            if self.own is not None:
                own = np.ones(piece.count, np.int16) if piece.own is None else piece.own
                longer.own = _appended(self.own[: self.count], own)
            longer.numbered = self.numbered and piece.numbered
            if longer.numbered:
                longer.names = Texts([Numerals(range(longer.count))])
            elif piece.numbered:
                longer.names += Texts([Numerals(range(self.count, longer.count))])
            else:
                longer.names += piece.names
            self._longer = piece, longer
        return self._longer[1]

    def head(self, count: int) -> "TaskBatch":
        """Return the first so many tasks of an open campaign's list, without copying them."""
        part = TaskBatch.__new__(TaskBatch)
        vars(part).update(self.__getstate__(), count=count, input_bytes=None, readers=None)
        part.inputs = self.inputs[: count if self.single else self.offsets[count]]
        if not self.single:
            part.offsets = self.offsets[: count + 1]
        return part

    def among(self, files: NDArray[Any]) -> "TaskBatch":
        """Return the same tasks, with each input's place among these rising files as its id."""
        same = self.head(self.count)
        same.inputs = files.searchsorted(self.inputs).astype(np.int32)
        return same

    def tail(self, first: int) -> "TaskBatch":
        """Return the tasks from `first` on, under their names here."""
        return TaskBatch(self.table(np.arange(first, self.count)))

    def table(self, tasks: NDArray[Any], names: bool = True) -> pa.Table:
        """Return these tasks with a list of `files` for each, and their `names` as `task`."""
        counts = np.ones(len(tasks), np.int64)
        if not self.single:
            counts = self.offsets[tasks + 1] - self.offsets[tasks]
        files = pa.LargeListArray.from_arrays(np.r_[0, counts.cumsum()], self.inputs_of(tasks))
        return pa.table(({"task": self.names.array(tasks)} if names else {}) | {"files": files})

    def rows_named(self, names: list[str]) -> NDArray[np.int32]:
        """Return the row of the task with each name, or ABSENT."""
        rows = self.names.rows_of(names)
        rows[rows >= self.count] = ABSENT
        return rows

    def rows_in(self, root: "TaskBatch") -> NDArray[Any]:
        """Return the row of each task of a redo in its root. An early list has only their names."""
        if self.origins is not None:
            return self.origins
        return root.rows_named(self.names.take(range(self.count)))

    def same_as(self, other: "TaskBatch") -> bool:
        """Say whether the two have the same tasks, in whichever form each was stored."""
        same = self.count == other.count and self.columns.keys() == other.columns.keys()
        if not (same and np.array_equal(self.inputs, other.inputs)):
            return False
        if not (self.single or np.array_equal(self.offsets, other.offsets)):
            return False
        pairs: list[tuple[Texts | Ranges, Texts | Ranges]]
        pairs = [(cells, other.columns[name]) for name, cells in self.columns.items()]
        if self.datasets and other.datasets:  # an earlier release kept them only as placeholders
            pairs.append((self.datasets, other.datasets))
        pairs += [(self.names, other.names)] * (not (self.numbered and other.numbered))
        starts = range(0, self.count, LARGE_ROWS)
        parts = (np.arange(start, min(start + LARGE_ROWS, self.count)) for start in starts)
        return all(a.array(rows).equals(b.array(rows)) for rows in parts for a, b in pairs)

    @cached_property
    def bounds(self) -> NDArray[Any]:
        """Return the least input of each part that is searched at a time, and the greatest."""
        starts = np.arange(0, len(self.inputs), SEARCHED_INPUTS)
        return np.array([it.reduceat(self.inputs, starts) for it in (np.minimum, np.maximum)])

    def reading(self, files: NDArray[Any]) -> tuple[NDArray[np.int32], NDArray[np.int32]]:
        """Return a task and its file, for each input that is among these rising files."""
        none = np.zeros(0, np.int32)
        tasks, read = zip((none, none), *self.reading_in_parts(files), strict=True)
        return np.concatenate(tasks), np.concatenate(read)

    def reading_in_parts(
        self, files: NDArray[Any]
    ) -> Iterator[tuple[NDArray[np.int32], NDArray[np.int32]]]:
        """Yield the same in parts that fit a processor's cache, and none that is empty. A long list
        is searched only where the files may be.
        """
        starts = [0]
        if len(self.inputs) > SEARCHED_INPUTS:
            least, most = self.bounds
            parts = np.flatnonzero(files.searchsorted(least) < files.searchsorted(most, "right"))
            starts = (parts * SEARCHED_INPUTS).tolist()
        for at in starts:
            inputs = self.inputs[at : at + SEARCHED_INPUTS]
            if len(rows := np.flatnonzero(among(inputs, files))):
                yield self._tasks_of(at + rows), inputs[rows]

    def _tasks_of(self, rows: NDArray[Any]) -> NDArray[np.int32]:
        """The task of each of these rising entries of `inputs`, which lie close together."""
        if self.single:
            return rows.astype(np.int32)
        first, end = self.offsets.searchsorted(rows[[0, -1]], "right") - (1, 0)
        counts = np.diff(offsets := self.offsets[first : end + 1])
        if counts.min() == counts.max():  # as they mostly are, and a search is ten times slower
            return np.asarray(first + (rows - offsets[0]) // counts[0], np.int32)
        return np.asarray(first - 1 + offsets.searchsorted(rows, "right"), np.int32)

    def tasks_at(self, chosen: NDArray[np.bool_]) -> NDArray[np.int32]:
        """The task of each chosen entry of `inputs`."""
        rows = np.flatnonzero(chosen)
        if not self.single:
            rows = np.searchsorted(self.offsets, rows, "right") - 1
        return rows.astype(np.int32)

    def inputs_where(self, chosen: NDArray[np.bool_]) -> NDArray[np.int32]:
        """The inputs of the chosen tasks. It goes by parts, since fresh memory costs the most."""
        if self.single:
            return self.inputs[chosen]
        found, end = np.empty_like(self.inputs), 0
        for first in range(0, self.count, SEARCHED_INPUTS):
            offsets = self.offsets[first : first + SEARCHED_INPUTS + 1]
            part = self.inputs[offsets[0] : offsets[-1]]
            if not (its := chosen[first : first + SEARCHED_INPUTS]).all():
                part = part[np.repeat(its, np.diff(offsets))]
            found[end : (end := end + len(part))] = part
        return found[:end]

    def inputs_of(self, tasks: NDArray[Any]) -> NDArray[np.int32]:
        """The inputs of these tasks, one task's after another's."""
        if self.single:
            return self.inputs.take(tasks)
        starts = self.offsets[tasks]
        counts = self.offsets[tasks + 1] - starts
        shift = np.repeat(starts - (np.cumsum(counts) - counts), counts)
        return np.asarray(self.inputs[shift + np.arange(len(shift))])


class EnclosedTasks(TaskBatch):
    """A short list, whose Arrow file goes into the record that declares it, and is no blob."""

    def __init__(self, file: bytes) -> None:
        super().__init__(pa.ipc.open_file(file).read_all())
        self.enclosed = file


Bulk = FileBatch | TaskBatch
