"""Measures the memory of processes. Files' pages are left out, since the kernel can drop those."""

import contextlib
import os
from collections.abc import Iterable
from typing import NamedTuple

from carousel.common import pages
from carousel.worker import proc

FORKED_WITHOUT_EXEC = 0x40  # among a process's flags


class Weight(NamedTuple):
    """One process's memory in bytes."""

    resident: int
    own: int
    sure: int  # of its own, what no other process's weight holds too


def resident_bytes(pid: int) -> int:
    """Count a process's pages, with all those that it shares."""
    return _sum_of(proc.read(pid, "status"), b"RssAnon:", b"RssShmem:")


def sizes(pids: Iterable[int]) -> dict[int, int]:
    """Give the `resident_bytes` of each that still exists."""
    found = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            found[pid] = resident_bytes(pid)
    return found


def own_bytes(pid: int) -> int:
    """Count them with its part of those that it shares. For that the kernel goes through all."""
    if _may_be_vforked(pid):
        return 0
    found = 0  # a process with privileges does not tell, nor does Linux before 5.3
    with contextlib.suppress(PermissionError):
        found = _sum_of(proc.read(pid, "smaps_rollup"), b"Pss_Anon:", b"Pss_Shmem:")
    return found or resident_bytes(pid)


def weigh(pids: Iterable[int]) -> dict[int, Weight]:
    """Measure running processes closely, as is needed before any is killed for its memory.

    They are read in turn, so pages that one maps or lets go meanwhile could count twice. Those are
    not `sure`.
    """
    mapped, read, weights = {}, {}, {}
    for pid in pids:
        with contextlib.suppress(OSError):
            mapped[pid] = _shmem_bytes(pid)
    for pid, before in mapped.items():
        with contextlib.suppress(OSError, IndexError):
            if own := own_bytes(pid):
                read[pid] = own, resident_bytes(pid), max(_shmem_bytes(pid) - before, 0)
    for pid, after in sizes(read).items():
        own, resident, gained = read[pid]
        sure = min(own - gained - max(resident - after, 0), after)
        weights[pid] = Weight(resident, own, max(sure, 0))
    return weights


def raised_peak(peak_bytes: int, pids: list[int]) -> int:
    """Return the peak, or what these processes now hold together if that is more."""
    with contextlib.suppress(OSError, IndexError):
        if len(pids) > 1 and sum(map(resident_bytes, pids)) > peak_bytes:
            return max(sum(map(own_bytes, pids)), peak_bytes)
    return peak_bytes


def _shmem_bytes(pid: int) -> int:
    return _sum_of(proc.read(pid, "status"), b"RssShmem:")


def _may_be_vforked(pid: int) -> bool:
    """Until its exec such a child shows all its parent's pages as its own, and the parent waits."""

    def stat(pid: int, file: str) -> list[bytes]:
        return proc.read(pid, file).rpartition(b")")[2].split()

    if not int((own := stat(pid, "stat"))[6]) & FORKED_WITHOUT_EXEC:
        return False
    threads = os.listdir(f"/proc/{(parent := int(own[1]))}/task")
    return any(stat(parent, f"task/{thread}/stat")[0] != b"S" for thread in threads) and (
        abs(resident_bytes(pid) - resident_bytes(parent)) <= resident_bytes(pid) // 100
    )


def _sum_of(text: bytes, *keys: bytes) -> int:
    """Add up these lines of a file in /proc, which are in KiB."""
    return sum(int(text.partition(key)[2].partition(b"kB")[0] or 0) for key in keys) << 10


def forget_own_peak(written_bytes: int) -> None:
    """Call this after writing an input. A large file's pages may have been mapped for that, and the
    kernel starts each command's peak at the peak of the process that has started the command.
    """
    if written_bytes >= pages.PAGE_BYTES:
        with contextlib.suppress(OSError), open("/proc/self/clear_refs", "wb", 0) as file:
            file.write(b"5")
