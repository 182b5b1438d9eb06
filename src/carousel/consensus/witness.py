"""A witness: a storage node that keeps the head of the log, so that an old disk can be told."""

import asyncio
import os
import secrets
import struct
import zlib
from pathlib import Path

import msgspec
from aiohttp import web

from carousel import files
from carousel.config import Site
from carousel.consensus.calls import procedure
from carousel.consensus.frames import FORMAT, Head
from carousel.storage.streams import in_thread

PATH = "/v1/witness"
# Two slots, written in turn, so that a torn write leaves the one before.
SLOT_BYTES = 4_096
_SLOT_HEADER = struct.Struct("<II")  # the body's size and its CRC-32


class Ask(msgspec.Struct, array_like=True):
    """With no fields set, it only reads."""

    seal: int = 0  # from now on, refuse the marks of earlier generations
    mark: Head | None = None
    # The answer's `incarnation`, as the leader knew it before it last heard from a majority.
    # This keeps a late message from passing for news with a witness that has lost its disk.
    incarnation: str = ""


class Testimony(msgspec.Struct, array_like=True):
    incarnation: str  # new at each start
    current: bool  # it has taken a mark since it started, so its disk cannot be an old one
    sealed: int
    mark: Head | None


class _Kept(msgspec.Struct, array_like=True, frozen=True):
    writes: int = 0
    sealed: int = 0
    mark: Head | None = None


class Witness:
    def __init__(self, folder: Path, owner: str) -> None:
        files.check_format(folder, "witness", FORMAT, owner)
        self._path = folder / "mark"
        if not self._path.exists():
            files.write_atomic(self._path, bytes(2 * SLOT_BYTES))
        self._kept = _read(self._path.read_bytes())
        self._incarnation = secrets.token_hex(8)
        self._current = False
        self._lock = asyncio.Lock()

    async def answer(self, ask: Ask) -> Testimony:
        async with self._lock:
            sealed, mark, current = max(self._kept.sealed, ask.seal), self._kept.mark, self._current
            if ask.mark and ask.incarnation == self._incarnation and ask.mark.generation >= sealed:
                sealed, mark, current = ask.mark.generation, max(ask.mark, mark or ask.mark), True
            if (sealed, mark) != (self._kept.sealed, self._kept.mark):
                await in_thread(lambda: self._write(_Kept(self._kept.writes + 1, sealed, mark)))
            self._current = current
            return Testimony(self._incarnation, current, sealed, mark)

    def _write(self, kept: _Kept) -> None:
        body = msgspec.msgpack.encode(kept)
        with self._path.open("r+b", buffering=0) as file:
            file.seek(kept.writes % 2 * SLOT_BYTES)
            file.write(_SLOT_HEADER.pack(len(body), zlib.crc32(body)) + body)
            os.fdatasync(file)
        self._kept = kept


def _read(data: bytes) -> _Kept:
    found = [_Kept()]
    for start in range(0, len(data) - SLOT_BYTES + 1, SLOT_BYTES):
        size_bytes, checksum = _SLOT_HEADER.unpack_from(data, start)
        body = data[start + _SLOT_HEADER.size :][:size_bytes]
        if body and zlib.crc32(body) == checksum:
            found.append(msgspec.msgpack.decode(body, type=_Kept))
    return max(found, key=lambda kept: kept.writes)


def routes(site: Site, data: Path) -> list[web.RouteDef]:
    """For every storage node to serve, with the role `node`."""
    return [procedure(PATH, Ask, Witness(data / "witness", site.cluster.id).answer)]
