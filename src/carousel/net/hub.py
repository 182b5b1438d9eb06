"""The leader's end of the links."""

import asyncio
import itertools
import logging
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

import msgspec
from aiohttp import WSMsgType, web

from carousel import protocol
from carousel.config import Role, Site
from carousel.core.interface import Peer
from carousel.errors import BadInput, CarouselError, Forbidden, TooLarge, Unavailable
from carousel.net import fair_clock, http, wire
from carousel.protocol.base import Message
from carousel.protocol.storage import SILENT_S, Silence, StorageHello
from carousel.protocol.tape import TapeHello

log = logging.getLogger(__name__)

LINK_ROLES: tuple[Role, ...] = ("worker", "node")
MAX_PEERS = 20_000
HEARTBEAT_TICKS = 2
SILENT_TICKS = round(SILENT_S / wire.TICK_S)

_ANY = wire.decoder(wire.protocol_messages())
_AFTER_HELLO = {hello: wire.decoder(kinds) for hello, (_, kinds) in wire.SPEAKERS.items()}
new_peer = itertools.count(1).__next__  # shared by all hubs, so that no later term reuses a number


def leader_header(site: Site, leader: str | None) -> dict[str, str]:
    """Empty if no coordinator is known to lead."""
    urls = [site.url(node) for node in site.cluster.coordinator if node.name == leader]
    return {wire.LEADER_HEADER: urls[0]} if urls else {}


def not_leader(site: Site, leader: str | None, why: str | None = None) -> web.Response:
    """The answer of a coordinator that does not lead. `why` is what it waits for, if anything."""
    header = leader_header(site, leader)
    message = f"the leader is {leader}" if header else "no coordinator is known to lead"
    response = http.error_response(Unavailable(why or message))
    response.headers.update(header)
    return response


@dataclass(slots=True)
class _Connection:
    transport: asyncio.Transport
    outbox: wire.Outbox
    silent_ticks: int = 0
    greeted: bool = False
    watched: bool = False  # it beats several times a second, so its silence means something
    called_silent: bool = False
    detoured: bool = False  # it comes through a follower
    hello: Message | None = None  # kept if it does
    stay_ticks: float = 0  # for which it is not to be moved to a relay


