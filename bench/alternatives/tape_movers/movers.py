"""Copies staged files from the site to storage nodes.

One process moves about half a gigabyte a second, and a library gives several, so large files go to
child processes that run this module, on this machine and over ssh on others. They say that they are
ready, take orders and answer in JSON lines, and end when their input does, so that none outlives
the gateway.
"""

import asyncio
import contextlib
import logging
import os
import shlex
import sys
import time
from collections.abc import AsyncIterator
from pathlib import Path
from subprocess import PIPE

import msgspec
from carousel.tape.rest.client import SiteClient
from carousel.tape.rest.download import SourceBroke

from carousel.common.eventlog import EventLog
from carousel.config import RestConfig, Site
from carousel.net import process
from carousel.protocol.base import NO_CHECKSUM, Message
from carousel.protocol.storage import Directory
from carousel.protocol.tape import Read, ReadFailure
from carousel.tape.copy_sender import Courier
from carousel.tape.logs import GATEWAY_LOG
from carousel.transfer.client import SMALL_BYTES, StorageClient

log = logging.getLogger(__name__)

LARGE_BYTES = 16 * 2**20
MAX_LINE_BYTES = 2**20
SHUN_S = 30.0  # another machine gets no copy for this long after it has failed one
START_S = 30.0
SSH = ["ssh", "-T", "-oBatchMode=yes", "-oConnectTimeout=5", "-oServerAliveInterval=5", "--"]
_READY = b'"ready"\n'


class _Order(Message):
    read: Read
    path: str


class _Answer(Message):
    copy: int
    failure: ReadFailure | None = None
    broke: str | None = None
    status: int = 0  # with which it broke


async def download(
    order: _Order, client: SiteClient, courier: Courier, events: EventLog, in_mover: bool = False
) -> ReadFailure | None:
    """The storage node checks the size, and the inventory's checksum or else the site's.

    Raises SourceBroke only while the node has not seen the copy, so that it can be tried again.
    """
    read = order.read
    if courier.is_down(read.node):
        return ReadFailure(read.copy, "node", f"storage node {read.node} is out of reach")
    # A thread that waits for the site cannot be cancelled, so only a mover may have one.
    opened = client.download_large(order.path) if in_mover else client.download(order.path)
    async with opened as (data, adler32):
        if read.adler32 == NO_CHECKSUM:
            read = msgspec.structs.replace(read, adler32=adler32)
        events.add("copying", time.time(), read.copy, read.file, order.path)
        if read.size <= SMALL_BYTES and not callable(data):
            return await courier.deliver(read, await _head(data, read.size + 1))
        try:
            return await courier.deliver(read, data)
        except SourceBroke as error:
            return ReadFailure(read.copy, "drive", str(error))


async def _head(chunks: AsyncIterator[bytes], most_bytes: int) -> bytes:
    data = b""
    async for chunk in chunks:
        data += chunk
        if len(data) >= most_bytes:
            break
    return data[:most_bytes]


class _Child:
    def __init__(self) -> None:
        self.orders: asyncio.Queue[Message] = asyncio.Queue()  # bounded by the gateway's copies
        self.answers: dict[int, asyncio.Future[_Answer]] = {}
        self.directory: Directory | None = None
        self.ready = False  # until then, no order has left


class _Host:
    def __init__(self, name: str, command: list[str]) -> None:
        self.name, self.command = name, command
        self.children: list[_Child] = []
        self.shunned_until = 0.0

    def copies(self) -> int:
        return sum(len(child.answers) for child in self.children)


