"""Many small requests to one storage node, batched on one connection."""

import asyncio
import contextlib
import itertools
import time
from collections import deque
from typing import Any, Protocol

import aiohttp

from carousel.errors import CarouselError, Forbidden, Unavailable, VersionMismatch, from_code
from carousel.storage import wire

TICK_S = 0.5
SILENT_TICKS = 10  # counted, not timed, so that a pause of this process condemns no node
STUCK_TICKS = 60  # for one request, on a node whose disk hangs while it answers others


class _Socket(Protocol):
    async def send_bytes(self, data: bytes) -> None: ...


class Outbox:
    """Whatever is added in one turn of the loop leaves in one frame."""

    def __init__(self) -> None:
        self._items: deque[tuple[int, Any]] = deque()
        self._size_bytes = 0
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
            self._filled.clear()
            self._empty.set()


def _weight_bytes(item: wire.Request | wire.Reply) -> int:
    return wire.ITEM_BYTES + len(getattr(item, "data", b""))


class Channel:
    """One connection. When it breaks, all that waits on it fails and `closed` becomes true."""

    def __init__(self, session: aiohttp.ClientSession, name: str, url: str) -> None:
        self.url = url
        self.closed = False
        self.closed_at = 0.0
        self._name = name
        self._loop = asyncio.get_running_loop()
        self._numbers = itertools.count()
        self._waiting: dict[int, asyncio.Future[wire.Reply]] = {}
        self._outbox = Outbox()
        self._silent_ticks = self._stuck_ticks = 0
        self._oldest: int | None = None  # the request that had waited longest at the last tick
        self._timer = self._loop.call_later(TICK_S, self._tick)
        self.task = self._loop.create_task(self._run(session))

    def ask(self, request: wire.Request) -> asyncio.Future[wire.Reply]:
        number = next(self._numbers)
        future = self._waiting[number] = self._loop.create_future()
        self._outbox.add(number, request)
        return future

    def close(self, why: str) -> None:
        self._fail(Unavailable(f"storage node {self._name} {why}"))
        self.task.cancel()

    def _fail(self, error: CarouselError) -> None:
        self.closed, self.closed_at = True, time.monotonic()
        self._timer.cancel()
        waiting, self._waiting = self._waiting, {}
        for future in waiting.values():
            if not future.done():
                future.set_exception(type(error)(str(error)))

    def _tick(self) -> None:
        self._silent_ticks = self._silent_ticks + 1 if self._waiting else 0
        before, self._oldest = self._oldest, next(iter(self._waiting), None)
        self._stuck_ticks = self._stuck_ticks + 1 if self._waiting and self._oldest == before else 0
        if self._silent_ticks > SILENT_TICKS or self._stuck_ticks > STUCK_TICKS:
            self.close("has stopped answering")
        else:
            self._timer = self._loop.call_later(TICK_S, self._tick)

    async def _run(self, session: aiohttp.ClientSession) -> None:
        failure: CarouselError = Unavailable(f"storage node {self._name} closed the connection")
        try:
            socket = await session.ws_connect(
                self.url + wire.BATCH_PATH,
                max_msg_size=wire.MAX_FRAME_BYTES,
                timeout=aiohttp.ClientWSTimeout(ws_close=TICK_S),
            )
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
        except (aiohttp.ClientError, OSError) as error:
            failure = Unavailable(f"storage node {self._name} is out of reach: {error}")
        finally:
            self._fail(failure)

    def _receive(self, frame: bytes) -> None:
        self._silent_ticks = 0
        for number, reply in wire.decode_replies(frame):
            future = self._waiting.pop(number, None)
            if future is None or future.done():
                continue
            if reply.error:
                future.set_exception(from_code(reply.error, reply.message))
            else:
                future.set_result(reply)


async def _hang_up(socket: aiohttp.ClientWebSocketResponse) -> None:
    """A peer that has stopped reading would keep a polite close waiting for ever."""
    try:
        await asyncio.wait_for(socket.close(), TICK_S)
    except TimeoutError:
        return
