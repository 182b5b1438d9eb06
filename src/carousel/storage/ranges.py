"""A large input comes in several ranges, since one stream has only one core at each end."""

from collections.abc import Sequence

from carousel import pages, streams
from carousel.protocol.worker import Input
from carousel.storage import wire

LEAST_RANGE_BYTES, MOST_RANGES = 64 << 20, 4


def of(source: Input) -> list[wire.GetCopy]:
    """The last has no end, so that a copy that is too long shows."""
    count = min(max(source.size // LEAST_RANGE_BYTES, 1), MOST_RANGES)
    each = source.size // count // pages.PAGE_BYTES * pages.PAGE_BYTES
    return [
        wire.GetCopy(source.copy, n * each, each if n + 1 < count else None) for n in range(count)
    ]


def joined(came: Sequence[tuple[wire.Reply, int]]) -> tuple[wire.Reply, int]:
    """Give the reply and the Adler-32 for the whole, from those for each range."""
    whole, adler32 = came[0]
    for reply, own in came[1:]:
        whole.size += reply.size
        adler32 = streams.joined_adler32(adler32, own, reply.size)
    return whole, adler32
