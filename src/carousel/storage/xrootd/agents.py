"""Makes calls through `agent.py`, for the logins that only XRootD's own library can make."""

import contextlib
import importlib.util
import os
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any

from carousel.config import DoorConfig, Endpoint
from carousel.errors import BadInput
from carousel.storage.xrootd.calls import (
    ANSWER_S,
    CONNECT_S,
    DENIED,
    Abort,
    Address,
    AnswerLost,
    ErrorAnswer,
    Login,
    NotLoggedIn,
    NotSent,
    Redirected,
)

AGENT = Path(__file__).with_name("agent.py")
INSTALL = "`pip install 'tape-carousel[xrootd]'`"
SILENCE_S = 4 * ANSWER_S  # the library has its own limits, so this only ends an agent that hangs
# Left alone, the library tries to connect for ten minutes, and waits half an hour for an answer.
_LIMITS = {
    "XRD_CONNECTIONRETRY": "1",
    "XRD_CONNECTIONWINDOW": str(CONNECT_S),
    "XRD_REQUESTTIMEOUT": str(ANSWER_S),
}
_MACHINE_LOGINS = "krb5,gsi,sss,unix"  # without ztn, which would look for a token on the machine
# The library's status codes.
_NOT_CONNECTED, _NOT_LOGGED_IN, _ANSWERED, _REDIRECTED = (101, 108, 110, 202), (203, 204), 400, 401


def is_installed() -> bool:
    return bool(importlib.util.find_spec("XRootD"))


def require_for(config: DoorConfig | Endpoint, section: str) -> None:
    """Raise BadInput if every login with these settings needs the library, and that is missing."""
    if config.certificate_file and not (
        config.token_file or config.token_command or is_installed()
    ):
        raise BadInput(f"{section} logs in at XRootD with a certificate, which needs {INSTALL}")


class Agents:
    """Keeps one agent, and starts another when the credentials change, since a login keeps them."""

    def __init__(self, abort: Abort) -> None:
        self._abort, self._lock = abort, threading.RLock()
        self._input: socket.socket | None = None  # the agent ends once every copy is closed
        self._login: Login | None = None

    def call(
        self,
        address: Address,
        login: Login,
        words: Sequence[str],
        pieces: Iterable[bytes],
        sink: Callable[[bytes], object],
    ) -> Any:
        """Make one call, whose `words` are a verb and its arguments."""
        is_sent = False  # only a `prepare` says when it is
        try:
            with self._connect(login) as agent:
                agent.send([str(address), *words])
                if words[0] == "put":
                    with contextlib.suppress(ConnectionError):  # its answer says why
                        for piece in filter(None, pieces):
                            agent.send_bytes(piece)
                        agent.send_bytes(b"")
                while (answer := _receive(agent))[0] in ("piece", "sending"):
                    if answer[0] == "piece":
                        sink(answer[1])
                    else:
                        is_sent = True
        except (EOFError, ConnectionError):
            answer = "failed", (0, 0, "XRootD's library has ended or hangs; see the node's log")
        if answer[0] == "done":
            return answer[1]
        code, server_code, said = answer[1]
        if code == _REDIRECTED:
            raise Redirected(said.partition(": ")[2].strip())
        if code != _ANSWERED or server_code == DENIED:
            self.dismiss()  # the library would remember a failed connection or login
        detail = f"{address}: {' '.join(said.split())}"
        if code in _NOT_LOGGED_IN:
            raise NotLoggedIn(detail)
        if not is_sent if words[0] == "prepare" else code in _NOT_CONNECTED:
            raise NotSent(detail)
        if code == _ANSWERED:
            raise ErrorAnswer(server_code, detail)
        raise AnswerLost(f"the connection broke before its answer, at {detail}")

    def dismiss(self) -> None:
        """Have the agent end once its calls have ended."""
        with self._lock:
            if self._input:
                self._input.close()
            self._input = None

    @contextlib.contextmanager
    def _connect(self, login: Login) -> Iterator[Connection]:
        """Open the socket of one call."""
        with contextlib.ExitStack() as closing:
            try:
                ours, theirs = socket.socketpair()
                with self._lock, ours, theirs:
                    closing.enter_context(self._abort.covering(ours.fileno()))
                    if self._input is None or login != self._login:
                        self.dismiss()
                        self._input, self._login = _start(login), login
                    closing.enter_context(self._input.dup())
                    socket.send_fds(self._input, [b"."], [theirs.fileno()])
                    agent = closing.enter_context(Connection(ours.detach()))
            except OSError as error:
                self.dismiss()
                raise NotSent(f"XRootD's library cannot be started: {error}") from None
            yield agent


def _start(login: Login) -> socket.socket:
    inherited = {k: it for k, it in os.environ.items() if not k.startswith("BEARER_TOKEN")}
    env = _LIMITS | inherited | login.environment
    env["XRD_METALINKPROCESSING"] = "0"  # or an output called *.meta4 could send it anywhere
    env["XrdSecPROTOCOL"] = "gsi" if login.has_certificate else _MACHINE_LOGINS
    ours, theirs = socket.socketpair()
    with ours, theirs:
        agent = subprocess.Popen([sys.executable, "-P", AGENT], stdin=theirs.fileno(), env=env)
        threading.Thread(target=agent.wait, name="xrootd", daemon=True).start()
        return ours.dup()


def _receive(agent: Connection) -> Any:
    if not agent.poll(SILENCE_S):
        raise EOFError
    return agent.recv()
