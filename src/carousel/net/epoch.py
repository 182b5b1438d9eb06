"""The file in which a node keeps the epoch of the newest leader that it has seen. It all blocks."""

from pathlib import Path

from carousel import files
from carousel.errors import Corrupt


def read(path: Path | None) -> int:
    if path is None or not path.exists():
        return 0
    try:
        return int(path.read_bytes())
    except ValueError:
        raise Corrupt(f"{path} should hold the last leader's epoch, a number") from None


def write(path: Path, epoch: int) -> None:
    files.write_in_place(path, b"%d\n" % epoch)
