"""Tells a shepherd that it has been suspended, even by a cgroup's freezer, which sends no signal.

A freeze wakes every thread, and so cuts a large write short with no stop for a tracer to see. The
sentry is a thread that nothing else wakes: it blocks every signal, and sleeps for ever.

This file imports only the standard library, as the warden does.
"""

import ctypes
import functools
import os
import signal
import time

from carousel.worker import proc

_libc = ctypes.CDLL(None)


def awake_ns() -> int:
    """Give a figure that grows with each suspension of this process, and at no other time."""
    return time.clock_gettime_ns(_clock())


@functools.cache
def _clock() -> int:
    """Start the thread, and give the clock of its CPU time once it sleeps."""
    thread = ctypes.c_ulong()
    blocked = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    error = _libc.pthread_create(ctypes.byref(thread), None, _libc.pause, None)
    signal.pthread_sigmask(signal.SIG_SETMASK, blocked)
    if error:
        raise OSError(error, os.strerror(error))
    clock = time.pthread_getcpuclockid(thread.value)
    while b"\nState:\tS" not in proc.read(os.getpid(), f"task/{~(clock >> 3)}/status"):
        time.sleep(1e-4)
    return clock
