"""A blocking connection for bulk bytes, with or without TLS. One thread uses it at a time.

It moves megabytes a call without the interpreter lock, so the threads of one process spread over
the cores. The TLS is OpenSSL's, through pyOpenSSL, whose build uses the processor's vector AES.
"""

import contextlib
import ctypes
import functools
import io
import ipaddress
import logging
import mmap
import os
import select
import socket
import struct
from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, Self, TypeVar

from cryptography.hazmat.primitives.serialization import load_pem_private_key
from OpenSSL import SSL, crypto

from carousel.common.streams import CACHED_BYTES, Adler32, FileSink, Sink
from carousel.net import loopback, native, open_data, steps
from carousel.net import proxy as proxies
from carousel.net.native import ffi as _ffi
from carousel.net.native import lib as _lib
from carousel.net.steps import Broken as Broken

if NATIVE := native.IS_LOADED:
    from carousel.net._transfer_pool import take

log = logging.getLogger(__name__)

T = TypeVar("T")

PIECE_BYTES = 1 << 20  # a whole number of the open data channel's frames, as is a slice
SLICE_BYTES = 8 << 20  # of a native loop's, between two looks at whether to stop
RECORD_BYTES = 1 << 14  # of TLS
WAKE_BYTES = 1 << 17  # a receiver of a long stream sleeps until this much has come
FRAME_LENGTH = struct.Struct("<q")
TIMEOUT_S = 30.0
LONGEST_TICK_S = 1.0
LEAST_TICKS = 10
SPARE_PIECES = 64
# Those of TLS 1.3, the quickest first, as browsers offer them.
SUITES = b"TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256"

_spare: deque[memoryview] = deque(maxlen=SPARE_PIECES)
_NOWHERE = mmap.mmap(-1, 16 * PIECE_BYTES)  # never written, so it takes no memory


@contextlib.contextmanager
def piece() -> Iterator[memoryview]:
    """Lends a buffer of PIECE_BYTES."""
    try:
        space = _spare.pop()
    except IndexError:
        space = memoryview(mmap.mmap(-1, PIECE_BYTES, mmap.MAP_PRIVATE))
    yield space
    _spare.append(space)


@functools.cache
def _warn_if_slow() -> None:
    if not NATIVE:
        log.warning("TLS is received 10 times too slowly: install again, with a C compiler")


class Tls:
    """What one end trusts and shows. Making one raises OSError for a file that is of no use."""

    def __init__(self, certificate: Path | None, key: Path | None) -> None:
        # It is given each server's verified chain, in DER, and raises OSError to refuse the server.
        self.check_chain: Callable[[list[bytes]], None] | None = None
        self.context = context = SSL.Context(SSL.TLS_METHOD)
        context.set_min_proto_version(SSL.TLS1_2_VERSION)
        # Every body has its length or its checksum, so a cut one is noticed anyway.
        context.set_options(SSL.OP_IGNORE_UNEXPECTED_EOF | SSL.OP_NO_RENEGOTIATION)
        context.set_tls13_ciphersuites(SUITES)
        context.clear_mode(_lib.SSL_MODE_ENABLE_PARTIAL_WRITE)
        if certificate:
            with _loading(certificate):
                context.use_certificate_chain_file(certificate)
                # Given a key under a password, OpenSSL itself would ask on the terminal.
                private: Any = load_pem_private_key((key or certificate).read_bytes(), None)
                context.use_privatekey(private)
                context.check_privatekey()

    @classmethod
    def server(cls, certificate: Path, key: Path) -> Self:
        return cls(certificate, key)

    @classmethod
    def client(
        cls, authorities: Path | None, certificate: Path | None = None, key: Path | None = None
    ) -> Self:
        """`authorities` is a file or a hashed folder. With none, no server is trusted."""
        tls = cls(certificate, key)
        tls.context.set_verify(SSL.VERIFY_PEER)
        with _loading(authorities):
            if authorities and authorities.is_dir():
                tls.context.load_verify_locations(None, authorities)
            elif authorities:
                tls.context.load_verify_locations(authorities)
        return tls


@contextlib.contextmanager
def _loading(path: Path | None) -> Iterator[None]:
    try:
        yield
    except (SSL.Error, TypeError, ValueError) as error:
        raise OSError(f"cannot load {path}: {error}") from None


