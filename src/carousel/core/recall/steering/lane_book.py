"""Which booked files count in which lane. `lanes.py` has the rule that these books serve."""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import count

import numpy as np

from carousel.core.catalog.bulk import extended
from carousel.core.catalog.files import Files
from carousel.core.plan.demand import Flags, Ints, sums
from carousel.core.recall.steering.needs import Need, Party

Holder = Need | Party  # a production, or the party for all its requests


@dataclass(eq=False, slots=True)
class Lane:
    number: int  # that its files bear. An emptied lane gets a new one
    size_bytes: int = 0
    used_bytes: int = 0  # may pass the size
    stream_bytes: int = 0  # a larger size, which is kept from all but new lanes
    chain: Need | None = None  # the one campaign whose tasks may leave files here for later ones
    is_barred: bool = False  # with nothing open, its last task waited for a sharer or a cartridge
    peak_bytes: int | None = None  # the most that the chain will have here, with its early files
    least_bytes: int = 0  # the least that was unused since that was worked out

    @property
    def unused_bytes(self) -> int:
        return max(self.size_bytes - self.used_bytes, 0)

    @property
    def kept_bytes(self) -> int:
        return max(self.size_bytes - self.used_bytes, self.stream_bytes - self.used_bytes, 0)


class LaneBook:
    """A file is in one lane at most. It stays there until it is released or unbooked."""

    def __init__(self, files: Files) -> None:
        self._files, self._numbers = files, count(1)
        self.lanes: dict[Holder, Lane] = {}
        self.unused_bytes = self.kept_bytes = 0  # of all lanes
        self._by_number: dict[int, Lane] = {}
        self._number = np.zeros(0, np.int32)  # by file
        self._number_at = self._number.data
        self._sized_at = len(files.replaced)

    def of(self, need: Need) -> Lane:
        if not (lane := self.lanes.get(holder := holder_of(need))):
            lane = self.lanes[holder] = Lane(next(self._numbers))
            self._by_number[lane.number] = lane
        return lane

    def files_in(self, lane: Lane) -> Ints:
        """This is slow."""
        return np.flatnonzero(self._number == lane.number)

    def holds(self, lane: Lane, files: Ints) -> Flags:
        """Return which of these files, which have been offered to a lane, are in this one."""
        return np.asarray(self._number[files] == lane.number)

    def resize(self, lane: Lane, size_bytes: int) -> None:
        self._count(lane, -1)
        lane.size_bytes = size_bytes
        self._count(lane, 1)

    def set_stream(self, lane: Lane, size_bytes: int) -> None:
        self._count(lane, -1)
        lane.stream_bytes = size_bytes
        self._count(lane, 1)

    def empty(self, lane: Lane) -> None:
        """Count the lane's files as outside all lanes."""
        self._use(lane, -lane.used_bytes)
        del self._by_number[lane.number]
        lane.number, lane.chain, lane.peak_bytes = next(self._numbers), None, None
        self._by_number[lane.number] = lane

    def remove(self, holder: Holder) -> None:
        if lane := self.lanes.pop(holder, None):
            self._count(lane, -1)
            del self._by_number[lane.number]

    def enter(self, lane: Lane, files: Ints | list[int]) -> None:
        """Put these distinct booked files in the lane, but for those that are in one."""
        if len(self._number) < len(self._files):
            self._number = extended(self._number, len(self._files))
            self._number_at = self._number.data
        number_at, known, size = self._number_at, self._by_number, self._files.size
        if isinstance(files, list):
            for file in (it for it in files if number_at[it] not in known):
                number_at[file] = lane.number
                self._use(lane, size.item(file))
            return
        numbers = self._number[files]
        taken = [it for it in set(numbers[numbers > 0].tolist()) if it in known]
        files = files[~np.isin(numbers, taken)] if taken else files
        self._number[files] = lane.number
        self._use(lane, int(size[files].sum()))

    def leave(self, files: Iterable[int]) -> None:
        number_at, end = self._number_at, len(self._number)
        for file in files:
            if file < end and (number := number_at[file]):
                number_at[file] = 0
                if lane := self._by_number.get(number):
                    self._use(lane, -self._files.size.item(file))

    def leave_all(self, files: Ints) -> None:
        """Do as `leave` for many distinct files."""
        files = files[files < len(self._number)]
        files = files[self._number[files] > 0]
        numbers, self._number[files] = self._number[files], 0
        for number in self._by_number.keys() & set(numbers.tolist()):
            its = files[numbers == number]
            self._use(self._by_number[number], -int(self._files.size[its].sum()))

    def measure(self) -> None:
        """Files may have other sizes now."""
        if self._sized_at != (sized_at := len(self._files.replaced)):
            self._sized_at, files = sized_at, np.flatnonzero(self._number)
            totals = sums(self._number[files], self._files.size[files], next(self._numbers))
            for number, lane in self._by_number.items():
                self._use(lane, totals.item(number) - lane.used_bytes)

    def _use(self, lane: Lane, size_bytes: int) -> None:
        self._count(lane, -1)
        lane.used_bytes += size_bytes
        self._count(lane, 1)

    def _count(self, lane: Lane, sign: int) -> None:
        self.unused_bytes += sign * lane.unused_bytes
        self.kept_bytes += sign * lane.kept_bytes


def holder_of(need: Need) -> Holder:
    return need.party if need.is_request else need
