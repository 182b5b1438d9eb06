"""A node's staged copies in columns, at 34 bytes each, and how they are read from its folder.

A copy's file is named `COPY-FILE-SIZE-ADLER32-EDITION.STATE`, so the names alone say what is
there. Releases up to 0.5.0 wrote no edition.
"""

import os
import re
from collections.abc import Iterable
from itertools import islice
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from carousel.protocol import editions
from carousel.protocol.listing import LISTED_ROW, Rows

# `part`: arriving. `new`: checked, but power loss may tear it. `ok`: checked and fsynced.
# `leaving`: deleted, unless the leader fails to confirm that. A start checks all but `ok` alike.
SUFFIXES = ("part", "new", "ok", "leaving")
PART, NEW, OK, LEAVING = range(len(SUFFIXES))
# `unchecked`: it is from before the node's start, and only its name has been read since.
RECORD = np.dtype([*LISTED_ROW.descr, ("adler32", "<u4"), ("suffix", "u1"), ("unchecked", "?")])
NAMES_AT_ONCE = 2**14

Records = NDArray[np.void]
Record = tuple[int, int, int, int, int, int, bool]

_NUMBER = "(?:[1-9][0-9]{0,18}|0)"
_NAME = re.compile(rf"{_NUMBER}(?:-{_NUMBER}){{3,4}}\.(?:{'|'.join(SUFFIXES)})")
_NAMED = "copy", "file", "size", "adler32", "edition"


class CopyTable:
    """The copies to which nothing is happening, in order of their numbers."""

    def __init__(self) -> None:
        self._use(np.zeros(0, RECORD))

    def records(self) -> Records:
        return self._records if self._here.all() else self._records.compress(self._here)

    def after(self, copy: int, most: int) -> Records:
        """Return up to so many of the copies with higher numbers."""
        first = self._numbers.searchsorted(copy, "right")
        return self._records.take(first + np.flatnonzero(self._here[first:])[:most])

    def add(self, records: Records) -> None:
        """Add copies that it does not have. This takes 20 ms for each million that it has."""
        old, new = self.records(), records.take(np.argsort(records["copy"]))
        places = np.searchsorted(old["copy"], new["copy"])
        opaque = f"V{RECORD.itemsize}"  # or NumPy would copy them field by field
        self._use(np.insert(old.view(opaque), places, new.view(opaque)).view(RECORD))

    def take(self, copy: int) -> Record | None:
        """Remove a copy, and return it."""
        place = self._numbers.searchsorted(copy)
        if place == len(self._numbers) or self._numbers[place] != copy or not self._here[place]:
            return None
        self._here[place] = False
        record: Record = self._records[place].item()
        return record

    def _use(self, records: Records) -> None:
        self._records, self._numbers = records, records["copy"].copy()
        self._here = np.ones(len(records), np.bool_)


def as_rows(records: Records) -> Rows:
    rows = np.empty(len(records), LISTED_ROW)
    for field in LISTED_ROW.names or ():
        rows[field] = records[field]
    return rows


def name_of(record: Record) -> str:
    return f"{stem_of(*record[:5])}.{SUFFIXES[record[5]]}"


def stem_of(copy: int, file: int, size: int, edition: int, adler32: int) -> str:
    stem = f"{copy}-{file}-{size}-{adler32}"
    return f"{stem}-{edition}" if edition >= 0 else stem


def numbers_in(names: Iterable[str]) -> list[int]:
    """Return the numbers of the copies among these names."""
    numbers = (int(name.partition("-")[0]) for name in filter(_NAME.fullmatch, names))
    return [number for number in numbers if number < 2**63]


def read_names(folder: Path) -> tuple[Records, list[str]]:
    """Return the folder's copies in order of their numbers, and the names of its other entries."""
    parts, others = [np.zeros(0, np.uint8)], list[str]()
    with os.scandir(folder) as items:
        while names := [item.name for item in islice(items, NAMES_AT_ONCE)]:
            if len(ours := list(filter(_NAME.fullmatch, names))) < len(names):
                others += set(names).difference(ours)
            for fields in (_NAMED, _NAMED[:-1]):
                alike = [name for name in ours if name.count("-") == len(fields) - 1]
                records, fit = _parse(alike, fields)
                others += [alike[place] for place in np.flatnonzero(~fit)]
                parts.append(records.compress(fit).view(np.uint8))
    records = np.concatenate(parts).view(RECORD)
    return records.take(np.argsort(records["copy"])), others


def _parse(names: list[str], fields: tuple[str, ...]) -> tuple[Records, NDArray[np.bool_]]:
    """Return a record for each name, and whether its numbers fit their fields."""
    text = "-".join(names)
    for code, suffix in enumerate(SUFFIXES):
        text = text.replace(f".{suffix}", f"-{code}")
    numbers = np.fromstring(text.replace("-", " "), np.uint64, sep=" ")
    columns = numbers.reshape(-1, len(fields) + 1).T
    records, fit = np.zeros(len(names), RECORD), np.ones(len(names), np.bool_)
    records["edition"] = editions.UNKNOWN
    for field, column in zip((*fields, "suffix"), columns, strict=True):
        records[field] = column
        fit &= column <= np.iinfo(RECORD[field]).max
    records["unchecked"] = True
    return records, fit
