"""Columns of names, whose parts may be in memory, on disk, or only numbers."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

ABSENT = -1  # in place of the row of a name that is not there
Rows = Sequence[int] | NDArray[Any]


class Chunk(Protocol):
    """Consecutive names. An Arrow array is one."""

    def __len__(self) -> int: ...

    def take(self, rows: NDArray[Any], /) -> pa.Array: ...


@dataclass(frozen=True, slots=True)
class Numerals:
    """Names that are numbers in decimal, and so take no memory as text."""

    numbers: range | NDArray[Any]

    def __len__(self) -> int:
        return len(self.numbers)

    def take(self, rows: NDArray[Any], /) -> pa.Array:
        numbers = self.numbers
        chosen = rows + numbers.start if isinstance(numbers, range) else numbers[rows]
        return pa.array(chosen).cast(pa.large_string())

    def rows_of(self, names: list[str]) -> NDArray[Any]:
        """Return each name's row, or ABSENT."""
        numbers, wanted = self.numbers, np.array(list(map(_number, names)), np.int64)
        if not isinstance(numbers, range):
            return _rows_of(pa.array(wanted), pa.array(numbers[:]))
        inside = (numbers.start <= wanted) & (wanted < numbers.stop)
        return np.where(inside, wanted - numbers.start, ABSENT)


def _number(name: str) -> int:
    plain = name.isdecimal() and len(name) < 11 and str(int(name)) == name
    return int(name) if plain else ABSENT


def _rows_of(wanted: pa.Array, known: pa.Array) -> NDArray[Any]:
    """The table of hashes is made of the wanted names, which are the fewer."""
    hits = pc.indices_nonzero(pc.is_in(known, wanted))
    found = hits.take(pc.index_in(wanted, known.take(hits))).cast(pa.int64())
    return np.asarray(found.fill_null(ABSENT))


def decoded(texts: pa.Array) -> list[str]:
    """Return the names as strings. A stored table may have some that are not UTF-8."""
    try:
        return list(texts.to_pylist())
    except UnicodeDecodeError:
        raw = texts.cast(pa.large_binary()).to_pylist()
        return [name.decode(errors="backslashreplace") for name in raw]


def by_part(firsts: NDArray[Any], rows: NDArray[Any]) -> Iterator[tuple[int, NDArray[Any] | slice]]:
    """Yield each part that has some of the rows, with their places among `rows`. Part `n` begins at
    row `firsts[n]`.
    """
    if not len(rows):
        return
    low, high = (firsts.searchsorted([rows.min(), rows.max()], "right") - 1).tolist()
    if low == high:
        yield low, slice(None)
        return
    parts = firsts.searchsorted(rows, "right") - 1
    order = parts.argsort(kind="stable")
    starts = [0, *(np.flatnonzero(np.diff(parts[order])) + 1).tolist()]
    for start, end in zip(starts, [*starts[1:], len(rows)], strict=True):
        yield parts.item(order[start]), order[start:end]


class Texts:
    """Names by row, read in place. Arrow's own `take` would first join the chunks into a copy."""

    def __init__(self, chunks: Sequence[Chunk] = ()) -> None:
        self._chunks = [chunk for chunk in chunks if len(chunk)]
        self._firsts = np.cumsum([0, *map(len, self._chunks)])

    def __len__(self) -> int:
        return int(self._firsts[-1])

    def __add__(self, more: "Texts") -> "Texts":
        both = Texts()
        both._chunks = self._chunks + more._chunks
        both._firsts = np.concatenate([self._firsts, more._firsts[1:] + len(self)])
        return both

    def __getitem__(self, row: int) -> str:
        return self.take([row])[0]

    def take(self, rows: Rows) -> list[str]:
        """Five times quicker than one at a time, since the waits for memory overlap."""
        names = np.empty(len(rows), object)
        for places, its in self._taken(rows):
            if isinstance(places, slice):
                return decoded(its)
            names[places] = decoded(its)
        return list(names)

    def array(self, rows: Rows) -> pa.Array:
        """Return the same as `take`, for any number of rows."""
        taken = list(self._taken(rows))
        arrays = [its.cast(pa.large_string()) for _, its in taken]
        if len(arrays) < 2:
            return arrays[0] if arrays else pa.array([], pa.large_string())
        order = np.concatenate([places for places, _ in taken])
        return pa.concat_arrays(arrays).take(order.argsort(kind="stable"))

    def rows_of(self, names: list[str]) -> NDArray[np.int32]:
        """Return each name's row, or ABSENT. It reads through all of them."""
        rows = np.full(len(names), ABSENT, np.int32)
        for first, chunk in zip(self._firsts.tolist(), self._chunks, strict=False):
            if isinstance(chunk, Numerals):
                found = chunk.rows_of(names)
            else:
                known = chunk if isinstance(chunk, pa.Array) else chunk.take(np.arange(len(chunk)))
                found = _rows_of(pa.array(names, pa.large_string()), known)
            rows[found != ABSENT] = first + found[found != ABSENT]
        return rows

    def _taken(self, rows: Rows) -> Iterator[tuple[Any, pa.Array]]:
        wanted = np.asarray(rows, np.int64)
        for part, places in by_part(self._firsts, wanted):
            yield places, self._chunks[part].take(wanted[places] - self._firsts[part])
