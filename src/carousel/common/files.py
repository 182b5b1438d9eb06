"""Writes that survive a power cut, and the lock and marker of a data folder. All of it blocks."""

import ctypes
import errno
import fcntl
import os
import secrets
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

from carousel.errors import BadInput, Conflict, Corrupt, VersionMismatch

LOCK_FILE = "lock"
_NO_MODES = errno.EPERM, errno.EACCES, errno.EROFS, errno.ENOTSUP, errno.ENOSYS, errno.EINVAL
FORMAT = 5  # of nodes' folders, the log and backups. tests/formats/schemas.py says when it rises
MARKER_FILE = "format.json"
MAX_MARKER_BYTES = 4_096
OWNER_ONLY = 0o600
_MFD_CLOEXEC = 1


def in_utf8(name: str) -> str:
    """Give the path whose bytes on disk are this name in UTF-8, whatever the locale."""
    return os.fsdecode(name.encode(errors="surrogateescape"))


class _Marker(msgspec.Struct):
    kind: str
    version: int
    owner: str


@contextmanager
def naming(path: Path) -> Iterator[None]:
    """The error of a call on a descriptor names no file."""
    try:
        yield
    except OSError as error:
        error.filename = error.filename or str(path)
        raise


def sync(path: Path) -> None:
    """Flush a file's bytes, or a folder's entries, to the disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        with naming(path):
            os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_all(folder: Path) -> None:
    """Flush the whole file system that has this folder: for many files, one call is quicker."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        if ctypes.CDLL(None, use_errno=True).syncfs(descriptor):
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(folder))
    finally:
        os.close(descriptor)


def make_folder(folder: Path, mode: int = 0o777) -> None:
    """Make a folder and its missing parents, durably."""
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(mode, exist_ok=True)
        sync(folder.parent)


def let_run(file: Path | str | int) -> None:
    """Let all who may read a file execute it, where the disk has modes and the file is ours."""
    mode = os.stat(file).st_mode
    try:
        os.chmod(file, mode | (mode & 0o444) >> 2)
    except OSError as error:
        if error.errno not in _NO_MODES:
            raise


def move(source: Path, target: Path) -> None:
    """Rename a finished file, so that after a crash `target` is either whole or as it was."""
    sync(source)
    source.replace(target)
    sync(target.parent)


@contextmanager
def replacing(path: Path, mode: int = 0o666) -> Iterator[BinaryIO]:
    """A file to write, which takes the place of `path` only if the block ends without an error.

    A pipe or a device is written to, and stays.
    """
    if path.exists() and not path.is_file():
        with path.open("wb") as stream:
            yield stream
        return
    draft = path.with_name(f".{secrets.token_hex(8)}.tmp")
    try:
        with open(draft, "xb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
            yield file
        move(draft, path)
    finally:
        with suppress(OSError):  # it has moved, or the disk's first error tells more
            draft.unlink()


def write_atomic(path: Path, data: bytes, mode: int = 0o666) -> None:
    with replacing(path, mode) as file:
        file.write(data)


def write_in_place(path: Path, data: bytes) -> None:
    """A full disk allows this. The data must lie in one sector, and never get shorter."""
    try:
        with naming(path), path.open("r+b", buffering=0) as file:
            file.write(data)
            os.fdatasync(file)
    except FileNotFoundError:
        write_atomic(path, data)


def take_lock(descriptor: int, folder: Path, wait: bool, kind: int = fcntl.LOCK_EX) -> None:
    """Take the lock that guards `folder`. Raises BlockingIOError if it would have to wait."""
    try:
        fcntl.flock(descriptor, kind | (0 if wait else fcntl.LOCK_NB))
    except BlockingIOError:
        raise
    except OSError as error:
        raise BadInput(
            f"{folder} cannot be locked ({error.strerror}): put it on a file system with locks."
            " Lustre needs the mount option `flock`"
        ) from error


@contextmanager
def locked(folder: Path) -> Iterator[None]:
    """Make the folder if need be, and keep other processes out. The lock dies with its holder."""
    make_folder(folder)
    with open(folder / LOCK_FILE, "ab") as file:
        _lock_at_once(file.fileno(), folder, fcntl.LOCK_EX)
        yield


@contextmanager
def locked_to_read(folder: Path) -> Iterator[None]:
    """Keep writers out, and write nothing, so that the disk may be mounted read-only."""
    if not (path := folder / LOCK_FILE).exists():  # no process has ever used the folder
        yield
        return
    with path.open("rb") as file:
        _lock_at_once(file.fileno(), folder, fcntl.LOCK_SH)
        yield


def _lock_at_once(descriptor: int, folder: Path, kind: int) -> None:
    try:
        take_lock(descriptor, folder, wait=False, kind=kind)
    except BlockingIOError:
        raise Conflict(f"{folder} is in use by another process: stop that one first") from None


def require_format(found: int, what: object) -> None:
    """Refuse what a later release has stored. All earlier formats are read."""
    if not 1 <= found <= FORMAT:
        raise VersionMismatch(
            f"{what} has format {found}; this release reads up to {FORMAT}, so upgrade it"
        )


def is_claimed(folder: Path) -> bool:
    """Tell whether `claim_folder` has marked it."""
    try:
        if not (path := folder / MARKER_FILE).is_file() or path.stat().st_size > MAX_MARKER_BYTES:
            return False
        msgspec.json.decode(path.read_bytes(), type=_Marker)
    except (OSError, ValueError, msgspec.DecodeError):
        return False
    return True


def check_folder(folder: Path, kind: str, owner: str) -> int | None:
    """Return a folder's format, if it has been claimed.

    Raises if it has a later format, or another kind or owner (cluster and node).
    """
    path = folder / MARKER_FILE
    if not path.exists():
        return None
    try:
        found = msgspec.json.decode(path.read_bytes(), type=_Marker)
    except msgspec.DecodeError as error:
        raise Corrupt(f"{path} cannot be read: {error}") from None
    if (found.kind, found.owner) != (kind, owner):
        raise Conflict(
            f"{folder} holds {found.kind} data of {found.owner!r}, not {kind} data of {owner!r}: "
            "give this node a folder of its own"
        )
    require_format(found.version, folder)
    return found.version


def claim_folder(folder: Path, kind: str, owner: str) -> None:
    """Check a folder, and mark it with this release's format, so that earlier ones refuse it."""
    path, marker = folder / MARKER_FILE, msgspec.json.encode(_Marker(kind, FORMAT, owner))
    if (found := check_folder(folder, kind, owner)) is None:
        make_folder(folder)
        write_atomic(path, marker)
    elif found < FORMAT:
        with path.open("r+b", buffering=0) as file:  # in place, since the disk may be full
            file.write(marker)
            file.truncate()
            os.fsync(file.fileno())


def stamp(path: Path) -> tuple[int, int, int] | None:
    """Return a value that changes whenever the file does."""
    try:
        facts = path.stat()
    except OSError:
        return None
    return facts.st_ino, facts.st_ctime_ns, facts.st_size


def in_memory(name: str) -> int:
    """Open a file that is on no disk. conda-forge's Python has no `os.memfd_create`."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    return descriptor


def absolute(path: str | Path) -> str:
    """Give the path from the root. `..` goes where the kernel takes it, also after a link."""
    before, up, after = f"{os.path.expanduser(path)}/".rpartition("/../")
    return os.path.abspath(f"{os.path.realpath(before + up)}/{after}" if up else after)
