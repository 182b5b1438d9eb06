import numpy as np
from numpy.lib import _arraysetops_impl

from carousel.coordinator.memory import dense_ranges, sort_for_sets

MIB = 2**20


def mapping(start_mib, size_mib, resident_mib, huge_mib, rest="rw-p 00000000 00:00 0 "):
    return (
        f"{start_mib * MIB:x}-{(start_mib + size_mib) * MIB:x} {rest}\n"
        f"Size: {size_mib * 1024} kB\nRss: {resident_mib * 1024} kB\nPss: 0 kB\n"
        f"AnonHugePages: {huge_mib * 1024} kB\nVmFlags: rd wr\n"
    )


def test_sets_are_made_by_sorting_and_not_by_a_hash_table(monkeypatch):
    hashed, real = [], _arraysetops_impl._unique_hash
    monkeypatch.setattr(
        _arraysetops_impl, "_unique_hash", lambda *a, **k: hashed.append(1) or real(*a, **k)
    )
    ids = np.array([2**40, 3, 3, 1] * 50)
    assert np.unique(ids).tolist() == [1, 3, 2**40] and hashed.pop()
    sort_for_sets()
    assert np.unique(ids).tolist() == np.union1d(ids, ids).tolist() == [1, 3, 2**40]
    assert np.isin(ids, ids).all() and not hashed


def test_only_dense_anonymous_memory_in_small_pages_is_collapsed():
    smaps = (
        mapping(1, 64, 64, 0, "rw-p 00000000 fe:00 12   /data/blob")
        + mapping(100, 64, 60, 0)
        + mapping(200, 64, 10, 0)  # sparse
        + mapping(300, 64, 64, 62)  # done already
        + mapping(400, 32, 32, 0, "rw-p 00000000 00:00 0    [heap]")
    )
    assert dense_ranges(smaps.encode()) == [(100 * MIB, 64 * MIB), (400 * MIB, 32 * MIB)]
