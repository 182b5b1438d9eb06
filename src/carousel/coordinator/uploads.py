"""Tables on their way between a client and the leader."""

import asyncio
import secrets
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

from aiohttp import web

from carousel.common.units import size
from carousel.errors import NotFound, TooLarge
from carousel.protocol.api import MAX_UPLOAD_BYTES, UPLOAD_GONE

KEEP_S = 3_600
MAX_KEPT_BYTES = 2 * MAX_UPLOAD_BYTES  # past this, the oldest go early
CHUNK_BYTES = 2**20


@dataclass(slots=True)
class _File:
    made_at: float = field(default_factory=time.monotonic)
    size_bytes: int = 0
    received: bool = False  # and not an answer
    arriving: bool = False


class Uploads:
    """They share a disk with the log, and take no more of it than they leave free."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._files: dict[Path, _File] = {}  # the oldest first
        self._kept_bytes = 0
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()

    def clear(self) -> None:
        """At the end of a term: nobody can use them, and the disk may have to be emptied.

        Answers that are under way are left to finish.
        """
        for path in [path for path, file in self._files.items() if file.received]:
            with suppress(OSError):
                self.discard(path)

    def fresh(self) -> Path:
        """Return a path for a file that may stay for an hour. Its name is its id."""
        self._make_room(MAX_KEPT_BYTES)
        self._files[path := self._folder / secrets.token_hex(16)] = _File()
        return path

    def settle(self, path: Path) -> None:
        """Count an answer that is left for its caller to fetch, or forget it if there is none."""
        if not path.exists():
            self.discard(path)
        elif file := self._files.get(path):
            file.size_bytes = path.stat().st_size
            self._kept_bytes += file.size_bytes

    def discard(self, path: Path) -> None:
        self._kept_bytes -= self._files.pop(path, _File()).size_bytes
        path.unlink(missing_ok=True)

    @contextmanager
    def lent(self, table: bytes) -> Iterator[Path]:
        """Keep a small table, which came inside a request, for as long as that request takes."""
        self._files[path := self.fresh()].arriving = True
        try:
            path.write_bytes(table)
            yield path
        finally:
            self.discard(path)

    def path(self, id: str) -> Path:
        if not (id.isascii() and id.isalnum() and len(id) == 32 and (self._folder / id).exists()):
            raise NotFound(UPLOAD_GONE)
        return self._folder / id

    async def receive(self, request: web.Request) -> Path:
        too_large = TooLarge(f"an upload may have {size(MAX_UPLOAD_BYTES)} at most")
        if (request.content_length or 0) > MAX_UPLOAD_BYTES:
            raise too_large
        path = self.fresh()
        kept = self._files[path] = _File(received=True, arriving=True)
        try:
            with path.open("wb") as file:
                async for chunk in request.content.iter_chunked(CHUNK_BYTES):
                    if file.tell() + len(chunk) > MAX_UPLOAD_BYTES:
                        raise too_large
                    self._take_room(path, len(chunk))
                    await asyncio.to_thread(file.write, chunk)
        except BaseException:
            self.discard(path)
            raise
        finally:
            kept.arriving = False
        return path

    def _take_room(self, path: Path, size_bytes: int) -> None:
        room_bytes = self._kept_bytes + shutil.disk_usage(self._folder).free
        most_bytes = min(MAX_KEPT_BYTES, room_bytes // 2)
        self._make_room(most_bytes - size_bytes)
        if self._kept_bytes + size_bytes > room_bytes // 2:
            raise TooLarge(f"the leader's disk has room for {size(most_bytes)} of uploads only")
        if file := self._files.get(path):  # unless the term has ended
            file.size_bytes += size_bytes
            self._kept_bytes += size_bytes

    def _make_room(self, most_bytes: int) -> None:
        """Remove those that have had their hour, and then the oldest, until few enough are left."""
        doomed, left_bytes, too_early = [], self._kept_bytes, time.monotonic() - KEEP_S
        for path, file in self._files.items():
            if file.made_at > too_early and left_bytes <= most_bytes:
                break
            if not file.arriving and (file.size_bytes or file.made_at <= too_early):
                doomed.append(path)
                left_bytes -= file.size_bytes
        for path in doomed:
            self.discard(path)
