"""A priority queue for many things that are due far ahead."""

import math
from bisect import insort
from collections import deque
from collections.abc import Callable, Iterator
from heapq import heappop, heappush
from itertools import chain
from typing import Generic, TypeVar

from carousel.locality import prefetch

T = TypeVar("T")

PAGE_S = 32.0  # any length gives the same order


class Calendar(Generic[T]):
    """Only the first page is kept in order. In one heap of everything, each entry that is taken
    out is compared with a dozen others that have left the processor's caches.
    """

    def __init__(self, expect: Callable[[list[T]], None] = prefetch.objects) -> None:
        """`expect` is told what will soon be due."""
        self._expect = expect
        self._first: deque[tuple[float, int, T]] = deque()  # empty only if all the pages are
        self._first_number = -math.inf
        self._pages: dict[float, list[tuple[float, int, T]]] = {}
        self._numbers: list[float] = []  # of those, as a heap

    def __iter__(self) -> Iterator[tuple[float, int, T]]:
        return chain(self._first, *self._pages.values())

    @property
    def next_s(self) -> float:
        return self._first[0][0] if self._first else math.inf

    def add(self, when_s: float, rank: int, item: T) -> None:
        """Of two that are due at one time, the lower `rank` goes first."""
        number, entry = when_s // PAGE_S, (when_s, rank, item)
        if not self._first:
            self._first_number = number
        if number <= self._first_number:
            insort(self._first, entry)
        elif page := self._pages.get(number):
            page.append(entry)
        else:
            self._pages[number] = [entry]
            heappush(self._numbers, number)

    def due(self, now: float) -> Iterator[T]:
        """Take out what is due by `now`, in order, with whatever is added meanwhile."""
        first = self._first
        while first and first[0][0] <= now:
            item = first.popleft()[2]
            if not first and self._numbers:
                self._first_number = heappop(self._numbers)
                prefetch.objects(page := self._pages.pop(self._first_number))
                first += sorted(page)
                if len(page) >= prefetch.LEAST_BATCH:
                    self._expect([entry[2] for entry in page])
            yield item
