"""An object store as a destination."""

import dataclasses
import hashlib
from collections.abc import Iterable, Iterator
from functools import partial
from typing import Protocol

from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.lane import Lane
from carousel.storage.export.place import Draft, Write

PART_BYTES = 8 << 20  # of a multipart upload, or more if it would take too many
MAX_PARTS = 9_000
COMPARED_BYTES = 1 << 20
_PROBE = b"a storage node is checking that it can deliver here"


class Store(Protocol):
    """One vendor's calls. They block, and raise Unavailable with the store's own cause."""

    def exists(self, path: str) -> bool: ...

    def get(self, path: str) -> Iterator[bytes] | None: ...

    def put(self, path: str, data: bytes, replace: bool) -> bool:
        """False if the object was there, and was not to be replaced."""

    def upload(self, write: Write, part_bytes: int) -> None:
        """In parts. It replaces whatever it finds."""

    def abort(self, path: str, upload_id: str) -> None: ...

    def abort_all(self, path: str) -> None:
        """Whoever began them, as far as the credentials allow."""

    def delete(self, path: str) -> None: ...


class Bucket:
    """Opening it tries each right that delivery needs, so that a missing one is named."""

    def __init__(self, store: Store, node: str) -> None:
        self._store, probe = store, f".carousel-{node}.probe"
        store.put(probe, _PROBE, replace=True)
        try:
            if self._read(probe) != _PROBE:
                raise Unavailable("a test object did not read back as it was written")
            self._keeps_first = not store.put(probe, _PROBE, replace=False)
        finally:
            store.delete(probe)

    def add(self, write: Write, replace: bool) -> bool:
        """Where two outputs may meet, the name is reserved first: an upload in parts cannot be
        told to yield. After an outage the reservation stays, since that upload may yet land.
        """
        write.note(write.draft)
        if write.contested:
            self._reserve(write)
        added = (replace or not self._store.exists(write.draft.path)) and self._put(write, replace)
        if write.size > PART_BYTES:
            self._store.abort_all(write.draft.path)
        if write.contested:
            self._store.delete(_reservation(write.draft))
        return added

    def _reserve(self, write: Write) -> None:
        draft, name = write.draft, _reservation(write.draft)
        if not self._keeps_first:
            raise Unavailable(
                "the store ignores If-None-Match, so two outputs with one path could overwrite "
                "each other: put {attempt} and {file} in the destination's path"
            )
        if self._store.put(name, _mark(draft), replace=False):
            return
        holder = self._read(name)
        if holder is None:
            raise Unavailable(f"another node was writing to {draft.path}")
        if holder.partition(b" ")[0] not in [b"%d" % n for n in (draft.attempt, *write.superseded)]:
            raise Conflict(f"another output is being written to {draft.path}, says {name}")
        self._store.put(name, _mark(draft), replace=True)

    def _put(self, write: Write, replace: bool) -> bool:
        path, checked = (
            write.draft.path,
            dataclasses.replace(write, pieces=partial(_checked, write)),
        )
        if write.size > PART_BYTES:
            self._store.upload(checked, max(PART_BYTES, -(-write.size // MAX_PARTS)))
        elif not self._store.put(path, b"".join(checked.pieces(PART_BYTES)), replace):
            return False
        # What was sent has been hashed, so a comparison does as well as a second hash.
        same = _same(write.pieces(COMPARED_BYTES), self._store.get(path))
        if not same and self.sha256(path) != write.sha256:
            self._store.delete(path)
            raise Unavailable(f"{path} did not read back as it was written")
        return True

    def sha256(self, path: str) -> bytes | None:
        pieces = self._store.get(path)
        return None if pieces is None else _sha256(pieces)

    def remove(self, path: str) -> None:
        self._store.delete(path)

    def discard(self, draft: Draft) -> None:
        if draft.upload_id:
            self._store.abort(draft.path, draft.upload_id)
        if self._read(_reservation(draft)) == _mark(draft):
            self._store.delete(_reservation(draft))

    def _read(self, path: str) -> bytes | None:
        pieces = self._store.get(path)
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


def _reservation(draft: Draft) -> str:
    return f".carousel-{hashlib.sha256(draft.path.encode()).hexdigest()}.reserved"


def _mark(draft: Draft) -> bytes:
    return f"{draft.attempt} {draft.node}".encode()


def _sha256(pieces: Iterable[bytes]) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.digest()
