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

from cryptography.hazmat.bindings._rust import _openssl
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from OpenSSL import SSL
from zlib_ng import zlib_ng

from carousel.net import loopback
from carousel.net import proxy as proxies
from carousel.streams import Adler32, FileSink, Sink

try:
    from carousel.net._bulk import read_all, read_frame, receive_file, send_file

    NATIVE = True
except ImportError:
    NATIVE = False

log = logging.getLogger(__name__)

T = TypeVar("T")

PIECE_BYTES = 1 << 20
CACHED_BYTES = 1 << 18  # are read, checked and written while they are in a core's own cache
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

_ffi: Any = _openssl.ffi
_lib: Any = _openssl.lib
_spare: deque[memoryview] = deque(maxlen=SPARE_PIECES)
_NOWHERE = mmap.mmap(-1, 16 * PIECE_BYTES)  # never written, so it takes no memory


class Broken(ConnectionError):
    """Whatever goes wrong with a line. Any other OSError is a file's."""


@contextlib.contextmanager
def piece() -> Iterator[memoryview]:
    """Lends a buffer of PIECE_BYTES."""
    try:
        space = _spare.pop()
    except IndexError:
        space = memoryview(mmap.mmap(-1, PIECE_BYTES, mmap.MAP_PRIVATE))
    yield space
    _spare.append(space)


def _address(pointer: Any) -> int:
    return int(_ffi.cast("uintptr_t", pointer))


def address_of(name: str) -> int:
    """Return the address of one of OpenSSL's functions, for a native module."""
    return _address(_ffi.addressof(_lib, name))


_SSL_READ, _SSL_WRITE = address_of("SSL_read"), address_of("SSL_write")
ADLER32 = ctypes.cast(ctypes.CDLL(zlib_ng.__file__).zng_adler32, ctypes.c_void_p).value or 0


@functools.cache
def _warn_if_slow() -> None:
    if not NATIVE:
        log.warning("TLS is received 10 times too slowly: install again, with a C compiler")


