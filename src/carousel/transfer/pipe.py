"""A connection for large transfers, one after another. Threads move the bytes, and the event loop
sees only beginnings and ends.
"""

import asyncio
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from io import FileIO
from typing import TypeVar

import msgspec

from carousel.common.streams import Sink
from carousel.errors import BadInput, Unavailable
from carousel.net import transfer_pool
from carousel.net.line import FRAME_LENGTH, Broken, Line, Tls
from carousel.transfer import wire

T = TypeVar("T")

MAX_MESSAGE_BYTES = wire.SMALL_BYTES + 16 * 1024
CONNECT_S = 5.0
TICK_S = 1.0
STALL_TICKS = 30  # a transfer that moves nothing for this long has failed
LINGER_S, LINGER_STEPS = 0.5, 25

_FILLER = memoryview(bytes(1 << 18))


def space_for_a_frame() -> memoryview:
    return memoryview(bytearray(FRAME_LENGTH.size + MAX_MESSAGE_BYTES))


class _Own(threading.local):
    def __init__(self) -> None:
        self.frame = space_for_a_frame()


_own = _Own()


class Pipe:
    """The methods that are not coroutines block: call them through `run`.

    Whatever goes wrong with the connection is Unavailable, so an OSError is a file's.
    """

    def __init__(self, line: Line, peer: str) -> None:
        self.line, self._peer = line, peer
        self._turn = asyncio.Lock()
        line.settimeout(TICK_S * STALL_TICKS)

    @classmethod
    async def dial(
        cls, host: str, port: int, tls: Tls | None, peer: str, via: str | None = None
    ) -> "Pipe":
        dialling = transfer_pool.threads.submit(cls.dial_and_wait, host, port, tls, peer, via)
        try:
            return await asyncio.wrap_future(dialling)
        except asyncio.CancelledError:
            dialling.add_done_callback(_hang_up)
            raise

    @classmethod
    def dial_and_wait(
        cls, host: str, port: int, tls: Tls | None, peer: str, via: str | None
    ) -> "Pipe":
        try:
            return cls(Line.dial(host, port, tls, CONNECT_S, via, wire.STREAM_MARK), peer)
        except OSError as error:
            raise _broken(peer, error) from None

    async def run(self, work: Callable[[], T]) -> T:
        """If cancelled, it severs the connection and outlasts the thread, which may be writing."""
        async with self._turn:
            return await transfer_pool.in_thread(self.line, work)

    async def linger(self) -> None:
        """After refusing an upload half-way. A sender that is cut off would not hear why."""
        for _ in range(LINGER_STEPS):
            self.line.discard()
            await asyncio.sleep(LINGER_S / LINGER_STEPS)

    def close(self) -> None:
        self.line.close()

    def broken(self, error: OSError) -> Unavailable:
        return _broken(self._peer, error)

    def send(self, message: wire.Opening | wire.Reply) -> None:
        self._send(framed(message))

    def receive(self, kind: type[T]) -> T:
        try:
            self.line.read_frame(space := _own.frame)
        except Broken as error:
            raise self.broken(error) from None
        return message_in(space, kind)

    def read(self, size_bytes: int) -> bytes:
        self._fill(space := memoryview(bytearray(size_bytes)))
        return space.tobytes()

    def send_bytes(self, data: bytes) -> None:
        self._send(data)

    def send_piece(self, data: bytes | memoryview) -> None:
        """An upload is pieces, each after its length, and an empty one is its end."""
        self.announce_piece(len(data))
        try:
            self.line.send_body(data)
        except Broken as error:
            raise self.broken(error) from None

    def send_filler(self, size_bytes: int) -> None:
        for left_bytes in range(size_bytes, 0, -len(_FILLER)):
            self._send(_FILLER[:left_bytes])

    def announce_piece(self, size_bytes: int) -> None:
        self._send(FRAME_LENGTH.pack(size_bytes))

    def receive_file(self, size_bytes: int, sink: Sink) -> None:
        try:
            self.line.pour(size_bytes, sink)
        except Broken as error:
            raise self.broken(error) from None

    def receive_in_turn(
        self, size_bytes: int, spaces: Iterable[memoryview]
    ) -> Iterator[memoryview]:
        """Fill each of `spaces` with the next of so many bytes, for others to work on meanwhile."""
        self.line.expect(size_bytes)
        for space in spaces:
            if not size_bytes:
                return
            self._fill(part := space[:size_bytes])
            size_bytes -= len(part)
            yield part

    def send_file(self, file: FileIO, size_bytes: int) -> bool:
        """False if the file was short. The connection is then of no more use."""
        try:
            return self.line.send_file(file.fileno(), 0, size_bytes) == size_bytes
        except Broken as error:
            raise self.broken(error) from None

    def _send(self, data: bytes | memoryview) -> None:
        try:
            self.line.sendall(data)
        except Broken as error:
            raise self.broken(error) from None

    def _fill(self, space: memoryview) -> None:
        try:
            self.line.fill(space)
        except Broken as error:
            raise self.broken(error) from None


def message_in(frame: memoryview, kind: type[T]) -> T:
    """Decode the frame that has been read into this space."""
    (length,), start = FRAME_LENGTH.unpack_from(frame), FRAME_LENGTH.size
    if not 0 <= length <= MAX_MESSAGE_BYTES:
        raise BadInput(f"a message of {length} bytes is past the limit of {MAX_MESSAGE_BYTES}")
    try:
        return msgspec.msgpack.decode(frame[start : start + length].tobytes(), type=kind)
    except msgspec.DecodeError as error:
        raise BadInput(f"not a message of the data plane: {error}") from None


def framed(message: wire.Opening | wire.Reply) -> bytes:
    data = wire.encode(message)
    return FRAME_LENGTH.pack(len(data)) + data


def _hang_up(dialling: Future[Pipe]) -> None:
    if not dialling.cancelled() and not dialling.exception():
        dialling.result().close()


def _broken(peer: str, error: OSError) -> Unavailable:
    return Unavailable(f"the transfer with {peer} broke: {error}")
