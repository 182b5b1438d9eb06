"""The log of a single coordinator: frames appended to files on its own disk."""

import asyncio
import logging
import secrets
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from aiohttp import web

from carousel.common import files
from carousel.common.waits import first, in_thread
from carousel.config import Site
from carousel.consensus import backup, forgotten, frames, lone_marks, room, rules
from carousel.consensus.blobs import BlobStore
from carousel.consensus.calls import Scribe
from carousel.consensus.folder import Folder
from carousel.consensus.frames import Base, Head
from carousel.consensus.history import History
from carousel.consensus.interface import Checkpoint, Entry, Restored, Term
from carousel.consensus.marks import RETRY_S, Sealed
from carousel.consensus.peers import Peers
from carousel.consensus.segments import EMPTY, Segments
from carousel.consensus.term import BaseTerm
from carousel.consensus.witness import WitnessReply
from carousel.errors import CarouselError, Unavailable

log = logging.getLogger(__name__)

SCRUB_S = 600  # between two readings of the log, so that damage is mended before a start meets it


class LocalLog:
    def __init__(self, site: Site, name: str, folder: Folder) -> None:
        self.blobs = BlobStore(folder.blobs)
        self._cluster, self._name, self._folder = site.cluster.id, name, folder
        self._peers = Peers(site)
        self._terms: asyncio.Queue[tuple[_LocalTerm, dict[str, History | None]]] = asyncio.Queue()
        self._segments = Segments(folder)
        self._running = asyncio.Event()
        self._term: _LocalTerm | None = None
        self._obstacle = "its log to be read"
        self._condemned = False  # a witness has shown its log to be an old copy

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
                        self._keep_scrubbing(),
                    )
            finally:
                self._running.clear()
                if self._term:
                    await self._term.resign()
                    await self._scrub()
                await in_thread(self._segments.close)

    async def _keep_scrubbing(self) -> None:
        while True:
            await asyncio.sleep(SCRUB_S)
            await self._scrub()

    async def _scrub(self) -> None:
        if self._condemned:  # the current log may have been put back meanwhile
            return
        try:
            await self._read()
        except (CarouselError, OSError) as error:
            log.error("the log cannot be mended", extra={"cause": error})

    async def _read(self) -> History:
        try:
            return await in_thread(self._segments.read)
        except (CarouselError, OSError) as error:
            if self._term:
                self._term.end(f"its log cannot be read: {error}")
            raise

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
        self._obstacle, self._condemned = str(error), True
        self._running.clear()
        if self._term:
            self._term.end("its disk is an old copy")

    async def _check(self, history: History, heard: dict[str, WitnessReply]) -> None:
        try:
            for name, said in heard.items():
                await in_thread(partial(lone_marks.check, history, self._folder, name, said))
        except lone_marks.OldDisk as error:
            self._condemn(error)
            await asyncio.Future()

    async def _seal(self, history: History) -> tuple[int, dict[str, WitnessReply]]:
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
    ) -> dict[str, WitnessReply]:
        """Waits until enough witnesses have answered, and have found no fault with this log."""
        roster, usual = self._peers.roster, self._obstacle
        head = None if history.head == EMPTY else history.head
        while True:
            heard = await self._peers.witness_replies(head, seal, sealer)
            if head is None:  # no log names the former witnesses, if there are any
                heard |= await self._peers.bystanders()
            await self._check(history, heard)
            obstacle = rules.witnesses_obstacle(roster, head, heard)
            obstacle = obstacle or rules.lone_obstacle(roster, head, heard)
            if not obstacle:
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
        found = await self._with_room(self._segments.read)
        generation, heard = await self._seal(found)
        others = await self._peers.bystanders() if forgotten.last_restore(found) else {}
        history = await self._with_room(partial(self._begin, generation, heard, others))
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

    async def _with_room(self, work: Callable[[], History]) -> History:
        usual = self._obstacle
        try:
            while True:
                try:
                    with room.writing(self._folder.path):
                        return await in_thread(work)
                except room.DiskFull as error:
                    if self._obstacle == usual:
                        log.error("waiting for %s", error)
                    self._obstacle = str(error)
                self.blobs.clear_scratch()
                await asyncio.sleep(room.POLL_S)
        finally:
            self._obstacle = usual

    def _begin(
        self, generation: int, heard: dict[str, WitnessReply], others: dict[str, WitnessReply]
    ) -> History:
        history = self._segments.open(self._peers.roster, generation, others | heard)
        for name in heard:
            self._folder.record_heard(name)
        return history

    async def _history(self) -> History:
        """A backup needs no witness, but none is given of a log that one has found fault with."""
        if self._running.is_set():
            history = await self._read()
            if history.head != EMPTY:
                return history
        raise Unavailable(f"{self._name} is waiting for {self._obstacle}")


class _LocalTerm(BaseTerm):
    def __init__(
        self,
        history: History,
        blobs: BlobStore,
        segments: Segments,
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
