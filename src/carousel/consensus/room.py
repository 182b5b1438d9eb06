"""A full disk is something to wait for, like a peer that is away. It must not end the process."""

import asyncio
import errno
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from carousel.common import units
from carousel.errors import Unavailable

POLL_S = 1
FULL_BYTES = 2**20
DAMAGE = (errno.EIO, errno.EBADMSG, errno.EUCLEAN)  # a bad sector, or a file system's checksum
FULL_POLLS = 5  # in a row, since an upload that does not fit fills the disk for a moment


class DiskFull(Unavailable):
    def __init__(self, folder: Path, needed_bytes: int = 0) -> None:
        needed = f": it needs {units.size(needed_bytes)} free" if needed_bytes else ""
        super().__init__(f"room on the disk that holds {folder}{needed}")


@contextmanager
def writing(folder: Path) -> Iterator[None]:
    """Raises DiskFull in place of the system's error."""
    try:
        yield
    except OSError as error:
        if error.errno in (errno.ENOSPC, errno.EDQUOT):
            raise DiskFull(folder) from error
        raise


def require(folder: Path, needed_bytes: int) -> None:
    if shutil.disk_usage(folder).free < needed_bytes:
        raise DiskFull(folder, needed_bytes)


async def watch(folder: Path) -> None:
    """Raises DiskFull. etcd sets space aside, so it would go on leading long after all else."""
    polls = 0
    while polls < FULL_POLLS:
        await asyncio.sleep(POLL_S)
        usage = await asyncio.to_thread(shutil.disk_usage, folder)
        polls = polls + 1 if usage.free < FULL_BYTES else 0
    raise DiskFull(folder)
