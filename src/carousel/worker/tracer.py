"""Sees every signal that reaches a command's processes, and how each of them ends.

An exit status does not tell: a shell reports only the last stage of a pipeline, and a program may
exit with 0 on TERM. So a keeper traces its command. The kernel stops a traced process when it
forks, execs or gets a signal, and otherwise lets it run at full speed.

A signal says who sent it, except KILL, one that is left pending, and one that `sigwait` takes
without asking. A seccomp filter therefore shows the keeper the signals that the command itself
sends, and any other is the machine's. It also shows each `sigwait` and `signalfd`, which take a
signal without a stop, and what `Pipelines` needs: each redirection of input or errors, and each
exit. This file imports only the standard library, as the warden does.
"""

import contextlib
import ctypes
import os
import struct
import time
from collections import Counter, OrderedDict
from signal import (
    SIGCHLD,
    SIGCONT,
    SIGHUP,
    SIGINT,
    SIGKILL,
    SIGPIPE,
    SIGQUIT,
    SIGSTOP,
    SIGTERM,
    SIGTRAP,
    SIGTSTP,
    SIGTTIN,
    SIGTTOU,
    SIGURG,
    SIGUSR1,
    SIGUSR2,
    SIGWINCH,
    SIGXCPU,
)

from carousel.worker import seccomp
from carousel.worker.pipelines import Pipelines
from carousel.worker.seccomp import ALLOW, CALLS, PR_SET_PDEATHSIG, TRACE

PTRACE_CONT, PTRACE_GETEVENTMSG, PTRACE_GETSIGINFO = 7, 0x4201, 0x4202
PTRACE_SEIZE, PTRACE_INTERRUPT, PTRACE_LISTEN = 0x4206, 0x4207, 0x4208
PTRACE_SYSCALL, PTRACE_GET_SYSCALL_INFO = 24, 0x420E
MARK_RETURNS, RETURNED = 1, SIGTRAP | 0x80  # an option, and the stops that it marks
EVENT_FORK, EVENT_VFORK, EVENT_CLONE, EVENT_SECCOMP, EVENT_STOP = 1, 2, 3, 7, 128
EVENT_EXEC = 4
BIRTHS = (EVENT_FORK, EVENT_VFORK, EVENT_CLONE)
KILL_WITH_TRACER = 1 << 20
SI_USER, SI_QUEUE, SI_TKILL, SI_KERNEL = 0, -1, -6, 0x80
SIGINFO_BYTES = 128
CALL_BEGINS = 1
PF_EXITING = 4  # a task's flag, which is set before its files are closed
UNKNOWN_SIGNAL = 0
# A batch system suspends and resumes a job with some of these. None asks a program to end.
HARMLESS = {SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH}
# People and batch systems ask for an end with these. Others, of an unknown sender, are timers'.
REQUESTS = (SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGTERM, SIGXCPU)
# A signal can be taken after its sender has ended, so this many of the ended are remembered.
REMEMBERED = 1_024
ID_UNUSED_S = 1.0  # after that, an ended process's id may be a stranger's

# The calls that send a signal take it second, except `tgkill`.
FILTER = seccomp.program(
    *((call, (None, fd), TRACE) for call in (CALLS.dup2, CALLS.dup3) for fd in (0, 2)),
    (CALLS.exit_group, (), TRACE),
    (CALLS.sigtimedwait, (), TRACE),
    (CALLS.signalfd, (), TRACE),
    *((CALLS.kill, (None, number), ALLOW) for number in (0, *HARMLESS)),
    (CALLS.kill, (), TRACE),
    (CALLS.sigqueue, (), TRACE),
    (CALLS.pidfd_send_signal, (), TRACE),
    (CALLS.prctl, (PR_SET_PDEATHSIG,), TRACE),
    *((CALLS.tkill, (None, number), TRACE) for number in REQUESTS),
    *((CALLS.tgkill, (None, None, number), TRACE) for number in REQUESTS),
)

_libc = ctypes.CDLL(None, use_errno=True)
_libc.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


