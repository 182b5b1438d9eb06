"""Requests to Linux about a traced thread. Most raise OSError unless that is stopped.

This file imports only the standard library, as the supervisor does.
"""

import ctypes

POKETEXT, CONT, SETREGS, SYSCALL = 4, 7, 13, 24
GETEVENTMSG, GETSIGINFO, SEIZE, INTERRUPT, LISTEN = 0x4201, 0x4202, 0x4206, 0x4207, 0x4208
GETSIGMASK, SETSIGMASK, GET_SYSCALL_INFO = 0x420A, 0x420B, 0x420E
GETREGSET, GENERAL_REGISTERS = 0x4204, 1
WORD_BYTES, MOST_REGISTER_BYTES = 8, 1_024

_libc = ctypes.CDLL(None, use_errno=True)
_libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]
# Only one thread of a process traces, so all requests share these.
_answer = ctypes.create_string_buffer(MOST_REGISTER_BYTES)
_vector = (ctypes.c_size_t * 2)(ctypes.addressof(_answer))


def order(request: int, thread: int, value: int = 0) -> bool:
    """Make a request that takes a number. Say whether it was granted."""
    return not _libc.ptrace(request, thread, None, value)


def interrupt(thread: int) -> bool:
    """Stop a thread until it is tended. False unless it is traced."""
    return order(INTERRUPT, thread)


def ask(request: int, thread: int, size_bytes: int) -> bytes:
    ctypes.memset(_answer, 0, size_bytes)  # an answer may be shorter
    _check(_libc.ptrace(request, thread, size_bytes, _answer))
    return _answer[:size_bytes]  # type: ignore[return-value]


def tell(request: int, thread: int, data: bytes) -> None:
    _check(_libc.ptrace(request, thread, len(data), data))


def write_word(thread: int, address: int, word: bytes) -> None:
    """Change the thread's memory, even its own copy of its program."""
    _check(_libc.ptrace(POKETEXT, thread, address, int.from_bytes(word, "little")))


def registers(thread: int) -> bytes:
    """Give its general registers, as its kind of program has them."""
    _vector[1] = MOST_REGISTER_BYTES
    _check(_libc.ptrace(GETREGSET, thread, GENERAL_REGISTERS, _vector))
    return _answer[: _vector[1]]  # type: ignore[return-value]


def other_id(thread: int) -> int:
    """The id of the child that it has just made, or its own before the exec that it has made."""
    other = ctypes.c_ulong()
    _check(_libc.ptrace(GETEVENTMSG, thread, None, ctypes.byref(other)))
    return other.value


def blocked(thread: int) -> int:
    """Give the signals that it blocks, as bits."""
    return int.from_bytes(ask(GETSIGMASK, thread, WORD_BYTES), "little")


def block(thread: int, signals: int) -> None:
    tell(SETSIGMASK, thread, signals.to_bytes(WORD_BYTES, "little"))


def _check(answer: int) -> None:
    if answer == -1:
        raise OSError(ctypes.get_errno(), "ptrace")
