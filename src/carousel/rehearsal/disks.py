"""Measures the bytes that are really in the buffer folders, whatever any node believes."""

import contextlib
import os
import threading
import time
from pathlib import Path
from typing import Self

LEAST_PAUSE_S = 0.05
# A walk of a large buffer is slow, and the rehearsal should not lose a core to it.
PAUSE_PER_WALK = 10


def bytes_at_once(folders: list[Path]) -> int:
    """No more than the folders held at one instant, though files come and go meanwhile.

    A file counts only if a second walk finds it too: it was then on disk between the walks, and
    at least as large as at the first.
    """
    first, second = _walk(folders), _walk(folders)
    return sum(size for key, size in first.items() if key in second)


def _walk(folders: list[Path]) -> dict[tuple[str, int], int]:
    sizes = {}
    for folder in folders:
        for parent, _, names in os.walk(folder):
            for name in names:
                path = os.path.join(parent, name)
                with contextlib.suppress(FileNotFoundError):
                    info = os.stat(path)
                    sizes[path, info.st_ino] = info.st_size
    return sizes


class DiskWatch:
    """Samples in a thread, for as long as its `with` block lasts."""

    def __init__(self, folders: list[Path]) -> None:
        self._folders = folders
        self._stop = threading.Event()
        self._thread = threading.Thread(target=self._watch, name="disk watch")
        self.samples = self.peak_bytes = 0

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._thread.join()

    def now_bytes(self) -> int:
        return bytes_at_once(self._folders)

    def _watch(self) -> None:
        pause_s = 0.0
        while not self._stop.wait(pause_s):
            began = time.monotonic()
            self.peak_bytes = max(self.peak_bytes, self.now_bytes())
            self.samples += 1
            pause_s = max(LEAST_PAUSE_S, PAUSE_PER_WALK * (time.monotonic() - began))
