"""Lets only one tape service at a time stage and release, where the site's disk is the buffer.

The service on duty has a *permit*: an empty file on that disk. Whatever stages or releases holds a
shared lock on the permit, and stops if the permit is no longer empty. A service that takes over
lengthens all other permits, and waits until none is locked. No earlier service can act after that.

`python permits.py PERMIT PROGRAM ...` runs a program under a permit, in a process that goes on
while the service is frozen. So this module imports only the standard library. Linux only.
"""

import errno
import fcntl
import os
import signal
import struct
import sys
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

CHECK_S = 0.25  # how often the permit of a running program is looked at
_LOCK = struct.Struct("hhqqi4x")  # C's `struct flock`


def issue(stem: str, service: str) -> str:
    """Make a permit for a service, and return its path. All paths begin with the cluster's stem."""
    permit = f"{stem}{service}.{os.urandom(8).hex()}"
    with open(permit, "xb"):
        return permit


def is_valid(permit: str) -> bool:
    try:
        with open(permit, "rb") as file:
            return not os.fstat(file.fileno()).st_size
    except FileNotFoundError:
        return False


def revoke_others(stem: str, own: str) -> list[str]:
    """Return the services that still have something running under a revoked permit."""
    with open(own, "rb") as file:
        _is_locked(file.fileno())  # it raises if the file system has no locks
    folder, busy = os.path.dirname(stem), []
    for permit in (os.path.join(folder, name) for name in os.listdir(folder)):
        if permit.startswith(stem) and permit != own:
            with suppress(FileNotFoundError), open(permit, "r+b") as file:
                file.truncate(1)  # which needs no block of a full disk
                if _is_locked(file.fileno()):
                    busy.append(permit.removeprefix(stem).rpartition(".")[0])
                else:
                    os.unlink(permit)
    return busy


@contextmanager
def held(permit: str) -> Iterator[int]:
    """Keep any other service from taking over during the block. Raises OSError if one has begun."""
    with open(permit, "rb") as file:
        _confirm(file.fileno())
        yield file.fileno()


def under(permit: str, words: Sequence[str]) -> list[str]:
    """Return a command that runs these words under the permit. It needs its own process group."""
    return [sys.executable, "-I", "-S", __file__, permit, *words]


def _is_locked(descriptor: int) -> bool:
    found = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK, _LOCK.pack(fcntl.F_WRLCK, 0, 0, 0, 0))
    return bool(_LOCK.unpack(found)[0] != fcntl.F_UNLCK)


def _confirm(descriptor: int) -> None:
    """The lock comes first. To take it again also refreshes what an NFS client has cached."""
    fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, _LOCK.pack(fcntl.F_RDLCK, 0, 0, 0, 0))
    if os.fstat(descriptor).st_size:
        raise OSError(errno.EPERM, "another tape service has taken over")


def _run(permit: str, words: list[str]) -> int:
    with held(permit) as descriptor:

        def check(*_: object) -> None:
            try:
                _confirm(descriptor)
            except OSError:
                os.killpg(0, signal.SIGKILL)
            signal.setitimer(signal.ITIMER_REAL, CHECK_S)

        signal.signal(signal.SIGALRM, check)
        shell, ignored = ["sh", "-c", 'exec "$@"', "sh"], (signal.SIGPIPE, signal.SIGXFSZ)
        child = os.posix_spawn("/bin/sh", [*shell, *words], os.environ, setsigdef=ignored)
        check()
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        signal.signal(signal.SIGALRM, signal.SIG_IGN)
    return status if status >= 0 else 128 - status


if __name__ == "__main__":
    try:
        sys.exit(_run(sys.argv[1], sys.argv[2:]))
    except OSError as error:
        sys.exit(f"its permit, {sys.argv[1]}, cannot be used: {error.strerror}")
