"""What delivery needs of an object store."""

from collections.abc import Callable, Iterator
from typing import Protocol

from carousel.errors import Conflict
from carousel.storage.destinations.place import Write


class Denied(Conflict):
    """The store knows the credentials, and will not let them read this path."""


class BadName(Conflict):
    """The store can have no object at this path, and has nothing against other names."""


class Store(Protocol):
    """One vendor's calls. They block, and raise Unavailable with the store's own cause."""

    def size(self, path: str) -> int | None:
        """None if no object is to be seen there."""

    def get(self, path: str) -> Iterator[bytes] | None:
        """None only if the store says that there is no such object."""

    def put(self, path: str, data: bytes) -> bool:
        """Create an object. The answer is False if the store refuses because it has one."""

    def upload(self, write: Write, part_bytes: int, is_free: Callable[[], bool]) -> bool:
        """Do as `put` does, a piece at a time. `is_free` is the last look at the path."""

    def guards_uploads(self, path: str) -> bool:
        """Tell whether `upload` is sure to leave an object alone, such as the one at `path`."""

    def names(self, folder: str, after: str) -> Iterator[str]:
        """List at least those of the folder's objects whose names come after `after`."""

    def abort(self, path: str, upload_id: str) -> None: ...

    def abort_all(self, path: str) -> None:
        """Abort the uploads to this path, whoever began them."""

    def delete(self, path: str) -> None: ...
