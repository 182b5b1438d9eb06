"""What all records share: their base class, and the states of campaigns and tasks."""

from enum import IntEnum, IntFlag

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray


class Phase(IntEnum):
    """Only an ACTIVE campaign has claims."""

    QUEUED = 0  # accepted or resumed, and waiting for the scheduler to find room
    ACTIVE = 1
    ASIDE = 2  # suspended by the scheduler: see `Yielded`
    SUSPENDED = 3  # by its owner
    CANCELLED = 4


class TaskState(IntEnum):
    """The states up to UNREADABLE claim their inputs, and may still commit."""

    OPEN = 0
    HELD = 1  # out of retries, or it kills workers
    UNREADABLE = 2  # held because an input cannot be read from tape
    DEFERRED = 3
    ABANDONED = 4
    COMMITTED = 5
    SUPERSEDED = 6  # committed, then handed to a linked campaign by `redo`


# The states that a task may take next. Only a Committed record makes it COMMITTED.
_UNFINISHED = frozenset(state for state in TaskState if state < TaskState.COMMITTED)
TASK_MOVES: dict[int, frozenset[TaskState]] = {
    TaskState.OPEN: _UNFINISHED | {TaskState.COMMITTED},
    TaskState.HELD: _UNFINISHED | {TaskState.COMMITTED},  # an attempt from before may still win
    TaskState.UNREADABLE: _UNFINISHED | {TaskState.COMMITTED},
    TaskState.DEFERRED: _UNFINISHED,
    TaskState.ABANDONED: _UNFINISHED,
    TaskState.COMMITTED: frozenset({TaskState.SUPERSEDED}),
    TaskState.SUPERSEDED: frozenset({TaskState.SUPERSEDED}),
}


class Cause(IntEnum):
    """Why tasks changed their state, where the core acts on it. Operators read the `reason`."""

    OTHER = 0
    OWNER = 1
    LATER_SWEEP = 2
    DISSOLVED = 3  # ABANDONED for good: a step's tasks whose outputs form new ones
    READABLE = 4  # OPEN again: none of their inputs is failing any more
    YIELDED = 5  # DEFERRED: see `Yielded`
    PARENT = 6  # for the sake of a step or its parent: see core/steps/raw.py and early_tasks.py


class TaskFlag(IntFlag):
    WAS_DEFERRED = 1
    DELIVERED = 2
    DROPPED = 4  # no longer kept on the storage nodes: delivered, or else DELETED
    DELETED = 8  # by its owner
    # Never committed by a cancelled redo, and taken over by a later one. Stored catalogs also have
    # it on a step's superseded outputs, where it has no effect.
    HANDED_ON = 16
    DISSOLVED = 32  # by the Cause of that name
    RIDES = 32  # of a campaign that reads tape, which dissolves none: see core/steps/early_tasks.py
    KEPT = 64  # it was owed to a destination that was removed, so it is no intermediate
    REPLACEABLE = 128  # only read, from stored catalogs; it has no effect
    RETRIED = 128  # of a DEFERRED task: it is to be open again as soon as there is room
    LISTED = 256  # a manifest at its present destination has its files
    RETRACTED = 512  # one there says that it no longer stands
    DOOMED = 1024  # its owner wants it collected, so it is never delivered again
    COLLECTED = 2048  # its files have been removed
    AT_OWN_PATH = 4096  # a manifest there lists files of it under its id
    AT_PLAIN_PATH = 8192  # one lists files of it that no `collect` may remove
    # It was delivered, though the present manifests may not say so. With no copy, it is looked for
    # and not called lost. With DROPPED, no redo of a release before 0.4.0 can have replaced it.
    ONCE_DELIVERED = 16384
    FOLLOWS = 32768  # it is not open by the Cause PARENT, and comes back by itself


class Flaw(IntFlag):
    """Why a committed output does not stand: see catalog/standing.py. Stored."""

    WITHDRAWN = 1  # with its revision, by a redo that has yet to supersede it
    OUTDATED = 2  # an input has changed since, and its owner has not accepted that
    DOUBTFUL = 4  # format 4 found that it may be cut off


CALLED_OUTDATED = Flaw.OUTDATED | Flaw.DOUBTFUL  # in a destination's manifests


def pack(ids: ArrayLike) -> bytes:
    """Task or node ids, as records carry them."""
    return np.asarray(ids, "<i4").tobytes()


def unpack(ids: bytes) -> NDArray[np.int32]:
    return np.frombuffer(ids, "<i4")


class Record(msgspec.Struct, array_like=True, tag=True, gc=False):
    at: float
