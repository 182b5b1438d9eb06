"""The log of a single coordinator: frames appended to files on its own disk."""

import asyncio
import logging
import os
import secrets
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from aiohttp import web
from msgspec.structs import replace

from carousel import files
from carousel.config import Site
from carousel.consensus import backup, forgotten, frames, lone_marks, room, rules
from carousel.consensus.blobs import BlobStore
from carousel.consensus.calls import Scribe
from carousel.consensus.folder import Folder
from carousel.consensus.frames import GENESIS, Base, Head
from carousel.consensus.history import History, Salvage
from carousel.consensus.interface import Checkpoint, Entry, Restored, Term
from carousel.consensus.marks import RETRY_S, Sealed
from carousel.consensus.peers import Peers
from carousel.consensus.term import BaseTerm
from carousel.consensus.witness import Testimony
from carousel.errors import Corrupt, NotFound, Unavailable
from carousel.waits import first, in_thread

log = logging.getLogger(__name__)

EMPTY = Head(1, 0, 0, GENESIS, "")
ROOM_BYTES = 16 * 10**6  # to begin a term, so that it does not end with its first entry


class LocalLog:
    def __init__(self, site: Site, name: str, folder: Folder) -> None:
        self.blobs = BlobStore(folder.blobs)
        self._cluster, self._name, self._folder = site.cluster.id, name, folder
        self._peers = Peers(site)
        self._terms: asyncio.Queue[tuple[_LocalTerm, dict[str, History | None]]] = asyncio.Queue()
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
                    self._running.set()
                    await first(
                        self._mark_terms(),
                        self._peers.keep_bystanders_told(),
                        self.blobs.maintain(),
                    )
            finally:
                self._running.clear()
                if self._term:
                    await self._term.resign()
                await in_thread(self._segments.close)

    async def _mark_terms(self) -> None:
        try:
            while True:
                term, unchecked = await self._terms.get()
                marking = [term.marks.keep(n, unchecked.pop(n)) for n in list(unchecked)]
                try:
                    await first(term.lost(), *marking)
                except Sealed as error:  # the next term begins with a look at why
                    term.end(str(error))
        except lone_marks.OldDisk as error:
            self._condemn(error)
            await asyncio.Future()

    def _condemn(self, error: lone_marks.OldDisk) -> None:
        log.error("waiting for %s", error)
        self._obstacle = str(error)
        self._running.clear()
        if self._term:
            self._term.end("its disk is an old copy")

    async def _check(self, history: History, heard: dict[str, Testimony]) -> None:
        try:
            for name, said in heard.items():
                await in_thread(partial(lone_marks.check, history, self._folder, name, said))
        except lone_marks.OldDisk as error:
            self._condemn(error)
            await asyncio.Future()

    async def _seal(self, history: History) -> tuple[int, dict[str, Testimony]]:
        """Take a new generation, so that no other copy of this folder can acknowledge an entry.

        Two copies that start together may ask for the same. It goes to the one that most of the
        witnesses heard first.
        """
        heard, roster = await self._hear_witnesses(history), self._peers.roster
        while True:
            number = rules.next_generation([rules.Disk(history.head)], heard.values())
            heard = await self._hear_witnesses(history, number, sealer := secrets.token_hex(8))
            own = {name for name, it in heard.items() if (it.sealed, it.sealer) == (number, sealer)}
            if len(own & {*roster.witnesses}) >= roster.answers_needed:
                return number, heard

    async def _hear_witnesses(
        self, history: History, seal: int = 0, sealer: str = ""
    ) -> dict[str, Testimony]:
        """Waits until enough witnesses have answered, and have found no fault with this log."""
        roster, usual = self._peers.roster, self._obstacle
        head = None if history.head == EMPTY else history.head
        while True:
            heard = await self._peers.testimonies(head, seal, sealer)
            if head is None:  # no log names the former witnesses, if there are any
                heard |= await self._peers.bystanders()
            await self._check(history, heard)
            if not (obstacle := rules.witnesses_obstacle(roster, head, heard)):
                self._obstacle = usual
                return heard
            if obstacle != self._obstacle:
                log.info("waiting for %s", obstacle)
            self._obstacle = obstacle
            await asyncio.sleep(RETRY_S)

    def waiting_for(self) -> str | None:
        return self._term.marks.obstacle() if self._term and not self._term.over else self._obstacle

    def handicap(self) -> str:
        return ""

    def leader(self) -> str | None:
        return self._name

    async def follow(self, after: int) -> AsyncIterator[Entry | Checkpoint | Restored | Term]:
        await self._running.wait()
        if self._term:
            await self._term.resign()
        found = await in_thread(self._segments.read)
        generation, heard = await self._seal(found)
        others = await self._peers.bystanders() if forgotten.is_unsettled(found) else {}
        history = await self._open(partial(self._begin, generation, heard, others))
        if history.base and history.base_sequence > after:
            await self.blobs.secure(history.base.checkpoint.blobs, history.base_sequence)
            yield history.base.checkpoint
        for link in map(frames.decode_link, history.links):
            await self.blobs.secure(link.blobs, link.item.sequence)
            if link.item.sequence > after:
                yield link.item
        await self._running.wait()  # a late witness may have condemned the disk meanwhile
        marks = lone_marks.LoneMarks(self._peers, self._folder, history.head)
        self._term = _LocalTerm(history, self.blobs, self._segments, self._folder.path, marks)
        witnesses = self._peers.roster.witnesses
        unchecked = {name: None if name in heard else history for name in witnesses}
        self._terms.put_nowait((self._term, unchecked))
        yield self._term

    async def _open(self, begin: Callable[[], History]) -> History:
        usual = self._obstacle
        try:
            while True:
                try:
                    with room.writing(self._folder.path):
                        return await in_thread(begin)
                except room.DiskFull as error:
                    if self._obstacle == usual:
                        log.error("waiting for %s", error)
                    self._obstacle = str(error)
                self.blobs.clear_scratch()
                await asyncio.sleep(room.POLL_S)
        finally:
            self._obstacle = usual

    def _begin(
        self, generation: int, heard: dict[str, Testimony], others: dict[str, Testimony]
    ) -> History:
        roster = self._peers.roster
        history = self._segments.open(roster, generation, others | heard)
        for name in heard:
            self._folder.record_heard(name)
        if not rules.vouch(roster, {n: heard[n] for n in roster.witnesses if n in heard}):
            for name in {*roster.witnesses} - {*heard}:
                self._folder.record_unheard(name, history.head)
        return history

    async def _history(self) -> History:
        """A backup needs no witness, but none is given of a log that one has found fault with."""
        if self._running.is_set():
            history = await in_thread(self._segments.read)
            if history.head != EMPTY:
                return history
        raise Unavailable(f"{self._name} is waiting for {self._obstacle}")


