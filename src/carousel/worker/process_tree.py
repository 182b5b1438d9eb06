"""The processes of one command, as their runner starts, follows and ends them."""

import contextlib
import errno
import fcntl
import math
import os
import resource
import select
import signal
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

from carousel.protocol import excuses
from carousel.worker import (
    footprint,
    fullness,
    proc,
    reaping,
    resuming,
    suspension_watch,
    tracer,
    verdict,
)
from carousel.worker.growth import Growth
from carousel.worker.log import Log
from carousel.worker.orders import Answer, LogEnd, Order, Setup
from carousel.worker.spawning import Child
from carousel.worker.verdict import End
from carousel.worker.worker_socket import READ_BYTES, WorkerSocket

LOG_TAIL_BYTES = 4_096
LIVE_TAIL_BYTES = 16_384
WEIGH_S, WEIGH_REST_FACTOR = 1.0, 200  # between two sums of their memory; or times what one took
EVENTS_AT_ONCE = 100  # then the clock, the log and the worker get their turn
NAMED_AT_MOST = 10
AWAIT_CODE_S = 3_600.0  # for the exit code of a command that cannot commit, and has no time limit
CANNOT_TRACE = errno.ENOSYS
UNTRACEABLE = (
    "this machine forbids ptrace, so a crash or a signal inside the command would go unseen. Only "
    "campaigns with `trace_processes = false` can run here"
)
# With no trace there is no telling who ended an orphan, so these pass for the command's own doing.
UNTRACED_STOPS = (0, -signal.SIGTERM, -signal.SIGPIPE, 128 + signal.SIGPIPE)
LOOK = os.WEXITED | os.WNOHANG | os.WNOWAIT

Reminder = Callable[[], float]  # does what is due, and says when to call it again


