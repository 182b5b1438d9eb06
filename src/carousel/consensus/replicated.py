"""The log of several coordinators, kept in etcd: following it, and standing for election."""

import asyncio
import logging
import math
import secrets
import time
from collections.abc import AsyncIterator, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import NoReturn

from aiohttp import web

from carousel.common import files
from carousel.common.waits import first
from carousel.config import Site
from carousel.consensus import backup, frames
from carousel.consensus.calls import procedure
from carousel.consensus.fitness import Fitness
from carousel.consensus.folder import Folder
from carousel.consensus.frames import GENESIS
from carousel.consensus.history import History
from carousel.consensus.interface import Checkpoint, Entry, Lost, Restored, Term
from carousel.consensus.leadership import EPOCH_PATH, REACH_PATH, ReplicatedTerm
from carousel.consensus.lease import BEAT_S
from carousel.consensus.membership import Membership
from carousel.consensus.peers import Peers, Phase, Refused, poll
from carousel.consensus.spread import ReplicatedBlobs
from carousel.consensus.store import Store, Tenure, View, next_count
from carousel.consensus.witness import Ask
from carousel.errors import CarouselError, Corrupt, Unavailable
from carousel.net import fair_clock

log = logging.getLogger(__name__)

POLL_S = 0.05
SUSPECT_S = 2 * BEAT_S  # of silence, before a follower asks the leader whether it is there
ASK_TIMEOUT_S = 0.25
QUORUM_S = 1  # that a leader is given to be heard, once etcd is back after an outage
REST_S = 1  # from the end of a term until this coordinator stands again, so that others can
OUTDONE_REST_S = 10  # if it gave the lead up to a quicker one
OUTDONE_TOLD_S = 30


@dataclass(slots=True)
class _Cursor:
    sequence: int
    digest: bytes | None  # unknown if the caller began in the middle
    count: int = 16
    collected: int = 0  # the sequence number of the last checkpoint that blobs were collected for


@dataclass(slots=True)
class _Silence:
    """For how long the leader has shown no sign of life."""

    signs: tuple[int, bytes] = (0, b"")
    since: float = 0
    asked_at: float = 0  # of the first read since one was answered
    read_at: float = 0
    quorum_since: float = 0

    def asking(self) -> None:
        self.asked_at = self.asked_at or fair_clock.now()

    def note(self, view: View) -> None:
        now = fair_clock.now()
        if self.signs != (view.beat, view.head_frame):
            # A dead leader's last write may show only once etcd has had its own election.
            self.signs, self.since = (view.beat, view.head_frame), self.asked_at
        self.asked_at = 0
        if now - self.read_at > QUORUM_S:
            self.quorum_since = now
        self.read_at = now

    def longer_than(self, seconds: float) -> bool:
        settled = self.read_at - self.quorum_since > min(seconds, QUORUM_S)
        return settled and self.read_at - self.since > seconds


