"""An output's files and checksums, as they lie in its folder."""

import hashlib
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from carousel.common import streams
from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import OutputFile
from carousel.transfer.wire import SMALL_BYTES, PutOutput


class Survey(NamedTuple):
    sha256: bytes
    files: list[OutputFile]
    data: bytes  # all of it, if it is small

    @property
    def size(self) -> int:
        return sum([file.size for file in self.files])

    def request(self, key: OutputKey) -> PutOutput:
        """Return the request that stores the output."""
        data = self.data if (size := self.size) <= SMALL_BYTES else b""
        return PutOutput(key, size, self.sha256, data)


def survey_of_bytes(name: str, data: bytes) -> Survey:
    return Survey(hashlib.sha256(data).digest(), [OutputFile(name, len(data))], data)


def survey(folder: Path | str, names: Sequence[str], kept_bytes: int = SMALL_BYTES) -> Survey:
    """Read and hash the files. An output of up to `kept_bytes` comes with its data."""
    whole = hashlib.sha256()
    files, kept, total_bytes = [], [], 0
    for name in names:
        own = hashlib.sha256() if len(names) > 1 else None
        before_bytes = total_bytes
        for piece in streams.pieces_of(f"{folder}/{name}"):
            whole.update(piece)
            if own:
                own.update(piece)
            total_bytes += len(piece)
            if total_bytes <= kept_bytes:
                kept.append(piece)
        files.append(OutputFile(name, total_bytes - before_bytes, own.digest() if own else b""))
    return Survey(whole.digest(), files, b"".join(kept))
