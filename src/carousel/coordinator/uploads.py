"""Tables on their way between a client and the leader."""

import asyncio
import secrets
import shutil
import time
from contextlib import suppress
from pathlib import Path

from aiohttp import web

from carousel.errors import NotFound, TooLarge
from carousel.protocol.api import MAX_UPLOAD_BYTES, UPLOAD_GONE
from carousel.units import size

KEEP_S = 3_600
MAX_KEPT_BYTES = 2 * MAX_UPLOAD_BYTES  # past this, the oldest go early
CHUNK_BYTES = 2**20


class Uploads:
    """They share a disk with the log, and take no more of it than they leave free."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._kept_bytes = 0  # as last counted, with all that has come since
        self._arriving: set[Path] = set()
        self._received: set[Path] = set()  # or still arriving
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()

    def clear(self) -> None:
        """At the end of a term: nobody can use them, and the disk may have to be emptied.

        Answers that are under way are left to finish.
        """
        while self._received:
            with suppress(OSError):
                self._received.pop().unlink()

    def fresh(self) -> Path:
        """Its name is its id."""
        self._make_room(0)
        return self._folder / secrets.token_hex(16)

    def path(self, id: str) -> Path:
        if not (id.isascii() and id.isalnum() and len(id) == 32 and (self._folder / id).exists()):
            raise NotFound(UPLOAD_GONE)
        return self._folder / id

    async def receive(self, request: web.Request) -> Path:
        too_large = TooLarge(f"an upload may have {size(MAX_UPLOAD_BYTES)} at most")
        if (request.content_length or 0) > MAX_UPLOAD_BYTES:
            raise too_large
        self._arriving.add(path := self.fresh())
        self._received.add(path)
        try:
            with path.open("wb") as file:
                async for chunk in request.content.iter_chunked(CHUNK_BYTES):
                    if file.tell() + len(chunk) > MAX_UPLOAD_BYTES:
                        raise too_large
                    self._take_room(len(chunk))
                    await asyncio.to_thread(file.write, chunk)
        except BaseException:
            path.unlink(missing_ok=True)
            raise
        finally:
            self._arriving.remove(path)
        return path

    def _take_room(self, size_bytes: int) -> None:
        if self._kept_bytes + 2 * size_bytes > shutil.disk_usage(self._folder).free:
            most_bytes = self._make_room(size_bytes)
            if self._kept_bytes + size_bytes > most_bytes:
                raise TooLarge(f"the leader's disk has room for {size(most_bytes)} of uploads only")
        self._kept_bytes += size_bytes

    def _make_room(self, coming_bytes: int) -> int:
        """Remove the oldest. Return how much may be kept."""
        found = [(path.stat(), path) for path in self._folder.iterdir()]
        self._kept_bytes = sum(stat.st_size for stat, _ in found)
        room_bytes = self._kept_bytes + shutil.disk_usage(self._folder).free
        self._received &= {path for _, path in found}
        most_bytes = min(MAX_KEPT_BYTES, room_bytes // 2)
        for stat, path in sorted(found, key=lambda pair: pair[0].st_mtime):
            crowded = self._kept_bytes + coming_bytes > most_bytes
            if (crowded or stat.st_mtime < time.time() - KEEP_S) and path not in self._arriving:
                path.unlink()
                self._kept_bytes -= stat.st_size
        return most_bytes
