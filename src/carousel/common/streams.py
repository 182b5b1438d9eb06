"""Streams and files of any size, hashed and written in threads."""

import asyncio
import hashlib
import os
import stat
import uuid
from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Iterator, Sequence
from io import FileIO
from pathlib import Path
from typing import Protocol

from zlib_ng import zlib_ng

from carousel.common import pages
from carousel.common.waits import finish, in_thread
from carousel.errors import Corrupt

CHUNK_BYTES = 4 * 1024 * 1024  # what the event loop hands to a thread at a time
CACHED_BYTES = 256 * 1024  # are read and summed while they are in a core's own cache
MAX_DIRTY_BYTES = 64 * 1024 * 1024  # of one file that is being written
TINY_BYTES = 64 * 1024  # not worth a thread, or a chunk

Sink = Callable[[bytes | memoryview], object]  # it runs in a thread, and may not keep a view
Source = Callable[[Sink], Awaitable[int]]  # passes all its bytes to a sink, and says how many
Placer = Callable[[Path, Path], object]  # gives a finished draft its name, or leaves it


class Adler32:
    """With the `update` of hashlib's objects."""

    def __init__(self) -> None:
        self.value = zlib_ng.adler32(b"")

    def update(self, data: bytes | memoryview, /) -> None:
        self.value = zlib_ng.adler32(data, self.value)


def joined_adler32(first: int, second: int, second_bytes: int) -> int:
    """The adler32 of two pieces together. Its halves are a sum of bytes, and a sum of such sums."""
    modulus, low = 65_521, (first & 0xFFFF) - 1
    high = (first >> 16) + (second >> 16) + second_bytes * low
    return high % modulus << 16 | (low + (second & 0xFFFF)) % modulus


async def consume(chunks: AsyncIterable[bytes], *sinks: Callable[[bytes], object]) -> int:
    """Pass a stream to each sink in a thread, while its next piece arrives. Returns its size."""

    def pour(pieces: list[bytes]) -> None:
        for piece in pieces:
            for sink in sinks:
                sink(piece)

    loop = asyncio.get_running_loop()
    pouring: asyncio.Future[None] = loop.create_future()
    pouring.set_result(None)
    pieces: list[bytes] = []
    size_bytes = poured_bytes = 0
    try:
        async for chunk in chunks:
            pieces.append(chunk)
            size_bytes += len(chunk)
            if size_bytes - poured_bytes >= CHUNK_BYTES:
                await finish(pouring)
                pouring = loop.run_in_executor(None, pour, pieces)
                pieces, poured_bytes = [], size_bytes
    finally:
        await finish(pouring)
    await in_thread(lambda: pour(pieces))
    return size_bytes


def write_all(file: FileIO, data: bytes | memoryview) -> None:
    view = memoryview(data)
    while view:
        view = view[file.write(view) :]


def write_new(path: str, data: bytes) -> None:
    with FileIO(path, "x") as file:
        write_all(file, data)


def written_over(path: Path, size_bytes: int) -> FileIO:
    """A file of that size, which keeps the pages of one that was there."""
    file = FileIO(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "r+")
    try:
        file.truncate(size_bytes)
    except OSError:
        file.close()
        raise
    return file


def copy_over(source: Path, path: Path) -> tuple[int, int]:
    """Return the copy's size and adler32. Each piece is read back while it is in a cache."""
    with FileIO(source) as old, written_over(path, size := os.fstat(old.fileno()).st_size) as new:
        runway, checksum, at = pages.Runway(new.fileno(), size), Adler32(), 0
        space = memoryview(bytearray(min(size, CACHED_BYTES)))
        while at < size:
            runway.reach(at + CACHED_BYTES)
            if not (count := os.sendfile(new.fileno(), old.fileno(), at, CACHED_BYTES)):
                raise OSError(f"{source} has shrunk")
            checksum.update(space[: os.preadv(new.fileno(), [space[:count]], at)])
            at += count
    return at, checksum.value


class Digest(Protocol):
    def update(self, data: bytes | memoryview, /) -> None: ...


class FileSink:
    """A sink whose parts a connection can see, and so fill without the interpreter."""

    def __init__(self, file: FileIO, digest: Digest | None = None, size_bytes: int = 0) -> None:
        """Given how much will come, a file that is also open for reading fills faster."""
        self.file, self.digest = file, digest
        self._runway = pages.Runway(file.fileno(), size_bytes)
        self._written_bytes = 0

    def __call__(self, data: bytes | memoryview) -> None:
        if self.digest:
            self.digest.update(data)
        self.will_write(len(data))
        write_all(self.file, data)
        self.wrote(len(data))

    def will_write(self, most_bytes: int) -> None:
        self._runway.reach(self._written_bytes + most_bytes)

    def address(self, size_bytes: int) -> int:
        """After `will_write`, return where in memory the bytes can be put instead, or 0."""
        return self._runway.address(self._written_bytes, size_bytes)

    def wrote(self, size_bytes: int) -> None:
        self._written_bytes += size_bytes


