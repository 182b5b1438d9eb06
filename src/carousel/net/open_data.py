"""The open data channel: a large file's bytes go in the clear, but cannot be changed or replayed.

The server draws a key for one transfer, and sends it inside TLS. The bytes then follow on the same
socket, outside TLS, in frames. After each frame comes its GMAC, whose nonce is the frame's number.
A receiver checks a frame before it passes on any of its bytes. See journal/open-data-channel.md.
"""

import ipaddress
import itertools
import secrets
import socket
from collections.abc import Sequence

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from carousel.net.steps import Broken

KEY_BYTES, NONCE_BYTES, TAG_BYTES = 16, 12, 16
FRAME_BYTES = 512 << 10  # but for the last of a file
LEAST_BYTES = 1 << 20  # a smaller transfer costs less inside TLS, whose loops are native
KEY_HEADER = "Carousel-Open-Data-Key"  # in the simulated library's answers


class Tags:
    """The tags of one transfer's frames, in order. One end makes them, and the other checks."""

    def __init__(self, key: bytes) -> None:
        self._gcm = AESGCM(key)
        self._nonces = (number.to_bytes(NONCE_BYTES) for number in itertools.count())

    def make(self, frame: memoryview) -> bytes:
        return self._gcm.encrypt(next(self._nonces), b"", frame)

    def check(self, frame: memoryview, tag: memoryview) -> None:
        try:
            self._gcm.decrypt(next(self._nonces), tag, frame)
        except InvalidTag:
            raise Broken("bytes were changed on the open data channel") from None


class TrustedNetworks:
    """The networks in which a server may send and take bytes in the clear."""

    def __init__(self, networks: Sequence[str] | None) -> None:
        self._networks = list(map(ipaddress.ip_network, networks or ()))

    def key_for(self, connection: socket.socket, size_bytes: int) -> bytes:
        """Return a new key for a transfer, or none if the transfer is to stay inside TLS."""
        if not self._networks or size_bytes < LEAST_BYTES:
            return b""
        try:
            peer = ipaddress.ip_address(connection.getpeername()[0])
        except OSError:  # the client has gone, as the transfer will show
            return b""
        peer = getattr(peer, "ipv4_mapped", None) or peer
        is_trusted = any(peer in network for network in self._networks)
        return secrets.token_bytes(KEY_BYTES) if is_trusted else b""
