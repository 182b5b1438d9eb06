"""A relay carries workers' links to whichever coordinator leads, and keeps them through a failover.

A frame costs the leader more than the commit in it, and a handshake more than a hundred commits.
The relay pays those costs instead, and passes on the messages of many workers in one frame. It
invites its workers to greet a new leader only as fast as that leader answers them.
"""

import asyncio
import logging
import time
from collections import OrderedDict, deque
from typing import NoReturn, cast, get_args

import msgspec

from carousel import protocol
from carousel.config import Site
from carousel.core.interface import Peer
from carousel.errors import BadInput, Forbidden, VersionMismatch
from carousel.net import wire
from carousel.net.link import LeaderLink
from carousel.net.link_server import Connection, LinkServer
from carousel.net.parts import in_parts
from carousel.net.search import take_up_addresses
from carousel.protocol import relay as m
from carousel.protocol.base import Message
from carousel.protocol.worker import WorkerHello

log = logging.getLogger(__name__)

REFUSED_PAUSE_S = 10
HEARTBEAT_TICKS = 2  # to the leader
INSIDE_LEASE_TICKS = 8
HEADCOUNT_KEPT_S = 5  # an election takes less; after longer, another leader may have come and gone
MAX_GREETING = 256  # workers that have been invited, and that the leader has yet to answer
INVITE_S = 1  # after which a worker that has not said hello no longer counts among those
MAX_BATCHES = 64  # in one message, so that the leader can judge them within its cache
GATHER_S = 0.02  # for which workers' messages are collected into one frame
FEW_WORKERS = 32  # on one relay: their messages are passed on at once

_encode = msgspec.msgpack.Encoder().encode
_FROM_WORKER = wire.Decoder(get_args(m.FromWorker))


