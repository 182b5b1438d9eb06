"""Stops the greediest task before the whole worker is killed for its memory.

A batch system knows only the pilot, and kills all of it. Nothing would then tell which task was at
fault. So the worker looks first, and the more often the less memory is left.
"""

import asyncio
import contextlib
import os
import signal
import time
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from carousel.units import size
from carousel.worker import footprint, machine, proc
from carousel.worker.job import Job, NoResult

FULL_FRACTION = 0.95  # of the limit
TELLING_FRACTION = 0.01  # of the limit: once memory is full, such an excess is enough
FASTEST_BYTES_PER_S = 1e10  # at which commands are taken to fill memory
LOOKS_AHEAD = 2  # a growth is expected to go on for so many times as long as it was seen
REACTION_S = 0.2  # and at least for the time that a close look and a wait for a core can take
LEAST_GAP_S, MOST_GAP_S = 0.01, 2.0
REST_FACTOR = 20  # between two looks, times the CPU that the last one took


class Use(NamedTuple):
    """Bytes of memory that the kernel cannot drop. Files' pages are not among them."""

    total: int
    by_root: dict[int, int]  # by the process under which an attempt's command runs


async def guard(
    limit_bytes: int,
    jobs: Callable[[], Iterable[Job]],
    stop: Callable[[Job, NoResult], None],
    shed: Callable[[], bool],
) -> None:
    """Watch the running `jobs` until cancelled. Before any is stopped, `shed` may free memory."""
    full_bytes, before_bytes = FULL_FRACTION * limit_bytes, limit_bytes
    gauge, before_at = Gauge(machine.limited_group(limit_bytes)), time.monotonic()
    while True:
        began_s = time.thread_time()
        used_bytes = gauge.look()
        ahead = max(LOOKS_AHEAD, REACTION_S / max(time.monotonic() - before_at, LEAST_GAP_S))
        growth_bytes = min(int(ahead * max(used_bytes - before_bytes, 0)), limit_bytes // 4)
        rest_s = REST_FACTOR * (time.thread_time() - began_s)
        if used_bytes + growth_bytes > full_bytes:
            running = {job.root: job for job in jobs() if job.root}
            used_bytes = (use := await gauge.look_closely(running)).total
            found = greediest(running, use, limit_bytes, growth_bytes)
            if (found or used_bytes > full_bytes) and not shed() and found and found[0].root:
                _kill_at_once(found[0])
                stop(*found)
        left_bytes, before_bytes, before_at = full_bytes - used_bytes, used_bytes, time.monotonic()
        if growth_bytes > abs(left_bytes) / REST_FACTOR:
            rest_s = 0
        gap_s = max(left_bytes / FASTEST_BYTES_PER_S, rest_s, LEAST_GAP_S)
        await asyncio.sleep(min(gap_s, MOST_GAP_S))


def _kill_at_once(job: Job) -> None:
    """Its shepherd would do it too, but on a busy machine that may come too late."""
    for pid in proc.family_of(job.root)[1:] if job.root else ():
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)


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
    past_bytes = min(use.total - full_bytes, TELLING_FRACTION * limit_bytes)
    if round(sum(over.values())) < max(int(abs(past_bytes)), 1):
        return None  # the excess is too small to be the trouble
    job = running[root := max(over, key=over.__getitem__)]
    used_bytes, name = use.by_root[root], job.payload.name
    if not declared[root] and used_bytes <= full_bytes / len(running) and any(declared.values()):
        return job, NoResult("returned", "crowded out of the worker's memory")
    if job.shepherd and job.shepherd.resident_bytes and not job.attempt.number:
        return job, NoResult("returned", "out of memory, in a process that had run other tasks")
    wish = f"has a `memory` of {size(declared[root])}" if declared[root] else "declares no `memory`"
    advice = (
        f"The worker stopped this task as its {size(limit_bytes)} of memory were about to run out."
        f" The task used {size(used_bytes)}, and {wish}. To give it more:\n"
        f"  carousel amend {name} --memory SIZE --memory-growth 2"
    )
    return job, NoResult("failed", "out of memory", advice, exceeded="memory")


class Gauge:
    """Measures the worker's cgroup, or else the worker and its descendants."""

    def __init__(self, group: Path | None) -> None:
        self._group = group
        self._sizes: dict[int, int] = {}  # by process. A shared page counts for each that has it
        self._shared: dict[int, int] = {}  # by process: how much of that was others' part
        self._shared_until = 0.0

    def look(self) -> int:
        """Give the total quickly. It is too high after a fork."""
        if self._group:
            return machine.group_bytes(self._group)
        self._read_sizes()
        if time.monotonic() > self._shared_until:
            self._shared = {}
        return self._total(self._sizes)

    async def look_closely(self, roots: Collection[int]) -> Use:
        """Count each shared page once. For that the kernel goes through all pages."""
        if self._group:
            self._read_sizes()
        if self._sizes.keys() != self._shared.keys() or time.monotonic() > self._shared_until:
            began = time.monotonic()
            await asyncio.to_thread(self._read_shares)
            self._shared_until = began + max(REST_FACTOR * (time.monotonic() - began), MOST_GAP_S)
        by_root = {root: self._total(proc.family_of(root)[1:]) for root in roots}
        total_bytes = machine.group_bytes(self._group) if self._group else self._total(self._sizes)
        return Use(total_bytes, by_root)

    def _total(self, pids: Iterable[int]) -> int:
        return sum(max(self._sizes.get(pid, 0) - self._shared.get(pid, 0), 0) for pid in pids)

    def _read_sizes(self) -> None:
        self._sizes = {}
        for pid in proc.family_of(os.getpid()):
            with contextlib.suppress(OSError):
                self._sizes[pid] = footprint.resident_bytes(pid)

    def _read_shares(self) -> None:
        """Read the sizes again with them. Parents come first, so an exec meanwhile adds nothing."""
        pids, self._sizes, self._shared = self._sizes, {}, {}
        for pid in pids:
            with contextlib.suppress(OSError, IndexError):
                if own_bytes := footprint.own_bytes(pid):
                    self._sizes[pid] = size_bytes = footprint.resident_bytes(pid)
                    self._shared[pid] = max(size_bytes - own_bytes, 0)
