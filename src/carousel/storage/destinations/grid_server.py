"""What delivery needs of a grid server, whichever protocol it speaks."""

import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import msgspec

from carousel.errors import Conflict

_NO_SUCH_FILE = re.compile("no such file|(not|n't) exist|(file|path).* not found", re.IGNORECASE)


@dataclass(frozen=True, slots=True)
class Body:
    """The bytes of an upload. A redirect or a broken connection may need them again."""

    size: int
    pieces: Callable[[], Iterator[bytes]]

    @classmethod
    def of(cls, data: bytes) -> "Body":
        return cls(len(data), lambda: iter([data]))


class Whereabouts(msgspec.Struct):
    """What `archiveinfo` says of one file."""

    path: str
    locality: str | None = None
    error: str | None = None

    @property
    def on_tape(self) -> bool:
        return self.locality in ("TAPE", "DISK_AND_TAPE")

    @property
    def on_disk(self) -> bool:
        return self.locality in ("DISK", "DISK_AND_TAPE")

    @property
    def is_there(self) -> bool:
        return bool(self.locality) and self.locality != "LOST"

    @property
    def no_such_file(self) -> bool:
        """The API has no code for that, only each site's words."""
        return bool(_NO_SUCH_FILE.search(self.error or ""))

    def is_safe(self, size: int) -> bool:
        """No site writes an empty file to tape."""
        return self.on_tape or bool(self.locality and not size)

    def refuse_trouble(self, size: int) -> None:
        """Raise Conflict if waiting will not do."""
        if not self.is_safe(size) and (self.error or not self.is_there):
            said = self.error or self.locality or "nothing"
            raise Conflict(f"the site has not archived {self.path}, and says of it: {said}")


class Facts(NamedTuple):
    size: int | None
    adler32: int  # or NO_CHECKSUM


class GridServer(Protocol):
    """Its calls block, and raise Unavailable with its cause. Paths are under its endpoint."""

    def close(self) -> None: ...

    def url_of(self, path: str) -> str: ...

    def learn(self, path: str) -> None:
        """Find out, with this test file, how a name must be spelt."""

    def is_redirector(self, path: str) -> bool:
        """Tell, with this test file, whether the server leaves its names to data servers."""

    def check_name(self, path: str) -> None:
        """Raise Conflict if the server would take this path for another."""

    def is_folder(self, path: str) -> bool | None:
        """The answer is None if nothing is there."""

    def facts(self, path: str, checksum: bool) -> Facts | None:
        """The answer is None if the server shows no such file."""

    def names(self, folder: str) -> list[str]:
        """A folder that is not there has none."""

    def get(self, path: str, sink: Callable[[bytes], object]) -> None: ...

    def put(self, path: str, body: Body) -> None: ...

    def make_folder(self, path: str) -> None:
        """Make it, unless another node just has."""

    def move(self, old: str, new: str, overwrite: bool = False) -> bool:
        """The answer is False if the server refuses because something is there. It may overwrite
        that unasked.
        """

    def remove(self, path: str) -> None:
        """Remove a file, if it is there."""

    def remove_empty(self, folder: str) -> None: ...

    def locate(self, paths: list[str]) -> list[Whereabouts]: ...

    def recall(self, paths: list[str]) -> bool:
        """Have these files brought from tape to its disk. The answer is False if it will not."""

    def release(self, paths: list[str]) -> None:
        """Let those of these files that were recalled leave its disk."""


def parent(path: str) -> str:
    return path.rpartition("/")[0]
