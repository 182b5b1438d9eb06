"""What a leader does to append and to checkpoint, whichever way the frames are stored."""

import asyncio
from abc import ABC, abstractmethod

from msgspec.structs import replace

from carousel.common.waits import first
from carousel.consensus import frames
from carousel.consensus.blobs import BlobStore
from carousel.consensus.frames import Base, Head
from carousel.consensus.interface import MAX_ENTRY_BYTES, Checkpoint, Entry, Lost
from carousel.errors import TooLarge, Unavailable

MAX_NAMED_BLOBS = 60_000  # with MAX_ENTRY_BYTES, what fits in one request to etcd


class BaseTerm(ABC):
    def __init__(self, head: Head, base_sequence: int, blobs: BlobStore) -> None:
        self.epoch = head.epoch
        self.head = head  # as far as it is acknowledged
        self._base_sequence = base_sequence
        self._blobs = blobs
        self._digests = {head.sequence: head.digest}  # where a checkpoint may still be taken
        self._appending = False
        self._checkpointing = asyncio.Lock()
        self._over = asyncio.Event()
        self._why = ""

    @property
    def over(self) -> bool:
        return self._over.is_set()

    async def append(self, entry: Entry) -> None:
        self._check(entry)
        if self._appending or entry.sequence != self.head.sequence + 1:
            raise ValueError(f"entry {entry.sequence} is out of turn after {self.head.sequence}")
        link = frames.encode_link(self.head.digest, entry)
        head = replace(self.head, sequence=entry.sequence, digest=frames.digest_of(link))
        if entry.redos:
            redos = (*head.redos, *((entry.sequence, name) for name in entry.redos))
            head = replace(head, redos=redos[-frames.KEPT_REDOS :])
        known = head.redone or ()
        if entry.redone:
            redone = (frames.Redone(head.origin, head.sequence, one) for one in entry.redone)
            known = frames.latest_redone([*known, *redone])
        if entry.redone_before:
            known = frames.with_untold(known, entry.redone_before, entry.redone_totals)
        head = replace(head, redone=known)
        self._appending = True
        try:
            await self._secure(entry)
            await self._store_link(entry, link, head)
            self.head = head
            self._digests[head.sequence] = head.digest
        finally:
            self._appending = False
            if self.head is not head:
                # The entry may yet land, so no other may take its place in this term.
                self.end(f"entry {entry.sequence} was not appended")

    async def checkpoint(self, checkpoint: Checkpoint) -> None:
        async with self._checkpointing:
            self._check(checkpoint)
            if checkpoint.sequence <= self._base_sequence:
                return
            if checkpoint.sequence not in self._digests:
                raise ValueError(f"this term's log does not pass through {checkpoint.sequence}")
            await self._secure(checkpoint)
            await self._store_base(Base(checkpoint, self._digests[checkpoint.sequence]))
            self._base_sequence = checkpoint.sequence
            self._digests = {s: d for s, d in self._digests.items() if s > checkpoint.sequence}
            await self._blobs.collect(checkpoint)

    async def lost(self) -> None:
        await self._over.wait()

    async def resign(self) -> None:
        self.end("it resigned")

    def end(self, why: str) -> Lost:
        """Returns what to raise."""
        self._why = self._why or why
        self._over.set()
        return Lost(f"the term of epoch {self.epoch} is over: {self._why}")

    def _check(self, record: Entry | Checkpoint) -> None:
        self._go_on()
        if len(record.data) > MAX_ENTRY_BYTES or len(record.blobs) > MAX_NAMED_BLOBS:
            raise TooLarge(
                f"a record of the log holds at most {MAX_ENTRY_BYTES} bytes, "
                f"and names at most {MAX_NAMED_BLOBS} bulk files"
            )

    async def _secure(self, record: Entry | Checkpoint) -> None:
        if not record.blobs:
            return
        try:
            await first(self._blobs.secure(record.blobs, record.sequence), self.lost())
        except Unavailable as error:
            raise self.end(f"it gave up waiting for {error}") from error
        self._go_on()

    def _go_on(self) -> None:
        if self.over:
            raise self.end(self._why)

    @abstractmethod
    async def _store_link(self, entry: Entry, link: bytes, head: Head) -> None: ...

    @abstractmethod
    async def _store_base(self, base: Base) -> None: ...