class Tls:
    """What one end trusts and shows. Making one raises OSError for a file that is of no use."""

    def __init__(self, certificate: Path | None, key: Path | None) -> None:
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
        """`authorities` is a file or a hashed folder. With none, the machine's are trusted."""
        tls = cls(certificate, key)
        tls.context.set_verify(SSL.VERIFY_PEER)
        with _loading(authorities):
            if authorities is None:
                tls.context.set_default_verify_paths()
            elif authorities.is_dir():
                tls.context.load_verify_locations(None, authorities)
            else:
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
        self._socket = connection
        self._tls = SSL.Connection(tls.context, connection) if tls else None
        self._expected_bytes = 0
        self._unread = b""
        self._dozing = self._stopped = False
        # For the native loops.
        self._read = _SSL_READ if self._tls else 0
        self._handle = _address(self._tls._ssl) if self._tls else connection.fileno()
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
            if line._tls:
                _insist_on(host, line._tls)
                line._tls.set_connect_state()
                line._patiently(line._tls.do_handshake)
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
        rest = space
        while rest:
            if not (count := self._read_much(rest) or self.recv_into(rest)):
                break
            rest = rest[count:]
        return len(space) - len(rest)

    def read_frame(self, space: memoryview, if_soon: bool = False) -> int:
        """Read a FRAME_LENGTH, and so many bytes if they fit. Returns the count. With `if_soon`
        that is 0 if the line ends, or no frame begins within one tick of the timeout.
        """
        count, start = 0, FRAME_LENGTH.size
        self._doze(0)
        if if_soon and self.is_quiet(self._tick_s):
            return 0
        if NATIVE:
            self.moved_bytes += (count := read_frame(self._read, self._handle, space))
        if if_soon and not (count := count or self.recv_into(space[:start])):
            return 0
        if count < start:
            self.fill(space[count:start])
        (length,) = FRAME_LENGTH.unpack_from(space)
        end = start + length if 0 <= length <= len(space) - start else start
        if count < end:
            self.fill(space[max(count, start) : end])
        return end

    def hand_over(self) -> tuple[int, int, int]:
        """Return what a native thread needs: the descriptor, the TLS, and the ticks of patience."""
        if self._dozing:
            self._doze(0)
        return self._socket.fileno(), self._handle if self._tls else 0, self._ticks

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
                if not self._pour_natively(left_bytes, sink, space[:CACHED_BYTES]):
                    self.fill(part := space[:left_bytes])
                    sink(part)

    def sendall(self, data: bytes | bytearray | memoryview) -> None:
        if len(data) <= RECORD_BYTES:
            return self._send(memoryview(data))
        with self._corked():
            self._send(memoryview(data))

    def send_file(self, descriptor: int, offset: int, size_bytes: int, head: bytes = b"") -> int:
        """Send `head`, and then part of a file. Returns how much of that part the file had."""
        at, end = offset, offset + size_bytes
        with self._corked(), piece() as space:
            self._send(memoryview(head))
            while at < end:
                if not (count := self._send_part(descriptor, at, end - at, space)):
                    break
                at += count
        return at - offset

    def makefile(self, mode: str = "rb", buffering: int = -1) -> io.BufferedReader:
        """For reading. Closing it leaves the line open."""
        start, self._unread = self._unread, b""
        return io.BufferedReader(_Reader(self, start), RECORD_BYTES)

    def _read_much(self, space: memoryview) -> int:
        """It stops at any trouble, which the next `recv_into` then meets and names."""
        if not NATIVE:
            _warn_if_slow()
            return 0
        self._doze(len(space))
        self.moved_bytes += (count := read_all(self._read, self._handle, space))
        return count

    def _pour_natively(self, left_bytes: int, sink: Sink, space: memoryview) -> int:
        if not (NATIVE and isinstance(sink, FileSink) and isinstance(sink.digest, Adler32)):
            return 0
        # A long stream's end goes apart, since only there must each packet wake the reader.
        end_bytes = WAKE_BYTES + 2 * RECORD_BYTES if left_bytes > PIECE_BYTES else 0
        self._doze(size := min(left_bytes - end_bytes, SLICE_BYTES))
        sink.will_write(size)
        count, sink.digest.value = receive_file(
            self._read, self._handle, space, sink.file.fileno(), size, ADLER32, sink.digest.value
        )
        self.moved_bytes += count
        sink.wrote(count)
        return count

    def _doze(self, wanted_bytes: int) -> None:
        after_bytes = self._expected_bytes - self.moved_bytes - wanted_bytes
        if (dozing := after_bytes > WAKE_BYTES + RECORD_BYTES) != self._dozing:
            self._dozing = dozing
            least_bytes = WAKE_BYTES if dozing else 1
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, least_bytes)

    def _send_part(self, descriptor: int, offset: int, left_bytes: int, space: memoryview) -> int:
        """After trouble in a quick way, the plain one tells if it is the file's or the line's."""
        size, space, count = min(left_bytes, SLICE_BYTES), space[:CACHED_BYTES], 0
        if self.interruptible:
            size = min(size, PIECE_BYTES) if self.is_quiet() else 0
        if not self._tls:
            with contextlib.suppress(OSError):
                count = os.sendfile(self._socket.fileno(), descriptor, offset, size)
        elif NATIVE:
            count = send_file(_SSL_WRITE, self._handle, space, descriptor, offset, size)
        self.moved_bytes += count
        if not count:
            # A write that timed out must be repeated with the same bytes, as it is here.
            count = os.preadv(descriptor, [space[:left_bytes]], offset)
            self._send(space[:count])
        return count

    def _send(self, data: memoryview) -> None:
        send: Callable[[Any], int] = (self._tls or self._socket).send
        while data:
            if self.interruptible and not self.is_quiet():
                raise Broken("the other end has interrupted")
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
        _lib.X509_VERIFY_PARAM_set_hostflags(rules, _lib.X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS)
        done = _lib.X509_VERIFY_PARAM_set1_host(rules, name, len(name))
    if not done:
        raise Broken(f"no certificate can name the host {host!r}")


def _reason(error: OSError | SSL.Error) -> str:
    if type(error) is SSL.Error and error.args and error.args[0]:
        return f"TLS: {error.args[0][0][-1] or 'the connection failed'}"
    return str(error.args[-1]) if error.args else type(error).__name__
