"""Keeps a command from taking more memory than the worker has found room for.

Its runner weighs the command, the more often the less room is left, and asks for more once half
is used. Without an answer the command waits. So a slow worker costs time, and never the pilot.
"""

import math
import signal
import time
from collections.abc import Callable

from carousel.common.units import size
from carousel.worker import footprint, halting, orders, reaping
from carousel.worker.outcomes import NoResult
from carousel.worker.worker_socket import WorkerSocket

FASTEST_BYTES_PER_S = 1e10  # at which a command is taken to fill memory
LEAST_GAP_S = 0.002
REST_FACTOR = 10  # between two looks, times the CPU that the last one took
SLIGHT_BYTES = 2 * 10**6  # a process that has grown less, such as a new fork, is not halted
CROWDED_OUT = "crowded out of the worker's memory"


class Growth:
    """Follows one command's `processes`. Nobody may tend them while they `must_wait`."""

    def __init__(
        self, worker_socket: WorkerSocket, processes: Callable[[], list[int]], order: orders.Order
    ) -> None:
        self._worker_socket, self._processes, self._order = worker_socket, processes, order
        self._stopping: set[int] = set()  # halted threads whose stop has yet to be checked
        self._sizes: dict[int, int] = {}  # by process, at the last look
        self._looked_at, self._rest_s = time.monotonic(), LEAST_GAP_S
        self._accept(worker_socket.room)

    @property
    def must_wait(self) -> bool:
        return bool(self._halted)

    def check(self, now: float) -> float:
        """Weigh the command if that is due, and return when it next will be."""
        if self._worker_socket.room is not self._room:
            if self.must_wait:
                signal.raise_signal(signal.SIGCHLD)  # so that the runner tends the halted
            self._accept(self._worker_socket.room)
        if now >= self._due_at():
            began_s = time.thread_time()
            self._look()
            self._rest_s = max(REST_FACTOR * (time.thread_time() - began_s), LEAST_GAP_S)
            self._looked_at = now
        return self._due_at()

    def stopped(self, thread: int) -> None:
        """Hand the attempt back if this stop is a halt that may have cut a system call short."""
        if thread in self._stopping:
            self._stopping.remove(thread)
            if not halting.was_unseen(thread):
                reaping.kill(self._processes())
                raise NoResult("returned", "interrupted while it waited for memory")

    def _accept(self, room: orders.Room) -> None:
        self._room, self._at_first, self._first_seen = room, self._sizes, self._sizes
        self._grown_bytes, self._has_asked = 0, False
        self._halted: dict[int, int] = {}  # their sizes at that time

    def _due_at(self) -> float:
        if not self._room.own_bytes:
            return math.inf
        left_s = (self._room.own_bytes - self._grown_bytes) / FASTEST_BYTES_PER_S
        return self._looked_at + max(left_s, self._rest_s)

    def _look(self) -> None:
        before, sizes = self._sizes, footprint.sizes(self._processes())
        self._sizes = sizes
        self._grown_bytes = sum(max(sizes[pid] - self._at_first.get(pid, 0), 0) for pid in sizes)
        self._first_seen = {pid: self._first_seen.get(pid, sizes[pid]) for pid in sizes}
        if self._grown_bytes > self._room.own_bytes:
            for pid in sizes.keys() & before.keys():
                if sizes[pid] > max(before[pid], self._first_seen[pid] + SLIGHT_BYTES):
                    self._stopping.update(halting.halt(pid) if self._order.may_halt else ())
                    self._halted.setdefault(pid, sizes[pid])
        if 2 * self._grown_bytes > self._room.own_bytes and not self._has_asked:
            self._has_asked = True
            self._worker_socket.send(orders.Grown())
        # Only a KILL interrupts one long system call, such as the `read` of a whole file.
        unchecked_bytes = sum(sizes.get(pid, then) - then for pid, then in self._halted.items())
        if 0 < self._room.spare_bytes < unchecked_bytes:
            self._kill_if_over(sum(sizes.values()) - unchecked_bytes + self._room.spare_bytes)

    def _kill_if_over(self, most_bytes: int) -> None:
        """Measure the command first: a sum of sizes counts a shared page once for each reader."""
        used_bytes = max(self._sizes.values())
        if used_bytes <= most_bytes:
            used_bytes = sum(weight.sure for weight in footprint.weigh(self._sizes).values())
        if used_bytes > most_bytes:
            reaping.kill(self._sizes)
            raise self._out_of_memory(used_bytes)

    def _out_of_memory(self, used_bytes: int) -> NoResult:
        if used_bytes <= self._order.memory_bytes:
            return NoResult("returned", CROWDED_OUT)
        advice = f"The task used {size(used_bytes)}, which was the last of the worker's memory."
        return NoResult("failed", "out of memory", advice, exceeded="memory")
