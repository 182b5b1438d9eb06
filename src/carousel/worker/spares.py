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
NAME = "spare"
KEEP_S = 2.0
ROOM_FACTOR = 4  # a spare is kept only if the disk has so many times its size free


def set_aside(spent: Path, like: Path, spare: Path) -> None:
    """Move a spent input, unless it is of no use: a command may have linked it into its output,
    marked it, or put anything in its place. `like` is another file that the worker made.
    """
    with contextlib.suppress(OSError):
        info = spent.lstat()
        ours = stat.S_ISREG(info.st_mode) and info.st_nlink == 1 and spent.resolve() == spent
        if not ours or info.st_size < LEAST_BYTES or _marks(spent) != _marks(like):
            return
        if shutil.disk_usage(spent).free < ROOM_FACTOR * info.st_size:
            return
        spare.parent.mkdir()
        spent.rename(spare)


def _marks(path: Path) -> list[object]:
    """What stays with a file that is written over. Some file systems have no attributes."""
    marks: list[object] = [(info := path.lstat()).st_mode, info.st_uid, info.st_gid]
    with contextlib.suppress(OSError):
        marks += ((name, os.getxattr(path, name)) for name in sorted(os.listxattr(path)))
    return marks


class Spares:
    def __init__(self, discard: Callable[[str], None]) -> None:
        self._discard = discard
        self._kept: dict[str, tuple[int, asyncio.TimerHandle]] = {}

    def add(self, folder: str) -> None:
        """Keep the folder, if a spare has been set aside in it."""
        with contextlib.suppress(OSError):
            size_bytes, later = os.stat(f"{folder}/{NAME}").st_size, asyncio.get_running_loop()
            self._kept[folder] = size_bytes, later.call_later(KEEP_S, self._expire, folder)

    def take(self, size_bytes: int, to: str) -> str:
        """Move the folder of the nearest in size, and return `to`. Return nothing if none suits."""
        if size_bytes < LEAST_BYTES or not self._kept:
            return ""
        folder = min(self._kept, key=lambda folder: abs(self._kept[folder][0] - size_bytes))
        self._kept.pop(folder)[1].cancel()
        with contextlib.suppress(OSError):
            os.rename(folder, to)
        return to

    def close(self) -> None:
        for _, timer in self._kept.values():
            timer.cancel()

    def _expire(self, folder: str) -> None:
        del self._kept[folder]
        self._discard(folder)
