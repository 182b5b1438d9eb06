"""A folder as a destination. obstore's local store would never fsync, and outputs may be dropped
right after they are delivered.
"""

import contextlib
import errno
import hashlib
import os
import secrets
import shlex
import shutil
import stat
from collections.abc import Iterator, Sequence
from functools import cached_property
from io import FileIO
from pathlib import Path

from carousel import own_files
from carousel.common import files, streams
from carousel.common.lane import Lane
from carousel.errors import Conflict, Corrupt, Unavailable
from carousel.protocol.delivery import MANIFESTS, MARKS, replacing
from carousel.protocol.paths import is_reserved
from carousel.storage.destinations import mounts
from carousel.storage.destinations.place import RESERVE, RESERVE_BYTES, Bare, Draft, Replaced, Write

SPARES = [f"{RESERVE}-{number}" for number in range(5)]  # empty files, for their inodes
AMPLE_BYTES = 4 * RESERVE_BYTES
FULL = (errno.ENOSPC, errno.EDQUOT)
OPEN = "/proc/self/fd"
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
_OWN = "in the archive, or among the cluster's own files"
_UNWRITABLE = (errno.EACCES, errno.EPERM, errno.EROFS)


class Folder:
    """Its mark tells it from a bare mount point, and from a folder that was made in its absence."""

    def __init__(
        self, root: Path, own: Sequence[Path] = (), known_mounts: Sequence[str] = ()
    ) -> None:
        """Nothing is written or removed within `own`: the cluster's folders, resolved."""
        self.root, self._own, self._marks = root, own, root / MARKS
        self._made = {""}  # the paths of folders that are known to be durable
        self._known_mounts = known_mounts
        self._mark = ""  # for which it was last checked
        self.other_mounts: set[Path] = set()  # those that paths have led into, beside the root's
        if self._is_own(root):
            raise Unavailable(f"{root} is {_OWN}: name another destination")

    def mark(self, first: bool, may_be_empty: bool) -> str:
        """Give its mark, which it gets if it has none. If this is the `first` use, it may be made.

        A mark is a folder, so moving all files away leaves it. A folder that takes no mark, but has
        folders that may take files, goes without.
        """
        with contextlib.suppress(FileNotFoundError, NotADirectoryError, ValueError):
            return self._first_mark()
        mark = secrets.token_hex(8)
        if bare := mounts.bare_mount(self.root, self._known_mounts):
            raise self._strange(f"is under {bare}, on which nothing is mounted", mark)
        if first and not self.root.is_dir():
            files.make_folder(self.root)
        elif self._is_empty() and not (first and may_be_empty):
            raise self._strange("is empty, though outputs went there", mark)
        try:
            self._offer_mark(mark)
        except OSError as error:
            if error.errno not in _UNWRITABLE or self._is_empty():
                raise
            return ""
        return self._first_mark()

    def _first_mark(self) -> str:
        return min(mark.name for mark in self._marks.iterdir() if mark.is_dir())

    def _offer_mark(self, mark: str) -> None:
        """Give it this mark, unless another node has just given it one."""
        files.make_folder((draft := self.root / f"{MARKS}-{mark}") / mark)
        try:
            draft.rename(self._marks)
        except OSError as error:
            shutil.rmtree(draft)
            if error.errno not in (errno.ENOTEMPTY, errno.EEXIST):
                raise
        files.sync(self.root)

    def check(self, mark: str) -> None:
        self._mark = mark
        if not (mark and self.root.is_dir()) and self._is_empty(Unavailable if mark else Bare):
            raise Bare(f"{self.root} is empty: is its share mounted?")
        if mark and not (self._marks / mark).is_dir():
            if self.present_mark(mark) != mark:
                raise Replaced(f"{self.root} has been replaced")
            new = secrets.token_hex(8) + replacing(mark)
            raise self._strange("is not the folder that earlier outputs went to", new)
        for point in list(self.other_mounts):
            self._require_mounted(point)

    def present_mark(self, mark: str) -> str:
        """Give this mark, unless it is gone, and an operator has made one that replaces it."""
        with _absence():
            if mark not in (names := os.listdir(self._marks)):
                return min((it for it in names if it.endswith(replacing(mark))), default=mark)
        return mark

    def confirm(self, mark: str, seen_by: str) -> None:
        """Raise unless this is the folder in which another node has found the mark."""
        if not (self._marks / mark).is_dir():
            raise Unavailable(
                f"this node does not share {self.root} with {seen_by}: a destination must be on a "
                "file system that all storage nodes have mounted at one path"
            )

    def keep_reserve(self) -> None:
        """Raise if the disk is full and the reserve is not whole, so no file takes its room.
        It is only ever written as a new file, since what has its name may be a link.
        """
        reserve = self._target(MANIFESTS) / RESERVE
        try:
            if not _is_whole(reserve):
                self.give_up_reserve()
                for name in SPARES:
                    streams.write_new(str(reserve.with_name(name)), b"")
                streams.write_new(str(reserve), os.urandom(RESERVE_BYTES))
        except OSError as error:
            if error.errno in FULL:
                raise

    def offer_reserve(self) -> None:
        """Make it only if that leaves room, which other folders of the share may need for their
        tombstones. Only a write shows a quota.
        """
        if _is_whole(reserve := self._target(MANIFESTS) / RESERVE):
            return
        self.give_up_reserve()
        try:
            streams.write_new(str(reserve), os.urandom(AMPLE_BYTES))
        except OSError:
            return
        finally:
            reserve.unlink(missing_ok=True)
        self.keep_reserve()

    def give_up_reserve(self) -> None:
        for name in (RESERVE, *SPARES):
            (self._target(MANIFESTS) / name).unlink(missing_ok=True)

    def prove(self, mark: str) -> None:
        self.check(mark)

    def _is_empty(self, absence: type[Unavailable] = Unavailable) -> bool:
        if not self.root.is_dir():
            raise absence(f"{self.root} is no longer there, or this node does not share it")
        with os.scandir(self.root) as entries:
            return not any(entries)

    def _is_own(self, path: Path) -> bool:
        return own_files.include(Path(os.path.realpath(path)), self._own)

    def _target(self, path: str) -> Path:
        if self._is_own(target := self.root / path):
            raise Conflict(f"{target} is {_OWN}")
        if is_reserved(os.path.realpath(target.parent)) and not is_reserved(path):
            raise Conflict(f"{target} is among the manifests or the marks")
        point = mounts.deepest(target.parent, self._mount_points)
        if point not in self.other_mounts and point != self._mount_point:
            self._require_mounted(point)
            self.other_mounts.add(point)
        return target

    @cached_property
    def _mount_points(self) -> set[Path]:
        return mounts.points(self._known_mounts)

    @cached_property
    def _mount_point(self) -> Path:
        return mounts.deepest(self.root, self._mount_points)

    def _require_mounted(self, point: Path) -> None:
        """A mark in a bare mount point is an operator's word that its share was given up."""
        if mounts.mount_of(point) != point and not (point / MARKS).is_dir():
            raise Bare(str(self._strange("has nothing mounted on it", secrets.token_hex(8), point)))

    def _strange(self, what: str, mark: str, folder: Path | None = None) -> Unavailable:
        folder = folder or self.root
        return Unavailable(
            f"{folder} {what}: is its share mounted? If the folder was replaced on purpose, "
            f"run `mkdir -p {shlex.quote(str(folder / MARKS / mark))}`"
        )

    def add(self, write: Write) -> bool:
        draft, target = write.draft, self._target(write.draft.path)
        with _refusing(target):
            self._make_folder(draft.path.rpartition("/")[0])
            if target.is_symlink():
                raise Conflict(f"{target} is a link, and no copy")
            if target.is_dir():
                raise Conflict(f"{target} is a folder")
            added = not os.path.lexists(target) and self._write(write)
            for node in write.holders:
                self.discard(Draft(draft.path, draft.attempt, node))
            if not added and target.is_file():
                files.sync(target)
            files.sync(target.parent)
        return added

    def add_empty_folder(self, path: str) -> None:
        """Where the nodes may make none, it is only in the manifests."""
        try:
            with _refusing(self._target(path)):
                self._make_folder(path)
        except OSError as error:
            if error.errno not in _UNWRITABLE:
                raise

    def _make_folder(self, path: str) -> None:
        """Make it durably, once for all the files of an order."""
        if path not in self._made:
            self._make_folder(path.rpartition("/")[0])
            (folder := self.root / path).mkdir(exist_ok=True)
            files.sync(folder.parent)
            self._made.add(path)

    def _write(self, write: Write) -> bool:
        """The answer is False if another file was in its way.

        An order for another URL of this folder may take the draft's name meanwhile. So what is
        linked is the file that was checked, and not whatever has that name.
        """
        part, target = self._part(write.draft), self.root / write.draft.path
        write.note(write.draft)
        part.unlink(missing_ok=True)
        try:
            with contextlib.ExitStack() as closing:
                # Reading the draft back checks the node's copy too, so each byte is hashed once.
                with FileIO(part, "x+") as file:
                    closing.callback(
                        os.close, held := os.open(f"{OPEN}/{file.fileno()}", os.O_PATH)
                    )
                    # The open draft pins its file system, and no link leads to another.
                    self.check(self._mark)
                    if write.executable:
                        files.let_run(file.fileno())
                    sha256 = _write_and_read_back(file, write)
                if sha256 != write.sha256:
                    raise Corrupt(f"{write.draft.path} did not read back as it was committed")
                write.check_wanted()
                # A link never replaces. Only with a `src_dir_fd` does Python follow the source.
                os.link(f"{OPEN}/{held}", target, src_dir_fd=held)
        except FileExistsError:
            return False
        finally:
            part.unlink(missing_ok=True)
        return True

    def shows(self, path: str, size: int) -> bool:
        with _absence():
            found = self._target(path).lstat()
            return stat.S_ISREG(found.st_mode) and found.st_size == size
        return False

    def read_into(self, path: str, sink: streams.Sink) -> None:
        with _absence(), FileIO(self._target(path)) as file:
            while piece := file.read(READ_BYTES):
                sink(piece)

    def sha256(self, path: str) -> bytes | None:
        with _absence():
            return streams.read_back(self._target(path))[0]
        return None

    def read(self, path: str) -> bytes | None:
        with _absence():
            return self._target(path).read_bytes()
        return None

    def names(self, folder: str, after: str) -> Iterator[str]:
        with _absence():
            yield from sorted(name for name in os.listdir(self.root / folder) if name > after)

    def remove(self, path: str, output_id: str) -> None:
        with _absence():
            if (target := self._target(path)).is_dir() and not target.is_symlink():
                with contextlib.suppress(OSError):  # somebody may have put a file in it
                    target.rmdir()
            else:
                target.unlink()
            files.sync(target.parent)
        with contextlib.suppress(OSError):
            for folder in Path(path).parents:
                if output_id in str(folder):
                    (self.root / folder).rmdir()

    def discard(self, draft: Draft) -> None:
        with _absence():
            self._part(draft).unlink()

    def _part(self, draft: Draft) -> Path:
        return (self.root / draft.path).with_name(f".carousel-{draft.attempt}-{draft.node}.part")


def _is_whole(reserve: Path) -> bool:
    return os.path.lexists(reserve) and reserve.lstat().st_size >= RESERVE_BYTES


@contextlib.contextmanager
def _refusing(target: Path) -> Iterator[None]:
    """Turn the errors that are about this one path into a Conflict."""
    try:
        yield
    except OSError as error:
        if error.errno in _PATH_ERRORS:
            raise Conflict(f"{target}: {error.strerror}") from None
        raise


@contextlib.contextmanager
def _absence() -> Iterator[None]:
    """Suppress the errors which say that no file is at a path."""
    try:
        yield
    except OSError as error:
        if error.errno not in (errno.ENOENT, *_PATH_ERRORS):
            raise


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
