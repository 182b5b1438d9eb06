"""Says whose large file a node may send now. However slowly people read, tasks keep their part."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from weakref import WeakValueDictionary

MAX_DOWNLOADS = 128  # at once; more wait their turn, and take no thread meanwhile
MAX_OF_PEOPLE, MAX_OF_ONE = 96, 32

Wait = Callable[[asyncio.Task[None]], Awaitable[object]]  # it cancels the task if it fails


class DownloadTurns:
    def __init__(self) -> None:
        self._all = asyncio.Semaphore(MAX_DOWNLOADS)
        self._people = asyncio.Semaphore(MAX_OF_PEOPLE)
        self._by_person = WeakValueDictionary[str, asyncio.Semaphore]()

    @asynccontextmanager
    async def turn(self, person: str | None, wait: Wait) -> AsyncIterator[None]:
        """`person` is None for a worker or a node."""
        limits = [self._all]
        if person:
            own = self._by_person.setdefault(person, asyncio.Semaphore(MAX_OF_ONE))
            limits[:0] = own, self._people
        async with AsyncExitStack() as held:
            for limit in limits:
                if limit.locked():
                    await wait(asyncio.create_task(held.enter_async_context(limit)))
                else:
                    await held.enter_async_context(limit)
            yield
