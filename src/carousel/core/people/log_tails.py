"""Questions to workers about the logs of running attempts."""

from collections.abc import Callable

from carousel.core.context import Context
from carousel.core.interface import Peer
from carousel.protocol.worker import AskLog, LogTail

Then = Callable[[str | None], None]


class LogTails:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._asked: dict[int, list[Then]] = {}  # by attempt

    def ask(self, now: float, peer: Peer, attempt: int, then: Then) -> None:
        """`then` gets None if the attempt's command is not running. A worker may never answer."""
        self._asked.setdefault(attempt, []).append(then)
        self._context.send(peer, AskLog(attempt))

    def forget(self, attempt: int, then: Then) -> None:
        if others := [other for other in self._asked.pop(attempt, ()) if other != then]:
            self._asked[attempt] = others

    def heard(self, tails: list[LogTail]) -> None:
        for tail in tails:
            for then in self._asked.pop(tail.attempt, ()):
                then(tail.text)
