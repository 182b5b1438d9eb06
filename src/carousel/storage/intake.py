"""Measures how fast a storage node takes large files in, and tells the leader."""

import time
from collections.abc import Callable

from carousel.protocol.room import Intake

LEAST_BYTES = 8 << 20  # a smaller file's time is mostly waiting
REPORT_S = 5.0  # the least time between two reports
KEPT = 0.7  # of the sums, at each report


class IntakeMeter:
    """The rate counts only the time in which some file is arriving. So it hardly depends on how
    many files the node is given.
    """

    def __init__(
        self, send: Callable[[Intake], object], clock: Callable[[], float] = time.monotonic
    ) -> None:
        self._send, self._clock = send, clock
        self._arriving: set[object] = set()
        self._counted_at = self._reported_at = clock()
        self._busy_s = self._bytes = 0.0

    def begin(self, transfer: object, size_bytes: int) -> None:
        if size_bytes >= LEAST_BYTES:
            self._count_time()
            self._arriving.add(transfer)

    def end(self, transfer: object, came_bytes: int) -> None:
        """`came_bytes` is 0 for a transfer that has failed."""
        if transfer not in self._arriving:
            return
        now = self._count_time()
        self._arriving.remove(transfer)
        self._bytes += came_bytes
        if came_bytes and now >= self._reported_at + REPORT_S:
            self._send(Intake(self._bytes / self._busy_s))
            self._reported_at = now
            self._busy_s, self._bytes = KEPT * self._busy_s, KEPT * self._bytes

    def _count_time(self) -> float:
        now = self._clock()
        self._busy_s += (now - self._counted_at) * bool(self._arriving)
        self._counted_at = now
        return now