class ProcessTree:
    """Making one raises OSError if the command's process cannot be made or traced.

    The processes inherit a tripwire: one end of a pipe whose other end stays open while this
    runner lives. When that closes, the kernel itself kills the command's process group.
    """

    def __init__(self, order: Order, setup: Setup, worker_socket: WorkerSocket, woken: int) -> None:
        self.status: int | None = None  # the command's own
        self._peak_bytes, self._cpu_s = 0, 0.0
        self._worker_socket, self._woken = worker_socket, woken
        self._orphans: Counter[End] = Counter()  # all that is seen with no trace
        self._standing: Counter[End] = Counter()  # failures that count for every answer
        self._signals: set[int] = set()  # that have reached the runner
        self._given_up = False
        self._runs, self._dirtied_before = True, _dirtied_bytes()
        os.chdir(order.cwd)
        self._log, self._log_end = os.pipe()
        self._tripwire, self._taut = os.pipe()
        os.set_inheritable(self._tripwire, True)
        self._child = Child(order, setup, self._log_end)
        self.pid = self._child.pid
        fcntl.fcntl(self._tripwire, fcntl.F_SETOWN, -self.pid)
        fcntl.fcntl(self._tripwire, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(self._tripwire, fcntl.F_SETFL, os.O_ASYNC)
        self._traced = order.trace and setup.may_trace and tracer.seize(self.pid)
        if order.trace and not self._traced:
            self.kill()
            raise OSError(CANNOT_TRACE, UNTRACEABLE)
        self._child.release()
        os.chdir("/")
        self._scratch, self._look_at_disk = order.scratch, partial(fullness.look, order.scratch)
        self._tracer = tracer.Tracer(self.pid, self._look_at_disk)
        self._printed = Log(keep=False)
        processes = self._tracer.processes if self._traced else _descendants
        self._growth = Growth(worker_socket, processes, order)
        self._sources = select.poll()
        for source in (woken, self._log, worker_socket.descriptor):
            self._sources.register(source, select.POLLIN)

    def follow(self, order: Order, remind: Reminder, until: int = -1) -> bool:
        """Tend the processes until the command is over, or its time is. True instead, once the
        descriptor `until` is readable.
        """
        self._printed = Log(keep=bool(order.keep_log))
        self._deadline = time.monotonic() + (order.time_limit_s or math.inf)
        self._weigh_at, self._peak_bytes = time.monotonic() + WEIGH_S, 0
        self._calm_at, self._awake_ns = time.monotonic(), suspension_watch.awake_ns()
        return self.follow_on(order, remind) if until < 0 else self.follow_to(order, remind, until)

    def follow_to(self, order: Order, remind: Reminder, until: int) -> bool:
        """Go on after `follow`, likewise."""
        self._sources.register(until, select.POLLIN)
        try:
            return self.follow_on(order, remind)
        finally:
            self._sources.unregister(until)

    def follow_on(self, order: Order, remind: Reminder, lingers: bool = False) -> bool:
        """Go on after `follow`. If it `lingers`, its work is done, and it should end soon."""
        due, called = 0.0, False
        look_at = time.monotonic() + self._disk_is_safe_for_s()
        while self._runs and not self.status and not called:
            if (now := time.monotonic()) >= self._deadline:
                break
            if self.status == 0 or lingers:
                self._deadline = min(self._deadline, now + order.linger_s)
            if now >= due:
                due = remind()
            if now >= look_at:
                self._look_at_disk()
                look_at = now + self._disk_is_safe_for_s()
            if now >= self._weigh_at:
                self._weigh()
                self._look_at_disk()
                if (last_chance := now + self._patience_s(order)) < self._deadline:
                    self._given_up, self._deadline = True, last_chance
            while self._worker_socket.wants_log():
                self._worker_socket.send(LogEnd(self._printed.end(LIVE_TAIL_BYTES)))
            wake_at = min(self._deadline, due, look_at, self._weigh_at, self._growth.check(now))
            for source, _ in self._sources.poll(1_000 * max(wake_at - now, 0)):
                if source == self._woken:
                    self._signals.update(reaping.take_signals(source))
                    self._runs = self._growth.must_wait or self._attend()
                elif source == self._log:
                    self._printed.add(os.read(source, READ_BYTES))
                elif source == self._worker_socket.descriptor:
                    self._worker_socket.read()
                else:
                    called = True
            self._look_for_suspension(wake_at)
        return called

    def _look_for_suspension(self, due: float) -> None:
        """One may have cut a write short. Its time, past when a look was `due`, is not counted."""
        since, before_ns = self._calm_at, self._awake_ns
        self._calm_at, self._awake_ns = time.monotonic(), suspension_watch.awake_ns()
        if self._awake_ns == before_ns:
            return
        self._deadline += max(self._calm_at - max(due, since), 0)
        self._signals.add(signal.SIGCONT)
        self._runs = self._runs and (self._growth.must_wait or self._attend())
        self._tracer.was_held_up(since)

    def _disk_is_safe_for_s(self) -> float:
        safe_s = fullness.safe_for_s(self._scratch)
        self._tracer.stop_at_each_call(self._traced and safe_s <= fullness.LEAST_GAP_S)
        return safe_s

    def _weigh(self) -> None:
        """The kernel keeps each process's own peak, but not that of several together."""
        began_s = time.thread_time()
        self._peak_bytes = footprint.raised_peak(self._peak_bytes, _descendants())
        rest_s = max(WEIGH_REST_FACTOR * (time.thread_time() - began_s), WEIGH_S)
        self._weigh_at = time.monotonic() + rest_s

    def _patience_s(self, order: Order) -> float:
        """Say how much longer it may run. It may be waiting for ever for a process that has failed.

        That is not so for a stage or a child, whose reader or parent sees it end.
        """
        if self._signalled() or self._tracer.cut_short:
            return order.linger_s
        failed = verdict.failures(self._ends(), self._counts(), excuses.parse(order.may_fail))
        if not any(end.crashed or end.role in ("job", "orphan") for end in failed):
            return math.inf
        return (order.time_limit_s or AWAIT_CODE_S) if order.awaits_code else order.linger_s

    def _ends(self) -> list[End]:
        return self._tracer.ends() or list(self._orphans)

    def _counts(self) -> Counter[End]:
        return self._tracer.counts + self._orphans + self._standing

    def keep_failures(self) -> None:
        """Have the failures so far count for every answer, and not only for the next."""
        self._standing, self._tracer.counts = self._standing + self._tracer.counts, Counter()

    def _signalled(self) -> tuple[int, str] | None:
        """What reaches a runner was sent to the whole job. A trace shows if a drain did harm."""
        signals = self._signals - {signal.SIGCHLD}
        if self._traced:
            signals.discard(signal.SIGUSR1)
        if self._traced and resuming.WORKS_HERE:  # otherwise a suspension may have cut a write
            signals -= tracer.SUSPENDING
        return self._tracer.signalled or ((min(signals), "the job") if signals else None)

    def add_to_log(self, text: str) -> None:
        self._printed.add(text.encode())

    def is_undisturbed(self) -> bool:
        """Whether the command's own process lives, has left no orphan, and awaits no tracer."""
        if self.status is not None or self._tracer.cut_short or os.waitid(os.P_ALL, 0, LOOK):
            return False
        return proc.read(me := os.getpid(), f"task/{me}/children").split() == [b"%d" % self.pid]

    def answer(self, order: Order, status: int | None) -> Answer:
        """Tell what has happened since `follow`."""
        while ready := [x for x, _ in self._sources.poll(0) if x != self._worker_socket.descriptor]:
            if self._log in ready:
                self._printed.add(os.read(self._log, READ_BYTES))
            if self._woken in ready:
                self._signals.update(reaping.take_signals(self._woken))
                self._runs = self._runs and self._attend()
        signalled, self._signals = self._signalled(), set()
        try:
            if order.keep_log and status == 0:
                self._printed.save(order.keep_log)
        except OSError as error:
            return Answer(f"the log cannot be kept: {error}", errno=error.errno)
        removed_in, self._tracer.removed_in = self._tracer.removed_in, set()
        counts, self._tracer.counts = self._counts(), Counter()
        before_s, self._cpu_s = self._cpu_s, self._tracer.cpu_s() if self._traced else 0
        return Answer(
            self._printed.end(LOG_TAIL_BYTES),
            status,
            traced=self._traced,
            signalled=signalled,
            ends=self._ends(),
            counts=counts,
            cut_short=self._tracer.cut_short,
            given_up=self._given_up and status is None,
            removed_in=list(removed_in),
            peak_bytes=self._peak_bytes,
            cpu_ms=round(1_000 * self._cpu_s) - round(1_000 * before_s),
        )

    def end(self, order: Order) -> Answer:
        """Kill whatever is left, and tell how the command went."""
        left: list[str] = []
        if self._runs:
            left = [proc.name_of(pid) for pid in proc.children_of(os.getpid())] or ["?"]
        self.kill()
        answer = self.answer(order, self.status)
        answer.left = left[:NAMED_AT_MOST]
        answer.written_bytes = _dirtied_bytes() - self._dirtied_before
        if failure := self._child.failure():
            answer.errno, answer.tail = failure
        for descriptor in (self._log, self._log_end, self._tripwire):
            os.close(descriptor)
        return answer

    def kill(self) -> None:
        # The group goes at one stroke, which a tree that forks quickly cannot outrun.
        os.close(self._taut)
        if self._runs:
            reaping.kill_descendants()
        self._runs = False

    def _attend(self) -> bool:
        """Deal with the processes that have stopped or ended. False once none is left."""
        try:
            for _ in range(EVENTS_AT_ONCE):
                if not (info := os.waitid(os.P_ALL, 0, LOOK)):
                    return True
                if info.si_code == os.CLD_TRAPPED:
                    if self._tracer.stops_at_each_call:
                        self._look_at_disk(at_quota=False)
                    self._growth.stopped(info.si_pid)
                    self._tracer.stopped(info.si_pid, info.si_status)
                else:
                    sign = 1 if info.si_code == os.CLD_EXITED else -1
                    self._ended(info.si_pid, sign * info.si_status)
        except ChildProcessError:
            return False
        signal.raise_signal(signal.SIGCHLD)  # to come back for the rest
        return True

    def _ended(self, pid: int, status: int) -> None:
        if not self._tracer.has_exited(pid):  # or else the disk was looked at just before
            self._look_at_disk()
        is_command = self.status is None and pid == self.pid
        if is_command:
            self.status = status
        elif not self._traced and status not in UNTRACED_STOPS:
            self._orphans[End(proc.name_of(pid), status, "orphan")] += 1
        if self._traced:
            self._tracer.ended(pid, status)
        if is_command or not status or not self._traced:
            self._peak_bytes = max(self._peak_bytes, os.wait4(pid, 0)[2].ru_maxrss << 10)
            return
        if not _pass_on(pid):
            self._tracer.orphaned(pid)


def _pass_on(pid: int) -> bool:
    """Give a traced process that has ended to its parent. False if no parent gets its status.

    The tracer may have become that parent, as it may at any moment. Only then is the process's
    usage added to its children's. And for a parent that ignores CHLD, Linux reaps it at once, and
    adds its usage to nobody's.
    """
    parent = faults_if_awaited = 0
    with contextlib.suppress(OSError):  # /proc may hide a process that is not to be dumped
        if (fields := proc.Status(pid)).process == pid:
            faults_if_awaited = sum(proc.page_faults(pid)) + proc.page_faults(fields.parent)[1]
            parent = fields.parent
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    os.waitpid(pid, 0)
    if resource.getrusage(resource.RUSAGE_CHILDREN) != before:
        return False
    with contextlib.suppress(OSError):
        if parent and not os.path.exists(f"/proc/{pid}"):
            return proc.page_faults(parent)[1] >= faults_if_awaited
    return True


def _descendants() -> list[int]:
    return proc.family_of(os.getpid())[1:]


def _dirtied_bytes() -> int:
    return 512 * resource.getrusage(resource.RUSAGE_CHILDREN).ru_oublock
