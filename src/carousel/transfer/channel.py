"""Many small requests to one storage node, batched on one connection."""

import asyncio
import contextlib
import itertools
import math
import time
from collections import deque
from typing import Any, Protocol

import aiohttp

from carousel.errors import CarouselError, Forbidden, Unavailable, VersionMismatch, from_code
from carousel.net import http
from carousel.net.acks import Acks
from carousel.transfer import probe, wire

TICK_S = 0.5
SILENT_TICKS = 10  # counted, not timed, so that a pause of this process condemns no node
STUCK_TICKS = 60  # for one request, on a node whose disk hangs while it answers others
CUT_TICKS = 4  # in which the node's machine has acknowledged nothing
IDLE_TICKS = 30  # with no request; then the channel closes, since it costs the node memory
DIAL_S = 30.0  # for a node that has a crowd of handshakes to make


class Distrusted(Unavailable):
    """The node's certificate is refused here. A renewed file at either end can cure that."""


class _Socket(Protocol):
    async def send_bytes(self, data: bytes) -> None: ...


class Outbox:
    """Whatever is added in one turn of the loop leaves in one frame."""

    def __init__(self) -> None:
        self._items: deque[tuple[int, Any]] = deque()
        self._size_bytes = 0
        self.sent = 0  # items that the socket has taken
        self._filled = asyncio.Event()
        self._empty = asyncio.Event()

    @property
    def full(self) -> bool:
        return self._size_bytes >= wire.FRAME_BYTES

    def add(self, number: int, item: wire.Request | wire.Reply) -> None:
        self._items.append((number, item))
        self._size_bytes += _weight_bytes(item)
        self._filled.set()

    async def emptied(self) -> None:
        self._empty.clear()
        await self._empty.wait()

    async def pump(self, socket: _Socket) -> None:
        """Until cancelled. A broken connection is for whoever reads from it to notice."""
        while True:
            await self._filled.wait()
            while self._items:
                batch, left_bytes = [], self._size_bytes - wire.FRAME_BYTES
                while self._items and self._size_bytes > left_bytes:
                    batch.append(self._items.popleft())
                    self._size_bytes -= _weight_bytes(batch[-1][1])
                with contextlib.suppress(OSError):
                    await socket.send_bytes(wire.encode(batch))
                self.sent += len(batch)
            self._filled.clear()
            self._empty.set()


def _weight_bytes(item: wire.Request | wire.Reply) -> int:
    return wire.ITEM_BYTES + len(getattr(item, "data", b""))


