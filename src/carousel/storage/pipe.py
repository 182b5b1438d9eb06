"""One large transfer: a blocking socket, and a thread of its own that moves the bytes.

Copying, encrypting, hashing and writing all release the interpreter lock, so transfers spread over
the cores, and the event loop sees only their beginnings and ends.
"""

import asyncio
import contextlib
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
from carousel.storage.streams import Sink

T = TypeVar("T")

PIECE_BYTES = 512 * 1024  # small enough to stay in a core's cache from the socket to the disk
MAX_MESSAGE_BYTES = 16 * 1024
CONNECT_S = 5.0
STALL_S = 60.0  # a transfer that moves nothing for this long has failed

_LENGTH = struct.Struct("<Q")


class Pipe:
    """The methods that are not coroutines block: call them through `run`.

    Whatever goes wrong with the connection is Unavailable, so an OSError is a file's.
    """

    def __init__(self, connection: socket.socket, peer: str) -> None:
        self._socket, self._peer = connection, peer
        self._thread = ThreadPoolExecutor(1, "pipe")
        self._cancelled = False
        connection.settimeout(STALL_S)

    @classmethod
    async def dial(cls, host: str, port: int, context: ssl.SSLContext | None, peer: str) -> "Pipe":
        def connect() -> socket.socket:
            connection = socket.create_connection((host, port), CONNECT_S)
            try:
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                connection.sendall(wire.STREAM_MARK)
                return (
                    context.wrap_socket(connection, server_hostname=host) if context else connection
                )
            except OSError:
                connection.close()
                raise

        with _faults(peer):
            return cls(await asyncio.to_thread(connect), peer)

    async def run(self, work: Callable[[], T], sever: int = socket.SHUT_RDWR) -> T:
        """If cancelled, it severs the connection and outlasts the thread, which may be writing."""
        future = asyncio.get_running_loop().run_in_executor(self._thread, work)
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
        self._thread.submit(self._socket.close)
        self._thread.shutdown(wait=False)

    def send(self, message: wire.Opening | wire.Reply) -> None:
        data = wire.encode(message)
        self._send(_LENGTH.pack(len(data)) + data)

    def receive(self, kind: type[T]) -> T:
        """The first call on the listening side also makes the TLS handshake."""
        length = self._length()
        if length > MAX_MESSAGE_BYTES:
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
        space, size_bytes = memoryview(bytearray(PIECE_BYTES)), 0
        while length := self._length():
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
            while count := file.readinto(space):
                self._send(space[:count])
            return
        try:
            self._socket.sendfile(file)
        except OSError as error:
            raise error if disk.is_damage(error) else _broken(self._peer, error) from None

    def _send(self, data: bytes | memoryview) -> None:
        view = memoryview(data)
        with _faults(self._peer):
            for start in range(0, len(view), PIECE_BYTES):  # the time limit is for each call
                self._socket.sendall(view[start : start + PIECE_BYTES])

    def _length(self) -> int:
        return int(_LENGTH.unpack(self.read(_LENGTH.size))[0])

    def _pour(self, size_bytes: int, space: memoryview, sink: Sink) -> None:
        for start in range(0, size_bytes, len(space)):
            piece = space[: size_bytes - start]
            self._fill(piece)
            sink(piece)

    def _fill(self, space: memoryview) -> None:
        receive = self._socket.recv_into
        with _faults(self._peer):
            while space:
                count = receive(space)
                if not count or self._cancelled:
                    raise ConnectionError("the other end hung up")
                space = space[count:]


@contextlib.contextmanager
def _faults(peer: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise _broken(peer, error) from None


def _broken(peer: str, error: OSError) -> Unavailable:
    return Unavailable(f"the transfer with {peer} broke: {error}")
