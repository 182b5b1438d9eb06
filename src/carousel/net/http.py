"""HTTP with a token on every request, and errors that keep their type across the network."""

import asyncio
import errno
import logging
import socket
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from contextlib import asynccontextmanager
from functools import partial

import aiohttp
import msgspec
from aiohttp import web
from aiohttp.http_exceptions import LineTooLong
from aiohttp.typedefs import Handler
from zlib_ng import zlib_ng

from carousel import errors, protocol
from carousel.config import ROLES, Listener, Role, Site
from carousel.errors import BadInput, CarouselError, Forbidden, Internal, TooFast, VersionMismatch
from carousel.net import accept_queue, acks, descriptors, renewal, security
from carousel.net.security import Access, Credential, Identity

log = logging.getLogger(__name__)

PROTOCOL_HEADER = "Carousel-Protocol"
MARK_HEADER = "Carousel-Mark"
MAX_BODY_BYTES = 64 * 2**20  # for a body that is read whole; streams have limits of their own
VIEWER_REQUESTS_PER_S = 100
BURST_S = 2
CONNECT_TIMEOUT_S = 5
READ_TIMEOUT_S = 60
KEEP_ALIVE_S = 45
SHUTDOWN_TIMEOUT_S = 1
READ_BUFFER_BYTES = 2**18
LEAST_ZIPPED_BYTES, ZIP_LEVEL, GZIP_FORMAT = 4_096, 2, 31

ROLE: web.RequestKey[Role] = web.RequestKey("role")
IDENTITY: web.RequestKey[Identity] = web.RequestKey("identity")
# For `roles_for` to return, this very object, when a request needs no token: the page's own code.
PUBLIC: Collection[Role] = frozenset(ROLES)
# What a request raises when the other end is down, slow or cut off.
UNREACHABLE = (aiohttp.ClientError, TimeoutError)

Answer = Callable[[socket.socket, float], Awaitable[None]]  # a connection, and when it was opened


class Untrusted(Forbidden):
    """The server's certificate is refused here. A renewed file at either end can cure that."""


class _ErrorBody(msgspec.Struct):
    code: str
    message: str


class RateLimit:
    """A token bucket that holds BURST_S seconds' worth of requests."""

    def __init__(self, what: str, per_s: float) -> None:
        self._what, self._per_s = what, per_s
        self._most = self._left = per_s * BURST_S
        self._at = time.monotonic()

    def take(self) -> None:
        now = time.monotonic()
        self._left = min(self._most, self._left + (now - self._at) * self._per_s)
        self._at = now
        if self._left < 1:
            raise TooFast(f"{self._what} are limited to {self._per_s:g} a second: slow down")
        self._left -= 1


class WebSocket(web.WebSocketResponse):
    """It is freed when it ends, with its TLS buffers, and not by a later search for cycles."""

    async def write_eof(self, data: bytes = b"") -> None:
        try:
            await super().write_eof()
        finally:
            if error := self.exception():  # its frames refer to this object
                error.__traceback__ = error.__context__ = error.__cause__ = None


class Connection(web.RequestHandler):
    """The server's end of one. It knows its age, and refuses what is not HTTP as any bad input."""

    def __init__(self, server: web.Server, read_bufsize: int, opened_at: float) -> None:
        super().__init__(
            server,
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            auto_decompress=False,
            read_bufsize=read_bufsize,
        )
        self.opened_at = opened_at  # on the monotonic clock

    def connection_lost(self, exc: BaseException | None) -> None:
        super().connection_lost(exc)
        # A WebSocket's heartbeat makes a cycle, which would keep the TLS buffers for minutes.
        self._data_received_cb = None

    async def shutdown(self, timeout: float | None = SHUTDOWN_TIMEOUT_S) -> None:
        # aiohttp's own wait fails if the request ends in the turn in which the time runs out.
        self._force_close = True
        if self._request_in_progress and self._task_handler:
            await asyncio.wait([self._task_handler], timeout=timeout)
        self._request_in_progress = False
        await super().shutdown(timeout)

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        if status != BadInput.http_status:
            return super().handle_error(request, status, exc, message)
        cause = type(exc).__name__  # its message quotes the request, and so perhaps the token
        if isinstance(exc, LineTooLong):
            cause = f"its address or a header is longer than {self.max_line_size} bytes"
        log.info("a request cannot be read", extra={"peer": request.remote, "cause": cause})
        response = error_response(BadInput(f"the request cannot be read: {cause}"))
        response.force_close()
        return response


