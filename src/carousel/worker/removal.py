"""Removes what a command has left. It imports only the standard library, as the supervisor does."""

import contextlib
import errno
import os

FOLDER = os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW


def remove_tree(path: str | os.PathLike[str]) -> None:
    """Remove what can be removed of a folder, however deep it is and whatever its modes are.

    What is mounted in it belongs to somebody else, and stays untouched.
    """
    if (here := _enter(os.fspath(path), None)) is None:
        return
    try:
        with contextlib.suppress(OSError):
            # For each level: its name, its identity, and the folders in it that are still to go.
            levels = [("", os.fstat(here), _remove_files(here))]
            while (folders := levels[-1][2]) or len(levels) > 1:
                if not folders:
                    above, name = os.open("..", FOLDER, dir_fd=here), levels.pop()[0]
                    os.close(here)
                    if not os.path.samestat(os.fstat(here := above), levels[-1][1]):
                        return  # it has been moved meanwhile
                    with contextlib.suppress(OSError):
                        os.rmdir(name, dir_fd=here)
                elif (below := _enter(name := folders.pop(), here)) is not None:
                    os.close(here)
                    levels.append((name, os.fstat(here := below), _remove_files(below)))
            os.rmdir(path)
    finally:
        os.close(here)


def _enter(name: str, parent: int | None) -> int | None:
    """Removes an empty folder, and opens one that only its content keeps from going.

    For a mount point the kernel gives another reason, also for a bind mount of the same disk.
    """
    try:
        os.rmdir(name, dir_fd=parent)
    except OSError as error:
        if error.errno in (errno.ENOTEMPTY, errno.EEXIST):
            with contextlib.suppress(OSError):
                os.chmod(name, 0o700, dir_fd=parent)
            with contextlib.suppress(OSError):
                return os.open(name, FOLDER, dir_fd=parent)
    return None


def _remove_files(folder: int) -> list[str]:
    """Return the names that are left in it, which may be folders."""
    folders = []
    with contextlib.suppress(OSError):
        for name in os.listdir(folder):
            try:
                os.unlink(name, dir_fd=folder)
            except OSError:
                folders.append(name)
    return folders
