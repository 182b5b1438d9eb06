"""Starts payloads and sees to it that none of their descendants is left behind. Linux only.

The worker runs `main` as a small process of its own, the warden, which forks a shepherd for each
attempt that finds none idle. Both are subreapers, so a child that daemonises still falls to one of
them. A shepherd kills its whole tree when the command ends, its time is up, or its socket to the
worker closes, as it does when the worker is killed. The warden kills what a killed shepherd leaves.
A shepherd also hides the cluster's secrets from its command, and traces it. It imports only the
standard library, so that a fork is cheap.
"""

import contextlib
import ctypes
import errno
import fcntl
import json
import os
import resource
import select
import signal
import socket
import time
from collections.abc import Iterator
from typing import Any, NoReturn

from carousel.worker import heritage, hiding, proc, tracer
from carousel.worker.log import Log
from carousel.worker.removal import remove_tree
from carousel.worker.verdict import End

LOG_TAIL_BYTES = 4_096
LIVE_TAIL_BYTES = 16_384  # as JSON it fits a socket's buffer, so a shepherd never waits to send it
READ_BYTES = 1 << 16
LONGEST_POLL_S = 3_600
EVENTS_AT_ONCE = 100  # then the clock, the log and the worker get their turn
NAMED_AT_MOST = 10
CANNOT_HIDE = errno.EAGAIN  # whatever the cause: it is the machine's trouble, not the task's
CANNOT_TRACE = errno.ENOSYS
UNTRACEABLE = (
    "this machine forbids ptrace, so a crash or a signal inside the command would go unseen. Only "
    "campaigns with `trace_processes = false` can run here"
)
PR_SET_CHILD_SUBREAPER = 36
# A batch system sends these to every process of a job. It is for the worker to act on them.
WORKERS_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGUSR1)
# With no trace there is no telling who ended an orphan, so these pass for the command's own doing.
UNTRACED_STOPS = (0, -signal.SIGTERM, -signal.SIGPIPE, 128 + signal.SIGPIPE)

_libc = ctypes.CDLL(None, use_errno=True)


def _adopt_orphans() -> int:
    """Become a subreaper. Returns a descriptor that is readable once a child has ended."""
    hiding.check(_libc.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0), "become a subreaper")
    woken, wake = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(wake, warn_on_full_buffer=False)
    # Handlers rather than SIG_IGN, which a payload would inherit.
    for number in (signal.SIGCHLD, *WORKERS_SIGNALS):
        signal.signal(number, lambda *_: None)
    return woken


def _kill(children: list[int]) -> None:
    """Their own children then fall to us. A child's id cannot be reused until we reap it."""
    for pid in children:
        with contextlib.suppress(PermissionError):  # a setuid program: all we can do is wait
            os.kill(pid, signal.SIGKILL)
    for pid in children:
        os.waitpid(pid, 0)


def _kill_descendants() -> None:
    with contextlib.suppress(ChildProcessError):
        while True:
            if os.waitpid(-1, os.WNOHANG)[0] == 0:
                for pid in proc.children_of(os.getpid()):
                    with contextlib.suppress(PermissionError):
                        os.kill(pid, signal.SIGKILL)
                # For any: a traced process is reported only after its threads.
                os.waitpid(-1, 0)


def _confine(order: dict[str, Any]) -> str:
    """Returns why it could not."""
    try:
        hiding.disarm()
        if order["landlock"]:
            hiding.forbid(order["hidden"])
    except OSError as error:
        return str(error)
    return ""


def _become(order: dict[str, Any], log: int, shepherd: socket.socket, errors: int) -> NoReturn:
    """The command's process until its exec. It waits for a byte, which comes once it is traced."""
    try:
        os.setsid()
        for number in (signal.SIGPIPE, signal.SIGXFSZ, signal.SIGQUIT, *WORKERS_SIGNALS):
            signal.signal(number, signal.SIG_DFL)
        if not shepherd.recv(1):  # before all that can fail, since a zombie cannot be traced
            os._exit(127)
        if order["hidden"] and (cause := _confine(order)):
            os.write(errors, json.dumps({"errno": CANNOT_HIDE, "tail": cause}).encode())
            os._exit(127)
        create = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        os.dup2(os.open(order["stdin"] or os.devnull, os.O_RDONLY), 0)
        os.dup2(os.open(order["stdout"], create, 0o666) if order["stdout"] else log, 1)
        os.dup2(log, 2)
        if order["trace"]:
            tracer.show_own_kills()
        os.execvpe(order["argv"][0], order["argv"], order["env"])
    except (OSError, ValueError) as error:
        code, name = getattr(error, "errno", None) or 0, order["argv"][0][:LOG_TAIL_BYTES]
        tail = f"{name}: {os.strerror(code) if code else error}"
        os.write(errors, json.dumps({"errno": code, "tail": tail}).encode())
    finally:
        os._exit(127)


