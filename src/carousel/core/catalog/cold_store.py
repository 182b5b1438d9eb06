"""A growing store of bytes outside the process's own memory, and columns that lie in it.

A coordinator maps a scratch file for it. Nothing there is durable: the log and the checkpoints have
it all. A disk may give back other bytes than it got, so each line is copied and checked before use.
"""

from contextlib import AbstractContextManager, nullcontext
from typing import Any

import numpy as np
from numpy.lib.mixins import NDArrayOperatorsMixin
from numpy.typing import NDArray

from carousel.core.catalog.bulk import extended

LINE_BYTES = 4_096
PART_LINES = 256  # are checked at a time
CACHED_LINES = 512
ALIGNMENT = 8  # so that no number lies across two lines

Bytes = NDArray[np.uint8]

_WEIGHTS = np.random.default_rng(0).integers(2**63, size=LINE_BYTES // 8, dtype=np.uint64) * 2 + 1


class ColdStoreDamaged(Exception):
    """The catalog is of no further use, and has to be read again from the log."""


class Medium:
    """A cold store's medium in plain memory, for a core that runs on a single thread."""

    def enlarge(self, store: Bytes, size_bytes: int) -> Bytes:
        """Return it with the same content, and room for so many bytes. It may raise OSError."""
        return extended(store, size_bytes)

    def new_lock(self) -> AbstractContextManager[Any]:
        return nullcontext()


def _sums(lines: Bytes) -> NDArray[np.uint64]:
    return np.asarray(lines.view(np.uint64).dot(_WEIGHTS))


class ColdStore:
    """Any thread may read it."""

    def __init__(self, medium: Medium) -> None:
        self._enlarge, self._lock = medium.enlarge, medium.new_lock()
        self._store: Bytes = np.zeros(0, np.uint8)
        self._lines: Bytes = self._store.reshape(-1, LINE_BYTES)
        self._sums: NDArray[np.uint64] = np.zeros(0, np.uint64)  # that of a blank line is zero
        self._cache: dict[int, bytearray] = {}  # checked lines, the oldest first
        self._unwritten: set[int] = set()  # of those
        self.size_bytes, self.damaged = 0, False

    def allot(self, size_bytes: int) -> int:
        """Set so many bytes aside, and return where they begin. It may raise OSError."""
        at = self.size_bytes
        end = at + size_bytes + -size_bytes % ALIGNMENT
        if end > len(self._store):
            lines = end // LINE_BYTES + min(len(self._lines) // 4 + 1, 64 * PART_LINES)
            with self._lock:
                self._store = self._enlarge(self._store, lines * LINE_BYTES)
                self._lines = self._store.reshape(-1, LINE_BYTES)
                self._sums = extended(self._sums, lines)
        self.size_bytes = end
        return at

    def read(self, at: int, size_bytes: int) -> bytearray | memoryview:
        """Return a copy of these bytes."""
        first, skipped = divmod(at, LINE_BYTES)
        if (end := skipped + size_bytes) <= LINE_BYTES:
            return self._line(first)[skipped:end] if size_bytes else bytearray()
        if end <= 2 * LINE_BYTES:
            return self._line(first)[skipped:] + self._line(first + 1)[: end - LINE_BYTES]
        lines = np.arange(first, first - (-end // LINE_BYTES))
        found = np.empty((len(lines), LINE_BYTES), np.uint8)
        for n in range(0, len(lines), PART_LINES):
            found[n : n + PART_LINES] = self.lines(lines[n : n + PART_LINES])
        return found.reshape(-1)[skipped:end].data

    def write(self, at: int, data: bytes | bytearray | memoryview) -> None:
        rest = memoryview(data)
        with self._lock:
            while rest:
                first, skipped = divmod(at, LINE_BYTES)
                if not skipped and (whole := len(rest) // LINE_BYTES):
                    part = rest[: whole * LINE_BYTES]
                    self._flush(range(first, first + whole))
                    self._put(slice(first, first + whole), part)
                else:
                    part = rest[: LINE_BYTES - skipped]
                    self._cached(first)[skipped : skipped + len(part)] = part
                    self._unwritten.add(first)
                at, rest = at + len(part), rest[len(part) :]

    def lines(self, numbers: NDArray[Any]) -> Bytes:
        """Return a copy of these lines."""
        with self._lock:
            self._flush(self._unwritten.copy())
            return self._checked(numbers)

    def set_lines(self, numbers: NDArray[Any], lines: Bytes) -> None:
        with self._lock:
            self._flush(numbers.tolist())
            self._put(numbers, lines.data)

    def _line(self, number: int) -> bytearray:
        with self._lock:
            return self._cached(number)

    def _cached(self, number: int) -> bytearray:
        if number not in self._cache:
            if len(self._cache) >= CACHED_LINES:
                self._flush(list(self._cache)[: (CACHED_LINES + 1) // 2])
            self._cache[number] = bytearray(self._checked([number]).data)
        return self._cache[number]

    def _flush(self, numbers: Any) -> None:
        """Take these lines out of the cache."""
        for number in numbers:
            if (line := self._cache.pop(number, None)) and number in self._unwritten:
                self._unwritten.remove(number)
                self._put(slice(number, number + 1), line)

    def _put(self, numbers: slice | NDArray[Any], data: bytearray | memoryview) -> None:
        lines = np.frombuffer(data, np.uint8).reshape(-1, LINE_BYTES)
        self._lines[numbers], self._sums[numbers] = lines, _sums(lines)

    def _checked(self, numbers: Any) -> Bytes:
        lines: Bytes = self._lines.take(numbers, axis=0)
        if _sums(lines).tobytes() != self._sums.take(numbers).tobytes():
            self.damaged = True
        self.require_sound()
        return lines

    def require_sound(self) -> None:
        if self.damaged:
            raise ColdStoreDamaged("the disk has altered the scratch file of the ended campaigns")


class PagedOutColumn(NDArrayOperatorsMixin):
    """It stands in for an array. Indexing copies only the rows that are asked for, or sets them.
    Any other use reads the whole.
    """

    __slots__ = "_at", "_cold_store", "_count", "_kind"

    def __init__(self, cold_store: ColdStore, at: int, count: int, kind: np.dtype[Any]) -> None:
        """`kind` is that of a row, which may be a pair."""
        self._cold_store, self._at, self._count, self._kind = cold_store, at, count, kind

    def __len__(self) -> int:
        return self._count

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self[:], dtype)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, /, *inputs: Any, **more: Any) -> Any:
        arrays = (it[:] if isinstance(it, PagedOutColumn) else it for it in inputs)
        return getattr(ufunc, method)(*arrays, **more)

    def __getattr__(self, name: str) -> Any:
        if name.startswith("_"):
            raise AttributeError(name)
        return getattr(self[:], name)

    def __iter__(self) -> Any:
        return iter(self[:])

    def __reduce__(self) -> Any:
        return np.asarray, (self[:],)

    def __getitem__(self, rows: Any) -> Any:
        size = self._kind.itemsize
        if type(rows) is slice and rows.step is None:
            first, end, _ = rows.indices(self._count)
            count = max(end - first, 0)
            data = self._cold_store.read(self._at + first * size, count * size)
            return np.ndarray(count, self._kind, data)
        if isinstance(rows, int | np.integer):
            row = range(self._count)[rows]
            return self[row : row + 1][0]
        if isinstance(rows, tuple):
            return self[rows[0]][(..., *rows[1:])]
        rows = self._numbers(rows)
        if self._count * size <= LINE_BYTES:
            return self[:][rows]
        found = np.empty(rows.size, self._kind)
        for places, numbers, inside in self._by_lines(rows.reshape(-1)):
            found[places] = self._rows_of(self._cold_store.lines(numbers))[inside]
        return found.reshape(rows.shape + self._kind.shape)

    take = __getitem__

    @property
    def data(self) -> "PagedOutItems":
        return PagedOutItems(self)

    def item(self, row: int) -> Any:
        return self[row].item()

    def __setitem__(self, rows: Any, values: Any) -> None:
        """Only one thread may write."""
        if isinstance(rows, int | np.integer):
            rows = slice(row := range(self._count)[rows], row + 1)
        if isinstance(rows, slice):
            its = range(self._count)[rows]
            (new := np.empty(len(its), self._kind))[:] = values
            self._cold_store.write(self._at + its.start * self._kind.itemsize, new.tobytes())
            return
        (new := np.empty(len(rows := self._numbers(rows)), self._kind))[:] = values
        for places, numbers, inside in self._by_lines(rows):
            self._rows_of(lines := self._cold_store.lines(numbers))[inside] = new[places]
            self._cold_store.set_lines(numbers, lines)

    def _numbers(self, chosen: Any) -> NDArray[np.int64]:
        rows = np.arange(*chosen.indices(self._count)) if type(chosen) is slice else chosen
        rows = np.asarray(rows)
        rows = np.flatnonzero(rows) if rows.dtype == np.bool_ else rows.astype(np.int64)
        if rows.size and not -self._count <= rows.min() <= rows.max() < self._count:
            raise IndexError(f"a row is outside the column's {self._count}")
        return np.where(rows < 0, rows + self._count, rows)

    def _rows_of(self, lines: Bytes) -> NDArray[Any]:
        return np.ndarray(lines.size // self._kind.itemsize, self._kind, lines.data)

    def _by_lines(self, rows: NDArray[np.int64]) -> Any:
        """Yield by parts: places among `rows`, their lines, and their rows among those lines'."""
        order, size = rows.argsort(kind="stable"), self._kind.itemsize
        line, inside = np.divmod(rows[order] + self._at // size, LINE_BYTES // size)
        starts = np.append(np.flatnonzero(np.diff(line, prepend=-1)), len(rows))
        for n in range(0, len(starts) - 1, PART_LINES):
            cuts = starts[n : n + PART_LINES + 1]
            before = np.repeat(np.arange(len(cuts) - 1) * (LINE_BYTES // size), np.diff(cuts))
            yield order[cuts[0] : cuts[-1]], line[cuts[:-1]], before + inside[cuts[0] : cuts[-1]]


class PagedOutItems:
    """It stands in for a column's memory view, and so gives plain numbers."""

    __slots__ = ("_column",)

    def __init__(self, column: Any) -> None:
        self._column = column

    def __len__(self) -> int:
        return len(self._column)

    def __getitem__(self, rows: int | slice) -> Any:
        return self._column[rows].tolist()

    def __setitem__(self, row: int, value: int) -> None:
        self._column[row] = value
