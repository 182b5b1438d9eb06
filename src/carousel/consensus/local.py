"""The log of a single coordinator: frames appended to files on its own disk."""

import asyncio
import logging
import os
import threading
from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace

from carousel import files
from carousel.config import Site
from carousel.consensus import backup, frames, lone_marks, room
from carousel.consensus.blobs import BlobStore
from carousel.consensus.calls import Scribe
from carousel.consensus.folder import Folder
from carousel.consensus.frames import GENESIS, Base, Head
from carousel.consensus.history import History
from carousel.consensus.interface import Checkpoint, Entry, Restored, Term
from carousel.consensus.peers import Peers
from carousel.consensus.term import BaseTerm
from carousel.errors import CarouselError, Corrupt, NotFound, Unavailable
from carousel.waits import first, in_thread

log = logging.getLogger(__name__)

EMPTY = Head(1, 0, 0, GENESIS, "")
ROOM_BYTES = 16 * 10**6  # to begin a term, so that it does not end with its first entry


class LocalLog:
    def __init__(self, site: Site, name: str, folder: Folder) -> None:
        self.blobs = BlobStore(folder.blobs)
        self._cluster, self._name, self._folder = site.cluster.id, name, folder
        self._peers = Peers(site)
        self._terms: asyncio.Queue[tuple[_LocalTerm, Head]] = asyncio.Queue()  # and their starts
        self._segments = _Segments(folder)
        self._running = asyncio.Event()
        self._term: _LocalTerm | None = None
        self._obstacle = "its log to be read"

    def routes(self) -> list[web.RouteDef]:
        return [backup.route(self._cluster, self._history, self.blobs)]

    async def run(self) -> None:
        with files.locked(self._folder.path):
            self.blobs.clear_scratch()
            try:
                async with self._peers:
                    await self._watch_disk()
            finally:
                self._running.clear()
                if self._term:
                    await self._term.resign()
                await in_thread(self._segments.close)

    async def _watch_disk(self) -> None:
        """Let terms begin, and keep their marks, unless the disk proves to be an old copy."""
        try:
            with suppress(CarouselError):  # `follow` meets the same damage, and reports it
                head = (await in_thread(self._segments.read)).head
                for name, said in (await self._peers.testimonies()).items():
                    lone_marks.check(head, name, said)
            self._running.set()
            while True:
                term, began = await self._terms.get()
                names = self._peers.roster.witnesses
                marking = [lone_marks.keep(self._peers, name, term, began) for name in names]
                await first(term.lost(), *marking)
        except lone_marks.OldDisk as error:
            log.error("waiting for %s", error)
            self._obstacle = str(error)
            self._running.clear()
            if self._term:
                self._term.end("its disk is an old copy")
            await asyncio.Future()

    def waiting_for(self) -> str | None:
        return None if self._term and not self._term.over else self._obstacle

    def handicap(self) -> str:
        return ""

    def leader(self) -> str | None:
        return self._name

    async def follow(self, after: int) -> AsyncIterator[Entry | Checkpoint | Restored | Term]:
        await self._running.wait()
        if self._term:
            await self._term.resign()
        history = await self._open()
        if history.base and history.base_sequence > after:
            await self.blobs.secure(history.base.checkpoint.blobs, history.base_sequence)
            yield history.base.checkpoint
        for link in map(frames.decode_link, history.links):
            await self.blobs.secure(link.blobs, link.item.sequence)
            if link.item.sequence > after:
                yield link.item
        self._term = _LocalTerm(history, self.blobs, self._segments, self._folder.path)
        self._terms.put_nowait((self._term, history.head))
        yield self._term

    async def _open(self) -> History:
        usual = self._obstacle
        try:
            while True:
                try:
                    room.require(self._folder.path, ROOM_BYTES)
                    with room.writing(self._folder.path):
                        return await in_thread(self._segments.open)
                except room.DiskFull as error:
                    if self._obstacle == usual:
                        log.error("waiting for %s", error)
                    self._obstacle = str(error)
                self.blobs.clear_scratch()
                await asyncio.sleep(room.POLL_S)
        finally:
            self._obstacle = usual

    async def _history(self) -> History:
        if waiting_for := self.waiting_for():
            raise Unavailable(f"{self._name} is waiting for {waiting_for}")
        return await in_thread(self._segments.read)


class _LocalTerm(BaseTerm):
    def __init__(
        self, history: History, blobs: BlobStore, segments: "_Segments", folder: Path
    ) -> None:
        super().__init__(history.head, history.base_sequence, blobs)
        self._segments, self._folder = segments, folder
        self._scribe = Scribe()

    async def _store_link(self, entry: Entry, link: bytes, head: Head) -> None:
        with self._writing():
            await self._scribe.do(lambda: self._segments.append(link, head))

    async def _store_base(self, base: Base) -> None:
        with self._writing():
            await in_thread(lambda: self._segments.trim(base))

    @contextmanager
    def _writing(self) -> Iterator[None]:
        try:
            with room.writing(self._folder):
                yield
        except room.DiskFull as error:
            raise self.end(f"it has no {error}") from error


class _Segments:
    """The log's files. Each checkpoint starts a new one. Every method blocks."""

    def __init__(self, folder: Folder) -> None:
        self._folder = folder
        self._writing = threading.Lock()
        self._trimming = threading.Lock()
        self._descriptor = -1
        self._head = EMPTY
        self._path = folder.seed
        self._closed: dict[Path, int] = {}  # with the last sequence number in each

    def open(self) -> History:
        """Begin a term, whose epoch is on the disk before anyone hears of it."""
        with self._trimming, self._writing:
            history = self._read()
            self._head = replace(history.head, epoch=history.head.epoch + 1)
            history = History(history.base, history.links, self._head)
            self._folder.settle(history)
            self._folder.unmark_founder()
            self._path, self._closed = self._folder.seed, {}
            self._roll(history.base_sequence)
            return history

    def read(self) -> History:
        with self._trimming:
            return self._read()

    def append(self, link: bytes, head: Head) -> None:
        with self._writing:
            self._write(link + frames.encode_head(head))
            self._head = head

    def trim(self, base: Base) -> None:
        sequence = base.checkpoint.sequence
        with self._trimming:
            with self._writing:
                self._roll(sequence)
                self._write(frames.encode_base(base) + frames.encode_head(self._head))
            for path in [path for path, last in self._closed.items() if last <= sequence]:
                path.unlink()
                del self._closed[path]

    def close(self) -> None:
        with self._writing:
            self._close()

    def _read(self) -> History:
        found, path = self._folder.salvage(), self._folder.path
        if found.greatest is None:
            if self._folder.is_founder:
                return History(None, [], self._head)
            raise NotFound(
                f"{path} holds no log, and `carousel init` did not make it: "
                "bring the catalog back with `carousel restore`"
            )
        # A power cut can tear the last append, which nobody was told of, but no earlier one.
        if not found.history or found.greatest.sequence > found.history.head.sequence + 1:
            raise Corrupt(
                f"the log in {path} is damaged before entry {found.greatest.sequence}: "
                "bring the catalog back with `carousel restore`"
            )
        return found.history

    def _roll(self, base_sequence: int) -> None:
        path = self._folder.live / f"{base_sequence:020}"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)
        self._close()
        self._closed[self._path] = self._head.sequence
        self._path, self._descriptor = path, descriptor
        files.sync(self._folder.live)

    def _write(self, data: bytes) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[os.write(self._descriptor, rest) :]
        os.fdatasync(self._descriptor)

    def _close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1
