"""Sent files that wait for a campaign to name them. Any owner can add some, so they are bounded.

The log never relies on one: it is copied among the blobs before a record names it. So each
coordinator removes them by itself, at any time.
"""

import shutil
import time
from collections import Counter
from collections.abc import Container
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from carousel import files
from carousel.consensus import room
from carousel.errors import TooLarge
from carousel.waits import in_thread

KEEP_S = 24 * 3_600
MAX_BYTES, MAX_DISK_FRACTION = 2 * 10**9, 1 / 8  # of what would be free without them
LEAST_BYTES = 2**16  # a file counts as at least this, which bounds their number too


class _File(NamedTuple):
    sent_at: float
    path: Path  # its name, a dot, and its sender's
    size_bytes: int

    @property
    def sender(self) -> str:
        return self.path.name.partition(".")[2]


class Lobby:
    def __init__(self, folder: Path, in_use: Container[str]) -> None:
        self._folder, self._in_use = folder, in_use
        self._files: dict[str, _File] = {}  # the oldest first
        self._sent_bytes = Counter[str]()  # by sender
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
        """Remove those that have had their day. While the rest take too much room, the sender who
        has the most loses the oldest, so one who floods the lobby pushes out nobody else.
        """
        expired = []
        for name, file in self._files.items():
            if file.sent_at > time.time() - KEEP_S:
                break
            expired += [name] * (name not in self._in_use and name != but)
        for name in expired:
            self._remove(name)
        if not (shares := +self._sent_bytes):
            return
        room_bytes = shares.total() + shutil.disk_usage(self._folder.parent).free
        while shares and self._sent_bytes.total() > min(MAX_BYTES, MAX_DISK_FRACTION * room_bytes):
            ((sender, _),) = shares.most_common(1)
            theirs = (name for name, file in self._files.items() if file.sender == sender)
            if oldest := next((it for it in theirs if it not in self._in_use and it != but), None):
                shares[sender] -= self._files[oldest].size_bytes
                self._remove(oldest)
            else:
                del shares[sender]

    def _enter(self, file: _File) -> None:
        name = file.path.name.partition(".")[0]
        if name in self._files:
            self._remove(name, but=file.path)
        self._files[name] = file
        self._sent_bytes[file.sender] += file.size_bytes

    def _remove(self, name: str, but: Path | None = None) -> None:
        file = self._files.pop(name)
        self._sent_bytes[file.sender] -= file.size_bytes
        if file.path != but:
            with suppress(OSError):  # the next start finds it again
                file.path.unlink()


def _listed(path: Path) -> _File:
    facts = path.stat()
    return _File(facts.st_mtime, path, max(facts.st_size, LEAST_BYTES))
