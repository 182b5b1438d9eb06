"""The first of a delete's two steps: the copy leaves the buffer, and the leader is asked again.

No check can be atomic with an unlink, and an order may be of any age when it is read. But a rename
can be undone. A leader that answers *after* it has accepted no claim that counts on the copy, so
the delete took effect in time. With no answer on that connection, the copy comes back.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

from carousel.common.threads import Threads
from carousel.errors import CarouselError
from carousel.protocol.base import Message
from carousel.protocol.storage import MayUnlink
from carousel.transfer.batcher import Batcher

Item = TypeVar("Item")


class Parting(Generic[Item]):
    """`rename` runs on a thread, and gives a copy's file that ending. `then` gets each copy that
    has its answer, or never will, and has to find out which.
    """

    def __init__(
        self,
        rename: Callable[[Item, str], None],
        send: Callable[[Message], None],
        then: Callable[[Item], None],
    ) -> None:
        self._rename, self._send, self._then = rename, send, then
        self._loop = asyncio.get_running_loop()
        self._thread = Threads(1, "parting").started()  # ends when this is freed
        self._renames = Batcher[tuple[Item, str]](
            lambda batch: self._loop.run_in_executor(self._thread, self._rename_all, batch)
        )
        self._turn = 0
        self._unasked: list[Item] = []
        self._asked: deque[tuple[int, list[Item]]] = deque()

    def begin(self, item: Item) -> None:
        self._renames.add((item, "leaving"), 0, lambda _: self._renamed(item))

    def undo(self, item: Item, done: Callable[[], None]) -> None:
        self._renames.add((item, "new"), 0, lambda _: done())

    def answered(self, turn: int) -> None:
        while self._asked and self._asked[0][0] <= turn:
            for item in self._asked.popleft()[1]:
                self._then(item)

    def give_up(self) -> None:
        """The connection that was asked, if there was one, has ended."""
        self.answered(self._turn)

    def _rename_all(self, batch: list[tuple[Item, str]]) -> list[CarouselError | None]:
        for item, ending in batch:
            self._rename(item, ending)
        return [None] * len(batch)

    def _renamed(self, item: Item) -> None:
        if not self._unasked:
            self._loop.call_soon(self._ask)
        self._unasked.append(item)

    def _ask(self) -> None:
        self._turn += 1
        self._asked.append((self._turn, self._unasked))
        self._unasked = []
        self._send(MayUnlink(self._turn))
