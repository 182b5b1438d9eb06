"""The index from a text to files: sorted keys, each a text's CRC-32 and then a file's id.

A key only names a candidate, which the caller compares. So a collision costs time, and a key that
a later change has outdated does no harm.
"""

import secrets
import weakref
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from hashlib import sha256
from itertools import repeat
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import polars as pl
from numpy.typing import NDArray
from zlib_ng.zlib_ng import crc32

from carousel.core.plan.demand import distinct, spans
from carousel.inputs.archive.sheets import LINE_WORDS, Derived, Draft, Sheet, Words

# What a text is to the files. It seeds the CRC, so one index holds several kinds.
NAME, LAST_PART, FOLDER, DATASET, CARTRIDGE = range(5)
THREADS = 4
MANY_TEXTS = 10_000  # are worth the threads
_SLICE_ROWS = 2**14  # hashed with the interpreter lock held
_SHIFT, _ID_MASK = np.uint64(32), np.uint64(2**32 - 1)


def hashes(texts: pl.Series, kind: int) -> Words:
    """Return the least key that each text can have."""
    found, data = np.empty(len(texts), np.uint64), texts.cast(pl.Binary)
    for start in range(0, len(texts), _SLICE_ROWS):
        part = data.slice(start, _SLICE_ROWS).to_list()
        found[start : start + len(part)] = np.fromiter(map(crc32, part, repeat(kind)), np.uint32)
    return found << _SHIFT


class Stored(msgspec.Struct):
    """Where in a sheet some sorted keys are."""

    line: int
    count: int
    fences: bytes  # the first key of each line


class Keyed(msgspec.Struct):
    """What the footer of a sheet with keys says."""

    keys: list[Stored]


def store(draft: Draft, keys: Words) -> Stored:
    """Sort the keys in place, and add them."""
    keys.sort()
    return Stored(draft.add_lines(keys), len(keys), keys[::LINE_WORDS].tobytes())


@dataclass(frozen=True, slots=True)
class Run:
    """Sorted keys in one sheet."""

    sheet: Derived[Any]
    number: int  # among the sheet's `keys`
    count: int
    first_id: int = 0  # to be added to each key
    leaves: tuple["Run", ...] = ()  # if it was merged: the runs of the inventory's parts

    def keys(self) -> Words:
        def read(sheet: Sheet[Keyed]) -> Words:
            stored = sheet.meta.keys[self.number]
            lines = stored.line + np.arange(-(-stored.count // LINE_WORDS))
            return sheet.lines(lines).ravel()[: stored.count]

        keys = self.sheet.use(read)
        keys += np.uint64(self.first_id)
        return keys

    def find(self, least: Words, most: Words) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return the keys in these rising ranges, as the range's number and the id."""

        def read(sheet: Sheet[Keyed]) -> Words:
            stored = sheet.meta.keys[self.number]
            fences = np.frombuffer(stored.fences, np.uint64)[1:]
            lines, last = fences.searchsorted(least), fences.searchsorted(most, "right")
            if (lines != last).any():
                lines = spans(lines, last - lines + 1)
            return sheet.lines(distinct(lines) + stored.line).ravel()

        keys = self.sheet.use(read)
        starts = keys.searchsorted(least)
        counts = keys.searchsorted(most, "right") - starts
        asked = np.flatnonzero(counts)
        if not len(asked):
            return asked, asked
        ids = (keys[spans(starts[asked], counts[asked])] & _ID_MASK).astype(np.int64)
        return asked.repeat(counts[asked]), ids + self.first_id


def find(runs: Sequence[Run], texts: pl.Series, kind: int) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return the candidates for these texts, as pairs of a text's row and a file's id."""
    if not (runs and len(texts)):
        return np.zeros(0, np.int64), np.zeros(0, np.int64)
    least = hashes(texts, kind)
    order = least.argsort()
    least = least[order]
    search = partial(Run.find, least=least, most=least | np.uint64(2**31 - 1))
    if len(texts) < MANY_TEXTS:
        found = list(map(search, runs))
    else:
        with ThreadPoolExecutor(THREADS) as pool:
            found = list(pool.map(search, runs))
    asked, ids = map(np.concatenate, zip(*found, strict=True))
    return order[asked], ids


def merged(runs: Sequence[Run], most_keys: int, folder: Path | None) -> tuple[Run, ...]:
    """Merge neighbours of like size, up to `most_keys`, so that small additions leave few runs.

    A run that is full is never merged again, and its file is kept for the next start. Any other's
    is removed when the run is no longer used.
    """
    groups: list[tuple[int, list[Run]]] = []
    full: list[tuple[int, list[Run]]] = []
    for run in filter(lambda run: run.count, runs):
        count, members = run.count, [run]
        while groups and groups[-1][0] <= 2 * count <= most_keys:
            earlier, its = groups.pop()
            count, members = count + earlier, its + members
        (full if 2 * count > most_keys else groups).append((count, members))
    with ThreadPoolExecutor(THREADS) as pool:
        merge = partial(_merge, most_keys=most_keys, folder=folder)
        return tuple(pool.map(merge, [members for _, members in full + groups]))


def _merge(members: list[Run], most_keys: int, folder: Path | None) -> Run:
    if len(members) == 1:
        return members[0]
    leaves = tuple(leaf for run in members for leaf in run.leaves or (run,))
    count = sum(leaf.count for leaf in leaves)
    lasting = _lasting_path(leaves) if 2 * count > most_keys else None
    path = lasting or (folder and folder / f"merged-{secrets.token_hex(8)}")
    sheet = Derived(path, Keyed, partial(_merged_sheet, leaves))
    if path and not lasting:
        weakref.finalize(sheet, _remove, path)
    sheet.use(Sheet.read_through)
    return Run(sheet, 0, count, leaves=leaves)


def _lasting_path(leaves: tuple[Run, ...]) -> Path | None:
    """Name a merged run after its last leaf's sheet, and a hash of all that it is made from."""
    paths = [leaf.sheet.path for leaf in leaves if leaf.sheet.path]
    if len(paths) < len(leaves):
        return None
    parts = [(path.name, it.number, it.first_id) for path, it in zip(paths, leaves, strict=True)]
    return paths[-1].with_stem(f"{paths[-1].stem}+{sha256(repr(parts).encode()).hexdigest()}")


def _remove(path: Path) -> None:
    if path.exists():
        path.unlink()


def _merged_sheet(leaves: tuple[Run, ...]) -> list[Any]:
    draft = Draft()
    return draft.pieces(Keyed([store(draft, np.concatenate([run.keys() for run in leaves]))]))
