"""An object store as a destination."""

import contextlib
import dataclasses
import hashlib
import threading
from collections.abc import Callable, Iterable, Iterator
from functools import partial

from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.lane import Lane
from carousel.protocol.storage import Version
from carousel.storage.export.leases import Leases, SigningStore
from carousel.storage.export.place import Draft, Found, Write
from carousel.storage.export.store import ANY, BadName, Denied, Store, Unsupported

PART_BYTES = 8 << 20  # of a multipart upload, or more if it would take too many
MAX_PARTS = 9_000
COMPARED_BYTES = 1 << 20
RESERVE_TRIES = 3
_PROBE = b"a storage node is checking that it can deliver here"


class Bucket:
    """Opening it tries each right that delivery needs, so that a missing one is named."""

    def __init__(self, store: Store, node: str, probing: "threading.Lock | None" = None) -> None:
        """Whoever else uses this node's test object holds `probing`, as does the caller now."""
        self._store, self._probe = store, f".carousel-{node}.probe"
        self._probing = probing or threading.Lock()
        self._hides = True  # without the right to list a bucket, S3 denies a key that it lacks
        self._written: tuple[str, str] | None = None  # the path and tag of the latest file
        self._leases = Leases(store, self._read) if isinstance(store, SigningStore) else None
        with self._test_object():
            self._keeps_first = store.put(self._probe, _PROBE, None) is None
        with contextlib.suppress(Denied):
            self._hides = store.get(self._probe) is not None

    @contextlib.contextmanager
    def _test_object(self) -> Iterator[None]:
        self._store.put(self._probe, _PROBE, ANY)
        try:
            if self._read(self._probe) != _PROBE:
                raise Unavailable("a test object did not read back as it was written")
            yield
        finally:
            self._store.delete(self._probe)

    def check(self, mark: str) -> None:
        """A bucket that is away takes no write."""

    def prove(self, mark: str) -> None:
        path, tag = self._written or ("", "")
        if not tag or self._store.tag(path) != tag:
            with self._probing, self._test_object():
                pass

    def add(self, write: Write, replace: Found | None) -> bool:
        """Where two outputs may meet, the name is reserved first: not every store can tell an
        upload in parts to yield. After an outage the reservation stays, since that may yet land.
        """
        if self._leases and (write.contested or write.inherited):
            self._leases.check_free(write.draft.path)
        write.note(write.draft)
        if write.contested and not self._reserve(write):
            return False
        over = replace.tag if replace else None
        tag = self._put(write, over) if self._store.tag(write.draft.path) == over else None
        self._stop_others(write)
        if tag is not None:
            self._read_back(write, tag)
            self._written = write.draft.path, tag
        if write.contested:
            self._store.delete(_reservation(write.draft))
        return tag is not None

    def _reserve(self, write: Write) -> bool:
        """False if another output has the name, and the object is there."""
        draft, name = write.draft, _reservation(write.draft)
        content = write.sha256.hex().encode()
        mark = b"%s %s" % (_mark(draft), content)
        if not self._keeps_first:
            raise Unavailable(
                "the store ignores If-None-Match, so two outputs with one path could overwrite "
                "each other: put {attempt} and {file} in the destination's path"
            )
        for _ in range(RESERVE_TRIES):
            if self._store.put(name, mark, None) is not None:
                return True
            if holder := self._read(name):
                break
        else:
            raise Unavailable(f"other nodes were writing to {draft.path}")
        ours = [b"%d" % attempt for attempt in (draft.attempt, *write.superseded)]
        if holder.partition(b" ")[0] in ours or holder.endswith(content):
            return self._store.put(name, mark, ANY) is not None
        if self._store.tag(draft.path) is None:
            raise Conflict(f"another output is being written to {draft.path}, says {name}")
        return False

    def _put(self, write: Write, over: str | None) -> str | None:
        """With no conditions even a small file is an upload, which a later output can abort. So
        is one that replaces, where a later file with the old bytes would meet its condition.
        """
        path, checked = (
            write.draft.path,
            dataclasses.replace(write, pieces=partial(_checked, write)),
        )
        if write.size > PART_BYTES or not self._keeps_first or (over and self._leases):
            return self._store.upload(checked, max(PART_BYTES, -(-write.size // MAX_PARTS)), over)
        return self._store.put(path, b"".join(checked.pieces(PART_BYTES)), over)

    def _stop_others(self, write: Write) -> None:
        """Before the reading back, so that a late upload is either seen by that or never lands.

        The right to list uploads is needed only where nothing else keeps a superseded file out.
        On S3 that is also so after a roll-back, which meets a late replacement's condition again.
        """
        if write.size > PART_BYTES or write.inherited:
            try:
                self._store.abort_all(write.draft.path)
            except Unavailable as error:
                if write.inherited and not self._keeps_first:
                    raise
                if write.rolls_back and self._leases and not isinstance(error, Unsupported):
                    need = "to bring back a file's earlier bytes takes ListBucketMultipartUploads"
                    raise type(error)(f"{need}, and {error}") from None

    def _read_back(self, write: Write, tag: str) -> None:
        path = write.draft.path
        # What was sent has been hashed, so a comparison does as well as a second hash.
        if _same(write.pieces(COMPARED_BYTES), self._get(path)):
            return
        if (found := self.find(path)) and found.sha256 == write.sha256:
            return
        if found and found.tag == tag:  # it is what this node wrote, and no later output's file
            self.remove(write.draft, found, write.check_wanted)
        raise Unavailable(f"{path} did not read back as it was written")

    def find(self, path: str) -> Found | None:
        try:
            tag, pieces = self._store.tag(path), self._get(path)
        except BadName:
            return None
        if pieces is None:  # no tag does not prove that
            return None
        sha256 = _sha256(pieces)
        if tag is None or self._store.tag(path) != tag:
            raise Unavailable(f"{path} changed while it was being read")
        return Found(sha256, tag)

    def clear_for(self, path: str) -> None:
        """A bucket has no folders."""

    def forestall(self, path: str, old: Version, size: int, contested: bool) -> None:
        """An upload at a contested path may be another output's. Not every key may list uploads."""
        if not contested and (size > PART_BYTES or not self._keeps_first):
            with contextlib.suppress(Unavailable, BadName):
                self._store.abort_all(path)

    def remove(self, draft: Draft, found: Found, check_wanted: Callable[[], None]) -> bool:
        check_wanted()
        if self._leases:
            return self._leases.remove(draft, found.tag, check_wanted)
        try:
            return self._store.delete(draft.path, found.tag)
        except Unsupported:
            return self._store.tag(draft.path) == found.tag and self._store.delete(draft.path)

    def discard(self, draft: Draft) -> None:
        if draft.upload_id:
            self._store.abort(draft.path, draft.upload_id)
        if (self._read(_reservation(draft)) or b"").split()[:2] == _mark(draft).split():
            self._store.delete(_reservation(draft))
        if self._leases:
            self._leases.discard(draft)

    def _get(self, path: str) -> Iterator[bytes] | None:
        try:
            return self._store.get(path)
        except Denied:
            if self._hides:
                return None
            raise

    def _read(self, path: str) -> bytes | None:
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


def _reservation(draft: Draft) -> str:
    return f".carousel-{hashlib.sha256(draft.path.encode()).hexdigest()}.reserved"


def _mark(draft: Draft) -> bytes:
    return f"{draft.attempt} {draft.node}".encode()


def _sha256(pieces: Iterable[bytes]) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        digest.update(piece)
    return digest.digest()
