"""One coordinator's copy of the catalog and the ledger, kept in step with the log."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import aclosing
from typing import Any, NoReturn, cast

import msgspec

from carousel.common.files import require_format
from carousel.consensus import checked
from carousel.consensus.interface import (
    ANY_CAMPAIGN,
    Blobs,
    Checkpoint,
    Entry,
    Log,
    Lost,
    Restored,
    Term,
)
from carousel.coordinator import batches, tables, volumes
from carousel.coordinator.archive import ArchiveStore
from carousel.coordinator.batches import Batch, Segment
from carousel.coordinator.ledger import Ledger, campaigns_in
from carousel.core.catalog import mentions, snapshot
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign, Facts
from carousel.core.catalog.cold_store import Medium
from carousel.core.catalog.site_facts import SiteFacts
from carousel.core.catalog.state import Catalog
from carousel.protocol.base import first_id

MAX_TURN_S = 0.02  # of catching up, before the loop may do something else
SEAL_EVERY_S = 0.1
# These can take a pass over millions of rows, for which the workers that a follower relays must not
# wait. Nothing else reads a follower's catalog, so a thread may apply them.
_BULKY = r.FilesAdded, r.FilesMoved, r.FilesCorrected, r.TasksListed, r.TasksAdded
BULKY_INPUTS = 10_000  # a change of a campaign with more counts as such a record too


class CheckpointHead(msgspec.Struct):
    """What a checkpoint holds in the log itself."""

    format: int
    body: str  # a blob


class CheckpointBody(msgspec.Struct):
    segments: list[Segment]
    site: bytes = b""
    volumes: list[str] = []
    # Releases up to 0.3.0 wrote these instead of the last two.
    facts: bytes = b""
    pages: list[tuple[snapshot.PageKey, str]] = []
    span_sequences: dict[int, list[int]] = {}


Spans = dict[int, Sequence[int]]


def _open(
    body: CheckpointBody, blobs: Blobs, archives: ArchiveStore, medium: Callable[[], Medium]
) -> tuple[Catalog, Spans]:
    """Return the checkpoint's catalog, and its campaigns' `span_sequences`. It blocks."""
    path, spans = blobs.path, Spans(body.span_sequences)

    def in_volumes() -> Iterator[snapshot.Stored]:
        for blob in body.volumes:
            for number, it in volumes.read(path(blob)).items():
                spans[number] = tuple(it.span_sequences)
                yield msgspec.msgpack.decode(it.facts, type=Facts), it.pages(path)

    def in_the_body(campaigns: list[Facts]) -> Iterator[snapshot.Stored]:
        pages = defaultdict(list)
        for (number, page), blob in body.pages:
            pages[number].append((page, blob))
        for number, facts in enumerate(campaigns):
            yield facts, ((page, tables.read(path(blob))) for page, blob in pages[number])

    if body.facts:
        facts = msgspec.msgpack.decode(body.facts, type=snapshot.AllFacts)
        site, each = facts.site, in_the_body(facts.campaigns)
    else:
        site, each = msgspec.msgpack.decode(body.site, type=SiteFacts), in_volumes()
    loaders = lambda blob: tables.MappedTasks(path(blob)), archives.load_all
    return snapshot.restore_in_turn(site, each, *loaders, medium), spans


def _lost_a_redo(saved: Campaign, restored: Restored) -> bool:
    total = restored.redone_totals.get(saved.id)
    named = saved.id in restored.redone and saved.redone_total != total
    return named or ANY_CAMPAIGN in restored.redone


class Replica:
    def __init__(
        self, blobs: Blobs, archives: ArchiveStore, medium: Callable[[], Medium] = Medium
    ) -> None:
        self.blobs, self.archives, self._medium = blobs, archives, medium
        self.catalog = Catalog(medium)
        self._applying = False  # a batch, perhaps in a thread
        self.ledger = Ledger(blobs, [])
        self.sequence = 0  # of the last entry known to be durable
        self.checkpointed = self.files_checkpointed = 0  # a sequence, and the files there were
        # For each campaign, the batches that opened and closed its active spans, in turn.
        self.span_sequences: Spans = {}
        self._redone: dict[int, int] = {}  # for `Entry.redone_before`

    async def follow(self, log: Log) -> Term:
        """Apply the log until this coordinator is elected. After Lost, this replica is no use."""
        try:
            return await self._follow(log)
        except checked.Damaged as error:  # the log gets a good copy before it names it again
            raise Lost(str(error)) from error

    async def keep_sealing(self) -> NoReturn:
        """Run this beside `follow`. A leader's core does the same in its steps."""
        while True:
            more = not self._applying and self.catalog.sealing.advance()
            await asyncio.sleep(0 if more else SEAL_EVERY_S)

    async def _follow(self, log: Log) -> Term:
        assembler, turn_began = batches.Assembler(), time.monotonic()
        async with aclosing(cast(Any, log.follow(self.sequence))) as items:
            async for item in items:
                match item:
                    case Entry():
                        if data := assembler.add(item):
                            self._applying = True
                            await self._apply(item.sequence, data)
                            self._applying = False
                            self.catalog.sealing.free_memory()
                    case Checkpoint():
                        await self._restore(item)
                    case Restored():
                        facts = first_id(item.epoch), item.keeps_shares, item.lossless
                        redone = [c.id for c in self.catalog.campaigns if _lost_a_redo(c, item)]
                        self.catalog.apply(
                            r.RestoredFromBackup(item.at, *facts, redone, item.holds)
                        )
                    case _:
                        await self._begin(item)
                        return cast(Term, item)
                self.sequence = item.sequence
                if time.monotonic() - turn_began > MAX_TURN_S:
                    await asyncio.sleep(0)
                    turn_began = time.monotonic()
        raise RuntimeError("the log ended without an election")

    def note_spans(self, sequence: int, batch: Batch) -> None:
        """Call this while the catalog is just as the batch left it."""
        for record in batch.records:
            if isinstance(record, r.Settled | r.PhaseChanged):
                facts = self.catalog.campaigns[record.campaign].facts
                edges = self.span_sequences.get(record.campaign, [])
                more = [sequence] * (2 * len(facts.spans) - facts.settled - len(edges))
                self.span_sequences[record.campaign] = (*edges, *more)  # a checkpoint may share it

    def note_durable(self, sequence: int, batch: Batch, data: bytes, campaigns: set[int]) -> None:
        self.sequence = sequence
        self.ledger.add(sequence, data, campaigns)
        for segment in batch.sealed:
            self.ledger.seal(segment)
            self.checkpointed, self.files_checkpointed = segment.through, len(self.catalog.files)

    async def _begin(self, term: Term) -> None:
        """An empty batch, which settles for good what earlier leaders did and did not append."""
        batch = Batch()
        data = batches.encode(batch)
        (entry,) = batches.to_entries(batch, data, self.sequence)
        entry.redone_before = self._redone
        entry.redone_totals = {n: self.catalog.campaigns[n].redone_total for n in self._redone}
        await term.append(entry)
        self.note_durable(entry.sequence, batch, data, set())

    async def _apply(self, sequence: int, data: bytes) -> None:
        batch = batches.decode(data)
        for record in batch.records:
            if blob := mentions.blob_to_attach(record):
                if isinstance(record, r.FilesAdded | r.FilesMoved | r.FilesCorrected):
                    self.catalog.attach(blob, await asyncio.to_thread(self.archives.load, blob))
                else:
                    tasks = await asyncio.to_thread(tables.MappedTasks, self.blobs.path(blob))
                    if isinstance(record, r.Declared):
                        await asyncio.to_thread(tasks.make_ready, bool(record.patterns))
                    self.catalog.attach(blob, tasks)
            if self._is_bulky(record):
                await asyncio.to_thread(self.catalog.apply, record)
            else:
                self.catalog.apply(record)
        self._redone |= dict.fromkeys(batches.redone_by(batch), sequence)
        self.note_spans(sequence, batch)
        self.note_durable(sequence, batch, data, campaigns_in(batch.records))

    def _is_bulky(self, record: r.Record) -> bool:
        if isinstance(record, r.Declared):
            return not record.enclosed
        if isinstance(record, r.PhaseChanged | r.TasksChanged):
            return len(self.catalog.campaigns[record.campaign].tasks.inputs) > BULKY_INPUTS
        return isinstance(record, _BULKY)

    async def _restore(self, checkpoint: Checkpoint) -> None:
        path = self.blobs.path
        head = msgspec.msgpack.decode(checkpoint.data, type=CheckpointHead)
        require_format(head.format, f"the checkpoint at {checkpoint.sequence}")
        self.catalog = Catalog()  # the old one goes first, so that two are never in memory
        data = await asyncio.to_thread(checked.read, path(head.body))
        body = msgspec.msgpack.decode(data, type=CheckpointBody)
        self.catalog, self.span_sequences = await asyncio.to_thread(
            _open, body, self.blobs, self.archives, self._medium
        )
        self.ledger = Ledger(self.blobs, body.segments)
        self._redone = {
            campaign.id: checkpoint.sequence
            for campaign in self.catalog.unsealed()
            if campaign.redone_total
        }
        self.checkpointed, self.files_checkpointed = checkpoint.sequence, len(self.catalog.files)
