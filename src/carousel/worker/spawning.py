"""Makes a command's process, which waits until its runner has begun to trace it."""

import contextlib
import errno
import functools
import json
import os
import signal
from typing import NoReturn

from carousel.worker import hiding, tracer
from carousel.worker.orders import Order, Setup
from carousel.worker.reaping import WORKERS_SIGNALS

try:
    from carousel.worker import _spawn

    NATIVE = True
except ImportError:
    NATIVE = False

CANNOT_HIDE = errno.EAGAIN  # whatever the cause: it is the machine's trouble, not the task's
NAME_CHARACTERS = 4_096

Failure = tuple[int, str]  # an errno, and a line for the log


class Child:
    """The runner's inheritable descriptors and working folder become the command's."""

    def __init__(self, order: Order, setup: Setup, log: int) -> None:
        self._order, self._errors = order, -1
        self._gate, self._opener = os.pipe()
        # While it shares the runner's memory, it must open no file such as /proc/self/mem.
        if NATIVE and not setup.landlock and (order.reads_input or not order.stdin):
            with contextlib.suppress(ValueError):  # a fork names what is wrong with the words
                self.pid = self._clone(bool(setup.hidden), log)
                return
        self._errors, errors = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self.pid = os.fork()
        if not self.pid:
            os.close(self._opener)
            _become(order, setup, log, self._gate, errors)
        os.close(errors)

    def _clone(self, disarmed: bool, log: int) -> int:
        order = self._order
        env = (*order.more_env, *[os.fsencode(f"{name}={x}") for name, x in order.env.items()])
        return _spawn.start(
            _programs(order.argv[0], order.env.get("PATH", os.defpath)),
            tuple(map(os.fsencode, order.argv)),
            env,
            os.fsencode(order.stdin or os.devnull),
            os.fsencode(order.stdout or ""),
            log,
            self._gate,
            self._opener,
            hiding.KEPT_CAPABILITIES if disarmed else -1,
            tracer.FILTER if order.trace else b"",
        )

    def release(self) -> None:
        if self._errors < 0:
            _spawn.release()
        else:
            os.write(self._opener, b".")
        os.close(self._opener)
        os.close(self._gate)

    def failure(self) -> Failure | None:
        """Say why the command could not be started. Call this once, when the process has ended."""
        if self._errors >= 0:
            with open(self._errors, "rb", buffering=0) as errors:
                return tuple(json.loads(told)) if (told := errors.read()) else None
        code, confined = _spawn.failure()
        if code and not confined:
            return CANNOT_HIDE, f"cannot drop privileges: {os.strerror(code)}"
        return _cannot_start(self._order, code, os.strerror(code)) if code else None


@functools.lru_cache(64)
def _programs(name: str, path: str) -> tuple[bytes, ...]:
    folders = [""] if "/" in name else path.split(os.pathsep)
    return tuple(os.fsencode(os.path.join(folder, name)) for folder in folders)


def _cannot_start(order: Order, code: int, cause: str) -> Failure:
    return code, f"{order.argv[0][:NAME_CHARACTERS]}: {cause}"


def _confine(setup: Setup) -> str:
    """Returns why it could not."""
    try:
        hiding.disarm()
        if setup.landlock:
            hiding.forbid(list(map(os.fsdecode, setup.hidden)))
    except OSError as error:
        return str(error)
    return ""


def _become(order: Order, setup: Setup, log: int, gate: int, errors: int) -> NoReturn:
    """The command's process until its exec. It waits for a byte, which comes once it is traced."""
    try:
        os.setsid()
        for number in (signal.SIGPIPE, signal.SIGXFSZ, signal.SIGQUIT, *WORKERS_SIGNALS):
            signal.signal(number, signal.SIG_DFL)
        if not os.read(gate, 1):  # before all that can fail, since a zombie cannot be traced
            os._exit(127)
        if setup.hidden and (cause := _confine(setup)):
            os.write(errors, json.dumps([CANNOT_HIDE, cause]).encode())
            os._exit(127)
        signal.pthread_sigmask(signal.SIG_SETMASK, ())
        create = os.O_WRONLY | os.O_CREAT | os.O_EXCL
        os.dup2(os.open(order.stdin or os.devnull, os.O_RDONLY), 0)
        os.dup2(os.open(order.stdout, create, 0o666) if order.stdout else log, 1)
        os.dup2(log, 2)
        if order.trace:
            tracer.show_own_kills()
        more = dict(os.fsdecode(entry).split("=", 1) for entry in order.more_env)
        os.execvpe(order.argv[0], order.argv, more | order.env)
    except (OSError, ValueError) as error:
        code = getattr(error, "errno", None) or 0
        failure = _cannot_start(order, code, os.strerror(code) if code else str(error))
        os.write(errors, json.dumps(failure).encode())
    finally:
        os._exit(127)
