"""Keeps the share of the cap that a node was last given.

A restored catalog does not know the share, so it asks the nodes.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

import msgspec

from carousel.common import files
from carousel.common.threads import Threads
from carousel.protocol.storage import Sharing
from carousel.storage.old_copies import old_sharing

log = logging.getLogger(__name__)


class LastShare:
    def __init__(self, path: Path) -> None:
        self._path, self._thread = path, Threads(1, "share").started()
        self._saving: asyncio.Future[None] | None = None
        self._sharing_path = path.with_name("shared-with")
        self.share_bytes: int | None = None
        self.sharing, self.joining = Sharing(), 0
        with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            share, _, joining = path.read_bytes().partition(b"\n")
            self.joining = int(joining or 0)
            if self._sharing_path.exists():
                self.sharing = msgspec.json.decode(self._sharing_path.read_bytes(), type=Sharing)
            else:
                self.sharing = old_sharing(path.parent)
            self.share_bytes = int(share)  # it proves nothing without the other
        self._saved_sharing = self.sharing

    def set(self, share_bytes: int, sharing: Sharing, joining: int = 0) -> None:
        if (new := (share_bytes, sharing, joining)) != (
            self.share_bytes,
            self.sharing,
            self.joining,
        ):
            self.share_bytes, self.sharing, self.joining = new
            self._saving = asyncio.get_running_loop().run_in_executor(
                self._thread, self._save, *new
            )

    def when_saved(self, then: Callable[[], None]) -> None:
        """The leader gives a node's room to others once it has confirmed its smaller share."""
        if self._saving is None or self._saving.done():
            then()
        else:
            self._saving.add_done_callback(lambda _: then())

    def close(self) -> None:
        self._thread.shutdown()

    def _save(self, share_bytes: int, sharing: Sharing, joining: int) -> None:
        """A share may have to shrink on a full disk, so it has a file of its own."""
        try:
            if sharing != self._saved_sharing:
                files.write_atomic(self._sharing_path, msgspec.json.encode(sharing))
                self._saved_sharing = sharing
        except OSError as error:
            log.error("%s cannot be written: %s", self._sharing_path, error)
        try:
            files.write_in_place(self._path, b"%20d\n%20d\n" % (share_bytes, joining))
        except OSError as error:  # the node still has to serve what it has
            log.error("%s cannot be written: %s", self._path, error)
