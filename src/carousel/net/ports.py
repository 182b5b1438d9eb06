"""Finding ports that nothing else uses."""

import random
import socket
from pathlib import Path

from carousel.errors import Unavailable

FIRST_PORT, END_PORT = 10_000, 32_000
BLOCK = 50
# The kernel gives these to outgoing connections, one of which could take a node's port before it
# listens. So they are drawn last.
OUTGOING = Path("/proc/sys/net/ipv4/ip_local_port_range")

_claims: list[socket.socket] = []
_spare: list[int] = []


def bind(host: str, port: int) -> socket.socket:
    """Raises OSError just as a server's own attempt would."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family)


def claim_block() -> range:
    """Ports that no other caller draws while this process lives: it holds the one before."""
    blocks = list(range(FIRST_PORT, END_PORT, BLOCK))
    random.SystemRandom().shuffle(blocks)
    low, high = map(int, OUTGOING.read_text().split())
    for first in sorted(blocks, key=lambda first: low - BLOCK < first <= high):
        block = range(first + 1, first + BLOCK)
        try:
            for port in block:
                bind("127.0.0.1", port).close()
            _claims.append(bind("127.0.0.1", first))
        except OSError:
            continue
        return block
    raise Unavailable(f"no {BLOCK} ports in a row from {FIRST_PORT} to {END_PORT} are free")


def free_port() -> int:
    if not _spare:
        _spare.extend(reversed(claim_block()))
    return _spare.pop()
