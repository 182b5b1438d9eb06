"""Stops the greediest task before the whole worker is killed for its memory.

A batch system knows only the pilot, and kills all of it. Nothing would then tell which task was at
fault. So the worker looks first, and the more often the less memory is left.
"""

import asyncio
import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from carousel.units import size
from carousel.worker import machine, proc
from carousel.worker.job import Job, NoResult

FULL_FRACTION = 0.95  # of the limit
FASTEST_BYTES_PER_S = 4e9  # at which commands are taken to fill memory
LOOKS_AHEAD = 2  # a growth is expected to go on for so many times as long as it was seen
LEAST_GAP_S, MOST_GAP_S = 0.01, 2.0
REST_FACTOR = 20  # between two looks, times the CPU that the last one took


class Use(NamedTuple):
    """Bytes of memory that the kernel cannot drop. Files' pages are not among them."""

    total: int
    by_root: dict[int, int]  # by the process under which an attempt's command runs


async def guard(
    limit_bytes: int, jobs: Callable[[], Iterable[Job]], stop: Callable[[Job, NoResult], None]
) -> None:
    """Watch the running `jobs` until cancelled."""
    full_bytes, before_bytes = FULL_FRACTION * limit_bytes, limit_bytes
    group = machine.limited_group(limit_bytes)
    while True:
        began_s = time.thread_time()
        used_bytes = machine.group_bytes(group) if group else _family_bytes()
        growth_bytes = LOOKS_AHEAD * max(used_bytes - before_bytes, 0)
        before_bytes, rest_s = used_bytes, REST_FACTOR * (time.thread_time() - began_s)
        if used_bytes + growth_bytes > full_bytes:
            running, began_s = {job.root: job for job in jobs() if job.root}, time.monotonic()
            use = await asyncio.to_thread(_measure, running, group)
            used_bytes, rest_s = use.total, rest_s + time.monotonic() - began_s
            growth_bytes = min(growth_bytes, limit_bytes // 4)
            if found := greediest(running, use, limit_bytes, growth_bytes):
                stop(*found)
        gap_s = (full_bytes - used_bytes) / FASTEST_BYTES_PER_S
        await asyncio.sleep(min(max(gap_s, rest_s, LEAST_GAP_S), MOST_GAP_S))


def greediest(
    running: dict[int, Job], use: Use, limit_bytes: int, growth_bytes: int
) -> tuple[Job, NoResult] | None:
    """Choose the job that is furthest over its `memory`, if stopping such jobs would help.

    Those that declare none have equal parts of what the others and the worker itself leave.
    """
    full_bytes = FULL_FRACTION * limit_bytes
    declared = {root: job.payload.resources.memory_bytes for root, job in running.items()}
    left_bytes = full_bytes - (use.total - sum(use.by_root.values())) - sum(declared.values())
    part_bytes = max(left_bytes, 0) / max(list(declared.values()).count(0), 1)
    over = {root: max(use.by_root[root] - (declared[root] or part_bytes), 0) for root in running}
    if use.total + growth_bytes <= full_bytes:
        return None
    if round(sum(over.values())) < max(int(abs(use.total - full_bytes)), 1):
        return None  # the excess is too small to be the trouble
    job = running[root := max(over, key=over.__getitem__)]
    used_bytes, name = use.by_root[root], job.payload.name
    if not declared[root] and used_bytes <= full_bytes / len(running) and any(declared.values()):
        return job, NoResult("returned", "crowded out of the worker's memory")
    wish = f"has a `memory` of {size(declared[root])}" if declared[root] else "declares no `memory`"
    advice = (
        f"The worker stopped this task as its {size(limit_bytes)} of memory were about to run out."
        f" The task used {size(used_bytes)}, and {wish}. To give it more:\n"
        f"  carousel amend {name} --memory SIZE --memory-growth 2"
    )
    return job, NoResult("failed", "out of memory", advice, exceeded="memory")


def _family_bytes() -> int:
    """Give a quick bound on what the worker and its family use. Shared pages count for each."""
    total_bytes = 0
    for pid in proc.family_of(os.getpid()):
        with contextlib.suppress(OSError):
            total_bytes += _sum_of(proc.read(pid, "status"), b"RssAnon:", b"RssShmem:")
    return total_bytes


def _measure(roots: Collection[int], group: Path | None) -> Use:
    """Count each shared page once. That is slow, since the kernel goes through all pages."""
    sizes = defaultdict[int, int](int)
    for pid in proc.family_of(os.getpid()):
        with contextlib.suppress(OSError):
            # A process with privileges shows only the first, and so does Linux before 5.3.
            sizes[pid] = _sum_of(proc.read(pid, "status"), b"RssAnon:", b"RssShmem:")
            pages = proc.read(pid, "smaps_rollup")
            sizes[pid] = _sum_of(pages, b"Pss_Anon:", b"Pss_Shmem:") or sizes[pid]
    by_root = {root: sum(sizes[pid] for pid in proc.family_of(root)[1:]) for root in roots}
    return Use(machine.group_bytes(group) if group else sum(sizes.values()), by_root)


def _sum_of(text: bytes, *keys: bytes) -> int:
    """Add up these lines of a file in /proc, which are in KiB."""
    return sum(int(text.partition(key)[2].partition(b"kB")[0] or 0) for key in keys) << 10
