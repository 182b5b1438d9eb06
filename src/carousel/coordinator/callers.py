"""Work that is worth doing only while its caller waits for the answer."""

import asyncio
from collections.abc import Coroutine
from typing import Any, NoReturn, TypeVar

from aiohttp import web

from carousel.common import waits
from carousel.errors import Unavailable

T = TypeVar("T")

LOOK_S = 0.1


class Caller:
    """The server never cancels a handler, since a change must not stop half-way."""

    def __init__(self, request: web.Request) -> None:
        self._request = request

    async def awaits(self, work: Coroutine[Any, Any, T]) -> T:
        """Cancel `work` if the caller hangs up. So it must be safe to stop at any point."""
        return await waits.first(self._hang_up(), work)

    def require_present(self) -> None:
        if not (transport := self._request.transport) or transport.is_closing():
            raise Unavailable("the caller has left")

    async def _hang_up(self) -> NoReturn:
        while True:
            self.require_present()
            await asyncio.sleep(LOOK_S)
