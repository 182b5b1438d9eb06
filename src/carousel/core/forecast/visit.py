"""One mount in a replay: what it will have read by when."""

from bisect import bisect_right
from dataclasses import dataclass

import numpy as np

from carousel.core.plan.demand import Floats, Ints

MOST_SLICES = 128  # of a visit whose files are known: within one, bytes come evenly


@dataclass(slots=True)
class Visit:
    """By `times[n]` it has read `read[n]`, in bytes by lot of its cartridge."""

    cartridge: int
    column: int
    times: list[float]
    read: Floats
    reads: Floats  # by lot and column: 1 if that campaign reads the lot
    began: float
    firm_until: float  # it has orders until then
    until: float  # when its drive is free
    feeds: Floats  # by column: its part of the bytes
    files: tuple[Ints, Floats] | None = None  # if they are known, with when each is in
    landed: Floats | float = 0  # by lot: what has been counted as staged

    def by(self, when: float) -> Floats:
        times, after = self.times, bisect_right(self.times, when)
        read: Floats = self.read[max(after - 1, 0)]
        if 0 < after < len(times):
            part = (when - times[after - 1]) / (times[after] - times[after - 1])
            read = read + part * (self.read[after] - read)
        return read

    def land(self, when: float) -> Floats:
        """By column, what it has staged since the last call."""
        before, self.landed = self.landed, self.by(when)
        staged: Floats = (self.landed - before) @ self.reads
        return staged

    def last_reads_s(self) -> Floats:
        """By column, when the last of its files is in; 0 if it has none here."""
        by_column = self.read @ self.reads
        last: Floats = np.array(self.times)[(by_column >= by_column[-1] - 1 / 2).argmax(axis=0)]
        last *= by_column[-1] >= 1
        return last

    def cut(self, when: float) -> Floats:
        """End it then, and return what it leaves unread, by lot."""
        read, kept = self.by(when), bisect_right(self.times, when)
        left: Floats = self.read[-1] - read
        self.until -= self.times[-1] - when
        self.times, self.read = [*self.times[:kept], when], np.vstack([self.read[:kept], read])
        return left


def slices(
    began_s: float, ends_s: Floats, lot: Ints, size: Floats, lots: int
) -> tuple[list[float], Floats]:
    """A visit's `times` and `read`, from its files. A slice ends with each lot's last file."""
    count, last = len(lot), np.zeros(lots, np.int64)
    last[lot] = np.arange(count)
    ends = np.union1d(np.arange(count - 1, -1, -(count // MOST_SLICES + 1)), last)
    cell = (np.searchsorted(ends, np.arange(count)) + 1) * lots + lot
    read = np.bincount(cell, size, (len(ends) + 1) * lots).reshape(-1, lots).cumsum(axis=0)
    return [began_s, *ends_s[ends].tolist()], read.astype(np.float64)
