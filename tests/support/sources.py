"""Stands for the tape side, where a test has the bytes of a copy and wants them on a node."""

import asyncio
import contextlib
from collections.abc import AsyncIterable

from carousel.protocol.tape import Read
from carousel.transfer import wire
from carousel.transfer.client import SMALL_BYTES, Source, StorageClient


def source(url: str, **headers: str) -> Source:
    return Source(url, headers, wire.trust(b""))


async def _whole(data: bytes) -> AsyncIterable[bytes]:
    yield data


class Tape(StorageClient):
    """Serves a large copy once, in chunks and with no length, and has the node fetch it."""

    async def deliver(
        self, read: Read, data: bytes | AsyncIterable[bytes], patience_s: float = 0
    ) -> None:
        if isinstance(data, bytes) and len(data) <= SMALL_BYTES:
            return await super().deliver(read, data, patience_s)
        sending = []

        async def send(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
                await reader.readuntil(b"\r\n\r\n")
                writer.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
                async for chunk in _whole(data) if isinstance(data, bytes) else data:
                    writer.write(b"%x\r\n%s\r\n" % (len(chunk), chunk))
                    await writer.drain()
                writer.write(b"0\r\n\r\n")

        def accept(*ends) -> None:
            sending.append(asyncio.create_task(send(*ends)))

        with contextlib.closing(await asyncio.start_server(accept, "127.0.0.1")) as server:
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
            try:
                await self.pull(read, source(url), patience_s)
            finally:
                for task in sending:
                    task.cancel()
                await asyncio.gather(*sending, return_exceptions=True)
