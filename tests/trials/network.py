"""Connections that delay, repeat and lose messages.

Each keeps its order, as TCP does, so messages overtake only those of other connections. Losing one
therefore means losing its connection, which each end notices in its own time.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from random import Random
from typing import Any, Protocol, TypeVar

import msgspec

from carousel.config import Timers
from carousel.core.interface import Peer
from carousel.protocol.base import Message
from carousel.protocol.storage import (
    SILENT_S,
    Barrier,
    Delete,
    Removed,
    SetShare,
    Silence,
    Staged,
)
from carousel.protocol.tape import TakeBack, TapeReport
from carousel.protocol.worker import Cancel, Report, Verdicts
from carousel.sim.clock import Clock
from carousel.sim.library import TapeService
from carousel.sim.storage import StorageNode
from carousel.sim.wire import Node, Wire

M = TypeVar("M", bound=Message)

CALM_DELAY_S = 0.01
REDIAL_S = 1.0
_REPEATABLE = (
    Report, Staged, Removed, TapeReport, Delete, SetShare, Barrier, TakeBack, Cancel, Verdicts,
)  # fmt: skip
_ECHO_MEMORY = 20


class Listener(Protocol):
    """The leader's end."""

    def hear(self, peer: Peer, message: Message | None) -> None: ...


@dataclass(slots=True)
class Weather:
    mean_delay_s: float = CALM_DELAY_S
    stall_odds: float = 0  # of a message that holds up its connection for most of a lease
    repeat_odds: float = 0


@dataclass(slots=True)
class _Link:
    peer: Peer
    node: Node
    listener: Listener
    broken: bool = False
    watched: bool = False  # by the leader's end, from the hello until it is gone
    called_silent: bool = False
    overtaken: bool = False  # it broke while its node was held up, with deletes still to carry out
    clear_s: dict[bool, float] = field(default_factory=dict)  # of its last arrival, up and down
    echoes: list[Message] = field(default_factory=list)


def _through_bytes(message: M) -> M:
    """As on a socket: nothing is shared, and a NumPy number in a message is an error."""
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))


def _echo(message: Message) -> Message | None:
    """What a node might say again much later, without its being a lie."""
    if isinstance(message, Report) and message.results:
        return Report(results=message.results)
    if isinstance(message, TapeReport) and message.failed:
        return TapeReport(message.failed)
    return message if isinstance(message, Removed) else None


