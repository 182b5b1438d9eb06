"""A large file comes in several ranges, since one stream has only one core at each end."""

from collections.abc import Sequence

from carousel.common import pages, streams
from carousel.protocol.worker import Input
from carousel.transfer import wire

# The writers of one file spin for its lock, so ranges that save little time are not worth having.
LEAST_RANGE_BYTES, MOST_RANGES = 192 << 20, 4


def cut(size_bytes: int) -> list[range]:
    """Cut a file into ranges that share no page."""
    count = min(max(size_bytes // LEAST_RANGE_BYTES, 1), MOST_RANGES)
    each = size_bytes // count // pages.PAGE_BYTES * pages.PAGE_BYTES
    return [range(n * each, (n + 1) * each if n + 1 < count else size_bytes) for n in range(count)]


def of(source: Input) -> list[wire.GetCopy]:
    """The last has no end, so that a copy that is too long shows."""
    return [
        wire.GetCopy(source.copy, part.start, len(part) if part.stop < source.size else None)
        for part in cut(source.size)
    ]


def joined(came: Sequence[tuple[wire.Reply, int]]) -> tuple[wire.Reply, int]:
    """Give the reply and the Adler-32 for the whole, from those for each range."""
    whole, adler32 = came[0]
    for reply, own in came[1:]:
        whole.size += reply.size
        adler32 = streams.joined_adler32(adler32, own, reply.size)
    return whole, adler32
