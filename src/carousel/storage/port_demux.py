"""A storage node's one port. The first byte of a connection says whether it is HTTP or a stream."""

import asyncio
import contextlib
import socket
from collections.abc import Awaitable, Callable
from functools import partial

from aiohttp import web

from carousel.config import Listener, Site
from carousel.net import accept_queue, descriptors, http, renewal, security
from carousel.net.line import Line, Tls
from carousel.transfer import wire
from carousel.transfer.pipe import Pipe

FIRST_BYTE_S = 10.0
IDLE_S = 20.0  # clients keep a connection for less
MAX_STREAMS = 12_000  # connections; one more is hung up on, and its client tries again
# These are fractions of the node's limit on open files. The top quarter is for its own files.
STREAM_FRACTION = 1 / 6  # each stream has two descriptors, and may have a file open
ACCEPT_FRACTION = 5 / 8  # past it, callers wait in the kernel's queue
CALLER_FRACTION = 3 / 4  # past it, a caller that has been accepted is hung up on
STARTS_A_TURN = 16

Carry = Callable[[Pipe], Awaitable[bool]]  # one transfer; true if another may follow


def serve(
    app: web.Application, site: Site, listener: Listener, carry: Carry
) -> contextlib.AbstractAsyncContextManager[None]:
    divert = _Usher(site, listener, carry).take_stream
    return http.serve(app, site, listener, divert=divert, descriptor_fraction=ACCEPT_FRACTION)


async def _bytes_within(seconds: float, connection: socket.socket) -> None:
    async with asyncio.timeout(seconds):
        await accept_queue.readable(connection)


def tls_of(site: Site, name: str) -> Tls | None:
    if not security.server_ssl(site, name):  # which names what is wrong with the files
        return None
    identity = security.node_files(site, name)
    return Tls.server(identity.certificate, identity.key)


class _Usher:
    def __init__(self, site: Site, listener: Listener, carry: Carry) -> None:
        self._carry = carry
        self._streams = 0
        self._starts = asyncio.Semaphore(STARTS_A_TURN)
        self._tls = renewal.certificate(site, listener.name, partial(tls_of, site, listener.name))

    @property
    def _most_streams(self) -> float:
        return min(MAX_STREAMS, descriptors.limit() * STREAM_FRACTION)

    async def take_stream(self, connection: socket.socket) -> bool:
        await _bytes_within(FIRST_BYTE_S, connection)
        if connection.recv(1, socket.MSG_PEEK) != wire.STREAM_MARK:
            descriptors.require_below(CALLER_FRACTION, connection)  # HTTP keeps a duplicate too
            return False
        if self._streams < self._most_streams:
            connection.recv(1)
            self._streams += 1
            try:
                if await self._await_turn(connection):
                    await self._stream(connection)
            finally:
                self._streams -= 1
        return True

    async def _stream(self, connection: socket.socket) -> None:
        descriptors.require_below(CALLER_FRACTION, connection)
        line = Line.accept(connection.dup(), self._tls())
        with contextlib.closing(Pipe(line, "the client")) as pipe:
            # Idle connections must leave room for others.
            while await self._carry(pipe) and self._streams < self._most_streams / 2:
                await _bytes_within(IDLE_S, connection)
                if not await self._await_turn(connection):
                    return
                connection.setblocking(True)  # uvloop unblocks what it watches

    async def _await_turn(self, connection: socket.socket) -> bool:
        """Only a few streams start in a turn of the loop, so that a crowd of them keeps no other
        caller waiting. The rest cost nothing meanwhile. False if the client has left.
        """
        await self._starts.acquire()
        asyncio.get_running_loop().call_soon(self._starts.release)
        return not accept_queue.has_hung_up(connection)
