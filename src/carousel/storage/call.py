"""The client's end of one stream."""

import asyncio
import contextlib
import socket
import ssl
from collections.abc import AsyncIterable
from functools import partial
from urllib.parse import urlsplit

import msgspec

from carousel import protocol, streams
from carousel.errors import Unavailable, from_code
from carousel.storage import wire
from carousel.storage.pipe import PIECE_BYTES, Pipe

GATHER_BYTES = 1 << 20  # a source's small chunks go to the thread together


class Call:
    def __init__(self, pipe: Pipe) -> None:
        self._pipe = pipe
        self.closed = False

    @classmethod
    async def open(
        cls,
        node: str,
        url: str,
        tls: ssl.SSLContext | None,
        token: str,
        ask: wire.StreamRequest,
        proxy: str | None,
    ) -> tuple["Call", wire.Reply]:
        """The call, for the caller to close, and the node's first reply. Raises its refusal."""
        address = urlsplit(url)
        pipe = await Pipe.dial(
            str(address.hostname), address.port or 0, tls, f"storage node {node}", proxy
        )
        call = cls(pipe)

        def begin() -> wire.Reply:
            pipe.send(wire.Opening(protocol.VERSION, token, msgspec.Raw(wire.encode(ask))))
            return call._reply()

        with contextlib.ExitStack() as on_failure:
            on_failure.callback(call.close)
            reply = await pipe.run(begin)
            on_failure.pop_all()
        return call, reply

    def close(self) -> None:
        self.closed = True
        self._pipe.close()

    async def download(self, size_bytes: int, sink: streams.Sink) -> None:
        await self._pipe.run(lambda: self._pipe.receive_file(size_bytes, sink))

    async def read(self, size_bytes: int, digest: streams.Sink) -> bytes:
        def read() -> bytes:
            digest(data := self._pipe.read(size_bytes))
            return data

        return await self._pipe.run(read)

    async def upload(self, chunks: AsyncIterable[bytes], size_bytes: int) -> wire.Reply:
        """The next chunks are gathered while the last are sent. The node judges the size."""
        pipe = self._pipe
        sending = asyncio.create_task(asyncio.sleep(0))
        gathered: list[bytes] = []
        total_bytes = sent_bytes = 0
        pipe.uploading = True
        try:
            async for chunk in chunks:
                gathered.append(chunk)
                total_bytes += len(chunk)
                if total_bytes > size_bytes:
                    break
                if total_bytes - sent_bytes >= GATHER_BYTES:
                    await sending
                    sending = asyncio.create_task(pipe.run(partial(self._send, gathered)))
                    gathered, sent_bytes = [], total_bytes
            await sending
        finally:
            pipe.uploading = False
            sending.cancel()
            await asyncio.gather(sending, return_exceptions=True)
        await pipe.run(partial(self._send, gathered))
        if total_bytes <= size_bytes:
            await pipe.run(lambda: self._send_piece(b""))
        return await pipe.run(self._last_reply)

    async def upload_from(self, read_into: streams.ReadInto, size_bytes: int) -> wire.Reply:
        """As `upload`, with one thread that reads and sends."""

        def pour() -> wire.Reply:
            space, total_bytes = memoryview(bytearray(PIECE_BYTES)), 0
            self._pipe.uploading = True
            try:
                while total_bytes <= size_bytes and (count := read_into(space)):
                    self._send_piece(space[:count])
                    total_bytes += count
            finally:
                self._pipe.uploading = False
            if total_bytes <= size_bytes:
                self._send_piece(b"")
            return self._last_reply()

        return await self._pipe.run(pour)

    def _send(self, chunks: list[bytes]) -> None:
        if data := b"".join(chunks):
            self._send_piece(data)

    def _send_piece(self, data: bytes | memoryview) -> None:
        with self._pipe.speaking:
            try:
                self._pipe.send_piece(data)
            except Unavailable:
                self._pipe.shut(socket.SHUT_RD)
                self._reply()  # raises the node's reason for hanging up, if it gave one
                raise

    def _last_reply(self) -> wire.Reply:
        with self._pipe.speaking:  # the last sign of life may still be on its way out
            return self._reply()

    def _reply(self) -> wire.Reply:
        while (reply := self._pipe.receive(wire.Reply)).busy:
            pass
        if reply.error:
            raise from_code(reply.error, reply.message)
        return reply
