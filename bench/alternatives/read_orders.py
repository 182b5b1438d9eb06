"""Orders of a visit that lost to `protocol/read_order.py`. bench/visit_order.py compares them.

Each takes `cost[i, j]`, the move from stop i to stop j, and each stop's place in a lap out and
home, from 0 to 2. Stop 0 is the load point. Each returns a tour from stop 0.
"""

import numpy as np


def by_position(cost, laps):
    return np.arange(len(cost))


def one_lap(cost, laps):
    """Go out along the even wraps, and home along the odd wraps."""
    return np.argsort(laps, kind="stable")


def nearest(cost, laps):
    """Take the cheapest move each time, as CTA does."""
    tour, left = [0], list(range(1, len(cost)))
    while left:
        tour.append(left.pop(int(cost[tour[-1], left].argmin())))
    return np.array(tour)


RIVALS = by_position, one_lap, nearest
