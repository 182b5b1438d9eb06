"""The simulated library's own disk, to which it recalls files as an HSM does.

A file there is named after its bytes.
"""

import asyncio
import hashlib
import os
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from io import FileIO
from pathlib import Path

from carousel.common import pages, streams
from carousel.common.waits import in_thread
from carousel.errors import Corrupt
from carousel.protocol.tape import Read, ReadFailure
from carousel.storage import mounted
from carousel.tape import permits
from carousel.tape.gateway.adapter import News, NotDone
from carousel.tape.online_files import OnlineList, SiteCalls
from carousel.tape.simulator.cartridge import CHUNK_BYTES, Extent
from carousel.tape.simulator.machine import damage
from carousel.transfer import wire
from carousel.transfer.client import Source
from carousel.transfer.wire import SourceBroke

SUFFIX, DRAFT_SUFFIX = ".staged", ".recalling"

Deliver = Callable[[Read, Source], Awaitable[ReadFailure | None]]


class LibraryDisk:
    def __init__(
        self, folder: Path, deliver: Deliver, make_list: Callable[[SiteCalls], OnlineList]
    ) -> None:
        self._folder, self._deliver = folder, deliver
        self._recalling: set[str] = set()
        self._changed = asyncio.Event()
        self.online = make_list(self)
        self.online.on_change = self._wake
        folder.mkdir(parents=True, exist_ok=True)

    def has(self, read: Read, extent: Extent) -> bool:
        """Whether the file is online, so that it needs no drive."""
        path = self._path_of(read, extent)
        return self.online.has(path) and path not in self._recalling and os.path.exists(path)

    def _path_of(self, read: Read, extent: Extent) -> str:
        name = hashlib.sha256(f"{read.path}\0{extent.adler32}".encode()).hexdigest()[:32]
        return str(self._folder / (name + SUFFIX))

    async def hand_over(
        self, read: Read, extent: Extent, how: str | None, has_drive: bool = True
    ) -> ReadFailure | None:
        """Bring the file online unless it is, and have its node pin it. `how` is its damage."""
        path = self._path_of(read, extent)
        while path in self._recalling or not self.online.admits([(path, read)]):
            await self._changed.wait()
        self.online.reserve(path, read)
        self._recalling.add(path)
        permit = self.online.permit
        failure: ReadFailure | None = ReadFailure(read.copy, "taken_back")
        try:
            await self.online.record([path], [path])
            if has_drive and not os.path.exists(path):
                await in_thread(partial(_recall, permit, extent, how, path))
            failure = await self._deliver(read, Source(mounted.SCHEME + path, {}, wire.trust(b"")))
            if failure and failure.cause == "media":
                self.online.condemn(path)
        except Corrupt as error:
            failure = ReadFailure(read.copy, "media", str(error))
        except (OSError, SourceBroke, NotDone) as error:
            failure = ReadFailure(read.copy, "drive", f"the library's disk fails: {error}")
        finally:
            self._recalling.remove(path)
            self.online.done(path, read, failure)
        return failure

    def staging(self) -> set[str]:
        return self._recalling

    async def ping(self) -> None:
        pass

    async def poll(self, request: str, paths: Sequence[str]) -> dict[str, News]:
        """Only a file that is about to be released is polled, so a killed recall's draft goes."""
        await in_thread(partial(_unlink, self.online.permit, map(_draft_of, paths)))
        return dict.fromkeys(paths, News("on_disk"))

    async def release(self, request: str, paths: Sequence[str]) -> None:
        staged = [Path(it) for it in paths if it.endswith(SUFFIX)]
        await in_thread(partial(_unlink, self.online.permit, staged))

    def _wake(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()


def _unlink(permit: str, paths: Iterable[Path]) -> None:
    for path in paths:
        with permits.held(permit):
            path.unlink(missing_ok=True)


def _draft_of(path: str) -> Path:
    return Path(path + DRAFT_SUFFIX)


def _recall(permit: str, extent: Extent, how: str | None, path: str) -> None:
    with permits.held(permit):
        file = FileIO(draft := _draft_of(path), "w+")
    try:
        with file:
            if how or extent.recipe is not None:
                for start in range(0, extent.length, CHUNK_BYTES):
                    is_last = start + CHUNK_BYTES >= extent.length
                    streams.write_all(file, damage(extent.read(start), how if is_last else None))
            else:
                _copy(extent, file)
        with permits.held(permit):
            draft.rename(path)
    finally:
        draft.unlink(missing_ok=True)


def _copy(extent: Extent, file: FileIO) -> None:
    runway, at = pages.Runway(file.fileno(), extent.length), 0
    with FileIO(extent.path) as cartridge:
        while count := min(streams.CHUNK_BYTES, extent.length - at):
            runway.reach(at + count)
            sent = os.sendfile(file.fileno(), cartridge.fileno(), extent.offset + at, count)
            if not sent:
                raise Corrupt(f"{extent.path} ends in the middle of a file")
            at += sent
