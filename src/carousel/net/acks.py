"""Whether the other machine acknowledges what is sent to it.

Its kernel does so however busy the process is. That tells a broken path, where a new connection
recovers sooner than TCP's ever longer retries, from a crowded server, where one only adds work.
"""

import socket
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

RETRANSMITS_AT = 2  # in `struct tcp_info`: timeouts since anything was last acknowledged
# A connection that is silent for 15 s is probed every 5 s, and is dead after 6 probes in vain.
KEEPALIVE = {"TCP_KEEPIDLE": 15, "TCP_KEEPINTVL": 5, "TCP_KEEPCNT": 6}
# No probe is sent while data awaits its acknowledgement. This ends such a connection as soon, but
# also one whose receiver reads nothing for so long. So it is only for calls that are repeated.
IMPATIENT = KEEPALIVE | {"TCP_USER_TIMEOUT": 45_000}

_watched: ContextVar[list[socket.socket]] = ContextVar("watched")


def make_socket(address: tuple[Any, ...], options: dict[str, int] = KEEPALIVE) -> socket.socket:
    """For aiohttp, which shows a connection's socket only once all its handshakes are over."""
    made = socket.socket(*address[:3])
    made.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in options.keys() & vars(socket):  # Linux has them all
        made.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), options[option])
    _watched.get([]).append(made)
    return made


class Acks:
    def __init__(self) -> None:
        self._sockets: list[socket.socket] = []

    def watch(self) -> None:
        """The connections that this task opens from now on."""
        _watched.set(self._sockets)

    def overdue(self) -> bool:
        """False if the kernel does not say."""
        retries = []
        for each in self._sockets:
            with suppress(OSError, AttributeError):  # it is closed, or this is not Linux
                facts = each.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, RETRANSMITS_AT + 1)
                retries.append(facts[RETRANSMITS_AT])
        return min(retries, default=0) > 0
