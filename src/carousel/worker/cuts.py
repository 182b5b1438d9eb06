"""Notices a write that tracing or a suspension has cut short, where `resuming` cannot finish it.

That is so for a program of 32 bits, and off x86-64. Most programs go on from where their write
stopped. The attempt of one that does not must not commit.

This file imports only the standard library, as the supervisor does.
"""

import os
import stat
import struct
from typing import NamedTuple

from carousel.worker import proc

INSTRUCTION = 32  # its place among the registers, on the machines that have `calls_by`


class Layout(NamedTuple):
    """The places among one kind of program's registers, and the numbers of its calls."""

    word: str  # as `struct` has it
    call: int
    result: int
    address: int  # the size comes next
    writes: tuple[int, ...]  # `write` and `send`
    writev: int
    calls_by: tuple[bytes, ...] = ()  # instructions, if no register tells that a call was made


I386 = Layout("I", 11, 6, 1, (4, 369), 146)
ARM64 = Layout("Q", 8, 0, 1, (64, 206), 66, (b"\1\0\0\xd4",))
POWER = Layout("Q", 0, 43, 4, (4, 334, 335), 146, (b"\1\0\0\x44", b"\2\0\0\x44"))
# By machine, and by the bytes of all registers.
LAYOUTS = {
    ("x86_64", 68): I386,
    ("i686", 68): I386,
    ("aarch64", 272): ARM64,
    ("ppc64le", 384): POWER,
}
WORKS_HERE = any(machine == os.uname().machine for machine, _ in LAYOUTS)


class Cuts:
    """Each call is for a stopped thread, and may raise OSError if that has been killed."""

    def __init__(self) -> None:
        self._rests: dict[int, tuple[Layout, int]] = {}  # by thread: where it must go on

    def follows(self, thread: int) -> bool:
        """Whether the thread must stop at its next system call."""
        return thread in self._rests

    def stopped(self, thread: int, data: bytes) -> None:
        """Look at the registers of a thread that a signal or an interrupt has stopped."""
        if not (layout := LAYOUTS.get((os.uname().machine, len(data)))):
            return
        registers = [word for (word,) in struct.iter_unpack(layout.word, data)]
        at = registers[INSTRUCTION] - 4 if layout.calls_by else 0
        if at and proc.memory(thread, at, 4) not in layout.calls_by:
            return
        call, done_bytes = registers[layout.call], registers[layout.result]
        buffers = _buffers(thread, layout, call, *registers[layout.address : layout.address + 2])
        for address, size_bytes in buffers if done_bytes else ():  # an error is a huge number
            if done_bytes < size_bytes:
                self._rests[thread] = layout, address + done_bytes
                break
            done_bytes -= size_bytes

    def skips_rest(self, thread: int, call: int, address: int, size: int) -> bool:
        """Whether the call that it begins is a write, but not of what its last one has left."""
        layout, rest = self._rests[thread]
        if not (buffers := _buffers(thread, layout, call, address, size)):
            return False
        del self._rests[thread]
        return buffers[0][0] != rest

    def forget(self, thread: int) -> None:
        self._rests.pop(thread, None)


def may_wait_to_write(pid: int) -> bool:
    """Whether it has a socket, or a pipe to write to that does not lead to its runner."""
    ours = proc.links(os.getpid()).values()
    others = (n for n, file in proc.links(pid).items() if file not in ours)
    kinds = ((n, stat.S_IFMT(proc.mode_of(f"/proc/{pid}/fd/{n}"))) for n in others)
    try:
        return any(x in (stat.S_IFIFO, stat.S_IFSOCK) and proc.may_write(pid, n) for n, x in kinds)
    except FileNotFoundError:  # it has just closed one
        return True


def _buffers(
    thread: int, layout: Layout, call: int, address: int, size: int
) -> list[tuple[int, int]]:
    if call != layout.writev:
        return [(address, size)] * (call in layout.writes)
    pair = struct.Struct(2 * layout.word)
    return [x for x in pair.iter_unpack(proc.memory(thread, address, size * pair.size)) if x[1]]
