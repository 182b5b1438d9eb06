"""TCP within one machine, where there is no network to fill or to spare.

Across a network, the machine's own congestion control and buffer sizes stand.
"""

import contextlib
import ipaddress
import socket

BUFFER_BYTES = 1 << 18  # which the kernel doubles


def _is_local(end: socket.socket) -> bool:
    inet = end.family in (socket.AF_INET, socket.AF_INET6)
    return inet and ipaddress.ip_address(end.getsockname()[0]).is_loopback


def unpace(door: socket.socket) -> None:
    """Have a listener's connections send without pacing."""
    with contextlib.suppress(OSError):
        if _is_local(door):
            _use_reno(door)


def connect(host: str, port: int, timeout_s: float) -> socket.socket:
    """Connect to any host. To a loopback address, the connection sends without pacing."""
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        address = None
    if not (address and address.is_loopback):
        return socket.create_connection((host, port), timeout_s)
    with socket.socket(socket.AF_INET if address.version == 4 else socket.AF_INET6) as end:
        _use_reno(end)
        end.settimeout(timeout_s)
        end.connect((host, port))
        return end.dup()


def _use_reno(end: socket.socket) -> None:
    """BBR sets a timer for each packet, which is a third of what a sender costs. A socket that has
    connected with it keeps those timers.
    """
    with contextlib.suppress(OSError):
        end.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")


def keep_in_cache(connection: socket.socket) -> None:
    """Left alone, the buffers grow to megabytes, and each byte goes out to memory and back."""
    if _is_local(connection):
        for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):
            connection.setsockopt(socket.SOL_SOCKET, option, BUFFER_BYTES)
