"""Makes a thread finish a system call that tracing, or a suspension, has cut short.

A stop ends a `write` to a full pipe with only a part written. So does an ignored signal, such as a
child's CHLD, which Linux drops unless its target is traced. A program that expects neither loses
the rest. So the thread is set to make the call again for what is left, and is then given the sum.
A signal that the program handles cuts its call short as ever, unless a suspension has brought it.

This needs the machine's registers, and knows those of x86-64. See journal/resuming-cut-calls.md.
This file imports only the standard library, as the supervisor does.
"""

import contextlib
import errno
import os
import socket
import struct
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

from carousel.worker import proc, ptrace

WORKS_HERE = os.uname().machine == "x86_64"
REGISTERS = struct.Struct("27q")
RESULT, CALL, INSTRUCTION = 10, 15, 16  # places among those
ARGUMENTS = (14, 13, 12, 7, 9, 8)
CALL_INSTRUCTION_BYTES, NO_CALL = 2, -1
READ, WRITE, WRITEV, SENDFILE, SENDTO, RECVFROM, SENDMSG = 0, 1, 20, 40, 44, 45, 46
RECVMSG, FUTEX, GETRANDOM, COPY_FILE_RANGE, PWRITEV2 = 47, 202, 318, 326, 328
RESUMED = {READ, WRITE, WRITEV, SENDFILE, SENDTO, RECVFROM, SENDMSG, GETRANDOM, COPY_FILE_RANGE}
RESUMED |= {RECVMSG, PWRITEV2}
BEGINS = -errno.ENOSYS  # the result of a call that has yet to be made
INTERRUPTED = (-errno.EINTR, -512, -513, -514)  # the others are the kernel's codes for a restart
MOST_BYTES = 0x7FFF_F000  # that Linux moves in one call
ENDLESS = ("/dev/zero", "/dev/random", "/dev/urandom")
STREAMS = (b"TCP", b"UNIX-STREAM")
BUFFER = struct.Struct("qq")  # an address and a size


class _Part(NamedTuple):
    """A call that is still to be made, and the places among its arguments that advance."""

    call: int
    arguments: list[int]
    size_at: int = 2
    address_at: int | None = 1


class _Cut:
    """A call that was cut short."""

    def __init__(self, registers: Sequence[int], parts: list[_Part]) -> None:
        self._registers, self.parts, self._done_bytes = registers, deque(parts), 0
        self.blocked_before: int | None = None  # the thread's signals, if some are put off
        self.advance(registers[RESULT])

    def advance(self, moved_bytes: int) -> None:
        self._done_bytes += moved_bytes
        while self.parts:
            _, arguments, size_at, address_at = self.parts[0]
            if moved_bytes < arguments[size_at] and self._done_bytes < MOST_BYTES:
                left_bytes = arguments[size_at] - moved_bytes
                arguments[size_at] = min(left_bytes, MOST_BYTES - self._done_bytes)
                if address_at is not None:
                    arguments[address_at] += moved_bytes
                return
            moved_bytes -= self.parts.popleft().arguments[size_at]

    def next_registers(self) -> bytes:
        """Give those with which the thread makes the next call, or else returns the sum."""
        registers = list(self._registers)
        registers[CALL], registers[RESULT] = NO_CALL, self._done_bytes
        if self.parts:
            registers[INSTRUCTION] -= CALL_INSTRUCTION_BYTES
            registers[RESULT] = self.parts[0].call
            for place, value in zip(ARGUMENTS, self.parts[0].arguments, strict=False):
                registers[place] = value
        return REGISTERS.pack(*registers)


