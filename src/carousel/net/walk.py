"""Takes a transfer's steps in Python, for a large file or without the native module."""

import contextlib
import os
from io import FileIO

from carousel.common import streams
from carousel.errors import CarouselError
from carousel.net import steps
from carousel.net.line import FRAME_LENGTH, Line
from carousel.net.steps import Outcome, Step


def take_all(line: Line, transfer: tuple[Step, ...]) -> Outcome:
    """Take the steps on this thread."""
    walk, steps_done, error = _Walk(line), 0, None
    try:
        with walk.files:
            for step in transfer:
                walk.take(*step)
                steps_done += 1
    except (OSError, CarouselError) as caught:
        error = caught
    return Outcome(steps_done, error, walk.size, walk.adler32.value)


class _Walk:
    _file: FileIO

    def __init__(self, line: Line) -> None:
        self._line, self.files = line, contextlib.ExitStack()
        self.size, self.adler32 = 0, streams.Adler32()

    def take(self, kind: int, data: bytes | memoryview, size: int, number: int) -> None:
        line = self._line
        if kind == steps.SEND:
            line.sendall(data)
        elif kind == steps.READ:
            self.files.close()
            self.size = line.recv_into(memoryview(data))
            _require(self.size > 0, steps.HUNG_UP)
        elif kind == steps.FILL:
            line.fill(memoryview(data))
        elif kind == steps.FRAME:
            self.size = line.read_frame(memoryview(data), bool(number))
        elif kind == steps.OPEN:
            self._file = self.files.enter_context(FileIO(bytes(data)))
            _require(
                size in (steps.ANY_SIZE, os.fstat(self._file.fileno()).st_size), steps.MISMATCH
            )
        elif kind == steps.TAKE:
            self._file = FileIO(number, closefd=False)
        elif kind == steps.SEND_FILE:
            sent_bytes = line.send_file(self._file.fileno(), number, size, bytes(data))
            _require(sent_bytes == size, steps.MISMATCH)
        elif kind == steps.CREATE:
            self._file = self.files.enter_context(FileIO(bytes(data), "x+"))
        elif kind == steps.POUR:
            self.adler32.value = number
            sink = streams.PacedSink(self._file, self.adler32, size)
            sink(data)
            line.pour(size - len(data), sink)
        elif kind == steps.PIECES:
            self._pour_pieces(size)
        elif kind == steps.SYNC:
            os.fsync(self._file.fileno())
        elif kind == steps.RENAME:
            _require(self.adler32.value == number, steps.MISMATCH)
            os.rename(self._file.name, bytes(data))

    def _pour_pieces(self, most_bytes: int) -> None:
        sink = streams.PacedSink(self._file, self.adler32, most_bytes)
        space = memoryview(bytearray(FRAME_LENGTH.size))
        while True:
            self._line.fill(space)
            if not (length := FRAME_LENGTH.unpack(space)[0]):
                return
            _require(length > 0, steps.BAD_PIECE)
            fits = self.size + length <= most_bytes
            # One that is too long is read too: closing on unread bytes could lose the answer.
            self._line.pour(length, sink if fits else len)
            _require(fits, steps.TOO_LONG)
            self.size += length


def _require(holds: bool, trouble: int) -> None:
    if not holds:
        raise steps.error_of(trouble)
