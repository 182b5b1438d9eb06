"""Packs each entry of a campaign's `send`, a file or a folder, as one attachment."""

import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import msgspec

from carousel.common.units import size
from carousel.errors import BadInput, TooLarge
from carousel.protocol.sizes import MAX_SENT_BYTES, SEND_LESS, is_name

PATH = "/v1/sent"
MAGIC = b"carousel attachment 1\n"
MAX_FILES = 2_000  # in an attachment; each attempt gets a copy
LEFT_OUT = ("__pycache__", ".git", ".ipynb_checkpoints", ".DS_Store")  # they change by themselves


class _File(msgspec.Struct, array_like=True):
    parts: list[str]  # of its path within the entry; none if the entry is this file
    executable: bool
    data: bytes | None  # None for a folder


_decode = msgspec.msgpack.Decoder(Annotated[list[_File], msgspec.Meta(max_length=MAX_FILES)]).decode


def pack(entry: Path) -> bytes:
    """Read a file or a folder. Only its names, bytes and rights to execute count."""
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


def check(attachment: bytes) -> None:
    """Raise BadInput unless `unpack` can write this attachment, and only under its own name."""
    folders: set[tuple[str, ...]] = set()
    seen: set[tuple[str, ...]] = set()
    for file in _files(attachment):
        path = tuple(file.parts)
        placed = path[:-1] in folders if seen else not path
        if not placed or path in seen or not all(map(is_name, path[-1:])):
            raise BadInput(f"the attachment cannot have {'/'.join(path)[:200]!r} where it does")
        seen.add(path)
        folders |= {path} if file.data is None else set()
    if not seen:
        raise BadInput("the attachment is empty")


def unpack(attachment: bytes, target: Path) -> None:
    """Write an attachment that has passed `check` as the file or folder `target`."""
    for file in _files(attachment):
        path = target.joinpath(*file.parts)
        if file.data is None:
            path.mkdir()
        else:
            path.write_bytes(file.data)
            path.chmod(0o755 if file.executable else 0o644)


def _files(attachment: bytes) -> list[_File]:
    try:
        if attachment.startswith(MAGIC):
            return list(_decode(memoryview(attachment)[len(MAGIC) :]))
    except (msgspec.DecodeError, UnicodeError) as error:
        raise BadInput(f"the attachment is damaged: {error}") from None
    raise BadInput("this is no attachment of sent files, or it is of a later release")
