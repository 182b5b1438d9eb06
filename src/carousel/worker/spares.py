"""Spent inputs, for the next attempts to write theirs over.

Most of what a file costs the kernel is getting its pages and giving them back, not filling them.
"""

import asyncio
import contextlib
import os
import shutil
import stat
from collections.abc import Callable
from pathlib import Path

LEAST_BYTES = 4 << 20  # a smaller file is not worth the calls
KEEP_S = 2.0
ROOM_FACTOR = 4  # a spare is kept only if the disk has so many times its size free


def set_aside(spent: Path, like: Path, spare: Path) -> int:
    """It blocks. Returns the size, or 0 if the file is of no use: a command may have linked it into
    its output, marked it, or put anything in its place. `like` is another file that the worker
    made.
    """
    try:
        info = spent.lstat()
        ours = stat.S_ISREG(info.st_mode) and info.st_nlink == 1 and spent.resolve() == spent
        if not ours or info.st_size < LEAST_BYTES or _marks(spent) != _marks(like):
            return 0
        if shutil.disk_usage(spent).free < ROOM_FACTOR * info.st_size:
            return 0
        spare.parent.mkdir()
        spent.rename(spare)
    except OSError:
        return 0
    return info.st_size


def _marks(path: Path) -> list[object]:
    """What stays with a file that is written over. Some file systems have no attributes."""
    marks: list[object] = [(info := path.lstat()).st_mode, info.st_uid, info.st_gid]
    with contextlib.suppress(OSError):
        marks += ((name, os.getxattr(path, name)) for name in sorted(os.listxattr(path)))
    return marks


class Spares:
    def __init__(self, discard: Callable[[Path], None]) -> None:
        self._discard = discard
        self._kept: dict[Path, tuple[int, asyncio.TimerHandle]] = {}

    def add(self, path: Path, size_bytes: int) -> None:
        self._kept[path] = (
            size_bytes,
            asyncio.get_running_loop().call_later(KEEP_S, self._expire, path),
        )

    def take(self, size_bytes: int) -> Path | None:
        """The nearest in size. It is the caller's from now on."""
        if size_bytes < LEAST_BYTES or not self._kept:
            return None
        path = min(self._kept, key=lambda path: abs(self._kept[path][0] - size_bytes))
        self._kept.pop(path)[1].cancel()
        return path

    def close(self) -> None:
        for _, timer in self._kept.values():
            timer.cancel()

    def _expire(self, path: Path) -> None:
        del self._kept[path]
        self._discard(path)
