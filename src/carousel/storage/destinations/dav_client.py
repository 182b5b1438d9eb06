"""Makes blocking requests to one WebDAV endpoint, with the credentials that its operator gave.

An upload must wait for `100 Continue`, since a door may redirect it. aiohttp cannot parse XRootD's,
and urllib3 does not wait, so requests are written here and `http.client` reads the answers.
"""

import contextlib
import select
import socket
import ssl
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from http.client import HTTPException, HTTPResponse
from pathlib import Path
from urllib.parse import quote

from yarl import URL

from carousel.config import Endpoint
from carousel.errors import Conflict, Unavailable
from carousel.protocol.location import place_of
from carousel.storage import pull
from carousel.storage.destinations.grid_server import Body
from carousel.storage.destinations.identity import SECTION, Identity
from carousel.storage.destinations.place import PathClosed

CONNECT_S = 30
KEEPALIVE_S = 4  # less than servers keep an idle connection
SILENCE_S = 300  # a site may read a large file through before it gives its checksum
READ_BYTES = 1 << 20
MAX_REDIRECTS = 8
_REDIRECTS = (301, 302, 307, 308)
_CONTINUE = b"HTTP/1.1 100"


@dataclass(slots=True)
class Answer:
    """What the site said to one request."""

    request: str  # its method and address, for an error
    status: int
    size: int | None
    adler32: int  # or NO_CHECKSUM
    location: str
    body: bytearray = field(default_factory=bytearray)
    redirected: bool = False  # it came from another server than the endpoint's

    def require(self, *statuses: int) -> "Answer":
        """Raise unless it is a success, or has one of these statuses."""
        if self.status < 300 or self.status in statuses:
            return self
        said = " ".join(self.body[:200].decode(errors="replace").split())
        detail = f"{self.request} answered {self.status} {said}".strip()
        if self.status in (401, 403):
            kind = PathClosed if self.status == 403 else Unavailable
            raise kind(f"{detail}; check the credentials and the token_hosts of its {SECTION}")
        raise Conflict(detail) if self.status == 414 else Unavailable(detail)


class DavClient:
    """Any thread may use it."""

    def __init__(self, endpoint: Endpoint, folder: Path) -> None:
        self.root = URL(place_of(endpoint.url).rstrip("/")).with_scheme("https")
        self._token_hosts, self._lock = endpoint.token_hosts, threading.Lock()
        self._identity = Identity(endpoint, folder)
        self._idle: list[tuple[float, URL, socket.socket]] = []  # until when, and to which origin

    def close(self) -> None:
        with self._lock:
            while self._idle:
                self._idle.pop()[2].close()
        self._identity.close()

    def url_of(self, path: str) -> URL:
        return URL(f"{str(self.root).rstrip('/')}/{quote(path)}", encoded=True)

    def request(
        self,
        method: str,
        url: URL,
        headers: dict[str, str] | None = None,
        body: Body | None = None,
        sink: Callable[[bytes], object] | None = None,
    ) -> Answer:
        """Follow redirects to the end. The content of a success goes to `sink`, if there is one."""
        what = f"{method} {url}"  # a later address may be signed
        for _ in range(MAX_REDIRECTS):
            token, context = self._identity.for_https()
            fields = {
                "Host": url.host_port_subcomponent,
                "Content-Length": body.size if body else 0,
            }
            fields |= headers or {}
            fields |= token if pull.may_see_token(self.root, url, self._token_hosts) else {}
            fields |= {"Expect": "100-continue"} if body and body.size and method == "PUT" else {}
            lines = [f"{name}: {value}" for name, value in fields.items()]
            head = "\r\n".join(
                [f"{method} {pull.target_of(url, 'latin-1')} HTTP/1.1", *lines, "\r\n"]
            )
            try:
                with contextlib.ExitStack() as closing:
                    link = closing.enter_context(self._connect(url.origin(), context))
                    with HTTPResponse(link, method=method) as response:
                        link.sendall(head.encode())
                        sent = not body or _send(link, response, body, "Expect" in fields)
                        answer = _read(what, response, sink)
                    # After anything but a success, XRootD closes the connection unannounced.
                    if sent and answer.status < 300 and not response.will_close:
                        closing.pop_all()
                        with self._lock:
                            self._idle.append((time.monotonic() + KEEPALIVE_S, url.origin(), link))
            except (OSError, HTTPException) as error:
                raise Unavailable(f"{what} failed: {str(error) or type(error).__name__}") from None
            if answer.status == 401:
                self._identity.refused()
            if answer.status not in _REDIRECTS:
                answer.redirected = url.origin() != self.root.origin()
                return answer
            url = pull.redirected(url, URL(answer.location, encoded=True))
        raise Unavailable(f"{what} was redirected {MAX_REDIRECTS} times")

    def _connect(self, origin: URL, context: ssl.SSLContext) -> socket.socket:
        """Take an idle connection that this context has checked, or else make one."""
        with self._lock:
            while self._idle and self._idle[0][0] < time.monotonic():
                self._idle.pop(0)[2].close()
            for at, (_, its_origin, link) in enumerate(self._idle):
                is_checked = not isinstance(link, ssl.SSLSocket) or link.context is context
                if its_origin == origin and is_checked and not _has_ended(link):
                    return self._idle.pop(at)[2]
        link = socket.create_connection((origin.host, origin.port or 0), CONNECT_S)
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if origin.scheme != "http":
            link = context.wrap_socket(link, server_hostname=origin.host)
        link.settimeout(SILENCE_S)
        return link


def _has_ended(link: socket.socket) -> bool:
    """A server sends nothing on an idle connection but its end."""
    (poll := select.poll()).register(link, select.POLLIN)
    return bool(poll.poll(0))


def _send(link: socket.socket, response: HTTPResponse, body: Body, waits: bool) -> bool:
    """Send the body, unless the server has answered without it."""
    if waits and not response.fp.peek(len(_CONTINUE)).startswith(_CONTINUE):
        return False
    for piece in body.pieces():
        link.sendall(piece)
    return True


def _read(what: str, response: HTTPResponse, sink: Callable[[bytes], object] | None) -> Answer:
    response.begin()
    size, adler32 = response.getheader("Content-Length", ""), response.getheader("Digest", "")
    said = int(size) if size.isdecimal() else None, pull.adler32_in([adler32])
    answer = Answer(what, response.status, *said, response.getheader("Location", ""))
    take = sink if sink and response.status == 200 else answer.body.extend
    while piece := response.read(READ_BYTES):
        take(piece)
    if response.length:
        raise HTTPException("its answer was cut off")
    return answer
