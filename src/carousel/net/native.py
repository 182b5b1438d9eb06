"""Loads the native module, and lends it the functions for TLS and for checksums."""

import ctypes
import os
import struct
from typing import Any

from cryptography.hazmat.bindings._rust import _openssl
from zlib_ng import zlib_ng

from carousel.common import streams

VERSION = 10  # of _transfer_pool.c. A build of another, left in a checkout, is not used
SUMMED_BYTES = 256 << 20  # in one call
_TLS_FUNCTIONS = (
    *("SSL_read", "SSL_write", "SSL_get_error", "ERR_clear_error", "SSL_set_fd", "SSL_set_bio"),
    *("BIO_new_mem_buf", "BIO_set_mem_eof_return"),
)

ffi: Any = _openssl.ffi
lib: Any = _openssl.lib


def address(pointer: Any) -> int:
    return int(ffi.cast("uintptr_t", pointer))


def _exported(module: object, name: str) -> int:
    """Return the address of a function of a module's library, or 0 if it is hidden."""
    function = getattr(ctypes.CDLL(getattr(module, "__file__", None)), name, None)
    return (function and ctypes.cast(function, ctypes.c_void_p).value) or 0


try:
    from carousel.net._transfer_pool import lend, sum_file

    _tls = [address(ffi.addressof(lib, name)) for name in _TLS_FUNCTIONS]
    _functions = [*_tls, _exported(zlib_ng, "zng_adler32")]
    lend(VERSION, struct.pack(f"{len(_functions)}P", *_functions))
    IS_LOADED = all(_functions)
except (ImportError, TypeError):
    IS_LOADED = False


def sum_more(descriptor: int, checksum: streams.Adler32) -> bool:
    """Add a file's next bytes to the checksum, and return False at the file's end.

    In Python, threads that do this at once spend their time on handing over the interpreter's lock.
    """
    if not IS_LOADED:
        checksum.update(piece := os.read(descriptor, streams.CHUNK_BYTES))
        return bool(piece)
    has_more, checksum.value = sum_file(descriptor, SUMMED_BYTES, checksum.value)
    return has_more
