"""Sees how each of a command's processes ends, on a machine that forbids `ptrace`.

A process that has ended shows its status in /proc until its parent reaps it. So a seccomp filter
holds each `wait` until the keeper has looked. The filter also shows each `exit`, so a process that
is gone unseen, and did not exit, was killed. And it shows each signal that the command sends.
This file imports only the standard library, as the warden does.
"""

import contextlib
import fcntl
import math
import os
import select
import signal
import socket
import struct
import time

from carousel.worker import seccomp
from carousel.worker.seccomp import ALLOW, CALLS, NOTIFY, PR_SET_PDEATHSIG
from carousel.worker.tracer import Tracer, describe, pid_of_pidfd

RECEIVE, RESPOND = 0xC050_2100, 0xC018_2101  # the listener's ioctls
NOTIFICATION_BYTES, GO_ON = 80, 1
WAIT_FOR_ALL = 0x4000_0000
HELD_OPTIONS = os.WEXITED | os.WUNTRACED | os.WCONTINUED | WAIT_FOR_ALL
ANY_CHILD = -1
# Places in /proc/PID/stat, after the name.
STATE, PARENT, GROUP, USER_TICKS, SYSTEM_TICKS, EXIT_STATUS = 0, 1, 2, 11, 12, 49
LOOK_S, SETTLE_LOOK_S, SETTLE_AT_MOST_S, DYING_S = 0.25, 0.001, 1.0, 0.1

FILTER = seccomp.program(
    (CALLS.wait4, (), NOTIFY),
    (CALLS.waitid, (), NOTIFY),
    (CALLS.exit_group, (), NOTIFY),
    (CALLS.kill, (None, 0), ALLOW),
    (CALLS.kill, (), NOTIFY),
    (CALLS.pidfd_send_signal, (), NOTIFY),
    (CALLS.prctl, (PR_SET_PDEATHSIG,), NOTIFY),
)


def show_waits(keeper: socket.socket) -> None:
    """For the command's process, before its exec. It sends no listener if it can have none."""
    listener = seccomp.install(FILTER, seccomp.NEW_LISTENER | seccomp.UNINTERRUPTED_ONCE_HEARD)
    socket.send_fds(keeper, [b"."], [listener] * (listener >= 0))


def _stat(pid: int) -> list[bytes] | None:
    with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
        return file.read().rpartition(b")")[2].split() or None
    return None


def _signalled(thread: int) -> bool:
    """Whether it has a signal to act on, or is gone."""
    with contextlib.suppress(OSError):
        fields = describe(thread)
        own, shared, blocked = (int(fields[key][0], 16) for key in ("SigPnd", "ShdPnd", "SigBlk"))
        return bool((own | shared) & ~blocked)
    return True


class _Wait:
    def __init__(
        self, thread: int, process: int, child: int, group: bytes | None, call: int, options: int
    ) -> None:
        self.thread, self.process, self.child = thread, process, child
        self.group = group  # if it is only for the children in one
        self.blocks, self.for_stops = not options & os.WNOHANG, options & os.WUNTRACED
        self.only_polls = call == CALLS.wait4 and options == os.WNOHANG  # so it may return 0
        self.in_vain = False  # it has children, and none had ended at the last look
        self.settled_by = math.inf
        self.ticks: dict[int, int] = {}  # of the children that were running


