"""A folder of a grid server as a destination.

A file goes to a draft with a name of its own, is checked there, and is then moved to its path.
So no upload, cut off or late, ever touches a file that stands.

XRootD's move replaces a file, but not a folder that has one. So there a draft lies in a folder,
which is first moved to its path's lock. See journal/grid-delivery.md. A redirector can have no
lock, so there a node removes the other holders' checked drafts before it moves its own.
"""

import contextlib
import hashlib
import secrets
import time
from collections.abc import Iterator
from functools import cached_property
from pathlib import PurePosixPath

from msgspec.structs import replace

from carousel.common import streams
from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.storage.destinations.grid_server import Body, Facts, GridServer, Whereabouts, parent
from carousel.storage.destinations.identity import SECTION
from carousel.storage.destinations.place import Draft, Write

PIECE_BYTES = 1 << 20
LOCK_PAUSES_S = (0.05, 0.2, 1, 4)  # then another's lock is broken, which costs that one an upload
_OWN_PATHS = "put {output_id} in the destination's path"
_PROBE = b"a storage node is checking that it can deliver here"


class GridFolder:
    """It is good only for a look until it has been probed."""

    def __init__(self, server: GridServer, folder: str, node: str, one_namespace: bool) -> None:
        """The `folder` is under the server's endpoint, and is empty or ends with a slash."""
        self._server, self._folder, self._node = server, folder, node
        self._one_namespace = one_namespace

    def probe(self) -> None:
        """Try each right that delivery needs, and learn how the server moves a file."""
        server = self._server
        self._make_folder(self._folder.rstrip("/"))
        with self._test_file() as first, self._test_file() as second:
            server.learn(first)
            self._split = not self._one_namespace and server.is_redirector(first)
            self._spares_files = not (self._split or server.move(first, second))

    @cached_property
    def _spares_folders(self) -> bool:
        """Tell whether a move onto a folder with a file in it leaves both as they are."""
        with contextlib.ExitStack() as tidying:
            for folder in (first := self._test_name(), second := self._test_name()):
                self._server.make_folder(folder)
                tidying.callback(self._clear, folder, "test")
                self._server.put(f"{folder}/test", Body.of(_PROBE))
            return not self._move_folder(first, second)

    def require_one_namespace(self, needer: str, cure: str) -> None:
        if self._split:
            raise Unavailable(
                f"{needer} cannot be at a redirector whose data servers may each show other files: "
                f"{cure}, or if they share one name space, set one_namespace = true in {SECTION}"
            )

    def _test_name(self) -> str:
        return f"{self._folder}.carousel-{self._node}-{secrets.token_hex(8)}.probe"

    @contextlib.contextmanager
    def _test_file(self) -> Iterator[str]:
        self._server.put(path := self._test_name(), Body.of(_PROBE))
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

    def add(self, write: Write, over_empty: bool = False) -> bool:
        """With `over_empty`, the file takes the place of an empty one."""
        if write.plain and not self._spares_files:
            self.require_one_namespace("a plain path", _OWN_PATHS)
            if not self._spares_folders:
                raise Unavailable(f"the server lets a move replace another's file: {_OWN_PATHS}")
        locking = not (self._spares_files or self._split) and self._spares_folders
        path = self._whole(write.draft.path)
        self._make_folder(parent(path))
        if self._is_taken(path, over_empty):
            return False
        write.note(draft := replace(write.draft, upload_id=secrets.token_hex(8)))
        try:
            part = self._part(draft)
            if locking:
                self._server.make_folder(part)
                self._upload(write, f"{part}/{draft.upload_id}")
                self._take_lock(part, lock := self._lock(draft))
                part = f"{lock}/{draft.upload_id}"
            else:
                self._upload(write, part)
                if self._split:
                    part = self._oust_rivals(draft, write.holders)
            write.check_wanted()
            free = not self._is_taken(path, over_empty)
            added = free and self._server.move(part, path, over_empty)
        except Exception:
            with contextlib.suppress(Exception):  # the note has it cleared away later
                self.discard(draft)
            raise
        if locking or not added:
            self.discard(draft)
        if added and not ((facts := self._server.facts(path, False)) and facts.size == write.size):
            raise Unavailable(f"{path} does not have the size with which it was written")
        return added

    def _oust_rivals(self, draft: Draft, holders: list[str]) -> str:
        """Give a checked draft the name that other holders know, and then remove theirs. So of two
        moves to one path, the later has lost its draft or has seen the file. Return that name.
        """
        if not self._server.move(self._part(draft), own := self._checked(draft, draft.node), True):
            raise Unavailable(f"an earlier draft is at {self._server.url_of(own)}")
        for node in holders:
            if node != draft.node:
                self._server.remove(self._checked(draft, node))
        return own

    def _take_lock(self, folder: str, lock: str) -> None:
        """Move a draft's folder to the lock. To break a lock is to remove the draft in it, so its
        holder's move then fails, however late that comes.
        """
        for pause_s in LOCK_PAUSES_S:
            if self._move_folder(folder, lock):
                return
            time.sleep(pause_s)
        self._clear(lock, *self._server.names(lock))
        if not self._server.move(folder, lock):
            raise Unavailable(f"another node holds {self._server.url_of(lock)}")

    def _move_folder(self, old: str, new: str) -> bool:
        """Servers have no common answer for a folder that is in the way."""
        try:
            return self._server.move(old, new)
        except Unavailable:
            if self._server.is_folder(old):
                return False
            raise

    def _clear(self, folder: str, *names: str) -> None:
        """Remove these files, and then their folder, unless another's draft has come into it."""
        for name in names:
            self._server.remove(f"{folder}/{name}")
        with contextlib.suppress(Unavailable):
            self._server.remove_empty(folder)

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

    def locate(self, paths: list[str]) -> list[Whereabouts]:
        return self._server.locate(list(map(self._whole, paths)))

    def recall(self, paths: list[str]) -> bool:
        return self._server.recall(list(map(self._whole, paths)))

    def release(self, paths: list[str]) -> None:
        self._server.release(list(map(self._whole, paths)))

    def facts(self, path: str) -> Facts | None:
        return self._server.facts(self._whole(path), True)

    def has_folder_of(self, path: str) -> bool:
        return bool(self._server.is_folder(parent(self._whole(path))))

    def is_marked_damaged(self, path: str) -> bool:
        return bool(self._server.is_folder(self._beside(path, "damaged")))

    def mark_damaged(self, path: str, damaged: bool) -> None:
        """The mark is an empty folder, which no site takes off its disk."""
        change = self._server.make_folder if damaged else self._server.remove_empty
        change(self._beside(path, "damaged"))

    def shows(self, path: str, size: int) -> bool:
        facts = self.is_file(path) and self._server.facts(self._whole(path), False)
        return bool(facts and facts.size == size)

    def read_into(self, path: str, sink: streams.Sink) -> None:
        self._server.get(self._whole(path), sink)

    def sha256(self, path: str) -> bytes | None:
        return self._sha256(self._whole(path)) if self.is_file(path) else None

    def read(self, path: str) -> bytes | None:
        return self._content(self._whole(path)) if self.is_file(path) else None

    def _sha256(self, path: str) -> bytes:
        self._server.get(path, (digest := hashlib.sha256()).update)
        return digest.digest()

    def _content(self, path: str) -> bytes:
        self._server.get(path, (data := bytearray()).extend)
        return bytes(data)

    def require_manifests(self) -> None:
        """Raise unless the server can keep manifests, all of which a listing must show."""
        self.require_one_namespace("manifests", "make this a route of another destination")

    def names(self, folder: str, after: str) -> Iterator[str]:
        self.require_manifests()
        return iter(sorted(it for it in self._server.names(self._whole(folder)) if it > after))

    def remove(self, path: str, output_id: str) -> None:
        self.remove_file(path)
        self.remove_folders(path, output_id)

    def remove_file(self, path: str) -> None:
        """A file that the server does not show may be offline, and so is removed all the same."""
        folder = self._server.is_folder(self._whole(path))
        if folder is False or (folder is None and self.has_folder_of(path)):
            self._server.remove(self._whole(path))

    def remove_folders(self, path: str, output_id: str) -> None:
        with contextlib.suppress(Unavailable, Conflict):
            for folder in map(str, PurePosixPath(path).parents):
                if output_id in folder:
                    self._server.remove_empty(self._whole(folder))

    def discard(self, draft: Draft) -> None:
        if (folder := self._server.is_folder(part := self._part(draft))) is False:
            self._server.remove(part)
        else:
            self._clear(part if folder else self._lock(draft), draft.upload_id)
        if self._split:
            self._server.remove(self._checked(draft, draft.node))

    def _checked(self, draft: Draft, node: str) -> str:
        """No upload ever goes to this path, so it has only whole files."""
        return self._beside(draft.path, f"{draft.attempt}-{node}.part")

    def _lock(self, draft: Draft) -> str:
        return self._beside(draft.path, "lock")

    def _beside(self, path: str, kind: str) -> str:
        folder, slash, name = self._whole(path).rpartition("/")
        return f"{folder}{slash}.carousel-{hashlib.sha256(name.encode()).hexdigest()[:16]}.{kind}"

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

    def _is_taken(self, path: str, over_empty: bool) -> bool:
        if found := self._server.is_folder(path):
            raise Conflict(f"{self._server.url_of(path)} is a folder")
        if over_empty and (facts := self._server.facts(path, False)):
            return facts.size != 0
        return found is not None

    def is_file(self, path: str) -> bool:
        with contextlib.suppress(Conflict):
            return self._server.is_folder(self._whole(path)) is False
        return False
