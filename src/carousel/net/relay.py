"""Followers carry workers' links for a leader that has many.

A frame costs the leader more than the commit in it. A follower pays that cost instead, and passes
on the messages of hundreds of workers in one frame.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NoReturn, cast

import msgspec
from aiohttp import web

from carousel.config import Site
from carousel.core.interface import Peer
from carousel.errors import Forbidden, Unavailable, VersionMismatch
from carousel.net import http, wire
from carousel.net.hub import Hub, new_peer
from carousel.net.link import LeaderLink
from carousel.net.parts import in_parts
from carousel.protocol.base import Message
from carousel.protocol.relay import Batches, Detour, FromWorkers, Headcount, RelayHello, ToWorkers
from carousel.protocol.worker import WorkerHello

log = logging.getLogger(__name__)

REFUSED_PAUSE_S = 10
DIRECT_WORKERS = 32  # a small cluster is spared the second hop
MOVED_PER_TICK = 20  # of workers that came while the cluster was small, or had no relay
UNEVEN = 1.05  # a follower with more than this times its share gives up workers
FIRST_PATIENCE_TICKS = 20  # for those that were moved to arrive; it doubles whenever they do not
FRESH_TICKS = 4  # a relay that has been silent for longer is given no more workers
LEASE_TICKS = 8  # a relay that hears no leader lets its workers go
RELAY_WAIT_S = 1.5  # half of what a worker waits for its welcome
HEADCOUNT_KEPT_S = 5  # an election takes less; after longer, another leader may have come and gone
MAX_BATCHES = 64  # in one message, so that the leader can judge them within its cache
PART_BYTES = wire.FULL_FRAME_BYTES  # of one message, unless a single worker's is larger
GATHER_S = 0.02  # for which a follower collects workers' messages into one frame

_encode = msgspec.msgpack.Encoder().encode
_decode_batches = msgspec.msgpack.Decoder(Batches).decode


class Relay:
    """The follower's end."""

    def __init__(self, site: Site, url: str) -> None:
        self._site, self._url = site, url
        self._link = LeaderLink(site, "node", self._hello, self._receive, lost=self._lost)
        self._link.may_detour = False  # its link shows that this follower is a way to the leader
        self._hub: Hub | None = None
        self._unlinked = asyncio.Event()
        self._unlinked.set()
        self._unsent: list[msgspec.Raw] = []  # of `Batches`
        self._headcount, self._lost_at = 0, 0.0

    async def run(self) -> NoReturn:
        self._link.heartbeat_ticks = FRESH_TICKS / 2
        self._link.lease_ticks = min(self._link.lease_ticks, LEASE_TICKS)
        while True:
            try:
                await self._link.run()
            except (Forbidden, VersionMismatch) as refusal:  # as in the middle of an upgrade
                log.warning("cannot relay", extra={"cause": str(refusal)})
                await asyncio.sleep(REFUSED_PAUSE_S)

    @property
    def hears(self) -> int | None:
        """The epoch of the leader, if its heartbeats are coming."""
        return self._link.epoch if self._link.hears else None

    def take_headcount(self) -> int:
        """How many workers the last leader had, or 0 if that is not known."""
        workers, self._headcount = self._headcount, 0
        return workers if time.monotonic() < self._lost_at + HEADCOUNT_KEPT_S else 0

    async def unlinked(self) -> None:
        await self._unlinked.wait()

    async def handle(self, request: web.Request) -> web.StreamResponse:
        if self._hub is None:
            raise Unavailable("this coordinator has no link to a leader")
        return await self._hub.handle(request)

    def _hello(self) -> RelayHello:
        self._hub = Hub(self._site, self._link.epoch, self._heard, lambda p: self._heard(p, []))
        self._unlinked.clear()
        self._headcount = 0
        return RelayHello(self._url)

    def _lost(self) -> None:
        if self._hub:
            self._hub.end()
        self._hub, self._unsent, self._lost_at = None, [], time.monotonic()
        self._unlinked.set()

    def _heard(self, peer: Peer, messages: list[Any]) -> None:
        if not self._unsent:
            asyncio.get_running_loop().call_later(GATHER_S, self._flush)
        self._unsent.append(msgspec.Raw(_encode((peer, messages))))

    def _flush(self) -> None:
        unsent, self._unsent = self._unsent, []
        links = 1 + (self._hub.peers if self._hub else 0)
        for first in range(0, len(unsent), MAX_BATCHES):
            for part in in_parts(unsent[first : first + MAX_BATCHES], len, PART_BYTES):
                self._link.send(FromWorkers(msgspec.Raw(_encode(part))), links)

    def _receive(self, orders: Message) -> None:
        if isinstance(orders, Headcount):
            self._headcount = orders.workers
        elif self._hub and isinstance(orders, ToWorkers):
            for peer, message in orders.messages:
                self._hub.send(peer, cast(Message, message))  # it is encoded already
            for peer in orders.drops:
                self._hub.drop(peer)


