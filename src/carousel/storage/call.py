"""The client's end of streams, and the connections that it keeps between them."""

import asyncio
import contextlib
import os
import socket
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from io import FileIO
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from carousel import protocol, streams
from carousel.config import Role, Site
from carousel.errors import Corrupt, Unavailable, from_code
from carousel.net import security
from carousel.net.line import Tls
from carousel.storage import wire
from carousel.storage.pipe import Pipe

KEEP_S = 5.0  # an idle connection is closed after one or two of these


class Caller:
    def __init__(self, site: Site, role: Role) -> None:
        self._token, self._proxy = security.token(site, role), site.proxy
        authority = security.authority_files(site, security.AUTHORITY).certificate
        self._tls = Tls.client(authority) if site.cluster.tls else None
        # By address. Those in `_stale` have been idle since before the last sweep.
        self._fresh: defaultdict[str, list[Pipe]] = defaultdict(list)
        self._stale: defaultdict[str, list[Pipe]] = defaultdict(list)
        self._sweeping: asyncio.TimerHandle | None = None

    async def open(self, node: str, url: str, ask: wire.StreamRequest) -> tuple["Call", wire.Reply]:
        """The call, for the caller to close, and the node's first reply. Raises its refusal."""
        pipe = self._take(url) or await self._dial(node, url)
        call = Call(pipe, partial(self._keep, url))
        opening = wire.Opening(protocol.VERSION, self._token, msgspec.Raw(wire.encode(ask)))
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(call.close)
            reply = await call.begin(opening)
            on_failure.pop_all()
        return call, reply

    def close(self) -> None:
        if self._sweeping:
            self._sweeping.cancel()
        while self._fresh or self._stale:
            self._age()

    async def _dial(self, node: str, url: str) -> Pipe:
        address, peer = urlsplit(url), f"storage node {node}"
        host, port = str(address.hostname), address.port or 0
        return await Pipe.dial(host, port, self._tls, peer, self._proxy)

    def _take(self, url: str) -> Pipe | None:
        while idle := self._fresh.get(url) or self._stale.get(url):
            if (pipe := idle.pop()).line.is_quiet():
                return pipe
            pipe.close()
        return None

    def _keep(self, url: str, pipe: Pipe) -> None:
        self._fresh[url].append(pipe)
        if not self._sweeping:
            self._sweeping = asyncio.get_running_loop().call_later(KEEP_S, self._sweep)

    def _sweep(self) -> None:
        self._age()
        later = asyncio.get_running_loop().call_later
        self._sweeping = later(KEEP_S, self._sweep) if self._stale else None

    def _age(self) -> None:
        for pipes in self._stale.values():
            for pipe in pipes:
                pipe.close()
        self._stale, self._fresh = self._fresh, defaultdict(list)


class Call:
    def __init__(self, pipe: Pipe, keep: Callable[[Pipe], None]) -> None:
        self._pipe, self._keep = pipe, keep
        self._ended_well = self.closed = False

    def close(self) -> None:
        self.closed = True
        if self._ended_well:
            self._keep(self._pipe)
        else:
            self._pipe.close()

    def end(self) -> None:
        """Close one whose first reply was all."""
        self._ended_well = True
        self.close()

    async def begin(self, opening: wire.Opening) -> wire.Reply:
        def begin() -> wire.Reply:
            self._pipe.send(opening)
            return self._reply()

        return await self._pipe.run(begin)

    async def download(self, size_bytes: int, sink: streams.Sink) -> None:
        """All that the reply announced."""
        await self._pipe.run(lambda: self._pipe.receive_file(size_bytes, sink))
        self._ended_well = True

    async def read(self, size_bytes: int, digest: streams.Sink) -> bytes:
        def read() -> bytes:
            digest(data := self._pipe.read(size_bytes))
            return data

        return await self._pipe.run(read)

    async def upload(self, data: bytes) -> wire.Reply:
        def pour() -> wire.Reply:
            with self._speaking():
                self._pipe.send_piece(data)
            return self._end_upload(fits=True)

        return await self._finish(pour)

    async def upload_files(self, paths: Sequence[Path], size_bytes: int) -> wire.Reply:
        """One thread reads and sends. The node judges the size."""

        def pour() -> wire.Reply:
            total_bytes = 0
            for path in paths:
                with FileIO(path) as file, self._speaking():
                    total_bytes += (length := os.fstat(file.fileno()).st_size)
                    if length:
                        self._pipe.announce_piece(length)
                    if not self._pipe.send_file(file, length):
                        raise Corrupt(f"{path} has shrunk")
                if total_bytes > size_bytes:
                    break
            return self._end_upload(total_bytes <= size_bytes)

        return await self._finish(pour)

    async def _finish(self, work: Callable[[], wire.Reply]) -> wire.Reply:
        reply = await self._pipe.run(work)
        self._ended_well = True
        return reply

    def _end_upload(self, fits: bool) -> wire.Reply:
        """The node has stopped listening to one that does not fit."""
        if fits:
            with self._speaking():
                self._pipe.announce_piece(0)
        return self._reply()

    @contextlib.contextmanager
    def _speaking(self) -> Iterator[None]:
        self._pipe.line.interruptible = True
        try:
            yield
        except Unavailable:
            self._pipe.line.shut(socket.SHUT_RD)
            self._reply()  # raises the node's reason for hanging up, if it gave one
            raise
        finally:
            self._pipe.line.interruptible = False

    def _reply(self) -> wire.Reply:
        while (reply := self._pipe.receive(wire.Reply)).busy:
            pass
        if reply.error:
            raise from_code(reply.error, reply.message)
        return reply
