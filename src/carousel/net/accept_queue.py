"""Where connections wait for their handshakes, which cost milliseconds each.

When every node calls at once, callers time out and call again. Served in order, each would be met
just as it gave up, and the queue would never drain. So the newest go first, and those who have
left cost nothing.
"""

import asyncio
import logging
import math
import select
import socket
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress

from carousel.net import descriptors, loopback

log = logging.getLogger(__name__)

BACKLOG = 4_096  # every node may reconnect at once
ADMITTED_A_TURN = 32  # of the loop, which their handshakes hold up
ACCEPT_RETRY_S = 0.1
WARN_EVERY_S = 60.0

Admit = Callable[[socket.socket], Awaitable[object]]


def listen(host: str, port: int) -> socket.socket:
    """On one address of `host`: its IPv4 one, if it has both kinds."""
    family = min(found[0] for found in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    door = socket.create_server((host, port), family=family, backlog=BACKLOG)
    door.setblocking(False)
    loopback.unpace(door)
    return door


@asynccontextmanager
async def admitting(
    door: socket.socket, admit: Admit, descriptor_fraction: float = 1
) -> AsyncIterator[None]:
    """A connection is closed when `admit` returns, so it keeps a duplicate. Closes `door`.

    Callers wait in the kernel while `descriptor_fraction` of the limit on open files is in use.
    """
    upload_cache = _AcceptQueue(door, admit, descriptor_fraction)
    usher = asyncio.create_task(upload_cache.run())
    try:
        yield
    finally:
        tasks = [usher, *upload_cache.guests]
        for task in tasks:
            task.cancel()
        try:
            await asyncio.wait(tasks)
        finally:
            for connection in (door, *upload_cache.waiting):
                connection.close()


async def readable(connection: socket.socket) -> None:
    loop, ready = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(connection, ready.set)
    try:
        await ready.wait()
    finally:
        loop.remove_reader(connection)


def has_hung_up(connection: socket.socket) -> bool:
    hang_up = select.poll()
    hang_up.register(connection, select.POLLRDHUP)
    return bool(hang_up.poll(0))


class _AcceptQueue:
    def __init__(self, door: socket.socket, admit: Admit, descriptor_fraction: float) -> None:
        self._door, self._admit, self._descriptor_fraction = door, admit, descriptor_fraction
        self._warned_at = -math.inf
        self.waiting: deque[socket.socket] = deque()
        self.guests: set[asyncio.Task[None]] = set()

    async def run(self) -> None:
        while True:
            await (asyncio.sleep(0) if self.waiting else readable(self._door))
            try:
                self._accept()
            except OSError as error:
                if (now := time.monotonic()) > self._warned_at + WARN_EVERY_S:
                    self._warned_at = now
                    log.warning("cannot accept a connection", extra={"cause": str(error)})
                await asyncio.sleep(ACCEPT_RETRY_S)
            room = ADMITTED_A_TURN
            while room and self.waiting:
                room -= self._show_in(self.waiting.pop())

    def _accept(self) -> None:
        """Not with the loop's own calls: uvloop's take one connection in each turn."""
        with suppress(BlockingIOError):
            for _ in range(BACKLOG):
                descriptors.require_below(self._descriptor_fraction, self._door)
                self.waiting.append(self._door.accept()[0])
                if len(self.waiting) > BACKLOG:
                    self.waiting.popleft().close()

    def _show_in(self, connection: socket.socket) -> bool:
        if has_hung_up(connection):
            connection.close()
            return False
        guest = asyncio.create_task(self._host(connection))
        self.guests.add(guest)
        guest.add_done_callback(self.guests.discard)
        guest.add_done_callback(lambda _: connection.close())  # even if it never started
        return True

    async def _host(self, connection: socket.socket) -> None:
        with suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.setblocking(False)
            await self._admit(connection)
