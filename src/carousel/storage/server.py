"""The node's end of the data plane. Batches are answered here, and streams in stream_server.py."""

import asyncio
import time
from collections.abc import Collection
from functools import partial

import aiohttp
import msgspec
from aiohttp import web

from carousel.config import Role, Site
from carousel.errors import BadInput, CarouselError, Forbidden, TooFast, Unavailable
from carousel.net import health, http
from carousel.net.open_data import TrustedNetworks
from carousel.net.security import Access
from carousel.net.transfer_pool import TransferPool
from carousel.storage.buffer import Buffer
from carousel.storage.entry import copy_of
from carousel.storage.meter import Meter
from carousel.storage.open_channels import OpenChannel, OpenChannels
from carousel.storage.outputs import Outputs
from carousel.storage.pull import Puller
from carousel.storage.readers import Readers
from carousel.storage.stream_server import StreamServer, if_asked_for
from carousel.storage.vetting import MAY_ASK, Vetting
from carousel.transfer import probe, wire
from carousel.transfer.channel import Outbox
from carousel.transfer.wire import SourceBroke

PING_S = 60.0  # a connection for batches that answers no ping is closed
MAX_LOOKUPS = 256  # of outputs, at once on one connection
RACES_PER_S = 3  # with workers; the rest are told that the node is busy
DRAIN_POLL_S = 0.02

_WITNESS_ROLES: tuple[Role, ...] = ("node",)


def roles_for(request: web.Request) -> Collection[Access]:
    if request.path in health.PATHS:
        return http.PUBLIC
    return MAY_ASK.keys() if request.path == wire.BATCH_PATH else _WITNESS_ROLES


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
        self._vetting, self._readers = Vetting(site, readers), readers
        self._buffer, self._outputs, self._probes = buffer, outputs, probes
        self._channels = OpenChannels()
        self._meter = Meter(self._channels.active)
        self._races = http.RateLimit("races", RACES_PER_S)
        transfer_pool = TransferPool()
        self._puller = Puller(buffer, self._meter, transfer_pool, site)
        self._receipt = wire.Reply(incarnation=incarnation)
        trusted = TrustedNetworks(site.cluster.open_data_networks)
        self.streams = StreamServer(
            buffer,
            outputs,
            probes,
            self._vetting,
            self._meter,
            transfer_pool,
            self._receipt,
            trusted,
        )

    def routes(self) -> list[web.RouteDef]:
        return [web.get(wire.BATCH_PATH, self._batches)]

    async def drain(self, patience_s: float) -> None:
        """Refuse new transfers, let those under way finish, and hang up."""
        self._vetting.stopping = True
        give_up_at = time.monotonic() + patience_s
        while time.monotonic() < give_up_at and (
            self.streams.busy or self._puller.busy or self._outputs.busy or self._buffer.busy
        ):
            await asyncio.sleep(DRAIN_POLL_S)
        await asyncio.sleep(DRAIN_POLL_S)  # for the last replies to leave
        self._channels.hang_up()
        await self._puller.close()

    async def _batches(self, request: web.Request) -> web.StreamResponse:
        socket = http.WebSocket(max_msg_size=wire.MAX_FRAME_BYTES, compress=False, heartbeat=PING_S)
        transport = request.transport
        if transport is None or not socket.can_prepare(request):
            raise BadInput(f"{wire.BATCH_PATH} is a WebSocket")
        channel = OpenChannel(socket, transport)
        with self._channels.admitting(channel, is_limited=request[http.ROLE] != "node"):
            pump = asyncio.create_task(channel.outbox.pump(socket))
            try:
                await socket.prepare(request)
                await self._read(channel, request)
            except (msgspec.DecodeError, ConnectionError, Forbidden, Unavailable):
                transport.close()
            finally:
                pump.cancel()
                self._puller.drop_all(channel.outbox)
        # aiohttp logs a traceback for a socket whose caller gave up during the handshake.
        return socket if socket.prepared else web.Response(status=Unavailable.http_status)

    async def _read(self, channel: OpenChannel, request: web.Request) -> None:
        async for frame in channel.websocket:
            if frame.type is not aiohttp.WSMsgType.BINARY:
                break
            if request[http.IDENTITY].person:  # a revocation ends open connections too
                self._readers.identify(request.headers["Authorization"].removeprefix("Bearer "))
            requests = wire.decode_requests(frame.data)
            self._channels.note_requests(channel, len(requests))
            self._meter.include(channel.connection)
            await self._batch(requests, request[http.IDENTITY].role, channel.outbox)

    async def _batch(
        self, requests: list[tuple[int, wire.Request]], role: Access, outbox: Outbox
    ) -> None:
        lookups = []
        for number, request in requests:
            try:
                self._vetting.check(request, role)
                if isinstance(request, wire.GetOutput):
                    lookups.append((number, request))
                elif isinstance(request, wire.IsBusy):
                    measured = partial(self._measured, number, role, outbox)
                    self._meter.is_busy().add_done_callback(measured)
                else:
                    self._answer(number, request, outbox)
            except CarouselError as error:
                outbox.add(number, wire.refusal(error))
            if outbox.full:
                await outbox.emptied()
        for start in range(0, len(lookups), MAX_LOOKUPS):
            some = lookups[start : start + MAX_LOOKUPS]
            outputs = await self._outputs.get_many([request.key for _, request in some])
            for (number, request), output in zip(some, outputs, strict=True):
                found = (
                    output if isinstance(output, CarouselError) else if_asked_for(request, output)
                )
                if isinstance(found, CarouselError):
                    outbox.add(number, wire.refusal(found))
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
            self._buffer.put(copy_of(put), put.adler32, put.data, stored)
        elif isinstance(request, wire.PullCopy):
            self._puller.pull(request, outbox, partial(self._pulled, number, outbox, request.copy))
        elif isinstance(request, wire.DropPull):
            self._puller.drop(request.copy, outbox)
        elif isinstance(request, wire.PutTrust):
            self._puller.trusts.put(request)
            stored(None)
        elif isinstance(request, wire.Probe):
            self._probes.after_a_write(partial(self._probed, number, outbox))
        elif isinstance(request, wire.Ping):
            stored(None)

    def _probed(self, number: int, outbox: Outbox, error: CarouselError | None) -> None:
        outbox.add(number, wire.refusal(error) if error else wire.Reply(self._probes.answer()))

    def _measured(
        self, number: int, role: Access, outbox: Outbox, found: asyncio.Task[bool]
    ) -> None:
        busy = found.cancelled() or found.result()
        try:
            if not busy and role != "node":  # the tape service's word counts alone
                self._races.take()
        except TooFast:
            busy = True
        outbox.add(number, wire.Reply(busy=busy))

    def _stored(self, number: int, outbox: Outbox, error: CarouselError | None) -> None:
        outbox.add(number, wire.refusal(error) if error else self._receipt)

    def _pulled(
        self, number: int, outbox: Outbox, copy: int, error: CarouselError | SourceBroke | None
    ) -> None:
        if isinstance(error, SourceBroke):
            broke = str(error), error.status, error.admitted, error.retry_after_s
            outbox.add(number, wire.Reply(broke=broke))
        elif error:
            outbox.add(number, wire.refusal(error))
        else:
            outbox.add(number, wire.Reply(adler32=self._buffer.adler32_of(copy)))
