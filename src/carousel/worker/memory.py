"""Stops the greediest task before the whole worker is killed for its memory.

A batch system knows only the pilot, and kills all of it. Nothing would then tell which task was at
fault. So the worker shares out the memory that is left, and `growth` keeps each command within its
part until the worker has looked again.
"""

import asyncio
import contextlib
import os
import time
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import NamedTuple

from carousel.common.units import size
from carousel.worker import footprint, machine, proc, reaping
from carousel.worker.growth import CROWDED_OUT, FASTEST_BYTES_PER_S, LEAST_GAP_S
from carousel.worker.job import Job
from carousel.worker.orders import Room
from carousel.worker.outcomes import NoResult

LEAST_ROOM_BYTES = 10**7
# What a command can take after a look that found room for it: the rest of its last room, a new one,
# and what its runner sees only afterwards.
RESERVE_BYTES = 2 * LEAST_ROOM_BYTES + int(FASTEST_BYTES_PER_S * LEAST_GAP_S)
LEAST_RESERVE, MOST_RESERVE = 0.05, 0.25  # of the limit, for all commands together
TELLING_FRACTION = 0.01  # of the limit: once memory is full, such an excess is enough
BUSY_GAP_S, MOST_GAP_S = 0.01, 2.0  # between two looks that no runner has asked for
REST_FACTOR = 20  # and at least so many times the CPU that the last one took
FREEING_S = 1.0  # for which the worker waits for a stopped command's memory


class Use(NamedTuple):
    """Bytes of memory that the kernel cannot drop. Files' pages are not among them."""

    total: int
    by_root: dict[int, int]  # by the process under which an attempt's command runs


