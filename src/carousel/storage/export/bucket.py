"""An object store as a destination."""

import contextlib
import dataclasses
import hashlib
import threading
from collections.abc import Iterable, Iterator
from functools import partial

from carousel.errors import Corrupt, Unavailable
from carousel.lane import Lane
from carousel.storage.export.place import Draft, Unguarded, Write
from carousel.storage.export.store import BadName, Denied, Store

PART_BYTES = 8 << 20  # of a multipart upload, or more if it would take too many
MAX_PARTS = 9_000
COMPARED_BYTES = 1 << 20
_PROBE = b"a storage node is checking that it can deliver here"


class Bucket:
    """Opening it tries each right that delivery needs, so that a missing one is named."""

    def __init__(self, store: Store, node: str, probing: "threading.Lock | None" = None) -> None:
        """Whoever else uses this node's test object holds `probing`, as does the caller now."""
        self._store, self._probe = store, f".carousel-{node}.probe"
        self._probing = probing or threading.Lock()
        self._hides = True  # without the right to list a bucket, S3 denies a key that it lacks
        self._written = ""  # the path of the latest file
        self._guards_uploads: bool | None = None  # until a file needs that
        with self._test_object():
            self._guards_puts = not store.put(self._probe, _PROBE)
        with contextlib.suppress(Denied):
            self._hides = store.get(self._probe) is not None

    @contextlib.contextmanager
    def _test_object(self) -> Iterator[None]:
        if not self._store.put(self._probe, _PROBE):  # it was left by a crash
            self._store.delete(self._probe)
            self._store.put(self._probe, _PROBE)
        try:
            if self.read(self._probe) != _PROBE:
                raise Unavailable("a test object did not read back as it was written")
            yield
        finally:
            self._store.delete(self._probe)

    def check(self, mark: str) -> None:
        """A bucket that is away takes no write."""

    def prove(self, mark: str) -> None:
        if not (self._written and self._store.has(self._written)):
            with self._probing, self._test_object():
                pass

    def add(self, write: Write) -> bool:
        path, in_parts = write.draft.path, write.size > PART_BYTES
        if write.contested:
            self._require_guard(in_parts)
        added = not self._store.has(path) and self._put(write, in_parts)
        if in_parts:  # to clear away other nodes' uploads; not every key may list those
            with contextlib.suppress(Unavailable):
                self._store.abort_all(path)
        # What was sent has been hashed, so a comparison does as well as a second hash.
        if added and not _same(write.pieces(COMPARED_BYTES), self._get(path)):
            raise Unavailable(f"{path} did not read back as it was written")
        self._written = path if added else self._written
        return added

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
            return self._store.upload(checked, max(PART_BYTES, -(-write.size // MAX_PARTS)))
        return self._store.put(write.draft.path, b"".join(checked.pieces(PART_BYTES)))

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


def _checked(write: Write, piece_bytes: int) -> Iterator[bytes]:
    """It raises before an upload can be completed."""
    digest = hashlib.sha256()
    with Lane[bytes](digest.update, 2) as hashing:
        for piece in write.pieces(piece_bytes):
            hashing.add(piece)
            yield piece
    if digest.digest() != write.sha256:
        raise Corrupt(f"{write.draft.path} is not the file that was committed")


def _same(ours: Iterator[bytes], theirs: Iterator[bytes] | None) -> bool:
    """The two may be cut at different places."""
    piece, at = b"", 0
    for other in theirs or ():
        view = memoryview(other)
        while view:
            if at == len(piece):
                piece, at = next(ours, b""), 0
            part, view = view[: len(piece) - at], view[len(piece) - at :]
            if not (piece and piece.startswith(part, at)):
                return False
            at += len(part)
    return theirs is not None and at == len(piece) and not any(ours)


def _sha256(pieces: Iterable[bytes]) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.digest()
