"""A witness: a storage node that keeps the head of the log, so that an old disk can be told."""

import asyncio
import os
import secrets
import struct
import zlib
from contextlib import suppress
from pathlib import Path

import msgspec
from aiohttp import web
from msgspec.structs import replace

from carousel.common import files
from carousel.config import Site
from carousel.consensus.calls import Scribe, procedure
from carousel.consensus.frames import Head
from carousel.errors import CarouselError

PATH = "/v1/witness"
FOLDER = "witness"  # in a storage node's data folder
# Two slots, written in turn, so that a torn write leaves the one before.
SLOT_BYTES = 4_096
_SLOT_HEADER = struct.Struct("<II")  # the body's size and its CRC-32


class Handover(msgspec.Struct, array_like=True, frozen=True):
    """Says that the logs up to `generation` have passed to other coordinators or witnesses.

    Such a log may start only to finish that change, which `rosters` names by its two digests.
    """

    generation: int
    rosters: tuple[str, str] | None = None  # None once the change is known to be finished


class Ask(msgspec.Struct, array_like=True):
    """With no fields set, it only reads."""

    seal: int = 0  # from now on, refuse the marks of earlier generations
    mark: Head | None = None
    # The answer's `incarnation`, as the leader knew it before it last heard from a majority.
    # This keeps a late message from passing for news with a witness that has lost its disk.
    incarnation: str = ""
    handover: Handover | None = None
    sealer: str = ""  # drawn by one who must know whether the seal is its own
    restores: bool = False  # the seal is a restore's


class WitnessReply(msgspec.Struct, array_like=True, frozen=True):
    incarnation: str  # new at each start
    current: bool  # it has taken a mark since it started, so its disk cannot be an old one
    sealed: int
    mark: Head | None
    handover: Handover | None = None
    sealer: str = ""  # of the first to ask for `sealed`, unless it has restarted since
    restored: int = 0  # the last seal that was a restore's


class _Slot(msgspec.Struct, array_like=True):
    writes: int = 0
    sealed: int = 0
    mark: Head | None = None
    handover: Handover | None = None
    restored: int = 0


def hear(known: WitnessReply, ask: Ask) -> WitnessReply:
    """What a witness knows after a request. It answers with that, once it is on its disk."""
    sealed, mark = max(known.sealed, ask.seal), ask.mark
    if sealed > known.sealed:
        known = replace(known, sealer=ask.sealer)
    if ask.restores:
        known = replace(known, restored=max(known.restored, ask.seal))
    new, old = ask.handover, known.handover
    if new and (old is None or new.generation > old.generation):
        known = replace(known, handover=new)
    if mark and ask.incarnation == known.incarnation and mark.generation >= sealed:
        latest = max(mark, known.mark or mark)
        return replace(known, current=True, sealed=mark.generation, mark=latest)
    return replace(known, sealed=sealed)


class Witness:
    def __init__(self, folder: Path, owner: str) -> None:
        files.claim_folder(folder, "witness", owner)
        self._path = folder / "mark"
        if not self._path.exists():
            files.write_atomic(self._path, bytes(2 * SLOT_BYTES))
        files.sync(self._path)  # its last process may have died between a write and the fsync
        slot = _read(self._path.read_bytes())
        self._writes = slot.writes
        self._known = WitnessReply(
            secrets.token_hex(8),
            False,
            slot.sealed,
            slot.mark,
            slot.handover,
            restored=slot.restored,
        )
        self._lock = asyncio.Lock()
        self._scribe = Scribe()

    async def answer(self, ask: Ask) -> WitnessReply:
        async with self._lock:
            known = hear(self._known, ask)
            if _stored(known) != _stored(self._known):
                await self._scribe.do(lambda: self._write(known))
            self._known = known
            return known

    def _write(self, known: WitnessReply) -> None:
        writes = self._writes + 1
        body = msgspec.msgpack.encode(_Slot(writes, *_stored(known)))
        with files.naming(self._path), self._path.open("r+b", buffering=0) as file:
            file.seek(writes % 2 * SLOT_BYTES)
            file.write(_SLOT_HEADER.pack(len(body), zlib.crc32(body)) + body)
            os.fdatasync(file)
        self._writes = writes


def _stored(known: WitnessReply) -> tuple[int, Head | None, Handover | None, int]:
    return known.sealed, known.mark, known.handover, known.restored


def _read(data: bytes) -> _Slot:
    found = [_Slot()]
    for start in range(0, len(data) - SLOT_BYTES + 1, SLOT_BYTES):
        size_bytes, checksum = _SLOT_HEADER.unpack_from(data, start)
        body = data[start + _SLOT_HEADER.size :][:size_bytes]
        if body and zlib.crc32(body) == checksum:
            found.append(msgspec.msgpack.decode(body, type=_Slot))
    return max(found, key=lambda slot: slot.writes)


def routes(site: Site, data: Path) -> list[web.RouteDef]:
    """For every storage node to serve, with the role `node`."""
    return [procedure(PATH, Ask, Witness(data / FOLDER, site.cluster.id).answer)]


async def tell_stopped(site: Site, name: str, ask: Ask) -> bool:
    """Put a request to a stopped witness, and say whether it has a folder here that took it."""
    data = site.data(name)
    with suppress(CarouselError, OSError):  # then it is one more that is out of reach
        if (data / FOLDER / "mark").exists():
            with files.locked(data):
                await Witness(data / FOLDER, site.cluster.id).answer(ask)
                return True
    return False
