"""What /proc says about a process. Most calls raise OSError once that has been reaped.

A process is *closed* if its user may not read its program, or if it has asked not to be dumped.
Only root can then see its memory, descriptors and system call. Others get PermissionError.

This file imports only the standard library, as the supervisor does.
"""

import contextlib
import ctypes
import mmap
import os
import re
import stat
import struct
import time

from carousel.worker.seccomp import CALLS

AT_FDCWD, AT_STATX_DONT_SYNC, STATX_TYPE = -100, 0x4000, 1
CPUCLOCK_SCHED = 2
STATX_BYTES, PATH_BYTES = 256, 4_096
SHELL = re.compile(r"(?:[bd]?a|z|mk)?sh(?:-[\w.]+)?")

_libc = ctypes.CDLL(None)


class Status:
    """The fields of a process or thread, as they were at one moment."""

    def __init__(self, pid: int, file: str = "status") -> None:
        self._text = b"\n" + read(pid, file)

    def _field(self, key: bytes) -> bytes:
        if (at := self._text.find(b"\n%s:\t" % key)) < 0:
            return b""
        return self._text[at + len(key) + 3 : self._text.find(b"\n", at + 1)]

    def ids(self, key: bytes) -> list[int]:
        """Give one id for each PID namespace, from ours inwards. Some kernels show none."""
        return [int(word) for word in self._field(key).split()]

    def has(self, key: bytes, signal: int) -> bool:
        return bool(self.signals(key) >> (signal - 1) & 1)

    def signals(self, key: bytes) -> int:
        return int(self._field(key) or b"0", 16)

    @property
    def name(self) -> str:
        return self._field(b"Name").decode(errors="ignore") or "?"

    @property
    def process(self) -> int:
        return int(self._field(b"Tgid"))

    @property
    def parent(self) -> int:
        return int(self._field(b"PPid"))


def read(pid: int, file: str) -> bytes:
    descriptor = os.open(f"/proc/{pid}/{file}", os.O_RDONLY)
    try:
        return os.read(descriptor, 1 << 16)
    finally:
        os.close(descriptor)


def cpu_s(pid: int) -> float:
    """Give the CPU time of all of a process's own threads, even once they have ended."""
    return time.clock_gettime(~pid << 3 | CPUCLOCK_SCHED)


def name_of(pid: int) -> str:
    with contextlib.suppress(OSError):
        return Status(pid).name
    return "?"


def program_of(pid: int) -> str:
    """Give the name of its executable file, which for a script is the interpreter's."""
    with contextlib.suppress(PermissionError):
        name = os.path.basename(os.readlink(f"/proc/{pid}/exe")).removesuffix(" (deleted)")
        if name != "busybox":
            return name
    words = map(os.path.basename, os.fsdecode(read(pid, "cmdline")).split("\0"))
    return next((word for word in words if word != "busybox"), "busybox")


def is_closed(thread: int) -> bool:
    try:
        return not os.readlink(f"/proc/{thread}/exe")
    except PermissionError:
        return True


def memory(thread: int, address: int, size_bytes: int) -> bytes:
    with open(f"/proc/{thread}/mem", "rb", buffering=0) as file:
        return os.pread(file.fileno(), size_bytes, address)


def link(pid: int, descriptor: int | str) -> str:
    """Give what a descriptor is open on, such as `pipe:[7]`. It is empty for a closed one."""
    try:
        return os.readlink(f"/proc/{pid}/fd/{descriptor}")
    except FileNotFoundError:
        return ""


def path_named(thread: int, start: int, address: int) -> str:
    """Give the path that a call is passed, without asking any file system.

    Raises BlockingIOError if its page is yet to be read, perhaps from a FUSE server that is traced.
    """
    text = b""
    while b"\0" not in text and len(text) < PATH_BYTES:
        page, offset = divmod(at := address + len(text), mmap.PAGESIZE)
        if not 0 <= at < 2**62 or not _is_in_memory(thread, page):
            raise BlockingIOError
        text += memory(thread, at, mmap.PAGESIZE - offset) or b"\0"
    path = os.fsdecode(text.partition(b"\0")[0])
    base = os.readlink(f"/proc/{thread}/cwd") if start == AT_FDCWD else link(thread, start)
    return os.path.join(base, path)


def _is_in_memory(thread: int, page: int) -> bool:
    with contextlib.suppress(FileNotFoundError), open(f"/proc/{thread}/pagemap", "rb", 0) as file:
        return bool(int.from_bytes(os.pread(file.fileno(), 8, 8 * page), "little") >> 63)
    return True  # some kernels do not tell


def links(pid: int) -> dict[int, str]:
    """Give what each of its descriptors is open on."""
    return {int(number): link(pid, number) for number in os.listdir(f"/proc/{pid}/fd")}


def _access(pid: int, descriptor: int) -> int:
    return os.lstat(f"/proc/{pid}/fd/{descriptor}").st_mode & (stat.S_IRUSR | stat.S_IWUSR)


def pipe_ends(pid: int, opened: dict[int, str]) -> tuple[dict[str, int], dict[str, int]]:
    """Give the descriptors for reading and those for writing among its `links`, by pipe."""
    reads: dict[str, int] = {}
    writes: dict[str, int] = {}
    for number, pipe in opened.items():
        if pipe.startswith("pipe:"):
            (writes if _access(pid, number) & stat.S_IWUSR else reads)[pipe] = number
    return reads, writes


def may_write(pid: int, descriptor: int) -> bool:
    return bool(_access(pid, descriptor) & stat.S_IWUSR)


def mode_of(path: str) -> int:
    """Give 0 for an absent file. `stat` may ask a FUSE server that waits for this tracer."""
    found = ctypes.create_string_buffer(STATX_BYTES)
    _libc.syscall(CALLS.statx, AT_FDCWD, os.fsencode(path), AT_STATX_DONT_SYNC, STATX_TYPE, found)
    return int(struct.unpack_from("28xH", found)[0])


def page_faults(pid: int) -> tuple[int, int]:
    """Give its own, and those of the children that it has waited for."""
    own, awaited = read(pid, "stat").rpartition(b")")[2].split()[7:9]
    return int(own), int(awaited)


def children_of(parent: int) -> list[int]:
    found = []
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, IndexError):
            if int(read(int(pid), "stat").rpartition(b")")[2].split()[1]) == parent:
                found.append(int(pid))
    return found


def family_of(pid: int) -> list[int]:
    """Give a process and then its descendants. One that is just changing parents may be missed."""
    found = [pid]
    for member in found:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{member}/task"):
                found += map(int, read(member, f"task/{thread}/children").split())
    return found
