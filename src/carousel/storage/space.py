"""The disk under a node's two areas, which may have less room than their limits allow.

Only tasks release staged files, and tasks need room for their outputs. So staged files must never
be what stops dispatch: they leave some of the disk free, and count as free themselves.
"""

import asyncio
import contextlib
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from carousel.protocol.base import Message
from carousel.protocol.room import DiskRoom
from carousel.storage.buffer import Buffer
from carousel.storage.outputs import Outputs

LEAST_FREE_BYTES = 256 << 20  # for dispatch, with the room of the staged files
LAST_FREE_BYTES = 64 << 20  # likewise, without it
UNSTAGED_BYTES, UNSTAGED_FRACTION = 128 << 20, 0.1  # what staged files leave free: the more
MEASURE_S = 1.0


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
        buffer, outputs = self._buffer, self._outputs
        staged_bytes, stored_bytes = buffer.written_bytes, outputs.used_bytes
        with contextlib.suppress(OSError):
            buffer_free, outputs_free, shared = await asyncio.to_thread(self._look)
            staged_bytes = min(staged_bytes, buffer.written_bytes)
            room_bytes = buffer_free + staged_bytes
            wanted_bytes = min(
                outputs.limit_bytes - outputs.used_bytes, UNSTAGED_FRACTION * room_bytes
            )
            buffer.disk_bytes = room_bytes - shared * max(UNSTAGED_BYTES, wanted_bytes)
            short = buffer.disk_bytes < buffer.share_bytes
            if (room := DiskRoom(max(int(buffer.disk_bytes), 0) if short else None)) != self._told:
                self._send(room)
                self._told = room
            full = outputs_free + shared * staged_bytes < LEAST_FREE_BYTES
            stored_bytes = min(stored_bytes, outputs.used_bytes)
            outputs.set_disk(stored_bytes + outputs_free, full or outputs_free < LAST_FREE_BYTES)

    def _look(self) -> tuple[int, int, bool]:
        buffer_free, outputs_free = (shutil.disk_usage(folder).free for folder in self._folders)
        if outputs_free > LAST_FREE_BYTES:
            with contextlib.suppress(OSError):
                self._outputs.layout.keep_ballast()
        devices = {os.stat(folder).st_dev for folder in self._folders}
        return buffer_free, outputs_free, len(devices) == 1