class Line:
    """`http.client` and `http.server` can use it as their socket."""

    def __init__(self, connection: socket.socket, tls: Tls | None) -> None:
        self.moved_bytes = 0
        # Stop sending when the other end speaks. Once a write has failed, TLS reads no more.
        self.interruptible = False
        # The client has the open data channel, and no proxy hides its network from the server.
        self.may_open = False
        self._tagging: open_data.Tagging | None = None
        self._socket = connection
        self._tls = SSL.Connection(tls.context, connection) if tls else None
        self._expected_bytes = 0
        self._unread = b""
        self._dozing = self._stopped = False
        self._handle = native.address(self._tls._ssl) if self._tls else 0
        connection.setblocking(True)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        loopback.keep_in_cache(connection)
        self.settimeout(TIMEOUT_S)

    @classmethod
    def accept(cls, connection: socket.socket, tls: Tls | None) -> Self:
        """The first read makes the handshake."""
        line = cls(connection, tls)
        if line._tls:
            line._tls.set_accept_state()
        return line

    @classmethod
    def dial(
        cls,
        host: str,
        port: int,
        tls: Tls | None,
        timeout_s: float,
        proxy: str | None = None,
        preface: bytes = b"",
    ) -> Self:
        """`preface` goes ahead of the handshake, in the clear. `timeout_s` is for the machine to
        answer. The handshake has as long as a transfer, since a busy server makes them in turn.
        """
        with contextlib.ExitStack() as on_failure:
            connection = on_failure.enter_context(proxies.connect(host, port, timeout_s, proxy))
            connection.sendall(preface)
            line = cls(connection, tls)
            line.may_open = open_data.IS_INSTALLED and proxy is None
            if line._tls:
                _insist_on(host, line._tls)
                line._tls.set_connect_state()
                line._patiently(line._tls.do_handshake)
                if tls and tls.check_chain:
                    chain = line._tls.get_verified_chain() or ()
                    as_der = functools.partial(crypto.dump_certificate, crypto.FILETYPE_ASN1)
                    tls.check_chain(list(map(as_der, chain)))
            on_failure.pop_all()
        return line

    def settimeout(self, timeout_s: float) -> None:
        """How long nothing may move. It is counted in the kernel's ticks and not timed, so that a
        process that was itself paused does not blame the other end.
        """
        self._tick_s = tick_s = min(timeout_s / LEAST_TICKS, LONGEST_TICK_S)
        self._ticks = round(timeout_s / tick_s)
        tick = struct.pack("ll", *divmod(round(tick_s * 1e6), 10**6))
        for option in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO):
            self._socket.setsockopt(socket.SOL_SOCKET, option, tick)

    @property
    def connection(self) -> socket.socket:
        return self._socket

    @property
    def is_open(self) -> bool:
        return self._tagging is not None

    def open_with(self, key: bytes) -> None:
        """Move the bytes of `send_file`, `send_body` and `pour` to the open data channel, or with
        no key back into TLS. Each such sending must then meet one `pour` of the same size.
        """
        self._tagging = open_data.tagging(key) if key else None

    def fileno(self) -> int:
        return self._socket.fileno()

    def is_quiet(self, for_s: float = 0) -> bool:
        """False for an idle line whose other end has hung up."""
        waiting = select.poll()
        waiting.register(self._socket, select.POLLIN)
        return not waiting.poll(1000 * for_s)

    def shut(self, how: int = socket.SHUT_RDWR) -> None:
        """Safe from any thread. It ends the call that blocks."""
        self._stopped = True
        with contextlib.suppress(OSError):
            self._socket.shutdown(how)

    def discard(self) -> None:
        """Drop what has come, unread. Only closing may follow."""
        with contextlib.suppress(OSError):
            self._socket.recv_into(_NOWHERE, 0, socket.MSG_DONTWAIT | socket.MSG_TRUNC)

    def close(self) -> None:
        self._socket.close()

    def expect(self, size_bytes: int) -> None:
        """At least this much is on its way, so the reader need not be woken for each packet."""
        self._expected_bytes = self.moved_bytes + size_bytes

    def recv_into(self, space: memoryview) -> int:
        """Some bytes, or none at the end."""
        self._doze(len(space))
        try:
            if self._tls:
                count = self._patiently(self._tls.recv_into, space)
            else:
                count = self._patiently(self._socket.recv_into, space)
        except _Ended:
            return 0
        self.moved_bytes += count
        return count

    def read_into(self, space: memoryview) -> int:
        """As many bytes as there is space for, or fewer at the end."""
        if NATIVE:
            self._doze(len(space))
            count, _ = self._take((steps.FILL, space, 0, 0), excused=steps.HUNG_UP)
            self.moved_bytes += count
            rest = space[count:]
        else:
            _warn_if_slow()
            rest = space
        while rest and (count := self.recv_into(rest)):
            rest = rest[count:]
        return len(space) - len(rest)

    def read_frame(self, space: memoryview, if_soon: bool = False) -> int:
        """Read a FRAME_LENGTH, and so many bytes if they fit. Returns the count. With `if_soon`
        that is 0 if the line ends, or no frame begins within one tick of the timeout.
        """
        self._doze(0)
        if NATIVE:
            return self._take(steps.frame(space, if_soon))[0]
        count, start = 0, FRAME_LENGTH.size
        if if_soon and (
            self.is_quiet(self._tick_s) or not (count := self.recv_into(space[:start]))
        ):
            return 0
        self.fill(space[count:start])
        (length,) = FRAME_LENGTH.unpack_from(space)
        end = start + length if 0 <= length <= len(space) - start else start
        self.fill(space[start:end])
        return end

    def hand_over(self) -> tuple[int, int, int, int]:
        """Return what a native thread needs to use the line."""
        if self._dozing:
            self._doze(0)
        return self._for_native()

    def unread(self, data: bytes) -> None:
        """Have the next `makefile` begin with these bytes."""
        self._unread = data

    def fill(self, space: memoryview) -> None:
        if self.read_into(space) < len(space):
            raise Broken("the other end hung up")

    def pour(self, size_bytes: int, sink: Sink) -> None:
        """Pass exactly so many bytes to `sink`."""
        self.expect(size_bytes)
        with piece() as space:
            while left_bytes := self._expected_bytes - self.moved_bytes:
                if self._stopped:  # bytes still arrive on a socket that is shut for reading
                    raise Broken("it was stopped")
                if self._pour_natively(left_bytes, sink):
                    continue
                if self._tagging:
                    self._doze(len(part := space[:left_bytes]))
                    self._take((steps.FILL_BODY, part, 0, 0))
                    self.moved_bytes += len(part)
                else:
                    self.fill(part := space[:left_bytes])
                sink(part)

    def sendall(self, data: bytes | bytearray | memoryview) -> None:
        if len(data) <= RECORD_BYTES:
            return self._send(memoryview(data))
        with self._corked():
            self._send(memoryview(data))

    def send_body(self, data: bytes | memoryview) -> None:
        """Send bytes for a `pour`."""
        if not self._tagging:
            return self.sendall(data)
        for start in range(0, len(data), PIECE_BYTES):
            self._heed()
            self._take((steps.SEND_BODY, memoryview(data)[start : start + PIECE_BYTES], 0, 0))

    def send_file(self, descriptor: int, offset: int, size_bytes: int, head: bytes = b"") -> int:
        """Send `head`, and then part of a file. Returns how much of that part the file had."""
        at, end = offset, offset + size_bytes
        while at < end or head:
            self._heed()
            size = min(end - at, PIECE_BYTES if self.interruptible or not NATIVE else SLICE_BYTES)
            count, head = self._send_part(descriptor, at, size, head), b""
            at += count
            if count < size:
                break
        return at - offset

    def makefile(self, mode: str = "rb", buffering: int = -1) -> io.BufferedReader:
        """For reading. Closing it leaves the line open."""
        start, self._unread = self._unread, b""
        return io.BufferedReader(_Reader(self, start), RECORD_BYTES)

    def _for_native(self) -> tuple[int, int, int, int]:
        tagging = ctypes.addressof(self._tagging) if self._tagging else 0
        return self._socket.fileno(), self._handle, self._ticks, tagging

    def _take(self, *transfer: steps.Step, excused: int = 0) -> tuple[int, int]:
        """Take steps natively. Returns the size and the adler32 of their outcome."""
        with piece() as space:
            outcome = take(self._for_native(), transfer, space)
        _, size, _, trouble, adler32 = steps.OUTCOME.unpack(outcome)
        if trouble and trouble != excused:
            raise steps.error_of(trouble)
        return size, adler32

    def _pour_natively(self, left_bytes: int, sink: Sink) -> bool:
        if not (NATIVE and isinstance(sink, FileSink) and isinstance(sink.digest, Adler32)):
            return False
        # A long stream's end goes apart, since only there must each packet wake the reader.
        end_bytes = WAKE_BYTES + 2 * RECORD_BYTES if left_bytes > PIECE_BYTES else 0
        size = min(left_bytes - end_bytes, SLICE_BYTES)
        self._doze(size := size - size % CACHED_BYTES if end_bytes else size)  # whole frames
        sink.will_write(size)
        address, digest = sink.address(size), sink.digest
        target: steps.Step = (steps.TAKE_PAGES, b"", 0, address)
        target = target if address else steps.take_file(sink.file.fileno())
        _, digest.value = self._take(target, steps.pour(b"", size, digest.value))
        if address:
            sink.file.seek(size, io.SEEK_CUR)
        self.moved_bytes += size
        sink.wrote(size)
        return True

    def _doze(self, wanted_bytes: int) -> None:
        after_bytes = self._expected_bytes - self.moved_bytes - wanted_bytes
        if (dozing := after_bytes > WAKE_BYTES + RECORD_BYTES) != self._dozing:
            self._dozing = dozing
            least_bytes = WAKE_BYTES if dozing else 1
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, least_bytes)

    def _send_part(self, descriptor: int, offset: int, size_bytes: int, head: bytes) -> int:
        if NATIVE:
            send = steps.send_file(head, offset, size_bytes)
            return self._take(steps.take_file(descriptor), send, excused=steps.MISMATCH)[0]
        self.sendall(head)
        self.sendall(part := os.pread(descriptor, size_bytes, offset))
        return len(part)

    def _heed(self) -> None:
        if self.interruptible and not self.is_quiet():
            raise Broken("the other end has interrupted")

    def _send(self, data: memoryview) -> None:
        send: Callable[[Any], int] = (self._tls or self._socket).send
        while data:
            self._heed()
            part, count = data[:PIECE_BYTES], 0
            if self._tls:  # pyOpenSSL would hand the interpreter lock over twice
                count = _lib.SSL_write(self._tls._ssl, _ffi.from_buffer(part), len(part))
            if count <= 0:
                count = self._patiently(send, part)
            self.moved_bytes += count
            data = data[count:]

    def _patiently(self, call: Callable[..., T], *arguments: object) -> T:
        for _ in range(self._ticks):
            try:
                return call(*arguments)
            except (BlockingIOError, SSL.WantReadError, SSL.WantWriteError):
                continue
            except SSL.ZeroReturnError:
                raise _Ended("the other end hung up") from None
            except (OSError, SSL.Error) as error:
                raise Broken(_reason(error)) from None
        raise Broken("nothing moved for too long")

    @contextlib.contextmanager
    def _corked(self) -> Iterator[None]:
        """TLS writes each record by itself, and each would be a packet that wakes the other end."""
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        yield
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)


