"""What both ends of a link share: who may say what, frames, and the queue of unsent messages.

A link is a WebSocket. The server opens with a Welcome in JSON, which any release can read. Every
later binary frame is a msgpack list of messages, and an empty list is a heartbeat. A later text
frame is a refusal, and the last.
"""

import asyncio
import functools
import logging
import operator
import re
from collections import deque
from collections.abc import Iterable
from itertools import filterfalse
from typing import get_args

import msgspec
from aiohttp import ClientWebSocketResponse, web

from carousel.config import Role, Site
from carousel.protocol import delivery, relay, room, storage, tape, worker
from carousel.protocol.base import Message

log = logging.getLogger(__name__)

PATH = "/v1/link"
# In the first bytes of a worker's connection: as an ALPN name with TLS, and in a header without.
WORKER_MARK = "carousel-worker"
WAIT = "wait"  # in the query of a probe that would rather be answered once there is news
LEADER_HEADER = "Carousel-Leader"  # on a 503: the URL of the coordinator thought to lead
ADDRESSES_HEADER = "Carousel-Coordinators"  # from /v1/member: `relay.Coordinators`, in JSON
# A follower's URL with this after it stands for the leader's: it passes each request on.
THROUGH = "/through"
HEARS_HEADER = "Carousel-Hears"  # from a follower that hears the leader now: that leader's epoch
THROUGH_HEADER = "Carousel-Through"  # on a request that was passed on: the follower's name

MAX_FRAME_BYTES = 64 * 2**20
FULL_FRAME_BYTES = 2**20  # no message is added to a frame of this size
MAX_QUEUED_BYTES = 128 * 2**20
# Silence is counted in ticks, not read from a clock, so that a process which was itself paused
# does not blame the other end.
TICK_S = 0.25
HEARTBEATS_PER_LEASE = 5  # at least, each way

# For each hello: the token it needs, and what may follow it.
SPEAKERS: dict[type[Message], tuple[Role, tuple[type[Message], ...]]] = {
    worker.WorkerHello: ("worker", get_args(relay.AfterHello)),
    relay.RelayHello: ("node", (relay.FromWorkers,)),
    tape.TapeHello: (
        "node",
        (tape.TapeReport, tape.Tally, tape.OnlineFiles, storage.Complaints, storage.OutOfReach),
    ),
    storage.StorageHello: (
        "node",
        (
            delivery.OrderDone,
            delivery.OutputsDelivered,
            room.CopiesSynced,
            room.DiskRoom,
            room.Intake,
            room.MirrorsHeld,
            storage.BarrierPassed,
            storage.CopyListing,
            storage.MayUnlink,
            storage.OutOfReach,
            storage.OutputListing,
            storage.OutputsChecked,
            storage.OutputsCopied,
            storage.OutputsFound,
            storage.RowsLost,
            storage.OutputsLost,
            storage.OutputSpace,
            storage.Removed,
            storage.Restarting,
            storage.Staged,
            storage.StagedPage,
        ),
    ),
}

_encode = msgspec.msgpack.Encoder().encode
# An encoded message is a list, whose first item is its tag.
_WORK = b"|".join(_encode(kind.__name__) for kind in (worker.Assign, worker.Payload))
_is_work = re.compile(b".(?:%b)" % _WORK, re.DOTALL).match


class Welcome(msgspec.Struct):
    protocol: int
    cluster: str
    epoch: int
    relayed: bool = False  # from a relay: the worker says hello once it gets an Invite


def beat_s(site: Site, workers: int) -> float:
    """Return the time between a relay's heartbeats, which a short lease may cut."""
    return min(relay.beat_s(workers), site.cluster.timers.link_lease_s / HEARTBEATS_PER_LEASE)


class Decoder:
    """Reads frames of these kinds of message. A kind that only a later release has is left out."""

    def __init__(self, kinds: Iterable[type[Message]]) -> None:
        union = functools.reduce(operator.or_, kinds)
        self._frame = msgspec.msgpack.Decoder(list[union])  # type: ignore[valid-type]

    def decode(self, frame: bytes) -> list[Message]:
        try:
            return self._frame.decode(frame)
        except msgspec.ValidationError:
            known = {kind.__name__ for kind in protocol_messages()}
            parts = msgspec.msgpack.decode(frame, type=list[msgspec.Raw])
            kept = [it for it in parts if msgspec.msgpack.decode(it, type=_Tagged).tag in known]
            return self._frame.decode(_encode(kept))


class _Tagged(msgspec.Struct, array_like=True):
    tag: str


def protocol_messages() -> list[type[Message]]:
    package = Message.__module__.rpartition(".")[0]
    return [kind for kind in Message.__subclasses__() if kind.__module__.startswith(package)]


def _lag_bytes(message: Message, data: msgspec.Raw) -> int:
    """What counts as falling behind. A worker's tasks do not: its slots limit them, and they may
    come all at once. A relay has them encoded already. Nor does the listing that opens a link.
    """
    if type(message) is relay.ToWorkers:
        return sum(map(len, filterfalse(_is_work, map(operator.itemgetter(1), message.messages))))
    return 0 if type(message) is storage.StagedPage or _is_work(data) else len(data)


class Outbox:
    """Messages go out in order, and those of one turn of the loop share a frame."""

    def __init__(self, socket: web.WebSocketResponse | ClientWebSocketResponse[bool]) -> None:
        self._socket = socket
        self._queue: deque[tuple[msgspec.Raw, int]] = deque()  # with the bytes that count
        self._queued_bytes = 0
        self._due = asyncio.Event()
        self._empty = asyncio.Event()
        self._idle_ticks = 0

    def put(self, message: Message, first: bool = False, links: int = 1) -> bool:
        """False if the other end is too far behind, and the connection has to end. A relay's
        carries several `links`, and may be as far behind as they together.
        """
        data = msgspec.Raw(_encode(message))
        self._queued_bytes += (lag_bytes := _lag_bytes(message, data))
        if self._queued_bytes > MAX_QUEUED_BYTES * links:
            return False
        if first:
            self._queue.appendleft((data, lag_bytes))
        else:
            self._queue.append((data, lag_bytes))
        self._empty.clear()
        self._due.set()
        return True

    def tick(self, heartbeat_ticks: float) -> None:
        self._idle_ticks += 1
        if self._idle_ticks >= heartbeat_ticks:
            self._due.set()

    async def flush(self) -> None:
        await self._empty.wait()

    async def run(self) -> None:
        """Return when the connection breaks."""
        try:
            while True:
                if not self._queue:
                    self._empty.set()
                    await self._due.wait()
                self._due.clear()
                self._idle_ticks = 0
                await self._socket.send_bytes(self._next_frame())
        except OSError as error:
            log.debug("cannot send", extra={"cause": repr(error)})

    def clear(self) -> None:
        self._queue.clear()
        self._queued_bytes = 0
        self._empty.set()

    def _next_frame(self) -> bytes:
        parts, size_bytes = [], 0
        while self._queue and size_bytes < FULL_FRAME_BYTES:
            data, lag_bytes = self._queue.popleft()
            parts.append(data)
            size_bytes += len(data)
            self._queued_bytes -= lag_bytes
        return _encode(parts)