class ReplicatedLog:
    def __init__(self, site: Site, name: str, folder: Folder) -> None:
        self._name, self._folder = name, folder
        self._peers = Peers(site)
        self.blobs = ReplicatedBlobs(folder.blobs, name, self._peers)
        self.membership = Membership(name, folder, self._peers, self.blobs)
        self._behind: str | None = "its catalog to catch up with the log"
        self._fitness = Fitness(name, self._peers, folder.path)
        self._rested_at = 0.0
        self._outdone_at = -math.inf

    def routes(self) -> list[web.RouteDef]:
        return [
            *self.membership.gate.routes(),
            *self.blobs.routes(),
            *self._fitness.routes(),
            procedure(REACH_PATH, type(None), self._reaches_witnesses),
            procedure(EPOCH_PATH, type(None), self._epoch_won),
            backup.route(self._peers.site.cluster.id, self._history, self.blobs),
        ]

    async def run(self) -> None:
        with files.locked(self._folder.path):
            self.blobs.clear_scratch()
            async with self._peers:
                try:
                    await first(
                        self.membership.run(),
                        self._peers.keep_in_touch(),
                        self._peers.keep_bystanders_told(),
                        self.blobs.maintain(),
                        self._shed_etcd_lead(),
                    )
                finally:
                    await self._end_term()
                    await self.blobs.close()

    def waiting_for(self) -> str | None:
        gate, term, alarms = self.membership.gate, self.membership.term, self.membership.alarms
        if alarms and alarms.obstacle:
            return alarms.obstacle
        if term and not term.over and term.won:
            lacking = ", ".join(term.lacking)
            if term.stuck and lacking:
                return f"its witnesses, without which nothing commits: start {lacking}"
            return None if term.begun else f"witnesses to mark its term ({lacking} have not)"
        return self._behind if gate.standing.phase == Phase.SERVING else gate.obstacle

    def handicap(self) -> str:
        if self._peers.unreached:
            return f"cannot reach the storage nodes {', '.join(self._peers.unreached)}"
        recent = time.monotonic() < self._outdone_at + OUTDONE_TOLD_S
        return "has just given up the lead, since its network or disk was slow" * recent

    def leader(self) -> str | None:
        term = self.membership.term
        if term and term.won:
            if not term.over:
                return self._name
            if self.membership.leader == self._name:
                return None
        return self.membership.leader

    async def follow(self, after: int) -> AsyncIterator[Entry | Checkpoint | Restored | Term]:
        await self._end_term()
        self._behind = "its catalog to catch up with the log"
        cursor, silence = _Cursor(after, None if after else GENESIS), _Silence()
        while True:
            if store := self.membership.store:
                with self._reading(store):
                    view = await self._read(store, cursor, silence)
                    self.blobs.sequence = view.head.sequence
                    self.membership.leader = view.tenure.name or None
                    if view.base_sequence > min(cursor.collected, cursor.sequence):
                        async for checkpoint in self._take_base(store, cursor):
                            yield checkpoint
                        continue
                    async for item in self._take_links(view, cursor):
                        yield item
                    if cursor.sequence != view.head.sequence:
                        continue
                    self._behind = None
                    if await self._vacant(view, silence) and (
                        term := await self._stand(store, view)
                    ):
                        yield term
                        return
            await asyncio.sleep(POLL_S)

    async def _read(self, store: Store, cursor: _Cursor, silence: _Silence) -> View:
        """Read the log, and tell `Fitness` of the leader's writes and of its late heartbeats."""
        silence.asking()
        late = asyncio.get_running_loop().call_later(SUSPECT_S, self._fitness.wrote, SUSPECT_S)
        try:
            view = await store.open_view(cursor.sequence, cursor.count)
        finally:
            late.cancel()
        silence.note(view)
        if view.links or silence.longer_than(SUSPECT_S):
            self._fitness.wrote(silence.read_at - silence.since)
        return view

    async def _shed_etcd_lead(self) -> NoReturn:
        """Give up etcd's lead whenever this coordinator has it as a slow follower."""

        async def leads_only_etcd() -> bool:
            return not self.membership.term and await self.membership.leads_etcd()

        while True:
            rival = await self._fitness.until_outdone(leads_only_etcd)
            log.info("too slow to lead etcd", extra={"quicker": rival})
            self._rested_at = time.monotonic() + OUTDONE_REST_S
            await self.membership.step_back()

    @contextmanager
    def _reading(self, store: Store) -> Iterator[None]:
        """Whatever goes wrong with this member, the same read is tried again."""
        try:
            yield
        except Unavailable:
            pass
        except Corrupt as error:
            self.membership.rebuild(store, error)

    async def _take_base(self, store: Store, cursor: _Cursor) -> AsyncIterator[Checkpoint]:
        base = await store.base()
        checkpoint = base.checkpoint
        await self._gather(checkpoint.blobs, checkpoint.sequence)
        cursor.collected = checkpoint.sequence
        if checkpoint.sequence > cursor.sequence:
            cursor.sequence, cursor.digest = checkpoint.sequence, base.digest
            yield checkpoint
        await self.blobs.collect(checkpoint)

    async def _take_links(self, view: View, cursor: _Cursor) -> AsyncIterator[Entry | Restored]:
        head = view.head
        if head.sequence > cursor.sequence and not view.links:
            raise Corrupt(f"etcd lacks entry {cursor.sequence + 1} of the log")
        for link in map(frames.decode_link, view.links):
            if link.item.sequence != cursor.sequence + 1:
                raise Corrupt(f"etcd lacks entry {cursor.sequence + 1} of the log")
            if cursor.digest not in (None, link.previous):
                break
            await self._gather(link.blobs, link.item.sequence)
            cursor.sequence, cursor.digest = link.item.sequence, link.digest
            yield link.item
        else:
            cursor.count = next_count(view.links) if view.links else cursor.count
            at_end = cursor.sequence == head.sequence and cursor.digest in (None, head.digest)
            if at_end or cursor.sequence < head.sequence:
                return
        raise Lost(f"entry {cursor.sequence} was never acknowledged, and the log has dropped it")

    async def _gather(self, names: list[str], sequence: int) -> None:
        try:
            await self.blobs.gather(names, sequence)
        except Unavailable as error:
            self._behind = str(error)
            raise

    async def _vacant(self, view: View, silence: _Silence) -> bool:
        if time.monotonic() < self._rested_at:
            return False
        lease_s = self._peers.site.cluster.timers.leader_lease_s
        if view.tenure.name in ("", self._name) or silence.longer_than(lease_s):
            return True
        if not silence.longer_than(SUSPECT_S):
            return False
        timeout_s = min(ASK_TIMEOUT_S, silence.since + lease_s - fair_clock.now())
        try:
            return not (await self._peers.standing(view.tenure.name, timeout_s)).leading
        except CarouselError as error:
            return isinstance(error, Refused)

    async def _stand(self, store: Store, view: View) -> ReplicatedTerm | None:
        epoch = max(view.tenure.epoch, view.head.epoch) + 1
        tenure = Tenure(self._name, epoch, secrets.token_hex(8))
        term = ReplicatedTerm(store, view, tenure, self._peers, self.blobs, self._fitness)
        self.membership.term = term
        try:
            await term.begin()
        except Lost:
            await self._end_term()
            return None
        except asyncio.CancelledError:
            term.end("it stopped")
            raise
        return term

    async def _end_term(self) -> None:
        term, self.membership.term = self.membership.term, None
        if term:
            await term.resign()
            if term.won:
                rest_s = OUTDONE_REST_S if term.outdone else REST_S
                self._rested_at = max(self._rested_at, term.ended_at + rest_s)
            if term.outdone:
                self._outdone_at = term.ended_at
                await self.membership.step_back()

    async def _reaches_witnesses(self, _: None) -> bool:
        async def ask(name: str) -> None:
            await self._peers.ask(name, Ask(), ASK_TIMEOUT_S)

        answers, _failures = await poll(self._peers.roster.witnesses, ask)
        return self.waiting_for() is None and len(answers) >= self._peers.roster.marks_needed

    async def _epoch_won(self, _: None) -> int:
        term = self.membership.term
        return term.epoch if term and term.won else 0

    async def _history(self) -> History:
        if self.membership.store is None:
            raise Unavailable(f"{self._name} is waiting for {self.waiting_for()}")
        return await self.membership.store.history()
