"""What delivery needs of a destination."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Protocol

import msgspec

from carousel.errors import Unavailable
from carousel.protocol.storage import Version


class PathClosed(Unavailable):
    """The destination denies this node a call about one path. Others may be open."""


class Draft(msgspec.Struct):
    """A file on its way to a destination: enough to clear away what an interruption left."""

    path: str
    attempt: int
    node: str
    upload_id: str = ""  # of a multipart upload
    doomed: bytes = b""  # the SHA-256 of the file, if it is on its way out instead


@dataclass(frozen=True, slots=True)
class Write:
    draft: Draft
    size: int
    sha256: bytes
    pieces: Callable[[int], Iterator[bytes]]  # of the size asked for; they have not been checked
    note: Callable[[Draft], None]  # keeps the draft where a restarted node will find it
    holders: list[str]  # the nodes that may have left a draft of this file
    superseded: dict[int, list[str]]  # attempts that may no longer write, with their holders
    contested: bool  # another output may be given the same path
    check_wanted: Callable[[], None]  # raises once the order has lapsed
    inherited: bool  # a superseded output has this path
    rolls_back: bool = False  # one had these bytes there, and a later one others


@dataclass(frozen=True, slots=True)
class Found:
    """A file as the destination gives it back."""

    sha256: bytes
    tag: str  # it changes when the file is written anew


class Place(Protocol):
    """Its calls block. They raise Unavailable or an OSError while the destination is down."""

    def check(self, mark: str) -> None:
        """Raise unless this is still the place that has the mark."""

    def prove(self, mark: str) -> None:
        """Raise unless it shows a file that it has. Trouble can look like the lack of a file."""

    def add(self, write: Write, replace: Found | None) -> bool:
        """Write a file whole and durably, and read it back. Any file but `replace` that is there
        stays as it is, and the answer is False. Corrupt pieces never come to be the file.
        """

    def find(self, path: str) -> Found | None: ...

    def forestall(self, path: str, old: Version, size: int, contested: bool) -> None:
        """Stop the writes of a superseded file that have begun, as far as that can be done."""

    def remove(self, draft: Draft, found: Found, check_wanted: Callable[[], None]) -> bool:
        """A file that has taken the place of the one that was found stays. False if the answer
        leaves a doubt whether that one has gone.
        """

    def clear_for(self, path: str) -> None:
        """Files below this path have been removed, and it is to be a file itself."""

    def discard(self, draft: Draft) -> None:
        """Clear away what a write or a removal left that never ended."""
