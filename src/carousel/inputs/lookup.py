"""Finds names among tens of millions, by their hashes.

Sorting integers takes a fraction of the memory of a hash table of strings. Names with equal hashes
are still compared, so a collision costs time and never gives a wrong answer.
"""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.core.catalog import texts

ABSENT = texts.ABSENT
_BATCH_ROWS = 1 << 18
_THREADS = 4
# The low bits of a sort key hold the row, and the high bits the hash.
_ROW_BITS = np.uint64(31)
_ROW_MASK = np.uint64(2**31 - 1)


class Index:
    def __init__(self, known: pl.Series) -> None:
        self._known, self._keys = known, _sorted_keys(known)

    def rows_of(self, names: pl.Series) -> NDArray[np.int32]:
        """For each name, its first row among the known, or ABSENT."""
        batches = (names.slice(start, _BATCH_ROWS) for start in range(0, len(names), _BATCH_ROWS))
        with ThreadPoolExecutor(_THREADS) as pool:
            found = pool.map(partial(_find, self._known, self._keys), batches)
            return np.concatenate([np.zeros(0, np.int32), *found])


def rows_of(names: pl.Series, known: pl.Series) -> NDArray[np.int32]:
    if not len(names) or not len(known):
        return np.full(len(names), ABSENT, dtype=np.int32)
    return Index(known).rows_of(names)


def _find(known: pl.Series, keys: NDArray[np.uint64], names: pl.Series) -> NDArray[np.int32]:
    rows = np.full(len(names), ABSENT, dtype=np.int32)
    # Searching in order keeps to the processor's cache.
    wanted = _sorted_keys(names)
    places = np.searchsorted(keys, wanted & ~_ROW_MASK)
    while len(wanted):
        inside = places < len(keys)
        wanted, places = wanted[inside], places[inside]
        alike = (keys[places] ^ wanted) <= _ROW_MASK
        wanted, places = wanted[alike], places[alike]
        asked = (wanted & _ROW_MASK).astype(np.uint32)
        offered = (keys[places] & _ROW_MASK).astype(np.uint32)
        same = (names.gather(asked) == known.gather(offered)).to_numpy()
        rows[asked[same]] = offered[same]
        wanted, places = wanted[~same], places[~same] + 1
    return rows


def repeated(names: pl.Series) -> NDArray[np.bool_]:
    """Which rows have a name that another row has too."""
    keys = _sorted_keys(names)
    alike = np.flatnonzero((keys[1:] ^ keys[:-1]) <= _ROW_MASK)
    suspects = np.zeros(len(names), dtype=np.bool_)
    suspects[keys[alike] & _ROW_MASK] = suspects[keys[alike + 1] & _ROW_MASK] = True
    rows = np.flatnonzero(suspects)
    suspects[rows] = names.gather(rows).is_duplicated().to_numpy()
    return suspects


def _sorted_keys(names: pl.Series) -> NDArray[np.uint64]:
    keys: NDArray[np.uint64] = names.hash().to_numpy() << _ROW_BITS
    keys |= np.arange(len(names), dtype=np.uint32)
    keys.sort()
    return keys
