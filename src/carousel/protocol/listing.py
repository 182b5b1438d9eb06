"""A storage node lists its staged copies as packed rows, in pages of a bounded size."""

from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.protocol.storage import Copy, StagedPage, StorageHello

ROW = np.dtype([("copy", "<i8"), ("file", "<i4"), ("size", "<i8")])
LISTED_ROW = np.dtype([*ROW.descr, ("edition", "<i8")])  # in a hello and its pages
PAGE_COPIES = 2**15

Rows = NDArray[np.void]
NO_ROWS: Rows = np.zeros(0, ROW)
_HASHED_BITS = 20


def pack(copies: Iterable[Copy]) -> Rows:
    return np.array([(copy.copy, copy.file, copy.size) for copy in copies], ROW)


def pack_listed(copies: Iterable[Copy]) -> Rows:
    return np.array([(it.copy, it.file, it.size, it.edition) for it in copies], LISTED_ROW)


def without_editions(listed: Rows) -> Rows:
    return listed[["copy", "file", "size"]].astype(ROW)


def unpack(rows: Rows) -> list[Copy]:
    return [Copy(*row) for row in rows.tolist()]


def staged_in(hello: StorageHello) -> Rows:
    """Return the copies of a hello that has no more pages to come."""
    return np.frombuffer(hello.staged, LISTED_ROW)


def paged(hello: StorageHello, rows: Rows, page_copies: int = PAGE_COPIES) -> list[StagedPage]:
    """Put the first page of the rows in the hello, and return the pages that must follow it."""
    firsts = range(page_copies, len(rows), page_copies)
    hello.staged, hello.more_pages = rows[:page_copies].tobytes(), len(firsts)
    return [StagedPage(rows[first : first + page_copies].tobytes()) for first in firsts]


def joined(*parts: Rows) -> Rows:
    """Concatenate rows as plain bytes, which NumPy would copy field by field."""
    return np.concatenate([part.view(np.uint8) for part in parts]).view(parts[0].dtype)


def bytes_of(rows: Rows) -> int:
    return int(rows["size"].sum())


def without(rows: Rows, copies: list[int]) -> Rows:
    found = among(rows["copy"], copies)
    return rows.compress(~found) if found.any() else rows


def among(numbers: NDArray[Any], wanted: Iterable[int]) -> NDArray[np.bool_]:
    """Say which of the numbers are wanted. Their last bits rule out most, with no sorting."""
    sought, found = np.fromiter(wanted, np.int64), np.zeros(len(numbers), np.bool_)
    if len(sought) and len(numbers):
        mask = (1 << min(len(numbers).bit_length(), _HASHED_BITS)) - 1
        endings = np.zeros(mask + 1, np.bool_)
        endings[sought & mask] = True
        likely = np.flatnonzero(endings[numbers & mask])
        found[likely] = np.isin(numbers[likely], sought)
    return found