@dataclass(slots=True, eq=False)
class _Follower:
    peer: Peer
    url: str
    peers: dict[int, Peer] = field(default_factory=dict)  # by the follower's numbers
    offered: int = 0  # workers sent its way in this tick
    unsent: ToWorkers | None = None
    headcount: int = 0  # as it was last told
    broken: bool = False  # it has sent what cannot be read, so the rest has a gap before it
    # No more are moved for its sake until it has this many, or the wait is over.
    awaited: int = 0
    wait_ticks: int = 0
    patience_ticks: int = FIRST_PATIENCE_TICKS


class RelayingHub(Hub):
    """The leader's end. To its callbacks, a relayed worker is a peer like any other.

    `in_turn` gets the calls that lead to those callbacks, and makes them in order, now or later.
    """

    def __init__(
        self,
        site: Site,
        epoch: int,
        received: Callable[[Peer, list[Message]], None],
        gone: Callable[[Peer], None],
        in_turn: Callable[[Callable[[], None]], None] = lambda call: call(),
    ) -> None:
        super().__init__(site, epoch, self._sort, lambda peer: in_turn(partial(self._left, peer)))
        self._deliver, self._report_gone, self._in_turn = received, gone, in_turn
        self._followers: dict[Peer, _Follower] = {}
        self._relayed: dict[Peer, tuple[_Follower, int]] = {}
        self._direct: dict[Peer, None] = {}  # workers
        self._worker_links = 0  # with those that have yet to say hello
        self._has_followers = len(site.cluster.coordinator) > 1
        self._relay_heard = asyncio.Event()

    def send(self, peer: Peer, message: Message) -> None:
        if route := self._relayed.get(peer):
            follower, number = route
            data = msgspec.Raw(_encode(message))  # the follower never decodes it
            (follower.unsent or self._begin(follower)).messages.append((number, data))
        else:
            super().send(peer, message)

    def drop(self, peer: Peer) -> None:
        if route := self._relayed.pop(peer, None):
            follower, number = route
            (follower.unsent or self._begin(follower)).drops.append(number)
        else:
            super().drop(peer)

    def tell_headcount(self, workers: int) -> None:
        for follower in self._followers.values():
            if follower.headcount != workers:
                follower.headcount = workers
                super().send(follower.peer, Headcount(workers))

    async def handle(self, request: web.Request) -> web.StreamResponse:
        """A new leader's workers often come before its followers. Hundreds of links of its own
        would make each turn of its loop so slow that no append could end, so they wait.
        """
        if request[http.ROLE] != "worker" or "Upgrade" not in request.headers:
            return await super().handle(request)
        crowd = self._has_followers and self._worker_links >= DIRECT_WORKERS
        if crowd and wire.DIRECT not in request.query and not self._fresh_followers():
            self._relay_heard.clear()
            with suppress(TimeoutError):
                await asyncio.wait_for(self._relay_heard.wait(), RELAY_WAIT_S)
        self._worker_links += 1
        try:
            return await super().handle(request)
        finally:
            self._worker_links -= 1

    def _via(self, request: web.Request) -> str | None:
        if request[http.ROLE] != "worker" or wire.DIRECT in request.query:
            return None
        fresh = self._fresh_followers()
        if not fresh or self._worker_links + len(self._relayed) <= DIRECT_WORKERS:
            return None
        follower = min(fresh, key=lambda follower: len(follower.peers) + follower.offered)
        follower.offered += 1
        return follower.url

    def _on_tick(self) -> None:
        for follower in self._followers.values():
            follower.offered = 0
            follower.wait_ticks -= 1
            link = self._connections.get(follower.peer)
            if link and link.silent_ticks == FRESH_TICKS + 1:
                self._in_turn(partial(self._excuse, follower.peers.values()))
        workers, fresh = len(self._direct) + len(self._relayed), self._fresh_followers()
        if fresh and workers > 2 * DIRECT_WORKERS:
            here = (peer for peer in self._direct if peer in self._connections)
            due = [peer for peer in here if self._connections[peer].stay_ticks <= 0]
            moved = due[:MOVED_PER_TICK] or self._surplus(fresh)
            if moved:
                self._in_turn(partial(self._excuse, moved))
            for peer in moved:
                self.drop(peer)

    def _excuse(self, workers: Iterable[Peer]) -> None:
        for peer in workers:
            self._deliver(peer, [Detour()])

    def _surplus(self, fresh: list[_Follower]) -> list[Peer]:
        """Some of the busiest follower's workers. They will be sent to the idlest as they return.

        No more go until these arrive, since workers may be unable to reach a follower that the
        leader hears well.
        """
        by_load = sorted(fresh, key=lambda follower: len(follower.peers))
        idlest, busiest = by_load[0], by_load[-1]
        share = sum(len(follower.peers) for follower in fresh) / len(fresh)
        spare = min(MOVED_PER_TICK, (len(busiest.peers) - len(idlest.peers)) // 2)
        if not spare or len(busiest.peers) <= UNEVEN * share:
            return []
        if len(idlest.peers) >= idlest.awaited:
            idlest.patience_ticks = FIRST_PATIENCE_TICKS
        elif idlest.wait_ticks > 0:
            return []
        else:
            idlest.patience_ticks *= 2
        idlest.awaited = len(idlest.peers) + (spare + 1) // 2
        idlest.wait_ticks = idlest.patience_ticks
        return [peer for peer in busiest.peers.values() if peer in self._relayed][:spare]

    def _fresh_followers(self) -> list[_Follower]:
        links = ((self._connections.get(peer), each) for peer, each in self._followers.items())
        return [each for link, each in links if link and link.silent_ticks <= FRESH_TICKS]

    def _begin(self, follower: _Follower) -> ToWorkers:
        follower.unsent = ToWorkers()
        asyncio.get_running_loop().call_soon(self._flush, follower)
        return follower.unsent

    def _flush(self, follower: _Follower) -> None:
        unsent, follower.unsent = follower.unsent, None
        if unsent:
            parts = in_parts(unsent.messages, lambda item: len(item[1]), PART_BYTES)
            orders = [ToWorkers(part) for part in parts] or [ToWorkers()]
            orders[-1].drops = unsent.drops
            for order in orders:
                self._put(follower.peer, order, 1 + len(follower.peers))

    def _sort(self, peer: Peer, messages: list[Message]) -> None:
        first = messages[0]
        if isinstance(first, RelayHello):
            self._followers[peer] = _Follower(peer, first.url)
        elif isinstance(first, WorkerHello):
            self._direct[peer] = None
        if peer not in self._followers:
            self._in_turn(partial(self._deliver, peer, messages))
            return
        self._relay_heard.set()
        for message in messages:
            if isinstance(message, FromWorkers):
                self._in_turn(partial(self._unpack, self._followers[peer], message))

    def _unpack(self, follower: _Follower, relayed: FromWorkers) -> None:
        try:
            batches = [] if follower.broken else _decode_batches(relayed.batches)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            log.warning("refused a link", extra={"from": follower.url, "cause": str(error)})
            follower.broken = True
            self.drop(follower.peer)
            return
        for number, messages in batches:
            peer = follower.peers.get(number)
            if peer is None:
                peer = follower.peers[number] = new_peer()
                self._relayed[peer] = follower, number
            if not messages:
                self._relayed.pop(follower.peers.pop(number), None)
                self._report_gone(peer)
            elif peer in self._relayed:
                self._deliver(peer, cast(Any, messages))

    def _left(self, peer: Peer) -> None:
        self._direct.pop(peer, None)
        if follower := self._followers.pop(peer, None):
            self._excuse(follower.peers.values())
        for gone in follower.peers.values() if follower else (peer,):
            self._relayed.pop(gone, None)
            self._report_gone(gone)
