"""A term as the leader of a replicated log.

Safety never rests on time: each write compares the leader key in the same transaction, and counts
only once the witnesses have its mark. Timers decide only when to try for a new leader.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from msgspec.structs import replace

from carousel.common.waits import first
from carousel.consensus.fitness import Fitness, is_busy
from carousel.consensus.frames import Base, Head
from carousel.consensus.interface import MAX_ENTRY_BYTES, ROUTES_PREFIX, Entry
from carousel.consensus.lease import BEAT_S, FIRST_TIMEOUT_S, RETRY_S, Lease
from carousel.consensus.marks import Marks, Sealed
from carousel.consensus.peers import ANSWER_TIMEOUT_S, Peers, poll
from carousel.consensus.spread import ReplicatedBlobs
from carousel.consensus.store import Store, Tenure, View
from carousel.consensus.term import BaseTerm
from carousel.errors import Unavailable
from carousel.net import fair_clock

log = logging.getLogger(__name__)
T = TypeVar("T")

LAST_TIMEOUT_S = 10.0
SLOWEST_BYTES_PER_S = 2e6
REACH_PATH, EPOCH_PATH = ROUTES_PREFIX + "reach", ROUTES_PREFIX + "epoch"


class ReplicatedTerm(BaseTerm):
    def __init__(
        self,
        store: Store,
        seen: View,
        tenure: Tenure,
        peers: Peers,
        blobs: ReplicatedBlobs,
        fitness: Fitness,
    ) -> None:
        super().__init__(replace(seen.head, epoch=tenure.epoch), seen.base_sequence, blobs)
        self.store = store
        self.begun = False
        self.ended_at = 0.0
        self.outdone = False  # it ended because this machine's network or disk is slow
        self._fitness = fitness
        self.stuck = False  # an entry has waited a whole lease for the witnesses
        self._seen, self._tenure, self._peers, self._spread = seen, tenure, peers, blobs
        self._lease_s = peers.site.cluster.timers.leader_lease_s
        self._marks = Marks(peers, self.head, self._confirm)
        self._task: asyncio.Task[None] | None = None
        self._others = [name for name in peers.roster.coordinators if name != tenure.name]
        self._lease = Lease(store, tenure, self._lease_s, fitness.wrote)

    @property
    def won(self) -> bool:
        return self._task is not None

    @property
    def lacking(self) -> list[str]:
        """The witnesses that this term is waiting for."""
        return [] if self._marks.enough.is_set() else self._marks.lacking

    async def begin(self) -> None:
        """Raises Lost if another has won. The epoch is marked before anyone can hear of it."""
        try:
            beat = await self.store.take_office(self._seen, self._tenure, ANSWER_TIMEOUT_S)
        except Unavailable as error:
            raise self.end(str(error)) from None
        if beat is None:
            raise self.end("another coordinator was quicker")
        self._task = asyncio.create_task(self._hold(beat))
        await self._marked()
        self._go_on()
        self.begun = True

    async def resign(self) -> None:
        await super().resign()
        if self._task:
            await asyncio.shield(self._task)

    async def _store_link(self, entry: Entry, link: bytes, head: Head) -> None:
        store, old, began = self.store, self.head, time.monotonic()
        await self._write(
            lambda s: store.advance(self._tenure, old, head, link, entry.blobs, s), len(link)
        )
        self._spread.sequence = head.sequence
        self._marks.move(head)
        await self._marked()
        self._fitness.wrote(time.monotonic() - began)

    async def _store_base(self, base: Base) -> None:
        revision = await self._write(
            lambda s: self.store.trim(self._tenure, base, self._base_sequence, s), MAX_ENTRY_BYTES
        )
        # If it fails, the next checkpoint's compaction covers this one's too.
        with suppress(Unavailable):
            await self.store.gateway.compact(revision)

    async def _write(self, attempt: Callable[[float], Awaitable[T | None]], size_bytes: int) -> T:
        """Repeat a fenced write until it lands or the term ends. `attempt` takes a timeout."""

        async def persist() -> T | None:
            timeout_s = FIRST_TIMEOUT_S + size_bytes / SLOWEST_BYTES_PER_S
            while True:
                began = time.monotonic()
                with suppress(Unavailable):
                    return await attempt(timeout_s)
                if time.monotonic() - began > timeout_s / 2:
                    timeout_s = min(LAST_TIMEOUT_S, 1.5 * timeout_s)
                await asyncio.sleep(RETRY_S)

        self._go_on()
        if outcome := await first(persist(), self.lost()):
            return outcome
        raise self.end("another coordinator leads")

    async def _marked(self) -> None:
        if not self._marks.enough.is_set():
            await first(self._marks.enough.wait(), self.lost())
        if not self._marks.enough.is_set():
            self._go_on()

    async def _confirm(self) -> None:
        if not await self.store.confirms(self._tenure):
            raise Unavailable(str(self.end("another coordinator leads")))

    async def _hold(self, beat: int) -> None:
        marking = map(self._marks.keep, self._peers.roster.witnesses)
        try:
            watches = (
                self._beat(beat),
                self._watch_marks(),
                self._watch_pace(),
                self._watch_rivals(),
            )
            await first(self.lost(), *watches, *marking)
        except Sealed as error:
            self.end(str(error))
            with suppress(Unavailable):
                await self.store.close()
        finally:
            self.ended_at = time.monotonic()
            log.info("no longer leading", extra={"cause": self.end("it stopped")})
        with suppress(Unavailable):
            await self.store.resign(self._tenure, FIRST_TIMEOUT_S)

    async def _beat(self, last: int) -> None:
        self.end(await self._lease.hold(last))

    async def _watch_rivals(self) -> None:
        """On a starved machine the lease lasts longer than the others wait. The nodes stay with
        this leader until it ends its term, so it must not wait for the lease once it is replaced.
        """

        async def epoch_of(name: str) -> int:
            url = self._peers.url(name) + EPOCH_PATH
            return await self._peers.call(url, None, int, FIRST_TIMEOUT_S)

        while True:
            await asyncio.sleep(BEAT_S)
            if time.monotonic() < self._lease.beaten_at + self._lease_s:
                continue
            for name, epoch in (await poll(self._others, epoch_of))[0].items():
                if epoch > self.epoch:
                    self.end(f"{name} has been elected")
                    return

    async def _watch_pace(self) -> None:
        rival = await self._fitness.until_outdone()
        self.outdone = True
        self.end(f"its network or disk is slow, and that of {rival} is not")

    async def _watch_marks(self) -> None:
        """Step down if cut off from the witnesses. If they are down, no other could do better."""

        async def reaches(name: str) -> bool:
            url = self._peers.url(name) + REACH_PATH
            return await self._peers.call(url, None, bool, ANSWER_TIMEOUT_S)

        head, stalled_beats, rivals = self.head, 0, 0
        while True:
            await fair_clock.sleep(BEAT_S)
            stalled = head is self.head and not self._marks.enough.is_set()
            head, stalled_beats = self.head, stalled_beats + 1 if stalled else 0
            self.stuck = stalled_beats * BEAT_S >= self._lease_s
            # On a busy loop the marks are late whatever the network does.
            if stalled_beats * BEAT_S < self._lease_s / 2 or await is_busy():
                rivals = 0
                continue
            # Several times over, since the witnesses may only just have come back.
            rivals = rivals + 1 if any((await poll(self._others, reaches))[0].values()) else 0
            if rivals * BEAT_S >= self._lease_s / 2 and not self._marks.enough.is_set():
                self.end(f"others reach the witnesses {', '.join(self.lacking)}, and it does not")
                return
