"""What a node's threads do to the files in its buffer."""

import contextlib
import os
import time
from collections.abc import Callable
from io import FileIO
from pathlib import Path

from carousel.common import streams
from carousel.errors import Conflict
from carousel.net import descriptors
from carousel.storage.copy_table import Records, name_of
from carousel.storage.entry import Entry

COMPARED_AT_ONCE = 256


class Lapsed(Conflict):
    """The order to delete a copy no longer holds."""


def confirm(entry: Entry, path: str) -> None:
    """A disk that hangs must do so here, and not in the unlink, which nothing could call back."""
    if entry.order_holds:
        with contextlib.suppress(OSError):
            os.utime(path)
        if not entry.order_holds():
            raise Lapsed(f"the delete of copy {entry.copy} came too late")


def free(path: str) -> float:
    """Unlink a file, and empty it, or a stalled reader would keep its blocks on the disk."""
    with contextlib.ExitStack() as afterwards:
        try:
            file = afterwards.enter_context(FileIO(path, "r+"))
            afterwards.callback(file.truncate, 0)
        except OSError as error:  # a file too damaged to open can still be unlinked
            if descriptors.are_lacking(error):
                with contextlib.suppress(FileNotFoundError):
                    os.truncate(path, 0)
        Path(path).unlink(missing_ok=True)
    return time.time()


def adler32_of(file: FileIO) -> int:
    with file:
        return streams.adler32_of(os.dup(file.fileno()))


def differences(
    folder: Path, expected: Records, size_of: Callable[[os.DirEntry[str]], int]
) -> tuple[list[int], dict[str, int]]:
    """Return the copies that are not there as expected, and the size of each other entry."""
    sizes, missing = {}, []
    for item in os.scandir(folder):
        with contextlib.suppress(FileNotFoundError):
            sizes[item.name] = size_of(item)
    for first in range(0, len(expected), COMPARED_AT_ONCE):
        for record in expected[first : first + COMPARED_AT_ONCE].tolist():
            if sizes.get(name := name_of(record)) == record[2]:
                del sizes[name]
            else:
                missing.append(record[0])
    return missing, sizes


def tree_bytes(path: Path) -> int:
    return sum(item.lstat().st_size for item in (path, *path.rglob("*")) if not item.is_dir())
