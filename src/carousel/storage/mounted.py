"""Reads a staged file from the site's mounted file system, which may hang or lead elsewhere."""

import asyncio
import contextlib
import functools
import os
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from io import FileIO
from pathlib import Path
from typing import TypeVar

from carousel import own_files
from carousel.common import streams
from carousel.common.threads import Threads
from carousel.config import OWN_NAMES
from carousel.net import native

T = TypeVar("T")

SCHEME = "file://"  # before the path, which is not escaped
SILENCE_S = 300.0
VERDICT_S = 1.0  # a folder that has become the cluster's own is noticed within this time
PIECE_BYTES = 4 << 20
MAX_THREADS = 256  # for each root


class Unreadable(Exception):
    """The mount has failed. It is no `OSError`, which a storage node puts down to its own disk."""


@functools.cache
def threads_of(root: str) -> Threads:
    """Each root has threads of its own, since a hung mount takes up all that it is given."""
    return Threads(MAX_THREADS, "mounted")


def resolve(roots: Iterable[Path], take: Callable[[Path, Path], None], patience_s: float) -> None:
    """Give each root and its real path to `take`. One whose mount hangs comes later, if ever."""

    def look(root: Path) -> None:
        take(root, Path(os.path.realpath(root)))

    for root in roots:
        (thread := threading.Thread(target=look, args=[root], daemon=True)).start()
        thread.join(patience_s)


@contextlib.asynccontextmanager
async def reading(
    root: str, path: str, own: Sequence[Path] = ()
) -> AsyncIterator[tuple[int, AsyncIterator[bytes]]]:
    """Gives the file's size and its bytes, unless a link or a `..` takes it out of `root`, or it
    is one of the cluster's own files, of which `own` names some.
    """

    def begin() -> tuple[FileIO, int, bytes]:
        """Read a tiny file at once, since a trip to a thread costs more than its bytes."""
        file, size_bytes = _open(root, path, own)
        if not 0 < size_bytes <= streams.TINY_BYTES:
            return file, size_bytes, b""
        with contextlib.ExitStack() as closing:
            closing.enter_context(file)
            head = file.read(size_bytes + 1)
            if more := file.read(1):
                closing.pop_all()
        return file, size_bytes, head + more

    async def pieces() -> AsyncIterator[bytes]:
        piece_bytes = min(PIECE_BYTES, size_bytes + 1)
        if head:
            yield head
        while not file.closed and (
            piece := await _patiently(lambda: file.read(piece_bytes), root, path)
        ):
            yield piece

    file, size_bytes, head = await _patiently(begin, root, path)
    try:
        yield size_bytes, pieces()
    finally:
        if not file.closed:
            threads_of(root).submit(file.close)


async def examine(root: str, path: str, own: Sequence[Path], sums: bool) -> tuple[int, int | None]:
    """Return the size of a file that `reading` would give, and its adler32 if `sums`."""
    checksum = streams.Adler32()

    def sum_more() -> bool:
        return native.sum_more(file.fileno(), checksum) and file.tell() <= size_bytes

    file, size_bytes = await _patiently(functools.partial(_open, root, path, own), root, path)
    try:
        while sums and await _patiently(sum_more, root, path):
            pass
    finally:
        threads_of(root).submit(file.close)
    return size_bytes, checksum.value if sums else None


async def stat(root: str, path: str) -> os.stat_result:
    return await _patiently(functools.partial(os.stat, path), root, path)


async def is_empty(root: str) -> bool:
    """Whether the root is missing, or looks like a mount point with nothing on it."""

    def look() -> bool:
        with contextlib.suppress(FileNotFoundError), os.scandir(root) as entries:
            return next(entries, None) is None
        return True

    return await _patiently(look, root, root)


def _open(root: str, path: str, own: Sequence[Path]) -> tuple[FileIO, int]:
    with contextlib.ExitStack() as undo:
        file = undo.enter_context(FileIO(path))
        folder, name = os.path.split(found := os.readlink(f"/proc/self/fd/{file.fileno()}"))
        suspect = _suspect_names(folder, root, tuple(own), time.monotonic() // VERDICT_S)
        if (suspect is None or name in suspect) and (why := _why_barred(found, root, own)):
            raise Unreadable(f"{path} {why}")
        size_bytes = os.fstat(file.fileno()).st_size
        undo.pop_all()
    return file, size_bytes


def _why_barred(real_path: str, root: str, own: Sequence[Path]) -> str:
    if not (found := Path(real_path)).is_relative_to(os.path.realpath(root)):
        return f"leads out of {root}, the `root` in [tape]"
    return "is among the cluster's own files" * own_files.include(found, own)


@functools.lru_cache(1024)
def _suspect_names(folder: str, root: str, own: tuple[Path, ...], period: float) -> set[str] | None:
    """Return the only names that may be barred in a folder, or None if the folder is barred.

    The answer is kept for its `period`, since it takes more system calls than a small file does.
    """
    return None if _why_barred(folder, root, own) else {*OWN_NAMES, *(it.name for it in own)}


async def _patiently(work: Callable[[], T], root: str, path: str) -> T:
    done = threads_of(root).submit(work)
    try:
        return await asyncio.wait_for(asyncio.wrap_future(done), SILENCE_S)
    except OSError as error:
        raise Unreadable(f"{path}: {error.strerror or 'the mount does not answer'}") from error
