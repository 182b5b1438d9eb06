"""Why a staged copy is deleted, and the orders that tell its node."""

from collections.abc import Iterator
from enum import IntEnum, auto

from carousel.protocol import storage

MAX_DELETES_PER_MESSAGE = 20_000


class Verdict(IntEnum):
    """On a copy that was marked for deletion."""

    KEEP = auto()
    RELEASED = auto()  # no task claims its file
    LOST = auto()  # it is a spare, is out of date, or leaves the buffer no way to finish
    EVICTED = auto()  # all campaigns that claim its file have chosen to do without
    ABANDONED = auto()  # its read was given up, so the node keeps it if it has come whole after all


_REASONS: dict[Verdict, storage.Reason] = {Verdict.RELEASED: "released", Verdict.EVICTED: "evicted"}


def delete_orders(copies: list[int], verdict: Verdict) -> Iterator[storage.Delete]:
    for first in range(0, len(copies), MAX_DELETES_PER_MESSAGE):
        yield storage.Delete(
            copies[first : first + MAX_DELETES_PER_MESSAGE],
            _REASONS.get(verdict, "lost"),
            unless_whole=verdict is Verdict.ABANDONED,
        )
