"""An object store as a destination.

A store that ignores conditions lets a late or cut-off `PUT` replace or remove the file at its path.
So there every file is an upload in parts, which touches its path only when it is completed. Its
node first looks that the path is free, and whoever counts a file has first aborted all its uploads.
"""

import contextlib
import dataclasses
import hashlib
import os
import threading
from collections.abc import Iterable, Iterator
from functools import partial

from carousel.common.lane import Lane
from carousel.common.streams import Sink
from carousel.errors import Corrupt, Unavailable
from carousel.protocol.delivery import MANIFESTS
from carousel.storage.destinations.place import (
    RESERVE,
    RESERVE_BYTES,
    Draft,
    PathClosed,
    Unguarded,
    Write,
)
from carousel.storage.destinations.store import BadName, Denied, Store

PART_BYTES = 8 << 20  # of a multipart upload, or more if it would take too many
MAX_PARTS = 9_000
COMPARED_BYTES = 1 << 20
_RESERVE = f"{MANIFESTS}/{RESERVE}"
_PROBE = b"a storage node is checking that it can deliver here"


class Bucket:
    """It is good only for a look until it has been probed."""

    def __init__(self, store: Store, node: str, probing: "threading.Lock | None" = None) -> None:
        """Whoever else uses this node's test object holds `probing`, as must `probe`'s caller."""
        self._store, self._probe = store, f".carousel-{node}.probe"
        self._probing = probing or threading.Lock()
        self._hides = True  # without the right to list a bucket, S3 denies a key that it lacks
        self._written = ""  # the path of the latest file
        self._guards_uploads: bool | None = None  # until a file needs that

    def probe(self) -> None:
        """Try each right that delivery needs, so that a missing one is named."""
        with self._test_object():
            self._guards_puts = not self._store.put(self._probe, _PROBE)
        with contextlib.suppress(Denied):
            self._hides = self._store.get(self._probe) is not None

    @contextlib.contextmanager
    def _test_object(self) -> Iterator[None]:
        try:
            is_new = self._store.put(self._probe, _PROBE)
        except Unavailable:
            if not self.give_up_reserve():
                raise
            is_new = self._store.put(self._probe, _PROBE)
        if not is_new:  # it was left by a crash
            self._store.delete(self._probe)
            self._store.put(self._probe, _PROBE)
        try:
            if self.read(self._probe) != _PROBE:
                raise Unavailable("a test object did not read back as it was written")
            yield
        finally:
            self._store.delete(self._probe)

    def keep_reserve(self) -> None:
        """Raise if it is gone and cannot be made, so that nothing else takes its room."""
        with contextlib.suppress(BadName):
            if not self._has(_RESERVE):
                self._store.put(_RESERVE, os.urandom(RESERVE_BYTES))

    def give_up_reserve(self) -> bool:
        """Tell whether there was one. Stores have no common word for being full, so any failure
        of a write that must find room leads here.
        """
        with contextlib.suppress(Unavailable, BadName):
            if self._has(_RESERVE):
                self._store.delete(_RESERVE)
                return True
        return False

    def check(self, mark: str) -> None:
        """A bucket that is away takes no write."""

    def prove(self, mark: str) -> None:
        if not (self._written and self._has(self._written)):
            with self._probing, self._test_object():
                pass

    def add(self, write: Write) -> bool:
        path, in_parts = write.draft.path, write.size > PART_BYTES or not self._guards_puts
        if write.contested:
            self._require_guard(in_parts)
        added = self._is_free(write) and self._put(write, in_parts)
        if in_parts:  # where conditions hold, this only tidies, and not every key may list uploads
            with contextlib.suppress(Unavailable if self._guards_puts else PathClosed):
                self._store.abort_all(path)
        # What was sent has been hashed, so a comparison does as well as a second hash.
        if added and _same_bytes(write.pieces(COMPARED_BYTES), self._get(path)) != write.size:
            raise Unavailable(f"{path} did not read back as it was written")
        if self._needs_a_sign(write):
            self._store.delete(_sign(write))
        self._written = path if added else self._written
        return added

    def _is_free(self, write: Write) -> bool:
        """A store that writes in place may die meanwhile, and leave the start of a file. At a path
        that only this output can have, that is completed. At any other, it takes the write's sign.
        """
        if not self._has(path := write.draft.path):
            return True
        if self._guards_puts or (write.plain and not self._has(_sign(write))):
            return False
        same_bytes = _same_bytes(write.pieces(COMPARED_BYTES), self._get(path))
        return same_bytes is not None and same_bytes < write.size

    def _needs_a_sign(self, write: Write) -> bool:
        return write.plain and not self._guards_puts

    def _take_if_free(self, write: Write) -> bool:
        if self._needs_a_sign(write) and not self._has(write.draft.path):
            self._store.put(_sign(write), b"")
        return self._is_free(write)

    def _require_guard(self, in_parts: bool) -> None:
        """Where two outputs may be given one path, the store itself must keep the first."""
        if in_parts and self._guards_uploads is None:
            with self._probing, self._test_object():
                self._guards_uploads = self._store.guards_uploads(self._probe)
        if not (self._guards_uploads if in_parts else self._guards_puts):
            raise Unguarded(
                "the store ignores If-None-Match, so two outputs with one path could overwrite "
                "each other: put {output_id} and {file} in the destination's path"
            )

    def _put(self, write: Write, in_parts: bool) -> bool:
        checked = dataclasses.replace(write, pieces=partial(_checked, write))
        if in_parts:
            part_bytes = max(PART_BYTES, -(-write.size // MAX_PARTS))
            return self._store.upload(checked, part_bytes, partial(self._take_if_free, write))
        return self._store.put(write.draft.path, b"".join(checked.pieces(PART_BYTES)))

    def shows(self, path: str, size: int) -> bool:
        return self._store.size(path) == size

    def _has(self, path: str) -> bool:
        return self._store.size(path) is not None

    def read_into(self, path: str, sink: Sink) -> None:
        for piece in self._get(path) or ():
            sink(piece)

    def sha256(self, path: str) -> bytes | None:
        try:
            pieces = self._get(path)
        except BadName:
            return None
        return None if pieces is None else _sha256(pieces)

    def names(self, folder: str, after: str) -> Iterator[str]:
        """Not every store lists in order, or starts where it is asked to."""
        return iter(sorted(name for name in self._store.names(folder, after) if name > after))

    def remove(self, path: str, output_id: str) -> None:
        with contextlib.suppress(BadName):
            self._store.delete(path)

    def discard(self, draft: Draft) -> None:
        if draft.upload_id:
            self._store.abort(draft.path, draft.upload_id)

    def _get(self, path: str) -> Iterator[bytes] | None:
        try:
            return self._store.get(path)
        except Denied:
            if self._hides:
                return None
            raise

    def read(self, path: str) -> bytes | None:
        pieces = self._get(path)
        return None if pieces is None else b"".join(pieces)


def _sign(write: Write) -> str:
    """Name the object which says that these bytes were begun at their path when it was free."""
    digest = hashlib.sha256(write.sha256 + write.draft.path.encode())
    return f"{MANIFESTS}/.begun-{digest.hexdigest()[:32]}"


def _checked(write: Write, piece_bytes: int) -> Iterator[bytes]:
    """It raises before an upload can be completed."""
    digest = hashlib.sha256()
    with Lane[bytes](digest.update, 2) as hashing:
        for piece in write.pieces(piece_bytes):
            hashing.add(piece)
            yield piece
    if digest.digest() != write.sha256:
        raise Corrupt(f"{write.draft.path} is not the file that was committed")


def _same_bytes(ours: Iterator[bytes], theirs: Iterator[bytes] | None) -> int | None:
    """Give the size of theirs, if ours begins with it. The two may be cut at different places."""
    piece, at, size_bytes = b"", 0, 0
    for other in theirs or ():
        view, size_bytes = memoryview(other), size_bytes + len(other)
        while view:
            if at == len(piece):
                piece, at = next(ours, b""), 0
            part, view = view[: len(piece) - at], view[len(piece) - at :]
            if not (piece and piece.startswith(part, at)):
                return None
            at += len(part)
    return None if theirs is None else size_bytes


def _sha256(pieces: Iterable[bytes]) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.digest()
