"""The serving end of links, which the leader and the relays have in common."""

import asyncio
import itertools
import logging
from abc import ABC, abstractmethod
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

import msgspec
from aiohttp import WSMsgType, web

from carousel.config import Role, Site
from carousel.core.interface import Peer
from carousel.errors import BadInput, CarouselError, TooLarge, Unavailable
from carousel.net import fair_clock, http, wire
from carousel.protocol.base import Message
from carousel.protocol.relay import Coordinators

log = logging.getLogger(__name__)

MAX_PEERS = 20_000
MAX_SCREENED_BYTES = 2**21  # of a frame from a person's client

Screen = Callable[[list[Message]], list[Message]]

new_peer = itertools.count(1).__next__  # shared by all hubs, so that no later term reuses a number


@dataclass(slots=True)
class Connection:
    transport: asyncio.Transport
    outbox: wire.Outbox
    role: Role
    decoder: wire.Decoder
    detoured: bool  # it comes through a follower
    screen: Screen | None
    silent_ticks: int = 0


class LinkServer(ABC):
    """Accepts links, reads their frames, and closes those that stay silent for a lease."""

    def __init__(self, site: Site, decoder: wire.Decoder) -> None:
        self._site, self._first_decoder = site, decoder
        self._lease_ticks = site.cluster.timers.link_lease_s / wire.TICK_S
        self._connections: dict[Peer, Connection] = {}
        self._ticker: asyncio.Task[None] | None = None
        self._closed = False
        self._coordinators: Coordinators | None = None

    async def handle(
        self, request: web.Request, screen: Screen | None = None
    ) -> web.StreamResponse:
        """Carry a link. A plain GET is a node's probe, and gets just the Welcome.

        With a `screen`, the caller counts as a worker in the messages that the screen lets pass.
        """
        if self._closed:
            raise Unavailable("this coordinator takes no links at the moment")
        if len(self._connections) >= MAX_PEERS:
            raise Unavailable(f"this coordinator has its limit of {MAX_PEERS} connections")
        most_bytes = MAX_SCREENED_BYTES if screen else wire.MAX_FRAME_BYTES
        socket = http.WebSocket(max_msg_size=most_bytes, compress=False)
        if not socket.can_prepare(request) or request.transport is None:
            return web.json_response(body=msgspec.json.encode(self._welcome()))
        self._ticker = self._ticker or asyncio.create_task(self._tick())
        peer, outbox = new_peer(), wire.Outbox(socket)
        detoured = wire.THROUGH_HEADER in request.headers
        role = "worker" if screen else request[http.ROLE]
        self._connections[peer] = connection = Connection(
            request.transport, outbox, role, self._first_decoder, detoured, screen
        )
        try:
            if self._coordinators:
                self._put(peer, self._coordinators)
            self._opened(peer)
            opened = await self._carry(request, socket, peer, connection)
        finally:
            self._hang_up(peer)
            self._ended(peer)
        # A caller that gave up during the handshake leaves a socket that aiohttp cannot finish.
        return socket if opened else web.Response(status=Unavailable.http_status)

    @property
    def peers(self) -> int:
        return len(self._connections)

    def tell_addresses(self, coordinators: Coordinators) -> None:
        """Tell every link, also those to come, unless it is what they were last told."""
        if coordinators != self._coordinators:
            self._coordinators = coordinators
            for peer in list(self._connections):
                self._put(peer, coordinators)

    async def close(self) -> None:
        self._closed = True
        for peer in list(self._connections):
            self._hang_up(peer)
        if ticker := self._ticker:
            self._ticker = None
            ticker.cancel()
            await asyncio.wait([ticker])

    @abstractmethod
    def _welcome(self) -> wire.Welcome: ...

    @abstractmethod
    def _opened(self, peer: Peer) -> None: ...

    @abstractmethod
    def _heard(self, peer: Peer, connection: Connection, messages: list[Message]) -> None:
        """Take a frame's messages, which are none for a heartbeat. Raise to refuse the link."""

    @abstractmethod
    def _ended(self, peer: Peer) -> None: ...

    @abstractmethod
    def _ticked(self, counts: bool) -> None:
        """Send the heartbeats that are due. `counts` is whether the tick has added to silences."""

    def _put(self, peer: Peer, message: Message, links: int = 1) -> None:
        connection = self._connections.get(peer)
        if connection and not connection.outbox.put(message, links=links):
            log.warning("dropping a peer that does not keep up", extra={"peer": peer})
            self._hang_up(peer)

    def _hang_up(self, peer: Peer) -> None:
        if connection := self._connections.pop(peer, None):
            connection.outbox.clear()
            connection.transport.abort()

    async def _carry(
        self,
        request: web.Request,
        socket: web.WebSocketResponse,
        peer: Peer,
        connection: Connection,
    ) -> bool:
        try:
            await socket.prepare(request)
            await socket.send_frame(msgspec.json.encode(self._welcome()), WSMsgType.TEXT)
        except OSError:
            return False
        writer = asyncio.create_task(connection.outbox.run())
        try:
            await self._read(socket, peer, connection)
        except CarouselError as refusal:
            writer.cancel()
            log.warning("refused a link", extra={"from": request.remote, "cause": str(refusal)})
            with suppress(OSError):
                await socket.send_frame(http.encode_error(refusal), WSMsgType.TEXT)
                await socket.close()
        finally:
            writer.cancel()
        return True

    async def _read(
        self, socket: web.WebSocketResponse, peer: Peer, connection: Connection
    ) -> None:
        async for frame in socket:
            if peer not in self._connections:
                break
            if frame.type is WSMsgType.ERROR:
                raise TooLarge(f"a frame was broken or too large: {frame.data}")
            connection.silent_ticks = 0
            try:
                messages = connection.decoder.decode(frame.data)
            except (msgspec.DecodeError, UnicodeDecodeError, TypeError) as error:
                raise BadInput(f"not a message that this peer may send: {error}") from None
            self._heard(peer, connection, (connection.screen or list)(messages))

    async def _tick(self) -> None:
        ticks = fair_clock.Ticks(wire.TICK_S)
        while True:
            await asyncio.sleep(wire.TICK_S)
            counts = ticks.counts()
            for peer, connection in list(self._connections.items()) if counts else ():
                connection.silent_ticks += 1
                if connection.silent_ticks > self._lease_ticks:
                    log.warning("dropping a silent peer", extra={"peer": peer})
                    self._hang_up(peer)
            self._ticked(counts)
