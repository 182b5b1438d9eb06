"""The columns of a small campaign's tasks, packed one after another in a single buffer.

Checkpoints store that buffer as it is, so its layout is part of their format.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.records import Declared

MOST_PACKED_TASKS = 4_096
TASK_BYTES = 16
LAYOUT = {  # each column's type, and the bytes that a task takes in those before it
    "attempt": (np.dtype("<i8"), 0),
    "holders": (np.dtype(("<i2", 2)), 8),
    "flags": (np.dtype("<u2"), 12),
    "state": (np.dtype("u1"), 14),
    "failures": (np.dtype("u1"), 15),
}


def are_packed(declared: Declared, tasks: int) -> bool:
    """Say whether a campaign's columns are packed, as they are if it is small and cannot grow."""
    return 0 < tasks <= MOST_PACKED_TASKS and not (declared.patterns or declared.spec.outputs_of)


def view(packed: bytes | bytearray, name: str) -> NDArray[Any]:
    count, (kind, before_bytes) = len(packed) // TASK_BYTES, LAYOUT[name]
    return np.ndarray(count, kind, packed, count * before_bytes)


def end_to_end(each: Sequence[bytes], name: str) -> NDArray[Any]:
    """Return one column of several campaigns."""
    kind, start = LAYOUT[name]
    end = start + kind.itemsize
    parts = [it[len(it) // TASK_BYTES * start : len(it) // TASK_BYTES * end] for it in each]
    return np.frombuffer(b"".join(parts), kind)
