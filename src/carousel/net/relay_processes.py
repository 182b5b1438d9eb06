"""A coordinator with many workers hands their connections to relays in processes of their own.

So the coordinator's loop pays for none of their handshakes or frames, and no process needs more
descriptors than a usual limit allows. They share the coordinator's port: it looks at the first
bytes of each connection, and passes a worker's descriptor into a queue that all its relays read.
Whichever has time and room takes the next. When the queue is full, the worker is turned away at
once, and backs off.

    python -m carousel.net.relay_processes FOLDER NAME QUEUE
"""

import asyncio
import fcntl
import gc
import logging
import os
import resource
import socket
import subprocess
import sys
import termios
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Self

from carousel.common import waits
from carousel.config import Role, Site
from carousel.net import accept_queue, http, process, wire
from carousel.net.relay import Relay

log = logging.getLogger(__name__)

OWN_LINKS = 48  # past so many workers, with the latest callers, the processes take all newcomers
LATELY_S = 0.5
FIRST_BYTES, FIRST_BYTES_S = 4_096, 60
QUEUE_BYTES = 2**17  # which hold some 300 descriptors
MAX_PROCESSES = 64
MAX_LINKS = 4_000  # of one process
NEARLY_FULL = 3 / 4  # of its limit: it asks for another to be started
# One process manages 300 handshakes a second. While callers queue, more start, up to so many.
PROCESSES_FOR_HANDSHAKES = 6
START_S = 0.4  # between two of those
LINKS_PER_DESCRIPTOR = 0.7  # the rest are for handshakes, probes and the process's own use
HANDSHAKES_AT_ONCE = 200  # in one process; over a long path, each takes some round trips
TAKEN_A_TURN = 8
RESTART_S = 1
GC_THRESHOLDS = (50_000, 10, 10)  # each link has hundreds of objects, which live for hours

WORKERS: tuple[Role, ...] = ("worker",)
_MARK = wire.WORKER_MARK.encode()


class RelayProcesses:
    """The coordinator's side. `own_links` says how many workers it carries itself."""

    def __init__(self, site: Site, name: str, own_links: Callable[[], int]) -> None:
        self._site, self._name, self._own_links = site, name, own_links
        self._queue, self._theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._queue.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, QUEUE_BYTES)
        self._queue.setblocking(False)
        self._arrivals: deque[float] = deque(maxlen=OWN_LINKS)
        self._keepers: list[asyncio.Task[None]] = []
        self._added_at = 0.0

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        with self._queue, self._theirs:
            for keeper in self._keepers:
                keeper.cancel()
            await asyncio.gather(*self._keepers, return_exceptions=True)

    async def take(self, connection: socket.socket) -> bool:
        """Deal with the connection, unless it is for the coordinator itself."""
        async with asyncio.timeout(FIRST_BYTES_S):
            await accept_queue.readable(connection)
        if _MARK not in connection.recv(FIRST_BYTES, socket.MSG_PEEK):
            return False
        if not self._keepers:
            self._arrivals.append(now := time.monotonic())
            if self._own_links() + sum(at > now - LATELY_S for at in self._arrivals) < OWN_LINKS:
                return False
            self._add_process()
        elif self._falls_behind():
            self._add_process()
        with suppress(OSError):
            socket.send_fds(self._queue, [b"."], [connection.fileno()])
        return True

    def _falls_behind(self) -> bool:
        most = min(PROCESSES_FOR_HANDSHAKES, len(os.sched_getaffinity(0)))
        if len(self._keepers) >= most or time.monotonic() < self._added_at + START_S:
            return False
        unread = fcntl.ioctl(self._queue, termios.TIOCOUTQ, bytes(4))
        return int.from_bytes(unread, sys.byteorder) > QUEUE_BYTES / 2

    def _add_process(self) -> None:
        self._added_at = time.monotonic()
        if len(self._keepers) < MAX_PROCESSES:
            self._keepers.append(asyncio.create_task(self._keep_running()))

    async def _keep_running(self) -> None:
        while True:
            try:
                log.error("a relay has ended", extra={"status": await self._run_process()})
            except OSError as error:
                log.error("cannot start a relay", extra={"cause": str(error)})
            await asyncio.sleep(RESTART_S)

    async def _run_process(self) -> int:
        """Not with the loop's own call, whose fork would copy a large catalog's page tables."""
        queue, (ours, theirs) = self._theirs.fileno(), socket.socketpair()
        words = (self._site.folder, self._name, queue)
        with ours:
            with theirs:
                child = subprocess.Popen(
                    [sys.executable, "-P", "-m", __name__, *map(str, words)],
                    stdin=theirs.fileno(),
                    pass_fds=[queue],
                    env=os.environ | {process.LIFELINE: "1"},
                )
            try:
                ours.setblocking(False)
                while await asyncio.get_running_loop().sock_recv(ours, 1):
                    self._add_process()
            finally:
                child.kill()  # a relay has nothing to save
                await waits.in_thread(child.wait)
        return child.returncode


async def _relay(site: Site, name: str, queue: socket.socket) -> None:
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    relay = Relay(site)
    app = http.application(site, lambda _: WORKERS)
    app.router.add_get(wire.PATH, relay.handle)
    async with http.answering(app, site, name) as answer:
        await waits.first(_take_connections(queue, relay, answer), relay.run())


async def _take_connections(queue: socket.socket, relay: Relay, answer: http.Answer) -> None:
    descriptors, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    most, asked = min(MAX_LINKS, int(LINKS_PER_DESCRIPTOR * descriptors)), False
    handshakes: set[asyncio.Task[None]] = set()

    async def shake_hands(connection: socket.socket) -> None:
        with connection, suppress(OSError):
            if not accept_queue.has_hung_up(connection):
                await answer(connection, time.monotonic())

    while True:
        if not asked and relay.peers >= NEARLY_FULL * most:
            asked = bool(os.write(sys.stdin.fileno(), b"."))
        if relay.peers + 2 * len(handshakes) >= most or len(handshakes) >= HANDSHAKES_AT_ONCE:
            await asyncio.sleep(accept_queue.ACCEPT_RETRY_S)
            continue
        await accept_queue.readable(queue)
        with suppress(BlockingIOError):
            for _ in range(TAKEN_A_TURN):
                for descriptor in socket.recv_fds(queue, 1, 1)[1]:
                    task = asyncio.create_task(shake_hands(socket.socket(fileno=descriptor)))
                    handshakes.add(task)
                    task.add_done_callback(handshakes.discard)


if __name__ == "__main__":
    folder, coordinator, number = sys.argv[1:]
    inherited = socket.socket(fileno=int(number))
    inherited.setblocking(False)
    process.run(f"{coordinator}-relay", _relay(Site(Path(folder)), coordinator, inherited))
