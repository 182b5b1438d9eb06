"""A folder for one process's temporary files, which the next process removes if it is killed."""

import contextlib
import secrets
import socket
from collections.abc import Iterator
from pathlib import Path

from carousel.common import files
from carousel.errors import Conflict
from carousel.worker.removal import remove_tree


@contextlib.contextmanager
def own_folder(parent: Path, purpose: str, mode: int) -> Iterator[Path]:
    """Make the folder, and remove any that a killed process on this host has left in `parent`."""
    prefix = f"{purpose}-{socket.gethostname()}_"
    for lock in parent.glob(f"{prefix}*/{files.LOCK_FILE}"):
        with contextlib.suppress(Conflict, OSError), files.locked(lock.parent):
            remove_tree(str(lock.parent))
    files.make_folder(parent)
    (new := parent / secrets.token_hex(6)).mkdir(mode)
    with files.locked(new):
        folder = new.rename(parent / (prefix + new.name))
        try:
            yield folder
        finally:
            remove_tree(str(folder))
