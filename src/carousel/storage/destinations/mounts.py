"""Tells a folder on a share from one in the share's bare mount point."""

import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

MOUNTED, CONFIGURED = Path("/proc/self/mountinfo"), Path("/etc/fstab")
_ESCAPE = re.compile(rb"\\([0-7]{3})")


def mount_of(folder: Path) -> Path:
    """Find the mount point of the file system that has the folder, or would have it."""
    return deepest(folder, _mounted())


def mount_named_in(folder: Path) -> str:
    """Name the mount by the path's text alone, which cannot hang. One that replaces a hung mount
    at the same point has another name.
    """
    fields = map(bytes.split, MOUNTED.read_bytes().splitlines())
    ids = {_path(it[4]): int(it[0]) for it in fields}
    point = next(filter(ids.__contains__, (folder, *folder.parents)), Path("/"))
    return f"{point} (mount {ids.get(point)})"


def bare_mount(folder: Path, known: Iterable[str]) -> Path | None:
    """Find a mount point above the folder on which nothing is mounted now. Mount points are
    those that are `known`, and those of /etc/fstab.
    """
    expected = deepest(folder, points(known))
    return None if mount_of(folder).is_relative_to(expected) else expected


def points(known: Iterable[str]) -> set[Path]:
    """Give all mount points, whether or not anything is mounted on them."""
    return {*map(Path, known), *_configured(), *_mounted()}


def _mounted() -> set[Path]:
    return {_path(line.split()[4]) for line in MOUNTED.read_bytes().splitlines()}


def _configured() -> Iterator[Path]:
    lines = CONFIGURED.read_bytes().splitlines() if os.access(CONFIGURED, os.R_OK) else []
    for fields in map(bytes.split, lines):
        if len(fields) > 1 and fields[1].startswith(b"/") and not fields[0].startswith(b"#"):
            yield _path(fields[1])


def deepest(folder: Path, among: set[Path]) -> Path:
    """Pick the mount point that is nearest above the folder."""
    real = Path(os.path.realpath(folder))
    return next(filter(among.__contains__, (real, *real.parents)), Path("/"))


def _path(field: bytes) -> Path:
    return Path(os.fsdecode(_ESCAPE.sub(lambda match: bytes([int(match[1], 8)]), field)))
