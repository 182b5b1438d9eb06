"""Reads rows straight from the pages of a database that SQLite cannot find its way through.

SQLite refuses a whole file for a damaged header, and loses every row below a damaged inner page.
The leaves need neither. Their format is in https://www.sqlite.org/fileformat2.html.
"""

import contextlib
import os
import struct
from collections.abc import Callable, Iterator
from io import FileIO
from typing import Any

from carousel.storage.output_index import PAGE_BYTES, Layout
from carousel.storage.wal import FRAME_HEADER, HEADER

TABLE_LEAF, LEAF_HEADER_BYTES = b"\x0d", 8
LINK_BYTES = 4  # the number of the page on which a row goes on
MOST_IN_LEAF, LEAST_IN_LEAF = PAGE_BYTES - 35, (PAGE_BYTES - 12) * 32 // 255 - 23
MAX_ROW_BYTES = 1 << 20
_CONSTANTS = {0: None, 8: 0, 9: 1}  # these two are by a column's serial type
_INTEGER_BYTES = {1: 1, 2: 2, 3: 3, 4: 4, 5: 6, 6: 8}
_FIRST_BLOB = 12


class Pages(contextlib.ExitStack):
    """The latest of each page, from the database or its log. They are numbered from 1."""

    def open(self, layout: Layout) -> None:
        self._database = self.enter_context(FileIO(layout.database))
        self._logged: dict[int, tuple[FileIO, int]] = {}
        with contextlib.suppress(FileNotFoundError, struct.error):
            self._read_log(self.enter_context(FileIO(layout.wal)))
        self.count = max([-(-layout.database.stat().st_size // PAGE_BYTES), *self._logged])

    def _read_log(self, wal: FileIO) -> None:
        """Raises struct.error at its end."""
        salt, uncommitted = HEADER.unpack(wal.read(HEADER.size))[1], {}
        while True:
            number, commits, its_salt, *_ = FRAME_HEADER.unpack(wal.read(FRAME_HEADER.size))
            if its_salt == salt:
                uncommitted[number] = wal, wal.tell()
                if commits:  # and says how many pages there are then
                    self._logged |= {n: at for n, at in uncommitted.items() if n <= commits}
                    uncommitted.clear()
            wal.seek(PAGE_BYTES, os.SEEK_CUR)

    def read(self, number: int) -> bytes:
        file, at = self._logged.get(number) or (self._database, (number - 1) * PAGE_BYTES)
        return os.pread(file.fileno(), PAGE_BYTES, at)

    def rows(self, number: int, wanted: Callable[[int], bool]) -> list[tuple[Any, ...]]:
        """Return the rows of any table that this page has, if their ids are wanted."""
        page, rows = self.read(number), []
        count = int.from_bytes(page[3:5]) if page.startswith(TABLE_LEAF) else 0
        for place in range(LEAF_HEADER_BYTES, len(page), 2)[:count]:
            with contextlib.suppress(IndexError):  # the cell is damaged
                size, at = _varint(page, int.from_bytes(page[place : place + 2]))
                rowid, at = _varint(page, at)
                if size < MAX_ROW_BYTES and wanted(rowid):
                    rows.append((rowid, *list(_columns(self._record(page, at, size)))[1:]))
        return rows

    def _record(self, page: bytes, at: int, size: int) -> bytes:
        here = LEAST_IN_LEAF + (size - LEAST_IN_LEAF) % (PAGE_BYTES - LINK_BYTES)
        end = at + next(part for part in (size, here, LEAST_IN_LEAF) if part <= MOST_IN_LEAF)
        record, link = bytearray(page[at:end]), page[end : end + LINK_BYTES]
        for _ in range(len(record), size, PAGE_BYTES - LINK_BYTES):
            more = self.read(int.from_bytes(link)) if any(link) else b""
            record += more[LINK_BYTES:]
            link = more[:LINK_BYTES]
        return bytes(record[:size])


def _varint(data: bytes, at: int) -> tuple[int, int]:
    """Return the number that begins there, and where it ends."""
    value = 0
    for place in range(at, at + 8):
        value = value << 7 | data[place] & 0x7F
        if not data[place] & 0x80:
            return value, place + 1
    return value << 8 | data[at + 8], at + 9


def _columns(record: bytes) -> Iterator[int | bytes | None]:
    header_bytes, at = _varint(record, 0)
    start = header_bytes
    while at < header_bytes:
        kind, at = _varint(record, at)
        size = _INTEGER_BYTES.get(kind, max(kind - _FIRST_BLOB, 0) // 2)
        value, start = record[start : start + size], start + size
        if kind in _INTEGER_BYTES:
            yield int.from_bytes(value, signed=True)
        else:
            yield _CONSTANTS.get(kind, value)
