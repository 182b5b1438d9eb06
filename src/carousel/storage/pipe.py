"""One large transfer: a blocking socket, and a thread of its own that moves the bytes.

Copying, encrypting, hashing and writing all release the interpreter lock, so transfers spread over
the cores, and the event loop sees only their beginnings and ends.
"""

import asyncio
import contextlib
import os
import socket
import ssl
import struct
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from io import FileIO
from typing import TypeVar

import msgspec

from carousel.errors import BadInput, Corrupt, Unavailable
from carousel.net import proxy
from carousel.storage import disk, wire
from carousel.streams import Sink

T = TypeVar("T")

PIECE_BYTES = 1 << 20  # few hand-overs of the interpreter lock, and still within a core's cache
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

    def __init__(self, connection: socket.socket, peer: str) -> None:
        self._socket, self._peer = connection, peer
        self._thread = ThreadPoolExecutor(1, "pipe")
        self._cancelled = False
        self.uploading = False  # while so, a slow source is not taken for a dead sender
        self.speaking = threading.Lock()  # held by an upload's calls, against those signs of life
        self._loop = asyncio.get_running_loop()
        self._waiting = False  # the thread is in a call on the socket
        self._still_ticks = 0
        self._timer = self._loop.call_later(TICK_S, self._tick)
        # With a time limit on the socket, each TLS record would cost a poll as well.
        connection.setblocking(True)

    @classmethod
    async def dial(
        cls, host: str, port: int, context: ssl.SSLContext | None, peer: str, via: str | None = None
    ) -> "Pipe":
        def connect() -> socket.socket:
            connection = proxy.connect(host, port, CONNECT_S, via)
            try:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection.sendall(wire.STREAM_MARK)
                return (
                    context.wrap_socket(connection, server_hostname=host) if context else connection
                )
            except OSError:
                connection.close()
                raise

        # Not the loop's own few threads, which calls to one silent node could all take up.
        thread = ThreadPoolExecutor(1, "dial")
        try:
            return cls(await asyncio.wrap_future(thread.submit(connect)), peer)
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
        """Safe from any thread, as a TLS socket's own `shutdown` is not."""
        with contextlib.suppress(OSError):
            socket.socket.shutdown(self._socket, how)

    def close(self) -> None:
        self._timer.cancel()
        self._thread.submit(self._close)
        self._thread.shutdown(wait=False)

    def _close(self) -> None:
        with self.speaking:
            self._socket.close()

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

    def send_piece(self, data: bytes | memoryview) -> None:
        """An upload is pieces, each after its length, and an empty one is its end."""
        with self._corked():
            self._send(_LENGTH.pack(len(data)))
            self._send(data)

    def receive_pieces(self, most_bytes: int, sink: Sink) -> int:
        """No byte past the space that was set aside gets through. Returns the size."""
        space, size_bytes = memoryview(bytearray(PIECE_BYTES)), 0
        while length := self._length():
            if length <= _PAUSE:
                continue
            size_bytes += length
            if size_bytes > most_bytes:
                self._pour(length, space, len)  # closing on unread bytes could lose our answer
                raise Corrupt(f"the stream is longer than the {most_bytes} bytes declared")
            self._pour(length, space, sink)
        return size_bytes

    def receive_file(self, size_bytes: int, sink: Sink) -> None:
        self._pour(size_bytes, memoryview(bytearray(PIECE_BYTES)), sink)

    def send_file(self, file: FileIO) -> None:
        if isinstance(self._socket, ssl.SSLSocket):
            space = memoryview(bytearray(PIECE_BYTES))
            with self._corked():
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
            self._loop.run_in_executor(None, self._pause)  # our thread may wait for the source
        self._timer = self._loop.call_later(TICK_S, self._tick)

    def _pause(self) -> None:
        if self.speaking.acquire(blocking=False):
            with contextlib.suppress(Unavailable):  # the upload will find out by itself
                if self.uploading:
                    self._send(_LENGTH.pack(_PAUSE))
            self.speaking.release()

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
        view, send = memoryview(data), self._socket.send
        with self._on_socket():
            while view:
                view = view[send(view[:PIECE_BYTES]) :]
                self._still_ticks = 0

    @contextlib.contextmanager
    def _corked(self) -> Iterator[None]:
        """TLS writes each record by itself, and each would be a packet that wakes the other end."""
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        yield
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)

    def _length(self) -> int:
        return int(_LENGTH.unpack(self.read(_LENGTH.size))[0])

    def _pour(self, size_bytes: int, space: memoryview, sink: Sink) -> None:
        for start in range(0, size_bytes, len(space)):
            piece = space[: size_bytes - start]
            self._fill(piece)
            sink(piece)

    def _fill(self, space: memoryview) -> None:
        receive = self._socket.recv_into
        # Each return needs the interpreter lock. A TLS socket takes no flags.
        flags = 0 if isinstance(self._socket, ssl.SSLSocket) else socket.MSG_WAITALL
        with self._on_socket():
            while space:
                count = receive(space, len(space), flags)
                if not count or self._cancelled:
                    raise ConnectionError("the other end hung up")
                space = space[count:]
                self._still_ticks = 0


def _broken(peer: str, error: OSError | str) -> Unavailable:
    return Unavailable(f"the transfer with {peer} broke: {error}")
