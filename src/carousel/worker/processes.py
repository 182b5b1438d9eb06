"""The worker's end of the warden: runs one command, and returns once all its processes are gone."""

import asyncio
import json
import logging
import socket
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec

from carousel.waits import finish
from carousel.worker import strays, warden

log = logging.getLogger(__name__)

ANSWER_LIMIT_BYTES = 1 << 16


class Order(msgspec.Struct):
    argv: list[str]
    cwd: str
    env: dict[str, str]
    stdin: str | None
    stdout: str | None
    time_limit_s: float | None


class Answer(msgspec.Struct):
    tail: str
    status: int | None = None  # negative for a signal; none if it was stopped or never started
    errno: int | None = None  # why it could not be started


class Processes:
    """`scratch` is removed when the worker is gone, however it goes."""

    def __init__(self, scratch: Path, cluster_id: str) -> None:
        self._scratch, self._label = scratch, strays.label(cluster_id)
        self._hidden: list[str] = []
        self._start_warden()

    async def hide(self, paths: Sequence[Path]) -> None:
        """From every later command, if this machine allows it."""
        self._hidden = [str(path) for path in paths]
        try:
            answer = await self.run(Order(["/bin/true"], "/", {}, None, None, None))
        except ChildProcessError as error:  # a filter of system calls may kill rather than refuse
            answer = Answer(str(error), errno=warden.CANNOT_HIDE)
        if answer.errno == warden.CANNOT_HIDE:
            self._hidden = []
            log.warning("commands can read the cluster's secrets", extra={"cause": answer.tail})

    def _start_warden(self) -> None:
        strays.sweep(self._label)
        self._control, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            # Its own session, so that it survives a kill of the worker's process group.
            self._warden = subprocess.Popen(
                [sys.executable, "-I", "-S", warden.__file__, str(self._scratch)],
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                start_new_session=True,
            )

    async def run(self, order: Order) -> Answer:
        """Raises OSError if the warden or the keeper dies."""
        if self._warden.poll() is not None:
            self._control.close()
            self._start_warden()
        ours, theirs = socket.socketpair()
        with ours:
            with theirs:
                socket.send_fds(self._control, [b"."], [theirs.fileno()])
            ours.setblocking(False)
            try:
                await asyncio.get_running_loop().sock_sendall(ours, self._line(order))
                line = await _read_line(ours)
            except asyncio.CancelledError:
                ours.shutdown(socket.SHUT_WR)
                await finish(asyncio.ensure_future(_read_line(ours)))
                raise
        if not line:
            raise ChildProcessError("the command's keeper was killed")
        return msgspec.json.decode(line, type=Answer)

    async def close(self) -> None:
        self._control.close()
        await asyncio.to_thread(self._warden.wait)

    def _line(self, order: Order) -> bytes:
        fields = msgspec.structs.asdict(order) | {"hidden": self._hidden, "label": self._label}
        # The standard encoder, since an environment may hold bytes that are not UTF-8.
        return json.dumps(fields).encode() + b"\n"


async def _read_line(channel: socket.socket) -> bytes:
    """Empty if the channel closes first. Either way the attempt's processes are gone."""
    line = b""
    while not line.endswith(b"\n"):
        chunk = await asyncio.get_running_loop().sock_recv(channel, ANSWER_LIMIT_BYTES)
        if not chunk:
            return b""
        line += chunk
    return line
