"""The client's end of streams, and the connections that it keeps between them."""

import contextlib
import functools
import os
import socket
import time
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from io import FileIO
from pathlib import Path
from typing import Self, TypeVar
from urllib.parse import urlsplit

import msgspec

from carousel import protocol
from carousel.common import streams
from carousel.config import Site
from carousel.errors import Corrupt, Unavailable, from_code
from carousel.net import renewal, security, steps
from carousel.net.line import Tls
from carousel.net.transfer_pool import TransferPool
from carousel.transfer import wire
from carousel.transfer.pipe import Pipe, framed, message_in, space_for_a_frame

T = TypeVar("T")

KEEP_S = 10.0  # a connection that has been idle for longer is not used again


@dataclass(frozen=True, slots=True)
class Access:
    token: str = field(repr=False)
    authority: Path | None  # none without TLS
    proxy: str | None

    @classmethod
    def of(cls, site: Site, role: security.Credential) -> Self:
        authority = security.authority_files(site, security.AUTHORITY).certificate
        return cls(security.token(site, role), authority if site.cluster.tls else None, site.proxy)


class Call:
    """A connection, lent for one stream. Its methods block, but for the coroutines."""

    def __init__(self, pipe: Pipe, token: str) -> None:
        self.pipe, self._token = pipe, token
        self.run = pipe.run

    def ask(self, request: wire.StreamRequest) -> wire.Reply:
        """The node's first reply. Raises its refusal."""
        self.tell(request)
        return self.reply()

    def tell(self, request: wire.StreamRequest) -> None:
        """Only send the request, so that another node can be told before this one has replied."""
        self.pipe.send(self._opening(request))

    def _opening(self, request: wire.StreamRequest) -> wire.Opening:
        encoded = msgspec.Raw(wire.encode(request))
        self.pipe.line.open_with(b"")
        return wire.Opening(protocol.VERSION, self._token, encoded, self.pipe.line.may_open)

    def reply(self) -> wire.Reply:
        """Return the node's next reply, or raise its refusal."""
        while (reply := self.pipe.receive(wire.Reply)).busy:
            pass
        return self._accept(reply)

    def _accept(self, reply: wire.Reply) -> wire.Reply:
        if reply.error:
            raise from_code(reply.error, reply.message)
        self.pipe.line.open_with(reply.open_key)
        return reply

    def download(self, request: wire.GetCopy | wire.GetOutput, sink: streams.Sink) -> wire.Reply:
        reply = self.ask(request)
        self.pipe.receive_file(reply.size, sink)
        return reply

    def download_copy(
        self, request: wire.GetCopy, path: Path, whole_bytes: int
    ) -> tuple[wire.Reply, int]:
        """Into its place in a file, over what is there. Also returns the adler32 of what came."""
        reply, checksum = self.ask(request), streams.Adler32()
        with streams.written_over(path, whole_bytes) as file:
            file.seek(request.offset)
            self.pipe.receive_file(reply.size, streams.FileSink(file, checksum, reply.size))
        return reply, checksum.value

    async def download_new(
        self, pool: TransferPool, request: wire.GetCopy, path: Path
    ) -> tuple[wire.Reply, int]:
        """Do as `download_copy`, into a new file, on native threads.

        Python's threads spend longer on the interpreter lock than on the bytes of a small file.
        """

        async def run(*transfer: steps.Step) -> int:
            outcome = await pool.run(self.pipe.line, *transfer)
            if error := outcome.error:
                raise self.pipe.broken(error) if isinstance(error, steps.Broken) else error
            return outcome.adler32

        space = space_for_a_frame()
        await run(steps.send(framed(self._opening(request))), steps.frame(space))
        while (reply := message_in(space, wire.Reply)).busy:
            await run(steps.frame(space))
        size = self._accept(reply).size
        return reply, await run(steps.create(str(path), size), steps.pour(b"", size))

    def upload(self, request: wire.PutOutput, body: bytes | Sequence[Path]) -> wire.Reply:
        """The node judges the size."""
        self.ask(request)
        self.send_body(body, request.size)
        return self.reply()

    def send_body(self, body: bytes | Sequence[Path], size_bytes: int) -> None:
        """Send a large output's bytes, after the first reply. The next is the receipt."""
        with self._speaking():
            if isinstance(body, bytes):
                self.pipe.send_piece(body)
            elif not self._send_files(body, size_bytes):
                return  # the node has stopped listening
            self.pipe.announce_piece(0)

    def lap(self, size_bytes: int) -> None:
        self.ask(wire.Lap(size_bytes))
        self.pipe.send_filler(size_bytes)
        self.pipe.receive_file(size_bytes, len)

    def _send_files(self, paths: Sequence[Path], left_bytes: int) -> bool:
        """False if they are more than was declared."""
        for path in paths:
            with FileIO(path) as file:
                if length := os.fstat(file.fileno()).st_size:
                    self.pipe.announce_piece(length)
                if not self.pipe.send_file(file, length):
                    raise Corrupt(f"{path} has shrunk")
            if (left_bytes := left_bytes - length) < 0:
                return False
        return True

    @contextlib.contextmanager
    def _speaking(self) -> Iterator[None]:
        self.pipe.line.interruptible = True
        try:
            yield
        except Unavailable:
            self.pipe.line.shut(socket.SHUT_RD)
            self.reply()  # raises the node's reason for hanging up, if it gave one
            raise
        finally:
            self.pipe.line.interruptible = False


class Caller:
    def __init__(self, access: Access, token: Callable[[], str] | None = None) -> None:
        """`token` gives the one to show, in a process that may outlive that of `access`."""
        self._access, self._token = access, token
        path = access.authority
        self._tls = path and renewal.Current([path], functools.partial(Tls.client, path))
        self._idle: defaultdict[str, deque[tuple[float, Pipe]]] = defaultdict(deque)  # by address

    @property
    def access(self) -> Access:
        if self._token and (token := self._token()) != self._access.token:
            self._access = replace(self._access, token=token)
        return self._access

    @contextlib.asynccontextmanager
    async def call(self, node: str, url: str) -> AsyncIterator[Call]:
        """A block that raises nothing must have brought its stream to the end."""
        pipe = self._take(url) or await Pipe.dial(*self._route(node, url))
        with self._lending(url, pipe) as call:
            yield call

    def close(self) -> None:
        self._hang_up(before_s=float("inf"))

    def _route(self, node: str, url: str) -> tuple[str, int, Tls | None, str, str | None]:
        address, peer = urlsplit(url), f"storage node {node}"
        tls = self._tls() if self._tls else None
        return str(address.hostname), address.port or 0, tls, peer, self.access.proxy

    @contextlib.contextmanager
    def _lending(self, url: str, pipe: Pipe) -> Iterator[Call]:
        try:
            yield Call(pipe, self.access.token)
        except BaseException:
            pipe.close()
            raise
        self._idle[url].append((time.monotonic(), pipe))

    def _take(self, url: str) -> Pipe | None:
        self._hang_up(before_s=time.monotonic() - KEEP_S)
        while idle := self._idle[url]:
            if (pipe := idle.pop()[1]).line.is_quiet():
                return pipe
            pipe.close()
        return None

    def _hang_up(self, before_s: float) -> None:
        for idle in self._idle.values():
            while idle and idle[0][0] < before_s:
                idle.popleft()[1].close()
