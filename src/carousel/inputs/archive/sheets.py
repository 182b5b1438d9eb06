"""Files that are read in small parts, each with a checksum, and are made anew if one fails.

A *sheet* has lines of 64-bit words, the lines' checksums, compressed blocks of bytes, and a footer.
It is derived from other data, so it is never synced, and a damaged one costs only time.
"""

import logging
import os
import secrets
import struct
import threading
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from zlib_ng.zlib_ng import crc32

log = logging.getLogger(__name__)
M = TypeVar("M")
T = TypeVar("T")
Words = NDArray[np.uint64]
Block = tuple[bytes, int]  # compressed, with its full length

LINE_WORDS = 64
LINE_BYTES = 8 * LINE_WORDS
MAPPED_BYTES = 2**20  # fewer lines are read at each use: a process may have only 65,000 mappings
_STEP = 0x9E3779B97F4A7C15
_WEIGHTS = np.cumprod(np.full(LINE_WORDS, _STEP, np.uint64))
_END = struct.Struct("<QI")  # the footer's length and CRC
_SEED = 1  # of that CRC, or an end of zeros would pass
_CODEC = pa.Codec("lz4_raw")


class Rotten(OSError):
    """A part of a sheet does not match its checksum."""


class _Footer(msgspec.Struct):
    lines: int
    blocks: bytes  # a row of three 64-bit numbers each: where it ends, its full length, its CRC
    meta: msgspec.Raw


def _sums(lines: Words, numbers: NDArray[Any], salt: int) -> Words:
    """Sum each line with odd weights. Its number goes in too, so a line that is misplaced fails."""
    return np.asarray(lines @ _WEIGHTS + (numbers + (salt + 1)).astype(np.uint64) * _WEIGHTS[0])


def block(data: memoryview) -> Block:
    return _CODEC.compress(data, asbytes=True), len(data)


class Draft:
    """The contents of a sheet, while they are being gathered."""

    def __init__(self) -> None:
        self._lines: list[Words] = []
        self._blocks: list[bytes] = []
        self._lengths: list[int] = []

    def add_lines(self, values: NDArray[Any]) -> int:
        """Add an array, padded with ones, and return the number of its first line."""
        first, padding = sum(map(len, self._lines)), -values.nbytes % LINE_BYTES
        data = np.concatenate([values.view(np.uint8), np.full(padding, 255, np.uint8)])
        self._lines.append(data.view(np.uint64).reshape(-1, LINE_WORDS))
        return first

    def add_blocks(self, blocks: list[Block]) -> None:
        self._blocks += [packed for packed, _ in blocks]
        self._lengths += [length for _, length in blocks]

    def pieces(self, meta: object) -> list[Any]:
        """Return the sheet's bytes, in pieces."""
        count = sum(map(len, self._lines))
        ends = np.cumsum([count * (LINE_BYTES + 8), *map(len, self._blocks)])[1:]
        blocks = np.array([ends, self._lengths, list(map(crc32, self._blocks))], np.int64).T
        encode = msgspec.msgpack.encode
        footer = encode(_Footer(count, blocks.tobytes(), msgspec.Raw(encode(meta))))
        sums, first, salt = [], 0, crc32(footer, _SEED)
        for lines in self._lines:
            sums.append(_sums(lines, np.arange(first, first := first + len(lines)), salt))
        return [*self._lines, *sums, b"".join(self._blocks), footer, _END.pack(len(footer), salt)]


