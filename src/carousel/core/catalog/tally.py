"""Counts outputs by the nodes that hold them, and by what a destination has yet to hear of them."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog import columns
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
    def of(cls, holders: NDArray[np.int16], amounts: Any = 1) -> "ByHolders":
        first, second = holders.astype(np.intp).T + 1  # so that NO_NODE is 0
        high = np.maximum(first, second)
        places = (high * (high - 1) >> 1) + first + second
        np.add.at(sums := np.zeros(places.max(initial=-1) + 1, np.int64), places, amounts)
        return cls(sums)

    def add(self, other: "ByHolders", times: int) -> None:
        self.sums = extended(self.sums, max(len(self.sums), len(other.sums)))
        self.sums[: len(other.sums)] += other.sums * times

    def items(self) -> tuple[NDArray[np.int16], NDArray[np.int64]]:
        """Return the pairs whose sum is not zero, and those sums."""
        places = np.flatnonzero(self.sums)
        high = (np.sqrt(8 * places + 1).astype(np.intp) - 1) // 2
        pairs = np.stack([places - high * (high + 1) // 2, high], axis=1) - 1
        return pairs.astype(np.int16), self.sums[places]


class Counts(NamedTuple):
    """Of some outputs."""

    kept: int
    lacking: int  # a holder
    undelivered: int
    unlisted: int  # these were delivered, and do not simply stand in the manifests


def _counted(state: Any, flags: Any, holders: Any) -> list[NDArray[np.bool_]]:
    """Say for each of the `Counts` which tasks are among them."""
    made, told = state >= _COMMITTED, flags & _OF_MANIFESTS
    kept = made & (flags & _DROPPED == 0)
    lacking = kept & (holders[:, 0] | holders[:, 1] < 0)
    return [kept, lacking, made & (flags & _SETTLED == 0), made & (told != 0) & (told != _TOLD)]


def tally_packed(each: Sequence[bytes], sizes: Sequence[int]) -> tuple[list[Counts], ByHolders]:
    """Count the outputs of many small campaigns at once. Sum their bytes, given one output's."""

    def column(name: str) -> NDArray[Any]:
        return columns.end_to_end(each, name)

    tasks, holders = np.array(list(map(len, each))) // columns.TASK_BYTES, column("holders")
    counted = _counted(column("state"), column("flags"), holders)
    counts = np.add.reduceat(counted, tasks.cumsum() - tasks, axis=1, dtype=np.int32)
    amounts = np.repeat(np.array(sizes, np.int64), tasks)[counted[0]]
    by_holders = ByHolders.of(holders.compress(counted[0], axis=0), amounts)
    return list(map(Counts._make, counts.T.tolist())), by_holders


class OutputTally:
    """Of some of a campaign's tasks."""

    def __init__(self, campaign: Campaign, tasks: slice | NDArray[Any]) -> None:
        holders = campaign.holders[tasks]
        counted = _counted(campaign.state[tasks], campaign.flags[tasks], holders)
        self.by_holders = ByHolders.of(holders.compress(counted[0], axis=0))
        self.counts = Counts._make(int(np.count_nonzero(them)) for them in counted)

    def add(self, other: "OutputTally", times: int = 1) -> None:
        self.by_holders.add(other.by_holders, times)
        both = zip(self.counts, other.counts, strict=True)
        self.counts = Counts._make(own + times * more for own, more in both)
