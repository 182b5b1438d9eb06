"""The steps of a transfer: work that blocks on one line, and one file at a time. See
transfer_pool.py.

A step is a kind, some bytes, a size and a number. _transfer_pool.c and walk.py take them.
"""

import os
import struct
from typing import NamedTuple

from carousel.errors import BadInput, CarouselError, Corrupt

SEND, READ, FILL, FRAME, OPEN, TAKE, SEND_FILE, CREATE, POUR, PIECES, SYNC, RENAME = range(12)
# Only `Line` takes these, and only natively. The first two move memory over the open data channel.
# After the third, `pour` writes to a mapping of the file, at the address in the step's number.
SEND_BODY, FILL_BODY, TAKE_PAGES = range(12, 15)
HUNG_UP, STALLED, MISMATCH, BAD_PIECE, TOO_LONG, FORGED = range(-1, -7, -1)
ANY_SIZE = -1
# As the native module gives it: transfer, size, steps done, trouble and adler32.
OUTCOME = struct.Struct("qqiiI4x")

Step = tuple[int, bytes | memoryview, int, int]


class Broken(ConnectionError):
    """Whatever goes wrong with a line. Any other OSError is a file's."""


class Mismatch(OSError):
    """A file has another size or checksum than the step was given."""


class Outcome(NamedTuple):
    """How a transfer ended. It stops at the first step that fails."""

    steps_done: int
    error: OSError | CarouselError | None  # a line's is Broken
    size: int = 0  # of what `read`, `frame` or `pieces` got
    adler32: int = 0  # of what `pour` got


_TROUBLES: dict[int, tuple[type[OSError | CarouselError], str]] = {
    HUNG_UP: (Broken, "the other end hung up"),
    STALLED: (Broken, "nothing moved for too long"),
    MISMATCH: (Mismatch, "the file is not as expected"),
    BAD_PIECE: (BadInput, "a piece cannot have a negative length"),
    TOO_LONG: (Corrupt, "the stream is longer than was declared"),
    FORGED: (Broken, "bytes were changed on the open data channel"),
}


def error_of(trouble: int) -> OSError | CarouselError:
    """Return the error for one of the troubles above, or for a file's errno."""
    if trouble > 0:
        return OSError(trouble, os.strerror(trouble))
    kind, message = _TROUBLES[trouble]
    return kind(message)


def send(data: bytes) -> Step:
    return SEND, data, 0, 0


def read(space: memoryview) -> Step:
    """Close the file, and read whatever comes next."""
    return READ, space, 0, 0


def fill(space: memoryview) -> Step:
    return FILL, space, 0, 0


def frame(space: memoryview, if_soon: bool = False) -> Step:
    """Read a length, and so many bytes if they fit. `if_soon` gets nothing, with no error, if the
    line ends or no frame begins within one tick of its timeout.
    """
    return FRAME, space, 0, if_soon


def open_file(path: str, size_bytes: int = ANY_SIZE) -> Step:
    return OPEN, os.fsencode(path), size_bytes, 0


def take_file(descriptor: int) -> Step:
    """Use a file that is open, and that the caller closes."""
    return TAKE, b"", 0, descriptor


def send_file(head: bytes, offset: int, size_bytes: int) -> Step:
    return SEND_FILE, head, size_bytes, offset


def create(path: str, size_bytes: int) -> Step:
    return CREATE, os.fsencode(path), size_bytes, 0


def pour(start: bytes | memoryview, size_bytes: int, adler32: int = 1) -> Step:
    """Write so many bytes to the file: those of `start`, and the rest from the line."""
    return POUR, start, size_bytes, adler32


def pieces(most_bytes: int) -> Step:
    """Write pieces to the file. Each follows its length. An empty one is the end."""
    return PIECES, b"", most_bytes, 0


def sync() -> Step:
    return SYNC, b"", 0, 0


def rename(path: str, adler32: int) -> Step:
    """Rename the created file, if what was poured has this checksum."""
    return RENAME, os.fsencode(path), 0, adler32
