"""An output's files and checksums, as they lie in its folder."""

import hashlib
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from carousel import streams
from carousel.protocol.worker import OutputFile
from carousel.storage.wire import SMALL_BYTES


class Survey(NamedTuple):
    sha256: bytes
    files: list[OutputFile]
    data: bytes  # all of it, if it is small

    @property
    def size(self) -> int:
        return sum([file.size for file in self.files])


def survey(folder: Path | str, names: Sequence[str]) -> Survey:
    """It blocks."""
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
            if total_bytes <= SMALL_BYTES:
                kept.append(piece)
        files.append(OutputFile(name, total_bytes - before_bytes, own.digest() if own else b""))
    return Survey(whole.digest(), files, b"".join(kept))
