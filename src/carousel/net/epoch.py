"""The file in which a node keeps the epoch of the newest leader that it has seen. It all blocks."""

import zlib
from pathlib import Path

from carousel.common import files
from carousel.errors import Corrupt


def read(path: Path | None) -> int:
    if path is None or not path.exists():
        return 0
    text = path.read_bytes()
    number = text.partition(b" crc ")[0].strip()
    # Releases up to 0.4.0 wrote the number alone.
    if number.isdigit() and (text.strip() == number or text == _encode(int(number))):
        return int(number)
    raise Corrupt(f"{path} should hold the last leader's epoch, and is damaged: delete it")


def write(path: Path, epoch: int) -> None:
    files.write_in_place(path, _encode(epoch))


def _encode(epoch: int) -> bytes:
    return b"%d crc %08x\n" % (epoch, zlib.crc32(b"%d" % epoch))
