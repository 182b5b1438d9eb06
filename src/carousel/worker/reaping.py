"""What the supervisor and the runners do as subreapers, to which all orphans below them fall."""

import contextlib
import ctypes
import os
import signal
from collections.abc import Iterable

from carousel.worker import hiding, proc

PR_SET_CHILD_SUBREAPER = 36
SIGINFO_BYTES = 128
# A batch system sends these to every process of a job. It is for the worker to act on them.
WORKERS_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1)

_libc = ctypes.CDLL(None, use_errno=True)


def adopt_orphans() -> int:
    """Become a subreaper. Return a descriptor for `take_signals`, with CHLD, CONT and TSTP too."""
    hiding.check(_libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0), "become a subreaper")
    numbers = signal.SIGCHLD, signal.SIGCONT, signal.SIGTSTP, *WORKERS_SIGNALS
    signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # if it were ignored, no status would be kept
    mask = (ctypes.c_ulong * 16)(sum(1 << (number - 1) for number in numbers))
    return hiding.check(_libc.signalfd(-1, mask, os.O_CLOEXEC), "wait for signals")


def take_signals(descriptor: int) -> bytes:
    """Give the numbers of the signals that have come, once the descriptor is readable."""
    return os.read(descriptor, 8 * SIGINFO_BYTES)[::SIGINFO_BYTES]


def kill(pids: Iterable[int]) -> None:
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)


def kill_descendants() -> None:
    with contextlib.suppress(ChildProcessError):
        while True:
            if os.waitpid(-1, os.WNOHANG)[0] == 0:
                kill(proc.children_of(os.getpid()))
                # For any: a traced process is reported only after its threads.
                os.waitpid(-1, 0)
