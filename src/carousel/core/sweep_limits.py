"""Which campaigns need a place in the sweep, and how many places there are.

The seeded trials change these, so that campaigns of any size are served as requests.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class SweepLimits:
    request_fraction: float = 1 / 64  # of the buffer: a campaign with no more needs no place
    request_inputs: int = 2**16  # likewise, in all its tasks
    # Each place adds to the cost of every plan. With so many taken, further campaigns with one
    # input a task are served as requests, whatever their size.
    singles: int = 48
    most: int = 200  # a group gets a place while it has fewer than are free
