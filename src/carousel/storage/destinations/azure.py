"""Azure's object store, through obstore."""

import contextlib
import os
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

from obstore.exceptions import (
    AlreadyExistsError,
    BaseError,
    PermissionDeniedError,
    PreconditionError,
)
from obstore.store import from_url

from carousel.errors import Unavailable
from carousel.storage.destinations.bucket import PART_BYTES
from carousel.storage.destinations.place import PathClosed, Write


class Azure:
    """Credentials come from the storage node's environment."""

    def __init__(self, url: str) -> None:
        # Given as `client_options`, it would hide the environment's other options, such as a proxy.
        os.environ.setdefault("AZURE_ALLOW_HTTP", "true")
        with _outages():
            self._store = from_url(
                url, retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=10)}
            )

    def get(self, path: str) -> Iterator[bytes] | None:
        size = self.size(path)
        return None if size is None else self._ranges(path, size)

    def put(self, path: str, data: bytes) -> bool:
        with _outages(), contextlib.suppress(AlreadyExistsError, PreconditionError):
            self._store.put(path, data, mode="create")
            return True
        return False

    def guards_uploads(self, path: str) -> bool:
        return True

    def names(self, folder: str, after: str) -> Iterator[str]:
        with _outages():
            for page in self._store.list(folder, offset=f"{folder}/{after}"):
                yield from (found["path"].rpartition("/")[2] for found in page)

    def upload(self, write: Write, part_bytes: int, is_free: Callable[[], bool]) -> bool:
        """The library can give no condition without holding the whole file in memory.

        But any write of a blob drops the blocks that wait for it, and so fails this upload. A look
        after the first block has landed sees the earlier writes. So the blocks go one at a time.
        """
        path = write.draft.path

        def pieces() -> Iterator[bytes]:
            yield from write.pieces(part_bytes)
            with ThreadPoolExecutor(1, "look") as thread:  # a call within its call makes it panic
                if not thread.submit(is_free).result():
                    raise Unavailable(f"{path} was written by another during its upload")
            write.check_wanted()

        with _outages():
            self._store.put(path, pieces(), chunk_size=part_bytes, max_concurrency=1)
        return True

    def abort(self, path: str, upload_id: str) -> None:
        """Azure has no such call. It drops blocks that were never committed after a week."""

    def abort_all(self, path: str) -> None:
        """Writing a blob drops all its other blocks."""

    def delete(self, path: str) -> None:
        with _outages(), contextlib.suppress(FileNotFoundError):
            self._store.delete(path)

    def size(self, path: str) -> int | None:
        with _outages(), contextlib.suppress(FileNotFoundError):
            return self._store.head(path)["size"]
        return None

    def _ranges(self, path: str, size: int) -> Iterator[bytes]:
        """The library's time limit is for a whole request."""
        with _outages():
            for start in range(0, size, PART_BYTES):
                end = min(size, start + PART_BYTES)
                yield bytes(self._store.get_range(path, start=start, end=end))


@contextlib.contextmanager
def _outages() -> Iterator[None]:
    try:
        yield
    except (BaseError, OSError) as error:
        kind = PathClosed if isinstance(error, PermissionDeniedError) else Unavailable
        raise kind(str(error).partition("\n")[0]) from None
