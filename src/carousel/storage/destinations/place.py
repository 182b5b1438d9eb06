"""What delivery needs of a destination."""

import hashlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Protocol

import msgspec

from carousel.common import streams
from carousel.errors import Corrupt, Unavailable

RESERVE, RESERVE_BYTES = ".reserve", 1 << 18  # room for tombstones on a full disk


class PathClosed(Unavailable):
    """The destination denies this node a call about one path. Others may be open."""


class Unguarded(Unavailable):
    """The write is contested, and the destination would let another replace its file."""


class Replaced(Unavailable):
    """An operator has put another folder in the place of the one that has the order's mark."""


class Bare(Unavailable):
    """A share is gone, and has no mark to tell it from another that may take its place."""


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
    contested: bool  # another task may be given the same path
    check_wanted: Callable[[], None]  # raises once the order has lapsed
    plain: bool = False  # its path lacks the output's id, so a restore could give it to another
    executable: bool = False

    def adler32(self) -> int:
        """Read the node's copy through, and raise Corrupt unless it is the one committed."""
        digest, checksum = hashlib.sha256(), streams.Adler32()
        for piece in self.pieces(streams.CHUNK_BYTES):
            digest.update(piece)
            checksum.update(piece)
        if digest.digest() != self.sha256:
            raise Corrupt(f"{self.draft.path} is not the file that was committed")
        return checksum.value


class Place(Protocol):
    """A destination. Its calls block, and raise Unavailable or an OSError while it is down."""

    def check(self, mark: str) -> None:
        """Raise unless this is still the place that has the mark."""

    def prove(self, mark: str) -> None:
        """Raise unless it shows a file that it has. Trouble can look like the lack of a file."""

    def add(self, write: Write) -> bool:
        """Create a file whole and durably, and read it back. If one is there, it stays as it is,
        and the answer is False. Corrupt pieces never come to be the file.
        """

    def shows(self, path: str, size: int) -> bool:
        """Tell whether a file of this size is at the path, without reading it."""

    def read_into(self, path: str, sink: streams.Sink) -> None:
        """Pass a file's bytes to the sink. A file that has gone gives none, or raises."""

    def sha256(self, path: str) -> bytes | None:
        """Read a file through. The answer is None if there is none."""

    def read(self, path: str) -> bytes | None:
        """Give a small file's content, or None if there is no such file."""

    def names(self, folder: str, after: str) -> Iterator[str]:
        """List in order the folder's files whose names come after `after`."""

    def remove(self, path: str, output_id: str) -> None:
        """Remove a file, if it is there, and the empty folders that have this id in their paths."""

    def discard(self, draft: Draft) -> None:
        """Clear away what a write left that never ended."""
