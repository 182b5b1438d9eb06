"""Which campaigns need a seat in the sweep, and how many seats there are.

The seeded trials change these, so that campaigns of any size are served as requests.
"""

from dataclasses import dataclass


@dataclass(frozen=True, slots=True)
class Seats:
    request_fraction: float = 1 / 64  # of the buffer: a campaign with no more needs no seat
    request_inputs: int = 2**16  # likewise, in all its tasks
    # Each seat adds to the cost of every plan. With so many taken, further campaigns with one input
    # a task are served as requests, whatever their size.
    singles: int = 48
    most: int = 200  # a group gets a seat while it has fewer than are free
