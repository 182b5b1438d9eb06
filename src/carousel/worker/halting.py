"""Halts a traced process's threads, and tells whether that may have changed what they do.

A halt is unseen between two instructions. In a system call it acts as a signal does, and can cut a
`read` or a `write` short, which a program need not expect.
"""

import contextlib
import os
import stat

from carousel.worker import proc, ptrace

NO_CALL = -1
MACHINES = ("x86_64", "aarch64", "ppc64le")
# The usual calls of a growing process that a halt does not alter, with each machine's number.
UNALTERED = {
    "mmap": (9, 222, 90),
    "mprotect": (10, 226, 125),
    "munmap": (11, 215, 91),
    "brk": (12, 214, 45),
    "mremap": (25, 216, 163),
    "madvise": (28, 233, 205),
    "futex": (202, 98, 221),
    "sched_yield": (24, 124, 158),
    "clone": (56, 220, 120),
    "clone3": (435, 435, 435),
    "execve": (59, 221, 11),
    "close": (3, 57, 6),
    "lseek": (8, 62, 19),
    "newfstatat": (262, 79, 291),
}
UNALTERED_ON_DISK = {"read": (0, 63, 3), "pread": (17, 67, 179), "write": (1, 64, 4)}
NAMES = {
    number: name
    for name, numbers in (UNALTERED | UNALTERED_ON_DISK).items()
    for machine, number in zip(MACHINES, numbers, strict=True)
    if machine == os.uname().machine
}


def halt(pid: int) -> list[int]:
    """Stop the threads that are running, until they are tended, and return them."""
    halted = []
    with contextlib.suppress(OSError):
        for thread in map(int, os.listdir(f"/proc/{pid}/task")):
            state = proc.read(pid, f"task/{thread}/stat").rpartition(b") ")[2][:1]
            if state in (b"R", b"D") and ptrace.interrupt(thread):
                halted.append(thread)
    return halted


def was_unseen(thread: int) -> bool:
    """Say whether a halted thread is sure to be unharmed. Call this at its next stop."""
    with contextlib.suppress(OSError, ValueError):
        call, first = (int(word, 0) for word in proc.read(thread, "syscall").split()[:2])
        if NAMES.get(call) not in UNALTERED_ON_DISK:
            return call == NO_CALL or NAMES.get(call) in UNALTERED
        is_file = stat.S_ISREG(proc.mode_of(f"/proc/{thread}/fd/{first}"))
        return is_file and not proc.link(thread, first).startswith(("/proc/", "/sys/"))
    return False
