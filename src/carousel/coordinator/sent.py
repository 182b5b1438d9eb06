"""Takes in the files that campaigns send, and hands them to workers.

Every coordinator hands them out, at a rate that leaves its loop free for the log and the links.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, closing
from functools import partial

from aiohttp import web

from carousel.common.units import size
from carousel.common.waits import in_thread
from carousel.consensus import checked
from carousel.consensus.interface import Blobs
from carousel.coordinator.context import LeaderContext
from carousel.errors import BadInput, CarouselError, NotFound, TooFast, TooLarge
from carousel.net import http
from carousel.protocol import attachments
from carousel.protocol.commands import CampaignSpec, Sent, SettingsChange
from carousel.protocol.sizes import MAX_SENT_BYTES, require_sendable

BYTES_PER_S = 200 * 10**6
CHUNK_BYTES = 2**18  # a smaller one counts as this much, which bounds the requests a second too
AT_ONCE = 128  # each holds a chunk in memory
MOST_WAITING = 1_000  # each holds a connection; any more workers are told to come back
WAIT_S = 30  # for a turn, and for a worker to take a chunk


async def receive(leading: LeaderContext, request: web.Request) -> Sent:
    """Store an attachment on a majority of coordinators, for a day if no campaign names it."""
    if (request.content_length or len(await request.read())) > MAX_SENT_BYTES:
        raise TooLarge(f"a campaign may send {size(MAX_SENT_BYTES)} at most")
    attachment = await request.read()
    await asyncio.to_thread(attachments.check, attachment)
    with leading.scratch() as path:
        await asyncio.to_thread(path.write_bytes, attachment)
        sender = request[http.IDENTITY].person or "operator"
        return Sent(sha256=await leading.blobs.offer(path, sender), size=len(attachment))


@asynccontextmanager
async def secured(
    blobs: Blobs, settings: CampaignSpec | SettingsChange | None
) -> AsyncIterator[None]:
    """Keep the attachments that a request names on this disk, until the log names them."""
    if settings and settings.send:
        raise BadInput(f"`send` is for the Python client: POST each file to {attachments.PATH}")
    named: Mapping[str, Sent | None] = settings.sent if settings else {}
    sent = {name: its for name, its in named.items() if its}
    require_sendable(sent)
    with blobs.keeping([its.sha256 for its in sent.values()]):
        for name, its in sent.items():
            try:
                attachment = await blobs.read(its.sha256)
            except CarouselError:
                raise NotFound(
                    f"the cluster does not have the file {name}: send it again. If it was only "
                    "just sent, later ones have pushed it out: submit fewer campaigns at once, or "
                    "make room on the coordinators' disks"
                ) from None
            if len(attachment) != its.size or not attachment.startswith(attachments.MAGIC):
                raise BadInput(f"{name} is not what was uploaded to {attachments.PATH}")
        yield


class Counter:
    """Serves attachments to workers, a few at a time and in the order of their asking."""

    def __init__(self, blobs: Blobs) -> None:
        self._blobs = blobs
        self._turns, self._callers = asyncio.Semaphore(AT_ONCE), 0
        self._free_at = 0.0

    async def handle(self, request: web.Request) -> web.StreamResponse:
        async with self._turn():
            return await self._stream(request, request.match_info["sha256"])

    @asynccontextmanager
    async def _turn(self) -> AsyncIterator[None]:
        busy = TooFast("many workers are fetching sent files: come back later")
        if self._callers >= AT_ONCE + MOST_WAITING:
            raise busy
        self._callers += 1
        try:
            try:
                await asyncio.wait_for(self._turns.acquire(), WAIT_S)
            except TimeoutError:
                raise busy from None
            try:
                yield
            finally:
                self._turns.release()
        finally:
            self._callers -= 1

    async def _stream(self, request: web.Request, name: str) -> web.StreamResponse:
        absent = NotFound("this coordinator has no such sent file")
        await self._pace()
        if not (path := await self._blobs.find(name)):
            raise absent
        read = partial(next, pieces := checked.watch(path, CHUNK_BYTES), b"")
        with closing(pieces):
            if not (chunk := await in_thread(read)).startswith(attachments.MAGIC):
                checked.suspect(path)  # or it is the catalog's own, which is not for workers
                raise absent
            response = web.StreamResponse()
            response.content_length = left_bytes = path.stat().st_size
            await response.prepare(request)
            while chunk:
                try:
                    await asyncio.wait_for(response.write(chunk), WAIT_S)
                except TimeoutError:
                    raise TooFast("the worker takes no more") from None
                if left_bytes := left_bytes - len(chunk):
                    await self._pace()
                chunk = await in_thread(read)
        return response

    async def _pace(self) -> None:
        """Wait until another chunk is due."""
        now = time.monotonic()
        due_at = max(self._free_at, now)
        self._free_at = due_at + CHUNK_BYTES / BYTES_PER_S
        await asyncio.sleep(due_at - now)