class Network:
    def __init__(
        self, clock: Clock, wire: Wire, rng: Random, leader: Callable[[], Listener | None]
    ) -> None:
        self.weather = Weather()
        # For messages that the simulator's nodes do not know, by type.
        self.handlers: dict[type, Callable[[Any, Any], None]] = {}
        self.filter: Callable[[Node, Message], Message] = lambda node, message: message
        self.greeted: Callable[[Node], None] = lambda node: None
        self.troubled_at = 0.0  # when a connection last began, or was held up
        self._clock, self._wire, self._rng, self._leader = clock, wire, rng, leader
        self._links: dict[Peer, _Link] = {}
        self._cut_until: dict[Node, float] = {}
        self._dialling: set[Node] = set()
        self._lease_s = Timers().link_lease_s

    def dial(self, node: Node) -> None:
        """Keep trying until a leader answers."""
        if node in self._dialling or node.peer or not node.alive:
            return
        leader = self._leader()
        if leader is None or self._cut_until.get(node, 0) > self._clock.now:
            self._dialling.add(node)
            self._clock.after(REDIAL_S * self._rng.uniform(0.5, 1.5), partial(self._redial, node))
            return
        node.connect(self._clock.now)
        self._links[node.peer] = _Link(node.peer, node, leader)
        self.troubled_at = self._clock.now
        self.greeted(node)

    def _redial(self, node: Node) -> None:
        self._dialling.discard(node)
        self.dial(node)

    def serves(self, node: Node) -> bool:
        """Whether the node has a working connection to the leader of the day."""
        link = self._links.get(node.peer)
        return link is not None and not link.broken and link.listener is self._leader()

    def carry_up(self) -> None:
        for peer, message in self._wire.take():
            link = self._links[peer]
            if message is None:
                self._schedule(link, True, partial(self._arrive_up, link, None))
                continue
            self._carry(link, True, message)
            if link.echoes and self._rng.random() < self.weather.repeat_odds:
                self._carry(link, True, self._rng.choice(link.echoes))
            if self.weather.repeat_odds and (echo := _echo(message)):
                link.echoes = [*link.echoes[-_ECHO_MEMORY:], echo]

    def carry_down(self, peer: Peer, message: Message) -> None:
        self._carry(self._links[peer], False, message)

    def cut(self, node: Node, for_s: float, noticed_within_s: float | None = None) -> None:
        """Lose what is on its way to or from the node, and keep it from dialling for a while."""
        self._cut_until[node] = self._clock.now + for_s
        if node.peer:
            self.sever(node.peer, noticed_within_s)

    def hold_up(self, node: Node, seconds: float) -> None:
        """For so long the node acts on nothing that the leader sends, and its heartbeats go on."""
        if link := self._links.get(node.peer):
            until_s = self.troubled_at = self._clock.now + seconds
            link.clear_s[False] = max(link.clear_s.get(False, 0), until_s)

    def sever(self, peer: Peer, noticed_within_s: float | None = None) -> None:
        link = self._links[peer]
        if not link.broken:
            link.broken = True
            within_s = noticed_within_s or self._rng.choice([CALM_DELAY_S, 1, self._lease_s])
            self._clock.after(SILENT_S, partial(self._call_silent, link))
            self._clock.after(self._rng.uniform(0, within_s), partial(self._arrive_up, link, None))
            held_s = link.clear_s.get(False, 0) - self._clock.now
            link.overtaken = isinstance(link.node, StorageNode) and held_s > SILENT_S
            noticed_s = held_s * link.overtaken + self._rng.uniform(0, within_s)
            self._clock.after(noticed_s, partial(self._hang_up, link))

    def sever_all(self, listener: Listener, noticed_within_s: float | None) -> None:
        for link in self._links.values():
            if link.listener is listener:
                self.sever(link.peer, noticed_within_s)

    def heal(self) -> None:
        self.weather = Weather()
        self._cut_until.clear()

    def _hang_up(self, link: _Link) -> None:
        if link.node.peer == link.peer:
            link.node.disconnect()
            self.dial(link.node)

    def _carry(self, link: _Link, up: bool, message: Message) -> None:
        twice = isinstance(message, _REPEATABLE) and self._rng.random() < self.weather.repeat_odds
        for _ in range(1 + twice):
            arrive = partial(self._arrive_up if up else self._arrive_down, link)
            lasting = isinstance(message, Delete) and not link.broken
            self._schedule(link, up, partial(arrive, _through_bytes(message)), lasting)

    def _schedule(
        self, link: _Link, up: bool, arrive: Callable[[], None], lasting: bool = False
    ) -> None:
        """A node may be stopped just short of an unlink, which nothing can then call back."""
        delay_s = self._rng.expovariate(1 / self.weather.mean_delay_s)
        if self._rng.random() < self.weather.stall_odds:
            delay_s = self._rng.uniform(0, self._lease_s)
        when_s = link.clear_s[up] = max(link.clear_s.get(up, 0), self._clock.now + delay_s)
        if up and when_s > self._clock.now + SILENT_S:
            self._clock.after(SILENT_S, partial(self._call_silent, link))
        self._clock.at(
            when_s, lambda: (not link.broken or (lasting and link.overtaken)) and arrive()
        )

    def _call_silent(self, link: _Link) -> None:
        if link.watched and not link.called_silent:
            link.called_silent = True
            link.listener.hear(link.peer, Silence())

    def _arrive_up(self, link: _Link, message: Message | None) -> None:
        if link.called_silent and message is not None:
            link.called_silent = False
            link.listener.hear(link.peer, Silence(over=True))
        link.watched = message is not None and isinstance(link.node, StorageNode | TapeService)
        link.listener.hear(link.peer, message)

    def _arrive_down(self, link: _Link, message: Message) -> None:
        if link.node.peer != link.peer:
            return
        message = self.filter(link.node, message)
        if handle := self.handlers.get(type(message)):
            handle(link.node, message)
        else:
            link.node.receive(message, self._clock.now)
