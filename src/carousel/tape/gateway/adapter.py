"""What the gateway needs of a site's interface. An adapter only translates.

Each call makes one try, and none writes or deletes a file. Queues, windows, retries, pins and
slowing down are the gateway's.
"""

from collections.abc import AsyncIterator, Sequence
from contextlib import AbstractAsyncContextManager
from typing import Literal, NamedTuple, Protocol

from carousel.errors import CarouselError
from carousel.protocol.base import NO_CHECKSUM
from carousel.transfer.client import Source

Download = tuple[AsyncIterator[bytes], int]  # a file's bytes, and the site's adler32 or NO_CHECKSUM


class NotDone(Exception):
    """The site did not carry the call out, and may do so later."""

    def __init__(self, cause: CarouselError, retry_after_s: float = 0) -> None:
        super().__init__(str(cause))
        self.cause, self.retry_after_s = cause, retry_after_s


class ReplyLost(Exception):
    """The site may or may not have carried the call out."""


class Refused(Exception):
    """The site did not carry the call out, and would not if it were asked again."""


class Location(NamedTuple):
    """Where a file is, in the words of WLCG, or else the site's error."""

    locality: str | None = None
    error: str | None = None

    @property
    def on_disk(self) -> bool:
        return self.locality in ("DISK", "DISK_AND_TAPE")

    @property
    def needs_no_stage(self) -> bool:
        """If the site knows of a tape copy, a refused stage is a fault that must be reported."""
        return self.locality == "DISK"


class News(NamedTuple):
    """Where one file of a request stands. `dropped`: it was cancelled, or evicted since.

    A file that can be downloaded is `on_disk`, whatever became of its stage. A failure concerns
    that file alone, since no site's interface knows cartridges.
    """

    state: Literal["waiting", "on_disk", "dropped", "failed", "unlisted"]
    error: str = ""
    pinned: bool = False  # this request may be keeping it on disk; no other file is released
    # The pin bears the request's name, so a second release is harmless. Otherwise it is a count,
    # which an eviction wipes and any release lowers.
    named: bool = False

    @property
    def location(self) -> Location:
        if self.state in ("failed", "unlisted"):
            return Location(error=self.error or None)
        return Location("DISK" if self.state == "on_disk" else "TAPE")


class Entry(NamedTuple):
    """A file in a listing."""

    name: str
    size: int
    modified_s: int  # a Unix time, or 0
    adler32: int = NO_CHECKSUM


class Page(NamedTuple):
    """A part of a folder's listing. Its names are relative to that folder."""

    files: list[Entry]
    folders: list[str]  # that have yet to be listed
    skipped: list[tuple[str, str]]  # what is neither, and why
    failed: list[tuple[str, NotDone | Refused]]  # what may be either, since the site did not say
    rest: str = ""  # if the site can go on after this page in a new listing, its word for that


class Adapter(Protocol):
    """Any call may raise `NotDone`, `ReplyLost` or `Refused`, unless it says otherwise."""

    name: str  # of the site, once it is connected
    endpoint: str
    open_requests: int | None  # the most that the site should have unfinished for us, by default
    stages_empty_files: bool  # otherwise they are downloaded at once

    def path_of(self, name: str) -> str:
        """The site's path for a file of the inventory."""

    def warning(self) -> str | None:
        """What will soon stop the calls, such as credentials that are about to expire."""

    async def connect(self) -> None: ...

    async def aclose(self) -> None: ...

    async def ping(self) -> None:
        """Make a call that needs the site to work, and concerns no file."""

    async def stage(self, paths: Sequence[str]) -> str:
        """Return the new request's id. Raises `TooLarge` if the site wants fewer files at once."""

    async def poll(self, request: str, paths: Sequence[str]) -> dict[str, News]:
        """Return the news of each of these files."""

    async def cancel(self, request: str, paths: Sequence[str]) -> None: ...

    async def release(self, request: str, paths: Sequence[str]) -> None:
        """Return once the request keeps none of these files on disk."""

    async def forget(self, request: str) -> None:
        """Delete a request that holds nothing any more."""

    async def locate(self, paths: Sequence[str]) -> dict[str, Location]:
        """Return the location of each of these files. It recalls none."""

    async def size(self, path: str) -> int | None:
        """The length of a file that need not be staged, if the site tells. It never raises."""

    def listing(self, path: str, rest: str) -> AsyncIterator[Page]:
        """List a folder, or the `rest` that one of its pages gave. It needs no `connect`.

        The path ends in a slash. It raises unless the site shows that the listing has ended.
        """

    async def source(self, path: str) -> Source:
        """Where and how a storage node fetches a staged file. It raises only `SourceBroke`."""

    def download(self, path: str, *, checksum: bool) -> AbstractAsyncContextManager[Download]:
        """Fetch a staged file in this process. Both steps raise only `SourceBroke`."""
