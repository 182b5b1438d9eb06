"""Opening, reading and closing the caller's end of a link."""

import asyncio
import logging
from collections.abc import AsyncGenerator, Collection
from contextlib import suppress
from typing import Any

import aiohttp
from aiohttp import WSMsgType

from carousel.config import Site
from carousel.errors import Forbidden
from carousel.net import fair_clock, http, wire
from carousel.net.search import read_welcome
from carousel.protocol.base import Message

log = logging.getLogger(__name__)

Socket = aiohttp.ClientWebSocketResponse[bool]

OPEN_TIMEOUT_S = 3
CLOSE_TIMEOUT_S = 0.1

_DECODER = wire.Decoder(wire.protocol_messages())


async def dial(
    site: Site, session: aiohttp.ClientSession, url: str, least_epoch: int
) -> tuple[Socket, wire.Welcome]:
    """Open a link to the coordinator at `url`. Raises a CarouselError or one of UNREACHABLE."""
    socket = None
    try:
        async with fair_clock.timeout(OPEN_TIMEOUT_S):
            socket = await session.ws_connect(url + wire.PATH, max_msg_size=wire.MAX_FRAME_BYTES)
            frame = await socket.receive()
        text = frame.data if frame.type is WSMsgType.TEXT else ""
        return socket, read_welcome(site, url, text, least_epoch)
    except BaseException:
        if socket:
            await hang_up(socket, 0)
        raise


async def frames(socket: Socket) -> AsyncGenerator[list[Message], None]:
    """Yield each frame's messages until the link ends. Raises Forbidden if the token is refused."""
    async for frame in socket:
        if frame.type is WSMsgType.TEXT:
            refusal = http.decode_error(frame.data)
            if isinstance(refusal, Forbidden):
                raise refusal
            log.error("the leader refused a message", extra={"cause": str(refusal)})
        if frame.type is not WSMsgType.BINARY:
            return
        yield _DECODER.decode(frame.data)


async def hang_up(socket: Socket, timeout_s: float = CLOSE_TIMEOUT_S) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await socket.close()


async def stop(tasks: Collection["asyncio.Task[Any]"]) -> None:
    """Cancel the tasks, and wait until all have ended."""
    # A request whose time runs out just as it is cancelled takes both for its timeout.
    while running := [task for task in tasks if task.cancel()]:
        await asyncio.wait(running, timeout=wire.TICK_S)
    await asyncio.gather(*tasks, return_exceptions=True)
