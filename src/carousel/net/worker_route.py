"""A worker's way to the leader: one link to any coordinator, kept for as long as it leads there.

A worker never looks for the leader. When its link has led nowhere for a while, it opens one to
another coordinator as well, and keeps whichever first has a leader for it. So a failover costs
most workers no handshake, and an outage costs nothing once each waits at every coordinator.
The more workers there are, the longer each waits before it dials.
"""

import asyncio
import errno
import logging
import random
from collections.abc import Callable
from contextlib import aclosing
from dataclasses import dataclass
from typing import NamedTuple

import aiohttp

from carousel.common.backoff import Backoff
from carousel.config import Site
from carousel.errors import CarouselError, Unavailable
from carousel.net import dialling, fair_clock, http, wire
from carousel.net.search import Search, jittered, take_up_addresses
from carousel.protocol.base import Message
from carousel.protocol.relay import Beat, Coordinators, Invite, LeaderLost, spread_s
from carousel.protocol.storage import OutOfReach

log = logging.getLogger(__name__)

MISSED_BEATS = 2  # and the link is in doubt
# After so long with no leader at one coordinator, the next is called too. A new worker is in no
# hurry, and may be one of thousands.
NEXT_CALL_S, FIRST_NEXT_CALL_S = 0.3, dialling.OPEN_TIMEOUT_S
RETRY = Backoff(0.05, 1)
OVERLOADED = Backoff(1, 8)  # in its place, after a call that may have failed for the crowd
FEW_WORKERS = 1_000  # overload no coordinator
WATCHERS = 256  # about so many workers probe the other coordinators, for the alarms


class Owner(NamedTuple):
    """The calls of the link that the route serves."""

    epoch: Callable[[], int]  # the newest that it has seen
    begin: Callable[[wire.Outbox, int], None]  # say hello to the leader of this epoch
    end: Callable[[], None]
    receive: Callable[[Message], None]
    send: Callable[[Message], None]


class _Turn:
    """One coordinator's turn to be called. The next one's begins when it is over."""

    def __init__(self) -> None:
        self.over = asyncio.Event()
        self._limit: asyncio.TimerHandle | None = None

    def end_in(self, seconds: float) -> None:
        self._limit = asyncio.get_running_loop().call_later(seconds, self.over.set)

    def prolong(self) -> None:
        if self._limit:
            self._limit.cancel()


@dataclass(slots=True, eq=False)
class _Line:
    url: str
    outbox: wire.Outbox
    task: object  # the one that opened it
    turn: "_Turn"
    silent_s: float = 0
    leaderless_s: float | None = None  # since its relay first said that it hears no leader


