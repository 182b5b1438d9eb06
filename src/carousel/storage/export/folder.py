"""A folder as a destination. obstore's local store would never fsync, and outputs may be dropped
right after they are delivered.
"""

import contextlib
import errno
import hashlib
import os
import secrets
import shlex
from collections.abc import Callable, Sequence
from io import FileIO
from pathlib import Path

from carousel import files, streams
from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.lane import Lane
from carousel.protocol.storage import Version
from carousel.storage.export.place import Draft, Found, Write

MARKS = ".carousel-folder"
STRETCH_BYTES = 4 * streams.CHUNK_BYTES
READ_BYTES = 1 << 20
# About one path, not about the destination as a whole.
_PATH_ERRORS = (
    errno.EEXIST,
    errno.ENOTDIR,
    errno.EISDIR,
    errno.ENAMETOOLONG,
    errno.EILSEQ,
    errno.EFBIG,
)
_UNWRITABLE = (errno.EACCES, errno.EPERM, errno.EROFS)


class Folder:
    """Its mark tells it from a bare mount point, and from a folder that was made in its absence."""

    def __init__(self, root: Path, first: bool, own: Sequence[Path] = ()) -> None:
        """Nothing is written or removed within `own`: the cluster's folders, resolved."""
        self._own = own
        if self._is_own(root):
            raise Unavailable(f"{root} is among the cluster's own files: name another destination")
        if first:
            files.make_folder(root)
        if not root.is_dir():
            raise Unavailable(f"{root} is no longer there, or this node does not share it")
        self._root, self._first, self._marks = root, first, root / MARKS

    def mark(self) -> str:
        """It gets one if it has none. A mark is a folder, so moving all files away leaves it.

        One that takes no mark, but has folders that may take files, goes without.
        """
        with contextlib.suppress(FileNotFoundError, ValueError):
            return min(mark.name for mark in self._marks.iterdir() if mark.is_dir())
        mark = secrets.token_hex(8)
        if not self._first and self._is_empty():
            raise self._strange("is empty, though outputs went there", mark)
        try:
            files.make_folder(self._marks / mark)
        except OSError as error:
            if error.errno not in _UNWRITABLE or self._is_empty():
                raise
            return ""
        return mark

    def check(self, mark: str) -> None:
        if not mark and self._is_empty():
            raise Unavailable(f"{self._root} is empty: is its share mounted?")
        if mark and not (self._marks / mark).is_dir():
            raise self._strange("is not the folder that earlier outputs went to", mark)

    def prove(self, mark: str) -> None:
        self.check(mark)

    def _is_empty(self) -> bool:
        with os.scandir(self._root) as entries:
            return not any(entries)

    def _is_own(self, path: Path) -> bool:
        return any(map(Path(os.path.realpath(path)).is_relative_to, self._own))

    def _target(self, path: str) -> Path:
        if self._is_own(target := self._root / path):
            raise Conflict(f"{target} is among the cluster's own files")
        return target

    def _strange(self, what: str, mark: str) -> Unavailable:
        return Unavailable(
            f"{self._root} {what}: is its share mounted? If the folder was replaced on purpose, "
            f"run `mkdir -p {shlex.quote(str(self._marks / mark))}`"
        )

    def add(self, write: Write, replace: Found | None) -> bool:
        draft, target = write.draft, self._target(write.draft.path)
        try:
            folder = self._root
            for name in Path(draft.path).parts[:-1]:
                folder /= name
                folder.mkdir(exist_ok=True)
                files.sync(folder.parent)
            if target.is_dir():
                raise Conflict(f"{target} is a folder")
            stamp = self._write(write, replace) if replace or not os.path.lexists(target) else ""
            # With its draft gone, a node that was paused can no longer replace the file.
            for attempt, nodes in {draft.attempt: write.holders, **write.superseded}.items():
                for node in nodes:
                    self.discard(Draft(draft.path, attempt, node))
            added = bool(stamp) and stamp == streams.stamp(target)
            if not added and target.exists():  # a link that leads nowhere is in the way too
                files.sync(target)
            files.sync(target.parent)
        except OSError as error:
            if error.errno in _PATH_ERRORS:
                raise Conflict(f"{target}: {error.strerror}") from None
            raise
        return added

    def _write(self, write: Write, replace: Found | None) -> str:
        """The stamp of the file, unless another was in its way."""
        part, target = self._part(write.draft), self._root / write.draft.path
        write.note(write.draft)
        part.unlink(missing_ok=True)
        try:
            # Reading the draft back checks the node's copy too, so each byte is hashed once.
            with FileIO(part, "x+") as file:
                sha256 = _write_and_read_back(file, write)
            if sha256 != write.sha256:
                raise Corrupt(f"{write.draft.path} did not read back as it was committed")
            write.check_wanted()
            stamp = streams.stamp(part)
            if replace and replace.tag != streams.stamp(target):
                return ""
            (os.replace if replace else os.link)(part, target)  # a link never replaces
        except FileExistsError:
            return ""
        finally:
            part.unlink(missing_ok=True)
        return stamp

    def find(self, path: str) -> Found | None:
        try:
            return Found(*streams.read_back(self._target(path)))
        except OSError as error:
            if error.errno in (errno.ENOENT, *_PATH_ERRORS):
                return None
            raise

    def forestall(self, path: str, old: Version, size: int, contested: bool) -> None:
        for node in old.holders:
            self.discard(Draft(path, old.attempt, node))

    def remove(self, draft: Draft, found: Found, check_wanted: Callable[[], None]) -> bool:
        """No unlink has a condition, so the file is first taken aside and looked at again."""
        check_wanted()
        target, aside = self._target(draft.path), self._aside(draft)
        with contextlib.suppress(FileNotFoundError):
            if streams.stamp(target) == found.tag:
                os.rename(target, aside)
                if streams.stamp(aside) == found.tag:
                    aside.unlink()
                else:
                    self._settle_aside(draft)
        files.sync(target.parent)
        return True

    def _settle_aside(self, draft: Draft) -> None:
        """Another file than the doomed one goes back. If its place is taken, it stays aside."""
        target, aside = self._root / draft.path, self._aside(draft)
        if streams.sha256_of(aside) != draft.doomed:
            with contextlib.suppress(FileExistsError):
                os.link(aside, target)
            if not aside.samefile(target):
                os.rename(aside, aside.with_name(f".carousel-{secrets.token_hex(8)}.aside"))
            files.sync(target.parent)
        aside.unlink(missing_ok=True)

    def clear_for(self, path: str) -> None:
        """Remove the folders at a file's path, as far as they are empty."""
        for folder, _, _ in os.walk(self._target(path), topdown=False):
            with contextlib.suppress(OSError):
                os.rmdir(folder)

    def discard(self, draft: Draft) -> None:
        try:
            self._part(draft).unlink(missing_ok=True)
            if draft.doomed and self._aside(draft).exists():
                self._settle_aside(draft)
        except OSError as error:
            if error.errno not in _PATH_ERRORS:  # no draft can be at such a path
                raise

    def _part(self, draft: Draft) -> Path:
        return (self._root / draft.path).with_name(f".carousel-{draft.attempt}-{draft.node}.part")

    def _aside(self, draft: Draft) -> Path:
        return self._part(draft).with_suffix(".aside")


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