class _Ended(Broken):
    """The other end has closed."""


class _Reader(io.RawIOBase):
    def __init__(self, line: Line, start: bytes) -> None:
        self._line, self._start = line, io.BytesIO(start)

    def readable(self) -> bool:
        return True

    def readinto(self, space: Any) -> int:
        """A buffered reader asks for more than its buffer only when it must have it all."""
        read = self._line.read_into if len(space) > RECORD_BYTES else self._line.recv_into
        return self._start.readinto(space) or read(memoryview(space))


def _insist_on(host: str, connection: SSL.Connection) -> None:
    """Have OpenSSL check that the certificate is this host's. pyOpenSSL has no call for it."""
    rules = _lib.SSL_get0_param(connection._ssl)
    try:
        address = ipaddress.ip_address(host).packed
        done = _lib.X509_VERIFY_PARAM_set1_ip(rules, address, len(address))
    except ValueError:
        name = host.encode("idna")
        connection.set_tlsext_host_name(name)
        # Whether a common name counts by default depends on OpenSSL's version.
        flags = _lib.X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS | _lib.X509_CHECK_FLAG_NEVER_CHECK_SUBJECT
        _lib.X509_VERIFY_PARAM_set_hostflags(rules, flags)
        done = _lib.X509_VERIFY_PARAM_set1_host(rules, name, len(name))
    if not done:
        raise Broken(f"no certificate can name the host {host!r}")


def _reason(error: OSError | SSL.Error) -> str:
    if type(error) is SSL.Error and error.args and error.args[0]:
        return f"TLS: {error.args[0][0][-1] or 'the connection failed'}"
    return str(error.args[-1]) if error.args else type(error).__name__
