"""Gets a staged file from the site to its storage node.

The node fetches it itself. Only a file that is small enough for a batch passes through the gateway.
"""

import asyncio
import time
from collections.abc import AsyncIterator

import msgspec

from carousel.common.eventlog import EventLog
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.tape import Read, ReadFailure
from carousel.tape.copy_sender import CopySender
from carousel.tape.gateway.adapter import Adapter
from carousel.transfer.client import SMALL_BYTES
from carousel.transfer.wire import SourceBroke

SMALL_DOWNLOADS = 64  # at once


class Copier:
    def __init__(
        self, site: Adapter, copy_sender: CopySender, events: EventLog, hands_over: bool = False
    ) -> None:
        self._hands_over = hands_over  # the file stays at the site, and its node pins it
        self._site, self._copy_sender, self._events = site, copy_sender, events
        self._small = asyncio.Semaphore(SMALL_DOWNLOADS)

    async def copy(self, read: Read, path: str) -> ReadFailure | None:
        """The storage node checks the size, and the inventory's checksum or else the site's.

        Raises SourceBroke only while the node has not begun the copy, which can be tried again.
        """
        if self._copy_sender.is_down(read.node):
            return ReadFailure(read.copy, "node", f"storage node {read.node} is out of reach")
        if not read.size and (size := await self._site.size(path)):  # it was not staged
            detail = f"{path} has {size:,} bytes at the site, and 0 in the inventory"
            return ReadFailure(read.copy, "missing", detail)
        self._events.add("copying", time.time(), read.copy, read.file, path)
        try:
            if read.size > SMALL_BYTES or self._hands_over:
                self._events.flush()  # the order outlives this process
                return await self._copy_sender.deliver(read, await self._site.source(path))
            download = self._site.download(path, checksum=read.adler32 == NO_CHECKSUM)
            async with self._small, download as (chunks, adler32):
                data = await _head(chunks, read.size + 1)
        except SourceBroke:
            self._events.add("not_copied", read.copy)
            raise
        if len(data) > read.size:
            detail = f"{path} has more bytes at the site than the {read.size:,} in the inventory"
            return ReadFailure(read.copy, "missing", detail)
        if read.adler32 == NO_CHECKSUM:
            read = msgspec.structs.replace(read, adler32=adler32)
        return await self._copy_sender.deliver(read, data)


async def _head(chunks: AsyncIterator[bytes], most_bytes: int) -> bytes:
    data = b""
    async for chunk in chunks:
        data += chunk
        if len(data) >= most_bytes:
            break
    return data[:most_bytes]
