"""Takes copies to storage nodes, and remembers which of them could not be reached."""

import asyncio
import contextlib
import os
import time
from collections import defaultdict

from carousel.errors import CarouselError, Corrupt, Unavailable
from carousel.protocol.storage import Directory
from carousel.protocol.tape import Read, ReadFailure, TapeReport
from carousel.tape.backend import Send
from carousel.tape.places import Places
from carousel.transfer.client import Source, StorageClient
from carousel.transfer.wire import SourceBroke

PATIENCE_S = 5.0  # enough for a node to restart, which then costs no second read
SHUN_S = 1.0
PULLS_PER_NODE = 16  # at once; each takes a thread there
LONG_BYTES = 2 << 20  # a smaller file's download is mostly waiting
REPORTED_BYTES = 8 << 20  # a smaller file's journey is too short for the leader to allow for
PULLS_PER_CORE, LEAST_PULLS = 0.75, 2


def pulls_within_machine(nodes: int) -> int:
    """Return how many long downloads suit each of so many nodes that share their source's cores.

    More would be no faster, and would take the processors from those who empty the buffer.
    """
    each = round(PULLS_PER_CORE * len(os.sched_getaffinity(0)) / nodes)
    return min(max(each, LEAST_PULLS), PULLS_PER_NODE)


class CopySender:
    """A node counts as down only after a delivery to it has failed. The leader's word is not
    enough: a new leader lists every node as away until it reconnects, and the drives would drop
    their whole queues in that moment.
    """

    def __init__(self, client: StorageClient, send: Send, long_pulls: int = PULLS_PER_NODE) -> None:
        self._client, self._send = client, send
        self._travelling: dict[int, int] = {}  # files, by copy
        self.silent: set[str] = set()  # by the leader's word
        self.delivered_bytes = 0
        self._accepting: set[str] = set()
        self._failed_at: dict[str, float] = {}
        self._pulls = defaultdict[str, asyncio.Semaphore](lambda: asyncio.Semaphore(PULLS_PER_NODE))
        self._long_pulls = defaultdict[str, Places](lambda: Places(long_pulls))

    def update(self, directory: Directory) -> None:
        self._client.update(directory)
        self.silent = {node.name for node in directory.nodes if node.silent}
        accepting = {node.name for node in directory.nodes if node.accepting}
        for name in accepting - self._accepting:
            self._failed_at.pop(name, None)
        self._accepting = accepting

    def tell_again(self) -> None:
        """Call it for each hello."""
        if self._travelling:
            self._send(TapeReport(travelling=list(self._travelling.values())))

    def is_down(self, node: str) -> bool:
        failed_at = self._failed_at.get(node)
        if failed_at is None:
            return False
        return node not in self._accepting or time.monotonic() < failed_at + SHUN_S

    async def deliver(self, read: Read, data: bytes | Source) -> ReadFailure | None:
        """Small copies go as bytes. For a source, the read gets the checksum that the node found.

        Raises SourceBroke if the node has not begun the copy.
        """
        if read.size >= REPORTED_BYTES:
            self._travelling[read.copy] = read.file
            self._send(TapeReport(travelling=[read.file]))
        try:
            if isinstance(data, bytes):
                await self._client.deliver(read, data, self._patience_s(read.node))
            else:
                async with self._place_for(read), self._pulls[read.node]:
                    read.adler32 = await self._client.pull(read, data, self._patience_s(read.node))
        except SourceBroke as error:
            detail = f"on storage node {read.node}, {error}"
            if not error.admitted:
                raise SourceBroke(detail, error.status, False, error.retry_after_s) from None
            return ReadFailure(read.copy, "drive", detail)
        except Corrupt as error:
            return ReadFailure(read.copy, "media", str(error))
        except CarouselError as error:
            if isinstance(error, Unavailable):
                self._failed_at[read.node] = time.monotonic()
            return ReadFailure(read.copy, "node", str(error))
        finally:
            self._travelling.pop(read.copy, None)
        self._failed_at.pop(read.node, None)
        self.delivered_bytes += read.size
        return None

    def _place_for(self, read: Read) -> contextlib.AbstractAsyncContextManager[None]:
        if read.size < LONG_BYTES:
            return contextlib.nullcontext()
        return self._long_pulls[read.node].taken(read.size)

    def _patience_s(self, node: str) -> float:
        return 0 if node in self._failed_at else PATIENCE_S