class Channel:
    """One connection. When it breaks, all that waits on it fails and `closed` becomes true.

    A node that is only late must not get more to do for that. So when requests are given up, the
    connection stays, and nothing more is sent until the node has caught up.

    An idle channel closes after a while, or when the node asks. That is no failure, and
    `closed_as_idle` says so.
    """

    def __init__(self, session: aiohttp.ClientSession, name: str, url: str) -> None:
        self.url = url
        self.opened = self.closed = self.closed_as_idle = False
        self.failed_at = -math.inf
        self._name = name
        self._loop = asyncio.get_running_loop()
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[wire.Reply]] = {}  # also those given up, if sent
        self._held: dict[int, wire.Request] | None = {}  # None while requests go out at once
        self._outbox = Outbox()
        self._probe: asyncio.Future[wire.Reply] | None = None
        self._acks = Acks()
        self._silent_ticks = self._stuck_ticks = self._cut_ticks = self._idle_ticks = 0
        self._oldest: int | None = None  # the request that had waited longest at the last tick
        self._timer = self._loop.call_later(TICK_S, self._tick)
        self.task = self._loop.create_task(self._run(session))

    def ask(self, request: wire.Request) -> asyncio.Future[wire.Reply]:
        number, self._idle_ticks = next(self._numbers), 0
        future = self._waiting[number] = self._loop.create_future()
        if self.closed:
            self._give_up(self._unavailable("closed the connection"))
        elif self._held is None:
            self._outbox.add(number, request)
        else:
            self._held[number] = request
        return future

    async def probe(self) -> None:
        """Only one is under way, even if its caller has left. Those who find it share the next."""
        if self._probe and not self._probe.done():
            await asyncio.wait([self._probe])
        if not self._probe or self._probe.done():
            self._probe = self.ask(wire.Probe(probe.REQUEST))
            self._probe.add_done_callback(asyncio.Future.exception)
        await asyncio.shield(self._probe)

    def close(self, why: str) -> None:
        self._fail(self._unavailable(why))
        self.task.cancel()

    def _close_as_idle(self) -> None:
        self.closed_as_idle = self.opened
        self.close("is no longer wanted")

    def _unavailable(self, why: str) -> Unavailable:
        return Unavailable(f"storage node {self._name} {why}")

    def _fail(self, error: CarouselError) -> None:
        self.closed = True
        self._timer.cancel()
        self._give_up(error)
        self._waiting = {}

    def _give_up(self, error: CarouselError) -> None:
        if not self.closed_as_idle:
            self.failed_at = time.monotonic()
        self._silent_ticks = 0
        for future in self._waiting.values():
            if not future.done():
                future.set_exception(type(error)(str(error)))
        for number in self._held or ():
            del self._waiting[number]
        self._held = {}

    def _release(self) -> None:
        held, self._held, self._silent_ticks = self._held or {}, None, 0
        for number, request in held.items():
            if self._waiting[number].done():
                del self._waiting[number]
            else:
                self._outbox.add(number, request)

    def _tick(self) -> None:
        self._silent_ticks = self._silent_ticks + 1 if self._waiting else 0
        before, self._oldest = self._oldest, next(iter(self._waiting), None)
        self._stuck_ticks = self._stuck_ticks + 1 if self._waiting and self._oldest == before else 0
        self._cut_ticks = self._cut_ticks + 1 if self._waiting and self._acks.overdue() else 0
        self._idle_ticks = 0 if self._waiting else self._idle_ticks + 1
        if self._idle_ticks > IDLE_TICKS:
            return self._close_as_idle()
        if self._cut_ticks >= CUT_TICKS:
            return self.close("is out of reach")
        if self._stuck_ticks > STUCK_TICKS:
            return self.close("has stopped answering")
        if self._silent_ticks > SILENT_TICKS:
            self._give_up(self._unavailable("has stopped answering"))
            self._outbox.add(next(self._numbers), wire.Ping())
        self._timer = self._loop.call_later(TICK_S, self._tick)

    async def _run(self, session: aiohttp.ClientSession) -> None:
        failure: CarouselError = self._unavailable("closed the connection")
        self._acks.watch()
        try:
            socket = await session.ws_connect(
                self.url + wire.BATCH_PATH,
                max_msg_size=wire.MAX_FRAME_BYTES,
                timeout=aiohttp.ClientWSTimeout(ws_close=TICK_S),
            )
            self.opened = True
            self._release()
            pump = self._loop.create_task(self._outbox.pump(socket))
            try:
                async for frame in socket:
                    if frame.type is aiohttp.WSMsgType.BINARY:
                        self._receive(frame.data)
            finally:
                pump.cancel()
                self._fail(failure)
                await _hang_up(socket)
        except aiohttp.WSServerHandshakeError as error:
            kinds = {kind.http_status: kind for kind in (Forbidden, VersionMismatch)}
            failure = kinds.get(error.status, Unavailable)(
                f"storage node {self._name} refused the connection (HTTP {error.status})"
            )
        except aiohttp.ClientConnectorCertificateError as error:
            failure = Distrusted(str(http.explain(f"storage node {self._name}", error)))
        except (aiohttp.ClientError, OSError) as error:
            failure = self._unavailable(f"is out of reach: {error}")
        finally:
            self._fail(failure)

    def _receive(self, frame: bytes) -> None:
        self._silent_ticks = self._cut_ticks = 0
        if self._held is not None:
            self._release()
        for number, reply in wire.decode_replies(frame):
            if number == wire.CLOSE_IF_IDLE and not self._waiting:
                return self._close_as_idle()
            future = self._waiting.pop(number, None)
            if future is None or future.done():
                continue
            if reply.error:
                future.set_exception(from_code(reply.error, reply.message))
            else:
                future.set_result(reply)


class PullChannel(Channel):
    """A connection for pulls, which may take any time. They wait while the node answers pings."""

    async def pull(self, order: wire.PullCopy) -> wire.Reply:
        try:
            return await self.ask(order)
        except asyncio.CancelledError:
            self._outbox.add(next(self._numbers), wire.DropPull(order.copy))
            raise

    def _tick(self) -> None:
        if self._held is not None:  # it is still dialling
            return super()._tick()
        self._silent_ticks = self._silent_ticks + 1 if self._waiting else 0
        if self._silent_ticks > STUCK_TICKS:
            return self.close("has stopped answering")
        if self._silent_ticks == SILENT_TICKS:
            self._outbox.add(next(self._numbers), wire.Ping())
        self._timer = self._loop.call_later(TICK_S, self._tick)


async def _hang_up(socket: aiohttp.ClientWebSocketResponse) -> None:
    """A peer that has stopped reading would keep a polite close waiting for ever."""
    try:
        await asyncio.wait_for(socket.close(), TICK_S)
    except TimeoutError:
        return
