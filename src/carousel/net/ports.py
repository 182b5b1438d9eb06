"""Finding ports that nothing else uses."""

import random
import socket
from collections.abc import Iterator

from carousel.errors import Unavailable

# Below the range that the kernel gives to outgoing connections, one of which could otherwise
# take the port of a node while it restarts.
FIRST_PORT, END_PORT = 10_000, 32_000
BLOCK = 50

_claims: list[socket.socket] = []


def bind(host: str, port: int) -> socket.socket:
    """Raises OSError just as a server's own attempt would."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family)


def _unused() -> Iterator[int]:
    """A process claims a block by holding its first port, so that two never draw the same one."""
    blocks = range(FIRST_PORT, END_PORT, BLOCK)
    for first in random.SystemRandom().sample(blocks, len(blocks)):
        try:
            _claims.append(bind("127.0.0.1", first))
        except OSError:
            continue
        for port in range(first + 1, first + BLOCK):
            try:
                bind("127.0.0.1", port).close()
            except OSError:
                continue
            yield port


_ports = _unused()


def free_port() -> int:
    port = next(_ports, None)
    if port is None:
        raise Unavailable(f"no port from {FIRST_PORT} to {END_PORT} is free")
    return port
