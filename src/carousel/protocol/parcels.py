"""The files that a campaign sends. Each entry of its `send` is one parcel: a file, or a folder."""

import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec

from carousel.errors import BadInput, TooLarge
from carousel.protocol.sizes import MAX_SENT_BYTES, SEND_LESS, is_name
from carousel.units import size

PATH = "/v1/sent"
MAGIC = b"carousel parcel 1\n"
MAX_FILES = 2_000  # in a parcel; each attempt gets a copy
LEFT_OUT = ("__pycache__", ".git", ".ipynb_checkpoints", ".DS_Store")  # they change by themselves


class _File(msgspec.Struct, array_like=True):
    parts: list[str]  # of its path within the entry; none if the entry is this file
    executable: bool
    data: bytes | None  # None for a folder


_decode = msgspec.msgpack.Decoder(Annotated[list[_File], msgspec.Meta(max_length=MAX_FILES)]).decode


def pack(entry: Path) -> bytes:
    """Read a file or a folder. The same names, bytes and rights to execute give the same parcel."""
    files: list[_File] = []
    total_bytes = 0
    try:
        for path, status in _walk(entry):
            is_file = stat.S_ISREG(status.st_mode)
            if (total_bytes := total_bytes + status.st_size * is_file) > MAX_SENT_BYTES:
                raise TooLarge(f"{entry} has over {size(MAX_SENT_BYTES)} to send. {SEND_LESS}")
            if len(files) == MAX_FILES:
                raise TooLarge(f"{entry} has over {MAX_FILES:,} files and folders: send an archive")
            parts = [os.fsencode(part).decode() for part in path.relative_to(entry).parts]
            executable = is_file and bool(status.st_mode & stat.S_IXUSR)
            files.append(_File(parts, executable, path.read_bytes() if is_file else None))
    except OSError as error:
        raise BadInput(f"{error.filename} cannot be sent: {error.strerror}") from error
    except UnicodeError as error:
        raise BadInput(f"{entry} cannot be sent: a name in it is not UTF-8") from error
    return MAGIC + msgspec.msgpack.encode(files)


def _walk(entry: Path) -> Iterator[tuple[Path, os.stat_result]]:
    """Links are followed, since what they lead to is not on the workers."""
    pending = [entry]
    while pending:
        status = (path := pending.pop()).stat()
        if stat.S_ISDIR(status.st_mode):
            pending += sorted((x for x in path.iterdir() if x.name not in LEFT_OUT), reverse=True)
        elif not stat.S_ISREG(status.st_mode):
            raise BadInput(f"{path} cannot be sent: it is neither a file nor a folder")
        yield path, status


def check(parcel: bytes) -> None:
    """Raise BadInput unless `unpack` can write this parcel, and only under its own name."""
    folders: set[tuple[str, ...]] = set()
    seen: set[tuple[str, ...]] = set()
    for file in _files(parcel):
        path = tuple(file.parts)
        placed = path[:-1] in folders if seen else not path
        if not placed or path in seen or not all(map(is_name, path[-1:])):
            raise BadInput(f"the parcel cannot have {'/'.join(path)[:200]!r} where it does")
        seen.add(path)
        folders |= {path} if file.data is None else set()
    if not seen:
        raise BadInput("the parcel is empty")


def unpack(parcel: bytes, target: Path) -> None:
    """Write a parcel that has passed `check` as the file or folder `target`."""
    for file in _files(parcel):
        path = target.joinpath(*file.parts)
        if file.data is None:
            path.mkdir()
        else:
            path.write_bytes(file.data)
            path.chmod(0o755 if file.executable else 0o644)


def _files(parcel: bytes) -> list[_File]:
    try:
        if parcel.startswith(MAGIC):
            return list(_decode(memoryview(parcel)[len(MAGIC) :]))
    except (msgspec.DecodeError, UnicodeError) as error:
        raise BadInput(f"the parcel is damaged: {error}") from None
    raise BadInput("this is no parcel of sent files, or it is of a later release")
