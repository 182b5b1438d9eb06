"""What delivery needs of a destination."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Protocol

import msgspec


class Draft(msgspec.Struct):
    """A file on its way to a destination: enough to clear away what an interruption left."""

    path: str
    attempt: int
    node: str
    upload_id: str = ""  # of a multipart upload


@dataclass(frozen=True, slots=True)
class Write:
    draft: Draft
    size: int
    sha256: bytes
    pieces: Callable[[int], Iterator[bytes]]  # of the size asked for; they have not been checked
    note: Callable[[Draft], None]  # keeps the draft where a restarted node will find it
    holders: list[str]  # the nodes that may have left a draft of this file
    superseded: frozenset[int]  # attempts whose reservation of the name no longer counts
    contested: bool  # another output may be given the same path


class Place(Protocol):
    """Its calls block. They raise Unavailable or an OSError while the destination is down."""

    def add(self, write: Write, replace: bool) -> bool:
        """Write a file whole and durably, and read it back. Without `replace`, one that is there
        already stays as it is, and the answer is False. Corrupt pieces never come to be the file.
        """

    def sha256(self, path: str) -> bytes | None:
        """Of the file as the destination gives it back. None if there is none."""

    def remove(self, path: str) -> None: ...

    def discard(self, draft: Draft) -> None:
        """Clear away what a write left that never ended."""
