"""An owner's webhook may not reach what only the leader's own machine can."""

import errno
import socket
from collections.abc import Awaitable, Callable
from contextlib import suppress
from ipaddress import IPv6Address, ip_address
from urllib.parse import urlsplit

import aiohttp

from carousel.errors import Forbidden

LOCAL = "a loopback or link-local address, which only an operator's hook may have"

Check = Callable[[], Awaitable[None]]


def is_local(address: str) -> bool:
    found = ip_address(address)
    found = (found.ipv4_mapped if isinstance(found, IPv6Address) else None) or found
    return found.is_loopback or found.is_link_local or found.is_unspecified


def require_elsewhere(url: str) -> None:
    """For a quick answer. What a name stands for is judged at each connection."""
    with suppress(ValueError):
        host = urlsplit(url).hostname or ""
        if host == "localhost" or is_local(host):
            raise Forbidden(f"{host} is {LOCAL}")


def session(timeout_s: float, by_owner: bool, last_check: Check) -> aiohttp.ClientSession:
    """Return a session without the cluster's token. Once connected, it awaits `last_check`."""
    trace = aiohttp.TraceConfig()
    trace.on_connection_create_end.append(lambda *_: last_check())
    return aiohttp.ClientSession(
        trace_configs=[trace],
        timeout=aiohttp.ClientTimeout(total=timeout_s),
        cookie_jar=aiohttp.DummyCookieJar(),
        connector=aiohttp.TCPConnector(limit=0, socket_factory=_guarded if by_owner else None),
    )


def _guarded(info: aiohttp.AddrInfoType) -> socket.socket:
    family, kind, protocol, _, (address, *_) = info
    # By its spelling, such as 127.1, an address may pass for a name.
    numeric = socket.getaddrinfo(str(address), None, flags=socket.AI_NUMERICHOST)
    if any(is_local(str(found[4][0])) for found in numeric):
        raise PermissionError(errno.EACCES, f"it is {LOCAL}")
    return socket.socket(family, kind, protocol)
