"""Which dataset each file is in. Datasets are numbered, and stored as ranges of files."""

from copy import copy
from typing import Any

import numpy as np
from numpy.typing import NDArray

from carousel.core.catalog.bulk import Ranges, extended
from carousel.core.catalog.texts import Rows


class Datasets:
    """Range `n` begins at file `_starts[n]`. Number 0 stands for no dataset."""

    def __init__(self) -> None:
        self.names, self._number = [""], {"": 0}
        self._starts, self._numbers = np.zeros(0, np.int32), np.zeros(0, np.int32)
        self._files = 0
        self._earlier: tuple[Datasets, ...] = ()  # before each renaming, the latest first

    def numbers(self, files: Rows) -> NDArray[np.int32]:
        """Return the number of each file's dataset, which is its place in `names`."""
        ranges = self._starts.searchsorted(np.asarray(files, np.int32), "right") - 1
        return np.asarray(self._numbers[ranges])

    def take(self, files: Rows) -> list[str]:
        return [self.names[number] for number in self.numbers(files).tolist()]

    @property
    def edition(self) -> int:
        """Count the corrections that have changed the dataset of some file."""
        return len(self._earlier)

    def as_of(self, edition: int) -> "Datasets":
        """Return an edition, which knows only the files that were added before the next one."""
        return self if edition >= self.edition else self._earlier[-1 - edition]

    def split_since(self, edition: int, files: NDArray[Any]) -> str | None:
        """Name a dataset that has had two of these files, in this edition or a later one, which
        are now in different datasets. This is slow.
        """
        editions = self._earlier[: self.edition - edition]
        if not editions:
            return None
        # The files between two of these bounds have always had the same datasets.
        bounds = np.unique(np.concatenate([np.r_[it._starts, it._files] for it in editions]))
        bounds = np.union1d(bounds, self._starts)
        files = bounds[np.flatnonzero(np.bincount(bounds.searchsorted(files, "right") - 1))]
        for earlier in editions:
            known = files[files < earlier._files]
            then = np.unique([earlier.numbers(known), self.numbers(known)], axis=1)[0]
            if len(split := then[1:][np.diff(then) == 0]):
                return self.names[int(split[0])]
        return None

    def former(self, file: int) -> list[str]:
        """Give the other datasets that the file has been in, the latest first."""
        had = (it.take([file])[0] for it in (self, *self._earlier) if file < it._files)
        return list(dict.fromkeys(had))[1:]

    def extend(self, more: Ranges) -> None:
        """Take in the datasets of new files. A thread may read those of the others meanwhile."""
        known, count = len(self._starts), len(self._starts) + len(more.starts)
        starts, numbers = extended(self._starts, count), extended(self._numbers, count)
        starts[known:], numbers[known:] = more.starts + self._files, self._numbered(more)
        self._numbers = numbers
        self._starts = starts
        self._files += more.count

    def renamed(self, files: NDArray[Any], given: Ranges) -> "Datasets":
        """Return another object if any of the files changes its dataset. None loses its own."""
        new = self._numbered(given).repeat(np.diff(given.starts, append=given.count))
        changes = (new != 0) & (new != self.numbers(files))
        if not changes.any():
            return self
        files, other = files[changes].astype(np.int32), copy(self)
        starts = np.sort(np.concatenate([self._starts, files, files[files + 1 < self._files] + 1]))
        starts = starts[np.diff(starts, prepend=-1) != 0]
        numbers = self.numbers(starts)
        numbers[starts.searchsorted(files)] = new[changes]
        needed = np.diff(numbers, prepend=-1) != 0
        other._starts, other._numbers = starts[needed], numbers[needed]
        other._earlier = self, *self._earlier
        return other

    def _numbered(self, ranges: Ranges) -> NDArray[np.int32]:
        for name in ranges.names:
            if name not in self._number:
                self._number[name] = len(self.names)
                self.names.append(name)
        return np.array([self._number[name] for name in ranges.names], np.int32)[ranges.labels]
