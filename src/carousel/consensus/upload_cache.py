"""Sent files that wait for a campaign to name them. Any owner can add some, so they are bounded.

The log never relies on one: it is copied among the blobs before a record names it. So each
coordinator removes them by itself, at any time.
"""

import shutil
import time
from collections import Counter, defaultdict
from collections.abc import Container
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from carousel.common import files
from carousel.common.waits import in_thread
from carousel.consensus import room
from carousel.errors import TooLarge

KEEP_S = 24 * 3_600
MAX_BYTES, MAX_DISK_FRACTION = 2 * 10**9, 1 / 8  # of what would be free without them
# The files of one submission must all be here at once, so those just sent may take more of it.
FRESH_S, FRESH_DISK_FRACTION = 600, 1 / 2
LEAST_BYTES = 2**16  # a file counts as at least this, which bounds their number too


class _File(NamedTuple):
    sent_at: float
    path: Path  # its name, a dot, and its sender's
    size_bytes: int
    sender: str


class UploadCache:
    def __init__(self, folder: Path, in_use: Container[str]) -> None:
        self._folder, self._in_use = folder, in_use
        self._files: dict[str, _File] = {}  # the oldest first
        self._size_bytes = 0
        for file in sorted(map(_listed, folder.glob("*.*"))):
            self._enter(file)

    def path(self, name: str) -> Path | None:
        """Say where the file is. Whoever reads it must check it."""
        return file.path if (file := self._files.get(name)) else None

    async def add(self, draft: Path, name: str, sender: str) -> None:
        """Take the file over, durably, and begin its day anew."""
        if draft.stat().st_size > shutil.disk_usage(draft.parent).free:
            raise TooLarge("a coordinator's disk has too little room for this sent file")
        path = self._folder / f"{name}.{Path(sender).name}"

        def store() -> None:
            files.make_folder(self._folder)
            files.sync(draft)

        with room.writing(self._folder):
            await in_thread(store)
            self._enter(_listed(draft.replace(path)))
            self.trim(but=name)
            await in_thread(lambda: files.sync(self._folder))

    def trim(self, but: str = "") -> None:
        """Remove those that have had their day, and those for which there is no room."""
        now, expired = time.time(), []
        for name, file in self._files.items():
            if file.sent_at > now - KEEP_S:
                break
            expired += [name] * (name not in self._in_use and name != but)
        for name in expired:
            self._remove(name)
        if self._is_crowded():
            stale = {name: it for name, it in self._files.items() if it.sent_at < now - FRESH_S}
            self._fit(stale, self._room_bytes(MAX_DISK_FRACTION), but)
            self._fit(dict(self._files), self._room_bytes(FRESH_DISK_FRACTION), but)

    def note_copied(self, name: str) -> None:
        """Give up a file that is among the blobs now, if room is short."""
        if name in self._files and self._is_crowded():
            self._remove(name)

    def _is_crowded(self) -> bool:
        return self._size_bytes > self._room_bytes(MAX_DISK_FRACTION)

    def _room_bytes(self, fraction: float) -> float:
        free_bytes = self._size_bytes + shutil.disk_usage(self._folder.parent).free
        return min(MAX_BYTES, fraction * free_bytes)

    def _fit(self, among: dict[str, _File], room_bytes: float, but: str) -> None:
        """While these take more room, the sender who has the most loses the oldest. So one who
        floods the cache pushes out nobody else.
        """
        shares, spare = Counter[str](), defaultdict[str, list[str]](list)
        for name, file in reversed(among.items()):
            shares[file.sender] += file.size_bytes
            spare[file.sender] += [name] * (name not in self._in_use and name != but)
        excess_bytes = shares.total() - room_bytes
        while shares and excess_bytes > 0:
            ((sender, _),) = shares.most_common(1)
            if spare[sender]:
                self._remove(oldest := spare[sender].pop())
                shares[sender] -= among[oldest].size_bytes
                excess_bytes -= among[oldest].size_bytes
            else:
                del shares[sender]

    def _enter(self, file: _File) -> None:
        name = file.path.name.partition(".")[0]
        if name in self._files:
            self._remove(name, but=file.path)
        self._files[name] = file
        self._size_bytes += file.size_bytes

    def _remove(self, name: str, but: Path | None = None) -> None:
        file = self._files.pop(name)
        self._size_bytes -= file.size_bytes
        if file.path != but:
            with suppress(OSError):  # the next start finds it again
                file.path.unlink()


def _listed(path: Path) -> _File:
    facts, sender = path.stat(), path.name.partition(".")[2]
    return _File(facts.st_mtime, path, max(facts.st_size, LEAST_BYTES), sender)
