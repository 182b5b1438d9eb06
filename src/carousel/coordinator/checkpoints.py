"""The leader's checkpoints, which bound the log and the time that a restart takes."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, closing
from dataclasses import dataclass
from functools import partial
from itertools import groupby
from pathlib import Path

import msgspec

from carousel.common import waits
from carousel.common.files import FORMAT
from carousel.consensus import rolls
from carousel.consensus.interface import Checkpoint, Term
from carousel.coordinator import ledger, tables, volumes
from carousel.coordinator.batches import Segment
from carousel.coordinator.offload import Offload
from carousel.coordinator.replica import CheckpointBody, CheckpointHead, Replica, Spans
from carousel.coordinator.volumes import StoredCampaign, Volume
from carousel.core.catalog import snapshot
from carousel.core.catalog.campaign import Facts
from carousel.core.catalog.snapshot import PageKey, Snapshot

log = logging.getLogger(__name__)

MAX_TAIL_BYTES = 32 * 2**20
# Of a long tail that has stopped growing. Each decodes it all, and would read little of a segment.
MAX_SEARCHES = 2
MAX_TAIL_ENTRIES = 20_000
MAX_TAIL_FILES = 10_000_000  # a checkpoint's inventories load side by side, and the log's in turn
RETRY_S = 5

_decode_facts = msgspec.msgpack.Decoder(Facts).decode


@dataclass
class _Cut:
    sequence: int
    snapshot: Snapshot
    span_sequences: Spans


def _volume_of(campaign: int) -> int:
    return campaign // volumes.VOLUME_CAMPAIGNS


class Checkpoints:
    def __init__(
        self,
        replica: Replica,
        term: Term,
        offload: Offload,
        seal: Callable[[Segment], Awaitable[None]],
        alone: Callable[[str], AbstractContextManager[None]],
    ) -> None:
        self._replica, self._term, self._offload, self._seal = replica, term, offload, seal
        self._alone = alone
        self._may_merge = True  # false after a merge of segments has failed, for one checkpoint
        self._volumes: dict[int, list[str]] = {}  # each one's blob, and then those that it names
        self._whole = True  # an earlier leader's volumes may have been replaced since we read them
        self._cut: _Cut | None = None
        self._durable = asyncio.Event()

    def offer(self, sequence: int) -> None:
        """The catalog is just as the batch that will end at `sequence` leaves it."""
        replica = self._replica
        due = (
            replica.ledger.tail_bytes > MAX_TAIL_BYTES
            or max(replica.ledger.long_searches.values(), default=0) >= MAX_SEARCHES
            or sequence - replica.checkpointed > MAX_TAIL_ENTRIES
            or len(replica.catalog.files) - replica.files_checkpointed > MAX_TAIL_FILES
        )
        if due and self._cut is None:
            taken = Snapshot(replica.catalog, whole=self._whole)
            self._cut = _Cut(sequence, taken, replica.span_sequences.copy())

    def durable(self, sequence: int) -> None:
        if self._cut and self._cut.sequence == sequence:
            self._durable.set()

    async def run(self) -> None:
        while await self._durable.wait() and self._cut:
            self._durable.clear()
            with self._alone("the checkpoint"):
                if self._whole:
                    self._volumes.clear()
                self._whole = True  # until this one has worked
                await self._write(self._cut)
                self._whole = False
            if self._whole:
                await asyncio.sleep(RETRY_S)
            self._cut = None

    async def _write(self, cut: _Cut) -> None:
        began = time.monotonic()
        await self._write_volumes(cut)
        await self._seal(await self._segment(cut.sequence))
        segments, stored = self._replica.ledger.segments, sorted(self._volumes.items())
        body = CheckpointBody(segments, cut.snapshot.site, [blobs[0] for _, blobs in stored])
        head = CheckpointHead(FORMAT, await self._publish(msgspec.msgpack.encode(body)))
        named = [head.body, *cut.snapshot.site_blobs, *(b for _, its in stored for b in its)]
        named += [blob for s in segments for blob in (s.commits, s.failures)]
        roll = await self._publish(await asyncio.to_thread(rolls.encode, named))
        await self._term.checkpoint(
            Checkpoint(cut.sequence, msgspec.msgpack.encode(head), [rolls.MARK + roll])
        )
        log.info("checkpoint", extra={"sequence": cut.sequence, "s": time.monotonic() - began})

    async def _publish(self, data: bytes) -> str:
        path = self._replica.blobs.scratch()
        await asyncio.to_thread(path.write_bytes, data)
        return await self._replica.blobs.publish(path)

    async def _write_volumes(self, cut: _Cut) -> None:
        """All is copied before anything is spread, since commits cost more until it is."""
        blobs = self._replica.blobs
        drafts: dict[int, Volume] = {}  # these wait for the names of their long pages
        written: dict[int, tuple[Path, list[str]]] = {}  # each with the blobs that it names
        long_pages: dict[PageKey, Path] = {}

        def write(number: int) -> None:
            volume, path = drafts.pop(number), blobs.scratch()
            written[number] = path, volumes.blobs_of(volume)
            volumes.write(volume, path)

        try:
            with closing(cut.snapshot):
                for number, ids in groupby(cut.snapshot.campaigns, _volume_of):
                    draft = partial(self._draft, cut, number, list(ids), long_pages)
                    before = len(long_pages)
                    drafts[number] = await waits.in_thread(draft)
                    if len(long_pages) == before:
                        await waits.in_thread(partial(write, number))
            for (campaign, page), path in long_pages.items():
                drafts[_volume_of(campaign)][campaign].refer(page, await blobs.publish(path))
            for number in list(drafts):
                await waits.in_thread(partial(write, number))
            for number, (path, named) in written.items():
                self._volumes[number] = [await blobs.publish(path), *named]
        finally:
            for path in (*long_pages.values(), *(path for path, _ in written.values())):
                path.unlink(missing_ok=True)

    def _draft(
        self, cut: _Cut, number: int, changed: list[int], long_pages: dict[PageKey, Path]
    ) -> Volume:
        """Bring a volume up to date, but for its long pages, which go to scratch files."""
        blobs, taken, earlier = self._replica.blobs, cut.snapshot, self._volumes.get(number)
        volume = volumes.read(blobs.path(earlier[0])) if earlier else {}
        for campaign in changed:
            stored = volume.setdefault(campaign, StoredCampaign())
            stored.facts = taken.facts(campaign)
            stored.facts_blobs = snapshot.blobs_of(_decode_facts(stored.facts))
            stored.span_sequences = list(cut.span_sequences.get(campaign, ()))
            for page in taken.pages[campaign]:
                table = taken.page(key := (campaign, page))
                if isinstance(table, bytes):
                    stored.packed = table
                elif len(table) <= volumes.MOST_ENCLOSED_ROWS:
                    stored.enclose(page, table)
                else:
                    tables.write(table, long_pages.setdefault(key, blobs.scratch()), "zstd")
        taken.forget(changed)
        return volume

    async def _segment(self, through: int) -> Segment:
        blobs = self._replica.blobs
        pages, replaces, size_bytes = self._replica.ledger.next_segment(through, self._may_merge)
        campaigns = self._replica.ledger.campaigns_of_next(through, replaces)
        paths, self._may_merge = (blobs.scratch(), blobs.scratch()), not replaces
        try:
            rows = await self._offload.run(pages.rows, ledger.write_segment, pages, *paths)
            commits, failures = [await blobs.publish(path) for path in paths]
        finally:
            for path in paths:
                path.unlink(missing_ok=True)
        self._may_merge = True
        return Segment(through, commits, failures, rows, replaces, size_bytes, campaigns)
