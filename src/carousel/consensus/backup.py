"""A backup: one tar file of a manifest, the log's frames, and every blob that the log names."""

import asyncio
import io
import os
import tarfile
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from contextlib import ExitStack
from typing import BinaryIO

import msgspec
from aiohttp import web

from carousel.consensus.blobs import BlobStore
from carousel.consensus.frames import FORMAT
from carousel.consensus.history import History
from carousel.consensus.interface import BACKUP_PATH
from carousel.storage.streams import in_thread

MANIFEST = "manifest.json"
LOG = "log"
BLOBS = "blobs/"
CHUNK_BYTES = 1 << 20


class Manifest(msgspec.Struct):
    format: int
    cluster: str
    taken_at: float  # seconds since 1970
    sequence: int
    epoch: int


def route(cluster: str, read: Callable[[], Awaitable[History]], blobs: BlobStore) -> web.RouteDef:
    async def send(request: web.Request) -> web.StreamResponse:
        history = await read()
        names = await asyncio.to_thread(history.blobs)
        paths = [blobs.path(name) for name in names]
        for name in names:
            await blobs.obtain(name)
        head = history.head
        manifest = Manifest(FORMAT, cluster, time.time(), head.sequence, head.epoch)
        with ExitStack() as stack:
            # Opened at once, since a checkpoint may drop them while a slow reader is served.
            opened = {path.name: stack.enter_context(path.open("rb")) for path in paths}
            pieces = _tar(manifest, history, opened)
            response = web.StreamResponse(headers={"Content-Type": "application/x-tar"})
            await response.prepare(request)
            while (piece := await in_thread(lambda: next(pieces, None))) is not None:
                await response.write(piece)
        await response.write_eof()
        return response

    return web.get(BACKUP_PATH, send)


def _tar(manifest: Manifest, history: History, blobs: Mapping[str, BinaryIO]) -> Iterator[bytes]:
    def member(name: str, size_bytes: int, read: Callable[[int], bytes]) -> Iterator[bytes]:
        info = tarfile.TarInfo(name)
        info.size, info.mtime = size_bytes, int(manifest.taken_at)
        yield info.tobuf()
        while piece := read(CHUNK_BYTES):
            yield piece
        yield bytes(-size_bytes % tarfile.BLOCKSIZE)

    for name, data in (
        (MANIFEST, msgspec.json.encode(manifest)),
        (LOG, b"".join(history.frames())),
    ):
        yield from member(name, len(data), io.BytesIO(data).read)
    for name, file in blobs.items():
        yield from member(BLOBS + name, os.fstat(file.fileno()).st_size, file.read)
    yield bytes(2 * tarfile.BLOCKSIZE)
