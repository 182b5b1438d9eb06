"""One logged-in connection to an XRootD server: the handshake, TLS, and the framing of requests.

A request is sent again only after the server has answered that it should be.
"""

import contextlib
import itertools
import os
import re
import select
import socket
import struct
import time
from typing import NamedTuple

from carousel.common.units import duration
from carousel.storage.xrootd import calls
from carousel.storage.xrootd.calls import (
    Abort,
    Address,
    AnswerLost,
    ErrorAnswer,
    Login,
    NeedsOtherLogin,
    NotLoggedIn,
    NotSent,
    Redirected,
)

MAX_ANSWER_BYTES = 256 << 20  # a listing of several million names
# Names and numbers are those of XProtocol.hh.
_AUTH, _PROTOCOL, _LOGIN = 3000, 3006, 3007
OK, OK_SO_FAR, ATTENTION, ERROR, REDIRECT, WAIT, WAIT_RESPONSE = (
    0,
    4000,
    4001,
    4003,
    4004,
    4005,
    4006,
)
_ASYNC_RESPONSE = (5008).to_bytes(4)
_HANDSHAKE, _VERSION, _EXPECT_LOGIN = struct.pack("!5i", 0, 0, 0, 4, 2012), 0x500, 3
_ABLE_TLS, _WANT_TLS, _FULL_URL, _ASYNC_VERSION_5 = 2, 4, 1, 0x85  # the client's flags
_IS_MANAGER, _TLS_AFTER_LOGIN, _GO_TO_TLS = 2, 0x09000000, 0x40000000  # the server's flags
_SESSION_ID_BYTES = 16
_REQUEST, _RESPONSE = struct.Struct("!HH16si"), struct.Struct("!HHI")
_JOINED_BYTES = 1 << 14  # a body up to this size shares a packet with its header


class Request(NamedTuple):
    code: int
    parameters: bytes = b""  # are padded to 16 bytes
    body: bytes = b""
    parameters_after_pause: bytes | None = None  # if they differ when it is sent again


