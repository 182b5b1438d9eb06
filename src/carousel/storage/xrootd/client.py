"""Makes a call at an XRootD site: chooses the way to log in, and follows each redirect."""

import re
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from yarl import URL

from carousel.storage.pull import may_see_token
from carousel.storage.xrootd import agents
from carousel.storage.xrootd.calls import (
    Abort,
    Address,
    ErrorAnswer,
    Login,
    NeedsOtherLogin,
    NotLoggedIn,
    NotSent,
    Redirected,
)
from carousel.storage.xrootd.connection import Connection
from carousel.storage.xrootd.verbs import Verbs

MAX_REDIRECTS = 16
IDLE_S = 30  # a connection is used again within this time, before a firewall may forget it
DEFAULT_PORT = 1094
_URL = re.compile(
    r"x?root(?P<tls>s?)://([^/?@]*@)?(?P<host>\[[\w:.]+\]|[\w.-]+)(:(?P<port>\d{1,5}))?"
    r"(/(?P<path>[^?]*))?(\?(?P<query>.*))?"
)
_IPV4_AS_IPV6 = re.compile(r"^::(ffff:)?(?=\d+\.)")  # as a manager writes an address with no name
_MANY_PATHS = ("prepare", "query")  # these verbs take neither the path nor the query of a redirect
_FOR_THE_LIBRARY = ("xrd.", "xrdcl.")  # such keys in a query could change how the agent logs in


def address_of(url: str) -> Address | None:
    """Return the server of a root:// or roots:// URL."""
    if not (found := _URL.fullmatch(url)) or (port := int(found["port"] or DEFAULT_PORT)) >> 16:
        return None
    host = _IPV4_AS_IPV6.sub("", found["host"].strip("[]").lower())
    return Address(host, port, bool(found["tls"]))


class Client:
    """Any thread may use it. Its calls block, and raise a `CallFailed`."""

    def __init__(self, server: Address, token_hosts: Sequence[str]) -> None:
        self._server, self._token_hosts = server, token_hosts
        self._abort, self._lock = Abort(), threading.Lock()
        self._agents = agents.Agents(self._abort)
        self._idle: list[tuple[float, Connection]] = []  # and until when, the oldest first
        self._agent_until_s: dict[Address, float] = {}  # servers that asked for another login
        self._is_closed = False

    def close(self) -> None:
        """End the calls that are under way. Nothing is sent after this."""
        self._abort.set()
        self._agents.dismiss()
        with self._lock:
            self._is_closed = True
            while self._idle:
                self._idle.pop()[1].close()

    def call(
        self,
        login: Login,
        verb: str,
        *arguments: str,
        pieces: Callable[[], Iterable[bytes]] = tuple,
        sink: Callable[[bytes], object] = lambda _: None,
    ) -> Any:
        """Call one of the `Verbs`. A `prepare` reaches the server that carries it out at most once.

        An agent makes no other call during a `prepare`, so give that call a client of its own.
        """
        address, words = self._server, [verb, *arguments]
        for _ in range(MAX_REDIRECTS):
            try:
                return self._call_at(address, login, words, pieces(), sink)
            except Redirected as redirect:
                address = self._next_server(address, login, redirect.url)
                if verb not in _MANY_PATHS:
                    words[-1] = _next_path(words[1:], redirect.url)
        raise NotSent(f"it is redirected {MAX_REDIRECTS} times, and reaches no data server")

    def _next_server(self, last: Address, login: Login, url: str) -> Address:
        if not (address := address_of(url)):
            raise NotSent(f"{last} redirects to something that is not an XRootD server")
        first, its = (URL.build(scheme="https", host=it.host) for it in (self._server, address))
        if login.token and not may_see_token(first, its, self._token_hosts):
            raise NotSent(f"{last} redirects to {address.host}, which is not in token_hosts")
        return address._replace(requires_tls=address.requires_tls or last.requires_tls)

    def _call_at(
        self,
        address: Address,
        login: Login,
        words: Sequence[str],
        pieces: Iterable[bytes],
        sink: Callable[[bytes], object],
    ) -> Any:
        if not (connection := self._connection_to(address, login)):
            return self._agents.call(address, login, words, pieces, sink)
        verbs, is_answered = Verbs(connection, pieces, sink), False
        try:
            result, is_answered = getattr(verbs, words[0])(*words[1:]), True
            return result
        except (ErrorAnswer, Redirected):
            is_answered = not verbs.has_open_file
            raise
        finally:
            with self._lock:
                if is_answered and not self._is_closed:
                    self._idle.append((time.monotonic() + IDLE_S, connection))
                else:
                    connection.close()

    def _connection_to(self, address: Address, login: Login) -> Connection | None:
        """Return an idle connection or a new one, or None if the agent must log in there."""
        if login.has_certificate and not login.token:
            return None
        if time.monotonic() < self._agent_until_s.get(address, 0):
            return None
        try:
            return self._take_idle(address, login) or Connection(address, login, self._abort)
        except NeedsOtherLogin as failure:
            if login.token and not login.has_certificate:
                raise  # the machine's own credentials must not stand in for a token
            if not agents.is_installed():
                raise NotLoggedIn(f"{failure}, which needs {agents.INSTALL}") from None
        self._agent_until_s[address] = time.monotonic() + IDLE_S
        return None

    def _take_idle(self, address: Address, login: Login) -> Connection | None:
        with self._lock:
            while self._idle and self._idle[0][0] < time.monotonic():
                self._idle.pop(0)[1].close()
            for at in reversed(range(len(self._idle))):
                if (it := self._idle[at][1]).address == address:
                    del self._idle[at]
                    if it.login == login and not it.has_ended():
                        return it
                    it.close()
        return None


def _next_path(paths: Sequence[str], url: str) -> str:
    """Return the last of a call's paths, with the path and the query that a redirect gives."""
    path, _, query = paths[-1].partition("?")
    server_and_path, _, added = url.partition("?")
    new_path = "".join(server_and_path.split("/", 3)[3:])
    if new_path and len(paths) == 1:
        path = "/" + new_path.lstrip("/")
    elif new_path and new_path not in (paths[0], path):
        raise NotSent("a redirect gives one new path for the two paths of a move")
    pairs = {it.partition("=")[0]: it for it in f"{query}&{added}".split("&") if it}
    query = "&".join(it for it in pairs.values() if not it.startswith(_FOR_THE_LIBRARY))
    return path + f"?{query}" * bool(query)
