"""An XRootD server's calls, as a grid folder needs them, through an agent that stays logged in."""

import contextlib
import importlib.util
import os
import re
import socket
import subprocess
import sys
import threading
from collections.abc import Callable
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from yarl import URL

from carousel.config import Endpoint
from carousel.errors import Conflict, Unavailable
from carousel.protocol.base import NO_CHECKSUM
from carousel.protocol.location import place_of
from carousel.storage.export.grid_server import Body, Facts, Whereabouts
from carousel.storage.export.identity import SECTION, Identity
from carousel.storage.export.place import PathClosed
from carousel.storage.pull import may_see_token

AGENT = Path(__file__).with_name("xrootd_agent.py")
# Left alone, the client tries to connect for ten minutes, and waits half an hour for an answer.
_LIMITS = {"XRD_CONNECTIONRETRY": "1", "XRD_CONNECTIONWINDOW": "30", "XRD_REQUESTTIMEOUT": "300"}
_NOT_LOGGED_IN, _ANSWERED = (203, 204), 400  # the client's codes; those below are the server's
_REDIRECTED, MAX_REDIRECTS = 401, 16
_TOO_LONG, _DENIED, _ABSENT, _UNSUPPORTED, _EXISTS = 3002, 3010, 3011, 3013, 3018


class _Failed(Unavailable):
    """A call has failed. This has the client's words, and the server's code."""

    status = 0


class _Agents:
    """Keeps one agent, and starts another when the credentials change, since a login keeps them."""

    def __init__(self, identity: Identity) -> None:
        self._identity, self._lock = identity, threading.RLock()
        self._calls: socket.socket | None = None
        self._credentials: object = None

    def connect(self) -> Connection:
        """Open the socket of one call."""
        env = self._identity.environment()
        credentials = env, self._identity.for_https()  # a renewed proxy gives another context
        ours, theirs = socket.socketpair()
        with self._lock, ours, theirs:
            if self._calls is None or credentials != self._credentials:
                self.dismiss()
                self._calls, self._credentials = self._start(env), credentials
            socket.send_fds(self._calls, [b"."], [theirs.fileno()])
            return Connection(ours.detach())

    def dismiss(self) -> None:
        """Have the agent end once it has finished its calls."""
        with self._lock:
            if self._calls:
                self._calls.close()
            self._calls = None

    def _start(self, credentials: dict[str, str]) -> socket.socket:
        env = _LIMITS | dict(os.environ) | credentials
        env["XRD_METALINKPROCESSING"] = "0"  # or an output called *.meta4 could send it anywhere
        ways = ["ztn"] * ("BEARER_TOKEN" in credentials)
        ways += ["gsi"] * any(name.startswith("X509_USER") for name in credentials)
        if ways:  # or it would also try the credentials of the node's user
            env["XrdSecPROTOCOL"] = ",".join(ways)
        ours, theirs = socket.socketpair()
        with theirs:
            words = [sys.executable, "-P", str(AGENT)]
            agent = subprocess.Popen(words, stdin=theirs.fileno(), env=env)
        threading.Thread(target=agent.wait, name="xrootd", daemon=True).start()
        return ours


