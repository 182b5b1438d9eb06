"""The places for downloads at one storage node, and who gets the next that is free."""

import asyncio
import contextlib
import heapq
import itertools
import time
from collections.abc import AsyncIterator

STREAM_BYTES_PER_S = 500e6  # a file counts as having waited for as long as it takes at this rate


class Places:
    """A large file goes first, so that it does not run on alone after the others have ended."""

    def __init__(self, count: int) -> None:
        self._free = count
        self._waiting: list[tuple[float, int, asyncio.Future[None]]] = []
        self._numbers = itertools.count()

    @contextlib.asynccontextmanager
    async def taken(self, size_bytes: int) -> AsyncIterator[None]:
        if self._free:
            self._free -= 1
        else:
            await self._wait(time.monotonic() - size_bytes / STREAM_BYTES_PER_S)
        try:
            yield
        finally:
            self._pass_on()

    async def _wait(self, since: float) -> None:
        turn = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiting, (since, next(self._numbers), turn))
        try:
            await turn
        except asyncio.CancelledError:
            if not turn.cancelled():
                self._pass_on()
            raise

    def _pass_on(self) -> None:
        while self._waiting:
            if not (turn := heapq.heappop(self._waiting)[2]).cancelled():
                return turn.set_result(None)
        self._free += 1