def session(
    site: Site,
    role: Credential,
    connect_s: float = CONNECT_TIMEOUT_S,
    mark: str | None = None,
    tcp: dict[str, int] = acks.KEEPALIVE,
) -> aiohttp.ClientSession:
    """Callers bound their own concurrency. There is no total time limit, since files stream.

    A server can read `mark` in the first bytes of each connection, before any handshake.
    """
    token, context = renewal.token(site, role), renewal.client_ssl(site, mark)

    # Not among the session's headers, which aiohttp also shows to a proxy.
    async def sign(
        request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        request.headers.setdefault("Authorization", f"Bearer {token()}")
        return await send(request)

    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(
            ssl=context,
            limit=0,
            keepalive_timeout=KEEP_ALIVE_S,
            socket_factory=lambda address: acks.make_socket(address, tcp),
        ),
        headers={PROTOCOL_HEADER: str(protocol.VERSION)} | ({MARK_HEADER: mark} if mark else {}),
        middlewares=[sign],
        proxy=site.proxy,
        timeout=aiohttp.ClientTimeout(sock_connect=connect_s, sock_read=READ_TIMEOUT_S),
        cookie_jar=aiohttp.DummyCookieJar(),
        skip_auto_headers=("User-Agent", "Accept", "Accept-Encoding"),
    )


def encode_error(error: CarouselError) -> bytes:
    return msgspec.json.encode(_ErrorBody(error.code, str(error).encode(errors="replace").decode()))


def decode_error(data: bytes | str) -> CarouselError:
    body = msgspec.json.decode(data, type=_ErrorBody)
    return errors.from_code(body.code, body.message)


def error_response(error: CarouselError) -> web.Response:
    return web.Response(
        status=error.http_status, body=encode_error(error), content_type="application/json"
    )


async def check(response: aiohttp.ClientResponse) -> None:
    """Raise the error that the server answered with, if it did."""
    if response.status < 400:
        return
    try:
        error = decode_error(await response.read())
    except msgspec.DecodeError:
        error = _from_status(
            response.status, f"{response.url} answered {response.status} {response.reason}"
        )
    raise error


def explain(url: str, error: Exception) -> CarouselError:
    """One of UNREACHABLE, in an operator's words."""
    if isinstance(error, aiohttp.ClientConnectorCertificateError):
        cause = getattr(error.certificate_error, "verify_message", error.certificate_error)
        return Untrusted(
            f"the certificate of {url} is not trusted: {cause}. Renew it there, or copy the "
            "cluster's present secrets/ca.pem here"
        )
    if isinstance(error, aiohttp.ClientProxyConnectionError):
        return errors.Unavailable(f"nothing answers at the proxy {error.host}:{error.port}")
    if isinstance(error, aiohttp.ClientConnectorError):
        return errors.Unavailable(f"nothing answers at {url}")
    return errors.Unavailable(f"no answer from {url}: {str(error) or 'timed out'}")


def _from_status(status: int, message: str) -> CarouselError:
    kinds = {kind.http_status: kind for kind in CarouselError.__subclasses__()}
    return kinds.get(status, CarouselError)(message)


def token_of(request: web.Request) -> str:
    return request.headers.get("Authorization", "").removeprefix("Bearer ")