class Movers:
    """Children start when they are first needed, and again if one dies."""

    def __init__(
        self,
        config: RestConfig,
        arguments: list[Path],
        client: SiteClient,
        courier: Courier,
        events: EventLog,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._most, self._tasks = config.movers, tasks
        self._client, self._courier, self._events = client, courier, events
        command = [sys.executable, "-P", "-m", __name__, *(str(a.absolute()) for a in arguments)]
        self._here = _Host("", command)
        self._hosts = [self._here] + [
            _Host(name, [*SSH, name, shlex.join(command)]) for name in config.mover_hosts or []
        ]

    async def copy(self, read: Read, path: str) -> ReadFailure | None:
        """As `download`."""
        order = _Order(read, path)
        if not read.size and (size := (await self._client.head(path)).size):  # it was not staged
            detail = f"{path} has {size:,} bytes at the site, and 0 in the inventory"
            return ReadFailure(read.copy, "missing", detail)
        if read.size < LARGE_BYTES or not self._most:
            return await download(order, self._client, self._courier, self._events)
        while True:
            now = time.monotonic()
            host = min((h for h in self._hosts if h.shunned_until <= now), key=_Host.copies)
            child = self._child_on(host)
            answer = await self._ask(child, order)
            trouble = answer.broke or (answer.failure and answer.failure.detail)
            if host is self._here or not trouble:
                break
            self._shun(host)
            log.warning("a copy failed on %s, which gets none for a while: %s", host.name, trouble)
            if child.ready:
                break
        if answer.broke is not None:
            raise SourceBroke(answer.broke, answer.status)
        return answer.failure

    def _shun(self, host: _Host) -> None:
        """With nothing to do, a machine that fails at once would draw every copy."""
        if host is not self._here:
            host.shunned_until = time.monotonic() + SHUN_S

    def _child_on(self, host: _Host) -> _Child:
        if len(host.children) < self._most and all(child.answers for child in host.children):
            host.children.append(_Child())
            self._tasks.create_task(self._keep(host, host.children[-1]))
        return min(host.children, key=lambda child: len(child.answers))

    def _ask(self, child: _Child, order: _Order) -> asyncio.Future[_Answer]:
        if child.directory is not self._courier.directory:
            child.directory = self._courier.directory
            child.orders.put_nowait(child.directory)
        child.orders.put_nowait(order)
        waiting = child.answers[order.read.copy] = asyncio.get_running_loop().create_future()
        return waiting

    async def _keep(self, host: _Host, child: _Child) -> None:
        try:
            await _run(host.command, child)
            why = "its mover died"
        except (OSError, ValueError) as error:
            why = f"its mover failed: {str(error) or 'it did not start in time'}"
        host.children.remove(child)
        if child.answers:  # now, or a new copy could choose it before these have woken
            self._shun(host)
        for copy, waiting in child.answers.items():
            waiting.set_result(_Answer(copy, ReadFailure(copy, "drive", why)))


async def _run(command: list[str], child: _Child) -> None:
    # An interrupt is the gateway's, which lets copies finish.
    mover = await asyncio.create_subprocess_exec(
        *command, stdin=PIPE, stdout=PIPE, start_new_session=True
    )
    writing = None
    try:
        async with asyncio.timeout(START_S):
            while mover.stdout and (line := await mover.stdout.readline()) != _READY:
                if not line:  # any other is a login script's
                    return
        child.ready = True
        writing = asyncio.create_task(_write(child.orders, mover.stdin))
        while mover.stdout and (line := await mover.stdout.readline()).endswith(b"\n"):
            answer = msgspec.json.decode(line, type=_Answer)
            child.answers.pop(answer.copy).set_result(answer)
    finally:
        if writing:
            writing.cancel()
        with contextlib.suppress(ProcessLookupError):
            mover.kill()
        await mover.wait()


async def _write(orders: asyncio.Queue[Message], pipe: asyncio.StreamWriter | None) -> None:
    while pipe:
        line = msgspec.json.encode(await orders.get()) + b"\n"
        if not pipe.is_closing():
            pipe.write(line)


def _say(line: bytes) -> None:
    sys.stdout.buffer.write(line)
    sys.stdout.buffer.flush()


async def _work(site: Site, config: RestConfig, journal: Path | None) -> None:
    lines = asyncio.StreamReader(MAX_LINE_BYTES)
    protocol = asyncio.StreamReaderProtocol(lines)
    await asyncio.get_running_loop().connect_read_pipe(lambda: protocol, sys.stdin)
    client, storage = SiteClient(config, site.folder), StorageClient(site, "node")
    courier, events = Courier(storage), EventLog(journal, GATEWAY_LOG)
    decoder = msgspec.json.Decoder(_Order | Directory)
    _say(_READY)

    async def carry_out(order: _Order) -> None:
        try:
            answer = _Answer(order.read.copy, await download(order, client, courier, events, True))
        except SourceBroke as error:
            answer = _Answer(order.read.copy, broke=str(error), status=error.status)
        _say(msgspec.json.encode(answer) + b"\n")

    async with contextlib.aclosing(client), storage, asyncio.TaskGroup() as tasks:
        while (line := await lines.readline()).endswith(b"\n"):
            match decoder.decode(line):
                case Directory() as directory:
                    courier.update(directory)
                case order:
                    tasks.create_task(carry_out(order))
        os._exit(0)  # the gateway has gone: wait for no thread, and drop what is under way


def _main(folder: str, journal: str = "") -> None:
    site = Site(Path(folder))
    if isinstance(site.cluster.tape, RestConfig):
        process.run("mover", _work(site, site.cluster.tape, Path(journal) if journal else None))


if __name__ == "__main__":
    _main(*sys.argv[1:])
