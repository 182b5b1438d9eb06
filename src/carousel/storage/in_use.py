"""Marks a data folder while its node runs, so that a copy made meanwhile is known as one."""

import contextlib
import logging
from collections.abc import Iterator
from pathlib import Path

import msgspec

from carousel.common import files
from carousel.config import Listener
from carousel.errors import Conflict

log = logging.getLogger(__name__)


class _Place(msgspec.Struct):
    host: str
    port: int
    inode: int  # of the folder


@contextlib.contextmanager
def marked(data: Path, node: Listener) -> Iterator[None]:
    """Raises Conflict if the folder's node may still be running at another address."""
    path, here = data / "in-use", _Place(node.host, node.port, data.stat().st_ino)
    with contextlib.suppress(OSError, msgspec.DecodeError):
        last = msgspec.json.decode(path.read_bytes(), type=_Place)
        if last.host != here.host or (last.port != here.port and last.inode != here.inode):
            raise Conflict(
                f"{data} may be a copy: {node.name} ran with it at {last.host}:{last.port}, "
                "and was not stopped. See that it no longer runs there and that no other copy of "
                f"the folder is left, and then remove {path}"
            )
    try:
        files.write_atomic(path, msgspec.json.encode(here))
    except OSError as error:  # the node still has to serve what it has
        log.error("%s cannot be written: %s", path, error)
    try:
        yield
    finally:
        with contextlib.suppress(OSError):
            path.unlink()
