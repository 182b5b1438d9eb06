"""Large pages for large files on a file system in memory, such as a worker's scratch in /dev/shm.

With pages of 4 KB, getting, finding and freeing them costs three times what the bytes do, much of
it under a lock that all cores share. Disk file systems choose large pages by themselves, and tmpfs
does so only when asked. journal/real-bytes.md has the figures.
"""

import contextlib
import ctypes
import mmap
import os

PAGE_BYTES = 2 << 20
WINDOW_BYTES = 16 * PAGE_BYTES  # are made at a time, since each call waits for every core
TMPFS_MAGIC = 0x0102_1994
PROT_NONE, MAP_FIXED, MADV_COLLAPSE = 0, 0x10, 25

_libc = ctypes.CDLL(None)
_libc.mmap.restype = ctypes.c_ssize_t
_libc.mmap.argtypes = [ctypes.c_ssize_t] * 6
_libc.madvise.argtypes = [ctypes.c_ssize_t] * 3
_libc.munmap.argtypes = [ctypes.c_ssize_t] * 2


class Runway:
    """Lays large pages ahead of whoever writes `size_bytes` from where a file stands now.

    The file must be open for reading too. Nothing outside that range is touched.
    """

    def __init__(self, descriptor: int, size_bytes: int) -> None:
        self._descriptor = descriptor
        self._start = self._laid = self._end = 0
        if size_bytes >= PAGE_BYTES and _in_memory(descriptor):
            self._start = start = os.lseek(descriptor, 0, os.SEEK_CUR)
            self._end = (start + size_bytes) // PAGE_BYTES * PAGE_BYTES
            self._laid = start + -start % PAGE_BYTES
            with contextlib.suppress(OSError):  # a file that is written over has pages already
                hole = os.lseek(descriptor, start, os.SEEK_HOLE)
                self._laid = max(self._laid, hole - hole % PAGE_BYTES)
            os.lseek(descriptor, start, os.SEEK_SET)

    def reach(self, count: int) -> None:
        """Call before the first so many bytes have been written."""
        while self._laid < min(self._start + count, self._end):
            start, self._laid = self._laid, min(self._laid + WINDOW_BYTES, self._end)
            if not _enlarge(self._descriptor, start, self._laid):
                self._laid = self._end


def _in_memory(descriptor: int) -> bool:
    facts = (ctypes.c_long * 32)()  # a `struct statfs`, which begins with the type
    return not _libc.fstatfs(descriptor, facts) and facts[0] == TMPFS_MAGIC


def _enlarge(descriptor: int, start: int, end: int) -> bool:
    """False if the kernel is too old, forbids it or has no such pages. The file is as good."""
    with contextlib.suppress(OSError):
        # The kernel makes a large page only in place of at least one small one.
        for page_end in range(start + PAGE_BYTES, end + 1, PAGE_BYTES):
            os.pwrite(descriptor, b"\0", page_end - 1)
        return _collapse(descriptor, start, end - start)
    return False


def _collapse(descriptor: int, offset: int, size_bytes: int) -> bool:
    """The call takes a mapping, whose address must be aligned like the pages."""
    room_bytes = size_bytes + PAGE_BYTES
    room = _libc.mmap(0, room_bytes, PROT_NONE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    if room == -1:
        return False
    try:
        at, flags = room + -room % PAGE_BYTES, mmap.MAP_SHARED | MAP_FIXED
        mapped = _libc.mmap(at, size_bytes, mmap.PROT_READ, flags, descriptor, offset) == at
        return mapped and not _libc.madvise(at, size_bytes, MADV_COLLAPSE)
    finally:
        _libc.munmap(room, room_bytes)
