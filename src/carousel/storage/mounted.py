"""Reads a staged file from the site's mounted file system, which may hang or lead elsewhere."""

import asyncio
import contextlib
import functools
import os
import threading
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from io import FileIO
from pathlib import Path
from typing import TypeVar

from carousel import own_files, streams
from carousel.net import native
from carousel.threads import Threads

T = TypeVar("T")

SCHEME = "file://"  # before the path, which is not escaped
SILENCE_S = 300.0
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

    async def pieces() -> AsyncIterator[bytes]:
        piece_bytes = min(PIECE_BYTES, size_bytes + 1)
        while piece := await _patiently(lambda: file.read(piece_bytes), root, path):
            yield piece

    file, size_bytes = await _patiently(functools.partial(_open, root, path, own), root, path)
    try:
        yield size_bytes, pieces()
    finally:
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


def _open(root: str, path: str, own: Sequence[Path]) -> tuple[FileIO, int]:
    with contextlib.ExitStack() as undo:
        file = undo.enter_context(FileIO(path))
        found = Path(os.readlink(f"/proc/self/fd/{file.fileno()}"))
        if not found.is_relative_to(os.path.realpath(root)):
            raise Unreadable(f"{path} leads out of {root}, the `root` in [tape]")
        if own_files.include(found, own):
            raise Unreadable(f"{path} is among the cluster's own files")
        size_bytes = os.fstat(file.fileno()).st_size
        undo.pop_all()
    return file, size_bytes


async def _patiently(work: Callable[[], T], root: str, path: str) -> T:
    done = threads_of(root).submit(work)
    try:
        return await asyncio.wait_for(asyncio.wrap_future(done), SILENCE_S)
    except OSError as error:
        raise Unreadable(f"{path}: {error.strerror or 'the mount does not answer'}") from error
