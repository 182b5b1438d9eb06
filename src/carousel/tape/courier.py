"""Takes copies to storage nodes, and remembers which of them could not be reached."""

import time

from carousel.errors import CarouselError, Corrupt, Unavailable
from carousel.protocol.storage import Directory
from carousel.protocol.tape import Read, ReadFailure
from carousel.storage.client import Content, StorageClient

PATIENCE_S = 5.0  # enough for a node to restart, which then costs no second read
SHUN_S = 1.0


class Courier:
    """A node counts as down only after a delivery to it has failed. The leader's word is not
    enough: a new leader lists every node as away until it reconnects, and the drives would drop
    their whole queues in that moment.
    """

    def __init__(self, client: StorageClient) -> None:
        self._client = client
        self.directory = Directory([])
        self.silent: set[str] = set()  # by the leader's word
        self._accepting: set[str] = set()
        self._failed_at: dict[str, float] = {}

    def update(self, directory: Directory) -> None:
        self.directory = directory
        self._client.update(directory)
        self.silent = {node.name for node in directory.nodes if node.silent}
        accepting = {node.name for node in directory.nodes if node.accepting}
        for name in accepting - self._accepting:
            self._failed_at.pop(name, None)
        self._accepting = accepting

    def is_down(self, node: str) -> bool:
        failed_at = self._failed_at.get(node)
        if failed_at is None:
            return False
        return node not in self._accepting or time.monotonic() < failed_at + SHUN_S

    async def deliver(self, read: Read, data: Content) -> ReadFailure | None:
        try:
            patience_s = 0 if read.node in self._failed_at else PATIENCE_S
            await self._client.deliver(read, data, patience_s)
        except Corrupt as error:
            return ReadFailure(read.copy, "media", str(error))
        except CarouselError as error:
            if isinstance(error, Unavailable):
                self._failed_at[read.node] = time.monotonic()
            return ReadFailure(read.copy, "node", str(error))
        self._failed_at.pop(read.node, None)
        return None