class PacedSink(FileSink):
    """Keeps the disk close behind. Left alone, the kernel lets gigabytes wait, and then every
    fsync and every other writer waits for them. What is written stays cached for its readers.
    """

    _started_bytes = _synced_bytes = 0

    def wrote(self, size_bytes: int) -> None:
        super().wrote(size_bytes)
        if self._written_bytes - self._synced_bytes >= MAX_DIRTY_BYTES:
            os.fdatasync(self.file)
            self._synced_bytes = self._started_bytes = self._written_bytes
        elif self._written_bytes - self._started_bytes >= CHUNK_BYTES:
            # On dirty pages, this only starts their writeback. `os` has no `sync_file_range`.
            new_bytes, end = self._written_bytes - self._started_bytes, self.file.tell()
            os.posix_fadvise(self.file.fileno(), end - new_bytes, new_bytes, os.POSIX_FADV_DONTNEED)
            self._started_bytes = self._written_bytes


def pieces_of(source: Path | str | int, most_bytes: int = CACHED_BYTES) -> Iterator[bytes]:
    """A descriptor is closed at the end."""
    with FileIO(source) as file:
        # Asking for a whole chunk would allocate one, for every tiny file.
        piece_bytes = min(most_bytes, max(TINY_BYTES, os.fstat(file.fileno()).st_size))
        while piece := file.read(piece_bytes):
            yield piece


async def read_files(paths: Sequence[Path]) -> AsyncIterator[bytes]:
    pieces = (piece for path in paths for piece in pieces_of(path, CHUNK_BYTES))
    while piece := await in_thread(lambda: next(pieces, b"")):
        yield piece


def adler32_of(source: Path | str | int) -> int:
    checksum = Adler32()
    for piece in pieces_of(source):
        checksum.update(piece)
    return checksum.value


def sha256_of(path: Path) -> bytes:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").digest()


def drop_cache(descriptor: int) -> None:
    """So that the file is read from the disk: the kernel keeps pages that the disk has refused."""
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def read_back(path: Path, *, flushed: bool = False) -> tuple[bytes | None, str]:
    """Give a file's SHA-256 and its `stamp`, as the disk has it. This is the test of a copy for
    which others may go, so only a regular file has a sum. A link is no copy of what it leads to.
    """
    if not stat.S_ISREG(path.lstat().st_mode):
        return None, ""
    with FileIO(os.open(path, os.O_RDONLY | os.O_NOFOLLOW)) as file:
        if not flushed:  # a disk that has turned read-only refuses even a needless fsync
            os.fsync(file)
        drop_cache(file.fileno())
        return hashlib.file_digest(file, "sha256").digest(), stamp(file.fileno())


def may_be_stub(found: os.stat_result) -> bool:
    """Whether most of a file's bytes are not on its disk, as after an HSM has released it."""
    return 2 * 512 * found.st_blocks < found.st_size


def stamp(file: Path | int) -> str:
    """It differs once another file has taken this one's place. A rename leaves it."""
    found = os.fstat(file) if isinstance(file, int) else file.lstat()
    return f"{found.st_ino} {found.st_size} {found.st_mtime_ns}"


class Splitter:
    """A sink that writes a stream as files (path, size). They appear only at `publish`."""

    def __init__(self, files: Sequence[tuple[Path, int]], place: Placer) -> None:
        self._files, self._place, self._drafts = files, place, list[Path]()
        self._file: FileIO | None = None
        self._left_bytes = 0  # of the file that is open

    def __call__(self, data: bytes | memoryview) -> None:
        view = memoryview(data)
        while view:
            if self._file and self._left_bytes:
                piece, view = view[: self._left_bytes], view[self._left_bytes :]
                write_all(self._file, piece)
                self._left_bytes -= len(piece)
            elif not self._next_file():
                raise Corrupt("an output is longer than its files")

    def publish(self) -> None:
        while not self._left_bytes and self._next_file():
            pass
        if self._left_bytes:
            raise Corrupt("an output is shorter than its files")
        for draft, (path, _) in zip(self._drafts, self._files, strict=True):
            self._place(draft, path)

    def close(self) -> None:
        if self._file:
            self._file.close()
        for draft in self._drafts:
            draft.unlink(missing_ok=True)

    def _next_file(self) -> bool:
        if self._file:
            self._file.close()
        if len(self._drafts) == len(self._files):
            return False
        path, self._left_bytes = self._files[len(self._drafts)]
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = FileIO(draft := path.with_name(f".{uuid.uuid4().hex}.part"), "x")
        self._drafts.append(draft)
        return True
