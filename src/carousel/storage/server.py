"""The node's end of the data plane."""

import asyncio
import hmac
import math
import time
from collections.abc import Collection, Coroutine
from contextlib import suppress
from functools import partial
from io import FileIO
from socket import SHUT_RD, SHUT_WR
from typing import Any, TypeVar

import aiohttp
import msgspec
from aiohttp import web

from carousel import protocol, streams
from carousel.config import Role, Site
from carousel.errors import (
    BadInput,
    CarouselError,
    Forbidden,
    NotFound,
    TooFast,
    Unavailable,
    VersionMismatch,
)
from carousel.net import http, renewal, security
from carousel.protocol.storage import OutputKey
from carousel.storage import disk, probe, wire
from carousel.storage.buffer import Buffer
from carousel.storage.channel import Outbox
from carousel.storage.meter import Meter
from carousel.storage.output_index import Output
from carousel.storage.outputs import Outputs
from carousel.storage.pipe import Pipe
from carousel.storage.pull import Puller, SourceBroke
from carousel.storage.readers import Readers

T = TypeVar("T")

PING_S = 60.0  # a connection for batches that answers no ping is closed
OPENING_S = 10.0
SIGN_OF_LIFE_S = 5.0
MAX_LOOKUPS = 256  # of outputs, at once on one connection
MAX_DOWNLOADS = 128  # at once; more wait their turn
RACES_PER_S = 3  # with workers; the rest are told that the node is busy
DRAIN_POLL_S = 0.02
MAX_ID = 2**63 - 1

# The tape service and other storage nodes share the role `node`.
_MAY_ASK: dict[Role, tuple[type, ...]] = {
    "node": (
        wire.PutCopy,
        wire.PullCopy,
        wire.Trust,
        wire.GetCopy,
        wire.CheckCopy,
        wire.GetOutput,
        wire.CheckOutput,
    ),
    "worker": (
        wire.GetCopy,
        wire.CheckCopy,
        wire.HoldRoom,
        wire.PutOutput,
        wire.GetOutput,
        wire.CheckOutput,
    ),
    "operator": (wire.GetOutput, wire.CheckOutput),
}
_ALL_MAY_ASK = (wire.Probe, wire.IsBusy, wire.Lap, wire.Ping)
_WITNESS_ROLES: tuple[Role, ...] = ("node",)


def roles_for(request: web.Request) -> Collection[Role]:
    return _MAY_ASK.keys() if request.path == wire.BATCH_PATH else _WITNESS_ROLES


