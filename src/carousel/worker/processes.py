"""The worker's end of the supervisor and of its runners."""

import asyncio
import contextlib
import logging
import pickle
import signal
import socket
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable, Sequence
from os import fsencode
from pathlib import Path
from typing import cast

from msgspec.structs import replace

from carousel.common.waits import finish
from carousel.errors import BadInput
from carousel.worker import orders, shortcut, strays
from carousel.worker.orders import Answer, Order, Setup
from carousel.worker.process_tree import UNTRACEABLE
from carousel.worker.removal import remove_tree
from carousel.worker.spawning import CANNOT_HIDE

log = logging.getLogger(__name__)

IDLE_S = 10.0  # a runner whose attempt has succeeded waits about this long for another
RESIDENT_FACTOR = 6  # and so many times as long, if it has a function's process
STUCK_S = 0.5  # a killed runner that takes longer to end is in a flush, which nothing interrupts
CLOSE_S = 5.0
LEAVE_S = 2.0  # in which a dismissed function's process should give up its memory
ASK_AGAIN_S, MOST_QUESTIONS = 1.0, 5  # about a log, whose command may not have started yet
# Paths are passed as text, so both sides must encode them alike.
SUPERVISOR = (
    sys.executable,
    "-X",
    f"utf8={sys.flags.utf8_mode}",
    "-P",
    "-m",
    "carousel.worker.supervisor",
)
PROBE = Order(["/bin/true"], "/", {}, None, None, None)


class AttemptRunner(asyncio.Protocol):
    def __init__(
        self,
        setup: Setup,
        function: bytes,
        on_gone: Callable[["AttemptRunner"], None],
        on_growth: Callable[[], None],
    ) -> None:
        self.setup = setup
        self.function = function  # the encoded payload, if it is kept for one with a `function`
        self.pid = 0
        self.heard = 0  # rises with each message, and at its end
        self.has_command = False  # or may have, from one moment to the next
        self.is_gone = False
        self.resident_bytes = 0
        self.idle_since = 0.0
        self.payloads: dict[int, bytes] = {}  # by campaign: the last that it was sent
        self._on_gone, self._on_growth = on_gone, on_growth
        self._loop = asyncio.get_running_loop()
        self._reader = orders.Reader(orders.ToWorker)
        self._inbox: deque[orders.ToWorker] = deque()
        self._news: asyncio.Future[None] | None = None
        self._log: asyncio.Future[str | None] | None = None
        self._gone: asyncio.Future[None] = self._loop.create_future()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.send(self.setup)

    def data_received(self, data: bytes) -> None:
        for message in self._reader.add(data):
            if isinstance(message, orders.Born):
                self.pid = message.pid
            elif isinstance(message, orders.LogEnd):
                self._tell_log(message.text)
            elif isinstance(message, orders.Grown):
                self.has_command = True
                self._on_growth()
            else:
                self._inbox.append(message)
                self._stir(has_command=isinstance(message, orders.Fetched))

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_gone = True
        self._gone.set_result(None)
        self._stir(has_command=False)
        self._on_gone(self)

    def send(self, message: orders.ToRunner) -> None:
        if not (self.is_gone or self._transport.is_closing()):
            self._transport.write(orders.framed(message))

    async def next(self) -> orders.ToWorker:
        """Raises what the runner has raised, or ChildProcessError if it is killed."""
        while not self._inbox:
            if self._gone.done():
                raise ChildProcessError("the command's runner was killed")
            self._news = self._loop.create_future()
            await self._news
        message = self._inbox.popleft()
        if isinstance(message, orders.Outcome):
            outcome = pickle.loads(message.pickled)
            if isinstance(outcome, Exception):
                raise outcome
        return message

    def hang_up(self) -> None:
        """Have the supervisor kill it, with all its processes."""
        if not (self.is_gone or self._transport.is_closing()):
            with contextlib.suppress(OSError):
                self._transport.write_eof()
        self.is_gone = True

    async def stop(self) -> None:
        """Return once no process of its attempt can write any more."""
        self.hang_up()
        patience_s = None if self.has_command else STUCK_S
        await finish(asyncio.ensure_future(asyncio.wait([self._gone], timeout=patience_s)))

    async def log_end(self) -> str | None:
        """Give the end of its command's log, or None unless that is running."""
        for _ in range(MOST_QUESTIONS):
            if not self.has_command:
                break
            answer = self._log = self._log or self._loop.create_future()
            self.send(orders.ShowLog())
            if (await asyncio.wait([answer], timeout=ASK_AGAIN_S))[0]:
                return answer.result()
        return None

    def _stir(self, has_command: bool) -> None:
        self.heard, self.has_command = self.heard + 1, has_command
        if self._log and not has_command:
            self._tell_log(None)
        if self._news and not self._news.done():
            self._news.set_result(None)

    def _tell_log(self, text: str | None) -> None:
        if answer := self._log:
            self._log = None
            answer.set_result(text)


