"""What an error from the node's own disk means."""

import errno

from carousel.errors import CarouselError, NoRoom, Unavailable
from carousel.net import descriptors


def failure(error: OSError) -> CarouselError:
    if error.errno in (errno.ENOSPC, errno.EDQUOT):
        return NoRoom(f"the storage node's disk is full: {error}")
    if descriptors.are_lacking(error):
        return descriptors.Lacking(f"the storage node has too many open files: {error}")
    return Unavailable(f"the storage node could not complete the transfer: {error}")


def operating(error: OSError | CarouselError) -> CarouselError:
    return failure(error) if isinstance(error, OSError) else error


def is_shortage(error: OSError) -> bool:
    """Is it about the process, and not about the file?"""
    return descriptors.are_lacking(error) or error.errno == errno.ENOMEM


def is_damage(error: OSError) -> bool:
    """Is the file itself lost? Running out of descriptors, say, is no reason to remove it."""
    return error.errno in (errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN)
