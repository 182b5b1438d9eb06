"""What a call at an XRootD server needs, and the ways in which the call can end."""

import contextlib
import os
import socket
import ssl
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from carousel.storage.access.credentials import Credentials

CONNECT_S = 30  # for a connection, and for each step of its login
ANSWER_S = 300  # for one request, including the pauses that the server asks for
# The server's error codes.
TOO_LONG, DENIED, ABSENT, UNSUPPORTED, EXISTS, OVERLOADED = 3002, 3010, 3011, 3013, 3018, 3024


class Address(NamedTuple):
    host: str
    port: int
    requires_tls: bool

    def __str__(self) -> str:
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{'roots' if self.requires_tls else 'root'}://{host}:{self.port}"


@dataclass(frozen=True)
class Login:
    """The credentials of one call. It changes with the token, the proxy or a revocation list."""

    token: str = field(repr=False)  # or empty
    context: ssl.SSLContext
    has_certificate: bool
    environment: dict[str, str]  # names the certificate and the authorities, for the agent

    @classmethod
    async def of(cls, credentials: Credentials) -> "Login":
        """Raise BadInput while a credential is missing or has expired."""
        token = (await credentials.headers()).get("Authorization", "").removeprefix("Bearer ")
        environment = credentials.environment()
        has_certificate = any(name.startswith("X509_USER") for name in environment)
        return cls(token, credentials.context(), has_certificate, environment)


class Stat(NamedTuple):
    id: int  # usually the device and the inode
    size: int
    flags: int
    modified_s: int
    changed_s: int  # 0 if the server does not say

    @property
    def is_folder(self) -> bool:
        return bool(self.flags & 2)

    @property
    def is_special(self) -> bool:
        return bool(self.flags & 4)


class CallFailed(Exception):
    """The base of the failures below. Its text never has a token, or a redirect's query."""


class NotSent(CallFailed):
    """No server has carried the request out, and none will."""


class NotLoggedIn(NotSent):
    """The server refused the credentials, or may not be shown them."""


class NeedsOtherLogin(NotLoggedIn):
    """The server asks for a kind of login that only XRootD's own library can make."""


class AnswerLost(CallFailed):
    """The server may have carried the request out."""


class ErrorAnswer(CallFailed):
    """The server that got the request has refused it."""

    def __init__(self, code: int, words: str) -> None:
        super().__init__(" ".join(words.split()))
        self.code = code


class Redirected(Exception):
    """The server has not carried the request out, and names the URL of a server that will."""

    def __init__(self, url: str) -> None:
        super().__init__()
        self.url = url


class Abort:
    """Lets one thread end the blocking calls of other threads."""

    def __init__(self) -> None:
        self._is_set, self._lock = threading.Event(), threading.Lock()
        self._sockets: set[socket.socket] = set()

    def set(self) -> None:
        with self._lock:
            self._is_set.set()
            for it in self._sockets:
                with contextlib.suppress(OSError):
                    it.shutdown(socket.SHUT_RDWR)

    def sleep(self, seconds: float) -> None:
        if self._is_set.wait(seconds):
            raise NotSent("the call was given up")

    @contextlib.contextmanager
    def covering(self, descriptor: int) -> Iterator[None]:
        """Have `set` shut this socket down, for as long as the block lasts."""
        with socket.socket(fileno=os.dup(descriptor)) as duplicate:
            with self._lock:
                self.sleep(0)
                self._sockets.add(duplicate)
            try:
                yield
            finally:
                with self._lock:
                    self._sockets.remove(duplicate)
