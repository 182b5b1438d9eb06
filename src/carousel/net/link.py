"""A node's end of the link: one ordered connection to whichever coordinator leads."""

import asyncio
import logging
import math
import os
import select
import time
from collections.abc import Callable
from contextlib import aclosing
from functools import partial
from pathlib import Path

import aiohttp

from carousel.common import waits
from carousel.config import Site
from carousel.errors import CarouselError
from carousel.net import dialling, epoch, fair_clock, http, wire
from carousel.net.dialling import Socket
from carousel.net.search import Search, jittered, take_up_addresses
from carousel.net.security import Credential
from carousel.net.worker_route import Owner, WorkerRoute
from carousel.protocol.base import Message
from carousel.protocol.relay import Coordinators
from carousel.protocol.storage import OutOfReach

log = logging.getLogger(__name__)

LONG_SILENCE_S = 3  # in which the leader may have been replaced, or have given this node up
STEADY_S = 1  # after one; a leader that wakes learns sooner that it was replaced
SUSPECT_TICKS = 4  # of silence, after which the other coordinators are probed
RECONNECT_PAUSE_S = 0.05
SAVE_AGAIN_S = 1.0


class LeaderLink:
    """Never goes back to a leader older than one it has seen. With `epoch_file`, that holds across
    restarts too, which a node that obeys deletes needs.

    A worker takes a `WorkerRoute`. Any other node has a connection to the leader of its own.
    """

    def __init__(
        self,
        site: Site,
        role: Credential,
        hello: Callable[[], Message],
        receive: Callable[[Message], None],
        epoch_file: Path | None = None,
        lost: Callable[[], None] = lambda: None,
    ) -> None:
        self._site, self._role = site, role
        self._hello, self._receive, self._lost = hello, receive, lost
        self._epoch_file = epoch_file
        self.lease_ticks = site.cluster.timers.link_lease_s / wire.TICK_S
        self._outbox: wire.Outbox | None = None
        self._silent_ticks, self._heard_at = 0, 0.0
        self._resumed_at = -math.inf  # when the last long silence ended
        self._route: WorkerRoute | None = None
        self.heartbeat_ticks = self.lease_ticks / wire.HEARTBEATS_PER_LEASE
        self.may_detour = True  # through a follower, if the leader is out of reach
        self.on_addresses: Callable[[Coordinators], None] = partial(take_up_addresses, site)
        self._socket_id: tuple[int, int | None] = -1, None  # its descriptor and its inode
        self.epoch = self._saved_epoch = 0
        self.connection = 0  # rises just before each call of `hello`

    @property
    def connected(self) -> bool:
        return self._outbox is not None

    def send(self, message: Message, links: int = 1) -> None:
        """Dropped while there is no connection: the next hello has to make up for it."""
        if self._outbox and not self._outbox.put(message, links=links):
            log.warning("leaving a leader that does not keep up")
            (self._route.restart if self._route else self._disconnect)()

    def is_open(self, connection: int) -> bool:
        """Any thread may ask. The kernel knows that the other end has closed before the loop has
        read as far, which matters to a process that has just woken. The loop may also have closed
        the socket before it tells this link, and given its descriptor to another.
        """
        descriptor, inode = self._socket_id
        if inode is None:
            return False
        closed = select.poll()
        closed.register(descriptor, select.POLLRDHUP)
        alive = not closed.poll(0) and _inode(descriptor) == inode
        return alive and self.connected and connection == self.connection

    @property
    def hears(self) -> bool:
        """Whether the leader's heartbeats are coming. A starved process must not vouch for them."""
        return self.connected and time.monotonic() - self._heard_at < SUSPECT_TICKS * wire.TICK_S

    @property
    def hears_steadily(self) -> bool:
        """What ends a long silence may be old, and have waited in the socket or on the way."""
        return self.hears and self._heard_at > self._resumed_at + STEADY_S

    async def flush(self) -> None:
        """Return once the socket has all that was sent, or the connection is gone."""
        if self._outbox:
            await self._outbox.flush()

    async def run(self) -> None:
        """Until cancelled. Raises if the cluster refuses this node's token or release."""
        self.epoch = self._saved_epoch = epoch.read(self._epoch_file)
        await (self._run_as_worker() if self._role == "worker" else self._run_direct())

    async def _run_as_worker(self) -> None:
        owner = Owner(lambda: self.epoch, self._begin, self._disconnect, self._receive, self.send)
        async with http.session(self._site, self._role, mark=wire.WORKER_MARK) as session:
            self._route = WorkerRoute(self._site, session, owner)
            await self._route.run()

    async def _run_direct(self) -> None:
        async with http.session(self._site, self._role) as session:
            search, url = Search(self._site, session, self.may_detour), None
            while True:
                url = url or await search.leader(self.epoch)
                socket = await self._open(session, url)
                url = await self._carry(socket, search, url) if socket else None
                if url is None:
                    await asyncio.sleep(jittered(RECONNECT_PAUSE_S))

    def _begin(self, outbox: wire.Outbox, epoch: int) -> None:
        self.epoch, self._outbox = epoch, outbox
        self.connection += 1
        outbox.put(self._hello(), first=True)

    async def _open(self, session: aiohttp.ClientSession, url: str) -> Socket | None:
        try:
            socket, welcome = await dialling.dial(self._site, session, url, self.epoch)
        except (*http.UNREACHABLE, CarouselError) as error:
            log.info("cannot open a link", extra={"url": url, "cause": str(error) or "timed out"})
            return None
        self.epoch = welcome.epoch
        if not await self._save_epoch():
            log.error("%s cannot be written, and is tried again", self._epoch_file)
        return socket

    async def _save_epoch(self) -> bool:
        """A node whose disk takes no write still has to serve what it has."""
        if self._epoch_file and (newest := self.epoch) > self._saved_epoch:
            try:
                await waits.in_thread(partial(epoch.write, self._epoch_file, newest))
            except OSError:
                return False
            self._saved_epoch = newest
        return True

    async def _save_epoch_later(self) -> None:
        while not await self._save_epoch():
            await asyncio.sleep(SAVE_AGAIN_S)
        await asyncio.Future()

    async def _carry(self, socket: Socket, search: Search, url: str) -> str | None:
        """Until the connection ends. Returns the URL of a better way, if that is why."""
        log.info("connected", extra={"url": url, "epoch": self.epoch})
        descriptor = raw.fileno() if (raw := socket.get_extra_info("socket")) else -1
        self._socket_id = descriptor, _inode(descriptor)
        outbox = wire.Outbox(socket)
        self._silent_ticks, self._heard_at = 0, time.monotonic()
        tasks: list[asyncio.Task[str | None]] = []
        successor = None
        try:
            self._begin(outbox, self.epoch)
            watch = self._watch(outbox, search, url)
            warm = search.keep_warm(url, self._miss)
            parts = (outbox.run(), self._read(socket), watch, warm, search.way_home(url))
            tasks = [asyncio.create_task(part) for part in (*parts, self._save_epoch_later())]
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            successor = max((task.result() for task in done), key=bool)
            return successor
        finally:
            self._disconnect()
            log.info("disconnected", extra={"url": url})
            # A close that finds the reader still waiting could time out with the socket open.
            await dialling.stop(tasks)
            # If it has a successor, the old leader is silent.
            await dialling.hang_up(socket, 0 if successor else dialling.CLOSE_TIMEOUT_S)

    def _miss(self, coordinators: list[str]) -> None:
        if self.may_detour:  # the coordinators watch each other
            self.send(OutOfReach(coordinators))

    def _disconnect(self) -> None:
        if self._outbox:
            self._outbox.clear()
            self._outbox = None
            self._lost()

    async def _read(self, socket: Socket) -> None:
        async with aclosing(dialling.frames(socket)) as frames:
            async for messages in frames:
                if (now := time.monotonic()) > self._heard_at + LONG_SILENCE_S:
                    self._resumed_at = now
                self._silent_ticks, self._heard_at = 0, now
                for message in messages:
                    if not self.connected:
                        return
                    if type(message) is Coordinators:
                        self.on_addresses(message)
                    else:
                        self._receive(message)

    async def _watch(self, outbox: wire.Outbox, search: Search, url: str) -> str | None:
        """A silent leader keeps its connection until another shows a later epoch, so that one
        which merely stalls is not met by every node's hello when it wakes; or until a follower says
        that it hears that leader well.
        """
        successor: asyncio.Task[str] | None = None
        ticks = fair_clock.Ticks(wire.TICK_S)
        try:
            while self.connected and self._silent_ticks <= self.lease_ticks:
                if successor is None:
                    await asyncio.sleep(wire.TICK_S)
                elif (await asyncio.wait([successor], timeout=wire.TICK_S))[0]:
                    return successor.result()
                outbox.tick(self.heartbeat_ticks)
                self._silent_ticks += ticks.counts()
                suspect = self._silent_ticks > SUSPECT_TICKS
                if suspect and successor is None:
                    successor = asyncio.create_task(search.leader(self.epoch, url))
                elif successor and not suspect:
                    successor.cancel()
                    successor = None
            return None
        finally:
            if successor:
                successor.cancel()


def _inode(descriptor: int) -> int | None:
    try:
        return os.fstat(descriptor).st_ino
    except OSError:
        return None
