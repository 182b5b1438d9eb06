"""A note on the node's own disk for each file that is on its way to a destination.

A note outlives a crash, an outage and a change of destination, and says what to clear away there.
"""

import contextlib
import hashlib
from pathlib import Path

import msgspec

from carousel.storage.destinations.place import Draft


class Note(msgspec.Struct):
    url: str
    draft: Draft


class Drafts:
    """An output's files go one at a time, so it has one note for each destination."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(exist_ok=True)
        self._folder = folder

    @staticmethod
    def name(url: str, attempt: int) -> str:
        return f"{attempt}-{hashlib.sha256(url.encode()).hexdigest()[:16]}"

    def names(self) -> list[str]:
        return [path.name for path in self._folder.iterdir()]

    def note(self, url: str, draft: Draft) -> None:
        path = self._folder / self.name(url, draft.attempt)
        # A full disk must not stop the deliveries that would empty it.
        with contextlib.suppress(OSError):
            path.write_bytes(msgspec.json.encode(Note(url, draft)))

    def read(self, name: str) -> Note | None:
        """Notes are not fsynced. What one named that is torn, or cannot be read, is cleared when
        its file is delivered.
        """
        try:
            return msgspec.json.decode((self._folder / name).read_bytes(), type=Note)
        except (OSError, msgspec.DecodeError):
            return None

    def forget(self, name: str) -> None:
        with contextlib.suppress(OSError):
            (self._folder / name).unlink()
