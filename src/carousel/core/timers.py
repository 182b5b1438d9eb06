"""Calls that are due later. A timer is named by its function and arguments."""

import heapq
import math
from collections.abc import Callable
from itertools import count
from typing import Any, TypeVarTuple

Arguments = TypeVarTuple("Arguments")
_Call = tuple[Callable[..., None], tuple[Any, ...]]


class Timers:
    def __init__(self) -> None:
        self._heap: list[tuple[float, int, _Call]] = []
        self._serials: dict[_Call, int] = {}  # of the entry in the heap that is still in force
        self._count = count()

    def set(self, when: float, call: Callable[[*Arguments], None], *arguments: *Arguments) -> None:
        """Make the call in the first step at or after `when`, and no longer at any earlier time
        that was set for it.
        """
        serial = self._serials[call, arguments] = next(self._count)
        heapq.heappush(self._heap, (when, serial, (call, arguments)))

    def cancel(self, call: Callable[[*Arguments], None], *arguments: *Arguments) -> None:
        self._serials.pop((call, arguments), None)

    def fire(self, now: float) -> None:
        while self.next_at() <= now:
            call, arguments = key = heapq.heappop(self._heap)[2]
            del self._serials[key]
            call(*arguments)

    def next_at(self) -> float:
        heap = self._heap
        while heap and self._serials.get(heap[0][2]) != heap[0][1]:
            heapq.heappop(heap)
        return heap[0][0] if heap else math.inf
