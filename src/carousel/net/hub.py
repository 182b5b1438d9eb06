"""The leader's end of the links."""

from collections.abc import Callable

from aiohttp import web

from carousel import protocol
from carousel.config import Role, Site
from carousel.core.interface import Peer
from carousel.errors import Forbidden, Unavailable
from carousel.net import http, wire
from carousel.net.link_server import Connection, LinkServer
from carousel.protocol.base import Message
from carousel.protocol.storage import SILENT_S, Silence, StorageHello
from carousel.protocol.tape import TapeHello

LINK_ROLES: tuple[Role, ...] = ("worker", "node")
HEARTBEAT_TICKS = 2
SILENT_TICKS = round(SILENT_S / wire.TICK_S)

_ANY = wire.Decoder(wire.protocol_messages())
_AFTER_HELLO = {hello: wire.Decoder(kinds) for hello, (_, kinds) in wire.SPEAKERS.items()}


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


class Hub(LinkServer):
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
        super().__init__(site, _ANY)
        self._epoch, self._received, self._gone = epoch, received, gone
        self._greeted: set[Peer] = set()
        self._detoured: dict[Peer, Message] = {}  # the hellos of those that come through a follower
        # Those that beat several times a second, each with whether it has been called silent.
        self._watched: dict[Peer, bool] = {}

    @property
    def workers(self) -> int:
        """How many have a connection of their own."""
        return sum(connection.role == "worker" for connection in self._connections.values())

    def send(self, peer: Peer, message: Message) -> None:
        self._put(peer, message)

    def drop(self, peer: Peer) -> None:
        """Close at once. What is still unsent is lost, and nothing more is received."""
        self._hang_up(peer)

    def detoured(self) -> list[Message]:
        """The hellos of those that reach this leader only through a follower."""
        return list(self._detoured.values())

    def _welcome(self) -> wire.Welcome:
        return wire.Welcome(protocol.VERSION, self._site.cluster.id, self._epoch)

    def _opened(self, peer: Peer) -> None:
        pass

    def _heard(self, peer: Peer, connection: Connection, messages: list[Message]) -> None:
        if self._watched.get(peer):
            self._watched[peer] = False
            self._received(peer, [Silence(over=True)])
        if not messages:
            return
        if peer not in self._greeted:
            _check_opening(connection.role, messages)
            hello = messages[0]
            self._greeted.add(peer)
            connection.decoder = _AFTER_HELLO[type(hello)]
            if connection.detoured:
                self._detoured[peer] = hello
            if isinstance(hello, StorageHello | TapeHello):
                self._watched[peer] = False
        self._received(peer, messages)

    def _ended(self, peer: Peer) -> None:
        self._detoured.pop(peer, None)
        self._watched.pop(peer, None)
        if peer in self._greeted and not self._closed:
            self._greeted.remove(peer)
            self._gone(peer)

    def _ticked(self, counts: bool) -> None:
        for peer, connection in list(self._connections.items()):
            connection.outbox.tick(HEARTBEAT_TICKS)
            if counts and peer in self._watched and connection.silent_ticks == SILENT_TICKS + 1:
                self._watched[peer] = True
                self._received(peer, [Silence()])


def _check_opening(role: Role, messages: list[Message]) -> None:
    hello = type(messages[0])
    needed, allowed = wire.SPEAKERS.get(hello, (None, ()))
    if role != needed:
        raise Forbidden(f"the {role} token may not open a link with {hello.__name__}")
    for message in messages[1:]:
        if type(message) not in allowed:
            raise Forbidden(f"{type(message).__name__} may not follow {hello.__name__}")
