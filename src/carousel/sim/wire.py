"""Connections between the modelled nodes and the leader, and the watcher of what really happens."""

from abc import ABC, abstractmethod
from typing import TYPE_CHECKING, Literal

from carousel.core.interface import Peer
from carousel.protocol.base import Message
from carousel.protocol.storage import Copy
from carousel.protocol.tape import Read
from carousel.protocol.worker import Report

if TYPE_CHECKING:
    from carousel.sim.storage import StorageNode
    from carousel.sim.workers import Run

Reason = Literal["released", "lost"]
Fate = Literal["committed", "failed", "lost", "duplicate"]
FATES: tuple[Fate, ...] = ("committed", "failed", "lost", "duplicate")


class Observer:
    """Told the facts by the nodes and the log, never by the scheduler. This one keeps nothing."""

    def mounted(self, drive: int, cartridge: str, start_s: float, end_s: float) -> None:
        """A mount is over."""

    def read(self, drive: int, read: Read, start_s: float, end_s: float, aborted: bool) -> None:
        """A read is over."""

    def admitted(self, node: "StorageNode", copy: Copy, now: float) -> None:
        """A copy counts against the cap from now on."""

    def overflowed(self, node: "StorageNode", copy: int) -> None:
        """A node has refused a copy because its share is full."""

    def deleted(self, copy: Copy, reason: Reason, whole: bool) -> None:
        """A node is about to unlink a copy on a leader's order."""

    def collected(self, node: "StorageNode", attempt: int) -> None:
        """A node is about to remove an output on a leader's order."""

    def removed(self, copy: Copy, now: float, reason: Reason) -> None:
        """A copy is gone from its disk."""

    def started(self, run: "Run") -> None:
        """An attempt has taken a slot."""

    def settled(self, run: "Run", fate: Fate, now: float) -> None:
        """An attempt is over, and its worker knows what came of it."""

    def activity(self, campaign: str, active: bool, now: float) -> None:
        """The log says that a campaign's claims have begun or ended."""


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

    def __init__(self, wire: Wire, observer: Observer) -> None:
        self.peer: Peer = 0
        self.alive = True
        self._wire, self._observer = wire, observer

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
