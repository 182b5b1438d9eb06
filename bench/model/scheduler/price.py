"""What a drive's moves cost. A library of another geometry replaces only this file."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True, slots=True)
class Tape:
    """A cartridge whose head moves along one line, measured in bytes."""

    library: dict[str, Any]

    def move_s(self, start: int, end: int) -> float:
        library, gap = self.library, end - start
        locate_s: float = library["locate_s"] + abs(gap) / library["locate_bytes_per_s"]
        return min(locate_s, gap / library["drive_bytes_per_s"]) if gap >= 0 else locate_s

    def visit_s(self, head: int, reads: Iterable[tuple[int, int]] = ()) -> float:
        """Returns the time to read each position and size in turn, and to free the drive."""
        total_s = self.library["unmount_s"]
        for position, size in reads:
            total_s += self.move_s(head, position) + size / self.library["drive_bytes_per_s"]
            head = position + size
        return total_s + self.move_s(head, 0)

    def resume_s(self, head: int) -> float:
        """Returns the time that a drive loses if it unmounts here and comes back."""
        return self.visit_s(head) + self.library["mount_s"] + self.move_s(0, head)
