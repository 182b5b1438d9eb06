"""A backup: one tar file of a manifest, the log's frames, and every blob that the log names."""

import asyncio
import hashlib
import io
import tarfile
import time
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Generator, Iterator
from contextlib import aclosing, closing
from functools import partial
from pathlib import Path
from typing import IO, Any, cast

import msgspec
from aiohttp import web

from carousel.common import files
from carousel.common.streams import consume
from carousel.common.waits import in_thread
from carousel.config import Site
from carousel.consensus import checked, rolls
from carousel.consensus.blobs import BlobStore
from carousel.consensus.folder import Folder
from carousel.consensus.frames import decode_link
from carousel.consensus.history import History, piece_together
from carousel.consensus.interface import BACKUP_PATH
from carousel.errors import BadInput, Conflict, Corrupt, Forbidden, NotFound, Unavailable
from carousel.net import http, security

MANIFEST = "manifest.json"
LOG = "log"
BLOBS = "blobs/"
CHUNK_BYTES = 1 << 20
OWN_TOKEN_ONLY = "a backup holds secrets, so it takes the cluster's own operator token"


class _Versioned(msgspec.Struct):
    format: int


class Manifest(_Versioned):
    cluster: str
    taken_at: float  # seconds since 1970
    sequence: int
    epoch: int


def route(cluster: str, read: Callable[[], Awaitable[History]], blobs: BlobStore) -> web.RouteDef:
    async def send(request: web.Request) -> web.StreamResponse:
        response = web.StreamResponse(headers={"Content-Type": "application/x-tar"})
        async with aclosing(_stream(cluster, await read(), blobs)) as pieces:
            async for piece in pieces:
                await response.prepare(request)
                await response.write(piece)
        await response.write_eof()
        return response

    return web.get(BACKUP_PATH, send)


async def download(site: Site, target: Path) -> Manifest:
    """From the first coordinator that can serve it, whether it leads or not."""
    named, own = (security.token_path(site, "personal"), security.token_path(site, "operator"))
    if named.exists() and not own.exists():
        raise Forbidden(OWN_TOKEN_ONLY)
    failures = []
    async with http.session(site, "operator") as session:
        for node in site.cluster.coordinator:
            try:
                async with session.get(site.url(node) + BACKUP_PATH) as response:
                    await http.check(response)
                    return await _save(site, response.content.iter_any(), target)
            except http.UNREACHABLE as error:
                failures.append(f"{node.name}: {http.explain(site.url(node), error)}")
            except (Unavailable, Corrupt) as error:
                failures.append(f"{node.name}: {error}")
    raise Unavailable(f"no coordinator gave a backup ({'; '.join(failures)})")


async def copy_from_disk(site: Site, name: str, data: Path, target: Path) -> tuple[Manifest, int]:
    """From a stopped coordinator's folder. It may lack what the others acknowledged.

    Also returns how many of its last entries had to be left out, for damage or want of a blob.
    """
    if not data.is_dir():
        raise NotFound(f"{data} does not exist")
    folder = Folder(site, name, data)
    with files.locked_to_read(folder.path):
        found = await in_thread(folder.salvage)
        if not (logs := [*found.histories, *filter(None, [found.remnant])]):
            raise NotFound(f"{folder.path} holds no log")
        blobs = BlobStore(folder.blobs)
        parts = [part for one in logs if (part := await _with_blobs(one, blobs))]
        history = max(parts, key=lambda part: part.head.sequence, default=logs[0])
        manifest = await _save(site, _stream(site.cluster.id, history, blobs), target)
        return manifest, max((found.greatest or logs[0].head).sequence - manifest.sequence, 0)


async def _with_blobs(history: History, blobs: BlobStore) -> History | None:
    """As much of the log as this disk has the blobs for. Only a majority needs to have each."""

    async def has_all(names: list[str]) -> bool:
        if not all([await blobs.has(roll) for roll in rolls.among(names)]):
            return False
        return all([await blobs.has(name) for name in await blobs.unrolled(names)])

    if history.base and not await has_all(history.base.checkpoint.blobs):
        return None
    for link in map(decode_link, history.links):
        if not await has_all(link.blobs):
            return history.through(link.item.sequence - 1)
    return history


