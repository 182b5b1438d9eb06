"""Renames many files, and then fsyncs each of their folders once."""

import os
from collections.abc import Callable, Sequence
from pathlib import Path

from carousel.common import files


def move_all(moves: Sequence[tuple[str, str]]) -> list[OSError | None]:
    """Give each file its new name durably. Return the error of each that has failed."""
    errors = [_error_of(os.replace, *move) for move in moves]
    folders = [os.path.dirname(target) for _, target in moves]
    unsynced = {folder: _error_of(files.sync, Path(folder)) for folder in dict.fromkeys(folders)}
    return [error or unsynced[folder] for error, folder in zip(errors, folders, strict=True)]


def _error_of(call: Callable[..., object], *paths: str | Path) -> OSError | None:
    try:
        call(*paths)
    except OSError as error:
        return error
    return None
