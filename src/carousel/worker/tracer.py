"""Sees every signal that reaches a command's processes, and how each of them ends.

An exit status does not tell: a shell reports only the last stage of a pipeline, and a program may
exit with 0 on TERM. So a keeper traces its command. The kernel stops a traced process when it
forks or gets a signal, and otherwise lets it run at full speed.

A signal says who sent it, except KILL. A seccomp filter therefore shows the keeper each KILL that
the command itself sends, and any other is the machine's. It also shows each `sigwait`, which takes
a signal without a stop. This file imports only the standard library, as the warden does.
"""

import contextlib
import ctypes
import os
import struct
from collections import OrderedDict
from signal import (
    SIGCHLD,
    SIGCONT,
    SIGHUP,
    SIGKILL,
    SIGPIPE,
    SIGSTOP,
    SIGTRAP,
    SIGTSTP,
    SIGTTIN,
    SIGTTOU,
    SIGURG,
    SIGWINCH,
    SIGXCPU,
)

PTRACE_CONT, PTRACE_GETEVENTMSG, PTRACE_GETSIGINFO = 7, 0x4201, 0x4202
PTRACE_SEIZE, PTRACE_LISTEN = 0x4206, 0x4208
PTRACE_SYSCALL, PTRACE_GET_SYSCALL_INFO = 24, 0x420E
MARK_RETURNS, RETURNED = 1, SIGTRAP | 0x80  # an option, and the stops that it marks
EVENT_FORK, EVENT_VFORK, EVENT_CLONE, EVENT_SECCOMP, EVENT_STOP = 1, 2, 3, 7, 128
BIRTHS = (EVENT_FORK, EVENT_VFORK, EVENT_CLONE)
KILL_WITH_TRACER = 1 << 20
SI_USER, SI_QUEUE, SI_TKILL, SI_KERNEL = 0, -1, -6, 0x80
SIGINFO_BYTES = 128
# A batch system suspends and resumes a job with some of these. None asks a program to end.
HARMLESS = {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}
# A signal can be taken after its sender has ended, so this many of the ended are remembered.
REMEMBERED = 1_024

# By machine: its audit number, and those of the calls seccomp, kill, prctl and rt_sigtimedwait.
ARCHITECTURES = {
    "x86_64": (0xC000_003E, 317, 62, 157, 128),
    "aarch64": (0xC000_00B7, 277, 129, 167, 137),
    "ppc64le": (0xC000_0015, 358, 37, 171, 176),
}
PIDFD_SEND_SIGNAL = 424
PR_SET_PDEATHSIG, PR_SET_NO_NEW_PRIVS = 1, 38
SECCOMP_SET_MODE_FILTER, SECCOMP_KEEP_SPECULATION = 1, 4
BPF_LOAD, BPF_JUMP_IF_EQUAL, BPF_RETURN = 0x20, 0x15, 0x06
SECCOMP_ALLOW, SECCOMP_TRACE = 0x7FFF_0000, 0x7FF0_0000

_libc = ctypes.CDLL(None, use_errno=True)
_libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]
_AUDIT, _SECCOMP, _KILL, _PRCTL, _SIGWAIT = ARCHITECTURES.get(os.uname().machine, (0, -1, 0, 0, 0))


def seize(pid: int) -> bool:
    """Trace a process and all that it starts. False where the machine forbids that."""
    options = sum(1 << event for event in (*BIRTHS, EVENT_SECCOMP)) | KILL_WITH_TRACER
    return not _libc.ptrace(PTRACE_SEIZE, pid, None, options | MARK_RETURNS)


