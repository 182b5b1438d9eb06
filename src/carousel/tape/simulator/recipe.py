"""Bytes that follow from a file's name, so that a checker can derive them without a disk.

A file is the first PERIOD_BYTES of the SHAKE-128 of its name, over and over.
"""

import hashlib

from zlib_ng import zlib_ng

from carousel.common.streams import joined_adler32

# Not a power of two, so that a chunk that is lost or repeated shifts the pattern.
PERIOD_BYTES = 1_000_003


def content(name: str, size_bytes: int, start: int = 0) -> bytes:
    """So many bytes from `start`."""
    skipped = start % PERIOD_BYTES
    return b"".join(pieces(name, skipped + size_bytes))[skipped:]


def pieces(name: str, size_bytes: int) -> list[bytes]:
    """The content in pieces that share their memory, for files too large to hold."""
    pattern = hashlib.shake_128(name.encode()).digest(min(size_bytes, PERIOD_BYTES))
    whole, rest_bytes = divmod(size_bytes, PERIOD_BYTES)
    return [pattern] * whole + [pattern[:rest_bytes]]


def adler32(name: str, size_bytes: int) -> int:
    """Without going through the repeats."""
    *repeats, rest = pieces(name, size_bytes)
    value, each = zlib_ng.adler32(b""), zlib_ng.adler32(repeats[0] if repeats else b"")
    for _ in repeats:
        value = joined_adler32(value, each, PERIOD_BYTES)
    return zlib_ng.adler32(rest, value)