def seize(pid: int) -> bool:
    """Trace a process and all that it starts. False where the machine forbids that."""
    options = sum(1 << event for event in (*BIRTHS, EVENT_EXEC, EVENT_SECCOMP)) | KILL_WITH_TRACER
    return not _libc.ptrace(PTRACE_SEIZE, pid, None, options | MARK_RETURNS)


def show_own_kills() -> None:
    """For a traced process, before its exec."""
    seccomp.install(FILTER)


def _ask(request: int, thread: int) -> bytes:
    answer = ctypes.create_string_buffer(SIGINFO_BYTES)
    if _libc.ptrace(request, thread, len(answer), answer) < 0:
        raise OSError(ctypes.get_errno(), "ptrace")
    return answer.raw


def _other_id(thread: int) -> int:
    """The id of the child that it has just made, or its own before the exec that it has made."""
    other = ctypes.c_ulong()
    if _libc.ptrace(PTRACE_GETEVENTMSG, thread, None, ctypes.byref(other)):
        raise OSError(ctypes.get_errno(), "ptrace")
    return other.value


def _call_of(thread: int) -> list[int]:
    """The system call in which a thread has stopped, and its first three arguments."""
    with open(f"/proc/{thread}/syscall") as file:
        words = file.read().split()
    if len(words) < 4:  # it has been killed meanwhile
        raise ProcessLookupError
    return [int(word, 0) for word in words[:4]]


def _fields(path: str) -> dict[str, list[str]]:
    with open(path, errors="replace") as file:
        return {key: text.split() for key, _, text in (line.partition(":") for line in file)}


def describe(pid: int) -> dict[str, list[str]]:
    """The fields of a process or thread that has not been reaped."""
    return _fields(f"/proc/{pid}/status")


def _remains(pid: int) -> dict[str, list[str]]:
    """The fields of one that has ended. An untraced parent may reap it at any moment."""
    with contextlib.suppress(OSError):
        # One that is reaped while it is read has ids of 0.
        if (fields := describe(pid))["Tgid"] != ["0"]:
            return fields
    return {"Tgid": [str(pid)], "Name": ["process", str(pid)]}


def _group(fields: dict[str, list[str]]) -> set[int]:
    """A process's group, by the id that it has here. Some kernels do not show it."""
    return {int(group) for group in fields.get("NSpgid", [])[:1]}


def _is_dying(pid: int, parent: int) -> bool:
    """Whether it has begun to end while it still has this parent."""
    with contextlib.suppress(OSError, IndexError), open(f"/proc/{pid}/stat", "rb") as file:
        stat = file.read().rpartition(b")")[2].split()
        return int(stat[1]) == parent and bool(int(stat[6]) & PF_EXITING)
    return False


def pid_of_pidfd(thread: int, pidfd: int) -> set[int]:
    return {int(pid) for pid in _fields(f"/proc/{thread}/fdinfo/{pidfd}").get("Pid", ())}


def _memory(thread: int, address: int, size_bytes: int) -> bytes:
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as memory:
        return os.pread(memory.fileno(), size_bytes, address)


def _sent(siginfo: bytes) -> tuple[int, int, int]:
    """A signal's number, its code and its sender."""
    return struct.unpack_from("i4xi4xi", siginfo)


def name_of(pid: int) -> str:
    with contextlib.suppress(OSError):
        return " ".join(describe(pid)["Name"])
    return "?"


def identity(pid: int) -> tuple[int, bytes]:
    """With its time of birth, since its number may be used again."""
    with contextlib.suppress(OSError, IndexError), open(f"/proc/{pid}/stat", "rb") as file:
        return pid, file.read().rpartition(b")")[2].split()[19]
    return pid, b""


