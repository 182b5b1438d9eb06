"""Has a process that may lose its reader install a further filter, which shows what `writes` needs.

Each call that a filter shows costs a stop, and a filter cannot be taken off. So the command's other
processes go without this one. The process's next system call is swapped for `seccomp`, and then
made again. That needs the registers that `resuming` knows. On other machines all have `RULES`.

This file imports only the standard library, as the warden does. See journal/lost-readers.md.
"""

import itertools
import os
from collections.abc import Collection
from fcntl import F_DUPFD, F_DUPFD_CLOEXEC

from carousel.worker import proc, ptrace, seccomp
from carousel.worker.resuming import (
    ARGUMENTS,
    BEGINS,
    CALL,
    CALL_INSTRUCTION_BYTES,
    INSTRUCTION,
    NO_CALL,
    REGISTERS,
    RESULT,
    WORKS_HERE,
)
from carousel.worker.seccomp import CALLS, NAMINGS, TRACE, Rule

STACK = 19  # its place among the registers
RED_ZONE_BYTES = 128  # below the stack's top, which a program may use
FCNTL = 72
FOR_WRITING = seccomp.AnyOf(os.O_WRONLY | os.O_RDWR)
RULES: list[Rule] = [
    *((call, (None, 1), TRACE) for call in (CALLS.dup2, CALLS.dup3)),
    *(
        (call, (*[None] * naming.flags, FOR_WRITING) if naming.flags else (), TRACE)
        for call, naming in NAMINGS.items()
    ),
]
# The five kinds of `write`, `sendfile`, `splice` and `copy_file_range`, with their target's place.
WRITES = {1: 0, 18: 0, 20: 0, 296: 0, 328: 0, 40: 0, 275: 2, 326: 2} if WORKS_HERE else {}
# `mmap`, `dup`, `fcntl`, `dup2` and `dup3` count too, since a later write would not be seen.
WRITES |= {9: 4, 32: 0, FCNTL: 0, 33: 0, 292: 0} if WORKS_HERE else {}
MAKES_FIFO = (133, 259) if WORKS_HERE else ()  # `mknod` and `mknodat`
FOR_ALL: list[Rule] = [(call, (), TRACE) for call in MAKES_FIFO] if WORKS_HERE else RULES


def is_possible(thread: int) -> bool:
    """Whether a stopped thread is of the kind that can be given the filter."""
    return WORKS_HERE and len(ptrace.registers(thread)) == REGISTERS.size


class Installer:
    """Each call is for a stopped process of one thread, and may raise OSError."""

    def __init__(self) -> None:
        self._filters: dict[int, bytes] = {}  # by process: the one that it is to install
        self._put_off: dict[int, list[int]] = {}  # likewise: its registers, while it does so

    def ask(self, pid: int, descriptors: Collection[int]) -> None:
        """Have it show its writes to these. The descriptor 1 stands for `RULES` instead."""
        rules = RULES * (1 in descriptors)
        for (call, place), number in itertools.product(WRITES.items(), {*descriptors} - {1}):
            rests = [(F_DUPFD,), (F_DUPFD_CLOEXEC,)] if call == FCNTL else [()]
            rules += [(call, (*[None] * place, number, *rest), TRACE) for rest in rests]
        if rules:
            self._filters[pid] = seccomp.program(*rules)

    def follows(self, pid: int) -> bool:
        """Whether it must stop at its next system call, for `at_call`."""
        return pid in self._filters or pid in self._put_off

    def at_call(self, pid: int) -> None:
        if registers := self._put_off.pop(pid, None):
            registers[RESULT], registers[CALL] = registers[CALL], NO_CALL
            registers[INSTRUCTION] -= CALL_INSTRUCTION_BYTES
            return ptrace.tell(ptrace.SETREGS, pid, REGISTERS.pack(*registers))
        registers = list(REGISTERS.unpack(ptrace.registers(pid)))
        if registers[RESULT] != BEGINS or registers[CALL] == NO_CALL:
            return
        steps, swapped = self._filters.pop(pid), list(registers)
        at = registers[STACK] - RED_ZONE_BYTES - len(steps) - seccomp.HEADER.size
        proc.write_memory(pid, at, seccomp.header(steps, at + seccomp.HEADER.size) + steps)
        call = CALLS.seccomp, seccomp.SET_MODE_FILTER, seccomp.KEEP_SPECULATION, at
        for place, value in zip((CALL, *ARGUMENTS), call, strict=False):
            swapped[place] = value
        ptrace.tell(ptrace.SETREGS, pid, REGISTERS.pack(*swapped))
        self._put_off[pid] = registers

    def forget(self, pid: int) -> None:
        self._filters.pop(pid, None)
        self._put_off.pop(pid, None)
