"""The names of a folder that do not depend on the way to it."""

import os
import re
from pathlib import Path, PurePosixPath

MOUNTS = Path("/proc/self/mountinfo")
_ESCAPE = re.compile(rb"\\([0-7]{3})")


def names_of(folder: Path) -> list[str]:
    """Its path with no links, and that within what is mounted there, such as `/host:/share/a`."""
    real = _text(os.fsencode(os.path.realpath(folder)))
    path, on_source, depth = PurePosixPath(real), real, 0
    for line in MOUNTS.read_bytes().splitlines():
        own, _, of_source = line.partition(b" - ")
        fields = (*own.split(b" ")[2:5], of_source.split(b" ")[1])
        device, root, point, source = (_text(_unescaped(field)) for field in fields)
        if source == "/dev/fuse" or not {"/", ":"} & set(source):  # a kind, such as `tmpfs`
            source = f"{source}@{device}"
        if path.is_relative_to(point) and len(point) >= depth:  # a later mount hides an earlier
            parts = f"{source}/{root}/{path.relative_to(point)}".split("/")
            on_source, depth = str(PurePosixPath("/", *parts)), len(point)
    return [real, on_source]


def _unescaped(field: bytes) -> bytes:
    return _ESCAPE.sub(lambda match: bytes([int(match[1], 8)]), field)


def _text(name: bytes) -> str:
    return name.decode(errors="replace")
