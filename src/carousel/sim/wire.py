"""Connections between the modelled nodes and the leader."""

from abc import ABC, abstractmethod
from typing import Literal

from carousel.core.interface import Peer
from carousel.protocol.base import Message
from carousel.protocol.worker import Report

Reason = Literal["released", "lost", "evicted"]
Fate = Literal["committed", "failed", "lost", "duplicate"]
FATES: tuple[Fate, ...] = ("committed", "failed", "lost", "duplicate")


class Wire:
    """What the nodes have sent, in order. None in place of a message closes its connection."""

    def __init__(self) -> None:
        self.sent: list[tuple[Peer, Message | None]] = []
        self.nodes: dict[Peer, Node] = {}
        self.open_reports: dict[Peer, Report] = {}  # in `sent`, and taking more news until it goes
        self._last_peer = 0

    def open(self, node: "Node") -> Peer:
        self._last_peer += 1
        self.nodes[self._last_peer] = node
        return self._last_peer

    def take(self) -> list[tuple[Peer, Message | None]]:
        sent = self.sent.copy()
        self.sent.clear()
        self.open_reports.clear()
        return sent


class Node(ABC):
    """A process that dials the leader. Like a real one, it says nothing while unconnected."""

    def __init__(self, wire: Wire) -> None:
        self.peer: Peer = 0
        self.alive = True
        self._wire = wire

    @abstractmethod
    def greet(self, now: float) -> None:
        """Send the hello, and whatever follows it at once."""

    @abstractmethod
    def receive(self, message: Message, now: float) -> None: ...

    @abstractmethod
    def kill(self, now: float) -> None: ...

    @abstractmethod
    def restart(self, now: float) -> None: ...

    def connect(self, now: float) -> None:
        self.peer = self._wire.open(self)
        self.greet(now)

    def disconnect(self) -> None:
        if self.peer:
            self._wire.sent.append((self.peer, None))
            del self._wire.nodes[self.peer]
            self.peer = 0

    def send(self, message: Message) -> None:
        if self.peer:
            self._wire.sent.append((self.peer, message))
