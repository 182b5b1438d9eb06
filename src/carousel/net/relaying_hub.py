"""The leader's end of the links that relays carry."""

import asyncio
import logging
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, cast

import msgspec

from carousel.config import Site
from carousel.core.interface import Peer
from carousel.net import wire
from carousel.net.hub import SILENT_TICKS, Hub
from carousel.net.link_server import new_peer
from carousel.protocol.base import Message
from carousel.protocol.relay import (
    SHARED,
    THE_SHARED,
    Batches,
    Detour,
    FromWorkers,
    Headcount,
    RelayHello,
    ToWorkers,
)
from carousel.protocol.storage import Directory

log = logging.getLogger(__name__)

DOUBTED_TICKS = 20  # after a relay's silence, the workers that leave it do so for that reason

_encode = msgspec.msgpack.Encoder().encode
_decode_batches = msgspec.msgpack.Decoder(Batches).decode


@dataclass(slots=True, eq=False)
class _Relay:
    peer: Peer
    peers: dict[int, Peer] = field(default_factory=dict)  # by the relay's numbers
    unsent: list[ToWorkers] = field(default_factory=list)
    room_bytes: int = 0  # in the last of those
    shared: Message | None = None  # as it was last told
    headcount: int = 0  # likewise
    doubted_ticks: int = 0
    broken: bool = False  # it has sent what cannot be read, so the rest has a gap before it


class RelayingHub(Hub):
    """To its callbacks, a relayed worker is a peer like any other.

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
        self._relays: dict[Peer, _Relay] = {}
        self._relayed: dict[Peer, tuple[_Relay, int]] = {}

    def send(self, peer: Peer, message: Message) -> None:
        if not (route := self._relayed.get(peer)):
            super().send(peer, message)
            return
        relay, number = route
        if type(message) is not Directory:
            self._add(relay, number, msgspec.Raw(_encode(message)))  # the relay never decodes it
            return
        if message is not relay.shared:
            relay.shared = message
            self._add(relay, SHARED, msgspec.Raw(_encode(message)))
        self._add(relay, number, THE_SHARED)

    def _add(self, relay: _Relay, number: int, data: msgspec.Raw) -> None:
        if len(data) > relay.room_bytes:
            self._begin(relay)
        relay.room_bytes -= len(data)
        relay.unsent[-1].messages.append((number, data))

    def drop(self, peer: Peer) -> None:
        if route := self._relayed.pop(peer, None):
            relay, number = route
            if not relay.unsent:
                self._begin(relay)
            relay.unsent[-1].drops.append(number)
        else:
            super().drop(peer)

    def tell_headcount(self, workers: int) -> None:
        for relay in self._relays.values():
            if relay.headcount != workers:
                relay.headcount = workers
                super().send(relay.peer, Headcount(workers))

    def _ticked(self, counts: bool) -> None:
        super()._ticked(counts)
        for relay in self._relays.values() if counts else ():
            link = self._connections.get(relay.peer)
            is_silent = link and link.silent_ticks > SILENT_TICKS
            relay.doubted_ticks = DOUBTED_TICKS if is_silent else max(relay.doubted_ticks - 1, 0)
            if link and link.silent_ticks == SILENT_TICKS + 1:
                self._in_turn(partial(self._excuse, relay))

    def _excuse(self, relay: _Relay) -> None:
        for peer in relay.peers.values():
            self._deliver(peer, [Detour()])

    def _begin(self, relay: _Relay) -> None:
        if not relay.unsent:
            asyncio.get_running_loop().call_soon(self._flush, relay)
        relay.unsent.append(ToWorkers())
        relay.room_bytes = wire.FULL_FRAME_BYTES

    def _flush(self, relay: _Relay) -> None:
        unsent, relay.unsent, relay.room_bytes = relay.unsent, [], 0
        for orders in unsent:
            self._put(relay.peer, orders, 1 + len(relay.peers))

    def _sort(self, peer: Peer, messages: list[Message]) -> None:
        if isinstance(messages[0], RelayHello):
            self._relays[peer] = _Relay(peer)
        if peer not in self._relays:
            self._in_turn(partial(self._deliver, peer, messages))
            return
        for message in messages:
            if isinstance(message, FromWorkers):
                self._in_turn(partial(self._unpack, self._relays[peer], message))

    def _unpack(self, relay: _Relay, relayed: FromWorkers) -> None:
        try:
            batches = [] if relay.broken else _decode_batches(relayed.batches)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            log.warning("refused a relay", extra={"cause": str(error)})
            relay.broken = True
            self.drop(relay.peer)
            return
        for number, messages in batches:
            peer = relay.peers.get(number)
            if peer is None:
                peer = relay.peers[number] = new_peer()
                self._relayed[peer] = relay, number
            if not messages:
                if relay.doubted_ticks:  # its last words have come late, and ended its first excuse
                    self._deliver(peer, [Detour()])
                self._relayed.pop(relay.peers.pop(number), None)
                self._report_gone(peer)
            elif peer in self._relayed:
                self._deliver(peer, cast(Any, messages))

    def _left(self, peer: Peer) -> None:
        if relay := self._relays.pop(peer, None):
            self._excuse(relay)
        for gone in relay.peers.values() if relay else (peer,):
            self._relayed.pop(gone, None)
            self._report_gone(gone)
