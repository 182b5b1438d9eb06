"""The steps of an errand: work that blocks on one line and one file. See errands.py.

A step is a kind, some bytes, a size and a number. `_errands.c` takes the same steps as `take_all`.
"""

import contextlib
import hashlib
import os
from io import FileIO
from typing import NamedTuple

from carousel import streams
from carousel.errors import BadInput, CarouselError, Corrupt
from carousel.net.line import FRAME_LENGTH, Broken, Line

SEND, READ, FRAME, OPEN, TAKE, SEND_FILE, CREATE, POUR, PIECES, SYNC, RENAME = range(11)
HUNG_UP, STALLED, MISMATCH, BAD_PIECE, TOO_LONG = range(-1, -6, -1)
ANY_SIZE = -1

Step = tuple[int, bytes | memoryview, int, int]


class Mismatch(OSError):
    """A file has another size or checksum than the step was given."""


class Outcome(NamedTuple):
    """How an errand ended. It stops at the first step that fails."""

    steps_done: int
    error: OSError | CarouselError | None  # a line's is Broken
    size: int = 0  # of what `read`, `frame` or `pieces` got
    adler32: int = 0  # of what `pour` got
    sha256: bytes = b""  # of what `pieces` got


_TROUBLES: dict[int, tuple[type[OSError | CarouselError], str]] = {
    HUNG_UP: (Broken, "the other end hung up"),
    STALLED: (Broken, "nothing moved for too long"),
    MISMATCH: (Mismatch, "the file is not as expected"),
    BAD_PIECE: (BadInput, "a piece cannot have a negative length"),
    TOO_LONG: (Corrupt, "the stream is longer than was declared"),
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


def frame(space: memoryview, if_soon: bool = False) -> Step:
    """Read a length, and so many bytes if they fit. `if_soon` gets nothing, with no error, if the
    line ends or no frame begins within one tick of its timeout.
    """
    return FRAME, space, 0, if_soon


def open_file(path: str, size_bytes: int = ANY_SIZE) -> Step:
    return OPEN, os.fsencode(path), size_bytes, 0


def take_file(file: FileIO) -> Step:
    """Use a file that is open, and that the caller closes."""
    return TAKE, b"", 0, file.fileno()


def send_file(head: bytes, offset: int, size_bytes: int) -> Step:
    return SEND_FILE, head, size_bytes, offset


def create(path: str, size_bytes: int) -> Step:
    return CREATE, os.fsencode(path), size_bytes, 0


def pour(start: bytes, size_bytes: int) -> Step:
    """Write so many bytes to the file: those of `start`, and the rest from the line."""
    return POUR, start, size_bytes, 0


def pieces(most_bytes: int) -> Step:
    """Write pieces to the file. Each comes after its length, and an empty one is the end."""
    return PIECES, b"", most_bytes, 0


def sync() -> Step:
    return SYNC, b"", 0, 0


def rename(path: str, adler32: int) -> Step:
    """Rename the created file, if what was poured has this checksum."""
    return RENAME, os.fsencode(path), 0, adler32


def take_all(line: Line, steps: tuple[Step, ...]) -> Outcome:
    """Take the steps on this thread."""
    walk, steps_done, error = _Walk(line), 0, None
    try:
        with walk.files:
            for step in steps:
                walk.take(*step)
                steps_done += 1
    except (OSError, CarouselError) as caught:
        error = caught
    return Outcome(steps_done, error, walk.size, walk.adler32.value, walk.sha256.digest())


class _Walk:
    _file: FileIO

    def __init__(self, line: Line) -> None:
        self._line, self.files = line, contextlib.ExitStack()
        self.size, self.adler32, self.sha256 = 0, streams.Adler32(), hashlib.sha256()

    def take(self, kind: int, data: bytes | memoryview, size: int, number: int) -> None:
        line = self._line
        if kind == SEND:
            line.sendall(data)
        elif kind == READ:
            self.files.close()
            self.size = line.recv_into(memoryview(data))
            _require(self.size > 0, HUNG_UP)
        elif kind == FRAME:
            self.size = line.read_frame(memoryview(data), bool(number))
        elif kind == OPEN:
            self._file = self.files.enter_context(FileIO(bytes(data)))
            _require(size in (ANY_SIZE, os.fstat(self._file.fileno()).st_size), MISMATCH)
        elif kind == TAKE:
            self._file = FileIO(number, closefd=False)
        elif kind == SEND_FILE:
            sent_bytes = line.send_file(self._file.fileno(), number, size, bytes(data))
            _require(sent_bytes == size, MISMATCH)
        elif kind == CREATE:
            self._file = self.files.enter_context(FileIO(bytes(data), "x+"))
        elif kind == POUR:
            sink = streams.PacedSink(self._file, self.adler32, size)
            sink(data)
            line.pour(size - len(data), sink)
        elif kind == PIECES:
            self._pour_pieces(size)
        elif kind == SYNC:
            os.fsync(self._file.fileno())
        elif kind == RENAME:
            _require(self.adler32.value == number, MISMATCH)
            os.rename(self._file.name, bytes(data))

    def _pour_pieces(self, most_bytes: int) -> None:
        sink = streams.PacedSink(self._file, self.sha256, most_bytes)
        space = memoryview(bytearray(FRAME_LENGTH.size))
        while True:
            self._line.fill(space)
            if not (length := FRAME_LENGTH.unpack(space)[0]):
                return
            _require(length > 0, BAD_PIECE)
            fits = self.size + length <= most_bytes
            # One that is too long is read too: closing on unread bytes could lose the answer.
            self._line.pour(length, sink if fits else len)
            _require(fits, TOO_LONG)
            self.size += length


def _require(holds: bool, trouble: int) -> None:
    if not holds:
        raise error_of(trouble)