def show_own_kills() -> None:
    """For a traced process, before its exec. The calls that can kill take their signal second."""
    steps = [  # each: the operation, the steps to skip if equal and if not, the operand
        (BPF_LOAD, 0, 0, 4),  # the architecture
        (BPF_JUMP_IF_EQUAL, 0, 10, _AUDIT),
        (BPF_LOAD, 0, 0, 0),  # the call
        (BPF_JUMP_IF_EQUAL, 7, 0, _SIGWAIT),
        (BPF_JUMP_IF_EQUAL, 4, 0, _KILL),
        (BPF_JUMP_IF_EQUAL, 3, 0, PIDFD_SEND_SIGNAL),
        (BPF_JUMP_IF_EQUAL, 0, 5, _PRCTL),
        (BPF_LOAD, 0, 0, 16),  # its first argument
        (BPF_JUMP_IF_EQUAL, 0, 3, PR_SET_PDEATHSIG),
        (BPF_LOAD, 0, 0, 24),  # its second
        (BPF_JUMP_IF_EQUAL, 0, 1, SIGKILL),
        (BPF_RETURN, 0, 0, SECCOMP_TRACE),
        (BPF_RETURN, 0, 0, SECCOMP_ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    arguments = (_SECCOMP, SECCOMP_SET_MODE_FILTER, SECCOMP_KEEP_SPECULATION, program)
    if _libc.syscall(*arguments):
        # Without a capability it takes this. Being traced has made setuid void already.
        _libc.prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0)))
        _libc.syscall(*arguments)


def _ask(request: int, thread: int) -> bytes:
    answer = ctypes.create_string_buffer(SIGINFO_BYTES)
    if _libc.ptrace(request, thread, len(answer), answer) < 0:
        raise OSError(ctypes.get_errno(), "ptrace")
    return answer.raw


def _call_of(thread: int) -> list[int]:
    """The system call in which a thread has stopped, and its first two arguments."""
    with open(f"/proc/{thread}/syscall") as file:
        words = file.read().split()
    if len(words) < 3:  # it has been killed meanwhile
        raise ProcessLookupError
    return [int(word, 0) for word in words[:3]]


def _fields(path: str) -> dict[str, list[str]]:
    with open(path, errors="replace") as file:
        return {key: text.split() for key, _, text in (line.partition(":") for line in file)}


def describe(pid: int) -> dict[str, list[str]]:
    """The fields of a process or thread that has not been reaped."""
    return _fields(f"/proc/{pid}/status")


def name_of(pid: int) -> str:
    with contextlib.suppress(OSError):
        return " ".join(describe(pid)["Name"])
    return "?"


