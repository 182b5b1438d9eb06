"""The node's end of the data plane."""

import asyncio
import contextlib
import functools
import os
import time
from collections.abc import AsyncIterator, Collection, Iterator
from io import FileIO
from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from carousel.config import Role
from carousel.errors import BadInput, CarouselError, Forbidden, NotFound, Unavailable
from carousel.net import http
from carousel.protocol.storage import OutputKey
from carousel.storage import disk, streams, wire
from carousel.storage.buffer import Buffer
from carousel.storage.channel import Outbox
from carousel.storage.outputs import Outputs

T = TypeVar("T")

SILENT_SENDER_S = 60.0  # then the partial file goes, and its space with it
STALLED_READER_S = 60.0
MAX_LOOKUPS = 256  # of outputs, at once on one connection
QUIET_S = 0.2  # a stream that was offered just before a stop has this long to begin

# The tape service and other storage nodes share the role `node`.
_MAY_ASK: dict[Role, tuple[type, ...]] = {
    "node": (wire.PutCopy, wire.OfferCopy, wire.GetOutput),
    "worker": (wire.GetCopy, wire.PutOutput, wire.OfferOutput),
    "operator": (wire.GetOutput,),
}
_MAY_CALL: dict[tuple[str, str], tuple[Role, ...]] = {
    ("GET", wire.BATCH_PATH): tuple(_MAY_ASK),
    ("PUT", wire.COPY_PATH): ("node",),
    ("GET", wire.COPY_PATH): ("worker",),
    ("POST", wire.COPY_PATH): ("worker",),
    ("PUT", wire.OUTPUT_PATH): ("worker",),
    ("GET", wire.OUTPUT_PATH): ("node", "operator"),
    ("POST", wire.OUTPUT_PATH): ("node", "operator", "worker"),
}


def roles_for(request: web.Request) -> Collection[Role]:
    resource = request.match_info.route.resource
    return _MAY_CALL.get((request.method, resource.canonical if resource else ""), ("node",))


