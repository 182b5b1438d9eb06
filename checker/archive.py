"""Files that say who they are, so that a watcher knows a good copy by its bytes alone."""

import hashlib
import os
import random
from pathlib import Path

DATASET = "raw"
HEAD_BYTES = 16
LARGE_EVERY = 200
# These are just large enough to be read in place.
MIDDLING_EVERY, MIDDLING_BYTES = 10, 70_000
# Every task of some campaigns reads it.
SHARED_FILE = 0
# Every file, and the lab's caps and drives with them, is so many times larger.
SCALE = int(os.environ.get("CHECKER_SCALE", 1))


def name(number: int) -> str:
    return f"/{DATASET}/{number:07d}.dat"


def _recipe(number: int) -> tuple[random.Random, int]:
    draw = random.Random(number)
    large = number % LARGE_EVERY == LARGE_EVERY - 1
    middling = number % MIDDLING_EVERY == MIDDLING_EVERY // 2
    usual_bytes = MIDDLING_BYTES if middling else draw.randrange(5_000, 52_000)
    return draw, SCALE * (1_200_000 if large else usual_bytes)


def size(number: int) -> int:
    return HEAD_BYTES + _recipe(number)[1]


def content(number: int) -> bytes:
    draw, size_bytes = _recipe(number)
    return b"checker %07d\n" % number + draw.randbytes(size_bytes)


def digest(number: int) -> str:
    return hashlib.sha256(content(number)).hexdigest()


def identify(data: bytes) -> int | None:
    """The number of the file of which this is a whole and good copy."""
    word, _, digits = data[:HEAD_BYTES].strip().partition(b" ")
    if word != b"checker" or not digits.isdigit() or len(data) != size(number := int(digits)):
        return None
    return number if data == content(number) else None


def write(folder: Path, files: int, first: int = 0) -> Path:
    raw = folder / DATASET
    raw.mkdir(parents=True)
    for number in range(first, first + files):
        (raw / Path(name(number)).name).write_bytes(content(number))
    return raw


def fingerprint(library: Path) -> dict[str, str]:
    return {
        path.name: hashlib.sha256(path.read_bytes()).hexdigest()
        for path in library.iterdir()
        if path.is_file()
    }
