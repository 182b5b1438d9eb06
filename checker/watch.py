"""Samples one storage node's buffer folder, and records what comes and goes."""

import os
import time
from pathlib import Path

from checker import archive
from checker.record import Recorder

SAMPLE_S = 0.02
HEARTBEAT_S = 1.0
# A whole copy is renamed once it is checked, and again once it is synced.
RENAMES = 2


class Folder:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._known: dict[tuple, int | None] = {}

    def scan(self) -> tuple[int, set[int]]:
        """The bytes in all files, partial and stray ones too, and the archive's good copies."""
        total_bytes, known = 0, {}
        for parent, _, names in os.walk(self._path):
            for name in names:
                path = Path(parent, name)
                try:
                    stat = path.stat()
                    key = (stat.st_ino, stat.st_size, stat.st_mtime_ns)
                    if key not in known:
                        known[key] = self._identify(key, path)
                        total_bytes += stat.st_size
                except FileNotFoundError:
                    continue
        self._known = known
        return total_bytes, set(known.values()) - {None}

    def sample(self, held: set[int]) -> tuple[int, set[int]]:
        """A scan that looks again for these copies, since a rename can hide one from a listing."""
        total_bytes, good = self.scan()
        for _ in range(RENAMES):
            if held - good:
                good |= held & self.scan()[1]
        return total_bytes, good

    def _identify(self, key: tuple, path: Path) -> int | None:
        return self._known[key] if key in self._known else archive.identify(path.read_bytes())


def run(recorder: Recorder, node: str, buffer: Path) -> None:
    folder = Folder(buffer)
    held: set[int] = set()
    last_bytes, written_at, previous_at, first = 0, 0.0, recorder.now(), True
    while True:
        scanned_at = recorder.now()
        total_bytes, good = folder.sample(held)
        if (
            first
            or good != held
            or total_bytes != last_bytes
            or scanned_at > written_at + HEARTBEAT_S
        ):
            recorder.add(
                "buffer",
                node=node,
                bytes=total_bytes,
                since=previous_at,
                first=first,
                came=sorted(good - held),
                went=sorted(held - good),
            )
            written_at = scanned_at
        held, last_bytes, previous_at, first = good, total_bytes, scanned_at, False
        time.sleep(SAMPLE_S)
