"""Reading blobs, in any thread or process. A copy that was good once may have rotted since.

Whoever finds a bad one leaves a note beside it, on which `BlobStore` gets a good one. All of it
blocks. A file that is not named as a blob is a draft, and is read as it is.
"""

import hashlib
import re
import time
from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from carousel.common.streams import sha256_of
from carousel.consensus import room
from carousel.errors import Unavailable

NAME = re.compile("[0-9a-f]{64}")
NOTES = "suspect"
THREADS = 4
# What has just been read through is in the kernel's cache, where the disk cannot alter it.
CACHED_S, ALWAYS_BYTES = 60, 64 * 2**20

_passed: dict[Path, tuple[float, int]] = {}  # when, and the file's time of change then


class Damaged(Unavailable):
    """This copy of a blob is not used. Another coordinator's may take its place."""


def read(path: Path) -> bytes:
    """For what is kept: these very bytes have passed, whatever becomes of the file."""
    with _reporting(path):
        data = path.read_bytes()
    if NAME.fullmatch(path.name) and hashlib.sha256(data).hexdigest() != path.name:
        raise _damaged(path)
    return data


def check(path: Path) -> None:
    """For a file that is about to be mapped or scanned."""
    if NAME.fullmatch(path.name):
        with _reporting(path):
            if sha256_of(path).hex() != path.name:
                raise _damaged(path)


def check_many(paths: Sequence[Path], *, often: bool) -> None:
    """If they are large and are read `often`, each is read through once in CACHED_S."""
    now, size_bytes, changed = time.monotonic(), 0, {}
    for path in paths:
        with _reporting(path):
            status = path.stat()
        size_bytes, changed[path] = size_bytes + status.st_size, status.st_ctime_ns
    for path, (at, _) in _passed.copy().items():
        if at < now - CACHED_S:
            _passed.pop(path, None)
    if often and size_bytes > ALWAYS_BYTES:
        paths = [path for path in paths if _passed.get(path, (0, None))[1] != changed[path]]
    with ThreadPoolExecutor(THREADS) as pool:
        for path, _ in zip(paths, pool.map(check, paths), strict=True):
            _passed[path] = now, changed[path]


def watch(path: Path, piece_bytes: int) -> Generator[bytes, None, None]:
    """The bytes as they are, for a receiver that checks them. A bad copy is only noted."""
    digest = hashlib.sha256()
    with _reporting(path), path.open("rb") as file:
        while piece := file.read(piece_bytes):
            digest.update(piece)
            yield piece
    if digest.hexdigest() != path.name:
        suspect(path)


def note(path: Path) -> Path:
    return path.parent / NOTES / path.name


def suspect(path: Path) -> None:
    if not NAME.fullmatch(path.name):
        return
    with suppress(OSError):  # on a full disk, it is left to the next pass over all blobs
        note(path).parent.mkdir(exist_ok=True)
        note(path).touch()


@contextmanager
def _reporting(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        lost = isinstance(error, FileNotFoundError) or error.errno in room.DAMAGE
        if lost and NAME.fullmatch(path.name):
            raise _damaged(path) from error
        raise


def _damaged(path: Path) -> Damaged:
    suspect(path)
    return Damaged(advice(path))


def advice(path: Path) -> str:
    """Tell an operator what to do about a bad copy."""
    return (
        f"the bulk file {path} is missing or damaged. If no other coordinator has a good copy, "
        "take it from `blobs/` in a backup"
    )
