"""Reads a shell's `$!`, the id of its last job, from the shell's memory.

Bash and zsh export that variable for their loadable modules, so even a stripped program names it.
The program's file is not opened: it may be on a FUSE server that is waiting for this tracer.

This file imports only the standard library, as the warden does.
"""

import itertools
import struct
from collections.abc import Iterator

from carousel.worker import proc

VARIABLES = {"bash": b"last_asynchronous_pid\0", "zsh": b"lastpid\0"}
AT_PHDR, AT_PHENT, AT_PHNUM = 3, 4, 5
PT_DYNAMIC, PT_PHDR = 2, 6
DT_STRTAB, DT_SYMTAB, DT_STRSZ = 5, 6, 10
PAIR, SEGMENT, SYMBOL = struct.Struct("QQ"), struct.Struct("I12xQ16xQ8x"), struct.Struct("I4xQ8x")
SYMBOLS_AT_ONCE = 128


def address(pid: int, program: str) -> int:
    """Find where a shell keeps its `$!`. Gives 0 for one that does not say, such as dash."""
    if not (name := VARIABLES.get(program.partition("-")[0])):
        return 0
    try:
        return _find(pid, name)
    except (KeyError, OSError, struct.error):  # it is linked statically, or is not of 64 bits
        return 0


def read(pid: int, at: int) -> int:
    return int.from_bytes(proc.memory(pid, at, 4), "little")


def _find(pid: int, name: bytes) -> int:
    start = dict(PAIR.iter_unpack(proc.read(pid, "auxv")))
    headers = proc.memory(pid, start[AT_PHDR], start[AT_PHNUM] * start[AT_PHENT])
    segments = {kind: (at, size) for kind, at, size in SEGMENT.iter_unpack(headers)}
    base = start[AT_PHDR] - segments[PT_PHDR][0]
    at, size = segments[PT_DYNAMIC]
    tables = dict(PAIR.iter_unpack(proc.memory(pid, base + at, size)))
    # Of the loaders, glibc's adds the base to these, and musl's does not.
    names_at, symbols_at = (x + base * (x < base) for x in (tables[DT_STRTAB], tables[DT_SYMTAB]))
    names = proc.memory(pid, names_at, tables[DT_STRSZ])
    if name not in names:
        return 0
    symbols = itertools.takewhile(lambda symbol: symbol[0] < len(names), _symbols(pid, symbols_at))
    return next((int(base + value) for place, value in symbols if names.startswith(name, place)), 0)


def _symbols(pid: int, table: int) -> Iterator[tuple[int, ...]]:
    """Give the place of each symbol's name, and its value. The table does not say where it ends."""
    for at in itertools.count(table, size := SYMBOLS_AT_ONCE * SYMBOL.size):
        yield from SYMBOL.iter_unpack(proc.memory(pid, at, size))
