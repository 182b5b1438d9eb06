"""Gathers the pages of storage nodes' hellos. A node is not heard until its last page has come."""

import msgspec

from carousel.core.interface import Peer
from carousel.protocol.base import Message
from carousel.protocol.storage import StagedPage, StorageHello


class Greetings:
    def __init__(self) -> None:
        # By connection: its hello, the rows so far, and the other messages that have come.
        self.unfinished: dict[Peer, tuple[StorageHello, bytearray, list[Message]]] = {}

    def add(self, peer: Peer, message: Message) -> list[Message]:
        """Return the messages that can now be handled. A hello among them has all its rows."""
        if peer not in self.unfinished:
            if not (isinstance(message, StorageHello) and message.more_pages):
                return [message]
            self.unfinished[peer] = message, bytearray(message.staged), []
            return []
        hello, rows, later = self.unfinished.pop(peer)
        if isinstance(message, StagedPage):
            rows += message.copies
            hello = msgspec.structs.replace(hello, more_pages=hello.more_pages - 1)
        else:
            later.append(message)
        if hello.more_pages:
            self.unfinished[peer] = hello, rows, later
            return []
        return [msgspec.structs.replace(hello, staged=rows), *later]

    def gone(self, peer: Peer) -> None:
        self.unfinished.pop(peer, None)
