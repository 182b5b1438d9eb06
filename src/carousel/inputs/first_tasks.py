"""Chooses the tasks of a production's trial: a spread over the campaign, on few cartridges."""

import math
import re
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.errors import BadInput

Ints = NDArray[Any]
LEAST_CARTRIDGES = 3  # so that a trial does not see the files of one period only


def how_many(first: int | str, tasks: int) -> int:
    """Return the number of tasks that `--first` asks for, as `200` or as `1%`."""
    found = re.fullmatch(r"([0-9]{1,9})|([0-9]{0,3}\.?[0-9]{1,9}) ?%", str(first))
    part = found and found[2] and Fraction(found[2]) / 100
    if not found or not (0 < part <= 1 if isinstance(part, Fraction) else int(found[1])):
        raise BadInput(f"--first {first} is neither a part, such as 1%, nor a number of tasks")
    return math.ceil(part * tasks) if isinstance(part, Fraction) else min(int(found[1]), tasks)


def choose(cartridges: Ints, groups: Ints | None, count: int) -> Ints:
    """Return about `count` tasks in order, given each task's cartridge and any label of its group.

    A group is taken whole, and counts as being on its first task's cartridge. The cartridges lie
    evenly over the campaign's tasks, and so do the groups on those cartridges.
    """
    if groups is None:
        return _spread(cartridges, np.ones(len(cartridges), np.int32), count)
    _, firsts, group_of, sizes = np.unique(groups, True, True, True)
    chosen = _spread(cartridges[firsts], sizes, count)
    return np.flatnonzero(np.isin(group_of, chosen))


def _spread(homes: Ints, sizes: Ints, count: int) -> Ints:
    tasks_on = np.bincount(homes, sizes)
    mounts = LEAST_CARTRIDGES
    while tasks_on[near := _evenly(tasks_on, mounts)].sum() < count:
        mounts += 1 + mounts // 10
    rows = np.flatnonzero(np.isin(homes, near))
    rows = rows[np.argsort(homes[rows], kind="stable")]
    wanted = math.ceil(count / sizes[rows].mean())
    return np.sort(rows[_evenly(np.ones(len(rows)), wanted)])


def _evenly(weights: Ints, points: int) -> Ints:
    """Return the places on which so many points fall, if those divide the total weight evenly."""
    ends = np.cumsum(weights)
    return np.unique(ends.searchsorted((np.arange(points) + 0.5) * ends[-1] / points))