class _LocalTerm(BaseTerm):
    def __init__(
        self,
        history: History,
        blobs: BlobStore,
        segments: "_Segments",
        folder: Path,
        marks: lone_marks.LoneMarks,
    ) -> None:
        super().__init__(history.head, history.base_sequence, blobs)
        self._segments, self._folder, self.marks = segments, folder, marks
        self._scribe = Scribe()

    async def _store_link(self, entry: Entry, link: bytes, head: Head) -> None:
        with self._writing():
            await self._scribe.do(lambda: self._segments.append(link, head))
        await first(self.marks.move(head), self.lost())
        self._go_on()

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

    def open(self, roster: rules.Roster, generation: int, heard: dict[str, Testimony]) -> History:
        """Begin a term, whose epoch is on the disk before anyone hears of it."""
        with self._trimming, self._writing:
            found = self._read()
            history = forgotten.settled(found.histories[-1], roster, heard)
            old, epoch = history.head, max(found.epoch, rules.last_epoch((), heard.values())) + 1
            origin = old.origin or old.generation
            head = roster.stamp(replace(old, generation=generation, epoch=epoch, origin=origin))
            kept = found if history is found.histories[-1] else history
            seed = [*kept.frames(), frames.encode_head(head)]
            # The log is written anew before the old files go.
            room.require(self._folder.path, ROOM_BYTES + sum(map(len, seed)))
            self._folder.settle(seed)
            self._head, history = head, History(history.base, history.links, head)
            self._folder.unmark_founder()
            self._folder.record_unsealed(None)
            self._path, self._closed = self._folder.seed, {}
            self._roll(history.base_sequence)
            return history

    def read(self) -> History:
        with self._trimming:
            return self._read().histories[-1]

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

    def _read(self) -> Salvage:
        found, path = self._folder.salvage(), self._folder.path
        if found.unreadable:
            raise Corrupt(
                f"the disk cannot read all of {found.unreadable[0]}: save the rest with "
                "`carousel backup --from-disk`, and bring the catalog back with `carousel restore`"
            )
        if found.greatest is None:
            if self._folder.is_founder:
                return Salvage([History(None, [], self._head)], self._head, self._head.epoch)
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
        return found

    def _roll(self, base_sequence: int) -> None:
        path = self._folder.live / f"{base_sequence:020}"
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)
        self._close()
        self._closed[self._path] = self._head.sequence
        self._path, self._descriptor = path, descriptor
        files.sync(self._folder.live)

    def _write(self, data: bytes) -> None:
        rest = memoryview(data)
        with files.naming(self._path):
            while rest:
                rest = rest[os.write(self._descriptor, rest) :]
            os.fdatasync(self._descriptor)

    def _close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)
            self._descriptor = -1