class Server:
    def __init__(self, buffer: Buffer, outputs: Outputs, incarnation: int) -> None:
        self._buffer, self._outputs = buffer, outputs
        self._incarnation = incarnation
        self._receipt = wire.Reply(incarnation=incarnation)
        self._stopping = False
        self._streams = 0
        self._busy_at = 0.0
        self._transports: set[asyncio.Transport] = set()

    def routes(self) -> list[web.RouteDef]:
        return [
            web.get(wire.BATCH_PATH, self._batches),
            web.put(wire.COPY_PATH, self._put_copy),
            web.get(wire.COPY_PATH, self._get_copy),
            web.post(wire.COPY_PATH, self._check_copy),
            web.put(wire.OUTPUT_PATH, self._put_output),
            web.get(wire.OUTPUT_PATH, self._get_output),
            web.post(wire.OUTPUT_PATH, self._check_output),
        ]

    async def drain(self, patience_s: float) -> None:
        """Refuse new transfers, let those under way finish, and hang up."""
        self._stopping = True
        self._busy_at = time.monotonic()
        give_up_at = self._busy_at + patience_s
        while (now := time.monotonic()) < min(give_up_at, self._busy_at + QUIET_S):
            if self._streams or self._outputs.busy:
                self._busy_at = now
            await asyncio.sleep(QUIET_S / 10)
        for transport in self._transports:
            transport.close()

    def _refuse_if_stopping(self) -> None:
        if self._stopping:
            raise Unavailable("the storage node is stopping")

    async def _batches(self, request: web.Request) -> web.StreamResponse:
        self._refuse_if_stopping()
        socket = web.WebSocketResponse(
            max_msg_size=wire.MAX_FRAME_BYTES, compress=False, heartbeat=SILENT_SENDER_S
        )
        transport = request.transport
        if transport is None or not socket.can_prepare(request):
            raise BadInput(f"{wire.BATCH_PATH} is a WebSocket")
        outbox = Outbox()
        self._transports.add(transport)
        pump = asyncio.create_task(outbox.pump(socket))
        try:
            await socket.prepare(request)
            async for frame in socket:
                if frame.type is not aiohttp.WSMsgType.BINARY:
                    break
                await self._batch(wire.decode_requests(frame.data), request[http.ROLE], outbox)
        except (msgspec.DecodeError, ConnectionError):
            transport.close()
        finally:
            pump.cancel()
            self._transports.discard(transport)
        return socket

    async def _batch(
        self, requests: list[tuple[int, wire.Request]], role: Role, outbox: Outbox
    ) -> None:
        lookups = []
        for number, request in requests:
            try:
                self._refuse_if_stopping()
                if not isinstance(request, _MAY_ASK[role]):
                    raise Forbidden(f"the {role} token may not ask for {type(request).__name__}")
                if isinstance(request, wire.GetOutput):
                    lookups.append((number, request.key))
                else:
                    self._answer(number, request, outbox)
            except CarouselError as error:
                outbox.add(number, _refusal(error))
            if outbox.full:
                await outbox.emptied()
        for start in range(0, len(lookups), MAX_LOOKUPS):
            numbers, keys = zip(*lookups[start : start + MAX_LOOKUPS], strict=True)
            for number, found in zip(numbers, await self._outputs.get_many(keys), strict=True):
                if isinstance(found, CarouselError):
                    outbox.add(number, _refusal(found))
                else:
                    data = found.data or b""
                    outbox.add(number, wire.Reply(data, sha256=found.sha256, size=found.size))
            if outbox.full:
                await outbox.emptied()

    def _answer(self, number: int, request: wire.Request, outbox: Outbox) -> None:
        if isinstance(request, wire.PutOutput):
            stored = functools.partial(self._stored, number, outbox)
            self._outputs.put(request.key, request.sha256, request.data, stored)
            return
        reply = self._receipt
        if isinstance(request, wire.GetCopy):
            reply = wire.Reply(*self._buffer.get(request.copy))
        elif isinstance(request, wire.PutCopy):
            self._buffer.put(
                request.copy, request.file, request.size, request.adler32, request.data
            )
        elif isinstance(request, wire.OfferCopy):
            self._buffer.offer(request.copy, request.size)
        elif isinstance(request, wire.OfferOutput):
            self._outputs.offer(request.size)
        outbox.add(number, reply)

    def _stored(self, number: int, outbox: Outbox, error: CarouselError | None) -> None:
        outbox.add(number, _refusal(error) if error else self._receipt)

    @contextlib.contextmanager
    def _streaming(self) -> Iterator[None]:
        self._streams += 1
        try:
            yield
        finally:
            self._streams -= 1

    async def _put_copy(self, request: web.Request) -> web.Response:
        put = _parse(request, wire.CopyQuery)
        with self._streaming():
            await self._buffer.receive(put.copy, put.file, put.size, put.adler32, _body(request))
        return web.json_response(self._incarnation)

    async def _get_copy(self, request: web.Request) -> web.StreamResponse:
        self._refuse_if_stopping()
        file, adler32 = self._buffer.reading(_parse(request, wire.CopyQuery).copy)
        return await self._send(request, file, {wire.ADLER32_HEADER: str(adler32)})

    async def _check_copy(self, request: web.Request) -> web.Response:
        await self._buffer.recheck(_parse(request, wire.CopyQuery).copy)
        return web.json_response(self._incarnation)

    async def _put_output(self, request: web.Request) -> web.Response:
        put = _parse(request, wire.OutputQuery)
        with self._streaming():
            await self._outputs.receive(_key(put), put.size, _sha256(put), _body(request))
        return web.json_response(self._incarnation)

    async def _get_output(self, request: web.Request) -> web.StreamResponse:
        self._refuse_if_stopping()
        output = await self._outputs.get(_key(_parse(request, wire.OutputQuery)))
        if output.data is not None:
            return web.Response(body=output.data)
        try:
            file = FileIO(self._outputs.layout.file(output.attempt))
        except FileNotFoundError:
            raise NotFound(f"the output of attempt {output.attempt} has just gone") from None
        except OSError as error:
            raise disk.failure(error) from None
        return await self._send(request, file, {})

    async def _check_output(self, request: web.Request) -> web.Response:
        self._refuse_if_stopping()
        query = _parse(request, wire.OutputQuery)
        (await self._outputs.verify(_key(query))).check_same(_key(query), _sha256(query))
        return web.json_response(self._incarnation)

    async def _send(
        self, request: web.Request, file: FileIO, headers: dict[str, str]
    ) -> web.StreamResponse:
        """A file that is emptied or unreadable half-way ends early, and so fails its check."""
        response = web.StreamResponse(headers=headers)
        with file, self._streaming():
            try:
                await response.prepare(request)
                while piece := await streams.in_thread(lambda: _next_piece(file)):
                    async with asyncio.timeout(STALLED_READER_S):
                        await response.write(piece)
            except (ConnectionError, TimeoutError):
                if request.transport:
                    request.transport.abort()
        return response


def _next_piece(file: FileIO) -> bytes:
    try:
        return os.read(file.fileno(), wire.CHUNK_BYTES)
    except OSError:
        return b""


async def _body(request: web.Request) -> AsyncIterator[bytes]:
    try:
        while True:
            async with asyncio.timeout(SILENT_SENDER_S):
                chunk = await request.content.readany()
            if not chunk:
                return
            yield chunk
    except (
        ConnectionError,
        TimeoutError,
        aiohttp.http.HttpProcessingError,
        web.RequestPayloadError,
    ):
        raise Unavailable("the sender went away or fell silent") from None


def _parse(request: web.Request, kind: type[T]) -> T:
    try:
        return msgspec.convert({**request.query, **request.match_info}, kind, strict=False)
    except msgspec.ValidationError as error:
        raise BadInput(f"{request.path}: {error}") from None


def _key(query: wire.OutputQuery) -> OutputKey:
    return OutputKey(query.campaign, query.task, query.attempt)


def _sha256(query: wire.OutputQuery) -> bytes:
    return bytes.fromhex(query.sha256)


def _refusal(error: CarouselError) -> wire.Reply:
    return wire.Reply(error=error.code, message=str(error))