class Server:
    def __init__(
        self,
        site: Site,
        buffer: Buffer,
        outputs: Outputs,
        incarnation: int,
        readers: Readers,
        probes: probe.Answerer,
    ) -> None:
        self._roles, self._readers = renewal.Roles(site), readers
        self._buffer, self._outputs, self._probes = buffer, outputs, probes
        self._meter, self._races = Meter(), http.RateLimit("races", RACES_PER_S)
        self._puller = Puller(buffer, self._meter, site.cluster.libraries.values())
        self._receipt = wire.Reply(incarnation=incarnation)
        self._stopping = False
        self._streams = 0
        self._downloads = asyncio.Semaphore(MAX_DOWNLOADS)
        self._transports: set[asyncio.Transport] = set()

    def routes(self) -> list[web.RouteDef]:
        return [web.get(wire.BATCH_PATH, self._batches)]

    async def drain(self, patience_s: float) -> None:
        """Refuse new transfers, let those under way finish, and hang up."""
        self._stopping = True
        give_up_at = time.monotonic() + patience_s
        while time.monotonic() < give_up_at and (
            self._streams or self._outputs.busy or self._buffer.busy
        ):
            await asyncio.sleep(DRAIN_POLL_S)
        await asyncio.sleep(DRAIN_POLL_S)  # for the last replies to leave
        for transport in self._transports:
            transport.close()
        self._puller.close()

    def _vet(self, request: wire.Request | wire.StreamRequest, role: Role) -> None:
        if self._stopping:
            raise Unavailable("the storage node is stopping")
        if not isinstance(request, (_MAY_ASK.get(role, ()), _ALL_MAY_ASK)):
            raise Forbidden(f"the {role} token may not ask for {type(request).__name__}")
        if isinstance(request, wire.GetOutput) and role == "worker" and not request.sha256:
            raise Forbidden("the worker token reads only the outputs that are its tasks' inputs")
        key: OutputKey | None = getattr(request, "key", None)
        if key and not 0 <= key.campaign | key.task | key.attempt <= MAX_ID:
            raise BadInput(f"{key} is out of range")

    async def _batches(self, request: web.Request) -> web.StreamResponse:
        socket = web.WebSocketResponse(
            max_msg_size=wire.MAX_FRAME_BYTES, compress=False, heartbeat=PING_S
        )
        transport = request.transport
        if transport is None or not socket.can_prepare(request):
            raise BadInput(f"{wire.BATCH_PATH} is a WebSocket")
        outbox = Outbox()
        self._transports.add(transport)
        connection = transport.get_extra_info("socket")
        pump = asyncio.create_task(outbox.pump(socket))
        try:
            await socket.prepare(request)
            with self._meter.counting(connection):
                await self._read(socket, request, outbox)
        except (msgspec.DecodeError, ConnectionError, Forbidden, Unavailable):
            transport.close()
        finally:
            pump.cancel()
            self._transports.discard(transport)
        # aiohttp logs a traceback for a socket whose caller gave up during the handshake.
        return socket if socket.prepared else web.Response(status=Unavailable.http_status)

    async def _read(
        self, socket: web.WebSocketResponse, request: web.Request, outbox: Outbox
    ) -> None:
        async for frame in socket:
            if frame.type is not aiohttp.WSMsgType.BINARY:
                break
            if request[http.IDENTITY].person:  # a revocation ends open connections too
                self._readers.identify(request.headers["Authorization"].removeprefix("Bearer "))
            await self._batch(wire.decode_requests(frame.data), request[http.ROLE], outbox)

    async def _batch(
        self, requests: list[tuple[int, wire.Request]], role: Role, outbox: Outbox
    ) -> None:
        lookups = []
        for number, request in requests:
            try:
                self._vet(request, role)
                if isinstance(request, wire.GetOutput):
                    lookups.append((number, request))
                elif isinstance(request, wire.IsBusy):
                    measured = partial(self._measured, number, role, outbox)
                    self._meter.is_busy().add_done_callback(measured)
                else:
                    self._answer(number, request, outbox)
            except CarouselError as error:
                outbox.add(number, _refusal(error))
            if outbox.full:
                await outbox.emptied()
        for start in range(0, len(lookups), MAX_LOOKUPS):
            some = lookups[start : start + MAX_LOOKUPS]
            outputs = await self._outputs.get_many([request.key for _, request in some])
            for (number, request), output in zip(some, outputs, strict=True):
                found = output if isinstance(output, CarouselError) else _asked(request, output)
                if isinstance(found, CarouselError):
                    outbox.add(number, _refusal(found))
                else:
                    data = found.data or b""
                    outbox.add(number, wire.Reply(data, sha256=found.sha256, size=found.size))
            if outbox.full:
                await outbox.emptied()

    def _answer(self, number: int, request: wire.Request, outbox: Outbox) -> None:
        stored = partial(self._stored, number, outbox)
        if isinstance(request, wire.PutOutput):
            self._outputs.put(request.key, request.sha256, request.data, stored, new=True)
        elif isinstance(request, wire.HoldRoom):
            self._outputs.hold(request.key, request.size)
            stored(None)
        elif isinstance(request, wire.GetCopy):
            outbox.add(number, wire.Reply(*self._buffer.get(request.copy)))
        elif isinstance(request, wire.PutCopy):
            put = request
            self._buffer.put(put.copy, put.file, put.size, put.adler32, put.data, stored)
        elif isinstance(request, wire.Trust):
            self._puller.trust(request)
            stored(None)
        elif isinstance(request, wire.Probe):
            self._probes.after_a_write(partial(self._probed, number, outbox))
        elif isinstance(request, wire.Ping):
            stored(None)

    def _probed(self, number: int, outbox: Outbox, error: CarouselError | None) -> None:
        outbox.add(number, _refusal(error) if error else wire.Reply(self._probes.answer()))

    def _measured(self, number: int, role: Role, outbox: Outbox, found: asyncio.Task[bool]) -> None:
        busy = found.cancelled() or found.result()
        try:
            if not busy and role != "node":  # the tape service's word counts alone
                self._races.take()
        except TooFast:
            busy = True
        outbox.add(number, wire.Reply(busy=busy))

    def _stored(self, number: int, outbox: Outbox, error: CarouselError | None) -> None:
        outbox.add(number, _refusal(error) if error else self._receipt)

    async def carry(self, pipe: Pipe) -> bool:
        """One stream, from its opening to its last reply. True if it ended well."""
        with suppress(Unavailable, TimeoutError):
            try:
                async with asyncio.timeout(OPENING_S):
                    opening = await pipe.run(lambda: pipe.receive(wire.Opening))
                request = self._opened(opening)
            except CarouselError as error:
                await _reply(pipe, _refusal(error))
                return False
            self._streams += 1
            try:
                if isinstance(request, wire.Lap):  # which is no work of the node's
                    await self._lap(pipe, request.size)
                else:
                    with self._meter.counting(pipe.line.connection):
                        await self._stream(pipe, request)
                return True
            except CarouselError as error:
                await _reply(pipe, _refusal(error))
            finally:
                self._streams -= 1
            await pipe.linger()
        return False

    def _opened(self, opening: wire.Opening) -> wire.StreamRequest:
        role = self._roles.of(opening.token)
        if opening.token.startswith(security.PERSONAL_PREFIX):
            self._readers.identify(opening.token)
            role = "operator"
        if role is None:
            raise Forbidden("the token is not one of this cluster's")
        if opening.protocol != protocol.VERSION:
            raise VersionMismatch(
                f"the storage node speaks protocol {protocol.VERSION} and the caller "
                f"{opening.protocol}: upgrade the older"
            )
        try:
            request: wire.StreamRequest = wire.decode_stream_request(opening.request)
        except msgspec.DecodeError as error:
            raise BadInput(f"not a request: {error}") from None
        self._vet(request, role)
        return request

    async def _stream(self, pipe: Pipe, request: wire.StreamRequest) -> None:
        match request:
            case wire.PullCopy():
                await _reply(pipe, await _busy(pipe, self._pull(request)))
            case wire.PutOutput(key, size, sha256):
                upload = _Upload(pipe, size)
                await _busy(pipe, self._outputs.receive(key, size, sha256, upload, new=True))
                await _reply(pipe, self._receipt)
            case wire.CheckCopy(copy):
                await _busy(pipe, self._buffer.recheck(copy))
                await _reply(pipe, self._receipt)
            case wire.CheckOutput(key, sha256):
                (await _busy(pipe, self._outputs.verify(key))).check_same(key, sha256)
                await _reply(pipe, self._receipt)
            case wire.GetCopy() | wire.GetOutput():
                await self._turn(pipe)
                try:
                    await self._download(pipe, request)
                finally:
                    self._downloads.release()

    async def _lap(self, pipe: Pipe, size_bytes: int) -> None:
        def run() -> None:
            pipe.send(self._receipt)
            pipe.receive_file(size_bytes, len)
            pipe.send_filler(size_bytes)

        written: asyncio.Queue[CarouselError | None] = asyncio.Queue()
        self._probes.after_a_write(written.put_nowait)
        if error := await _busy(pipe, written.get()):
            raise error
        await pipe.run(run)

    async def _pull(self, order: wire.PullCopy) -> wire.Reply:
        try:
            await self._puller.pull(order)
        except SourceBroke as error:
            return wire.Reply(broke=(str(error), error.status, error.admitted, error.retry_after_s))
        return self._receipt

    async def _turn(self, pipe: Pipe) -> None:
        if not self._downloads.locked():
            await self._downloads.acquire()
            return
        turn = asyncio.create_task(self._downloads.acquire())
        try:
            await _busy(pipe, turn)
        except (Unavailable, asyncio.CancelledError):
            if turn.done() and not turn.cancelled():
                self._downloads.release()
            raise

    async def _download(self, pipe: Pipe, request: wire.GetCopy | wire.GetOutput) -> None:
        if isinstance(request, wire.GetCopy):
            file, entry = self._buffer.reading(request.copy)
            head = wire.Reply(size=entry.size, adler32=entry.adler32)
        else:
            file, head = await self._open_output(request)
        offset = min(request.offset, head.size)
        head.size = min(head.size - offset, MAX_ID if request.size is None else request.size)

        def send() -> bool:
            with file:
                pipe.send(head)
                return pipe.send_file(file, head.size, offset)

        try:
            with suppress(OSError):
                if await pipe.run(send):
                    if isinstance(request, wire.GetCopy) and head.size == entry.size:
                        entry.unreadable_since = math.inf
                    return
        except Unavailable:
            pipe.line.shut()
            raise
        finally:
            file.close()
        pipe.line.shut(SHUT_WR)  # or a reply could pass for the rest of a short file
        # The disk failed half-way. If it does so again, the copy is bad, or may be.
        if isinstance(request, wire.GetCopy):
            await self._buffer.recheck(request.copy)
        else:
            await self._outputs.verify(request.key)
        raise Unavailable("the storage node could not read the file to its end")

    async def _open_output(self, request: wire.GetOutput) -> tuple[FileIO, wire.Reply]:
        output = _asked(request, await self._outputs.get(key := request.key))
        if isinstance(output, CarouselError):
            raise output
        try:
            file = FileIO(self._outputs.layout.file(output.attempt))
        except FileNotFoundError:
            raise NotFound(f"this node has no large output of attempt {key.attempt}") from None
        except OSError as error:
            raise disk.failure(error) from None
        return file, wire.Reply(size=output.size, sha256=output.sha256)


