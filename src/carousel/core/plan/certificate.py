"""Whether the tasks can run one by one in a given order, however their files lie on the nodes."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from carousel.core.plan.demand import Ints, sums
from carousel.core.plan.joins import Joins

Split = tuple[int, ...]  # of the cap, into the shares of the nodes


@dataclass(frozen=True, slots=True)
class Certificate:
    need_bytes: NDArray[np.int64]  # at each read: what is pinned, the file, and room lost to gaps
    pinned_bytes: int  # the most that is on disk at any read
    holds: bool

    @property
    def peak_bytes(self) -> int:
        return int(self.need_bytes.max(initial=0))


def fit_by_turn(joins: Joins, turn: Ints, splits: list[Split]) -> tuple[NDArray[np.int64], bool]:
    """The room in which the tasks can run one by one from an empty buffer, at each turn, and
    whether they can from the buffer as it is. No task is counted on to run before its turn, and
    any of its inputs may be the last to come. So taking files or tasks away spoils neither.
    """
    empty, from_disk = _proofs(joins, turn, splits)
    return empty.need_bytes, from_disk.holds


def fits_by_bytes(joins: Joins, turn: Ints, split: Split) -> bool:
    """Whether the proof from the buffer as it is needs no count of files. Only then does it hold
    while some node has more than its share, and the others less.
    """
    return _proofs(joins, turn, [split])[1].peak_bytes <= sum(split)


def _proofs(joins: Joins, turn: Ints, splits: list[Split]) -> tuple[Certificate, Certificate]:
    wanted, largest = joins.wanted, np.empty(len(turn), np.int64)
    largest[turn] = np.maximum.reduceat(joins.size[joins.inputs], joins.starts)
    since, until = joins.earliest(turn)[wanted], joins.latest(turn)[wanted]
    terms = joins.size[wanted], largest, splits, joins.promised_bytes
    from_disk = empty = _fit(since, until, *terms)
    if joins.maybe_on_disk.any():
        since[joins.maybe_on_disk[wanted]] = 0
        from_disk = _fit(since, until, *terms)
    return empty, from_disk


def _fit(
    since: Ints, until: Ints, kept: Ints, size: Ints, splits: list[Split], promised_bytes: int
) -> Certificate:
    """Files of the sizes `kept` stay for their spans. At each point, one of `size` comes last."""
    held_bytes = overlap(since, until, kept, len(size)) + promised_bytes
    holds, need_bytes = True, held_bytes
    for shares in splits:
        needed = held_bytes + gap_bytes(size, shares)
        doubtful = np.flatnonzero(needed > sum(shares))
        if promised_bytes:  # those may be any number of files
            holds &= not len(doubtful)
        elif len(doubtful):
            files = overlap(since, until, np.ones(len(kept), np.int64), len(size))[doubtful]
            holds &= bool((files <= _files_to_block(size[doubtful], int(kept.max()), shares)).all())
        need_bytes = np.maximum(need_bytes, needed + (sum(splits[0]) - sum(shares)))
    return Certificate(need_bytes, int(held_bytes.max(initial=0)), holds)


def gap_bytes(size: Ints, shares: Split) -> NDArray[np.int64]:
    """The most room, beyond its own size, that can be free while a file fits on no node."""
    ordered = np.array(sorted(shares), np.int64)
    if size.max(initial=0) <= ordered[0]:
        return (len(ordered) - 1) * np.maximum(size - 1, 0, dtype=np.int64)
    smaller = np.searchsorted(ordered, size)
    free = np.r_[0, np.cumsum(ordered)][smaller] + (len(ordered) - smaller) * (size - 1)
    gap: NDArray[np.int64] = np.maximum(free + 1 - size, 0)
    return gap


def _files_to_block(size: Ints, largest: int, shares: Split) -> Ints:
    """The fewest files that can leave no node with room for one of `size`."""
    files = np.zeros(len(size), np.int64)
    for share, nodes in zip(*np.unique_counts(np.array(shares, np.int64)), strict=True):
        files += nodes * -(-np.maximum(share - size + 1, 0) // max(largest, 1))
    return files


def overlap(since: Ints, until: Ints, weight: Ints, count: int) -> NDArray[np.int64]:
    """The total weight at each of `count` points, of spans that include both their ends."""
    change = sums(since, weight, count + 1)
    np.subtract.at(change, until + 1, weight)
    return np.cumsum(change[:count])
