"""Keeps the leader's description of each open hold of a `collect`, so that no restore forgets it.

The node does not read the descriptions. It hands them to each leader: see core/outputs/saved_holds.
"""

import asyncio
import contextlib
import logging
from pathlib import Path

from carousel.common import files, waits
from carousel.protocol.storage import OutputsChecked, SaveHolds
from carousel.transfer import disk

log = logging.getLogger(__name__)


class SavedHolds:
    """Each hold is one file, which has the hold's id for a name."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._writing = folder, asyncio.Lock()
        self.holds: dict[int, bytes] = {}
        for path in folder.glob("[0-9]*"):
            try:
                self.holds[int(path.name)] = path.read_bytes()
            except (OSError, ValueError) as error:  # the other nodes have the hold too
                log.error("%s cannot be read: %s", path, error)
        self._on_disk = self.holds.copy()

    def follow(self, order: SaveHolds) -> None:
        self.holds = {n: it for n, it in (self.holds | order.holds).items() if n not in order.ended}

    async def flush(self, token: int) -> OutputsChecked:
        """Answer once the disk has all that the node has been told."""
        async with self._writing:
            holds = self.holds
            try:
                await waits.in_thread(lambda: self._write(holds))
            except OSError as error:
                raise disk.failure(error) from None
        return OutputsChecked(token, [])

    def _write(self, holds: dict[int, bytes]) -> None:
        """A new hold may replace one that has ended, so the new holds come first."""
        for number, description in holds.items() - self._on_disk.items():
            files.make_folder(self._folder)
            files.write_atomic(self._folder / str(number), description)
            self._on_disk[number] = description
        for number in self._on_disk.keys() - holds.keys():
            with contextlib.suppress(OSError):  # a later leader says again that it has ended
                (self._folder / str(number)).unlink()
            del self._on_disk[number]
