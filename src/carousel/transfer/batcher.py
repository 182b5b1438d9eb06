"""Group commit: whatever is added while one batch is in its thread makes up the next."""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

from carousel.errors import CarouselError, Unavailable
from carousel.transfer.wire import ITEM_BYTES

Item = TypeVar("Item")
Done = Callable[[CarouselError | None], None]

MAX_BATCH_ITEMS = 2_000
MAX_WAITING_BYTES = 64 << 20


class Batcher(Generic[Item]):
    """`start` begins a batch, whose result is an error or None for each item, in order."""

    def __init__(
        self, start: Callable[[list[Item]], "asyncio.Future[list[CarouselError | None]]"]
    ) -> None:
        self.busy = False
        self._start = start
        self._waiting: deque[tuple[Item, int, Done]] = deque()
        self._waiting_bytes = 0

    def check_room(self) -> None:
        if self._waiting_bytes > MAX_WAITING_BYTES:
            raise Unavailable("the storage node's disk is not keeping up")

    def add(self, item: Item, size_bytes: int, done: Done) -> None:
        self._waiting.append((item, size_bytes, done))
        self._waiting_bytes += size_bytes + ITEM_BYTES
        if not self.busy:
            self.busy = True
            asyncio.get_running_loop().call_soon(self._next)

    def _next(self) -> None:
        batch = [self._waiting.popleft() for _ in range(min(len(self._waiting), MAX_BATCH_ITEMS))]

        def ended(future: "asyncio.Future[list[CarouselError | None]]") -> None:
            self.busy = bool(self._waiting)
            if self.busy:
                self._next()
            verdicts: Sequence[CarouselError | None]
            try:
                verdicts = future.result()
            except CarouselError as error:
                verdicts = [error] * len(batch)
            for (_, size_bytes, done), verdict in zip(batch, verdicts, strict=True):
                self._waiting_bytes -= size_bytes + ITEM_BYTES
                done(verdict)

        self._start([item for item, _, _ in batch]).add_done_callback(ended)

    async def idle(self) -> None:
        while self.busy:
            await asyncio.sleep(0.01)
