"""Tells a runner that it has been suspended, even by a cgroup's freezer, which sends no signal.

A freeze wakes every thread, and so cuts a large write short with no stop for a tracer to see. The
watch is a thread that nothing else wakes: it blocks every signal, and sleeps for ever.

This file imports only the standard library, as the supervisor does.
"""

import ctypes
import functools
import os
import signal
import time

from carousel.worker import proc

_libc = ctypes.CDLL(None)


def awake_ns() -> int:
    """Give a figure that grows once with each suspension of this process, and at no other time."""
    return _once_asleep(time.clock_gettime_ns(_clock()))


@functools.lru_cache(1)
def _once_asleep(seen_ns: int) -> int:
    """Wait until the thread, which may be waiting for a core, has gone back to sleep."""
    while True:
        sleeps = b"\nState:\tS" in proc.read(os.getpid(), f"task/{~(_clock() >> 3)}/status")
        time.sleep(1e-4)
        before_ns, seen_ns = seen_ns, time.clock_gettime_ns(_clock())
        if sleeps and seen_ns == before_ns:
            return seen_ns


@functools.cache
def _clock() -> int:
    """Start the thread, and give the clock of its CPU time."""
    thread = ctypes.c_ulong()
    blocked = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    error = _libc.pthread_create(ctypes.byref(thread), None, _libc.pause, None)
    signal.pthread_sigmask(signal.SIG_SETMASK, blocked)
    if error:
        raise OSError(error, os.strerror(error))
    return time.pthread_getcpuclockid(thread.value)
