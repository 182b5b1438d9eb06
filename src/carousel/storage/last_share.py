"""The share of the cap that a node was last given. A restored catalog knows only an older one."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from carousel import files

log = logging.getLogger(__name__)


class LastShare:
    def __init__(self, path: Path) -> None:
        self._path, self._thread = path, ThreadPoolExecutor(1, "share")
        self._saving: asyncio.Future[None] | None = None
        self.share_bytes: int | None
        try:
            self.share_bytes = int(path.read_bytes())
        except (OSError, ValueError):
            self.share_bytes = None

    def set(self, share_bytes: int) -> None:
        if share_bytes != self.share_bytes:
            self.share_bytes, loop = share_bytes, asyncio.get_running_loop()
            self._saving = loop.run_in_executor(self._thread, self._save, share_bytes)

    def when_saved(self, then: Callable[[], None]) -> None:
        """The leader gives a node's room to others once it has confirmed its smaller share."""
        if self._saving is None or self._saving.done():
            then()
        else:
            self._saving.add_done_callback(lambda _: then())

    def close(self) -> None:
        self._thread.shutdown()

    def _save(self, share_bytes: int) -> None:
        try:
            files.write_in_place(self._path, b"%20d\n" % share_bytes)
        except OSError as error:  # the node still has to serve what it has
            log.error("%s cannot be written: %s", self._path, error)
