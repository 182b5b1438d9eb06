"""Fetches a member of a bundle: only its range of the staged copy, checked against the index."""

import hashlib
import tarfile
import tempfile
import zlib
from collections.abc import Iterator
from functools import partial
from io import FileIO
from pathlib import Path
from typing import BinaryIO

from carousel.common import streams
from carousel.errors import Corrupt
from carousel.protocol.worker import Member
from carousel.transfer import wire
from carousel.transfer.call import Call


class WrongMember(Corrupt):
    """The bundle's copy is sound, but lacks the bytes that the index gives for the member."""


class _Check:
    def __init__(self, checksum: str) -> None:
        self._algorithm, _, self._expected = checksum.partition(":")
        self._digest = hashlib.new(self._algorithm, usedforsecurity=False)
        self._size, self._adler32 = 0, streams.Adler32()

    def update(self, data: bytes | memoryview) -> None:
        self._digest.update(data)
        self._adler32.update(data)
        self._size += len(data)

    def adler32_if_right(self, size: int) -> int | None:
        is_right = (self._size, self._digest.hexdigest()) == (size, self._expected)
        return self._adler32.value if is_right else None


def download(call: Call, copy: int, member: Member, size: int, path: Path) -> int | None:
    """Write the member to `path`, and return its Adler-32, or None if it fails its checksum."""
    get, check = wire.GetCopy(copy, member.offset, member.stored), _Check(member.checksum)
    with FileIO(path, "w") as file:

        def keep(data: bytes | memoryview) -> None:
            check.update(data)
            streams.write_all(file, data)

        if member.form == "plain":
            call.download(get, keep)
            return check.adler32_if_right(size)
        with tempfile.TemporaryFile(dir=path.parent) as stored:
            call.download(get, stored.write)
            stored.seek(0)
            try:
                for piece in _UNPACKERS[member.form](stored, size):
                    keep(piece)
            except (tarfile.TarError, zlib.error):
                return None
    return check.adler32_if_right(size)


def _inflated(stored: BinaryIO, size: int) -> Iterator[bytes]:
    """Yield a zip member's bytes. It stops just past `size`, whatever the stream would give."""
    inflater = zlib.decompressobj(-zlib.MAX_WBITS)
    while size >= 0 and not inflater.eof:
        data = inflater.unconsumed_tail or stored.read(streams.CHUNK_BYTES)
        if not ((piece := inflater.decompress(data, streams.CHUNK_BYTES)) or data):
            return
        size -= len(piece)
        yield piece


def _after_header(stored: BinaryIO, size: int) -> Iterator[bytes]:
    """Yield the bytes that follow a tar header, at which zstash's offsets point."""
    with tarfile.TarFile(fileobj=stored) as tar:
        if (head := tar.next()) is None:
            return
    stored.seek(head.offset_data)
    for piece in iter(partial(stored.read, streams.CHUNK_BYTES), b""):
        yield piece[:size]
        size = max(size - len(piece), 0)


_UNPACKERS = {"deflated": _inflated, "tar": _after_header}