class Guard:
    """Gives commands room to grow. Before any is stopped, `shed` may begin to free memory."""

    def __init__(self, shed: Callable[[], bool]) -> None:
        self.room = Room()  # for each command, as of the last look
        self._shed, self._asked = shed, asyncio.Event()

    def look_now(self) -> None:
        self._asked.set()

    async def watch(
        self,
        limit_bytes: int,
        slots: int,
        jobs: Callable[[], Iterable[Job]],
        stop: Callable[[Job, NoResult], None],
    ) -> None:
        """Watch the running `jobs` until cancelled."""
        gauge = Gauge(machine.limited_group(limit_bytes))
        while True:
            self._asked.clear()
            began_s, running = time.thread_time(), {job.root: job for job in jobs() if job.root}
            used_bytes, full_bytes = gauge.look(), _full_bytes(limit_bytes, len(running))
            found = None
            if used_bytes > full_bytes:
                use = gauge.look_at_each(running)
                if not gauge.is_exact or greediest(running, use, limit_bytes):
                    use = await gauge.look_closely(running)
                used_bytes, found = use.total, greediest(running, use, limit_bytes)
            if used_bytes > full_bytes and self._shed():
                await asyncio.sleep(BUSY_GAP_S)
                continue
            if found:
                await _stop_at_once(*found, stop)
                continue
            self.room = _room(full_bytes - used_bytes, limit_bytes - used_bytes, slots)
            for job in jobs():
                if job.runner:
                    job.runner.send(self.room)
            rest_s = REST_FACTOR * (time.thread_time() - began_s)
            gap_s = max((full_bytes - used_bytes) / FASTEST_BYTES_PER_S, rest_s, BUSY_GAP_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(min(gap_s, MOST_GAP_S)):
                    await self._asked.wait()


def _full_bytes(limit_bytes: int, commands: int) -> int:
    reserve_bytes = max(commands * RESERVE_BYTES, LEAST_RESERVE * limit_bytes)
    return int(limit_bytes - min(reserve_bytes, MOST_RESERVE * limit_bytes))


def _room(to_full_bytes: int, to_limit_bytes: int, slots: int) -> Room:
    """Share out only half, since commands may have used their last room during the look."""
    own_bytes = max(to_full_bytes // (2 * slots), LEAST_ROOM_BYTES)
    spare_bytes = max(to_limit_bytes - own_bytes - RESERVE_BYTES // 2, RESERVE_BYTES // 2)
    return Room(own_bytes, spare_bytes if to_limit_bytes > 0 else 0)


async def _stop_at_once(job: Job, why: NoResult, stop: Callable[[Job, NoResult], None]) -> None:
    if root := job.root:
        reaping.kill(proc.family_of(root)[1:])
        stop(job, why)
    given_up_at = time.monotonic() + FREEING_S
    while job.root and time.monotonic() < given_up_at:
        await asyncio.sleep(LEAST_GAP_S)


def greediest(running: dict[int, Job], use: Use, limit_bytes: int) -> tuple[Job, NoResult] | None:
    """Choose the job that is furthest over its `memory`, if stopping such jobs would help.

    Those that declare none have equal parts of what the others and the worker itself leave. If
    jobs fill the very last of the memory within their rights, the youngest makes way.
    """
    full_bytes = _full_bytes(limit_bytes, len(running))
    declared = {root: job.payload.resources.memory_bytes for root, job in running.items()}
    own_bytes = use.total - sum(use.by_root.values())
    left_bytes = full_bytes - own_bytes - sum(declared.values())
    part_bytes = max(left_bytes, 0) / max(list(declared.values()).count(0), 1)
    over = {root: max(use.by_root[root] - (declared[root] or part_bytes), 0) for root in running}
    if use.total <= full_bytes:
        return None
    telling_bytes = TELLING_FRACTION * limit_bytes
    if round(sum(over.values())) < min(use.total - full_bytes, telling_bytes):
        last_bytes = limit_bytes - min(telling_bytes, RESERVE_BYTES)
        if len(running) < 2 or not own_bytes < last_bytes < use.total:
            return None
        root = max(running, key=lambda root: (over[root], running[root].started or 0))
        return running[root], NoResult("returned", CROWDED_OUT)
    job = running[root := max(over, key=over.__getitem__)]
    used_bytes, name = use.by_root[root], job.payload.name
    if not declared[root] and used_bytes <= full_bytes / len(running) and any(declared.values()):
        return job, NoResult("returned", CROWDED_OUT)
    if job.runner and job.runner.resident_bytes and not job.attempt.number:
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
        return sum(self._estimates().values())

    @property
    def is_exact(self) -> bool:
        """Whether a total leaves out the pages that processes shared a short while ago."""
        return bool(self._group or self._shared)

    def look_at_each(self, roots: Collection[int]) -> Use:
        """Give the parts of the last `look`, which may also be too high."""
        if self._group:
            self._read_sizes()
        return self._use(roots, self._estimates())

    async def look_closely(self, roots: Collection[int]) -> Use:
        """Count no page twice. For that the kernel goes through all pages."""
        began = time.monotonic()
        weights = await asyncio.to_thread(footprint.weigh, self._sizes)
        self._shared = {pid: max(x.resident - x.own, 0) for pid, x in weights.items()}
        self._shared_until = began + max(REST_FACTOR * (time.monotonic() - began), MOST_GAP_S)
        return self._use(roots, {pid: weight.sure for pid, weight in weights.items()})

    def _use(self, roots: Collection[int], parts: dict[int, int]) -> Use:
        by_root = {
            root: sum(parts.get(pid, 0) for pid in proc.family_of(root)[1:]) for root in roots
        }
        total_bytes = machine.group_bytes(self._group) if self._group else sum(parts.values())
        return Use(total_bytes, by_root)

    def _estimates(self) -> dict[int, int]:
        return {pid: max(n - self._shared.get(pid, 0), 0) for pid, n in self._sizes.items()}

    def _read_sizes(self) -> None:
        self._sizes = footprint.sizes(proc.family_of(os.getpid()))
        if time.monotonic() > self._shared_until:
            self._shared = {}
