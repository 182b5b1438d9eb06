"""Which of a worker's links counts. By way of a relay, an old hello can come last."""

from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.protocol.worker import WorkerHello


class WorkerLinks:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._names: dict[Peer, str] = {}  # of those that are connected
        # Each one's last peer and highest `connection`, until its grace is over.
        self._latest: dict[str, tuple[Peer, int]] = {}

    def outdated(self, peer: Peer, hello: WorkerHello) -> Peer | None:
        """The link that has to end for this hello, which may be its own."""
        last_peer, connection = self._latest.get(hello.worker, (-1, 0))
        if peer < last_peer or 0 < hello.connection < connection:
            return peer
        return last_peer if last_peer in self._names else None

    def hello(self, peer: Peer, hello: WorkerHello) -> None:
        _, connection = self._latest.get(hello.worker, (-1, 0))
        self._context.timers.cancel(self._grace_over, hello.worker)
        self._names[peer] = hello.worker
        self._latest[hello.worker] = peer, max(hello.connection, connection)

    def gone(self, peer: Peer) -> None:
        if peer in self._names:
            due = self._context.now + self._context.durations.worker_grace_s
            self._context.timers.set(due, self._grace_over, self._names.pop(peer))

    def _grace_over(self, name: str) -> None:
        del self._latest[name]
