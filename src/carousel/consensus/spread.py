"""Bulk files on several coordinators: pushed to a majority, and fetched by whoever lacks one."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

import aiohttp
import msgspec
from aiohttp import web

from carousel.common.streams import read_files
from carousel.consensus import checked
from carousel.consensus.blobs import BlobStore, in_turns
from carousel.consensus.calls import procedure
from carousel.consensus.interface import ROUTES_PREFIX
from carousel.consensus.peers import Peers, poll
from carousel.errors import CarouselError, Corrupt, NotFound, Unavailable
from carousel.net import http

HOLD_PATH = ROUTES_PREFIX + "hold"
BLOB_PATH = ROUTES_PREFIX + "blobs/"
RETRY_S = 0.2
PUSH_PATIENCE_S = 5  # for a coordinator that fails a push; one that takes bytes has no limit
FETCH_SILENCE_S = 10
NAMES_PER_HOLD = 50_000

Give = Callable[[str], Awaitable[None]]  # gives files to the coordinator at a URL


class Hold(msgspec.Struct):
    """Keep these until a checkpoint reaches `sequence`. The answer lists those that are missing."""

    names: list[str]
    sequence: int


class ReplicatedBlobs(BlobStore):
    def __init__(self, folder: Path, name: str, peers: Peers) -> None:
        super().__init__(folder)
        self.sequence = 0  # of the newest entry that this coordinator knows of
        self._peers = peers
        self._others = [other for other in peers.roster.coordinators if other != name]
        self._pushes: set[asyncio.Task[CarouselError | None]] = set()

    def routes(self) -> list[web.RouteDef]:
        return [
            procedure(HOLD_PATH, Hold, self._hold),
            web.put(BLOB_PATH + "{name}", self._put),
            web.get(BLOB_PATH + "{name}", self._get),
        ]

    async def close(self) -> None:
        for push in self._pushes:
            push.cancel()
        await asyncio.gather(*self._pushes, return_exceptions=True)

    async def publish(self, path: Path) -> str:
        name = await super().publish(path)
        await self._spread_once(partial(self._have_held, Hold([name], self.sequence + 1)))
        return name

    async def offer(self, path: Path, sender: str) -> str:
        name = await super().offer(path, sender)

        async def pass_on(url: str) -> None:
            if waiting := self._upload_cache.path(name):
                with suppress(FileNotFoundError):  # its sender's later files have pushed it out
                    await self._send(f"{url}{BLOB_PATH}{name}?sender={sender}", waiting)

        with self.keeping([name]):
            await self._spread_once(pass_on)
        return name

    async def _spread_once(self, give: Give) -> None:
        try:
            await self._spread(give)
        except Unavailable as error:
            raise Unavailable(f"gave up waiting for {error}") from None

    async def secure(self, names: Iterable[str], sequence: int) -> None:
        """Others may have dropped a blob since it was published, so they are asked again."""
        blobs = await self.gather(names, sequence)
        for first in range(0, len(blobs), NAMES_PER_HOLD):
            hold = Hold(blobs[first : first + NAMES_PER_HOLD], sequence)
            await self._spread(partial(self._have_held, hold))

    async def obtain(self, name: str) -> None:
        if await self._has_or_admits(name):
            return
        # Asked first, so that a paused coordinator does not hold up the fetch.
        awake, _ = await poll(self._others, self._peers.standing)
        failures = []
        for other in awake:
            try:
                return await self._fetch(other, name)
            except (CarouselError, *http.UNREACHABLE) as error:
                failures.append(f"{other}: {error}")
        asked = "; ".join(sorted(failures)) or "no other answers"
        raise Unavailable(f"a good copy of the bulk file {name}, which is not to be had ({asked})")

    async def _fetch(self, other: str, name: str) -> None:
        url = self._peers.url(other) + BLOB_PATH + name
        timeout = aiohttp.ClientTimeout(sock_connect=FETCH_SILENCE_S, sock_read=FETCH_SILENCE_S)
        async with self._peers.session.get(url, timeout=timeout) as response:
            await http.check(response)
            await self.receive(name, response.content.iter_any())

    async def _spread(self, give: Give) -> None:
        """Return once a majority has them. The other pushes carry on."""
        pushes = [asyncio.create_task(self._push(other, give)) for other in self._others]
        for push in pushes:
            self._pushes.add(push)
            push.add_done_callback(self._pushes.discard)
        needed = self._peers.roster.majority - 1
        failures: list[str] = []
        while needed:
            if len(pushes) < needed:
                raise Unavailable(
                    f"a majority of the coordinators to take bulk files ({'; '.join(failures)})"
                )
            done, _ = await asyncio.wait(pushes, return_when=asyncio.FIRST_COMPLETED)
            push = done.pop()
            pushes.remove(push)
            if failure := (Unavailable("stopping") if push.cancelled() else push.result()):
                failures.append(str(failure))
            else:
                needed -= 1

    async def _push(self, other: str, give: Give) -> CarouselError | None:
        deadline = time.monotonic() + PUSH_PATIENCE_S
        while True:
            try:
                await give(self._peers.url(other))
                return None
            except CarouselError as error:
                if time.monotonic() > deadline:
                    return error
            await asyncio.sleep(RETRY_S)

    async def _have_held(self, hold: Hold, url: str) -> None:
        for name in await self._peers.call(url + HOLD_PATH, hold, list[str], None):
            await self._send(url + BLOB_PATH + name, self._place(name))

    async def _send(self, url: str, path: Path) -> None:
        try:
            async with self._peers.session.put(url, data=read_files([path])) as response:
                await http.check(response)
        except Corrupt:
            checked.suspect(path)
            raise
        except http.UNREACHABLE as error:
            raise http.explain(url, error) from None

    async def _hold(self, hold: Hold) -> list[str]:
        for name in hold.names:
            self.hold(name, hold.sequence)
        return [name async for name in in_turns(hold.names) if not await self._has_or_admits(name)]

    async def _put(self, request: web.Request) -> web.Response:
        name, sender = request.match_info["name"], request.query.get("sender", "")
        try:
            await self.receive(name, request.content.iter_any(), sender)
        except (ConnectionError, aiohttp.ClientPayloadError) as error:
            raise Unavailable(f"the sender went away: {error}") from None
        return web.Response()

    async def _get(self, request: web.Request) -> web.FileResponse:
        if not (path := await self.find(request.match_info["name"])):
            raise NotFound("it has none")
        return web.FileResponse(path)
