"""The open data channel: a large file's bytes go in the clear, but cannot be changed or replayed.

The server draws a key for one transfer, and sends it inside TLS. The bytes then follow on the same
socket, outside TLS, in frames. After each frame comes its AEGIS-128X2 tag, whose nonce is the
frame's number. A receiver checks a frame before it passes on any of its bytes. _transfer_pool.c
moves the frames, and journal/open-data-channel.md has the choices.
"""

import ctypes
import functools
import importlib.util
import ipaddress
import secrets
import socket
from collections.abc import Sequence

from carousel.errors import BadInput
from carousel.net import native

KEY_BYTES = 16
LEAST_BYTES = 1 << 20  # a smaller transfer gains too little
KEY_HEADER = "Carousel-Open-Data-Key"  # in the simulated library's answers
IS_INSTALLED = native.IS_LOADED and importlib.util.find_spec("pyaegis") is not None


class Tagging(ctypes.Structure):
    """One transfer's state, as the native module reads and advances it."""

    _fields_ = (
        ("encrypt", ctypes.c_void_p),
        ("key", ctypes.c_uint8 * KEY_BYTES),
        ("frames", ctypes.c_uint64),
    )


def tagging(key: bytes) -> Tagging:
    return Tagging(_encrypt_function(), (ctypes.c_uint8 * KEY_BYTES).from_buffer_copy(key), 0)


@functools.cache
def _encrypt_function() -> int:
    from pyaegis import aegis

    ffi, lib = vars(aegis)["ffi"], vars(aegis)["lib"]
    return int(ffi.cast("uintptr_t", ffi.addressof(lib, "aegis128x2_encrypt_detached")))


class TrustedNetworks:
    """The networks in which a server may send and take bytes in the clear."""

    def __init__(self, networks: Sequence[str] | None) -> None:
        if networks and not IS_INSTALLED:
            raise BadInput(
                "`open_data_networks` needs a package that this machine lacks: with a C compiler "
                "at hand, run `pip install 'tape-carousel[open-data]'`"
            )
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
