"""What delivery needs of an object store."""

from collections.abc import Iterator
from typing import Protocol

from carousel.errors import Conflict, Unavailable
from carousel.storage.export.place import Write

ANY = "*"  # in place of a tag: whatever is there, or nothing


class Denied(Conflict):
    """The store knows the credentials, and will not let them read this path."""


class BadName(Conflict):
    """The store can have no object at this path, and has nothing against other names."""


class Unsupported(Unavailable):
    """The store does not have this call, or one of its headers."""


class Store(Protocol):
    """One vendor's calls. They block, and raise Unavailable with the store's own cause."""

    def tag(self, path: str) -> str | None:
        """Of the object, if one is to be seen. It changes when the object is written anew."""

    def get(self, path: str) -> Iterator[bytes] | None:
        """None only if the store says that there is no such object."""

    def put(self, path: str, data: bytes, over: str | None) -> str | None:
        """Write if the object has the tag `over`, which None and ANY may be. The answer is the new
        tag, or None if the store refuses for that.
        """

    def upload(self, write: Write, part_bytes: int, over: str | None) -> str | None:
        """Likewise, a piece at a time. Where the store ignores conditions, the object is looked at
        once the upload has begun, so `abort_all` after a write stops any that has not seen it.
        """

    def abort(self, path: str, upload_id: str) -> None: ...

    def abort_all(self, path: str) -> None:
        """Whoever began them."""

    def delete(self, path: str, over: str = ANY) -> bool:
        """If the object has that tag. Not every store heeds the condition. True if the store says
        that it has deleted it.
        """