class Xrootd:
    def __init__(self, endpoint: Endpoint, folder: Path) -> None:
        if not importlib.util.find_spec("XRootD"):
            raise Unavailable("a root:// destination needs `pip install 'tape-carousel[xrootd]'`")
        scheme, _, rest = place_of(endpoint.url).partition("://")
        host, _, root = rest.partition("/")
        self._server, self._root = f"{scheme}://{host}", f"/{root}"
        self._identity = Identity(endpoint, folder)
        self._agents = _Agents(self._identity)
        self._token_hosts = endpoint.token_hosts

    def close(self) -> None:
        self._agents.dismiss()
        self._identity.close()

    def url_of(self, path: str) -> str:
        return f"{self._server}/{self._root}{path}"

    def learn(self, path: str) -> None:
        """Names are sent as they are."""

    def is_redirector(self, path: str) -> bool:
        return bool(self._call("is_redirector", path))

    def check_name(self, path: str) -> None:
        """Only a `?` is special, as at any grid server."""

    def is_folder(self, path: str) -> bool | None:
        found = self._if_there("stat", path)
        return None if found is None else bool(found[1])

    def facts(self, path: str, checksum: bool) -> Facts | None:
        if not (found := self._if_there("stat", path)):
            return None
        said = b""
        try:
            said = self._call("checksum", path) if checksum else b""
        except _Failed as failure:
            if failure.status != _UNSUPPORTED:
                raise
        adler32 = re.match(rb"adler32 ([0-9a-fA-F]{1,8})\b", said)
        return Facts(found[0], int(adler32[1], 16) if adler32 else NO_CHECKSUM)

    def names(self, folder: str) -> list[str]:
        return list(self._if_there("ls", folder) or ())

    def get(self, path: str, sink: Callable[[bytes], object]) -> None:
        self._call("get", path, sink=sink)

    def put(self, path: str, body: Body) -> None:
        self._call("put", path, body=body)

    def make_folder(self, path: str) -> None:
        self._unless_there("mkdir", path)

    def move(self, old: str, new: str, overwrite: bool = False) -> bool:
        """A manager may not hear of a new name with a space, and then goes on denying it."""
        if (moved := self._unless_there("mv", old, new)) and " " in self._root + new:
            with contextlib.suppress(_Failed):  # the look that follows says whether it is there
                if self.is_folder(new) is None:
                    self._call("refresh", new)
        return moved

    def remove(self, path: str) -> None:
        self._if_there("rm", path)

    def remove_empty(self, folder: str) -> None:
        self._if_there("rmdir", folder)

    def locate(self, paths: list[str]) -> list[Whereabouts]:
        raise Unavailable("only a WebDAV destination can say what is on tape")

    def recall(self, paths: list[str]) -> bool:
        return False

    def release(self, paths: list[str]) -> None:
        """It recalls nothing."""

    def _if_there(self, verb: str, path: str) -> Any:
        try:
            return self._call(verb, path)
        except _Failed as failure:
            if failure.status == _ABSENT or str(failure).endswith("; not a directory"):
                return None
            raise

    def _unless_there(self, verb: str, *paths: str) -> bool:
        try:
            self._call(verb, *paths)
        except _Failed as failure:
            if failure.status == _EXISTS:
                return False
            raise
        return True

    def _call(
        self,
        verb: str,
        *paths: str,
        body: Body | None = None,
        sink: Callable[[bytes], object] = lambda _: None,
    ) -> Any:
        what = f"{verb} of {self.url_of(paths[0])} failed"
        call = [self._server, verb, *(self._root + path for path in paths)]
        for _ in range(MAX_REDIRECTS):
            ending, result = self._ask(what, call, body, sink)
            if ending == "done":
                return result
            code, status, words = result
            if code != _REDIRECTED:
                raise self._failure(code, status, f"{what}: {' '.join(words.split())}")
            call[0], call[-1] = self._redirected(what, words.partition(": ")[2].strip(), call[-1])
        raise Unavailable(f"{what}: it is redirected in a circle")

    def _redirected(self, what: str, to: str, path: str) -> tuple[str, str]:
        """Give the server and the path of the next call, or raise if the token may not go there.
        The client sends a token only over TLS, whatever the scheme.
        """
        first, url = URL(self._server), URL(to, encoded=True)
        if not (url.host and may_see_token(first, url.with_scheme("https"), self._token_hosts)):
            raise Unavailable(
                f"{what}: it is redirected to {url.host}, which is not among the token_hosts of "
                f"its {SECTION}"
            )
        path, _, query = path.partition("?")
        query = "&".join(filter(None, [url.raw_query_string.strip("&"), query]))
        server = f"{'roots' if url.scheme == 'roots' else first.scheme}://{url.raw_authority}"
        return server, (url.raw_path[1:] or path) + f"?{query}" * bool(query)

    def _ask(
        self, what: str, call: list[str], body: Body | None, sink: Callable[[bytes], object]
    ) -> Any:
        try:
            with self._agents.connect() as agent:
                agent.send(call)
                if body:
                    with contextlib.suppress(ConnectionError):  # its answer says why
                        for piece in filter(None, body.pieces()):
                            agent.send_bytes(piece)
                        agent.send_bytes(b"")
                while (answer := agent.recv())[0] == "piece":
                    sink(answer[1])
        except (EOFError, ConnectionError):
            self._agents.dismiss()
            raise Unavailable(f"{what}: XRootD's client has ended; see the node's log") from None
        return answer

    def _failure(self, code: int, status: int, detail: str) -> Exception:
        """The client would remember a failed connection or login, so such an agent is replaced."""
        denied = code in _NOT_LOGGED_IN or status == _DENIED
        if denied or code != _ANSWERED:
            self._agents.dismiss()
        if denied:
            self._identity.refused()
            return PathClosed(f"{detail}; check the credentials of its {SECTION}")
        (failure := _Failed(detail)).status = status
        return Conflict(detail) if status == _TOO_LONG else failure