class Connection:
    """One thread uses it at a time. Its calls block."""

    _socket: socket.socket

    def __init__(self, address: Address, login: Login, abort: Abort) -> None:
        """Connect and log in. A failure raises NotSent, and a server may raise Redirected."""
        self.address, self.login, self._abort = address, login, abort
        self._closing = contextlib.ExitStack()
        self._streams = itertools.cycle(range(1, 1 << 16))
        self._pending: dict[int, Request] = {}  # by stream id
        self._limit_s: float = calls.CONNECT_S
        try:
            self._open(wants_tls=address.requires_tls or bool(login.token))
        except BaseException as error:
            self.close()
            if isinstance(error, OSError | AnswerLost | ErrorAnswer | struct.error | UnicodeError):
                raise NotSent(f"cannot connect to {address}: {error}") from None
            raise
        self._limit_s = calls.ANSWER_S

    def close(self) -> None:
        self._closing.close()

    def has_ended(self) -> bool:
        """A server sends nothing of use on an idle connection but its end."""
        (poll := select.poll()).register(self._socket, select.POLLIN)
        return bool(poll.poll(0))

    def _open(self, wants_tls: bool) -> None:
        self._connect()
        self._write(_HANDSHAKE)
        self._read_response(time.monotonic() + self._limit_s)
        ours = struct.pack("!iBB", _VERSION, _ABLE_TLS | _WANT_TLS * wants_tls, _EXPECT_LOGIN)
        (flags,) = struct.unpack_from("!4xI", self.ask(Request(_PROTOCOL, ours)))
        self.is_manager, has_tls = bool(flags & _IS_MANAGER), bool(flags & _GO_TO_TLS)
        if has_tls:
            secured = self.login.context.wrap_socket(
                self._socket, server_hostname=self.address.host
            )
            self._socket = self._closing.enter_context(secured)
        elif flags & _TLS_AFTER_LOGIN and not wants_tls:
            self.close()
            return self._open(wants_tls=True)
        elif self.address.requires_tls:
            raise NotSent(f"{self.address} does not offer TLS")
        return self._log_in(has_tls)

    def _connect(self) -> None:
        """Try each of the host's addresses. Unlike `create_connection`, this can be aborted."""
        places = socket.getaddrinfo(self.address.host, self.address.port, type=socket.SOCK_STREAM)
        for left, (family, kind, _, _, place) in enumerate(places, 1 - len(places)):
            try:
                self._socket = self._closing.enter_context(socket.socket(family, kind))
                self._closing.enter_context(self._abort.covering(self._socket.fileno()))
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._socket.settimeout(self._limit_s)
                return self._socket.connect(place)
            except OSError:
                self.close()
                if not left:
                    raise

    def _log_in(self, has_tls: bool) -> None:
        ours = struct.pack("!i8sxBB", os.getpid(), b"carousel", _FULL_URL, _ASYNC_VERSION_5)
        offered = self.ask(Request(_LOGIN, ours))[_SESSION_ID_BYTES:].decode(errors="replace")
        if not (ways := re.findall(r"&P=(\w+)", offered)):
            return
        if not ("ztn" in ways and self.login.token and has_tls):
            why = f"{self.address} asks for a login by {' or '.join(ways)}"
            raise NeedsOtherLogin(why + ", and has no TLS for a token" * (not has_tls))
        token = self.login.token.encode() + b"\0"
        credentials = struct.pack("!4sxcxxH", b"ztn", b"T", len(token)) + token
        try:
            self.ask(Request(_AUTH, struct.pack("!12x4s", b"ztn"), credentials))
        except ErrorAnswer as error:
            words = str(error).replace(self.login.token, "...")
            raise NotLoggedIn(f"{self.address} refuses the token: {words}") from None

    def ask(self, request: Request) -> bytes:
        self.send(request)
        return self.receive()

    def send(self, request: Request) -> None:
        """Send a request. Several may be unanswered, if their answers have no content."""
        self._pending[stream := next(self._streams)] = request
        header = _REQUEST.pack(stream, request.code, request.parameters, len(request.body))
        if len(request.body) <= _JOINED_BYTES:
            self._write(header + request.body)
        else:
            self._write(header)
            self._write(request.body)

    @property
    def unanswered(self) -> int:
        return len(self._pending)

    def receive(self) -> bytes:
        """Return the next whole answer to any request. An error raises ErrorAnswer."""
        deadline_s, parts, size = time.monotonic() + self._limit_s, [], 0
        while True:
            stream, status, body = self._read_response(deadline_s, MAX_ANSWER_BYTES - size)
            if status == ATTENTION and body.startswith(_ASYNC_RESPONSE):
                stream, status = int.from_bytes(body[8:10]), int.from_bytes(body[10:12])
                body = body[16:]
            if status in (ATTENTION, WAIT_RESPONSE):
                continue
            if stream not in self._pending or status not in (OK, OK_SO_FAR, ERROR, REDIRECT, WAIT):
                raise AnswerLost(f"{self.address} gave an answer that is not XRootD's")
            if status in (OK, OK_SO_FAR):
                parts.append(body)
                size += len(body)
                if status == OK:
                    del self._pending[stream]
                    return b"".join(parts)
                continue
            request, parts = self._pending.pop(stream), []
            number = int.from_bytes(body[:4], signed=True)
            words = body[4:].rstrip(b"\0").decode(errors="replace")
            if status == ERROR:
                raise ErrorAnswer(number, f"{self.address} answered [{number}] {words}")
            if status == REDIRECT:
                raise Redirected(_url_of(number, words))
            self._pause(max(number, 1), deadline_s)
            again = request.parameters_after_pause
            self.send(request if again is None else request._replace(parameters=again))

    def _pause(self, seconds: int, deadline_s: float) -> None:
        if time.monotonic() + seconds >= deadline_s:
            limit = duration(self._limit_s)
            raise NotSent(f"{self.address} puts the request off for more than {limit}")
        self._abort.sleep(seconds)
        if not self._pending and self.has_ended():
            raise NotSent(f"{self.address} put the request off, and then closed the connection")

    def _read_response(self, deadline_s: float, most_bytes: int = 64) -> tuple[int, int, bytes]:
        stream, status, size = _RESPONSE.unpack(self._read(_RESPONSE.size, deadline_s))
        if size > most_bytes:
            raise AnswerLost(f"{self.address} gave an answer that is too long, or is not XRootD's")
        return stream, status, bytes(self._read(size, deadline_s))

    def _read(self, size: int, deadline_s: float) -> bytearray:
        rest = memoryview(whole := bytearray(size))
        try:
            while rest:
                if (left_s := deadline_s - time.monotonic()) <= 0:
                    raise TimeoutError
                self._socket.settimeout(left_s)
                if not (got := self._socket.recv_into(rest)):
                    raise ConnectionError("the server closed it")
                rest = rest[got:]
        except OSError as error:
            raise self._lost(error) from None
        return whole

    def _write(self, data: bytes) -> None:
        try:
            self._socket.settimeout(self._limit_s)
            self._socket.sendall(data)
        except OSError as error:
            raise self._lost(error) from None

    def _lost(self, error: OSError) -> AnswerLost:
        if isinstance(error, TimeoutError):
            return AnswerLost(f"{self.address} has not answered in {duration(self._limit_s)}")
        return AnswerLost(f"the connection to {self.address} broke before its answer: {error}")


def _url_of(port: int, words: str) -> str:
    """A redirect has a whole URL if its port is negative, and otherwise HOST?QUERY?LOGIN_TOKEN."""
    if port < 0:
        return words
    host, query, *_ = *words.split("?"), ""
    return f"root://{host}{f':{port}' * bool(port)}/?{query}"
