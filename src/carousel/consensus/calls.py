"""Small calls between nodes, in msgpack, and racing one wait against another."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

import msgspec
from aiohttp import web

from carousel.errors import BadInput

T = TypeVar("T")


def procedure(path: str, kind: type[T], handle: Callable[[T], Awaitable[object]]) -> web.RouteDef:
    """The serving end of `Peers.call`."""

    async def serve(request: web.Request) -> web.Response:
        try:
            body = msgspec.msgpack.decode(await request.read(), type=kind)
        except msgspec.DecodeError as error:
            raise BadInput(f"not a request for {path}: {error}") from None
        return web.Response(body=msgspec.msgpack.encode(await handle(body)))

    return web.post(path, serve)


async def first(*works: Coroutine[Any, Any, T]) -> T:
    """The outcome of whichever ends first. The rest are cancelled, and have ended on return."""
    tasks = [asyncio.create_task(work) for work in works]
    try:
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        winner = next(task for task in tasks if task.done())
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    return winner.result()