class Tracer:
    """What a command's processes do to one another is their own business. The rest is recorded."""

    def __init__(self, command: int) -> None:
        self.signalled: tuple[int, str] | None = None  # the first signal from outside, and to whom
        self.killed: tuple[int, str] | None = None  # the first death that the command did not order
        self._live = {command}  # threads too
        self._ended: OrderedDict[int, None] = OrderedDict()
        self._dismissals: dict[int, set[int]] = {}  # by process: the signals that others sent it
        self._tied: dict[int, str] = {}  # by process: the parent with which it has asked to die

    def stopped(self, thread: int, status: int) -> None:
        """Look at a stopped thread, and let it go on as if nobody had."""
        event, number = status >> 8, status & 0xFF
        self._live.add(thread)
        onward = PTRACE_LISTEN if event == EVENT_STOP and number != SIGTRAP else PTRACE_CONT
        # It may be killed at any moment, and its end is then reported in its turn.
        with contextlib.suppress(OSError):
            if event in BIRTHS:
                self._born(thread)
            elif event == EVENT_SECCOMP:
                call, first, _ = _call_of(thread)
                if call == _SIGWAIT:
                    onward = PTRACE_SYSCALL
                else:
                    self._orders_kill(thread, call, first)
            elif number == RETURNED:
                self._waited(thread)
            elif not event and number not in HARMLESS:
                self._gets(thread, _ask(PTRACE_GETSIGINFO, thread))
        _libc.ptrace(onward, thread, 0, 0 if event or number == RETURNED else number)

    def ended(self, thread: int, status: int) -> None:
        """Call before it is reaped. `status` is negative for a signal."""
        # An orphan is reported a second time, to its new parent.
        if status < 0 and not self.killed and thread not in self._ended:
            with contextlib.suppress(OSError):
                self._died(thread, -status)
        self._live.discard(thread)
        self._ended[thread] = None
        if len(self._ended) > REMEMBERED:
            self._forget(next(iter(self._ended)))

    def dismissed(self, pid: int) -> bool:
        """Whether the command itself has told this process to go."""
        return pid in self._dismissals or pid in self._tied

    def _forget(self, pid: int) -> None:
        for table in (self._ended, self._dismissals, self._tied):
            table.pop(pid, None)

    def _born(self, parent: int) -> None:
        child = ctypes.c_ulong()
        _libc.ptrace(PTRACE_GETEVENTMSG, parent, None, ctypes.byref(child))
        if child.value in self._ended:  # the number is in use again
            self._forget(child.value)
        self._live.add(child.value)

    def _died(self, thread: int, number: int) -> None:
        fields = describe(thread)
        if int(fields["Tgid"][0]) != thread or number == SIGPIPE:  # its reader has had enough
            return
        orphaned = self._tied.get(thread, fields["PPid"][0]) != fields["PPid"][0]
        if number not in self._dismissals.get(thread, ()) and not (orphaned and number == SIGKILL):
            self.killed = number, " ".join(fields["Name"])

    def _waited(self, thread: int) -> None:
        (taken,) = struct.unpack_from("24xq", _ask(PTRACE_GET_SYSCALL_INFO, thread))
        if taken > 0 and taken not in HARMLESS and (address := _call_of(thread)[2]):
            with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
                self._gets(thread, os.pread(memory.fileno(), SIGINFO_BYTES, address))

    def _gets(self, thread: int, siginfo: bytes) -> None:
        number, code, sender = struct.unpack_from("i4xi4xi", siginfo)
        from_process = code in (SI_USER, SI_QUEUE, SI_TKILL)
        if not from_process and (code != SI_KERNEL or number not in (SIGHUP, SIGXCPU)):
            return  # a timer or a fault, which matters only if the process dies of it
        if from_process and sender == thread and number != SIGPIPE:
            return  # nor does one that it raises itself
        fields = describe(thread)
        name, process = " ".join(fields["Name"]), int(fields["Tgid"][0])
        # In a container's PID namespace, a sender outside it is 0.
        numbers = fields.get("NStgid", fields["Tgid"])
        contained = len(numbers) > 1 and sender
        if number == SIGXCPU and not from_process:
            self.killed = self.killed or (number, name)
        elif not from_process or contained or sender in self._live or sender in self._ended:
            if sender != int(numbers[-1]) or number == SIGPIPE:
                self._dismissals.setdefault(process, set()).add(number)
        elif not int(fields["SigIgn"][0], 16) >> (number - 1) & 1:
            self.signalled = self.signalled or (number, name)

    def _orders_kill(self, thread: int, call: int, first: int) -> None:
        target, sender = ctypes.c_int(first).value, describe(thread)
        process = int(sender["Tgid"][0])
        if call == _PRCTL:
            self._tied[process] = sender["PPid"][0]
            return
        if call == PIDFD_SEND_SIGNAL:
            named = _fields(f"/proc/{thread}/fdinfo/{target}").get("Pid", ())
            victims = {int(pid) for pid in named} - {process}
        elif target > 0:
            victims = self._having("NStgid", target, sender) - {process}
        else:
            victims = self._having("NSpgid", -target or int(sender["NSpgid"][-1]), sender)
        for victim in victims:
            self._dismissals.setdefault(victim, set()).add(SIGKILL)

    def _having(self, field: str, number: int, sender: dict[str, list[str]]) -> set[int]:
        """The processes whose id, or group, is `number` in the sender's PID namespace."""
        depth, found = len(sender[field]) - 1, set()
        for thread in self._live:
            with contextlib.suppress(OSError):
                if describe(thread)[field][depth : depth + 1] == [str(number)]:
                    found.add(thread)
        return found