class Relay(LinkServer):
    """Each worker is queued, then invited, then joined. It is queued again if the leader is lost.

    One that is `inside` the coordinator's process leaves the addresses to cluster.toml, and soon
    gives up a silent leader, since those who take a detour depend on its link.
    """

    def __init__(self, site: Site, inside: bool = False) -> None:
        super().__init__(site, _FROM_WORKER)
        self._link = LeaderLink(site, "node", self._hello, self._receive, lost=self._lost)
        self._link.may_detour = False  # its link shows that this coordinator is a way to the leader
        self._link.heartbeat_ticks = HEARTBEAT_TICKS
        self._link.on_addresses, self._inside = self._hear_addresses, inside
        if inside:
            self._link.lease_ticks = min(self._link.lease_ticks, INSIDE_LEASE_TICKS)
        self._unlinked = asyncio.Event()
        self._unlinked.set()
        self._queued: OrderedDict[Peer, None] = OrderedDict()
        self._invited: set[Peer] = set()
        self._joined: set[Peer] = set()
        self._expected: dict[Peer, float] = {}  # those lately invited, and when
        self._unanswered: set[Peer] = set()  # those whose hellos the leader has yet to answer
        self._beats: deque[list[Peer]] = deque()  # who is due in each of the next ticks
        self._unsent: list[msgspec.Raw] = []  # of `Batches`
        self._shared = m.THE_SHARED
        self._workers = 0  # in the cluster, as any leader last said
        self._headcount, self._lost_at = 0, 0.0

    async def run(self) -> NoReturn:
        """When this is cancelled, the relay lets its workers go."""
        self._closed = False
        try:
            while True:
                try:
                    await self._link.run()
                except (Forbidden, VersionMismatch) as refusal:  # as in the middle of an upgrade
                    log.warning("cannot relay", extra={"cause": str(refusal)})
                    await asyncio.sleep(REFUSED_PAUSE_S)
        finally:
            await self.close()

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

    def _welcome(self) -> wire.Welcome:
        return wire.Welcome(protocol.VERSION, self._site.cluster.id, self._link.epoch, relayed=True)

    def _opened(self, peer: Peer) -> None:
        self._beat([peer])
        self._queued[peer] = None
        self._invite()

    def _heard(self, peer: Peer, connection: Connection, messages: list[Message]) -> None:
        if connection.role != "worker":
            raise Forbidden(f"the {connection.role} token may not open a link to a relay")
        if not messages:
            return
        greets = type(messages[0]) is WorkerHello and peer in self._invited
        if WorkerHello in map(type, messages[greets:]):
            raise BadInput("a hello came that was not asked for")
        if greets:
            self._invited.remove(peer)
            self._expected.pop(peer, None)
            if not self._link.connected:
                self._queue_again(peer)
                return
            self._joined.add(peer)
            self._unanswered.add(peer)
        if peer in self._joined:  # or else they were meant for a leader that has been lost
            self._pass_on(peer, messages)

    def _ended(self, peer: Peer) -> None:
        self._queued.pop(peer, None)
        self._invited.discard(peer)
        self._unanswered.discard(peer)
        if peer in self._joined:
            self._joined.remove(peer)
            self._pass_on(peer, [])

    def _ticked(self, counts: bool) -> None:
        if self._beats:
            self._beat([peer for peer in self._beats.popleft() if peer in self._connections])
        since = time.monotonic() - INVITE_S
        self._expected = {peer: at for peer, at in self._expected.items() if at > since}
        self._invite()

    def _beat(self, peers: list[Peer]) -> None:
        beat = m.Beat(max(self._workers, self.peers), self._link.hears)
        for peer in peers:
            self._put(peer, beat)
        ticks = max(int(wire.beat_s(self._site, beat.workers) / wire.TICK_S), 1)
        self._beats.extend([] for _ in range(ticks - len(self._beats)))
        self._beats[ticks - 1] += peers

    def _invite(self) -> None:
        room = MAX_GREETING - len(self._expected) - len(self._unanswered)
        for _ in range(min(room, len(self._queued)) if self._link.hears else 0):
            peer, _ = self._queued.popitem(last=False)
            self._invited.add(peer)
            self._expected[peer] = time.monotonic()
            self._put(peer, m.Invite(self._link.epoch))

    def _queue_again(self, peer: Peer) -> None:
        self._queued[peer] = None
        self._put(peer, m.LeaderLost())

    def _hear_addresses(self, news: m.Coordinators) -> None:
        if not self._inside:
            take_up_addresses(self._site, news)
        self.tell_addresses(news)

    def _hello(self) -> m.RelayHello:
        self._unlinked.clear()
        self._headcount = 0
        self._invite()
        return m.RelayHello()

    def _lost(self) -> None:
        for peer in sorted(self._joined):
            self._queue_again(peer)
        self._joined, self._unanswered = set(), set()
        self._unsent, self._lost_at = [], time.monotonic()
        self._unlinked.set()

    def _pass_on(self, peer: Peer, messages: list[Message]) -> None:
        if not self._unsent:
            gather_s = GATHER_S * (self.peers > FEW_WORKERS)
            asyncio.get_running_loop().call_later(gather_s, self._flush)
        self._unsent.append(msgspec.Raw(_encode((peer, messages))))

    def _flush(self) -> None:
        unsent, self._unsent = self._unsent, []
        for first in range(0, len(unsent), MAX_BATCHES):
            for part in in_parts(unsent[first : first + MAX_BATCHES], len, wire.FULL_FRAME_BYTES):
                self._link.send(m.FromWorkers(msgspec.Raw(_encode(part))), 1 + self.peers)

    def _receive(self, orders: Message) -> None:
        if isinstance(orders, m.Headcount):
            self._headcount, self._workers = orders.workers, orders.workers or self._workers
        elif isinstance(orders, m.ToWorkers):
            for peer, data in orders.messages:
                if peer == m.SHARED:
                    self._shared = data.copy()
                    continue
                self._unanswered.discard(peer)
                # It is encoded already.
                self._put(peer, cast(Message, self._shared if data == m.THE_SHARED else data))
            for peer in orders.drops:
                self._hang_up(peer)
            self._invite()