class Processes:
    """`scratch` is removed when the worker is gone, however it goes.

    The supervisor imports `modules`, so that no runner has to.
    """

    def __init__(self, scratch: Path, cluster_id: str, modules: Sequence[str] = ()) -> None:
        self.setup = Setup(strays.label(cluster_id))  # a runner with an earlier one is not used
        self.on_gone: Callable[[AttemptRunner], None] = lambda _: None
        self.on_growth: Callable[[], None] = lambda: None
        self._arguments = [str(scratch), *modules]
        self._idle: dict[bytes, list[AttemptRunner]] = {}  # by `function`, the longest idle first
        self._leaving: dict[AttemptRunner, float] = {}  # with a function's process, and since when
        self._review: asyncio.TimerHandle | None = None
        self._start_supervisor()

    async def check_tracing(self) -> None:
        """Use `ptrace` on later commands only if this machine allows it."""
        try:
            may_trace = (await self.run(PROBE)).traced
        except ChildProcessError:  # a filter of system calls may kill rather than refuse
            may_trace = False
        if not may_trace:
            self.setup = replace(self.setup, may_trace=False)
            log.warning(UNTRACEABLE)

    async def hide(self, paths: Sequence[Path]) -> None:
        """From every later command. Raises BadInput if this machine allows no way."""
        self.setup = replace(self.setup, hidden=list(map(fsencode, paths)))
        if not (no_mounts := await self._failure_to_hide()):
            return
        self.setup = replace(self.setup, landlock=True)
        if no_rules := await self._failure_to_hide():
            raise BadInput(
                f"commands would be able to read the cluster's secrets ({no_mounts}; {no_rules})."
                " If you trust them all, start the worker with --no-hide-secrets, or set"
                " CAROUSEL_HIDE_SECRETS=0"
            )
        log.info("the secrets are hidden by Landlock", extra={"cause": no_mounts})

    async def _failure_to_hide(self) -> str:
        try:
            answer = await self.run(replace(PROBE, trace=False))
        except ChildProcessError as error:  # a filter of system calls may kill rather than refuse
            return str(error)
        if answer.status == -signal.SIGSYS:
            return "a filter of system calls forbids it"
        return answer.tail if answer.errno == CANNOT_HIDE else ""

    async def run(self, order: Order) -> Answer:
        """Run a command that is no attempt's. Raises OSError if the supervisor or the runner
        dies.
        """
        while True:
            runner, answer = self.idle_one() or await self.new_one(), None
            try:
                runner.send(order)
                if isinstance(message := await runner.next(), orders.Outcome):
                    answer = cast(Answer, pickle.loads(message.pickled))
                    return answer
            finally:
                if answer and answer.status == 0 and answer.errno is None:
                    self.put_back(runner)
                else:
                    await runner.stop()

    def has_idle(self, function: bytes) -> bool:
        return bool(self._idle.get(function))

    def idle_one(self, function: bytes = b"") -> AttemptRunner | None:
        idle = self._idle.get(function)
        while idle:
            if (runner := idle.pop()).setup is self.setup and not runner.is_gone:
                return runner
            runner.send(orders.Leave())
        return None

    async def new_one(self, function: bytes = b"") -> AttemptRunner:
        if self._supervisor.poll() is not None or self._control.fileno() < 0:
            self._let_go()
            self._start_supervisor()
        ours, theirs = socket.socketpair()
        with theirs, contextlib.ExitStack() as on_failure:
            on_failure.enter_context(ours)
            socket.send_fds(self._control, [b"."], [theirs.fileno()])
            on_failure.pop_all()
        runner = AttemptRunner(self.setup, function, self.on_gone, self.on_growth)
        await asyncio.get_running_loop().create_unix_connection(lambda: runner, sock=ours)
        return runner

    def put_back(self, runner: AttemptRunner) -> None:
        runner.idle_since = time.monotonic()
        self._idle.setdefault(runner.function, []).append(runner)
        if not self._review:
            self._review = asyncio.get_running_loop().call_later(IDLE_S, self._dismiss_stale)

    def shed(self, keep_bytes: float) -> bool:
        """Dismiss the longest idle until the rest hold no more memory.

        Return whether any is going, or has gone since the last call.
        """
        idle = [x for alike in self._idle.values() for x in alike if x.resident_bytes]
        surplus = set()
        for runner in sorted(idle, key=lambda runner: -runner.idle_since):
            if (keep_bytes := keep_bytes - runner.resident_bytes) < 0:
                surplus.add(runner)
        self._dismiss(surplus.__contains__)
        now, leaving = time.monotonic(), self._leaving
        self._leaving = {x: at for x, at in leaving.items() if not x.is_gone and now < at + LEAVE_S}
        return any(now < at + LEAVE_S for at in leaving.values())

    async def close(self) -> None:
        self._let_go()
        with contextlib.suppress(subprocess.TimeoutExpired):  # it outlasts any flush by itself
            if await asyncio.to_thread(self._supervisor.wait, CLOSE_S):  # it was killed
                shortcut.remove(self._arguments[0])
                await asyncio.to_thread(remove_tree, self._arguments[0])

    def _start_supervisor(self) -> None:
        strays.sweep(self.setup.label)
        self._control, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            # Its own session, so that it survives a kill of the worker's process group.
            self._supervisor = subprocess.Popen(
                [*SUPERVISOR, *self._arguments],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                start_new_session=True,
            )
        asyncio.get_running_loop().add_reader(self._control, self._let_go)  # it has been killed

    def _let_go(self) -> None:
        """No runner of this supervisor is used again."""
        if self._control.fileno() >= 0:
            asyncio.get_running_loop().remove_reader(self._control)
        self._control.close()
        self.setup = replace(self.setup)
        self._dismiss(lambda _: True)

    def _dismiss_stale(self) -> None:
        now, self._review = time.monotonic(), None
        self._dismiss(
            lambda x: now - x.idle_since >= IDLE_S * (RESIDENT_FACTOR if x.function else 1)
        )
        if self._idle:
            self._review = asyncio.get_running_loop().call_later(IDLE_S / 2, self._dismiss_stale)

    def _dismiss(self, is_surplus: Callable[[AttemptRunner], bool]) -> None:
        before, self._idle = self._idle, {}
        for function, alike in before.items():
            for runner in alike:
                if is_surplus(runner):
                    runner.send(orders.Leave())
                    if runner.resident_bytes:
                        self._leaving[runner] = time.monotonic()
                else:
                    self._idle.setdefault(function, []).append(runner)
