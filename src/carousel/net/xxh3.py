"""XXH3-128 with a state that Python and the native module can both add to.

The classes of `xxhash` hide their state, so this module calls that package's C functions.
"""

import ctypes
import struct
from ctypes import c_size_t, c_uint64, c_void_p

from xxhash import _xxhash  # type: ignore[attr-defined]

from carousel.net.native import address, ffi

STATE_BYTES, ALIGNMENT = 1024, 64  # the library's state has 576 bytes


class _Hash(ctypes.Structure):
    _fields_ = (("low", c_uint64), ("high", c_uint64))


_library = ctypes.CDLL(_xxhash.__file__)
_reset, _digest = _library.XXH3_128bits_reset, _library.XXH3_128bits_digest
_update = _library.XXH3_128bits_update
_reset.argtypes = _digest.argtypes = [c_void_p]
_update.argtypes, _digest.restype = [c_void_p, c_void_p, c_size_t], _Hash


class Xxh3:
    """A hash with the `update` and `digest` of hashlib's objects. It is new, or shares `state`."""

    def __init__(self, state: bytes | memoryview | None = None) -> None:
        if state is None:
            space = memoryview(bytearray(STATE_BYTES + ALIGNMENT))
            _reset(_address(state := space[-_address(space) % ALIGNMENT :]))
        self.state, self._address = state, _address(state)

    def update(self, data: bytes | memoryview, /) -> None:
        _update(self._address, _address(data), len(data))

    def digest(self) -> bytes:
        found = _digest(self._address)
        return struct.pack(">QQ", found.high, found.low)


def _address(data: bytes | memoryview) -> int:
    return address(ffi.from_buffer(data))
