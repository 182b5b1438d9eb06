"""Copies of the archive's files among a user's own, and the notes that tell the two apart.

Invariant: a file is a copy only while it is the very file that its note describes. Any other file
is the user's, such as a copy that has been edited or replaced, and is never deleted or replaced.
"""

import atexit
import contextlib
import hashlib
import os
import secrets
import shutil
from pathlib import Path

NOTES = Path(".snakemake/carousel-copies")  # in the working folder, which all jobs see


def is_copy(path: Path) -> bool:
    try:
        return _note_of(path).read_text() == _identity(path)
    except (FileNotFoundError, NotADirectoryError):
        return False


def place(recalled: str, path: Path) -> None:
    """Move a checked file to `path`, unless a file has come there meanwhile."""
    from carousel.client.fetching import move_to_free_name  # not at each start of Snakemake

    for folder in reversed(path.parents):
        if not folder.is_dir():
            folder.mkdir(exist_ok=True)
            atexit.register(_remove_if_empty, folder.absolute())
    NOTES.mkdir(parents=True, exist_ok=True)
    draft = path.with_name(f".{secrets.token_hex(8)}.tmp")
    try:
        shutil.move(recalled, draft)
        if not os.path.lexists(path):
            _note_of(path).write_text(_identity(draft))
            with contextlib.suppress(FileExistsError):
                move_to_free_name(draft, path)
    finally:
        draft.unlink(missing_ok=True)


def drop(path: Path) -> None:
    if is_copy(path):
        path.unlink(missing_ok=True)


def _note_of(path: Path) -> Path:
    return NOTES / hashlib.sha256(os.fsencode(os.path.relpath(path))).hexdigest()


def _identity(path: Path) -> str:
    facts = path.lstat()
    return f"{facts.st_ino} {facts.st_size} {facts.st_mtime_ns}"


def _remove_if_empty(folder: Path) -> None:
    """A folder that was made for copies must not pass for an empty input of the next run."""
    with contextlib.suppress(OSError):
        folder.rmdir()
