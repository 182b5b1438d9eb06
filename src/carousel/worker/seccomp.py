"""Filters that show a runner some of its command's system calls. They forbid nothing.

This file imports only the standard library, as the supervisor does.
"""

import ctypes
import os
import struct
from typing import NamedTuple

ALLOW, TRACE = 0x7FFF_0000, 0x7FF0_0000
SET_MODE_FILTER, KEEP_SPECULATION = 1, 4
LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06
CALL_AT, ARCHITECTURE_AT, ARGUMENTS_AT = 0, 4, 16
PR_SET_NO_NEW_PRIVS = 38
HEADER = struct.Struct("HP")

Rule = tuple[int, tuple[int | None, ...], int]  # a call, its first arguments or None, a verdict


class Calls(NamedTuple):
    """A machine's audit number, and those of its system calls."""

    architecture: int
    seccomp: int
    kill: int
    sigtimedwait: int
    signalfd: int
    read: int
    close: int
    ioprio_get: int
    sigqueue: int
    tkill: int
    tgkill: int
    dup2: int
    dup3: int
    unlink: int
    unlinkat: int
    statx: int
    exit_group: int
    getppid: int
    pidfd_send_signal: int = 424


CALLS = {
    "x86_64": Calls(
        0xC000_003E, 317, 62, 128, 289, 0, 3, 252, 129, 200, 234, 33, 292, 87, 263, 332, 231, 110
    ),
    "aarch64": Calls(
        0xC000_00B7, 277, 129, 137, 74, 63, 57, 31, 138, 130, 131, -1, 24, -1, 35, 291, 94, 173
    ),
    "ppc64le": Calls(
        0xC000_0015, 358, 37, 176, 313, 3, 6, 274, 177, 208, 250, 63, 316, 10, 292, 383, 234, 64
    ),
}.get(os.uname().machine, Calls(*[-1] * len(Calls._fields)))

_libc = ctypes.CDLL(None, use_errno=True)


def program(*rules: Rule) -> bytes:
    """Give the filter in which the first rule that fits a call counts."""
    # Each step: the operation, the steps to skip if equal and if not, the operand.
    steps = [(LOAD, 0, 0, ARCHITECTURE_AT), (JUMP_IF_EQUAL, 1, 0, CALLS.architecture)]
    steps += [(RETURN, 0, 0, ALLOW), (LOAD, 0, 0, CALL_AT)]
    # The kernel tries a new filter on every call's number, so the way past a call is one step.
    for call in dict.fromkeys(rule[0] for rule in rules):
        block = []
        for _, arguments, verdict in (rule for rule in rules if rule[0] == call):
            tests = [(ARGUMENTS_AT + 8 * n, x) for n, x in enumerate(arguments) if x is not None]
            for passed, (place, value) in enumerate(tests):
                left = 2 * (len(tests) - passed) - 1
                block += [(LOAD, 0, 0, place), (JUMP_IF_EQUAL, 0, left, value)]
            block.append((RETURN, 0, 0, verdict))
        block += [(RETURN, 0, 0, ALLOW)] * bool(tests)
        steps += [(JUMP_IF_EQUAL, 0, len(block), call), *block]
    steps.append((RETURN, 0, 0, ALLOW))
    return b"".join(struct.pack("HBBI", *step[:3], step[3] & 0xFFFF_FFFF) for step in steps)


def install(steps: bytes) -> int:
    """For this process and all that it starts. Negative where the machine does not allow it."""
    code = ctypes.create_string_buffer(steps)
    # Linux takes a filter from an ordinary user only if setuid programs gain nothing.
    _libc.prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    described = HEADER.pack(len(steps) // 8, ctypes.addressof(code))
    return int(_libc.syscall(CALLS.seccomp, SET_MODE_FILTER, KEEP_SPECULATION, described))