def read(
    site: Site, path: Path, keep: Callable[[str, IO[bytes]], None] | None = None
) -> tuple[Manifest, History]:
    """Check every byte of a backup. `keep` is given each blob, once it is found good. It blocks."""
    try:
        with tarfile.open(path, "r:") as tar:
            member = partial(_member, tar, {it.name: it for it in tar}, path)

            def good(name: str) -> IO[bytes]:
                blob = member(BLOBS + name)
                if hashlib.file_digest(cast(Any, blob), "sha256").hexdigest() != name:
                    raise Corrupt(f"{BLOBS}{name} in {path} does not match its checksum")
                return member(BLOBS + name)

            manifest = _manifest(site, path, member(MANIFEST).read())
            history = piece_together([member(LOG).read()]).history
            if history is None or history.head.sequence != manifest.sequence:
                raise Corrupt(f"the log in {path} is damaged")
            for name in rolls.unrolled(history.blobs(), lambda roll: good(roll).read()):
                blob = good(name)
                if keep:
                    keep(name, blob)
            return manifest, history
    except tarfile.TarError as error:
        raise BadInput(f"{path} is not a whole backup: {error}") from None


def _member(
    tar: tarfile.TarFile, members: dict[str, tarfile.TarInfo], path: Path, name: str
) -> IO[bytes]:
    file = tar.extractfile(members[name]) if name in members else None
    if file is None:
        raise BadInput(f"{path} is not a whole backup: it has no {name}")
    return file


def _manifest(site: Site, path: Path, text: bytes) -> Manifest:
    try:
        files.require_format(msgspec.json.decode(text, type=_Versioned).format, path)
        manifest = msgspec.json.decode(text, type=Manifest)
    except msgspec.DecodeError as error:
        raise BadInput(f"{MANIFEST} in {path}: {error}") from None
    if manifest.cluster != site.cluster.id:
        raise Conflict(f"{path} is of the cluster {manifest.cluster}, not of {site.cluster.id}")
    return manifest


async def _save(site: Site, pieces: AsyncIterator[bytes], target: Path) -> Manifest:
    """Campaigns' commands and environments are in it, so only its owner may read it."""
    with files.replacing(target, files.OWNER_ONLY) as file:
        await consume(pieces, file.write)
        file.flush()
        return (await in_thread(lambda: read(site, Path(file.name))))[0]


async def _stream(cluster: str, history: History, blobs: BlobStore) -> AsyncGenerator[bytes, None]:
    head = history.head
    manifest = Manifest(files.FORMAT, cluster, time.time(), head.sequence, head.epoch)
    names = await blobs.unrolled(await asyncio.to_thread(history.blobs))
    with blobs.keeping(names):  # a checkpoint may drop them while a slow reader is served
        for name in names:
            await blobs.obtain(name)
        pieces = _tar(manifest, history, [blobs.path(name) for name in names])
        with closing(pieces):
            while (piece := await in_thread(lambda: next(pieces, None))) is not None:
                yield piece


def _tar(manifest: Manifest, history: History, blobs: list[Path]) -> Generator[bytes, None, None]:
    def member(name: str, size_bytes: int, pieces: Iterator[bytes]) -> Iterator[bytes]:
        info = tarfile.TarInfo(name)
        info.size, info.mtime = size_bytes, int(manifest.taken_at)
        yield info.tobuf()
        yield from pieces
        yield bytes(-size_bytes % tarfile.BLOCKSIZE)

    for name, data in (
        (MANIFEST, msgspec.json.encode(manifest)),
        (LOG, b"".join(history.frames())),
    ):
        yield from member(name, len(data), iter(partial(io.BytesIO(data).read, CHUNK_BYTES), b""))
    for path in blobs:
        yield from member(BLOBS + path.name, path.stat().st_size, checked.watch(path, CHUNK_BYTES))
    yield bytes(2 * tarfile.BLOCKSIZE)
