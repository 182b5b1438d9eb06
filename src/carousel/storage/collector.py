"""Removes the outputs that the leader no longer wants, a few at a time and beside the stores.

A large output's file goes first, on a thread of its own, and its row afterwards. So a slow unlink
holds up no receipt, and a disk that is too full for a transaction can still be emptied.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Any

from carousel.common.threads import Threads
from carousel.errors import CarouselError, NoRoom
from carousel.net import descriptors
from carousel.protocol.storage import NAMELESS, OutputKey
from carousel.storage.output_index import Layout, OutputIndex

log = logging.getLogger(__name__)

BATCH = 256
NAMELESS_BATCH = 16

Write = Callable[[Callable[[OutputIndex], Any]], Awaitable[Any]]


class Collector:
    def __init__(self, layout: Layout, write: Write) -> None:
        self._layout, self._write = layout, write
        self.doomed: set[OutputKey] = set()
        self._thread = Threads(1, "collect").started()
        # Orders take turns at the first, so that `settle` waits for one batch at most.
        self._order, self._batch = asyncio.Lock(), asyncio.Lock()

    def close(self) -> None:
        self._thread.shutdown(wait=False)

    async def collect(self, keys: Sequence[OutputKey]) -> None:
        """What cannot be removed now stays listed, so the leader asks again."""
        keys = [key for key in keys if key not in self.doomed]
        self.doomed.update(keys)
        async with self._order:
            await self.settle(keys)

    async def settle(self, keys: Sequence[OutputKey]) -> None:
        """Return once no earlier order is left to remove any of these."""
        doomed = [key for key in keys if key in self.doomed]
        for start in range(0, len(doomed), BATCH):
            async with self._batch:
                batch = [key for key in doomed[start : start + BATCH] if key in self.doomed]
                try:
                    await self._remove(batch)
                except CarouselError as error:
                    log.warning("cannot collect outputs yet", extra={"cause": str(error)})
                finally:
                    self.doomed.difference_update(batch)

    async def _remove(self, keys: list[OutputKey]) -> None:
        nameless = [key for key in keys if key.campaign == NAMELESS]
        for start in range(0, len(nameless), NAMELESS_BATCH):
            await self._write(partial(_remove_at_once, nameless[start : start + NAMELESS_BATCH]))
        attempts, large = await self._write(lambda shelf: shelf.matching(keys))
        if large:
            run = asyncio.get_running_loop().run_in_executor
            stuck = await descriptors.patiently(lambda: run(self._thread, self._layout.free, large))
            attempts = [attempt for attempt in attempts if attempt not in stuck]
        try:
            if attempts:
                await self._write(lambda shelf: shelf.remove(attempts))
        except NoRoom:
            await self._write(lambda shelf: shelf.remove_on_full_disk(attempts))


def _remove_at_once(keys: list[OutputKey], shelf: OutputIndex) -> None:
    """A nameless output's attempt may be stored anew at any moment, and must then stay."""
    shelf.remove(shelf.matching(keys)[0])
