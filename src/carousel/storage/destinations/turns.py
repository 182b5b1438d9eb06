"""Bounds the orders that a node has at one server or file system.

Nothing can end a thread that waits for a hung mount, and the leader gives each order anew. So
without a bound, a destination that hangs would in time take every thread of the node.
"""

import asyncio
from collections import Counter
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from urllib.parse import urlsplit
from weakref import WeakValueDictionary

from carousel.errors import Unavailable
from carousel.protocol import destination
from carousel.storage.destinations import mounts

MAX_AT_WORK, MAX_WAITING = 8, 1_000


class Turns:
    def __init__(self) -> None:
        self._at_work = WeakValueDictionary[frozenset[str], asyncio.Semaphore]()
        self._orders = Counter[frozenset[str]]()

    @asynccontextmanager
    async def turn(self, urls: Iterable[str]) -> AsyncIterator[None]:
        """An order with routes counts apart, so that a hung route stops no order without it."""
        key = frozenset(map(_server_of, urls))
        if self._orders[key] >= MAX_AT_WORK + MAX_WAITING:
            raise Unavailable(f"{MAX_WAITING:,} earlier orders wait for {', '.join(sorted(key))}")
        self._orders[key] += 1
        try:
            async with self._at_work.setdefault(key, asyncio.Semaphore(MAX_AT_WORK)):
                yield
        finally:
            self._orders[key] -= 1


def _server_of(url: str) -> str:
    if folder := destination.folder_of(url):
        return mounts.mount_named_in(folder)
    return urlsplit(url)._replace(path="").geturl()
