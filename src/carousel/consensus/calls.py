"""Small calls between nodes, and a thread for fsyncs."""

import asyncio
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec
from aiohttp import web

from carousel.common.waits import finish
from carousel.errors import BadInput

T = TypeVar("T")


class Scribe:
    """A thread of its own, so that a commit never queues behind the process's bulk work."""

    def __init__(self) -> None:
        self._pool = ThreadPoolExecutor(1, "scribe")

    async def do(self, work: Callable[[], T]) -> T:
        return await finish(asyncio.get_running_loop().run_in_executor(self._pool, work))


def procedure(path: str, kind: type[T], handle: Callable[[T], Awaitable[object]]) -> web.RouteDef:
    """The serving end of `Peers.call`."""

    async def serve(request: web.Request) -> web.Response:
        try:
            body = msgspec.msgpack.decode(await request.read(), type=kind)
        except msgspec.DecodeError as error:
            raise BadInput(f"not a request for {path}: {error}") from None
        return web.Response(body=msgspec.msgpack.encode(await handle(body)))

    return web.post(path, serve)
