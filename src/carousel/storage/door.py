"""A storage node's one port. The first byte of a connection says whether it is HTTP or a stream."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable

from aiohttp import web

from carousel.config import Listener, Site
from carousel.net import http, security
from carousel.storage import wire
from carousel.storage.pipe import Pipe
from carousel.storage.tls import Tls

log = logging.getLogger(__name__)

FIRST_BYTE_S = 10.0
ACCEPT_RETRY_S = 0.1
ACCEPTS_A_TURN = 128  # their handshakes, of up to 2 ms each, hold up everything else
MAX_STREAMS = 2_000  # each has a thread; one more is hung up on, and its client tries again


@contextlib.asynccontextmanager
async def serve(
    app: web.Application, site: Site, listener: Listener, carry: Callable[[Pipe], Awaitable[None]]
) -> AsyncIterator[None]:
    site.cluster.require_tls(listener)
    host = listener.listen or listener.host
    try:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        door = socket.create_server((host, listener.port), family=family, backlog=http.BACKLOG)
    except OSError as error:
        raise http.cannot_listen(listener.name, host, listener.port, error) from None
    runner = web.AppRunner(app, access_log=None, shutdown_timeout=http.SHUTDOWN_TIMEOUT_S)
    with door:
        door.setblocking(False)
        await runner.setup()
        usher = _Usher(runner, site, listener, carry)
        accepting = asyncio.create_task(usher.accept(door))
        try:
            yield
        finally:
            for task in (accepting, *usher.guests):
                task.cancel()
            await asyncio.wait([accepting, *usher.guests])
            door.close()
            await runner.cleanup()


class _Usher:
    def __init__(
        self,
        runner: web.AppRunner,
        site: Site,
        listener: Listener,
        carry: Callable[[Pipe], Awaitable[None]],
    ) -> None:
        self._runner, self._carry = runner, carry
        self._context = security.server_ssl(site, listener.name)
        self._loop = asyncio.get_running_loop()
        self._streams = 0
        self.guests: set[asyncio.Task[None]] = set()

    async def accept(self, door: socket.socket) -> None:
        """A busy loop has few turns a second, and `sock_accept` takes one connection in each."""
        while True:
            await self._readable(door, None)
            try:
                for _ in range(ACCEPTS_A_TURN):
                    guest = asyncio.create_task(self._admit(door.accept()[0]))
                    self.guests.add(guest)
                    guest.add_done_callback(self.guests.discard)
            except BlockingIOError:
                pass
            except OSError as error:
                log.warning("cannot accept a connection", extra={"cause": str(error)})
                await asyncio.sleep(ACCEPT_RETRY_S)

    async def _admit(self, connection: socket.socket) -> None:
        with connection, contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.setblocking(False)
            await self._readable(connection, FIRST_BYTE_S)
            if connection.recv(1, socket.MSG_PEEK) != wire.STREAM_MARK:
                if server := self._runner.server:
                    await self._loop.connect_accepted_socket(
                        server, connection.dup(), ssl=self._context
                    )
            elif self._streams < MAX_STREAMS:
                connection.recv(1)
                await self._stream(connection.dup())

    async def _readable(self, connection: socket.socket, patience_s: float | None) -> None:
        readable = asyncio.Event()
        self._loop.add_reader(connection, readable.set)
        try:
            async with asyncio.timeout(patience_s):
                await readable.wait()
        finally:
            self._loop.remove_reader(connection)

    async def _stream(self, connection: socket.socket) -> None:
        tls = Tls(connection, self._context) if self._context else None
        self._streams += 1
        try:
            with contextlib.closing(Pipe(connection, tls, "the client")) as pipe:
                await self._carry(pipe)
        finally:
            self._streams -= 1
