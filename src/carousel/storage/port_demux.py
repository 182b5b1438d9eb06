"""A storage node's one port. The first byte of a connection says whether it is HTTP or a stream."""

import asyncio
import contextlib
import socket
import sys
from collections.abc import AsyncIterator, Awaitable, Callable

from aiohttp import web

from carousel.config import Listener, Site
from carousel.net import accept_queue, http, security
from carousel.storage import decrypter, wire
from carousel.storage.pipe import Pipe

FIRST_BYTE_S = 10.0
MAX_DECRYPTERS = 16  # of 18 MB each; further uploads are decrypted in their threads
HELLO_BYTES = 4_096
RELAY_BUFFER_BYTES = 1 << 20
MAX_STREAMS = 2_000  # each has a thread; one more is hung up on, and its client tries again


def serve(
    app: web.Application, site: Site, listener: Listener, carry: Callable[[Pipe], Awaitable[None]]
) -> contextlib.AbstractAsyncContextManager[None]:
    return http.serve(app, site, listener, divert=_Usher(site, listener, carry).take_stream)


async def _first_bytes(connection: socket.socket) -> None:
    async with asyncio.timeout(FIRST_BYTE_S):
        await accept_queue.readable(connection)


class _Usher:
    def __init__(
        self, site: Site, listener: Listener, carry: Callable[[Pipe], Awaitable[None]]
    ) -> None:
        self._carry = carry
        self._context = security.server_ssl(site, listener.name)
        self._identity = security.node_files(site, listener.name)
        self._streams = self._decrypters = 0

    async def take_stream(self, connection: socket.socket) -> bool:
        await _first_bytes(connection)
        if connection.recv(1, socket.MSG_PEEK) != wire.STREAM_MARK:
            return False
        if self._streams < MAX_STREAMS:
            connection.recv(1)
            await self._stream(connection)
        return True

    async def _stream(self, connection: socket.socket) -> None:
        self._streams += 1
        try:
            async with self._plain(connection) as line:
                with contextlib.closing(Pipe(line, "the client")) as pipe:
                    await self._carry(pipe)
        finally:
            self._streams -= 1

    @contextlib.asynccontextmanager
    async def _plain(self, connection: socket.socket) -> AsyncIterator[socket.socket]:
        """A socket that gives the stream's plain bytes, for the caller to close."""
        if not self._context:
            yield connection.dup()
            return
        # TLS cannot change hands once it has begun. A hint that is missed costs only speed.
        await _first_bytes(connection)
        hinted = wire.HUGE_UPLOAD.encode() in connection.recv(HELLO_BYTES, socket.MSG_PEEK)
        if not hinted or self._decrypters >= MAX_DECRYPTERS:
            yield self._context.wrap_socket(
                connection.dup(), server_side=True, do_handshake_on_connect=False
            )
            return
        self._decrypters += 1
        try:
            ours, theirs = socket.socketpair()
            with ours:
                child = await self._decrypter(connection, theirs)
                yield ours.dup()
            await child.wait()
        finally:
            self._decrypters -= 1

    async def _decrypter(
        self, connection: socket.socket, node: socket.socket
    ) -> asyncio.subprocess.Process:
        with connection, node:
            node.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, RELAY_BUFFER_BYTES)
            ends = connection.fileno(), node.fileno()
            return await asyncio.create_subprocess_exec(
                *[sys.executable, "-I", "-S", decrypter.__file__, *map(str, ends)],
                *[self._identity.certificate, self._identity.key],
                stdin=asyncio.subprocess.DEVNULL,
                pass_fds=ends,
                start_new_session=True,  # an interrupt is for the node alone
            )
