"""What the planner is asked: a still picture of the campaigns, the tapes and the buffer."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.files import Entries
from carousel.core.plan.repeats import repeated

Ints = NDArray[np.signedinteger[Any]]
Flags = NDArray[np.bool_]
Floats = NDArray[np.float64]
Masks = NDArray[np.uint8]  # sets of campaigns: a row a set, a bit a campaign


@dataclass(frozen=True, slots=True)
class Want:
    """One campaign's part of the demand."""

    campaign: int
    tasks: TaskBatch
    open: Flags  # by task: it is to be planned for
    priority: int = 0
    held: Flags | None = None  # of the open tasks, those that wait for their owner

    @property
    def joined(self) -> bool:
        return len(self.tasks.inputs) > self.tasks.count

    def open_among(self, count: int) -> Flags:
        """Return `open` for so many tasks. The campaign's list may be shorter, or longer by now."""
        return np.pad(self.open[:count], (0, max(count - len(self.open), 0)))


@dataclass(frozen=True, slots=True)
class Demand:
    wants: list[Want]  # the longest active first
    size: Ints
    cartridge: Ints
    position: Ints
    shares: tuple[int, ...]  # of the storage nodes, in bytes
    drives: int = 1
    spare_shares: tuple[int, ...] = ()  # if nodes that are out of service may come back
    on_disk: Ints = field(default_factory=lambda: np.zeros(0, np.int32))  # or on the way
    leaving: Ints = field(default_factory=lambda: np.zeros(0, np.int32))  # not yet known to be gone
    closed: frozenset[int] = frozenset()  # cartridges that may not be mounted now
    sharers: list[Want] = field(default_factory=list)  # sick campaigns whose files stay on tape
    # Campaigns that have no open task now, but had a part in the fixed orders in force.
    past: list[Want] = field(default_factory=list)
    replaced: tuple[Entries, ...] = ()  # what the columns said before, the oldest first
    last: dict[int, bytes] = field(default_factory=dict)  # see OrdersProven
    names: Sequence[str] = ()  # of the cartridges
    promised_bytes: int = 0  # are kept at every turn, for requests that come after the last

    @property
    def splits(self) -> list[tuple[int, ...]]:
        """More nodes leave more gaps, so a certificate must hold for each of these."""
        return [self.shares, self.spare_shares] if self.spare_shares else [self.shares]

    def emptied(self) -> "Demand":
        return replace(self, on_disk=self.on_disk[:0], leaving=self.leaving[:0])

    @property
    def cartridges(self) -> int:
        return int(self.cartridge.max(initial=0)) + 1


def dense_ids(keys: Ints) -> tuple[NDArray[np.int32], Ints]:
    """Number the distinct keys, none negative, from 0. Return each one's number, and the keys."""
    span = int(keys.max(initial=0)) + 1
    if span > 4 * len(keys):  # a table would be mostly empty
        distinct, numbers = np.unique(keys, return_inverse=True)
        return numbers.astype(np.int32), distinct
    seen = np.zeros(span, np.bool_)
    seen[keys] = True
    return (np.cumsum(seen, dtype=np.int32) - np.int32(1))[keys], np.flatnonzero(seen)


def spans(first: Ints, counts: Ints) -> Ints:
    """The runs of so many numbers from each of `first`, one after the other."""
    ends = np.cumsum(counts)
    runs: Ints = repeated(first - (ends - counts), counts) + np.arange(ends[-1] if len(ends) else 0)
    return runs


def sums(groups: Ints, values: Ints, count: int) -> NDArray[np.int64]:
    """Exact totals by group: `bincount` would round them to floats."""
    totals = np.zeros(count, np.int64)
    np.add.at(totals, groups, values)
    return totals


def middles(groups: Ints, values: Ints, count: int) -> Ints:
    """The lower median of each group's values, which are not negative; 0 for an empty group."""
    span = int(values.max(initial=0)) + 1
    keys = groups.astype(np.int64) * span + values
    keys.sort()
    counts = np.bincount(groups, minlength=count)
    middle = np.cumsum(counts) - (counts + 1) // 2
    return np.where(counts, np.r_[keys, 0][middle] % span, 0).astype(np.int32)


def sorting_order(keys: Ints) -> Ints:
    """A stable `argsort` of keys that are not negative. NumPy sorts 16 bits by radix, and a few
    such passes beat one sort by comparison.
    """
    order: Ints = np.argsort(keys.astype(np.uint16), kind="stable")
    for shift in range(16, int(keys.max(initial=0)).bit_length(), 16):
        order = order[np.argsort((keys >> shift).astype(np.uint16)[order], kind="stable")]
    return order


def ranks(order: Ints) -> NDArray[np.int32]:
    """Where each item comes in `order`."""
    places = np.empty(len(order), np.int32)
    places[order] = np.arange(len(order), dtype=np.int32)
    return places


def distinct(values: Ints) -> Ints:
    """In rising order. `np.unique` hashes them, which takes a second for each million."""
    values = np.sort(values)
    return np.asarray(values[run_starts(values)])


def run_starts(values: Ints) -> Ints:
    """Where each run of equal values begins."""
    begins = np.ones(len(values), np.bool_)
    np.not_equal(values[1:], values[:-1], out=begins[1:])
    return begins.nonzero()[0]
