"""Finding ports that nothing else uses."""

import random
import socket

from carousel.errors import Unavailable

# Below the range that the kernel gives to outgoing connections, one of which could otherwise
# take the port of a node while it restarts.
FIRST_PORT, END_PORT = 10_000, 32_000
BLOCK = 50

_claims: list[socket.socket] = []
_spare: list[int] = []


def bind(host: str, port: int) -> socket.socket:
    """Raises OSError just as a server's own attempt would."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family)


def claim_block() -> range:
    """Ports that no other caller draws while this process lives: it holds the one before."""
    blocks = range(FIRST_PORT, END_PORT, BLOCK)
    for first in random.SystemRandom().sample(blocks, len(blocks)):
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
