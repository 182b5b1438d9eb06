"""What a drive's moves cost, and in which order it reads. Both come from the product."""

from collections.abc import Collection, Sequence

import numpy as np

from carousel.protocol.read_order import quickest_order
from carousel.protocol.travel import hop_s, leave_s, read_s, travel_s, visit_s
from scheduler.state import State


class Price(State):
    def in_order(self, files: Collection[int], head: int) -> list[int]:
        """Returns the files of one cartridge, in the order in which a drive reads them."""
        at = self.position
        listed = sorted(files, key=lambda file: (at[file] < head, at[file]))
        if len(listed) < 2 or not self.timing.serpentine:
            return listed
        order = quickest_order(self.timing, *self.extents(listed), head)
        return [listed[number] for number in order.tolist()]

    def extents(self, files: Sequence[int]) -> tuple[list[int], list[int]]:
        return [self.position[file] for file in files], [self.size[file] for file in files]

    def visit_s(self, head: int, files: Sequence[int] = ()) -> float:
        """Returns the time to read the files in turn, and to free the drive."""
        if not files:
            return leave_s(self.timing, head)
        return visit_s(self.timing, *self.extents(files), head)

    def resume_s(self, head: int) -> float:
        """Returns the time that a drive loses if it unmounts here and comes back."""
        return self.visit_s(head) + self.timing.mount_s + travel_s(self.timing, 0, head)

    def work_bytes(self, files: Sequence[int]) -> float:
        """Returns the bytes that would stream in the time that these files take."""
        return sum(self.size[file] for file in files) * (self.slowness(files) if files else 1)

    def slowness(self, files: Collection[int]) -> float:
        """Returns how many times longer these files take than streaming, apart from mounts."""
        if not (self.timing.serpentine or self.timing.file_s):
            return 1
        listed = sorted(files, key=lambda file: (self.cartridge[file], self.position[file]))
        positions, sizes = map(np.array, self.extents(listed))
        same = np.diff([self.cartridge[file] for file in listed]) == 0
        hops_s = hop_s(self.timing, (positions[1:] - (positions + sizes)[:-1])[same], np.minimum)
        size = max(sizes.sum(), 1)
        return (hops_s.sum() + read_s(self.timing, size, len(listed))) * self.rate / size
