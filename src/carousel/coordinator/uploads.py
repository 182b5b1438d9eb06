"""Tables on their way between a client and the leader."""

import asyncio
import secrets
import shutil
import time
from pathlib import Path

from aiohttp import web

from carousel.errors import NotFound, TooLarge
from carousel.protocol.api import MAX_UPLOAD_BYTES
from carousel.units import size

KEEP_S = 3_600
MAX_KEPT_BYTES = 2 * MAX_UPLOAD_BYTES  # past this, the oldest go early
CHUNK_BYTES = 2**20


class Uploads:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()

    def fresh(self) -> Path:
        """Its name is its id."""
        kept_bytes = 0
        found = [(path.stat(), path) for path in self._folder.iterdir()]
        for stat, path in sorted(found, key=lambda pair: -pair[0].st_mtime):
            kept_bytes += stat.st_size
            if kept_bytes > MAX_KEPT_BYTES or stat.st_mtime < time.time() - KEEP_S:
                path.unlink()
        return self._folder / secrets.token_hex(16)

    def path(self, id: str) -> Path:
        if not (id.isascii() and id.isalnum() and len(id) == 32 and (self._folder / id).exists()):
            raise NotFound("this leader has no such upload: upload the table again")
        return self._folder / id

    async def receive(self, request: web.Request) -> Path:
        too_large = TooLarge(f"an upload may have {size(MAX_UPLOAD_BYTES)} at most")
        if (request.content_length or 0) > MAX_UPLOAD_BYTES:
            raise too_large
        path = self.fresh()
        try:
            with path.open("wb") as file:
                async for chunk in request.content.iter_chunked(CHUNK_BYTES):
                    if file.tell() + len(chunk) > MAX_UPLOAD_BYTES:
                        raise too_large
                    await asyncio.to_thread(file.write, chunk)
        except BaseException:
            path.unlink(missing_ok=True)
            raise
        return path