class Hub:
    """A peer's first batch begins with its hello. `gone` comes once for each peer that said hello,
    also after `drop` (never from inside it), but not after `close`.
    """

    def __init__(
        self,
        site: Site,
        epoch: int,
        received: Callable[[Peer, list[Message]], None],
        gone: Callable[[Peer], None],
    ) -> None:
        self._cluster, self._epoch = site.cluster.id, epoch
        self._lease_ticks = site.cluster.timers.link_lease_s / wire.TICK_S
        self._received, self._gone = received, gone
        self._connections: dict[Peer, _Connection] = {}
        self._ticker: asyncio.Task[None] | None = None
        self._closed = False

    async def handle(self, request: web.Request) -> web.StreamResponse:
        """Carry a link. A plain GET is a node's probe for the leader, and gets just the Welcome."""
        if self._closed:
            raise Unavailable("this coordinator no longer leads")
        if len(self._connections) >= MAX_PEERS:
            raise Unavailable(f"the leader has its limit of {MAX_PEERS} connections")
        socket = http.WebSocket(max_msg_size=wire.MAX_FRAME_BYTES, compress=False)
        if not socket.can_prepare(request) or request.transport is None:
            return web.Response(body=self._welcome(), content_type="application/json")
        self._ticker = self._ticker or asyncio.create_task(self._tick())
        peer, connection = new_peer(), _Connection(request.transport, wire.Outbox(socket))
        connection.stay_ticks = _stay_s(request) / wire.TICK_S
        connection.detoured = wire.THROUGH_HEADER in request.headers
        self._connections[peer] = connection
        try:
            opened = await self._carry(request, socket, peer, connection)
        finally:
            self.drop(peer)
            if connection.greeted and not self._closed:
                self._gone(peer)
        # A caller that gave up during the handshake leaves a socket that aiohttp cannot finish.
        return socket if opened else web.Response(status=Unavailable.http_status)

    @property
    def peers(self) -> int:
        return len(self._connections)

    def send(self, peer: Peer, message: Message) -> None:
        self._put(peer, message, 1)

    def _put(self, peer: Peer, message: Message, links: int) -> None:
        connection = self._connections.get(peer)
        if connection and not connection.outbox.put(message, links=links):
            log.warning("dropping a peer that does not keep up", extra={"peer": peer})
            self.drop(peer)

    def drop(self, peer: Peer) -> None:
        """Close at once. What is still unsent is lost, and nothing more is received."""
        if connection := self._connections.pop(peer, None):
            connection.outbox.close()
            connection.transport.abort()

    def detoured(self) -> list[Message]:
        """The hellos of those that reach this leader only through a follower."""
        return [each.hello for each in self._connections.values() if each.hello]

    def end(self) -> None:
        self._closed = True
        for peer in list(self._connections):
            self.drop(peer)
        if self._ticker:
            self._ticker.cancel()

    async def close(self) -> None:
        self.end()
        if self._ticker:
            await asyncio.wait([self._ticker])

    def _welcome(self, via: str | None = None) -> bytes:
        return msgspec.json.encode(wire.Welcome(protocol.VERSION, self._cluster, self._epoch, via))

    def _via(self, request: web.Request) -> str | None:
        """Where this caller should go instead."""
        return None

    def _on_tick(self) -> None:
        pass

    async def _carry(
        self,
        request: web.Request,
        socket: web.WebSocketResponse,
        peer: Peer,
        connection: _Connection,
    ) -> bool:
        try:
            await socket.prepare(request)
            await socket.send_frame(self._welcome(self._via(request)), WSMsgType.TEXT)
        except OSError:
            return False
        writer = asyncio.create_task(connection.outbox.run())
        try:
            refusal = await self._read(socket, peer, connection, request[http.ROLE])
        finally:
            writer.cancel()
        if refusal:
            log.warning("refused a link", extra={"from": request.remote, "cause": str(refusal)})
            with suppress(OSError):
                await socket.send_frame(http.encode_error(refusal), WSMsgType.TEXT)
                await socket.close()
        return True

    async def _read(
        self, socket: web.WebSocketResponse, peer: Peer, connection: _Connection, role: Role
    ) -> CarouselError | None:
        decoder = _ANY
        async for frame in socket:
            if peer not in self._connections:
                break
            if frame.type is WSMsgType.ERROR:
                return TooLarge(f"a frame was broken or too large: {frame.data}")
            connection.silent_ticks = 0
            if connection.called_silent:
                connection.called_silent = False
                self._received(peer, [Silence(over=True)])
            try:
                messages = decoder.decode(frame.data)
            except (msgspec.DecodeError, UnicodeDecodeError, TypeError) as error:
                return BadInput(f"not a message that this peer may send: {error}")
            if not messages:
                continue
            if not connection.greeted:
                if refusal := _check_opening(role, messages):
                    return refusal
                hello = messages[0]
                connection.hello = hello if connection.detoured else None
                decoder, connection.greeted = _AFTER_HELLO[type(hello)], True
                connection.watched = isinstance(hello, StorageHello | TapeHello)
            self._received(peer, messages)
        return None

    async def _tick(self) -> None:
        ticks = fair_clock.Ticks(wire.TICK_S)
        while True:
            await asyncio.sleep(wire.TICK_S)
            try:
                self._on_tick()
            except Exception:  # or no heartbeat would be sent again, and no silence noticed
                log.exception("cannot share the workers out")
            counts = ticks.counts()
            for peer, connection in list(self._connections.items()):
                connection.outbox.tick(HEARTBEAT_TICKS)
                connection.stay_ticks -= 1
                if not counts:
                    continue
                connection.silent_ticks += 1
                if connection.silent_ticks > self._lease_ticks:
                    log.warning("dropping a silent peer", extra={"peer": peer})
                    self.drop(peer)
                elif connection.watched and connection.silent_ticks == SILENT_TICKS + 1:
                    connection.called_silent = True
                    self._received(peer, [Silence()])


def _stay_s(request: web.Request) -> float:
    try:
        return float(request.query.get(wire.DIRECT, 0))
    except ValueError:
        raise BadInput(f"`{wire.DIRECT}` is a number of seconds") from None


def _check_opening(role: Role, messages: list[Message]) -> Forbidden | None:
    hello = type(messages[0])
    needed, allowed = wire.SPEAKERS.get(hello, (None, ()))
    if role != needed:
        return Forbidden(f"the {role} token may not open a link with {hello.__name__}")
    for message in messages[1:]:
        if type(message) not in allowed:
            return Forbidden(f"{type(message).__name__} may not follow {hello.__name__}")
    return None
