"""Counts outputs by the nodes that hold them, and by what a destination has yet to hear of them."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.bulk import extended
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag, TaskState

_COMMITTED, _DROPPED = int(TaskState.COMMITTED), int(TaskFlag.DROPPED)
_SETTLED, _TOLD = (
    int(TaskFlag.DELIVERED | TaskFlag.DROPPED),
    int(TaskFlag.DELIVERED | TaskFlag.LISTED),
)
_OF_MANIFESTS = _TOLD | int(TaskFlag.RETRACTED)


class ByHolders:
    """A sum for each pair of storage nodes, in either order."""

    def __init__(self, sums: NDArray[Any] | None = None) -> None:
        self.sums = np.zeros(0, np.int64) if sums is None else sums

    @classmethod
    def of(cls, holders: NDArray[np.int16]) -> "ByHolders":
        first, second = holders.astype(np.intp).T + 1  # so that NO_NODE is 0
        high = np.maximum(first, second)
        return cls(np.bincount((high * (high - 1) >> 1) + first + second))

    def add(self, other: "ByHolders", times: int) -> None:
        self.sums = extended(self.sums, max(len(self.sums), len(other.sums)))
        self.sums[: len(other.sums)] += other.sums * times

    def items(self) -> tuple[NDArray[np.int16], NDArray[np.int64]]:
        """Return the pairs whose sum is not zero, and those sums."""
        places = np.flatnonzero(self.sums)
        high = (np.sqrt(8 * places + 1).astype(np.intp) - 1) // 2
        pairs = np.stack([places - high * (high + 1) // 2, high], axis=1) - 1
        return pairs.astype(np.int16), self.sums[places]


class OutputTally:
    """Of some of a campaign's tasks."""

    def __init__(self, campaign: Campaign, tasks: slice | NDArray[Any]) -> None:
        made, flags = campaign.state[tasks] >= _COMMITTED, campaign.flags[tasks]
        holders = campaign.holders[tasks].compress(made & (flags & _DROPPED == 0), axis=0)
        flags = flags[made]
        told = flags & _OF_MANIFESTS
        self.by_holders, self.kept = ByHolders.of(holders), len(holders)
        self.lacking = int(np.count_nonzero(holders < 0))  # copies
        self.undelivered = len(flags) - int(np.count_nonzero(flags & _SETTLED))
        # These were delivered, and do not simply stand in the manifests.
        self.unlisted = int(np.count_nonzero(told) - np.count_nonzero(told == _TOLD))

    def add(self, other: "OutputTally", times: int = 1) -> None:
        self.by_holders.add(other.by_holders, times)
        self.kept += times * other.kept
        self.lacking += times * other.lacking
        self.undelivered += times * other.undelivered
        self.unlisted += times * other.unlisted
