"""Reads a staged file from the site's mounted file system, which may hang or lead elsewhere."""

import asyncio
import contextlib
import os
from collections.abc import AsyncIterator, Callable, Sequence
from io import FileIO
from pathlib import Path
from typing import TypeVar

from carousel import own_files
from carousel.threads import Threads

T = TypeVar("T")

SCHEME = "file://"  # before the path, which is not escaped
SILENCE_S = 300.0
PIECE_BYTES = 4 << 20
MAX_THREADS = 256

# Not the loop's own few threads, which a hung mount would all take up.
threads = Threads(MAX_THREADS, "mounted")


class Unreadable(Exception):
    """The mount has failed. It is no `OSError`, which a storage node puts down to its own disk."""


@contextlib.asynccontextmanager
async def reading(
    root: str, path: str, own: Sequence[Path] = ()
) -> AsyncIterator[tuple[int, AsyncIterator[bytes]]]:
    """Gives the file's size and its bytes, unless a link or a `..` takes it out of `root`, or it
    is one of the cluster's own files, of which `own` names some.
    """

    def find() -> tuple[FileIO, int]:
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

    async def pieces() -> AsyncIterator[bytes]:
        piece_bytes = min(PIECE_BYTES, size_bytes + 1)
        while piece := await _patiently(lambda: file.read(piece_bytes), path):
            yield piece

    file, size_bytes = await _patiently(find, path)
    try:
        yield size_bytes, pieces()
    finally:
        threads.submit(file.close)


async def _patiently(work: Callable[[], T], path: str) -> T:
    try:
        return await asyncio.wait_for(asyncio.wrap_future(threads.submit(work)), SILENCE_S)
    except OSError as error:
        raise Unreadable(f"{path}: {error.strerror or 'the mount does not answer'}") from None
