"""Asks a shepherd for the end of its command's log."""

import asyncio
import contextlib
import socket
from collections.abc import Iterator

ASK_AGAIN_S = 1.0  # a shepherd misses a question that comes together with its order
MOST_QUESTIONS = 5


class LiveLog:
    def __init__(self) -> None:
        self.shepherd: int | None = None
        self._channel: socket.socket | None = None
        self._answer: asyncio.Future[str | None] | None = None

    @contextlib.contextmanager
    def attached(self, channel: socket.socket) -> Iterator[None]:
        self._channel = channel
        try:
            yield
        finally:
            self._channel = self.shepherd = None
            self.heard(None)

    def heard(self, text: str | None) -> None:
        if answer := self._answer:
            self._answer = None
            answer.set_result(text)

    async def end(self) -> str | None:
        """None unless the command is running."""
        for _ in range(MOST_QUESTIONS):
            if self._channel is None:
                break
            answer = self._answer = self._answer or asyncio.get_running_loop().create_future()
            with contextlib.suppress(OSError):  # the shepherd has just ended
                self._channel.send(b"?")
            if (await asyncio.wait([answer], timeout=ASK_AGAIN_S))[0]:
                return answer.result()
        return None
