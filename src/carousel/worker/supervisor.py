"""Makes the runners, and sees to it that nothing of an attempt is left behind. Linux only.

The worker runs `main` as a process of its own, the supervisor, which forks a runner for each
attempt that finds none idle. Both are subreapers, so a child that daemonises still falls to one of
them.
The supervisor kills a runner when the worker hangs up on it, wherever that is blocked, and then all
that it leaves. If the worker is killed, it does so for all.
"""

import contextlib
import gc
import importlib
import os
import select
import signal
import socket
import sys
import traceback

from carousel.worker import attempt_runner, proc, reaping, shortcut
from carousel.worker.removal import remove_tree


def _kill(children: list[int]) -> None:
    """Their own children then fall to us. A child's id cannot be reused until we reap it."""
    for pid in children:
        with contextlib.suppress(PermissionError):  # a setuid program: all we can do is wait
            os.kill(pid, signal.SIGKILL)
    for pid in children:
        os.waitpid(pid, 0)


def _fork_runner(control: socket.socket, channel: int) -> int:
    if pid := os.fork():
        return pid
    status = 1
    try:
        # Other attempts' channels must close when their own runners and the supervisor let go.
        os.dup2(channel, control.fileno(), inheritable=False)
        os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
        os.closerange(control.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        attempt_runner.tend(control)
        status = 0
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(status)


def _reap(runners: dict[int, int], events: select.epoll) -> None:
    """The supervisor holds each channel open until no process of its attempt is left."""
    with contextlib.suppress(ChildProcessError):
        while (ended := os.waitpid(-1, os.WNOHANG))[0]:
            channel = runners.pop(ended[0], None)
            while ended[1] and (strays := list({*proc.children_of(os.getpid())} - {*runners})):
                _kill(strays)
            if channel is not None:
                events.unregister(channel)
                os.close(channel)


def main(scratch: str, *modules: str) -> None:
    """Each message on standard input carries the socket of one runner."""
    control = socket.socket(fileno=os.dup(0))
    woken, events = reaping.adopt_orphans(), select.epoll()
    for module in modules:
        importlib.import_module(module)
    gc.freeze()  # so that the forks go on sharing these pages
    for source in (woken, control.fileno()):
        events.register(source, select.EPOLLIN)
    runners: dict[int, int] = {}
    while True:
        ready = dict(events.poll())
        for pid in [pid for pid, channel in runners.items() if channel in ready]:
            os.kill(pid, signal.SIGKILL)
        if woken in ready:
            reaping.take_signals(woken)
            _reap(runners, events)
        if control.fileno() in ready:
            message, channels, _, _ = socket.recv_fds(control, 1, 1)
            if not message:
                break
            for channel in channels:
                runners[_fork_runner(control, channel)] = channel
                events.register(channel, select.EPOLLRDHUP | select.EPOLLONESHOT)
    reaping.kill_descendants()
    shortcut.remove(scratch)
    remove_tree(scratch)


if __name__ == "__main__":
    main(*sys.argv[1:])