class WorkerRoute:
    def __init__(self, site: Site, session: aiohttp.ClientSession, owner: Owner) -> None:
        self._site, self._session, self._owner = site, session, owner
        self._search = Search(site, session, may_detour=False)
        self._workers = 0  # in the cluster, as any relay last said
        self._lot = random.random()  # decides whether this is one of the WATCHERS
        self._line: _Line | None = None  # the one in use
        self._callers: dict[str, asyncio.Task[None]] = {}  # by URL: each dials it again and again
        self._watcher: asyncio.Task[None] | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._failed: asyncio.Future[None] = asyncio.get_running_loop().create_future()

    async def run(self) -> None:
        """Until cancelled. Raises if most coordinators refuse this worker for good."""
        try:
            self._seek()
            await self._failed
        finally:
            self._line = None
            self._owner.end()
            await dialling.stop(list(self._tasks))

    def restart(self) -> None:
        """Give up the link in use, and open another."""
        if line := self._line:
            self._leave(line)

    def _track(self, task: "asyncio.Task[None]") -> "asyncio.Task[None]":
        def done(_: object) -> None:
            self._tasks.remove(task)
            if not task.cancelled() and (error := task.exception()) and not self._failed.done():
                self._failed.set_exception(error)

        self._tasks.add(task)
        task.add_done_callback(done)
        return task

    def _seek(self, last: str | None = None) -> None:
        """Call the coordinators that are not being called, one after another."""
        urls = [url for url in self._search.urls if url not in self._callers]
        urls.sort(key=lambda url: (url == last, random.random()))
        turn = None
        for url in urls:
            before, turn = turn, _Turn()
            self._callers[url] = self._track(asyncio.create_task(self._call(url, before, turn)))

    def _settle(self, line: _Line) -> None:
        """Hang up everywhere else."""
        for url in [url for url in self._callers if url != line.url]:
            self._callers.pop(url).cancel()

    def _leave(self, line: _Line) -> None:
        self._line = None
        self._end()
        self._callers.pop(line.url).cancel()
        self._seek(last=line.url)

    def _end(self) -> None:
        self._owner.end()
        self._watch_others(None)

    async def _call(self, url: str, before: _Turn | None, turn: _Turn) -> None:
        spread = spread_s(self._workers)
        if before:
            await before.over.wait()
        else:
            await asyncio.sleep(random.uniform(0, spread + RETRY.first_s))
        turn.end_in(spread + (NEXT_CALL_S if self._owner.epoch() else FIRST_NEXT_CALL_S))
        pause_s = 0.0
        while self._callers.get(url) is asyncio.current_task():
            backoff = RETRY
            try:
                socket, welcome = await dialling.dial(self._site, self._session, url, 0)
            except (*http.UNREACHABLE, CarouselError) as error:
                self._search.note(url, await self._explain(url, error))
                few = self._owner.epoch() and self._workers < FEW_WORKERS
                backoff = OVERLOADED if _may_be_overload(error) and not few else RETRY
            else:
                self._search.note(url, None)
                await self._carry(url, turn, socket, welcome)
            turn.over.set()
            pause_s = backoff.following(pause_s)
            await asyncio.sleep(jittered(pause_s + spread_s(self._workers)))

    async def _explain(self, url: str, error: Exception) -> CarouselError:
        if isinstance(error, aiohttp.WSServerHandshakeError):  # it has lost the answer's body
            busy = error.status == Unavailable.http_status
            why = None if busy else await self._search.refusal(url)
            return why or Unavailable(f"{url} takes no link at the moment")
        return error if isinstance(error, CarouselError) else http.explain(url, error)

    async def _carry(
        self, url: str, turn: _Turn, socket: dialling.Socket, welcome: wire.Welcome
    ) -> None:
        parts: list[asyncio.Task[None]] = []
        try:
            line = _Line(url, wire.Outbox(socket), asyncio.current_task(), turn)
            if welcome.relayed or self._join(line, welcome.epoch):
                works = line.outbox.run(), self._read(line, socket), self._watch(line)
                parts = [asyncio.create_task(work) for work in works]
                done, _ = await asyncio.wait(parts, return_when=asyncio.FIRST_COMPLETED)
                for part in done:
                    part.result()
            if line is self._line:
                log.info("disconnected", extra={"url": url})
                self._leave(line)
        finally:
            await asyncio.shield(self._track(asyncio.create_task(_close(socket, parts))))

    def _join(self, line: _Line, epoch: int) -> bool:
        if epoch < self._owner.epoch() or self._callers.get(line.url) is not line.task:
            return False
        log.info("connected", extra={"url": line.url, "epoch": epoch})
        self._end()
        self._line, line.leaderless_s = line, None
        self._settle(line)
        self._owner.begin(line.outbox, epoch)
        self._watch_others(line)
        return True

    async def _read(self, line: _Line, socket: dialling.Socket) -> None:
        async with aclosing(dialling.frames(socket)) as frames:
            async for messages in frames:
                line.silent_s = 0
                for message in messages:
                    if type(message) is Beat:
                        self._hear(line, message)
                    elif type(message) is Coordinators:
                        take_up_addresses(self._site, message)
                    elif type(message) is Invite:
                        if not self._join(line, message.epoch):
                            return
                    elif line is not self._line:
                        return
                    elif type(message) is LeaderLost:
                        self._end()
                    else:
                        self._owner.receive(message)

    def _hear(self, line: _Line, beat: Beat) -> None:
        self._workers = beat.workers
        if beat.hears_leader:  # if the leader is slow to take this worker, it is so at any relay
            line.leaderless_s = None
            line.turn.prolong()
        elif line.leaderless_s is None:
            line.leaderless_s = 0

    async def _watch(self, line: _Line) -> None:
        """Send heartbeats, and return once the other end has been silent for a lease."""
        lease_s = self._site.cluster.timers.link_lease_s
        while line.silent_s <= lease_s:
            beat_s, began = wire.beat_s(self._site, self._workers), fair_clock.now()
            await asyncio.sleep(tick_s := beat_s / 2)
            line.outbox.tick(lease_s / wire.HEARTBEATS_PER_LEASE / tick_s)
            # A worker that was itself paused or starved does not blame the other end.
            passed_s = min(max(fair_clock.now() - began, 0), tick_s)
            line.silent_s += passed_s
            if line.leaderless_s is not None:
                line.leaderless_s += passed_s
            patience_s = MISSED_BEATS * max(wire.beat_s(self._site, self._workers), 2 * wire.TICK_S)
            if max(line.silent_s, line.leaderless_s or 0) > patience_s:
                line.turn.over.set()
                self._seek()
            elif line is self._line:
                self._settle(line)
            if self._lot * self._workers > WATCHERS and self._watcher:
                self._watch_others(None)
                self._owner.send(OutOfReach([]))

    def _watch_others(self, line: _Line | None) -> None:
        if self._watcher:
            self._watcher.cancel()
        self._watcher = None
        if line and self._lot * self._workers <= WATCHERS:
            probes = self._search.keep_warm(line.url, lambda it: self._owner.send(OutOfReach(it)))
            self._watcher = self._track(asyncio.create_task(probes))


async def _close(socket: dialling.Socket, parts: list["asyncio.Task[None]"]) -> None:
    """A close that finds the reader still waiting could time out with the socket open."""
    try:
        await dialling.stop(parts)
    finally:
        await dialling.hang_up(socket)


def _may_be_overload(error: Exception) -> bool:
    """Whether the call timed out or was cut short. One that nobody listens to costs nothing."""
    refused = isinstance(error, OSError) and error.errno == errno.ECONNREFUSED
    return not refused and not isinstance(error, CarouselError | aiohttp.ClientResponseError)