class WaitWatcher:
    """It tells `tracer` what a trace would have. Call `look` once it is readable or `due`."""

    def __init__(self, listener: int, tracer: Tracer) -> None:
        self._listener, self._tracer, self._events = listener, tracer, select.epoll()
        self._events.register(listener, select.EPOLLIN)
        self._family = {os.getpid()}  # the keeper's descendants that have not been reaped
        self._living: dict[int, int] = {}  # by pidfd
        self._exited: set[int] = set()
        self._listed: set[tuple[str, int]] = set()  # every process, with its folder's inode
        self._held: dict[int, _Wait] = {}  # by notification
        self.blinded_by = ""  # a process whose children the kernel reaps, with no wait to hold
        self.due = time.monotonic() + LOOK_S

    def fileno(self) -> int:
        return self._events.fileno()

    def look(self) -> None:
        if time.monotonic() >= self.due:
            self._find_descendants()
            self.due = time.monotonic() + LOOK_S
        for descriptor, events in self._events.poll(0):
            if descriptor != self._listener:
                continue
            if events & select.EPOLLIN:
                self._hear()
            else:  # no process is left
                self._events.unregister(descriptor)
        self._see_ends()
        for notification, wait in list(self._held.items()):
            if self._may_reap(wait):
                del self._held[notification]
                self._see_ends()
                # The kernel would look later, and might reap a child that has ended unseen since.
                self._answer(notification, 0 if wait.only_polls and wait.in_vain else GO_ON)

    def _see_ends(self) -> None:
        for pidfd, _ in self._events.poll(0):
            if pid := self._living.pop(pidfd, 0):
                self._events.unregister(pidfd)
                os.close(pidfd)
                if stat := _stat(pid):
                    self._tracer.ended(pid, os.waitstatus_to_exitcode(int(stat[EXIT_STATUS])))
                elif pid not in self._exited:
                    self._tracer.vanished(pid)

    def _find_descendants(self) -> None:
        with os.scandir("/proc") as entries:
            listed = {(entry.name, entry.inode()) for entry in entries if entry.name.isdigit()}
        gone = {int(name) for name, _ in self._listed - listed}
        new = {int(name): _stat(int(name)) for name, _ in listed - self._listed}
        self._see_ends()
        self._family -= gone - {os.getpid(), *self._living.values()}
        self._exited &= self._family | new.keys()
        self._listed = listed
        while born := [
            pid
            for pid, stat in new.items()
            if stat and pid not in self._family and int(stat[PARENT]) in self._family
        ]:
            for pid in born:
                self._family.add(pid)
                with contextlib.suppress(ProcessLookupError):
                    self._living[pidfd := os.pidfd_open(pid)] = pid
                    self._events.register(pidfd, select.EPOLLIN)
                    self._tracer.born(pid)

    def _hear(self) -> None:
        told = bytearray(NOTIFICATION_BYTES)
        try:
            fcntl.ioctl(self._listener, RECEIVE, told)
        except (FileNotFoundError, InterruptedError):  # a signal has interrupted the call
            return
        notification, thread, call = struct.unpack_from("QI4xi", told)
        arguments, flags = struct.unpack_from("32x" + "i4x" * 4, told), GO_ON
        with contextlib.suppress(OSError):  # the caller may be killed at any moment
            fields = describe(thread)
            process = int(fields["Tgid"][0])
            if int(fields["SigIgn"][0], 16) >> signal.SIGCHLD - 1 & 1:
                self.blinded_by = " ".join(fields["Name"])
            if call == CALLS.exit_group:
                self._exited.add(process)
                self._tracer.leaves(process)
            else:
                self._find_descendants()
            if call in (CALLS.wait4, CALLS.waitid):
                if wait := self._wait(thread, process, call, arguments):
                    self._held[notification] = wait
                    return
            elif call != CALLS.exit_group:
                self._tracer.sends(thread, call, *arguments[:2])
                if call == CALLS.kill and self._kill_for(thread, process, *arguments[:2]):
                    flags = 0  # the call returns 0
        self._answer(notification, flags)

    def _kill_for(self, thread: int, process: int, target: int, number: int) -> bool:
        """Signal a child in the place of a parent that handles SIGCHLD, and await its end.

        That SIGCHLD would otherwise interrupt the parent's next `kill` before it is heard here.
        """
        handles = int(describe(thread)["SigCgt"][0], 16) >> signal.SIGCHLD - 1 & 1
        victims = self._tracer.named(thread, target) if handles and target > 0 else ()
        for pidfd, pid in self._living.items():
            if pid in victims and (stat := _stat(pid)) and int(stat[PARENT]) == process:
                signal.pidfd_send_signal(pidfd, number)
                select.select([pidfd], [], [], DYING_S)
                return True
        return False

    def _wait(self, thread: int, process: int, call: int, given: tuple[int, ...]) -> _Wait | None:
        """None for a wait of a rare kind, which goes on at once."""
        kind, number, options = os.P_PID, given[0], given[2]
        if call == CALLS.waitid:
            kind, number, options = given[0], given[1], given[3]
        elif number <= 0:
            kind, number = os.P_ALL if number == ANY_CHILD else os.P_PGID, -number
        group = None
        if kind == os.P_ALL:
            children = {ANY_CHILD}
        elif kind == os.P_PGID:
            members = self._tracer.named(thread, number, "NSpgid") if number else {process}
            group = next((stat[GROUP] for stat in map(_stat, members) if stat), None)
            children = {ANY_CHILD} if group else set()
        elif kind == os.P_PIDFD:
            children = pid_of_pidfd(thread, number)
        else:
            by_id = kind == os.P_PID and number > 0
            children = self._tracer.named(thread, number) if by_id else set()
        if len(children) != 1 or options & ~(HELD_OPTIONS | os.WNOHANG):
            return None
        return _Wait(thread, process, children.pop(), group, call, options)

    def _may_reap(self, wait: _Wait) -> bool:
        candidates = self._family if wait.child == ANY_CHILD else [wait.child]
        children = {
            pid: stat
            for pid in candidates
            if (stat := _stat(pid))
            and int(stat[PARENT]) == wait.process
            and wait.group in (None, stat[GROUP])
        }
        living = children.keys() & self._living.values()
        stopped = wait.for_stops and any(stat[STATE] == b"T" for stat in children.values())
        wait.in_vain = bool(children) and living == children.keys() and not stopped
        if wait.blocks and wait.in_vain and not _signalled(wait.thread):
            return False
        # The kernel may reap another child than the one that was seen to end. The likely one is a
        # writer that its reader's end has just woken. So each that runs gets a turn first.
        now = time.monotonic()
        wait.settled_by = min(wait.settled_by, now + SETTLE_AT_MOST_S)
        for pid in living if now < wait.settled_by else ():
            ticks = int(children[pid][USER_TICKS]) + int(children[pid][SYSTEM_TICKS])
            if children[pid][STATE] in b"RZ" and wait.ticks.setdefault(pid, ticks) + 1 >= ticks:
                self.due = min(self.due, now + SETTLE_LOOK_S)
                return False
        return True

    def _answer(self, notification: int, flags: int = GO_ON) -> None:
        with contextlib.suppress(FileNotFoundError):  # the caller has been killed
            fcntl.ioctl(self._listener, RESPOND, struct.pack("QqiI", notification, 0, 0, flags))
