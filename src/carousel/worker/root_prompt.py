"""Notices a crash that ROOT's prompt catches, after which it reads on and exits with 0.

A fault alone proves nothing, since Java takes them in its normal work, also inside ROOT. But ROOT's
own handler has no such use: `root -b -q` fails whenever that has run. So a thread of ROOT that has
a fault is let go as far as the handler's first instruction, to see whose that is.

This file imports only the standard library, as the warden does.
"""

import contextlib
import os
from signal import SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP

from carousel.worker import proc

PROGRAM, LIBRARY = "root.exe", b"libCore.so"  # a version may follow the library's name
FAULTS = {SIGBUS, SIGFPE, SIGILL, SIGSEGV}


class RootCrashes:
    def __init__(self) -> None:
        self._entering: dict[int, int] = {}  # by thread: the signal whose handler comes next
        self._caught: dict[int, int] = {}  # by process: the first

    def gets(self, thread: int, number: int) -> None:
        """Note a signal that the kernel has for a stopped thread."""
        if number in FAULTS and proc.program_of(thread) == PROGRAM:
            self._entering[thread] = number

    def follows(self, thread: int) -> bool:
        """Whether the thread must go on by a single step."""
        return thread in self._entering

    def has_stepped(self, thread: int, status: int) -> bool:
        """Look at any stop. True for the end of that step, whose TRAP is not the program's."""
        if not (number := self._entering.pop(thread, 0)) or status != SIGTRAP:
            return False
        with contextlib.suppress(OSError, ValueError):  # it may be killed at any moment
            if _running_file(thread).startswith(LIBRARY):
                self._caught.setdefault(proc.Status(thread).process, number)
        return True

    def status(self, pid: int) -> int:
        """Give what stands for the 0 with which a process has exited. Negative for a crash."""
        return -self._caught.get(pid, 0)

    def forget(self, thread: int) -> None:
        self._entering.pop(thread, None)
        self._caught.pop(thread, None)


def _running_file(thread: int) -> bytes:
    """Name the file that holds a stopped thread's next instruction."""
    at = int(proc.read(thread, "syscall").rpartition(b" ")[2], 0)
    with open(f"/proc/{thread}/maps", "rb") as mappings:
        for line in mappings:
            start, end = (int(each, 16) for each in line.partition(b" ")[0].split(b"-"))
            if start <= at < end:
                return os.path.basename(line)
    return b""
