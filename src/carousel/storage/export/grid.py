"""A folder of a grid server as a destination.

A file goes to a draft with a name of its own, is checked there, and is then moved to its path.
So no upload, cut off or late, ever touches a file that stands. See journal/grid-delivery.md.
"""

import contextlib
import hashlib
import secrets
from collections.abc import Iterator
from pathlib import PurePosixPath

from msgspec.structs import replace

from carousel import streams
from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.storage.export.archive import NotOnTapeYet
from carousel.storage.export.grid_server import Body, GridServer, Whereabouts, parent
from carousel.storage.export.place import Draft, Write

PIECE_BYTES = 1 << 20
_PROBE = b"a storage node is checking that it can deliver here"


class GridFolder:
    """Opening it tries each right that delivery needs, and learns how the server moves a file."""

    def __init__(self, server: GridServer, folder: str, node: str) -> None:
        """The `folder` is under the server's endpoint, and is empty or ends with a slash."""
        self._server, self._folder, self._node = server, folder, node
        self._make_folder(folder.rstrip("/"))
        with self._test_file() as first, self._test_file() as second:
            server.learn(first)
            self._guards = not server.move(first, second)

    @contextlib.contextmanager
    def _test_file(self) -> Iterator[str]:
        path = f"{self._folder}.carousel-{self._node}-{secrets.token_hex(8)}.probe"
        self._server.put(path, Body.of(_PROBE))
        try:
            if self._content(path) != _PROBE:
                raise Unavailable("a test file did not read back as it was written")
            yield path
        finally:
            self._server.remove(path)

    def check(self, mark: str) -> None:
        """A server that is away takes no write."""

    def prove(self, mark: str) -> None:
        with self._test_file():
            pass

    def add(self, write: Write) -> bool:
        if write.contested and not self._guards:
            raise Unavailable(
                "the server lets a move replace a file, so two outputs with one path could "
                "overwrite each other: put {output_id} and {file} in the destination's path"
            )
        path = self._whole(write.draft.path)
        self._make_folder(parent(path))
        if self._is_taken(path):
            return False
        write.note(draft := replace(write.draft, upload_id=secrets.token_hex(8)))
        try:
            self._upload(write, part := self._part(draft))
            write.check_wanted()
            added = not self._is_taken(path) and self._server.move(part, path)
        except Exception:
            with contextlib.suppress(Exception):  # the note has it cleared away later
                self.discard(draft)
            raise
        if not added:
            self.discard(draft)
        elif not ((facts := self._server.facts(path, False)) and facts.size == write.size):
            raise Unavailable(f"{path} does not have the size with which it was written")
        return added

    def _upload(self, write: Write, part: str) -> None:
        """Write the draft, and raise unless the site has in it the file that was committed."""
        sums: list[int] = []

        def pieces() -> Iterator[bytes]:
            digest, checksum = hashlib.sha256(), streams.Adler32()
            for piece in write.pieces(PIECE_BYTES):
                digest.update(piece)
                checksum.update(piece)
                yield piece
            if digest.digest() != write.sha256:
                raise Corrupt(f"{write.draft.path} is not the file that was committed")
            sums.append(checksum.value)

        self._server.put(part, Body(write.size, pieces))
        if not (sums and self._has(part, write.size, write.sha256, sums[-1])):
            raise Unavailable(f"{write.draft.path} did not read back as it was written")

    def _has(self, path: str, size: int, sha256: bytes, adler32: int) -> bool:
        """Go by the site's own checksum. If it gives none, read the file back."""
        if (facts := self._server.facts(path, True)) and facts.adler32 != NO_CHECKSUM:
            return facts == (size, adler32)
        return self._sha256(path) == sha256

    def add_to_tape(self, writes: list[Write]) -> list[int]:
        """Create the files that the site lacks. Once all are on tape, give their Adler-32s.

        Each path has its output's id, so a file that is there is not read, which could recall it.
        """
        paths = [write.draft.path for write in writes]
        found = self._locate(paths)
        if new := [write for write, it in zip(writes, found, strict=True) if not it.locality]:
            for write in new:
                self.add(write)
            found = self._locate(paths)
        _require_tape(found, [write.size for write in writes])
        return list(map(self._confirm, writes))

    def require_tape(self, paths: list[str], sizes: list[int]) -> None:
        """Raise NotOnTapeYet unless the site has archived all these files."""
        _require_tape(self._locate(paths), sizes)

    def _locate(self, paths: list[str]) -> list[Whereabouts]:
        return self._server.locate(list(map(self._whole, paths)))

    def _confirm(self, write: Write) -> int:
        """Compare what the site tells of an archived file. XRootD hides one that is offline."""
        adler32, path = write.adler32(), self._whole(write.draft.path)
        facts = self._server.facts(path, True)
        if facts not in (None, (write.size, adler32), (write.size, NO_CHECKSUM)):
            raise Conflict(f"{write.draft.path} is on tape, with other content")
        return adler32

    def sha256(self, path: str) -> bytes | None:
        return self._sha256(self._whole(path)) if self._is_file(path) else None

    def read(self, path: str) -> bytes | None:
        return self._content(self._whole(path)) if self._is_file(path) else None

    def _sha256(self, path: str) -> bytes:
        self._server.get(path, (digest := hashlib.sha256()).update)
        return digest.digest()

    def _content(self, path: str) -> bytes:
        self._server.get(path, (data := bytearray()).extend)
        return bytes(data)

    def names(self, folder: str, after: str) -> Iterator[str]:
        return iter(sorted(it for it in self._server.names(self._whole(folder)) if it > after))

    def remove(self, path: str, output_id: str) -> None:
        if self._is_file(path):
            self._server.remove(self._whole(path))
        with contextlib.suppress(Unavailable, Conflict):
            for folder in map(str, PurePosixPath(path).parents):
                if output_id in folder:
                    self._server.remove_empty(self._whole(folder))

    def discard(self, draft: Draft) -> None:
        self._server.remove(self._part(draft))

    def _part(self, draft: Draft) -> str:
        folder, slash, _ = self._whole(draft.path).rpartition("/")
        return f"{folder}{slash}.carousel-{draft.attempt}-{draft.node}-{draft.upload_id}.part"

    def _whole(self, path: str) -> str:
        """Give its path under the endpoint, or raise Conflict if it could be taken for another."""
        if "?" in path:
            raise Conflict(f"{path} has a ?, at which a grid server may cut it short")
        self._server.check_name(path)
        return self._folder + path

    def _make_folder(self, path: str) -> None:
        if (found := self._server.is_folder(path)) is None:
            if not path:
                raise Unavailable(f"{self._server.url_of('')} does not exist")
            self._make_folder(parent(path))
            self._server.make_folder(path)
        elif not found:
            raise Conflict(f"{self._server.url_of(path)} is a file")

    def _is_taken(self, path: str) -> bool:
        if found := self._server.is_folder(path):
            raise Conflict(f"{self._server.url_of(path)} is a folder")
        return found is not None

    def _is_file(self, path: str) -> bool:
        with contextlib.suppress(Conflict):
            return self._server.is_folder(self._whole(path)) is False
        return False


def _require_tape(found: list[Whereabouts], sizes: list[int]) -> None:
    if not all(list(map(Whereabouts.is_safe, found, sizes))):
        raise NotOnTapeYet("the site has yet to archive it")
