"""Virtual time, and what is due in it."""

import math
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count


class Clock:
    def __init__(self) -> None:
        self.now = 0.0
        self._agenda: list[tuple[float, int, Callable[[], object]]] = []
        self._order = count()

    @property
    def next_s(self) -> float:
        return self._agenda[0][0] if self._agenda else math.inf

    def at(self, when_s: float, act: Callable[[], object]) -> None:
        """Acts that are due at one time happen in the order in which they were asked for."""
        heappush(self._agenda, (when_s, next(self._order), act))

    def after(self, delay_s: float, act: Callable[[], object]) -> None:
        self.at(self.now + delay_s, act)

    def run_due(self) -> None:
        while self._agenda and self._agenda[0][0] <= self.now:
            heappop(self._agenda)[2]()
