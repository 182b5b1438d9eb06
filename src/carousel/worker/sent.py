"""The files that a campaign sends: fetched once from a coordinator, and copied for each attempt."""

import asyncio
import hashlib
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Mapping
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

import aiohttp

from carousel.common.backoff import Backoff
from carousel.common.waits import in_thread
from carousel.config import Site
from carousel.errors import CarouselError, Corrupt, TooFast
from carousel.net import http
from carousel.protocol import attachments
from carousel.protocol.commands import Sent
from carousel.protocol.sizes import MAX_SENT_BYTES
from carousel.protocol.worker import Input
from carousel.worker.cache import Cache
from carousel.worker.folder import unpack_if_sound
from carousel.worker.outcomes import NoResult

CACHE_BYTES = 5 * MAX_SENT_BYTES
PAUSES = Backoff(0.2, 60)  # long, so that the pilots that wait cost few handshakes
PATIENCE_S = 60  # while no coordinator even says that it is busy


class SentFiles:
    def __init__(self, site: Site, folder: Path) -> None:
        self._site, self._folder = site, folder
        self._cache = Cache[Path](CACHE_BYTES, lambda old: old.unlink(missing_ok=True))
        self._turns = defaultdict[str, float](random.random)  # coordinators are tried by these

    async def lay_out(self, sent: Mapping[str, Sent], target: Path) -> None:
        """Make the folder `target`, with a checked copy of each file. Raises NoResult."""
        target.mkdir()
        async with AsyncExitStack() as stack:
            opened: list[aiohttp.ClientSession] = []  # if need be; no idle connection stays

            async def download(its: Sent, path: Path) -> Path:
                if not opened:
                    opened.append(
                        await stack.enter_async_context(http.session(self._site, "worker"))
                    )
                await asyncio.to_thread(path.write_bytes, await self.download(opened[0], its))
                return path

            for name, its in sent.items():
                await self._place(its, target / name, partial(download, its))

    async def _place(
        self, its: Sent, target: Path, download: Callable[[Path], Awaitable[Path]]
    ) -> None:
        wanted = Input(-1, -1, "", its.size, shared=True, path=its.sha256)
        own = target.parent.with_name("attachment")

        async def load() -> Path:
            return (await download(own)).rename(self._folder / f"sent-{its.sha256}")

        async with self._cache.hold(wanted, load) as cached:
            if cached:
                if await in_thread(partial(unpack_if_sound, cached, its.sha256, target)):
                    return
                self._cache.reject(wanted, cached)  # it has rotted, or a cleaner has removed it
        if not await in_thread(partial(unpack_if_sound, await download(own), its.sha256, target)):
            raise NoResult("worker", "a sent file changed on the worker's disk")
        own.unlink()

    async def download(self, session: aiohttp.ClientSession, its: Sent) -> bytes:
        """Fetch an attachment from any coordinator, and wait for as long as they are only busy."""
        pause_s, give_up_at = 0.0, time.monotonic() + PATIENCE_S
        while True:
            for name in sorted(self._site.coordinator_urls(), key=self._turns.__getitem__):
                try:
                    return await _get(session, self._site.coordinator_urls()[name], its)
                except TooFast:
                    give_up_at = time.monotonic() + PATIENCE_S
                    break  # the others are as busy, since workers choose at random
                except CarouselError as error:
                    self._turns[name] = max(self._turns.values()) + 1  # it goes last
                    if time.monotonic() > give_up_at:
                        raise NoResult("returned", f"no sent file: {error}") from error
            pause_s = PAUSES.following(pause_s)
            await asyncio.sleep(pause_s * random.uniform(0.5, 1.5))


async def _get(session: aiohttp.ClientSession, url: str, its: Sent) -> bytes:
    try:
        async with session.get(f"{url}{attachments.PATH}/{its.sha256}") as response:
            await http.check(response)
            attachment = await response.read()
    except http.UNREACHABLE as error:
        raise http.explain(url, error) from None
    if (await asyncio.to_thread(hashlib.sha256, attachment)).hexdigest() != its.sha256:
        raise Corrupt(f"{url} has a damaged copy")
    return attachment