class Resumer:
    """Each call is for a stopped thread, and may raise OSError if that has been killed."""

    def __init__(self) -> None:
        self._cuts: dict[int, _Cut] = {}  # by thread

    def follows(self, thread: int) -> bool:
        """Whether the thread must stop again when its system call returns."""
        return thread in self._cuts

    def stopped(self, thread: int, registers: Sequence[int]) -> None:
        """Look at a thread that a signal or an interrupt has stopped, or the return of a call."""
        call, result = registers[CALL], registers[RESULT]
        if call not in RESUMED or result == BEGINS:
            return
        if cut := self._cuts.get(thread):
            if result > 0:
                cut.advance(result)
            elif result not in INTERRUPTED:  # as in one call, the bytes so far outrank an error
                cut.parts.clear()
            self._go_on(thread, cut)
        elif result > 0:
            cut = _Cut(registers, _parts(thread, call, [registers[place] for place in ARGUMENTS]))
            if cut.parts:
                self._cuts[thread] = cut
                self._go_on(thread, cut)

    def gets(self, thread: int, number: int, of_suspension: bool) -> None:
        """Put off a handler's signal until the call is finished, or else leave the call cut."""
        if not (cut := self._cuts.get(thread)) or not proc.Status(thread).has(b"SigCgt", number):
            return
        if of_suspension:
            blocked = ptrace.blocked(thread)
            cut.blocked_before = blocked if cut.blocked_before is None else cut.blocked_before
            ptrace.block(thread, blocked | 1 << (number - 1))
        else:
            cut.parts.clear()
            self._go_on(thread, cut)

    def forget(self, thread: int) -> None:
        self._cuts.pop(thread, None)

    def _go_on(self, thread: int, cut: _Cut) -> None:
        ptrace.tell(ptrace.SETREGS, thread, cut.next_registers())
        if not cut.parts:
            del self._cuts[thread]
            if cut.blocked_before is not None:
                ptrace.block(thread, cut.blocked_before)


def expect_signal(pid: int) -> None:
    """Stop the threads of a process whose calls a signal that is about to come may cut short.

    It wakes one thread, which goes on without a stop if another is quicker to take it.
    """
    for thread in map(int, os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(OSError):
            call = proc.read(thread, "syscall").partition(b" ")[0]
            # Other waits are left alone, since a stop makes some of them fail.
            is_known = not call.isdigit() or (WORKS_HERE and int(call) in (*RESUMED, FUTEX))
            if is_known or b"pipe_write" in proc.read(thread, "wchan"):
                ptrace.interrupt(thread)


def _parts(thread: int, call: int, arguments: list[int]) -> list[_Part]:
    """Give the calls that do all of this one's work. None for one that is short by its nature."""
    file, address, size, flags = arguments[:4]
    if call == PWRITEV2 and (arguments[3] != -1 or arguments[5]):  # it has an offset or flags
        return []
    if call in (WRITEV, PWRITEV2):
        return [_Part(WRITE, [file, *buffer]) for buffer in _buffers(thread, address, size)]
    if call in (RECVFROM, RECVMSG) and not _awaits_all(
        thread, file, size if call == RECVMSG else flags
    ):
        return []
    if call == RECVMSG and any(proc.memory(thread, address + 32, 8)):  # descriptors may end it
        return []
    if call in (SENDMSG, RECVMSG):
        buffers = _buffers(thread, *BUFFER.unpack(proc.memory(thread, address + 16, BUFFER.size)))
        simple = SENDTO if call == SENDMSG else RECVFROM
        return [_Part(simple, [file, *buffer, arguments[2], 0, 0]) for buffer in buffers]
    if call == GETRANDOM:
        return [_Part(call, arguments, size_at=1, address_at=0)]
    if call == COPY_FILE_RANGE:
        return [_Part(call, arguments, size_at=4, address_at=None)]
    if call == SENDFILE:
        is_whole = not proc.link(thread, file).startswith("pipe:")
        return [_Part(call, arguments, size_at=3, address_at=None)] * is_whole
    if call == READ:
        return [_Part(call, arguments)] * (proc.link(thread, file) in ENDLESS)
    return [_Part(call, arguments)]


def _awaits_all(thread: int, file: int, flags: int) -> bool:
    waits = flags & (socket.MSG_WAITALL | socket.MSG_PEEK) == socket.MSG_WAITALL
    kind = os.getxattr(f"/proc/{thread}/fd/{file}", "system.sockprotoname") if waits else b""
    return kind.startswith(STREAMS)


def _buffers(thread: int, address: int, count: int) -> list[tuple[int, int]]:
    return list(BUFFER.iter_unpack(proc.memory(thread, address, count * BUFFER.size)))
