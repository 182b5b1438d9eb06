"""The process's limit on open files: keeping clear of the limit, and waiting out a shortage."""

import asyncio
import errno
import os
import resource
import socket
from collections.abc import Awaitable, Callable
from typing import TypeVar

from carousel.errors import Unavailable

T = TypeVar("T")

RETRY_S = 1.0


class Lacking(Unavailable):
    """The process has no descriptor left."""


def limit() -> int:
    """Return the present limit. An operator may change the limit of a running process."""
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0]


def are_lacking(error: BaseException | None) -> bool:
    """Say whether the error is only for want of a descriptor, and so says nothing about a file."""
    if isinstance(error, OSError):
        return error.errno in (errno.EMFILE, errno.ENFILE)
    return isinstance(error, Lacking)


async def patiently(work: Callable[[], Awaitable[T]]) -> T:
    """Run `work`, and start it again whenever it fails for want of a descriptor."""
    while True:
        try:
            return await work()
        except (OSError, Lacking) as error:
            if not are_lacking(error):
                raise
        await asyncio.sleep(RETRY_S)


def require_below(fraction: float, any_socket: socket.socket) -> None:
    """Raise OSError unless the next descriptor will be in the lowest `fraction` of the limit.

    The kernel always gives out the lowest free number. So callers that check before they open
    leave the higher numbers to the rest of the process, and nothing has to be counted.
    """
    os.close(lowest := os.dup(any_socket.fileno()))
    if lowest >= fraction * (most := limit()):
        raise OSError(errno.EMFILE, f"{lowest} of {most} descriptors are in use: raise the limit")