class Sheet(Generic[M]):
    """An open sheet, in a file or in memory. Any thread may read it."""

    def __init__(self, where: Path | bytes, kind: type[M]) -> None:
        self.where = where
        end = (len(where) if isinstance(where, bytes) else where.stat().st_size) - _END.size
        length, self._salt = _END.unpack(self._read(end, _END.size))
        if crc32(data := self._read(end - length, length), _SEED) != self._salt:
            raise Rotten("its footer is damaged")
        footer = msgspec.msgpack.decode(data, type=_Footer)
        self.meta = msgspec.msgpack.decode(footer.meta, type=kind)
        self._blocks = np.frombuffer(footer.blocks, np.int64).reshape(-1, 3)
        self._count, self._words_bytes = footer.lines, footer.lines * (LINE_BYTES + 8)
        self._mapped: Any = where if isinstance(where, bytes) else None
        if isinstance(where, Path) and self._words_bytes >= MAPPED_BYTES:
            with pa.memory_map(str(where)) as file:
                self._mapped = file.read_buffer()

    def read_through(self) -> None:
        """Read what is mapped. A bad sector raises an error here, and in a map would kill."""
        for start in range(0, self._words_bytes, MAPPED_BYTES):
            self._read(start, min(MAPPED_BYTES, self._words_bytes - start))

    def lines(self, numbers: NDArray[Any]) -> Words:
        """Return a copy of these lines, which has been checked."""
        data = self._read(0, self._words_bytes) if self._mapped is None else self._mapped
        words, end = (
            np.frombuffer(data, np.uint64, self._words_bytes // 8),
            self._count * LINE_WORDS,
        )
        lines = words[:end].reshape(-1, LINE_WORDS).take(numbers, axis=0)
        if (_sums(lines, numbers, self._salt) != words[end:].take(numbers)).any():
            raise Rotten("a line is damaged")
        return lines

    def blocks(self, numbers: NDArray[Any]) -> list[bytes]:
        """Return these blocks, whose numbers rise. Neighbours are read in one call."""
        starts = np.where(numbers, self._blocks[numbers - 1, 0], self._words_bytes).tolist()
        rows, found = self._blocks[numbers].tolist(), []
        firsts = [n for n, start in enumerate(starts) if not n or start != rows[n - 1][0]]
        stops = [*firsts[1:], len(rows)]
        spans = (
            (starts[a], rows[b - 1][0] - starts[a]) for a, b in zip(firsts, stops, strict=True)
        )
        for first, stop, data in zip(firsts, stops, self._read_many(spans), strict=True):
            at = 0
            for end, length, crc in rows[first:stop]:
                packed = data[at : (at := end - starts[first])]
                if crc32(packed) != crc:
                    raise Rotten("a block is damaged")
                found.append(_CODEC.decompress(packed, length, asbytes=True))
        return found

    def _read(self, start: int, length: int) -> bytes:
        if start < 0 or len(data := self._read_many([(start, length)])[0]) != length:
            raise Rotten("it is cut short")
        return data

    def _read_many(self, spans: Iterable[tuple[int, int]]) -> list[bytes]:
        if isinstance(self.where, bytes):
            return [self.where[start : start + length] for start, length in spans]
        descriptor = os.open(self.where, os.O_RDONLY)
        try:
            return [os.pread(descriptor, length, start) for start, length in spans]
        finally:
            os.close(descriptor)


class Derived(Generic[M]):
    """A sheet, and the way to make it. With no `path`, or a full disk, it is kept in memory.

    It goes to another process as its path, so `make` must pickle.
    """

    def __init__(self, path: Path | None, kind: type[M], make: Callable[[], list[Any]]) -> None:
        self.path, self._kind, self._make = path, kind, make
        self._sheet: Sheet[M] | None = None
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[Any, ...]:
        return Derived, (self.path, self._kind, self._make)

    def use(self, read: Callable[[Sheet[M]], T]) -> T:
        """Call `read` on the sheet, and once more on a new one if that was damaged."""
        sheet = self._sheet or self._replace(None)
        try:
            return read(sheet)
        except OSError as error:
            log.error("an index is made anew", extra={"path": self.path, "cause": str(error)})
            return read(self._replace(sheet))

    @property
    def meta(self) -> M:
        return self.use(lambda sheet: sheet.meta)

    def _replace(self, bad: Sheet[M] | None) -> Sheet[M]:
        with self._lock:
            if self._sheet is None or self._sheet is bad:
                self._sheet = (None if bad else self._stored()) or self._made()
            return self._sheet

    def _stored(self) -> Sheet[M] | None:
        try:
            return Sheet(self.path, self._kind) if self.path else None
        except OSError:
            return None

    def _made(self) -> Sheet[M]:
        pieces = self._make()
        if self.path:
            draft = self.path.with_name(f"draft-{secrets.token_hex(8)}")
            try:
                self.path.parent.mkdir(exist_ok=True)
                with draft.open("xb") as file:
                    file.writelines(pieces)
                return Sheet(draft.replace(self.path), self._kind)
            except OSError as error:
                log.warning("an index is kept in memory", extra={"cause": str(error)})
                if draft.exists():
                    draft.unlink()
        return Sheet(b"".join(pieces), self._kind)
