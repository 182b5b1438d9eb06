"""What staged copies take of their disk, which for small ones is far more than their bytes."""

import math
from dataclasses import dataclass
from typing import Any, TypeVar

from numpy.typing import NDArray

NAME_BYTES = 128  # a file's entry in the folder
MAX_BLOCK_BYTES = 64 << 10  # a shared file system gives the size of its transfers instead
NEARLY_ALL = 0.9

Sizes = TypeVar("Sizes", int, NDArray[Any])


@dataclass(slots=True)
class Footprint:
    block_bytes: int = 1
    files: int = 0
    slack_bytes: int = 0  # beside their own
    # The most that the disk has room for, whatever the node's share.
    most_bytes: float = math.inf
    most_files: float = math.inf

    def count(self, size: int, times: int = 1) -> None:
        self.files += times
        self.slack_bytes += times * self._slack(size)

    def count_all(self, sizes: NDArray[Any]) -> None:
        self.files += len(sizes)
        self.slack_bytes += int(self._slack(sizes.astype(int)).sum())

    def admits(self, used_bytes: int, size: int) -> bool:
        taken_bytes = used_bytes + self.slack_bytes + size + self._slack(size)
        return taken_bytes <= self.most_bytes and self.files < self.most_files

    def room_bytes(self, used_bytes: int) -> float:
        """Estimate the sum of the sizes that fit. Near the end, further files are taken to be like
        those that are there.
        """
        room_bytes = self.most_bytes - self.slack_bytes
        if self.files:
            by_bytes = self.most_bytes / (used_bytes + self.slack_bytes)
            if (times := min(by_bytes, self.most_files / self.files)) * NEARLY_ALL < 1:
                room_bytes = used_bytes * times
        return max(room_bytes, 0)

    def _slack(self, size: Sizes) -> Sizes:
        slack: Sizes = -size % self.block_bytes + NAME_BYTES
        return slack
