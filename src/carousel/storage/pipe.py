"""One large transfer: a blocking socket, and a thread of its own that moves the bytes.

Copying, encrypting, hashing and writing all release the interpreter lock, so transfers spread over
the cores, and the event loop sees only their beginnings and ends.
"""

import asyncio
import contextlib
import mmap
import os
import socket
import ssl
import struct
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from io import FileIO
from typing import TypeVar

import msgspec

from carousel.errors import BadInput, Corrupt, Unavailable
from carousel.storage import disk, wire
from carousel.storage.tls import Tls
from carousel.streams import Sink

T = TypeVar("T")

# Each piece costs a few hand-overs of the interpreter lock, and each stream keeps one in memory.
RECEIVE_BYTES = 4 << 20
SEND_BYTES = 1 << 20
MAX_MESSAGE_BYTES = 16 * 1024
CONNECT_S = 5.0
TICK_S = 1.0
STALL_TICKS = 30  # a transfer that moves nothing for this long has failed
SEND_FILE_BYTES = 2 << 20

_LENGTH = struct.Struct("<q")
_PAUSE = -1  # in place of a length: the sender is alive, and waits for its source


class Pipe:
    """The methods that are not coroutines block: call them through `run`.

    Whatever goes wrong with the connection is Unavailable, so an OSError is a file's.
    """

    def __init__(self, connection: socket.socket, tls: Tls | None, peer: str) -> None:
        self._socket, self._peer = connection, peer
        self._line = tls or connection
        self._thread = ThreadPoolExecutor(1, "pipe")
        self._cancelled = False
        self.uploading = False  # while so, a slow source is not taken for a dead sender
        self._loop = asyncio.get_running_loop()
        self._waiting = False  # the thread is in a call on the socket
        self._still_ticks = 0
        self._timer = self._loop.call_later(TICK_S, self._tick)
        connection.setblocking(True)

    @classmethod
    async def dial(cls, host: str, port: int, context: ssl.SSLContext | None, peer: str) -> "Pipe":
        def connect() -> tuple[socket.socket, Tls | None]:
            connection = socket.create_connection((host, port), CONNECT_S)
            try:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection.sendall(wire.STREAM_MARK)
                if tls := Tls(connection, context, host) if context else None:
                    tls.do_handshake()
                return connection, tls
            except OSError:
                connection.close()
                raise

        # Not the loop's own few threads, which calls to one silent node could all take up.
        thread = ThreadPoolExecutor(1, "dial")
        try:
            return cls(*await asyncio.wrap_future(thread.submit(connect)), peer)
        except OSError as error:
            raise _broken(peer, error) from None
        finally:
            thread.shutdown(wait=False)

    async def run(self, work: Callable[[], T], sever: int = socket.SHUT_RDWR) -> T:
        """If cancelled, it severs the connection and outlasts the thread, which may be writing."""
        future = self._loop.run_in_executor(self._thread, work)
        try:
            return await asyncio.shield(future)
        except asyncio.CancelledError:
            self._cancelled = True
            self.shut(sever)
            while not future.done():
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.wait([future])
            future.exception()
            raise

    def shut(self, how: int) -> None:
        with contextlib.suppress(OSError):
            self._socket.shutdown(how)

    def close(self) -> None:
        self._timer.cancel()
        self._thread.submit(self._socket.close)
        self._thread.shutdown(wait=False)

    def send(self, message: wire.Opening | wire.Reply) -> None:
        data = wire.encode(message)
        self._send(_LENGTH.pack(len(data)) + data)

    def receive(self, kind: type[T]) -> T:
        """The first call on the listening side also makes the TLS handshake."""
        length = self._length()
        if not 0 <= length <= MAX_MESSAGE_BYTES:
            raise BadInput(f"a message of {length} bytes is past the limit of {MAX_MESSAGE_BYTES}")
        try:
            return msgspec.msgpack.decode(self.read(length), type=kind)
        except msgspec.DecodeError as error:
            raise BadInput(f"not a message of the data plane: {error}") from None

    def read(self, size_bytes: int) -> bytes:
        data = memoryview(bytearray(size_bytes))
        self._fill(data)
        return data.tobytes()

    def send_piece(self, data: bytes) -> None:
        """An upload is pieces, each after its length, and an empty one is its end."""
        self._send(_LENGTH.pack(len(data)))
        self._send(data)

    def receive_pieces(self, most_bytes: int, sink: Sink) -> int:
        """No byte past the space that was set aside gets through. Returns the size."""
        space, size_bytes = _space(most_bytes), 0
        while length := self._length():
            if length <= _PAUSE:
                continue
            if size_bytes + length > most_bytes:
                self._pour(0, length, space, len)  # closing on unread bytes could lose our answer
                raise Corrupt(f"the stream is longer than the {most_bytes} bytes declared")
            self._pour(size_bytes, size_bytes + length, space, sink)
            size_bytes += length
        sink(space[: size_bytes % len(space)])
        return size_bytes

    def receive_file(self, size_bytes: int, sink: Sink) -> None:
        space = _space(size_bytes)
        self._pour(0, size_bytes, space, sink)
        sink(space[: size_bytes % len(space)])

    def send_file(self, file: FileIO) -> None:
        if isinstance(self._line, Tls):
            space = memoryview(bytearray(SEND_BYTES))
            while count := file.readinto(space):
                self._send(space[:count])
            return
        try:
            self._waiting = True
            while os.sendfile(self._socket.fileno(), file.fileno(), None, SEND_FILE_BYTES):
                self._still_ticks = 0
        except OSError as error:
            raise error if disk.is_damage(error) else _broken(self._peer, error) from None
        finally:
            self._waiting = False

    def _tick(self) -> None:
        self._still_ticks += self._waiting
        if self._still_ticks > STALL_TICKS:
            self.shut(socket.SHUT_RDWR)
        if self.uploading and not self._waiting:
            self._thread.submit(self._send, _LENGTH.pack(_PAUSE))
        self._timer = self._loop.call_later(TICK_S, self._tick)

    @contextlib.contextmanager
    def _on_socket(self) -> Iterator[None]:
        self._waiting = True
        try:
            yield
        except OSError as error:
            stalled = self._still_ticks > STALL_TICKS
            raise _broken(self._peer, "nothing moved for too long" if stalled else error) from None
        finally:
            self._waiting = False

    def _send(self, data: bytes | memoryview) -> None:
        view, send = memoryview(data), self._line.send
        with self._on_socket():
            while view:
                view = view[send(view[:SEND_BYTES]) :]
                self._still_ticks = 0

    def _length(self) -> int:
        return int(_LENGTH.unpack(self.read(_LENGTH.size))[0])

    def _pour(self, start: int, end: int, space: memoryview, sink: Sink) -> None:
        """Receive that part of a stream. `sink` gets `space` each time that it is full."""
        while start < end:
            piece = space[start % len(space) :][: end - start]
            self._fill(piece)
            start += len(piece)
            if start % len(space) == 0:
                sink(space)

    def _fill(self, space: memoryview) -> None:
        receive = self._line.recv_into
        with self._on_socket():
            while space:
                count = receive(space)
                if not count or self._cancelled:
                    raise ConnectionError("the other end hung up")
                space = space[count:]
                self._still_ticks = 0


def _space(size_bytes: int) -> memoryview:
    """It starts on a page, as a write that goes past the page cache must."""
    return memoryview(mmap.mmap(-1, max(1, min(size_bytes, RECEIVE_BYTES)), mmap.MAP_PRIVATE))


def _broken(peer: str, error: OSError | str) -> Unavailable:
    return Unavailable(f"the transfer with {peer} broke: {error}")