def application(
    site: Site,
    roles_for: Callable[[web.Request], Collection[Access]],
    person: Callable[[web.Request, str], Identity] | None = None,
) -> web.Application:
    """Handlers find the caller's role in `request[ROLE]`, where an owner or a reader is a viewer,
    and the caller in `request[IDENTITY]`. `person` says who holds a named token, or raises.
    """
    known = renewal.Roles(site)
    rate = partial(RateLimit, "requests with this token", VIEWER_REQUESTS_PER_S)
    rates = defaultdict[str | None, RateLimit](rate)  # by named token, or None for the viewer's
    version = str(protocol.VERSION)

    def admit(request: web.Request) -> None:
        allowed = roles_for(request)
        if allowed is PUBLIC:
            return
        offered = token_of(request)
        if role := known.of(offered):
            identity = Identity(role)
        elif person and offered.startswith(security.PERSONAL_PREFIX):
            identity = person(request, offered)
        else:
            raise known.refusal(offered)
        if identity.role not in allowed:
            whose = f"the {identity.role} {identity.person or 'token'}"
            raise Forbidden(f"{whose} may not {request.method} {request.path}")
        role = "viewer" if identity.role in ("owner", "reader") else identity.role
        if (theirs := request.headers.get(PROTOCOL_HEADER, version)) != version:
            raise VersionMismatch(
                f"the server speaks protocol {version} and the caller {theirs}: upgrade the older"
            )
        if role == "viewer":
            rates[identity.person].take()
        request[ROLE], request[IDENTITY] = role, identity

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            admit(request)
            return _zipped(request, await handler(request))
        except CarouselError as error:
            return _failed(request, error)
        except (web.HTTPNotFound, web.HTTPRequestEntityTooLarge) as refusal:
            return error_response(_from_status(refusal.status, f"{request.path}: {refusal.text}"))
        except web.HTTPMethodNotAllowed as refusal:
            allowed = refusal.headers["Allow"]
            response = error_response(BadInput(f"{request.path} takes {allowed} only"))
            response.set_status(refusal.status)
            response.headers["Allow"] = allowed
            return response
        except (web.HTTPException, ConnectionError):
            raise
        except Exception as bug:
            if descriptors.are_lacking(bug):
                return _failed(request, descriptors.Lacking("the server has too many open files"))
            log.exception("a request failed", extra={"path": request.path})
            cause = f"the server failed with {type(bug).__name__}: see its log"
            return _failed(request, Internal(cause))

    return web.Application(middlewares=[guard], client_max_size=MAX_BODY_BYTES)


def _zipped(request: web.Request, response: web.StreamResponse) -> web.StreamResponse:
    """Compress a large JSON answer, if the caller allows that. A `status` shrinks to a tenth."""
    if (
        "gzip" in map(str.strip, request.headers.get("Accept-Encoding", "").split(","))
        and isinstance(response, web.Response)
        and response.content_type == "application/json"
        and isinstance(response.body, bytes)
        and len(response.body) >= LEAST_ZIPPED_BYTES
    ):
        response.body = zlib_ng.compress(response.body, ZIP_LEVEL, GZIP_FORMAT)
        response.headers["Content-Encoding"] = "gzip"
        response.headers.add("Vary", "Accept-Encoding")
    return response


def _failed(request: web.Request, error: CarouselError) -> web.Response:
    if request.writer.output_size and request.transport:
        # Part of a good answer has gone out, so only a broken stream tells the truth.
        request.transport.abort()
    return error_response(error)


def cannot_listen(name: str, host: str, port: int, error: OSError) -> BadInput:
    cause = "the port is in use" if error.errno == errno.EADDRINUSE else error.strerror
    return BadInput(
        f"{name} cannot listen on {host}:{port}: {cause}. Free it, or change it in cluster.toml"
    )


def _listen(site: Site, listener: Listener) -> socket.socket:
    site.cluster.require_tls(listener)
    host = listener.listen or listener.host
    try:
        return accept_queue.listen(host, listener.port)
    except OSError as error:
        raise cannot_listen(listener.name, host, listener.port, error) from None


@asynccontextmanager
async def serve(
    app: web.Application,
    site: Site,
    listener: Listener,
    read_bufsize: int = READ_BUFFER_BYTES,
    divert: Callable[[socket.socket], Awaitable[bool]] | None = None,
    descriptor_fraction: float = 1,
) -> AsyncIterator[None]:
    """`divert` sees each connection first, and returns True if it has dealt with it. For
    `descriptor_fraction`, see `accept_queue.admitting`.
    """
    with _listen(site, listener) as door:
        async with answering(app, site, listener.name, read_bufsize) as answer:

            async def admit(connection: socket.socket) -> None:
                opened_at = time.monotonic()
                if not (divert and await divert(connection)):
                    await answer(connection, opened_at)

            async with accept_queue.admitting(door, admit, descriptor_fraction):
                yield


@asynccontextmanager
async def answering(
    app: web.Application, site: Site, name: str, read_bufsize: int = READ_BUFFER_BYTES
) -> AsyncIterator[Answer]:
    """Yield a call that serves a duplicate of an accepted connection, as the node `name`."""
    runner = web.AppRunner(app, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
    loop = asyncio.get_running_loop()
    context = renewal.certificate(site, name, partial(security.server_ssl, site, name))

    async def answer(connection: socket.socket, opened_at: float) -> None:
        if server := runner.server:
            handler = partial(Connection, server, read_bufsize, opened_at)
            await loop.connect_accepted_socket(handler, connection.dup(), ssl=context())

    await runner.setup()
    try:
        yield answer
    finally:
        await runner.cleanup()
