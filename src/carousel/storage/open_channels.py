"""The node's end of its channels (see channel.py), and the limit on their number."""

import asyncio
import contextlib
import itertools
import socket
import time
from collections import OrderedDict
from collections.abc import Iterator

from carousel.errors import Unavailable
from carousel.net import descriptors, http
from carousel.transfer import wire
from carousel.transfer.channel import Outbox

MAX_CHANNELS = 1_024  # with TLS, each takes about 124 kB
DESCRIPTOR_FRACTION = 1 / 8  # of the node's limit on open files
SEARCHED = 64  # how many of the least recently used channels are searched for an idle one
ACTIVE_S = 2.0  # a channel counts as active for so long after a request
HANG_UP_S = 1.0  # for a caller to close its channel when asked


class OpenChannel:
    def __init__(self, websocket: http.WebSocket, transport: asyncio.Transport) -> None:
        self.websocket, self.transport, self.outbox = websocket, transport, Outbox()
        self.connection: socket.socket = transport.get_extra_info("socket")
        self.requests, self.heard_at = 0, time.monotonic()

    @property
    def is_idle(self) -> bool:
        """Whether every request has had its reply. A new channel's first request is on its way."""
        return 0 < self.requests == self.outbox.sent


class OpenChannels:
    """Workers and users share a limit. The cluster's own nodes are few, and have no limit."""

    def __init__(self) -> None:
        self._all = OrderedDict[OpenChannel, None]()  # each, the least recently used first
        self._limited = OrderedDict[OpenChannel, None]()

    @contextlib.contextmanager
    def admitting(self, channel: OpenChannel, is_limited: bool) -> Iterator[None]:
        """At the limit, close an idle channel to make room. Raise Unavailable if none is idle."""
        if is_limited:
            most = min(MAX_CHANNELS, descriptors.limit() * DESCRIPTOR_FRACTION)
            while len(self._limited) >= most:
                self._close_an_idle_one()
            self._limited[channel] = None
        self._all[channel] = None
        try:
            yield
        finally:
            self._limited.pop(channel, None)
            del self._all[channel]

    def note_requests(self, channel: OpenChannel, count: int) -> None:
        channel.requests, channel.heard_at = channel.requests + count, time.monotonic()
        self._all.move_to_end(channel)
        if channel in self._limited:
            self._limited.move_to_end(channel)

    def active(self) -> list[socket.socket]:
        """Return the sockets that have brought a request lately, with no look at the others."""
        since = time.monotonic() - ACTIVE_S
        recent = itertools.takewhile(lambda each: each.heard_at > since, reversed(self._all))
        return [channel.connection for channel in recent]

    def hang_up(self) -> None:
        for channel in self._all:
            channel.transport.close()

    def _close_an_idle_one(self) -> None:
        oldest = itertools.islice(self._limited, SEARCHED)
        if not (idle := next((channel for channel in oldest if channel.is_idle), None)):
            raise Unavailable("the storage node has too many callers at once")
        del self._limited[idle]
        idle.requests += 1  # so that it stays idle once this is sent
        idle.outbox.add(wire.CLOSE_IF_IDLE, wire.Reply())
        asyncio.get_running_loop().call_later(HANG_UP_S, self._insist, idle, idle.requests)

    def _insist(self, channel: OpenChannel, requests: int) -> None:
        """Hang up on a caller that has not closed, unless it has sent more requests meanwhile."""
        if channel.requests == requests:
            channel.transport.abort()
        elif channel in self._all:
            self._limited[channel] = None
