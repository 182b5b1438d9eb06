"""Renames many files, and then fsyncs their folders.

Beside a busy event loop, a thread waits longer for the interpreter lock after each call than the
call takes. So a native module makes them all at one go. journal/small-files.md has the figures.
"""

import errno
import os
from array import array
from collections.abc import Sequence
from pathlib import Path

from carousel import files

try:
    from carousel.storage._filing import perform_all

    NATIVE = True
except ImportError:
    NATIVE = False


def move_all(moves: Sequence[tuple[str, str]]) -> list[OSError | None]:
    """Give each file its new name durably. Return the error of each that has failed."""
    folders = [os.path.dirname(target) for _, target in moves]
    calls = [*moves, *((folder, "") for folder in dict.fromkeys(folders))]
    codes = array("i", [0] * len(calls) if NATIVE else [_perform(*call) for call in calls])
    if NATIVE:
        perform_all(os.fsencode("".join(f"{path}\0{target}\0" for path, target in calls)), codes)
    errors = {
        path: OSError(code, os.strerror(code), path)
        for (path, _), code in zip(calls, codes, strict=True)
        if code
    }
    pairs = zip(moves, folders, strict=True)
    return [errors.get(path) or errors.get(folder) for (path, _), folder in pairs]


def _perform(path: str, target: str) -> int:
    """Rename a path, or with no target fsync it. Return an errno, or 0."""
    try:
        if target:
            os.replace(path, target)
        else:
            files.sync(Path(path))
    except OSError as error:
        return error.errno or errno.EIO
    return 0
