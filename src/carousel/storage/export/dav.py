"""A folder of a WebDAV server as a destination.

A file goes to a draft with a name of its own, is checked there, and is then moved to its path.
So no upload, cut off or late, ever touches a file that stands. See journal/grid-delivery.md.
"""

import contextlib
import hashlib
import secrets
from collections.abc import Callable, Iterator
from pathlib import PurePosixPath
from urllib.parse import unquote
from xml.etree import ElementTree

from msgspec.structs import replace

from carousel import streams
from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.storage import pull
from carousel.storage.export.archive import Archive, NotOnTapeYet, Whereabouts
from carousel.storage.export.dav_client import Answer, Body, DavClient
from carousel.storage.export.place import Draft, Write

PIECE_BYTES = 1 << 20
_PROBE = b"a storage node is checking that it can deliver here"


class Dav:
    """Opening it tries each right that delivery needs, and learns how the server moves a file."""

    def __init__(self, client: DavClient, folder: str, node: str) -> None:
        """The `folder` is under the client's endpoint, and is empty or ends with a slash."""
        self._client, self._folder, self._node = client, folder, node
        self._archive = Archive(client)
        self._literal = False  # XRootD 5 does not decode the new name in a MOVE
        self._guards = False  # whether it honours `Overwrite: F`
        self._make_folder(folder.rstrip("/"))
        with self._test_file() as first, self._test_file() as second:
            try:
                self._move(first, f"{first}@").require()
                self._literal = self._is_folder(f"{first}%40") is not None
                self._move(f"{first}%40" if self._literal else f"{first}@", first).require()
            except Unavailable:
                self._delete(f"{first}@", f"{first}%40")
                raise
            self._guards = self._move(first, second).status == 412

    @contextlib.contextmanager
    def _test_file(self) -> Iterator[str]:
        path = f"{self._folder}.carousel-{self._node}-{secrets.token_hex(8)}.probe"
        self._ask("PUT", path, body=Body.of(_PROBE)).require()
        try:
            if self._ask("GET", path).require().body != _PROBE:
                raise Unavailable("a test file did not read back as it was written")
            yield path
        finally:
            self._delete(path)

    def check(self, mark: str) -> None:
        """A server that is away takes no write."""

    def prove(self, mark: str) -> None:
        with self._test_file():
            pass

    def add(self, write: Write) -> bool:
        if write.contested and not self._guards:
            raise Unavailable(
                "the server ignores Overwrite: F, so two outputs with one path could overwrite "
                "each other: put {output_id} and {file} in the destination's path"
            )
        path = self._whole(write.draft.path)
        self._make_folder(_parent(path))
        if self._is_taken(path):
            return False
        write.note(draft := replace(write.draft, upload_id=secrets.token_hex(8)))
        try:
            self._upload(write, part := self._part(draft))
            write.check_wanted()
            added = not self._is_taken(path) and self._move(part, path).require(412).status < 300
        except Exception:
            with contextlib.suppress(Exception):  # the note has it cleared away later
                self.discard(draft)
            raise
        if not added:
            self.discard(draft)
        elif self._ask("HEAD", path).require().size != write.size:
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

        self._ask("PUT", part, body=Body(write.size, pieces)).require()
        if not (sums and self._has(part, write.size, write.sha256, sums[-1])):
            raise Unavailable(f"{write.draft.path} did not read back as it was written")

    def _has(self, path: str, size: int, sha256: bytes, adler32: int) -> bool:
        """Go by the site's own checksum. If it gives none, read the file back."""
        answer = self._ask("HEAD", path, pull.WANT_DIGEST).require(pull.NO_DIGESTS)
        if answer.adler32 != NO_CHECKSUM:
            return (answer.size, answer.adler32) == (size, adler32)
        self._ask("GET", path, sink=(digest := hashlib.sha256()).update).require()
        return digest.digest() == sha256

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
        return self._archive.locate(list(map(self._whole, paths)))

    def _confirm(self, write: Write) -> int:
        """Compare what the site tells of an archived file. XRootD hides one that is offline."""
        adler32, path = write.adler32(), self._whole(write.draft.path)
        answer = self._ask("HEAD", path, pull.WANT_DIGEST)
        if answer.status == pull.NO_DIGESTS:
            answer = self._ask("HEAD", path)
        same = answer.size == write.size and answer.adler32 in (adler32, NO_CHECKSUM)
        if answer.require(404).status != 404 and not same:
            raise Conflict(f"{write.draft.path} is on tape, with other content")
        return adler32

    def sha256(self, path: str) -> bytes | None:
        if not self._is_file(path):
            return None
        self._ask("GET", self._whole(path), sink=(digest := hashlib.sha256()).update).require()
        return digest.digest()

    def read(self, path: str) -> bytes | None:
        answer = self._ask("GET", self._whole(path)).require(404)
        return None if answer.status == 404 else bytes(answer.body)

    def names(self, folder: str, after: str) -> Iterator[str]:
        return iter(sorted(name for name in self._list(self._whole(folder)) if name > after))

    def remove(self, path: str, output_id: str) -> None:
        """A DELETE of a folder may take all that is in it, so each is looked at first."""
        if self._is_file(path):
            self._delete(self._whole(path))
        with contextlib.suppress(Unavailable):
            for folder in (self._folder + str(it) for it in PurePosixPath(path).parents):
                if output_id in folder and self._is_folder(folder) and not self._list(folder):
                    self._delete(folder)

    def discard(self, draft: Draft) -> None:
        self._delete(self._part(draft))

    def _part(self, draft: Draft) -> str:
        folder, slash, _ = self._whole(draft.path).rpartition("/")
        return f"{folder}{slash}.carousel-{draft.attempt}-{draft.node}-{draft.upload_id}.part"

    def _whole(self, path: str) -> str:
        """Give its path under the endpoint, or raise Conflict if it could be taken for another."""
        if "?" in path:
            raise Conflict(f"{path} has a ?, at which a grid server may cut it short")
        if self._literal and not "!" <= path[-1] <= "~":
            raise Conflict(f"this server would drop the last character of {path!r}")
        return self._folder + path

    def _make_folder(self, path: str) -> None:
        if (found := self._is_folder(path)) is None:
            if not path:
                raise Unavailable(f"{self._client.root} does not exist")
            self._make_folder(_parent(path))
            self._ask("MKCOL", path).require(405)  # another node may have made it
        elif not found:
            raise Conflict(f"{self._client.url_of(path)} is a file")

    def _is_taken(self, path: str) -> bool:
        if found := self._is_folder(path):
            raise Conflict(f"{self._client.url_of(path)} is a folder")
        return found is not None

    def _is_file(self, path: str) -> bool:
        with contextlib.suppress(Conflict):
            return self._is_folder(self._whole(path)) is False
        return False

    def _is_folder(self, path: str) -> bool | None:
        """The answer is None if nothing is there. XRootD fails for a path under a file."""
        answer = self._ask("PROPFIND", path, {"Depth": "0"})
        under_a_file = answer.status == 500 and path and not self._is_folder(_parent(path))
        if under_a_file or answer.require(404).status == 404:
            return None
        return _responses(answer)[0].find(".//{DAV:}collection") is not None

    def _list(self, folder: str) -> list[str]:
        answer = self._ask("PROPFIND", folder, {"Depth": "1"}).require(404)
        if answer.status == 404:
            return []
        found = (unquote(it.findtext("{DAV:}href", "")).rstrip("/") for it in _responses(answer))
        return [path.rpartition("/")[2] for path in sorted(found, key=len)[1:]]

    def _move(self, old: str, new: str) -> Answer:
        root = str(self._client.url_of(""))
        target = root + new if self._literal else str(self._client.url_of(new))
        return self._ask("MOVE", old, {"Destination": target, "Overwrite": "F"})

    def _delete(self, *paths: str) -> None:
        for path in paths:
            self._ask("DELETE", path).require(404)

    def _ask(
        self,
        method: str,
        path: str,
        headers: dict[str, str] | None = None,
        body: Body | None = None,
        sink: Callable[[bytes], object] | None = None,
    ) -> Answer:
        return self._client.request(method, self._client.url_of(path), headers, body, sink)


def _require_tape(found: list[Whereabouts], sizes: list[int]) -> None:
    if not all(list(map(Whereabouts.is_safe, found, sizes))):
        raise NotOnTapeYet("the site has yet to archive it")


def _parent(path: str) -> str:
    return path.rpartition("/")[0]


def _responses(answer: Answer) -> list[ElementTree.Element]:
    with contextlib.suppress(ElementTree.ParseError):
        if found := ElementTree.fromstring(bytes(answer.body)).findall("{DAV:}response"):
            return found
    raise Unavailable(f"the answer to {answer.request} is not WebDAV's")