class Tracer:
    """What a command's processes do to one another is their own business. The rest is recorded."""

    def __init__(self, command: int) -> None:
        self.signalled: tuple[int, str] | None = None  # the first signal from outside, and to whom
        self.killed: tuple[int, str] | None = None  # the first death that the command did not order
        self._live = {command}  # threads too
        self._early: set[int] = set()  # those whose birth the parent has yet to report
        self._ended: OrderedDict[int, float] = OrderedDict()  # and when
        # By process: the signals that the command has sent it, and that it has not taken yet.
        self._due: dict[int, Counter[int]] = {}
        self._dismissals: dict[int, set[int]] = {}  # by process: the signals that others sent it
        # A KILL for a group also reaches the children that are born while it is on its way.
        self._killed_groups: set[int] = set()
        # By process: the parent with which it has asked to die, and of what signal.
        self._tied: dict[int, tuple[str, int]] = {}
        # Threads that may read a signal from a signalfd. They stop at every system call.
        self._stepped: set[int] = set()
        self.pipelines = Pipelines(command)

    def stopped(self, thread: int, status: int) -> None:
        """Look at a stopped thread, and let it go on as if nobody had."""
        event, number = status >> 8, status & 0xFF
        new, waits = thread not in self._live, False
        if new:
            self.born(thread)
            self._early.add(thread)
        # It may be killed at any moment, and its end is then reported in its turn.
        with contextlib.suppress(OSError):
            # A birth is reported by the parent and by the child, in either order.
            if new and int((fields := describe(thread))["Tgid"][0]) == thread:
                self.pipelines.born(thread, int(fields["PPid"][0]))
            if event in BIRTHS:
                self._forked(thread, is_process=event != EVENT_CLONE)
            elif event == EVENT_EXEC:
                self._execed(thread)
            elif event == EVENT_SECCOMP:
                call, first, second, third = _call_of(thread)
                waits = call == CALLS.sigtimedwait
                if call == CALLS.signalfd:
                    self._opens_signalfd(thread, second)
                elif call in (CALLS.dup2, CALLS.dup3):
                    self.pipelines.redirects(thread, first, second)
                elif call == CALLS.exit_group:
                    self.exits(thread, first & 0xFF)
                elif not waits:
                    sent = ctypes.c_int(third if call == CALLS.tgkill else second).value
                    self._will_send(thread, call, ctypes.c_int(first).value, sent)
            elif number == RETURNED:
                self._at_call(thread)
            elif not event and number not in HARMLESS:
                self._gets(thread, *_sent(_ask(PTRACE_GETSIGINFO, thread)))
                if number == SIGPIPE:
                    self.pipelines.broke(thread, _call_of(thread)[1])
        onward = PTRACE_SYSCALL if waits or thread in self._stepped else PTRACE_CONT
        if event == EVENT_STOP and number != SIGTRAP:
            onward = PTRACE_LISTEN
        _libc.ptrace(onward, thread, 0, 0 if event or number == RETURNED else number)

    def born(self, thread: int) -> None:
        if thread in self._ended:  # the number is in use again
            self._forget(thread)
        self._killed_groups.discard(thread)  # an id is not used again while a group has it
        self._live.add(thread)

    def exits(self, thread: int, status: int) -> None:
        """Its process is about to, and still has its files."""
        process = int(describe(thread)["Tgid"][0])
        self.leaves(process)
        # A program that exits after one of these has survived it, as `dd` does a USR1.
        told_to = self._dismissals.get(process, set()) - {SIGPIPE, SIGUSR1, SIGUSR2}
        if status:
            excused = bool(told_to) or status == 128 + SIGPIPE
            self.pipelines.fails(process, status, name_of(process), excused)

    def leaves(self, process: int) -> None:
        """It may be about to end. That cannot be what ends a helper that is dying already."""
        for helper, (parent, _) in self._tied.items():
            if parent == str(process) and _is_dying(helper, process):
                self._tied[helper] = parent, 0

    def vanished(self, pid: int) -> None:
        """It did not exit, and was reaped before its signal could be seen."""
        if pid not in self._ended and not self.dismissed(pid):
            self.killed = self.killed or (UNKNOWN_SIGNAL, f"process {pid}")
        self.ended(pid, 0)

    def ended(self, thread: int, status: int) -> None:
        """Call before it is reaped, if possible. `status` is negative for a signal."""
        # An orphan is reported a second time, to its new parent.
        if status < 0 and not self.killed and thread not in self._ended:
            self._died(thread, -status)
        self._live.discard(thread)
        self._stepped.discard(thread)
        self.pipelines.ended(thread, status)
        self._ended[thread] = time.monotonic()
        if len(self._ended) > REMEMBERED:
            self._forget(next(iter(self._ended)))

    def look_for_pending(self, thread: int) -> None:
        """Call before `ended`. A program may stop at a blocked signal, and never take it."""
        if thread in self._ended:
            return
        with contextlib.suppress(OSError):
            fields = describe(thread)
            if (process := int(fields["Tgid"][0])) == thread:
                pending = int(fields["ShdPnd"][0], 16) & int(fields["SigBlk"][0], 16)
                for number in REQUESTS:
                    if pending >> (number - 1) & 1 and not self._was_due(process, number):
                        self._from_outside(number, fields)

    def dismissed(self, pid: int) -> bool:
        """Whether the command itself has told this process to go."""
        return pid in self._dismissals or pid in self._tied

    def _forget(self, pid: int) -> None:
        for table in (self._ended, self._dismissals, self._tied, self._due):
            table.pop(pid, None)

    def _forked(self, parent: int, is_process: bool) -> None:
        child = _other_id(parent)
        new = child not in self._early  # otherwise it may even have ended by now
        self._early.discard(child)
        if new:
            self.born(child)
        if parent in self._stepped and child in self._live:
            self._step(child)
        if new and is_process:
            self.pipelines.born(child, int(describe(parent)["Tgid"][0]))

    def _execed(self, process: int) -> None:
        """The thread that did it has taken the process's id, and no end of its own is reported."""
        # Linux then refuses every request until the stop has been collected, and not just seen.
        # No other stop is, since such an exec may have replaced it by then.
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, process, os.WSTOPPED | os.WNOHANG)
        self._stepped.discard(process)
        if (former := _other_id(process)) != process:
            self._early.discard(former)
            self.ended(former, 0)
        self.pipelines.started(process)

    def _died(self, thread: int, number: int) -> None:
        fields = _remains(thread)
        if int(fields["Tgid"][0]) != thread or number == SIGPIPE:  # its reader has had enough
            return
        parent, asked = self._tied.get(thread, ("", 0))
        orphaned = number == asked and fields.get("PPid", [parent]) != [parent]
        with_group = number == SIGKILL and _group(fields) & self._killed_groups
        if number not in self._dismissals.get(thread, ()) and not orphaned and not with_group:
            self.killed = number, " ".join(fields["Name"])

    def _opens_signalfd(self, thread: int, mask_at: int) -> None:
        mask = int.from_bytes(_memory(thread, mask_at, 8), "little")
        if mask & ~sum(1 << (number - 1) for number in HARMLESS):
            self._stepped.add(thread)
            for other in os.listdir(f"/proc/{thread}/task"):
                self._step(int(other))

    def _step(self, thread: int) -> None:
        if thread not in self._stepped:
            self._stepped.add(thread)
            _libc.ptrace(PTRACE_INTERRUPT, thread, None, None)  # in case it is running

    def _at_call(self, thread: int) -> None:
        moment, value = struct.unpack_from("B23xq", _ask(PTRACE_GET_SYSCALL_INFO, thread))
        if moment == CALL_BEGINS or value <= 0:
            return
        call, first, address, _ = _call_of(thread)
        taken = []
        if call == CALLS.sigtimedwait and address:
            taken = [_sent(_memory(thread, address, SIGINFO_BYTES))]
        elif call == CALLS.sigtimedwait and value in REQUESTS:
            fields = describe(thread)
            if self._was_due(process := int(fields["Tgid"][0]), value):
                self._dismissals.setdefault(process, set()).add(value)
            else:
                self._from_outside(value, fields)
        elif call == CALLS.read and "[signalfd]" in os.readlink(f"/proc/{thread}/fd/{first}"):
            taken = list(struct.iter_unpack("I4xiI112x", _memory(thread, address, value)))
        for number, code, sender in taken:
            if number not in HARMLESS:
                self._gets(thread, number, code, sender)

    def _gets(self, thread: int, number: int, code: int, sender: int) -> None:
        from_process = code in (SI_USER, SI_QUEUE, SI_TKILL)
        if not from_process and (code != SI_KERNEL or number not in (SIGHUP, SIGXCPU)):
            return  # a timer or a fault, which matters only if the process dies of it
        fields = describe(thread)
        name, process = " ".join(fields["Name"]), int(fields["Tgid"][0])
        self.leaves(process)
        due = from_process and self._was_due(process, number)
        if from_process and sender == thread and number != SIGPIPE:
            return  # nor does one that it raises itself
        ended_at = self._ended.get(sender)
        ours = ended_at is not None and (due or time.monotonic() < ended_at + ID_UNUSED_S)
        # In a container's PID namespace, a sender outside it is 0.
        numbers = fields.get("NStgid", fields["Tgid"])
        contained = len(numbers) > 1 and sender
        if number == SIGXCPU and not from_process:
            self.killed = self.killed or (number, name)
        elif not from_process or contained or sender in self._live or ours:
            if sender != int(numbers[-1]) or number == SIGPIPE:
                self._dismissals.setdefault(process, set()).add(number)
        else:
            self._from_outside(number, fields)

    def _from_outside(self, number: int, fields: dict[str, list[str]]) -> None:
        if not int(fields["SigIgn"][0], 16) >> (number - 1) & 1:
            self.signalled = self.signalled or (number, " ".join(fields["Name"]))

    def _was_due(self, process: int, number: int) -> bool:
        """Whether the command has sent it this signal, which is then due no more."""
        if not (due := self._due.get(process)) or not due[number]:
            return False
        due[number] -= 1
        return True

    def _will_send(self, thread: int, call: int, target: int, number: int) -> None:
        if number == SIGKILL:  # which is never seen to arrive
            self.sends(thread, call, target, number)
            return
        sender = describe(thread)
        if call == CALLS.prctl:  # in place of any KILL that it has asked for
            self._tied.pop(int(sender["Tgid"][0]), None)
        to_itself = call in (CALLS.prctl, CALLS.tkill)
        victims = {int(sender["Tgid"][0])} if to_itself else self._victims(thread, call, target)
        for victim in victims:
            self._due.setdefault(victim, Counter())[number] += 1

    def sends(self, thread: int, call: int, target: int, number: int) -> None:
        """One of the command's processes is about to send a signal, or to ask for one."""
        sender = describe(thread)
        process = int(sender["Tgid"][0])
        if call == CALLS.prctl:
            self._tied[process] = sender["PPid"][0], number
            return
        to_group = call == CALLS.kill and target <= 0
        for victim in self._victims(thread, call, target):
            self.leaves(victim)
            if to_group or victim != process:
                self._dismissals.setdefault(victim, set()).add(number)
            if to_group and number == SIGKILL:
                with contextlib.suppress(OSError):
                    self._killed_groups |= _group(describe(victim))
            if victim == process and number == SIGKILL:
                self.pipelines.kills_itself(process, number, name_of(process))

    def _victims(self, thread: int, call: int, target: int) -> set[int]:
        if call == CALLS.pidfd_send_signal:
            return pid_of_pidfd(thread, target)
        groups = describe(thread).get("NSpgid", [])  # which some kernels do not show
        if target > 0:
            return self.named(thread, target) if len(groups) > 1 else {target} & self._live
        return self.named(thread, -target or int(groups[-1]), "NSpgid") if groups else {*self._live}

    def named(self, by: int, number: int, field: str = "NStgid") -> set[int]:
        """The processes whose id, or group, is `number` in the PID namespace of thread `by`."""
        depth, found = len(describe(by)[field]) - 1, set()
        for thread in self._live:
            with contextlib.suppress(OSError):
                if describe(thread)[field][depth : depth + 1] == [str(number)]:
                    found.add(thread)
        return found
