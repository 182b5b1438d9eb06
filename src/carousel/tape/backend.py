"""What the tape service asks of a back end."""

from collections.abc import Callable, Iterable
from typing import Protocol

from carousel.protocol.base import Message
from carousel.protocol.tape import Recall, TapeHello

Send = Callable[[Message], None]


class Backend(Protocol):
    def hello(self) -> TapeHello: ...

    def recall(self, order: Recall) -> None: ...

    def take_back(self, copies: Iterable[int]) -> None: ...

    async def run(self) -> None:
        """Work until cancelled."""

    async def stop(self) -> None:
        """Hand back what has not begun, and give what has a moment to finish."""
