"""Large pages for large files on a file system in memory, such as a worker's scratch in /dev/shm.

With pages of 4 KB, getting, finding and freeing them costs three times what the bytes do, much of
it under a lock that all cores share. Disk file systems choose large pages by themselves, and tmpfs
does so only when asked. Such pages are also cheap to map, so a receiver can fill them without the
kernel's copy. journal/real-bytes.md and journal/memory-passes.md have the figures.
"""

import contextlib
import ctypes
import mmap
import os
import weakref

PAGE_BYTES = 2 << 20
WINDOW_BYTES = 16 * PAGE_BYTES  # are made at a time, since each call waits for every core
TMPFS_MAGIC = 0x0102_1994
PROT_NONE, MAP_FIXED, MADV_POPULATE_WRITE, MADV_COLLAPSE = 0, 0x10, 23, 25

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
        self._start = self._laid = self._end = self._left = 0
        self._origin = 0  # the address at which the file's first byte would be mapped
        if size_bytes >= PAGE_BYTES and _in_memory(descriptor):
            self._start = start = os.lseek(descriptor, 0, os.SEEK_CUR)
            self._laid = start + -start % PAGE_BYTES
            self._map(start - start % PAGE_BYTES, (start + size_bytes) // PAGE_BYTES * PAGE_BYTES)
            with contextlib.suppress(OSError):  # a file that is written over has pages already
                hole = os.lseek(descriptor, start, os.SEEK_HOLE)
                self._laid = max(self._laid, hole - hole % PAGE_BYTES)
            os.lseek(descriptor, start, os.SEEK_SET)

    def reach(self, count: int) -> None:
        """Call before the first so many bytes have been written."""
        if self._left + 2 * WINDOW_BYTES <= min(self._start + count, self._end):
            # Or else the whole file would count as this process's memory. The file keeps the pages.
            self._advise(self._left, self._left + WINDOW_BYTES, mmap.MADV_DONTNEED)
            self._left += WINDOW_BYTES
        while self._laid < min(self._start + count, self._end):
            start, self._laid = self._laid, min(self._laid + WINDOW_BYTES, self._end)
            if not self._enlarge(start, self._laid):
                self._end = start

    def address(self, written_bytes: int, size_bytes: int) -> int:
        """Return the address of the next so many bytes, or 0 if they have to be written by a call.

        The address holds while this object lives. The pages are there, so a full file system raises
        no signal. Cutting the file short meanwhile would raise SIGBUS.
        """
        first = self._start + written_bytes
        if first + size_bytes > min(self._laid, self._end):
            return 0
        page = first - first % mmap.PAGESIZE
        if self._advise(page, first + size_bytes, MADV_POPULATE_WRITE):
            return self._origin + first
        return 0

    def _advise(self, start: int, end: int, advice: int) -> bool:
        return not _libc.madvise(self._origin + start, end - start, advice)

    def _map(self, start: int, end: int) -> None:
        """Map this range at an address that is aligned like its pages, and make it the runway."""
        room_bytes = end - start + PAGE_BYTES
        room = _libc.mmap(0, room_bytes, PROT_NONE, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
        if room == -1:
            return
        weakref.finalize(self, _libc.munmap, room, room_bytes).atexit = False
        at, rights = room + -room % PAGE_BYTES, mmap.PROT_READ | mmap.PROT_WRITE
        flags = mmap.MAP_SHARED | MAP_FIXED
        if _libc.mmap(at, end - start, rights, flags, self._descriptor, start) == at:
            self._origin, self._left, self._end = at - start, start, end

    def _enlarge(self, start: int, end: int) -> bool:
        """False if the kernel is too old, forbids it or has no such pages. The file is as good."""
        with contextlib.suppress(OSError):
            # The kernel makes a large page only in place of at least one small one.
            for page_end in range(start + PAGE_BYTES, end + 1, PAGE_BYTES):
                os.pwrite(self._descriptor, b"\0", page_end - 1)
            return self._advise(start, end, MADV_COLLAPSE)
        return False


def _in_memory(descriptor: int) -> bool:
    facts = (ctypes.c_long * 32)()  # a `struct statfs`, which begins with the type
    return not _libc.fstatfs(descriptor, facts) and facts[0] == TMPFS_MAGIC
