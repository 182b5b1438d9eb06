"""Records how each of a command's processes ends, and every signal that reaches one from outside.

The command's exit status does not tell: a shell reports only the last stage of a pipeline, and a
program may exit with 0 on TERM. So a runner traces its command. The kernel stops a traced process
when it forks, execs or gets a signal, and otherwise lets it run at full speed.

A signal says who sent it, except KILL, one that is left pending, and one that `sigwait` takes
without asking. A seccomp filter therefore shows the runner the signals that the command itself
sends, and any other is the machine's. It also shows each `sigwait` and `signalfd`, which take a
signal without a stop; each change of standard input, for `roles`; and each removal of a file,
which can then no longer be asked whether its disk has lost any of it. Bash calls `getppid` once it
is loaded, and gets its `Breakpoint` then.

This file imports only the standard library, as the supervisor does.
"""

import contextlib
import ctypes
import math
import os
import struct
import time
from collections import Counter, OrderedDict
from collections.abc import Callable
from signal import (
    SIGBUS,
    SIGCHLD,
    SIGCONT,
    SIGFPE,
    SIGHUP,
    SIGILL,
    SIGINT,
    SIGKILL,
    SIGPIPE,
    SIGQUIT,
    SIGSEGV,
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

from carousel.worker import cuts, proc, ptrace, resuming, seccomp
from carousel.worker.roles import Process
from carousel.worker.seccomp import ALLOW, CALLS, TRACE
from carousel.worker.shell_memory import SKIPS_COMMAND
from carousel.worker.verdict import SKIPPED_COMMAND, End, Stopper

MARK_RETURNS, RETURNED = 1, SIGTRAP | 0x80  # an option, and the stops that it marks
EVENT_FORK, EVENT_VFORK, EVENT_CLONE, EVENT_SECCOMP, EVENT_STOP = 1, 2, 3, 7, 128
EVENT_EXEC = 4
BIRTHS = (EVENT_FORK, EVENT_VFORK, EVENT_CLONE)
KILL_WITH_TRACER = 1 << 20
SI_USER, SI_QUEUE, SI_TKILL, SI_KERNEL = 0, -1, -6, 0x80
SIGINFO_BYTES = 128
CALL_INFO, CALL_BEGINS = struct.Struct("B23x6q"), 1
# A batch system suspends and resumes a job with these, and its processes' parents get such CHLDs.
SUSPENDING = {SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU}
CHILD_SUSPENDED = {(SIGCHLD, os.CLD_STOPPED), (SIGCHLD, os.CLD_CONTINUED)}
HARMLESS = {*SUSPENDING, SIGCHLD, SIGURG, SIGWINCH}  # none asks a program to end
# People and batch systems ask for an end with these. Others, of an unknown sender, are timers'.
REQUESTS = (SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGTERM, SIGXCPU)
# A program that exits after one of these has survived it, as `dd` does a USR1.
SURVIVABLE = {SIGPIPE, SIGUSR1, SIGUSR2}
FAULTS = {SIGBUS, SIGFPE, SIGILL, SIGSEGV}  # each is a crash, even if the program catches it
# So many kinds of handled failure are counted apart. Any further ones are counted under one name,
# so that `may_fail` can hold them all.
MOST_HANDLED, OTHERS = 64, End("(others)", 1)
# A signal can be taken after its sender has ended, so this many of the ended are remembered.
REMEMBERED = 1_024
MOST_FOLDERS = 1_000
BUSY_S = 1.0  # for so long after a stop, a thread may take a signal that has woken another
ID_UNUSED_S = 1.0  # after that, an ended process's id may be a stranger's

# The calls that send a signal take it second, except `tgkill`.
FILTER = seccomp.program(
    *((call, (None, 0), TRACE) for call in (CALLS.dup2, CALLS.dup3)),
    (CALLS.close, (0,), TRACE),
    (CALLS.exit_group, (), TRACE),
    (CALLS.getppid, (), TRACE),
    (CALLS.unlink, (), TRACE),
    (CALLS.unlinkat, (None, None, 0), TRACE),
    (CALLS.sigtimedwait, (), TRACE),
    (CALLS.signalfd, (), TRACE),
    *((CALLS.kill, (None, number), ALLOW) for number in (0, *HARMLESS)),
    (CALLS.kill, (), TRACE),
    (CALLS.sigqueue, (), TRACE),
    (CALLS.pidfd_send_signal, (), TRACE),
    *((CALLS.tkill, (None, number), TRACE) for number in REQUESTS),
    *((CALLS.tgkill, (None, None, number), TRACE) for number in REQUESTS),
)


def seize(pid: int) -> bool:
    """Trace a process and all that it starts. False where the machine forbids that."""
    options = sum(1 << event for event in (*BIRTHS, EVENT_EXEC, EVENT_SECCOMP)) | KILL_WITH_TRACER
    return ptrace.order(ptrace.SEIZE, pid, options | MARK_RETURNS)


def show_own_kills() -> None:
    """For a traced process, before its exec."""
    seccomp.install(FILTER)


def _call_of(thread: int) -> list[int]:
    """Give the system call that a stopped thread is about to make, and five of its arguments."""
    with contextlib.suppress(OSError):  # it takes Linux 5.3, and also works for a closed process
        return _call_info(thread)[1:]
    if len(words := proc.read(thread, "syscall").split()) < 6:  # it has been killed meanwhile
        raise ProcessLookupError
    return [int(word, 0) for word in words[:6]]


def _call_info(thread: int) -> list[int]:
    """Give the moment of a stop in a call, then the call and its arguments, or else its result."""
    return [*CALL_INFO.unpack(ptrace.ask(ptrace.GET_SYSCALL_INFO, thread, CALL_INFO.size))]


def _sent(siginfo: bytes) -> tuple[int, int, int]:
    """Give a signal's number, its code and its sender."""
    return struct.unpack_from("i4xi4xi", siginfo)


class Tracer:
    """It collects facts, and judges nothing: that is for `verdict`."""

    def __init__(self, command: int, before_removal: Callable[[], object] = bool) -> None:
        self._before_removal = before_removal
        self.counts: Counter[End] = Counter()  # each failure once, with its role at that time
        self.signalled: tuple[int, str] | None = None  # the first signal from outside, and to whom
        self.cut_short = ""  # a process that may have lost part of a write
        self.stops_at_each_call = False
        self.removed_in: set[str] = set()  # folders
        self._ended_cpu_s = 0.0
        self._ends: dict[End, Process] = {}  # each kind once, in order
        self._processes: dict[int, Process] = {}  # the lately ended too
        self._process(command)
        self._live = {command}  # threads too
        self._exiting: set[int] = set()  # those that have asked to end their process
        self._early: set[int] = set()  # those whose birth the parent has yet to report
        self._ended: OrderedDict[int, float] = OrderedDict()  # and when
        # By process: the signals that the command has sent it, and that it has not taken yet.
        self._due: dict[int, Counter[int]] = {}
        self._pending: dict[int, int] = {}  # by process: its blocked signals that were last seen
        self._told: dict[int, dict[int, Stopper]] = {}  # by process: the signals that it has taken
        self._senders: dict[int, dict[int, Stopper]] = {}  # likewise: those that it has been sent
        # A KILL for a group also reaches the children that are born while it is on its way.
        self._killed_groups: set[int] = set()
        # Threads that may read a signal from a signalfd. They stop at every system call.
        self._stepped: set[int] = set()
        self._asked: set[int] = set()  # shells that do so until their `$!` can be trusted
        self._jumping: set[int] = set()  # shells that lack their breakpoint until their next stop
        self._calls: dict[int, list[int]] = {}  # by thread: one that may return with a signal
        self._put_off: dict[int, list[int]] = {}  # by thread: one whose path cannot be read yet
        self._resumer, self._cuts = resuming.Resumer(), cuts.Cuts()
        self._busy_until: dict[int, float] = {}  # by thread
        self._was_suspended = False  # from outside
        self._resumed_at = 0.0  # after its last STOP. It is infinite until then

    def stopped(self, thread: int, status: int) -> None:
        """Look at a stopped thread, and let it go on as if nobody had."""
        event, number = status >> 8, status & 0xFF
        new, waits = thread not in self._live, False
        if new:
            self._born(thread)
            self._early.add(thread)
        # It may be killed at any moment, and its end is then reported in its turn.
        with contextlib.suppress(OSError):
            if thread in self._jumping:
                self._jumping.discard(thread)
                self._process(thread).insert_breakpoint()
            if event in (0, EVENT_STOP):
                self._look_at_call(thread, is_disturbed=number != RETURNED)
            else:
                self._busy_until[thread] = time.monotonic() + BUSY_S
        with contextlib.suppress(OSError):
            # A birth is reported by the parent and by the child, in either order.
            if new and (fields := proc.Status(thread)).process == thread:
                self._is_process(thread, fields.parent, fields)
            if event in BIRTHS:
                self._forked(thread, is_process=event != EVENT_CLONE)
            elif event == EVENT_EXEC:
                self._execed(thread)
            elif event == EVENT_SECCOMP:
                self._filtered(thread, call := _call_of(thread))
                waits = call[0] == CALLS.sigtimedwait or thread in self._put_off
            elif number == RETURNED:
                self._at_call(thread)
            elif status == SIGTRAP and self._is_at_breakpoint(thread):
                number, waits = 0, True
            elif not event:
                self._takes(thread, *_sent(ptrace.ask(ptrace.GETSIGINFO, thread, SIGINFO_BYTES)))
        steps = waits or self.stops_at_each_call or thread in self._stepped or thread in self._asked
        is_followed = self._cuts.follows(thread) or self._resumer.follows(thread)
        onward = ptrace.SYSCALL if steps or is_followed else ptrace.CONT
        if event == EVENT_STOP and number != SIGTRAP:
            onward = ptrace.LISTEN
        ptrace.order(onward, thread, 0 if event or number == RETURNED else number)

    def stop_at_each_call(self, is_wanted: bool) -> None:
        """Have every thread stop before and after each of its system calls, or no longer."""
        for thread in self._live if is_wanted and not self.stops_at_each_call else ():
            ptrace.interrupt(thread)
        self.stops_at_each_call = is_wanted

    def was_held_up(self, since: float) -> None:
        """The runner has been suspended. Unless the command got a STOP, that was a freeze."""
        if self._resumed_at >= since:
            return
        for pid, process in self._processes.items():
            with contextlib.suppress(OSError):
                ran = self._ended.get(pid, since) >= since
                if ran and (process.is_piped or (process.runs and cuts.may_wait_to_write(pid))):
                    self.cut_short = self.cut_short or process.program

    def ended(self, thread: int, status: int) -> None:
        """Note an end, before the thread is reaped. `status` is negative for a signal."""
        if thread in self._ended:  # an orphan is reported a second time, to its new parent
            return
        if self._cuts.follows(thread) and not status:
            self._is_cut_short(thread)
        with contextlib.suppress(OSError):
            if (fields := proc.Status(thread)).process == thread:
                self._look_for_pending(fields)
                if status:
                    end = End(fields.name, status, stopped_by=self._stopper(fields, status))
                    end = (process := self._process(thread)).failed(end, fields)
                    # Apptainer tries out its helpers, and ends with the command's own status.
                    if not (end.is_handled and process.parent and process.parent.is_apptainer):
                        self._count(end)
                if thread in self._live:
                    self._ended_cpu_s += proc.cpu_s(thread)
                self._goes_to_parent(fields)
        self._gone(thread)

    def has_exited(self, thread: int) -> bool:
        """Return whether `before_removal` was called as the thread began to end its process."""
        return thread in self._exiting

    def orphaned(self, pid: int) -> None:
        """Note that a process which has ended has fallen to the runner."""
        if process := self._processes.get(pid):
            process.becomes("orphan")

    def processes(self) -> list[int]:
        return [pid for pid in self._live if pid in self._processes]

    def cpu_s(self) -> float:
        """Add up each process's own time. Linux gives a parent only that of children it awaits."""
        total_s = self._ended_cpu_s
        for pid in self.processes():
            with contextlib.suppress(OSError):
                total_s += proc.cpu_s(pid)
        return total_s

    def ends(self) -> list[End]:
        return [
            end._replace(piped_to=process.reader.program) if process.reader else end
            for end, process in self._ends.items()
        ]

    def _look_at_call(self, thread: int, is_disturbed: bool) -> None:
        registers = ptrace.registers(thread)
        if resuming.WORKS_HERE and len(registers) == resuming.REGISTERS.size:
            self._resumer.stopped(thread, resuming.REGISTERS.unpack(registers))
        elif is_disturbed:
            self._cuts.stopped(thread, registers)

    def _is_at_breakpoint(self, thread: int) -> bool:
        shell = self._processes.get(thread)
        if not (shell and shell.breakpoint):
            return False
        if (reason := shell.breakpoint.remove_if_hit(thread)) is None:
            return False
        self._jumping.add(thread)
        if reason == SKIPS_COMMAND:
            self._notice(SKIPPED_COMMAND, shell)
        return True

    def _is_suspended(self, thread: int, number: int, sender: int) -> None:
        """A thread that a signal wakes returns with no stop if another takes it first."""
        is_contained = len(proc.Status(thread).ids(b"NStgid")) > 1
        is_ours = sender in self._live or sender in self._ended or (is_contained and sender)
        self._was_suspended |= not is_ours
        if number == SIGSTOP and not is_ours:
            self._resumed_at = math.inf
        elif number == SIGCONT:
            self._resumed_at = min(self._resumed_at, time.monotonic())
        if is_ours and not (number == SIGCHLD and self._was_suspended):
            return
        threads = [int(each) for each in os.listdir(f"/proc/{thread}/task")]
        is_busy = max(self._busy_until.get(each, 0) for each in threads) > time.monotonic()
        is_taken = number == SIGSTOP and thread not in self._processes  # it wakes the first thread
        if len(threads) > 1 and (is_busy or is_taken) and cuts.may_wait_to_write(thread):
            self._is_cut_short(thread)

    def _is_cut_short(self, thread: int) -> None:
        self.cut_short = self.cut_short or proc.name_of(thread)

    def _report(self, end: End, process: Process) -> None:
        if not end.is_handled:
            self._ends.setdefault(end, process)

    def _notice(self, end: End, process: Process) -> None:
        """Note a failure that its process may outlive."""
        self._report(end, process)
        self._count(end)

    def _count(self, end: End) -> None:
        if end.stopped_by != "another":
            has_room = end in self.counts or len(self.counts) < MOST_HANDLED
            self.counts[end if has_room or not end.is_handled else OTHERS] += 1

    def _process(self, pid: int) -> Process:
        if pid not in self._processes:
            self._processes[pid] = Process(pid, None, self._report)
        return self._processes[pid]

    def _born(self, thread: int) -> None:
        if thread in self._ended:  # the number is in use again
            self._forget(thread)
        self._killed_groups.discard(thread)  # an id is not used again while a group has it
        self._live.add(thread)

    def _is_process(self, pid: int, parent: int, fields: proc.Status | None) -> None:
        self._processes[pid] = Process(pid, self._processes.get(parent), self._report)
        self._processes[pid].born(fields)

    def _gone(self, thread: int) -> None:
        self._live.discard(thread)
        self._exiting.discard(thread)
        self._asked.discard(thread)
        self._jumping.discard(thread)
        self._stepped.discard(thread)
        self._resumer.forget(thread)
        self._busy_until.pop(thread, None)
        self._put_off.pop(thread, None)
        self._cuts.forget(thread)
        self._calls.pop(thread, None)
        if process := self._processes.get(thread):
            process.ended()
        self._ended[thread] = time.monotonic()
        if len(self._ended) > REMEMBERED:
            self._forget(next(iter(self._ended)))

    def _goes_to_parent(self, ended: proc.Status) -> None:
        """Prepare for the CHLD that the parent of an ended process is about to get."""
        if ended.parent not in self._live or self._live <= self._processes.keys():  # no threads
            return
        parent = proc.Status(ended.parent)
        if parent.ids(b"Threads") != [1] and not parent.has(b"SigCgt", SIGCHLD):
            resuming.expect_signal(ended.parent)

    def _forget(self, pid: int) -> None:
        for table in (
            self._ended,
            self._processes,
            self._told,
            self._senders,
            self._due,
            self._pending,
        ):
            table.pop(pid, None)

    def _forked(self, parent: int, is_process: bool) -> None:
        child = ptrace.other_id(parent)
        new = child not in self._early  # otherwise it may even have ended by now
        self._early.discard(child)
        if new:
            self._born(child)
        if parent in self._stepped and child in self._live:
            self._step(child)
        if new and is_process:
            self._is_process(child, self._leader_of(parent), None)

    def _leader_of(self, thread: int) -> int:
        return thread if thread in self._processes else proc.Status(thread).process

    def _execed(self, process: int) -> None:
        """The thread that did it has taken the process's id, and no end of its own is reported."""
        # Linux then refuses every request until the stop has been collected, and not just seen.
        # No other stop is, since such an exec may have replaced it by then.
        with contextlib.suppress(ChildProcessError):
            os.waitid(os.P_PID, process, os.WSTOPPED | os.WNOHANG)
        self._stepped.discard(process)
        self._resumer.forget(process)
        if (former := ptrace.other_id(process)) != process:
            self._early.discard(former)
            self._gone(former)
        self._process(process).started_program()

    def _filtered(self, thread: int, call: list[int]) -> None:
        """Deal with a call that the filter shows, now or else once it has read its own path."""
        try:
            self._note_call(thread, call[0], call[1:])
        except BlockingIOError:
            self._put_off[thread] = call

    def _note_call(self, thread: int, call: int, arguments: list[int]) -> None:
        first, second, third, *_ = arguments
        if call == CALLS.close or call in (CALLS.dup2, CALLS.dup3):
            if process := self._processes.get(thread):
                process.replaces_input(None if call == CALLS.close else first)
        elif call == CALLS.exit_group:  # which removes its files that have no name
            self._before_removal()
            self._exiting.add(thread)
        elif call == CALLS.getppid:
            if process := self._processes.get(thread):
                process.insert_breakpoint()
        elif call == CALLS.unlink:
            self._removes(thread, proc.AT_FDCWD, first)
        elif call == CALLS.unlinkat:
            self._removes(thread, ctypes.c_int(first).value, second)
        elif call == CALLS.signalfd:
            self._opens_signalfd(thread, second)
        elif call == CALLS.sigtimedwait:
            self._calls[thread] = [call, first, second]
        else:
            number = ctypes.c_int(third if call == CALLS.tgkill else second).value
            self._sends(thread, call, ctypes.c_int(first).value, number)

    def _removes(self, thread: int, start: int, address: int) -> None:
        self._before_removal()
        if len(self.removed_in) < MOST_FOLDERS:
            self.removed_in.add(os.path.dirname(proc.path_named(thread, start, address)))

    def _stopper(self, fields: proc.Status, status: int) -> Stopper:
        told = self._told.get(fields.process, {})
        if status > 0:
            asked = (by for number, by in told.items() if number not in SURVIVABLE)
            return "another" if "another" in asked else ""
        with_group = status == -SIGKILL and self._killed_groups & {*fields.ids(b"NSpgid")[:1]}
        return told.get(-status, "another" if with_group else "")

    def _look_for_pending(self, fields: proc.Status) -> None:
        """A program may stop at a blocked signal, and never take it."""
        pending = fields.signals(b"ShdPnd") & fields.signals(b"SigBlk")
        new = pending & ~self._pending.get(fields.process, 0)
        self._pending[fields.process] = pending
        for number in REQUESTS if new else ():
            if new >> (number - 1) & 1 and not self._was_due(fields.process, number):
                self._from_outside(number, fields)

    def _opens_signalfd(self, thread: int, mask_at: int) -> None:
        with contextlib.suppress(PermissionError):
            mask = int.from_bytes(proc.memory(thread, mask_at, 8), "little")
            if not mask & ~sum(1 << (number - 1) for number in HARMLESS):
                return
        self._stepped.add(thread)
        for other in os.listdir(f"/proc/{thread}/task"):
            self._step(int(other))

    def _step(self, thread: int) -> None:
        if thread not in self._stepped:
            self._stepped.add(thread)
            ptrace.interrupt(thread)  # in case it is running

    def _ask_shell(self, thread: int, call_begins: bool) -> None:
        self._asked.discard(thread)
        if (shell := self._processes.get(thread)) and shell.asks_after_failed_child(call_begins):
            self._asked.add(thread)

    def _at_call(self, thread: int) -> None:
        if put_off := self._put_off.pop(thread, None):
            self._note_call(thread, put_off[0], put_off[1:])
        moment, value, first, second, third, *_ = _call_info(thread)
        goes_on = moment == CALL_BEGINS and self._cuts.follows(thread)
        if goes_on and self._cuts.skips_rest(thread, value, second, third):
            self._is_cut_short(thread)
        if thread in self._asked:
            self._ask_shell(thread, moment == CALL_BEGINS)
        if thread in self._stepped and proc.is_closed(thread):  # what it reads cannot be seen
            self._look_for_pending(proc.Status(thread))
        if moment == CALL_BEGINS:
            self._calls[thread] = [value, first, second]
        elif (call := self._calls.pop(thread, None)) and value > 0:
            if call[0] == CALLS.sigtimedwait:
                self._has_awaited(thread, value, call[2])
            elif call[0] == CALLS.read:
                self._has_read(thread, call[1], call[2], value)

    def _has_awaited(self, thread: int, number: int, info_at: int) -> None:
        """Deal with a signal that `sigwait` has taken. Its sender may not be known."""
        if number in HARMLESS:
            return
        with contextlib.suppress(PermissionError):
            if info_at:
                return self._gets(thread, *_sent(proc.memory(thread, info_at, SIGINFO_BYTES)))
        if number in REQUESTS and self._was_due((fields := proc.Status(thread)).process, number):
            self._is_told(fields.process, number)
        elif number in REQUESTS:
            self._from_outside(number, fields)

    def _has_read(self, thread: int, descriptor: int, address: int, size_bytes: int) -> None:
        if "[signalfd]" in proc.link(thread, descriptor):
            taken = struct.iter_unpack("I4xiI112x", proc.memory(thread, address, size_bytes))
            for number, code, sender in taken:
                if number not in HARMLESS:
                    self._gets(thread, number, code, sender)

    def _takes(self, thread: int, number: int, code: int, sender: int) -> None:
        """Deal with a signal for which a thread has stopped."""
        of_suspension = number in SUSPENDING or (number, code) in CHILD_SUSPENDED
        self._resumer.gets(thread, number, of_suspension)
        if of_suspension:
            with contextlib.suppress(PermissionError):
                self._is_suspended(thread, number, sender)
        elif self._cuts.follows(thread) or not cuts.WORKS_HERE:
            if number == SIGPIPE or proc.Status(thread).has(b"SigCgt", number):  # as by hand
                self._cuts.forget(thread)
            elif not cuts.WORKS_HERE and cuts.may_wait_to_write(thread):
                self._is_cut_short(thread)
        if number == SIGCHLD:
            self._ask_shell(thread, call_begins=False)
        elif number not in HARMLESS:
            self._gets(thread, number, code, sender)

    def _gets(self, thread: int, number: int, code: int, sender: int) -> None:
        from_process = code in (SI_USER, SI_QUEUE, SI_TKILL)
        if not from_process and (code != SI_KERNEL or number not in (SIGHUP, SIGXCPU)):
            # A timer, or a fault with no handler, matters only if the process dies of it.
            if number in FAULTS:
                leader = proc.Status(self._leader_of(thread))
                if leader.has(b"SigCgt", number):
                    end = End(leader.name, -number, is_caught=True)
                    self._notice(end, self._process(leader.process))
            return
        process = (fields := proc.Status(thread)).process
        due = from_process and self._was_due(process, number)
        ids = fields.ids(b"NStgid") or [process]
        if from_process and sender == ids[-1]:  # which is also how a broken pipe sends PIPE
            return
        ended_at = self._ended.get(sender)
        ours = ended_at is not None and (due or time.monotonic() < ended_at + ID_UNUSED_S)
        contained = len(ids) > 1 and sender  # in a PID namespace, a sender outside it is 0
        if number == SIGXCPU and not from_process:  # whatever it does then, it is over its limit
            self._notice(End(fields.name, -number), self._process(process))
        elif from_process and not (contained or sender in self._live or ours):
            self._from_outside(number, fields)
        elif not fields.has(b"SigIgn", number):
            self._is_told(process, number)

    def _is_told(self, process: int, number: int) -> None:
        by = self._senders.get(process, {}).get(number, "another")
        self._told.setdefault(process, {})[number] = by

    def _from_outside(self, number: int, fields: proc.Status) -> None:
        if not fields.has(b"SigIgn", number):
            self.signalled = self.signalled or (number, fields.name)

    def _was_due(self, process: int, number: int) -> bool:
        """Whether the command has sent it this signal, which is then due no more."""
        if not (due := self._due.get(process)) or not due[number]:
            return False
        due[number] -= 1
        return True

    def _sends(self, thread: int, call: int, target: int, number: int) -> None:
        """Note a signal that one of the command's processes is about to send."""
        sender = self._leader_of(thread)
        to_group = call == CALLS.kill and target <= 0
        own = {ancestor.pid for ancestor in self._process(sender).ancestors if ancestor.runs}
        for victim in {sender} if call == CALLS.tkill else self._victims(thread, call, target):
            senders = self._senders.setdefault(victim, {})
            if victim in own:
                senders.setdefault(number, "itself")
            elif victim != sender:
                senders[number] = "another"
            elif to_group:
                self._told.setdefault(victim, {})[number] = "itself"
            if number != SIGKILL:
                self._due.setdefault(victim, Counter())[number] += 1
                continue
            if victim != sender:  # a KILL is never seen to arrive
                self._is_told(victim, number)
            if to_group:
                with contextlib.suppress(OSError):
                    self._killed_groups.update(proc.Status(victim).ids(b"NSpgid")[:1])

    def _victims(self, thread: int, call: int, target: int) -> set[int]:
        if call == CALLS.pidfd_send_signal:
            return {*proc.Status(thread, f"fdinfo/{target}").ids(b"Pid")}
        groups = proc.Status(thread).ids(b"NSpgid")
        if target > 0 and len(groups) <= 1:
            return {target} & self._live
        if not groups:
            return {*self._live}
        # The id is one of the sender's own PID namespace.
        key, wanted = (b"NStgid", target) if target > 0 else (b"NSpgid", -target or groups[-1])
        found = set()
        for other in self._live:
            with contextlib.suppress(OSError):
                if proc.Status(other).ids(key)[len(groups) - 1 : len(groups)] == [wanted]:
                    found.add(other)
        return found
