"""TLS for a large transfer, on a blocking socket.

`ssl` decrypts one record of 16 KB a call, and hands over the interpreter lock in each. Threads that
do so side by side keep putting each other to sleep, and four are no faster than one. So here a
thread waits for megabytes of ciphertext in one call, and then has its turn to decrypt them alone.
"""

import contextlib
import socket
import ssl
import struct
import threading

SLICE_BYTES = 128 * 1024  # of ciphertext handed to OpenSSL at a time, to stay in a core's cache
RECORD_BYTES = 17 * 1024  # more than a record, which is the most that OpenSSL holds back
GATHER_S = 1  # then a slow link's bytes are taken as they are, and count as progress

_turn = threading.Lock()


class Tls:
    """Has the calls of a TLS socket that a `Pipe` makes. With no `host`, it is the server."""

    def __init__(
        self, connection: socket.socket, context: ssl.SSLContext, host: str | None = None
    ) -> None:
        self._socket = connection
        self._inward, self._outward = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._inward, self._outward, host is None, host)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", GATHER_S, 0))

    def do_handshake(self) -> None:
        while True:
            try:
                self._tls.do_handshake()
                return self._flush()
            except ssl.SSLWantReadError:
                self._flush()
                self._top_up()

    def send(self, data: memoryview, /) -> int:
        """All of it, in one call to the system and not one for each record."""
        count = self._tls.write(data)
        self._flush()
        return count

    def recv_into(self, space: memoryview, /) -> int:
        """The other end must be about to send all of `space`."""
        while not (count := self._decrypt(space)):
            self._flush()
            with contextlib.suppress(BlockingIOError):
                if len(space) < SLICE_BYTES:
                    self._top_up()
                elif count := self._gather(space):
                    break
        return count

    def _gather(self, space: memoryview) -> int:
        """Decrypts in place: the plaintext starts a record ahead, and so never catches up."""
        raw = space[RECORD_BYTES:]
        raw = raw[: _arrived(self._socket.recv_into(raw, 0, socket.MSG_WAITALL))]
        count = 0
        with _turn:
            for start in range(0, len(raw), SLICE_BYTES):
                self._inward.write(raw[start : start + SLICE_BYTES])
                count += self._decrypt(space[count:])
        return count

    def _decrypt(self, space: memoryview) -> int:
        rest, read = space, self._tls.read
        try:
            while rest:
                # With a buffer, `read` returns a count, which its stub does not say.
                rest = rest[_arrived(read(len(rest), rest)) :]  # type: ignore[arg-type]
        except ssl.SSLWantReadError:
            pass
        return len(space) - len(rest)

    def _top_up(self) -> None:
        _arrived(self._inward.write(self._socket.recv(SLICE_BYTES // 2)))

    def _flush(self) -> None:
        if self._outward.pending:
            self._socket.sendall(self._outward.read())


def _arrived(count: int) -> int:
    if not count:
        raise ConnectionError("the other end hung up")
    return count
