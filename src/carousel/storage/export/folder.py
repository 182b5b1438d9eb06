"""A folder as a destination. obstore's local store would never fsync, and outputs may be dropped
right after they are delivered.
"""

import errno
import hashlib
import os
from io import FileIO
from pathlib import Path

from carousel import files, streams
from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.lane import Lane
from carousel.storage.export.place import Draft, Write

STRETCH_BYTES = 4 * streams.CHUNK_BYTES
READ_BYTES = 1 << 20
# About one path, not about the destination as a whole.
_PATH_ERRORS = (errno.EEXIST, errno.ENOTDIR, errno.EISDIR, errno.ENAMETOOLONG, errno.EILSEQ)


class Folder:
    def __init__(self, root: Path, first: bool) -> None:
        if first:
            files.make_folder(root)
        if not root.is_dir():
            raise Unavailable(f"{root} is no longer there, or this node does not share it")
        self._root = root

    def add(self, write: Write, replace: bool) -> bool:
        draft, target = write.draft, self._root / write.draft.path
        try:
            folder = self._root
            for name in Path(draft.path).parts[:-1]:
                folder /= name
                folder.mkdir(exist_ok=True)
                files.sync(folder.parent)
            if target.is_dir():
                raise Conflict(f"{target} is a folder")
            added = (replace or not os.path.lexists(target)) and self._write(write, replace)
            for node in write.holders:
                self.discard(Draft(draft.path, draft.attempt, node))
            if not added and target.exists():  # a link that leads nowhere is in the way too
                files.sync(target)
            files.sync(target.parent)
        except OSError as error:
            if error.errno in _PATH_ERRORS:
                raise Conflict(f"{target}: {error.strerror}") from None
            raise
        return added

    def _write(self, write: Write, replace: bool) -> bool:
        part, target = self._part(write.draft), self._root / write.draft.path
        write.note(write.draft)
        part.unlink(missing_ok=True)
        try:
            # Reading the draft back checks the node's copy too, so each byte is hashed once.
            with FileIO(part, "x+") as file:
                sha256 = _write_and_read_back(file, write)
            if sha256 != write.sha256:
                raise Corrupt(f"{write.draft.path} did not read back as it was committed")
            (os.replace if replace else os.link)(part, target)  # a link never replaces
        except FileExistsError:
            return False
        finally:
            part.unlink(missing_ok=True)
        return True

    def sha256(self, path: str) -> bytes | None:
        try:
            return _read_back(self._root / path)
        except OSError as error:
            if error.errno in (errno.ENOENT, *_PATH_ERRORS):
                return None
            raise

    def remove(self, path: str) -> None:
        target = self._root / path
        target.unlink(missing_ok=True)
        files.sync(target.parent)

    def discard(self, draft: Draft) -> None:
        self._part(draft).unlink(missing_ok=True)

    def _part(self, draft: Draft) -> Path:
        return (self._root / draft.path).with_name(f".carousel-{draft.attempt}-{draft.node}.part")


def _write_and_read_back(file: FileIO, write: Write) -> bytes:
    """Reading back follows the writes a stretch at a time, and hashing follows that."""
    digest, descriptor, written_bytes, read_bytes = hashlib.sha256(), file.fileno(), 0, 0

    def read_back(end: int) -> None:
        nonlocal read_bytes
        os.fsync(descriptor)
        os.posix_fadvise(descriptor, 0, end, os.POSIX_FADV_DONTNEED)
        while piece := os.pread(descriptor, min(READ_BYTES, end - read_bytes), read_bytes):
            hashing.add(piece)
            read_bytes += len(piece)

    with Lane[bytes](digest.update, 8) as hashing, Lane(read_back, 3) as reading:
        sink = streams.FileSink(file, size_bytes=write.size)
        for piece in write.pieces(streams.CHUNK_BYTES):
            sink(piece)
            written_bytes += len(piece)
            if not written_bytes % STRETCH_BYTES:
                reading.add(written_bytes)
        reading.add(written_bytes)
    return digest.digest()


def _read_back(path: Path) -> bytes:
    with FileIO(path) as file:  # so that it comes from the destination, not from our cache
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return streams.sha256_of(path)
