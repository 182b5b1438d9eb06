"""What the sweep has yet to order from each of several libraries."""

import numpy as np

from carousel.core.plan.progress import Progress
from carousel.core.recall.libraries import Libraries, Library


class Remains:
    def __init__(self, progress: Progress, libraries: Libraries) -> None:
        self._progress, self._libraries, plan = progress, libraries, progress.plan
        self._shape = len(libraries), len(plan.kinds.role)
        self._cell = libraries.numbers[plan.lot_cartridge] * self._shape[1] + plan.lot_kind
        self.count()
        self._planned = [(self.bytes_in(it), it.usable_drives, it.read_files) for it in libraries]

    def count(self) -> None:
        progress, cells = self._progress, self._shape[0] * self._shape[1]
        left = np.bincount(self._cell, progress.unread + progress.owed, cells).reshape(self._shape)
        self._bytes: list[float] = left.sum(axis=1).tolist()
        self._reads = (left > 0) @ progress.plan.kinds.readers

    def bytes_in(self, library: Library) -> float:
        return self._bytes[library.number]

    def has(self, library: Library, campaign: int) -> bool:
        column = self._progress.column.get(campaign)
        return column is not None and bool(self._reads[library.number, column])

    def longest_first(self) -> list[Library]:
        """Return the libraries that have drives at work. The first decides the end."""
        left_s = {
            it: self.bytes_in(it) / (it.usable_drives * it.timing.drive_bytes_per_s)
            for it in self._libraries
            if it.timing and it.usable_drives
        }
        return sorted(left_s, key=lambda it: -left_s[it])

    def has_drifted(self) -> bool:
        """Whether to choose again among the copies: some library has read half of its part, or
        has a quarter more or fewer drives.
        """
        return self._progress.plan.demand.has_choice and any(
            (2 * self.bytes_in(it) < size_bytes and it.read_files > files)
            or (it.usable_drives and 4 * abs(it.usable_drives - drives) > drives)
            for it, (size_bytes, drives, files) in zip(self._libraries, self._planned, strict=True)
        )
