"""A node's mirrors: further copies of much-read files, in room that no other copy needs."""

from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from carousel.protocol.base import Message
from carousel.protocol.room import Mirrors, MirrorsHeld, TakeCopy
from carousel.storage.buffer import Buffer


class NodeMirrors:
    """They outlast a leader. After the node's own restart they are listed as ordinary copies."""

    def __init__(
        self,
        buffer: Buffer,
        take: Callable[[TakeCopy], Awaitable[None]],
        spawn: Callable[[Coroutine[Any, Any, None]], None],
        send: Callable[[Message], None],
    ) -> None:
        self._buffer, self._take, self._spawn, self._send = buffer, take, spawn, send
        self._orders: dict[int, TakeCopy] = {}  # by copy
        buffer.on_mirror_ended = self._forget

    def follow(self, order: Mirrors) -> None:
        wanted = {it.copy: it for it in order.wanted}
        unwanted = [copy for copy in self._orders if copy not in wanted]
        self._orders = {copy: it for copy, it in self._orders.items() if copy in wanted}
        self._buffer.follow_mirrors(unwanted, order.kept)
        for copy in wanted.keys() - self._orders.keys():
            if self._buffer.expect_mirror(copy):
                self._orders[copy] = wanted[copy]
                self._spawn(self._fetch(wanted[copy]))
        self.tell()

    def tell(self) -> None:
        news = MirrorsHeld([], [], sorted(self._buffer.kept_mirrors))
        for copy, order in self._orders.items():
            (news.held if self._buffer.is_staged(copy) else news.coming).append(order)
        self._send(news)

    async def _fetch(self, order: TakeCopy) -> None:
        await self._take(order)
        if order.copy in self._orders:
            self.tell()

    def _forget(self, copy: int) -> None:
        if self._orders.pop(copy, None):
            self.tell()