class _Upload:
    """A source that asks the client for its bytes, once there is room for them."""

    def __init__(self, pipe: Pipe, size: int) -> None:
        self._pipe, self._size = pipe, size

    async def __call__(self, sink: streams.Sink) -> int:
        def receive() -> int:
            self._pipe.send(wire.Reply())
            return self._pipe.receive_pieces(self._size, sink)

        return await self._pipe.run(receive, SHUT_RD)  # so that the client can be told why


async def _reply(pipe: Pipe, reply: wire.Reply) -> None:
    await pipe.run(lambda: pipe.send(reply))


async def _busy(pipe: Pipe, work: Coroutine[Any, Any, T] | asyncio.Task[T]) -> T:
    """Keep the client waiting for as long as the disk takes."""
    task = asyncio.ensure_future(work)
    try:
        while not (await asyncio.wait([task], timeout=SIGN_OF_LIFE_S))[0]:
            await _reply(pipe, wire.Reply(busy=True))
        return task.result()
    finally:
        if task.cancel():
            await asyncio.wait([task])


def _asked(request: wire.GetOutput, output: Output) -> Output | CarouselError:
    if request.sha256 and not hmac.compare_digest(request.sha256, output.sha256):
        return NotFound(f"this node has no such output of attempt {request.key.attempt}")
    return output


def _refusal(error: CarouselError) -> wire.Reply:
    return wire.Reply(error=error.code, message=str(error))