class _Attempt:
    """The processes of one command.

    They inherit a tripwire: one end of a pipe whose other end stays open while this shepherd
    lives. When that closes, the kernel itself kills the command's process group.
    """

    def __init__(self, order: dict[str, Any], log: int) -> None:
        self.status: int | None = None  # the command's own
        self.orphans: dict[End, None] = {}  # all that is seen with no trace
        tripwire, self._taut = os.pipe()
        os.set_inheritable(tripwire, True)
        command, shepherd = socket.socketpair()
        self._errors, errors = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self.pid = os.fork()
        if not self.pid:
            command.close()
            _become(order, log, shepherd, errors)
        shepherd.close()
        fcntl.fcntl(tripwire, fcntl.F_SETOWN, -self.pid)
        fcntl.fcntl(tripwire, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(tripwire, fcntl.F_SETFL, os.O_ASYNC)
        self.tracer = tracer.Tracer(self.pid)
        self.traced: bool = order["trace"] and order["ptrace"] and tracer.seize(self.pid)
        if order["trace"] and not self.traced:
            self.kill()
            raise OSError(CANNOT_TRACE, UNTRACEABLE)
        with contextlib.suppress(ConnectionError):  # it has failed to start
            command.send(b".")

    def runs(self) -> bool:
        """Deal with the processes that have stopped or ended. False once none is left."""
        try:
            for _ in range(EVENTS_AT_ONCE):
                if not (info := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
                    return True
                if info.si_code == os.CLD_TRAPPED:
                    self.tracer.stopped(info.si_pid, info.si_status)
                else:
                    sign = 1 if info.si_code == os.CLD_EXITED else -1
                    self._ended(info.si_pid, sign * info.si_status)
        except ChildProcessError:
            return False
        signal.raise_signal(signal.SIGCHLD)  # to come back for the rest
        return True

    def _ended(self, pid: int, status: int) -> None:
        is_command = self.status is None and pid == self.pid
        if is_command:
            self.status = status
        elif not self.traced and status not in UNTRACED_STOPS:
            self.orphans[End(proc.name_of(pid), status, "orphan")] = None
        if self.traced:
            self.tracer.ended(pid, status)
        if is_command or not status or not self.traced:
            os.waitpid(pid, 0)
            return
        # A tracer's wait only passes a process on to its parent, unless it has become that parent,
        # as it may at any moment. Only then is the process's usage added to its children's.
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        os.waitpid(pid, 0)
        if resource.getrusage(resource.RUSAGE_CHILDREN) != before:
            self.tracer.orphaned(pid)

    def kill(self) -> None:
        # The group goes at one stroke, which a tree that forks quickly cannot outrun.
        os.close(self._taut)
        _kill_descendants()

    def failure_to_start(self) -> dict[str, Any]:
        with contextlib.suppress(BlockingIOError):
            return dict(json.loads(os.read(self._errors, READ_BYTES)))
        return {}


def _show(printed: Log, channel: socket.socket) -> bool:
    """Answer a byte on the channel with the log so far. False if the worker has hung up instead."""
    with contextlib.suppress(ConnectionError):
        if channel.recv(READ_BYTES):
            channel.sendall(json.dumps(printed.end(LIVE_TAIL_BYTES)).encode() + b"\n")
            return True
    return False


def _dirtied_bytes() -> int:
    return 512 * resource.getrusage(resource.RUSAGE_CHILDREN).ru_oublock


def _watch(order: dict[str, Any], channel: socket.socket, woken: int) -> dict[str, Any]:
    """Run the command. Returns the fields of an Answer."""
    log, log_end = os.pipe()
    os.set_blocking(log, False)
    os.chdir(order["cwd"])
    dirtied_before = _dirtied_bytes()
    try:
        attempt = _Attempt(order, log_end)
    except OSError as error:
        return {"errno": error.errno, "tail": error.strerror}
    deadline = time.monotonic() + (order["time_limit_s"] or float("inf"))
    printed, signals, lingering = Log(keep=bool(order["keep_log"])), set[int](), False
    while (runs := attempt.runs()) and not attempt.status:
        if attempt.status == 0 and not lingering:
            lingering, deadline = True, min(deadline, time.monotonic() + order["linger_s"])
        if (left_s := deadline - time.monotonic()) <= 0:
            break
        sources = [woken, log, channel.fileno()]
        ready = select.select(sources, [], [], min(left_s, LONGEST_POLL_S))[0]
        if channel.fileno() in ready and not _show(printed, channel):
            break
        if woken in ready:
            signals.update(os.read(woken, READ_BYTES))
        if log in ready:
            printed.add(os.read(log, READ_BYTES))
    left = [proc.name_of(pid) for pid in proc.children_of(os.getpid())] if runs else []
    attempt.kill()
    with contextlib.suppress(BlockingIOError):
        while True:
            printed.add(os.read(log, READ_BYTES))
    with contextlib.suppress(BlockingIOError):
        signals.update(os.read(woken, READ_BYTES))
    # What reaches a shepherd was sent to the whole job. A trace shows if USR1, a drain, did harm.
    signals -= {signal.SIGCHLD, signal.SIGUSR1} if attempt.traced else {signal.SIGCHLD}
    try:
        if order["keep_log"] and attempt.status == 0:
            printed.save(order["keep_log"])
    except OSError as error:
        return {"errno": error.errno, "tail": f"the log cannot be kept: {error}"}
    return {
        "status": attempt.status,
        "tail": printed.end(LOG_TAIL_BYTES),
        "traced": attempt.traced,
        "signalled": attempt.tracer.signalled or ((min(signals), "the job") if signals else None),
        "ends": attempt.tracer.ends() or list(attempt.orphans),
        "removed_in": [os.fsencode(folder).hex() for folder in attempt.tracer.removed_in],
        "written_bytes": _dirtied_bytes() - dirtied_before,
        "left": (left[:NAMED_AT_MOST] or ["?"]) if runs else [],
    } | attempt.failure_to_start()


def _next_order(channel: socket.socket) -> dict[str, Any] | None:
    """Questions about a log that come too late or too early are dropped."""
    data = b""
    while b"\n" not in data:
        if not (more := channel.recv(READ_BYTES)):
            return None
        data += more
    return dict(json.loads(data.partition(b"\n")[0].lstrip(b"?")))


def _identities(paths: list[str]) -> dict[str, tuple[int, int] | None]:
    found: dict[str, tuple[int, int] | None] = dict.fromkeys(paths)
    for path in paths:
        with contextlib.suppress(OSError):
            found[path] = (info := os.stat(path)).st_dev, info.st_ino
    return found


def _answers(channel: socket.socket) -> Iterator[dict[str, Any]]:
    """A shepherd takes another order only while it is as good as new: no mount has changed, nor
    any setting that a command would inherit, and what is to be hidden is what it has hidden.
    """
    woken = _adopt_orphans()
    if not (order := _next_order(channel)):
        return
    try:
        if order["hidden"] and not order["landlock"]:
            hiding.cover(order["hidden"], order["label"])
    except OSError as error:
        yield {"errno": CANNOT_HIDE, "tail": str(error)}
        return
    as_new, changes = (_identities(order["hidden"]), heritage.settings()), select.poll()
    changes.register(mounts := os.open("/proc/self/mounts", os.O_RDONLY), select.POLLPRI)
    while True:
        channel.sendall(b"%d\n" % os.getpid())
        answer = _watch(order, channel, woken)
        os.chdir("/")
        os.closerange(mounts + 1, os.sysconf("SC_OPEN_MAX"))
        yield answer
        if not (order := _next_order(channel)):
            return
        if changes.poll(0) or (_identities(order["hidden"]), heritage.settings()) != as_new:
            yield {"declined": True, "tail": ""}
            return
        with contextlib.suppress(BlockingIOError):  # signals from before this command's time
            os.read(woken, READ_BYTES)


def _tend(channel: socket.socket) -> None:
    """A shepherd's life: orders in, and answers out, each a line of JSON. Before an answer come its
    process id, and any ends of the log that were asked for, as strings.
    """
    with contextlib.suppress(ConnectionError):
        for answer in _answers(channel):
            channel.sendall(json.dumps(answer).encode() + b"\n")


def _fork_shepherd(control: socket.socket, channel: int) -> int:
    if pid := os.fork():
        return pid
    status = 1
    try:
        # Other attempts' channels must close when their own shepherds and the warden let go.
        os.dup2(channel, control.fileno(), inheritable=False)
        signal.set_wakeup_fd(-1)
        os.closerange(control.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        _tend(control)
        status = 0
    finally:
        os._exit(status)


def _reap(shepherds: dict[int, int]) -> None:
    """The warden holds each channel open until no process of its attempt is left."""
    with contextlib.suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            channel = shepherds.pop(ended[0], None)
            while ended[1] and (strays := list({*proc.children_of(os.getpid())} - {*shepherds})):
                _kill(strays)
            if channel is not None:
                os.close(channel)


def main(scratch: str) -> None:
    """Each message on standard input carries the socket of one shepherd."""
    control = socket.socket(fileno=os.dup(0))
    woken = _adopt_orphans()
    shepherds: dict[int, int] = {}
    while True:
        ready = select.select([woken, control.fileno()], [], [])[0]
        if woken in ready:
            os.read(woken, READ_BYTES)
            _reap(shepherds)
        if control.fileno() in ready:
            message, channels, _, _ = socket.recv_fds(control, 1, 1)
            if not message:
                break
            for channel in channels:
                shepherds[_fork_shepherd(control, channel)] = channel
    _kill_descendants()
    remove_tree(scratch)
