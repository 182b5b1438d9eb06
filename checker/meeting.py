"""Keeps machines in step that each play their share of one schedule."""

import json
import socket
from contextlib import suppress

from checker.local import until

PORT = 7900
# Longer than any scene that one machine plays while the others wait.
PATIENCE_S = 1800


class Meeting:
    """A barrier that can pass one value round. It trusts its network."""

    def __init__(self, host: str, guests: int | None) -> None:
        """The machine at `host` says how many others there are, and those give None."""
        self._hosting = guests is not None
        if guests is None:
            self._callers: list[socket.socket] = []
            until(lambda: self._dial(host), f"the checker on {host}", PATIENCE_S)
        else:
            with socket.create_server((host, PORT)) as server:
                server.settimeout(PATIENCE_S)
                self._callers = [server.accept()[0] for _ in range(guests)]
        for caller in self._callers:
            caller.settimeout(PATIENCE_S)
            caller.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._lines = [caller.makefile("rb") for caller in self._callers]

    def _dial(self, host: str) -> bool:
        with suppress(ConnectionRefusedError):
            self._callers.append(socket.create_connection((host, PORT)))
        return bool(self._callers)

    def meet(self, news: dict | None = None) -> dict:
        """Returns once every machine has called it, with the news that any of them brought."""
        news = news or {}
        if not self._hosting:
            self._say(news)
        for line in (lines.readline() for lines in self._lines):
            if not line:
                raise ConnectionError("the checker on another machine has stopped")
            news = news | json.loads(line)
        if self._hosting:
            self._say(news)
        return news

    def _say(self, news: dict) -> None:
        for caller in self._callers:
            caller.sendall(json.dumps(news).encode() + b"\n")
