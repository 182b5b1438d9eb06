"""Inventories and task lists as columns. Building these is slow and pure: do it off the loop."""

import contextlib
from bisect import bisect_right
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

NO_CARTRIDGE = -1
FIELD = "field:"  # before the name of a column whose cells are placeholders
LARGE_ROWS, ROOM_ROWS = 1 << 20, 1 << 27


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


def _whole(column: pa.ChunkedArray) -> pa.Array:
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()


def _numbers(column: pa.ChunkedArray) -> NDArray[Any]:
    numbers: NDArray[Any] = _whole(column).to_numpy(zero_copy_only=False)
    return numbers


def _decoded(texts: pa.Array) -> list[str]:
    """A stored table may have names that are not UTF-8."""
    try:
        return list(texts.to_pylist())
    except UnicodeDecodeError:
        raw = texts.cast(pa.large_binary()).to_pylist()
        return [name.decode(errors="backslashreplace") for name in raw]


class Texts:
    """Names by row, read in place. Arrow's own `take` would first join the chunks into a copy."""

    def __init__(self, column: pa.ChunkedArray | None = None) -> None:
        self._firsts = [0]
        self._chunks: list[pa.Array] = []
        if column is not None:
            self.extend(column)

    def extend(self, column: pa.ChunkedArray) -> None:
        for chunk in filter(len, column.chunks):
            self._chunks.append(chunk)
            self._firsts.append(self._firsts[-1] + len(chunk))

    def column(self) -> pa.ChunkedArray:
        return pa.chunked_array(self._chunks)

    def __getitem__(self, row: int) -> str:
        chunk = bisect_right(self._firsts, row) - 1
        return _decoded(self._chunks[chunk].slice(row - self._firsts[chunk], 1))[0]

    def take(self, rows: list[int]) -> list[str]:
        """Five times quicker than one at a time, since the waits for memory overlap."""
        wanted = np.array(rows, np.int64)
        if len(self._chunks) == 1:
            return _decoded(self._chunks[0].take(wanted))
        names = np.empty(len(rows), object)
        chunks = np.searchsorted(self._firsts, wanted, "right") - 1
        for chunk in np.unique(chunks).tolist():
            its = chunks == chunk
            names[its] = _decoded(self._chunks[chunk].take(wanted[its] - self._firsts[chunk]))
        return list(names)


class Places:
    """Where files are on tape, with cartridges numbered within one batch."""

    def __init__(self, cartridge: pa.ChunkedArray, position: pa.ChunkedArray) -> None:
        encoded = _whole(cartridge).dictionary_encode()
        self.names: list[str] = encoded.dictionary.to_pylist()
        self.cartridge: NDArray[np.int32] = encoded.indices.fill_null(NO_CARTRIDGE).to_numpy()
        self.position: NDArray[np.int64] = _numbers(position.fill_null(0))


class FileBatch:
    """Rows of the inventory: new ones, or with `ids` known ones that have changed."""

    def __init__(self, table: pa.Table) -> None:
        self.names = table["file"]
        known = "dataset" in table.column_names
        self.datasets = table["dataset"] if known else pa.chunked_array([pa.repeat("", len(table))])
        self.ids = _numbers(table["id"]) if "id" in table.column_names else None
        # One batch retires all its files or none.
        self.retired = "retired" in table.column_names and bool(table["retired"][0].as_py())
        # The rows of a correction with another content. The others have only gained a checksum.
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
    """A campaign's tasks. Task `t` reads the files `inputs[offsets[t]:offsets[t + 1]]`."""

    def __init__(self, table: pa.Table) -> None:
        files = _whole(table["files"].cast(pa.large_list(pa.int32())))
        offsets: NDArray[np.int64] = files.offsets.to_numpy()
        self.count = len(table)
        self.names = Texts(table["task"])
        self.columns = {
            name.removeprefix(FIELD): Texts(table[name])
            for name in table.column_names
            if name.startswith(FIELD)
        }
        # For a redo: each task's row in its root.
        self.origins = _numbers(table["origin"]) if "origin" in table.column_names else None
        self.offsets = offsets - offsets[0] if offsets[0] else offsets
        self.inputs: NDArray[np.int32] = files.flatten().to_numpy()
        # Known only after `Files.tally`. The readers of each file are kept until they are claims.
        self.input_bytes: int | None = None
        self.readers: NDArray[np.integer] | None = None

    def tasks_at(self, chosen: NDArray[np.bool_]) -> NDArray[np.int32]:
        """The task of each chosen entry of `inputs`."""
        rows = np.flatnonzero(chosen)
        if len(self.inputs) != self.count:
            rows = np.searchsorted(self.offsets, rows, "right") - 1
        return rows.astype(np.int32)

    def inputs_of(self, tasks: NDArray[Any]) -> NDArray[np.int32]:
        """The inputs of these tasks, one task's after another's."""
        if len(self.inputs) == self.count:
            return self.inputs.take(tasks)
        starts = self.offsets[tasks]
        counts = self.offsets[tasks + 1] - starts
        shift = np.repeat(starts - (np.cumsum(counts) - counts), counts)
        return np.asarray(self.inputs[shift + np.arange(len(shift))])


Bulk = FileBatch | TaskBatch
