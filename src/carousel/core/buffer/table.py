"""The staged copies that count, in columns: 32 bytes for each, and no object.

Each node has a table of its own, so that its loss or return costs what it holds.
"""

import math
import struct
from collections.abc import Sequence
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.bulk import extended
from carousel.core.plan.demand import Flags, Ints
from carousel.locality import prefetch
from carousel.protocol.listing import ROW, Rows

# A row of a listing; when the copy was ordered or found; and how much later it was staged.
ENTRY = np.dtype([("row", ROW), ("since", "<f8"), ("read_s", "<f4")])
VACANT = -1  # in place of the file of a copy that has left
UNKNOWN_S = math.nan  # the read of a copy that was found whole
LEAST_ENTRIES = 64

_ENTRY, _FILE = struct.Struct("<qiqdf"), struct.Struct("<i")
_ENTRY_BYTES, _FILE_AT = _ENTRY.size, 8


class Entrant(Protocol):
    id: int
    file: int
    size: int
    since: float


class Index:
    """Says for each file which table has it, and where."""

    def __init__(self) -> None:
        self.holder: NDArray[np.uint16] = np.zeros(0, np.uint16)  # its node's id plus 1, or else 0
        self.place: NDArray[np.int32] = np.zeros(0, np.int32)
        self._address: NDArray[np.uintp] = np.zeros(0, np.uintp)  # of each holder's entries
        self.grow(0)

    def grow(self, files: int) -> None:
        self.holder, self.place = extended(self.holder, files), extended(self.place, files)
        self.holder_at, self.place_at = self.holder.data, self.place.data

    def note_entries(self, holder: int, entries: NDArray[np.void]) -> None:
        self._address = extended(self._address, max(len(self._address), holder + 1))
        self._address[holder] = entries.ctypes.data

    def prefetch(self, files: list[int]) -> None:
        prefetch.scattered(files, self.holder_at, self.place_at, self._address, _ENTRY_BYTES)


class Table:
    """One node's staged copies, in the order in which they came. It has a file at most once."""

    __slots__ = ("_data", "_end", "_entries", "_first", "_holder", "_index", "count")

    def __init__(self, node: int, index: Index) -> None:
        self._holder, self._index = node + 1, index
        self.count = self._end = 0
        self._use(np.zeros(LEAST_ENTRIES, ENTRY), 0)

    def add(self, copies: Sequence[Entrant], staged_at: float) -> None:
        """`staged_at` is UNKNOWN_S if they were found whole."""
        if self._end + len(copies) > len(self._entries):
            self._make_room(len(copies))
        holder_at, place_at, holder = self._index.holder_at, self._index.place_at, self._holder
        pack, data = _ENTRY.pack_into, self._data
        for place, copy in enumerate(copies, self._end):
            file, since = copy.file, copy.since
            pack(data, place * _ENTRY_BYTES, copy.id, file, copy.size, since, staged_at - since)
            holder_at[file], place_at[file] = holder, place
        self._end += len(copies)
        self.count += len(copies)

    def get(self, file: int) -> tuple[int, int, int, float, float]:
        """Return the fields of ENTRY for a file that is in this table."""
        return _ENTRY.unpack_from(self._data, self._index.place_at[file] * _ENTRY_BYTES)

    def pop(self, file: int) -> tuple[int, int, int, float, float]:
        """Remove a file, and return what `get` would have."""
        index, data = self._index, self._data
        entry = _ENTRY.unpack_from(data, at := index.place_at[file] * _ENTRY_BYTES)
        _FILE.pack_into(data, at + _FILE_AT, VACANT)
        index.holder_at[file] = 0
        self.count -= 1
        return entry

    def add_all(self, rows: Rows, since: float) -> None:
        if self._end + len(rows) > len(self._entries):
            self._make_room(len(rows))
        first, end, files = self._end, self._end + len(rows), rows["file"].astype(np.intp)
        entries = self._entries[first:end]
        entries["row"], entries["since"], entries["read_s"] = rows, since, UNKNOWN_S
        self._index.holder[files], self._index.place[files] = self._holder, np.arange(first, end)
        self._end, self.count = end, self.count + len(rows)

    def remove_all(self, files: Ints) -> None:
        if len(files) == self.count:
            self._use(np.zeros(LEAST_ENTRIES, ENTRY), 0)
        else:
            self._entries["row"]["file"][self._index.place[files]] = VACANT
            self.count -= len(files)
        self._index.holder[files] = 0

    def has(self, rows: Rows) -> Flags:
        """Say which of these copies are in this table."""
        if not self.count:
            return np.zeros(len(rows), np.bool_)
        index, files = self._index, rows["file"]
        numbers = self._entries["row"]["copy"].take(
            index.place.take(files, mode="clip"), mode="clip"
        )
        here = index.holder.take(files, mode="clip") == self._holder
        return np.asarray(here & (numbers == rows["copy"]))

    def files(self) -> Ints:
        return self.column("file")

    def column(self, name: str) -> Ints:
        """Return one field of `rows`."""
        rows = self._entries["row"][self._first : self._end]
        values: Ints = rows[name].copy()
        return values if len(rows) == self.count else values[rows["file"] != VACANT]

    def rows(self) -> Rows:
        rows = self._entries["row"][self._first : self._end]
        return rows.compress(rows["file"] != VACANT)

    def oldest_file(self) -> int | None:
        files = self._entries["row"]["file"]
        while self.count and files[self._first] == VACANT:
            here = files[self._first : min(self._first + 2**16, self._end)] != VACANT
            self._first += int(here.argmax()) if here.any() else len(here)
        return files.item(self._first) if self.count else None

    def _make_room(self, more: int) -> None:
        """Move to a new array, with no vacant entries. Its spare half takes no memory yet."""
        old, entries = self._entries[: self._end], np.zeros(2 * (self.count + more), ENTRY)
        if self.count == len(old):
            entries[: self.count].view(np.uint8)[:] = old.view(np.uint8)
        else:
            old.take(np.flatnonzero(old["row"]["file"] != VACANT), 0, entries[: self.count], "clip")
            self._index.place[entries["row"]["file"][: self.count]] = np.arange(self.count)
        self._use(entries, self.count)

    def _use(self, entries: NDArray[np.void], count: int) -> None:
        self._entries, self._data = entries, entries.view(np.uint8).data
        self._index.note_entries(self._holder, entries)
        self._first = 0  # every earlier entry is vacant
        self._end = self.count = count
