"""Where the requests have files to read, and in which order each lane goes there.

A *stop* is one lane's business on one cartridge. It names only campaigns: their unread files are
worked out when a drive gets there, so a file that comes by other means needs no bookkeeping.
"""

from collections.abc import Callable, Iterable
from heapq import heappop, heappush
from typing import NamedTuple

from carousel.core.plan.fairness import Lane
from carousel.core.recall.libraries import Libraries, Library

Due = dict[int, float]  # by campaign: the time by which its stops are sorted


class Line(NamedTuple):
    """Requests that cannot run now have a line of their own, which gets only idle drives."""

    lane: Lane
    stalled: bool


class Stops:
    def __init__(self, libraries: Libraries) -> None:
        self._library_of = libraries.of
        self._at: dict[int, dict[Line, Due]] = {}  # by cartridge
        # Of times and cartridges.
        self._heaps = {it: dict[Line, list[tuple[float, int]]]() for it in libraries}
        self.counts_in = dict.fromkeys(libraries, 0)
        self._parked: dict[int, set[Line]] = {}  # by cartridge: out of the heaps while it is shut
        self.counts: dict[Line, int] = {}  # of stops
        self.loads: dict[Line, int] = {}  # of requests, each once for every stop that it is in

    def add(self, line: Line, cartridge: int, due: Due) -> None:
        here = self._at.setdefault(cartridge, {})
        if line not in here:
            self.counts[line] = self.counts.get(line, 0) + 1
            self.counts_in[self._library_of(cartridge)] += 1
        known = here.setdefault(line, {})
        self.loads[line] = self.loads.get(line, 0) + len(due.keys() - known.keys())
        known.update(due)
        self._push(line, cartridge, due)

    def _push(self, line: Line, cartridge: int, due: Due) -> None:
        heaps = self._heaps[self._library_of(cartridge)]
        heappush(heaps.setdefault(line, []), (min(due.values()), cartridge))

    def take(self, line: Line, cartridge: int) -> Due:
        """Remove the line's stop there, if it has one, and return its campaigns."""
        here = self._at.get(cartridge, {})
        if line not in here:
            return {}
        due = here.pop(line)
        if not here:
            del self._at[cartridge]
        self.counts[line] -= 1
        self.counts_in[self._library_of(cartridge)] -= 1
        self.loads[line] -= len(due)
        if not self.counts[line]:
            del self.counts[line], self.loads[line]
            for heaps in self._heaps.values():
                heaps.pop(line, None)
        return due

    def at(self, line: Line, cartridge: int) -> Due:
        return self._at.get(cartridge, {}).get(line, {})

    def lines_at(self, cartridge: int) -> Iterable[Line]:
        return self._at.get(cartridge, ())

    def lines(self, library: Library) -> Iterable[Line]:
        """Those that may have a stop on a cartridge that is not shut."""
        return self._heaps[library]

    def due_at(self, library: Library, line: Line) -> float:
        """Return about when the line's most urgent stop is due."""
        return self._heaps[library][line][0][0]

    def first(
        self, library: Library, line: Line, is_shut: Callable[[Line, int], bool]
    ) -> int | None:
        """Return the cartridge of the line's most urgent stop. Those that are shut are parked."""
        heap = self._heaps[library].get(line, [])
        while heap:
            cartridge = heap[0][1]
            if line in self._at.get(cartridge, ()):
                if not is_shut(line, cartridge):
                    return cartridge
                self._parked.setdefault(cartridge, set()).add(line)
            heappop(heap)
        self._heaps[library].pop(line, None)
        return None

    def unpark(self, cartridges: Iterable[int] | None = None) -> bool:
        """These cartridges, or any, may no longer be shut. Say whether a stop was parked there."""
        before = len(self._parked)
        for cartridge in list(self._parked) if cartridges is None else cartridges:
            for line in sorted(self._parked.pop(cartridge, ())):
                if due := self._at.get(cartridge, {}).get(line):
                    self._push(line, cartridge, due)
        return len(self._parked) < before
