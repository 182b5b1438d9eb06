"""The disk under a node's two areas, which may have less room than their limits allow.

Only tasks release staged files, and tasks need room for their outputs. So staged files must never
be what stops dispatch: they leave some of the disk free, and count as free themselves.
"""

import asyncio
import contextlib
import math
import os
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from carousel.protocol.base import Message
from carousel.protocol.room import DiskRoom
from carousel.storage.buffer import Buffer
from carousel.storage.outputs import Outputs
from carousel.transfer.wire import SMALL_BYTES

LEAST_FREE_BYTES = 256 << 20  # for dispatch, with the room of the staged files
LAST_FREE_BYTES = 64 << 20  # likewise, without it
UNSTAGED_BYTES, UNSTAGED_FRACTION = 128 << 20, 0.1  # what staged files leave free: the more
LEAST_FREE_FILES, LAST_FREE_FILES = 512, 128  # the first two, in inodes. Staged files leave half
MEASURE_S = 1.0


class _Room(NamedTuple):
    bytes: int
    files: float


class Space:
    def __init__(
        self, buffer_folder: Path, buffer: Buffer, outputs: Outputs, send: Callable[[Message], None]
    ) -> None:
        self._folders = buffer_folder, outputs.layout.folder
        self._buffer, self._outputs = buffer, outputs
        self._send, self._told = send, DiskRoom(None)

    def tell_again(self) -> None:
        """On a new connection, at the next measurement."""
        self._told = DiskRoom(None)

    async def watch(self) -> None:
        while True:
            await asyncio.sleep(MEASURE_S)
            await self.measure()

    async def measure(self) -> None:
        """A disk that gives errors fails the callers' probes, which tells more."""
        before, arriving = self._holdings(), self._buffer.arriving_paths
        with contextlib.suppress(OSError):
            for_buffer, for_outputs, shared = await asyncio.to_thread(self._look, arriving)
            staged_bytes, staged_files, stored_bytes = map(min, before, self._holdings())
            if self._buffer.is_on_own_disk:
                room = _Room(for_buffer.bytes + staged_bytes, for_buffer.files + staged_files)
                self._limit_buffer(room, shared)
            least_bytes = max(LEAST_FREE_BYTES - shared * staged_bytes, LAST_FREE_BYTES)
            least_files = max(LEAST_FREE_FILES - shared * staged_files, LAST_FREE_FILES)
            full = for_outputs.bytes < least_bytes or for_outputs.files < least_files
            self._outputs.set_disk(stored_bytes + for_outputs.bytes, for_outputs.files, full)

    def _holdings(self) -> tuple[int, int, int]:
        buffer, footprint = self._buffer, self._buffer.footprint
        staged_bytes = (buffer.written_bytes + footprint.slack_bytes) * buffer.is_on_own_disk
        return staged_bytes, footprint.files, self._outputs.used_bytes

    def _limit_buffer(self, room: _Room, shared: bool) -> None:
        buffer, footprint = self._buffer, self._buffer.footprint
        left_bytes = self._outputs.limit_bytes - self._outputs.used_bytes
        wanted_bytes = min(left_bytes, UNSTAGED_FRACTION * room.bytes)
        wanted_files = min(left_bytes / SMALL_BYTES + LEAST_FREE_FILES, room.files / 2)
        footprint.most_bytes = room.bytes - shared * max(UNSTAGED_BYTES, wanted_bytes)
        footprint.most_files = room.files - shared * wanted_files
        room_bytes = int(footprint.room_bytes(buffer.used_bytes))
        news = DiskRoom(room_bytes if room_bytes < buffer.share_bytes else None)
        if news != self._told:
            self._send(news)
            self._told = news

    def _look(self, arriving: list[str]) -> tuple[_Room, _Room, bool]:
        """The buffer books an arriving copy in full, so what has come of it counts as free."""
        before = list(map(_taken_bytes, arriving))
        for_buffer, for_outputs = map(_free, self._folders)
        came_bytes = sum(map(min, before, map(_taken_bytes, arriving)))
        for_buffer = _Room(for_buffer.bytes + came_bytes, for_buffer.files)
        if for_outputs.bytes > LAST_FREE_BYTES:
            with contextlib.suppress(OSError):
                self._outputs.layout.keep_ballast()
        devices = {os.stat(folder).st_dev for folder in self._folders}
        return for_buffer, for_outputs, len(devices) == 1


def _taken_bytes(path: str) -> int:
    with contextlib.suppress(OSError):
        found = os.stat(path)
        return min(512 * found.st_blocks, found.st_size)
    return 0


def _free(folder: Path) -> _Room:
    """A file system that makes inodes as it needs them has none in all, or like CephFS -1 free."""
    inodes = os.statvfs(folder)
    limited = inodes.f_files > 0 and inodes.f_favail >= 0
    return _Room(shutil.disk_usage(folder).free, inodes.f_favail if limited else math.inf)
