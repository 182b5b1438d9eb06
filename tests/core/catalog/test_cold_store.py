"""A column in the cold store behaves like an array, and never gives bytes that the disk has
altered.
"""

import numpy as np
import pytest

from carousel.coordinator import scratch
from carousel.core.catalog import cold_store, columns
from carousel.core.catalog.cold_store import ColdStore, ColdStoreDamaged, PagedOutColumn


@pytest.fixture(autouse=True)
def little_at_a_time(monkeypatch):
    monkeypatch.setattr(cold_store, "CACHED_LINES", 2)
    monkeypatch.setattr(cold_store, "PART_LINES", 2)


@pytest.mark.parametrize("name", columns.LAYOUT)
def test_neighbouring_columns_are_read_and_set_like_arrays(tmp_path, name):
    rng, store, kind = (
        np.random.default_rng(1),
        ColdStore(scratch.Mapping(tmp_path)),
        columns.LAYOUT[name][0],
    )
    pairs = []
    for count in 3, 20_001, 700, 1:
        column = PagedOutColumn(store, store.allot(count * kind.itemsize), count, kind)
        pairs.append((column, np.zeros(count, kind)))
        for _ in range(150):
            column, array = pairs[rng.integers(len(pairs))]
            first, end = sorted(rng.integers(len(array) + 5, size=2).tolist())
            some = rng.permutation(len(array))[: rng.integers(40)]
            choices = slice(first, end), some, some - len(array), rng.random(len(array)) < 0.3, -1
            rows = choices[rng.integers(5)]
            column[rows] = array[rows] = rng.integers(100, size=array[rows].shape)
            rows = choices[rng.integers(5)]
            assert np.array_equal(column[rows], array[rows])
    assert all((column == array).all() for column, array in pairs)
    with pytest.raises(IndexError):
        pairs[0][0][np.array([3])]


def test_a_view_of_a_column_follows_it():
    store = ColdStore(cold_store.Medium())
    column = PagedOutColumn(store, store.allot(5), 5, np.dtype("u1"))
    view, column[3] = column.data, 7
    assert view[3] == 7


@pytest.mark.parametrize("rows", [9_000, slice(None), np.array([5, 9_000])])
def test_a_flipped_bit_is_neither_read_nor_written_over(rows):
    def rotten() -> PagedOutColumn:
        store = ColdStore(cold_store.Medium())
        column = PagedOutColumn(store, store.allot(20_000), 20_000, np.dtype("u1"))
        column[:] = 7
        store._store[9_001] ^= 1
        return column

    with pytest.raises(ColdStoreDamaged):
        rotten()[rows]
    with pytest.raises(ColdStoreDamaged):
        rotten()[rows] |= 1
