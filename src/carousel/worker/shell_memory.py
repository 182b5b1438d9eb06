"""Reads two facts from a shell's memory: its `$!`, and whether Bash has skipped a command.

Bash and zsh export their names for loadable modules, so even a stripped program has them.
The program's file is not opened: it may be on a FUSE server that is waiting for this tracer.

This file imports only the standard library, as the supervisor does.
"""

import functools
import itertools
import struct
from typing import NamedTuple

from carousel.worker import proc, ptrace, resuming

LAST_JOB = {"bash": b"last_asynchronous_pid", "zsh": b"lastpid"}
# Bash leaves a command only through this function, whose argument says why.
JUMP, SKIPS_COMMAND = {"bash": b"jump_to_top_level"}, 2
TRAP_INSTRUCTION = 0xCC
AT_PHDR, AT_PHENT, AT_PHNUM = 3, 4, 5
PT_DYNAMIC, PT_PHDR = 2, 6
DT_STRTAB, DT_SYMTAB, DT_GNU_HASH = 5, 6, 0x6FFF_FEF5
PAIR, SEGMENT, SYMBOL = struct.Struct("QQ"), struct.Struct("I12xQ16xQ8x"), struct.Struct("I4xQ8x")
HASH_HEADER = struct.Struct("III4x")


class Breakpoint(NamedTuple):
    """A trap at the start of Bash's `JUMP`, on x86-64. A forked Bash inherits the trap.

    After an error such as `$((08))`, Bash skips the rest of a command and goes on with the next.
    No status shows that, and the message may be translated or redirected. See
    journal/skipped-commands.md.
    """

    address: int
    original_byte: int

    @classmethod
    def find(cls, pid: int, program: str) -> "Breakpoint | None":
        address = resuming.WORKS_HERE and address_of(JUMP, pid, program)
        return cls(address, proc.memory(pid, address, 1)[0]) if address else None

    def insert(self, pid: int) -> None:
        self._write(pid, TRAP_INSTRUCTION)

    def remove_if_hit(self, pid: int) -> int | None:
        """If this trap has stopped the shell, let the call go on, and return its argument."""
        registers = [*resuming.REGISTERS.unpack(ptrace.registers(pid))]
        if registers[resuming.INSTRUCTION] != self.address + 1:
            return None
        self._write(pid, self.original_byte)
        registers[resuming.INSTRUCTION] = self.address
        ptrace.tell(ptrace.SETREGS, pid, resuming.REGISTERS.pack(*registers))
        return int(registers[resuming.ARGUMENTS[0]]) & 0xFFFF_FFFF

    def _write(self, pid: int, byte: int) -> None:
        rest = proc.memory(pid, self.address + 1, ptrace.WORD_BYTES - 1)
        ptrace.write_word(pid, self.address, bytes([byte]) + rest)


def address_of(names: dict[str, bytes], pid: int, program: str) -> int:
    """Find the name that `names` has for this shell. Return 0 if there is none, as for dash."""
    if not (name := names.get(program.partition("-")[0])):
        return 0
    try:
        return _find(pid, name)
    except (KeyError, OSError, struct.error):  # it is linked statically, or is not of 64 bits
        return 0


def read_int(pid: int, at: int) -> int:
    return int.from_bytes(proc.memory(pid, at, 4), "little")


def _find(pid: int, name: bytes) -> int:
    """Look the name up in the program's hash table, as the loader does."""
    start = dict(PAIR.iter_unpack(proc.read(pid, "auxv")))
    headers = proc.memory(pid, start[AT_PHDR], start[AT_PHNUM] * start[AT_PHENT])
    segments = {kind: (at, size) for kind, at, size in SEGMENT.iter_unpack(headers)}
    base = start[AT_PHDR] - segments[PT_PHDR][0]
    at, size = segments[PT_DYNAMIC]
    tables = dict(PAIR.iter_unpack(proc.memory(pid, base + at, size)))
    # Of the loaders, glibc's adds the base to these, and musl's does not.
    found = (tables[kind] for kind in (DT_STRTAB, DT_SYMTAB, DT_GNU_HASH))
    names_at, symbols_at, table_at = (x + base * (x < base) for x in found)
    header = proc.memory(pid, table_at, HASH_HEADER.size)
    buckets, first_hashed, filter_words = HASH_HEADER.unpack(header)
    buckets_at = table_at + HASH_HEADER.size + 8 * filter_words
    wanted = functools.reduce(lambda sum_, byte: (33 * sum_ + byte) % 2**32, name, 5381)
    if not (first := read_int(pid, buckets_at + 4 * (wanted % buckets))):
        return 0
    for index in itertools.count(first):
        hashed = read_int(pid, buckets_at + 4 * (buckets + index - first_hashed))
        if hashed | 1 == wanted | 1:
            symbol = proc.memory(pid, symbols_at + SYMBOL.size * index, SYMBOL.size)
            place, value = SYMBOL.unpack(symbol)
            if proc.memory(pid, names_at + place, len(name) + 1) == name + b"\0":
                return int(base + value)
        if hashed & 1:  # the last of its bucket
            break
    return 0
