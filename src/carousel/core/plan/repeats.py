"""Repeats values as `numpy.repeat` does, which holds the interpreter's lock until it has ended."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

PART_VALUES = 2**14


def repeated(values: NDArray[Any], counts: NDArray[Any]) -> NDArray[Any]:
    """Return each value `counts` times. The leader's other threads run between the parts."""
    if len(values) <= PART_VALUES:
        return values.repeat(counts)
    whole, at = np.empty(int(counts.sum()), values.dtype), 0
    for start in range(0, len(values), PART_VALUES):
        part = values[start : start + PART_VALUES].repeat(counts[start : start + PART_VALUES])
        whole[at : at + len(part)] = part
        at += len(part)
    return whole
