"""Gives a task's `TMPDIR` a short path, where that of the worker's scratch is long.

A Unix socket's path may have 107 bytes, and programs make their sockets there.
"""

import contextlib
import os

LONGEST_BYTES = 75  # Python's `multiprocessing` adds 32


def to(folder: str, scratch: str) -> str:
    """Give a path for a folder under `scratch`. It stays long if /tmp takes no link of ours."""
    if len(os.fsencode(folder)) > LONGEST_BYTES:
        with contextlib.suppress(OSError):
            with contextlib.suppress(FileExistsError):
                os.symlink(scratch, link := _link(scratch))
            if os.lstat(link).st_uid == os.geteuid() and os.readlink(link) == scratch:
                os.utime(link, follow_symlinks=False)  # so that a site's cleaner leaves it
                return link + folder.removeprefix(scratch)
    return folder


def remove(scratch: str) -> None:
    with contextlib.suppress(OSError):
        if os.readlink(link := _link(scratch)) == scratch:
            os.unlink(link)


def _link(scratch: str) -> str:
    return f"/tmp/{os.path.basename(scratch)}"
