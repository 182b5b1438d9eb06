"""The worker's end of the warden: runs one command, and returns once all its processes are gone."""

import asyncio
import contextlib
import json
import logging
import signal
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from carousel.errors import BadInput
from carousel.net.process_pool import PYTHON
from carousel.waits import finish
from carousel.worker import strays, warden
from carousel.worker.live_log import LiveLog
from carousel.worker.verdict import End

log = logging.getLogger(__name__)

ANSWER_LIMIT_BYTES = 1 << 16
LINGER_S = 10.0
IDLE_S = 2.0  # a shepherd whose command has succeeded waits this long for another
# With no site packages and no settings from the environment, so that the warden stays small.
START_WARDEN = (
    "import sys; sys.path.append(sys.argv[1]);"
    " from carousel.worker import warden; warden.main(sys.argv[2])"
)


class Order(msgspec.Struct):
    argv: list[str]
    cwd: str
    env: dict[str, str]
    stdin: str | None
    stdout: str | None
    time_limit_s: float | None
    trace: bool = True
    keep_log: str | None = None  # a file for the log, if the command succeeds
    linger_s: float = LINGER_S  # for the command's other processes to end by themselves after it


PROBE = Order(["/bin/true"], "/", {}, None, None, None)


class Answer(msgspec.Struct):
    tail: str
    status: int | None = None  # negative for a signal; none if it was stopped or never started
    errno: int | None = None  # why it could not be started
    traced: bool = False
    signalled: tuple[int, str] | None = None  # a signal from outside the attempt, and to whom
    ends: list[End] = []
    left: list[str] = []  # the processes that the shepherd had to kill
    removed_in: list[str] = []  # the folders in which it removed files, in hex: any bytes will do
    written_bytes: int = 0  # of the pages that its processes dirtied on any disk
    declined: bool = False  # the shepherd is no longer as good as new, and has started nothing


class Processes:
    """`scratch` is removed when the worker is gone, however it goes."""

    def __init__(self, scratch: Path, cluster_id: str) -> None:
        self._scratch, self._label = scratch, strays.label(cluster_id)
        self._hidden: list[str] = []
        self._landlock = False  # hides them, in place of mounts
        self._may_trace = True
        self._idle: dict[socket.socket, asyncio.TimerHandle] = {}
        self._start_warden()

    async def check_tracing(self) -> None:
        """Use `ptrace` on later commands only if this machine allows it."""
        try:
            self._may_trace = (await self.run(PROBE)).traced
        except ChildProcessError:  # a filter of system calls may kill rather than refuse
            self._may_trace = False
        if not self._may_trace:
            log.warning(warden.UNTRACEABLE)

    async def hide(self, paths: Sequence[Path]) -> None:
        """From every later command. Raises BadInput if this machine allows no way."""
        self._hidden = [str(path) for path in paths]
        if not (no_mounts := await self._failure_to_hide()):
            return
        self._landlock = True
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
        return answer.tail if answer.errno == warden.CANNOT_HIDE else ""

    def _start_warden(self) -> None:
        strays.sweep(self._label)
        self._control, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            # Its own session, so that it survives a kill of the worker's process group.
            packages = Path(warden.__file__).parents[2]
            self._warden = subprocess.Popen(
                [*PYTHON, "-I", "-S", "-c", START_WARDEN, packages, self._scratch],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                start_new_session=True,
            )

    async def run(self, order: Order, live: LiveLog | None = None) -> Answer:
        """Raises OSError if the warden or the shepherd dies."""
        while True:
            with contextlib.ExitStack() as unless_kept:
                channel = unless_kept.enter_context(self._shepherd())
                answer = await self._ask(channel, order, live or LiveLog())
                if answer.status == 0 and answer.errno is None:
                    unless_kept.pop_all()
                    later = asyncio.get_running_loop().call_later
                    self._idle[channel] = later(IDLE_S, self._dismiss, channel)
            if not answer.declined:
                return answer

    async def close(self) -> None:
        self._let_go()
        await asyncio.to_thread(self._warden.wait)

    def _let_go(self) -> None:
        self._control.close()
        for channel in list(self._idle):
            self._dismiss(channel)

    def _dismiss(self, channel: socket.socket) -> None:
        self._idle.pop(channel).cancel()
        channel.close()

    def _shepherd(self) -> socket.socket:
        """The channel to one that is idle, or else to a new one."""
        if self._warden.poll() is not None:
            self._let_go()
            self._start_warden()
        while self._idle:
            channel, dismissal = self._idle.popitem()
            dismissal.cancel()
            try:
                channel.recv(1)
            except BlockingIOError:
                return channel
            except ConnectionError:
                pass
            channel.close()  # it has been killed
        ours, theirs = socket.socketpair()
        with theirs, contextlib.ExitStack() as on_failure:
            on_failure.enter_context(ours).setblocking(False)
            socket.send_fds(self._control, [b"."], [theirs.fileno()])
            on_failure.pop_all()
        return ours

    async def _ask(self, channel: socket.socket, order: Order, live: LiveLog) -> Answer:
        lines = _Lines(channel, live)
        try:
            await asyncio.get_running_loop().sock_sendall(channel, self._line(order))
            with live.attached(channel):
                line = await lines.answer()
        except asyncio.CancelledError:
            channel.shutdown(socket.SHUT_WR)
            await finish(asyncio.ensure_future(lines.answer()))
            raise
        if not line:
            raise ChildProcessError("the command's shepherd was killed")
        return msgspec.json.decode(line, type=Answer)

    def _line(self, order: Order) -> bytes:
        fields = msgspec.structs.asdict(order) | {"hidden": self._hidden, "label": self._label}
        fields |= {"ptrace": self._may_trace, "landlock": self._landlock}
        # The standard encoder, since an environment may hold bytes that are not UTF-8.
        return json.dumps(fields).encode() + b"\n"


class _Lines:
    def __init__(self, channel: socket.socket, live: LiveLog) -> None:
        self._channel, self._live, self._unread = channel, live, b""

    async def answer(self) -> bytes:
        """Empty if the channel closes first. Either way the attempt's processes are gone."""
        while True:
            line, whole, rest = self._unread.partition(b"\n")
            if not whole:
                chunk = await asyncio.get_running_loop().sock_recv(
                    self._channel, ANSWER_LIMIT_BYTES
                )
                if not chunk:
                    return b""
                self._unread += chunk
            elif line.startswith(b'"'):
                self._unread = rest
                self._live.heard(json.loads(line))
            elif line.isdigit():
                self._unread, self._live.shepherd = rest, int(line)
            else:
                return line
