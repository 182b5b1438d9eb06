"""The leader's checkpoints, which bound the log and the time that a restart takes."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from copy import deepcopy
from dataclasses import dataclass

import msgspec
import pyarrow as pa

from carousel.consensus.interface import Checkpoint, Term
from carousel.coordinator import batches, ledger, tables
from carousel.coordinator.batches import Segment
from carousel.coordinator.offload import Offload
from carousel.coordinator.replica import CheckpointBody, CheckpointHead, Replica
from carousel.core import snapshot
from carousel.errors import Unavailable

log = logging.getLogger(__name__)

MAX_TAIL_BYTES = 32 * 2**20
MAX_TAIL_ENTRIES = 20_000
RETRY_S = 5


@dataclass
class _Cut:
    sequence: int
    facts: bytes
    pages: dict[snapshot.PageKey, pa.Table]
    blobs: list[str]
    span_sequences: dict[int, list[int]]


class Checkpoints:
    def __init__(
        self,
        replica: Replica,
        term: Term,
        offload: Offload,
        seal: Callable[[Segment], Awaitable[None]],
    ) -> None:
        self._replica, self._term, self._offload, self._seal = replica, term, offload, seal
        self._pages: dict[snapshot.PageKey, str] = {}
        self._whole = True  # an earlier leader's pages may have been replaced since we read them
        self._cut: _Cut | None = None
        self._durable = asyncio.Event()

    def offer(self, sequence: int) -> None:
        """The catalog is just as the batch that will end at `sequence` leaves it."""
        replica = self._replica
        due = replica.ledger.tail_bytes > MAX_TAIL_BYTES or (
            sequence - replica.checkpointed > MAX_TAIL_ENTRIES
        )
        if due and self._cut is None:
            facts, pages = snapshot.take(replica.catalog, whole=self._whole)
            blobs = snapshot.blobs_of(replica.catalog)
            self._cut = _Cut(sequence, facts, pages, blobs, deepcopy(replica.span_sequences))

    def durable(self, sequence: int) -> None:
        if self._cut and self._cut.sequence == sequence:
            self._durable.set()

    async def run(self) -> None:
        while await self._durable.wait() and self._cut:
            self._durable.clear()
            try:
                self._whole = True  # until this one has worked
                await self._write(self._cut)
                self._whole = False
            except (Unavailable, OSError) as error:
                log.warning("the checkpoint failed", extra={"cause": str(error)})
                await asyncio.sleep(RETRY_S)
            self._cut = None

    async def _write(self, cut: _Cut) -> None:
        blobs, began = self._replica.blobs, time.monotonic()
        while cut.pages:
            key, page = cut.pages.popitem()
            path = blobs.scratch()
            await asyncio.to_thread(tables.write, page, path, "zstd")
            self._pages[key] = await blobs.publish(path)
        await self._seal(await self._segment(cut.sequence))
        segments = self._replica.ledger.segments
        body = CheckpointBody(cut.facts, sorted(self._pages.items()), segments, cut.span_sequences)
        path = blobs.scratch()
        await asyncio.to_thread(path.write_bytes, msgspec.msgpack.encode(body))
        head = CheckpointHead(batches.FORMAT, await blobs.publish(path))
        named = {head.body, *cut.blobs, *self._pages.values()}
        named.update(blob for s in segments for blob in (s.commits, s.failures))
        await self._term.checkpoint(
            Checkpoint(cut.sequence, msgspec.msgpack.encode(head), sorted(named))
        )
        log.info("checkpoint", extra={"sequence": cut.sequence, "s": time.monotonic() - began})

    async def _segment(self, through: int) -> Segment:
        blobs = self._replica.blobs
        pages, replaces = self._replica.ledger.next_segment(through)
        commits, failures = blobs.scratch(), blobs.scratch()
        rows = await self._offload.run(pages.rows, ledger.write_segment, pages, commits, failures)
        names = await blobs.publish(commits), await blobs.publish(failures)
        return Segment(through, *names, rows, replaces)
