"""Everything that `status`, `why` and the alarms ask the recall scheduler.

Each answer states how things stand, and predicts nothing. No call may change a decision.
One `status` asks about some hundred campaigns, so an answer must not pass over all campaigns.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import Enum, auto
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from carousel.core.tasks.attempts import TaskQueue


class Cause(Enum):
    """Why the scheduler reads no more for a campaign, or does not let it in."""

    UNDECIDED = auto()  # a new leader or a new order of reads has yet to reach the campaign
    TURN = auto()  # with the campaign, there would be no order in which all tasks can finish
    ROOM = auto()  # the buffer lacks room. `campaigns` hold the most
    SHARED_LIMIT = auto()  # the campaign shares a limit on room with `campaigns`, which fill it
    SHARER = auto()  # its files would stay on disk for `campaigns`, which are backed up
    PINS = auto()  # its files would stay on disk for the half-read tasks of `campaigns`
    LIBRARY = auto()  # it is queued until a library that is out comes back
    SLOTS = auto()  # it already gets all that its slots can take
    DRIVES = auto()  # it has its `share` of the drives. `campaigns` have most of the rest
    # These three are given only by `misfits`. Waiting does not end them.
    TOO_LARGE = auto()  # `campaigns[0]` does not fit the whole buffer
    OUT_OF_USE = auto()  # `campaigns[0]` fits only with absent nodes, or with a limit lifted
    GRIDLOCK = auto()  # the running campaigns have no order that fits. Suspending `campaigns` helps


@dataclass(frozen=True, slots=True)
class Obstacle:
    """A cause, and the campaigns behind it. The later fields only make `why` say more."""

    cause: Cause
    campaigns: Sequence[TaskQueue] = ()  # the worst first
    total: bool = False  # nothing at all is read for the campaign until `campaigns` change
    need_bytes: float = 0  # the room that it takes to go on
    idle_bytes: float = 0  # for ROOM: what `campaigns` keep while they free nothing
    share: float = 1  # for DRIVES
    task: int | None = None  # for TOO_LARGE: a task that does not fit by itself
    detail: str = ""  # a clause in the scheduler's own words
    commands: Sequence[str] = ()  # remedies that only the scheduler knows of


class RecallReport(Protocol):
    def obstacles(self, queue: TaskQueue) -> Sequence[Obstacle]:
        """Return what limits the reads of a campaign that is queued or has files on tape.

        The nearest obstacle comes first, and is enough. An obstacle should stand until something
        is next read for the campaign, or else its alarm comes and goes. No obstacle means that the
        scheduler knows of none.
        """

    def misfits(self) -> Sequence[Obstacle]:
        """Return an obstacle for each campaign that cannot fit, and one for a gridlock."""

    def is_queued(self, queue: TaskQueue) -> bool:
        """Return whether the campaign, or its retried or added tasks, wait to be let in."""

    def is_backed_up(self, queue: TaskQueue) -> bool:
        """Return whether its waiting and held tasks keep so much that it gets no reads."""

    def has_room(self, queue: TaskQueue) -> bool:
        """Return whether the campaign's own limits allow the reads for one more task."""

    def is_reading_for(self, queue: TaskQueue) -> bool:
        """Return whether a read that serves the campaign is on order."""

    def cartridges_left(self, queue: TaskQueue) -> set[int] | None:
        """Return the cartridges with files that it has yet to order, or None if that is unknown."""

    def bytes_left(self) -> NDArray[np.int64]:
        """Return the claimed bytes that are yet to be ordered, by cartridge. It may be short."""

    def cartridge_ranks(self) -> NDArray[np.int64]:
        """Return each cartridge's place in the order of reading, or -1. It may be short."""
