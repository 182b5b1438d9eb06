"""What the catalog keeps of a storage node."""

from typing import Literal

import msgspec

from carousel.core.catalog import editions
from carousel.protocol.storage import Void


class Node(msgspec.Struct):
    """A storage node, as the catalog knows it."""

    id: int
    name: str
    incarnation: int = 0
    url: str = ""
    most_bytes: int = 0
    share_bytes: int = 0  # the most that it may be holding; these sum to at most the cap
    copy_floor: int = 0  # copies numbered below this are never used
    standing: Literal["good", "written_off", "destroyed"] = "good"
    draining: bool = False
    write_off_floor: int = 0  # copies below this were counted as gone, and may be in the way
    vouched: tuple[int, int] | None = None  # as in the latest OutputsVouched
    absent_s: float = 0
    deletes_written_off_at: float | None = None
    tidied_floor: int = 0  # its outputs below this are collected, but for those that have won
    share_known: bool = True  # not after a restore, until it has said what share it last had
    backup_copy_floor: int = 0  # meanwhile: the `copy_floor` that it gets back if it is vouched for
    rack: str = ""  # these two as in the latest NodeJoined
    takes_outputs: bool = True
    voids: list[Void] = []  # further copies that are never used, the highest floor last
    twin: tuple[int, str] | None = None  # these two as in the latest NodeJoined
    joining: int = 0

    def keep_copies(self, voids: list[Void]) -> None:
        """Use its copies from before a restore, but for these. They may be far along the sweep, so
        they go if they are in the way.
        """
        if self.copy_floor > self.backup_copy_floor:
            self.write_off_floor = max(self.write_off_floor, self.copy_floor)
            self.copy_floor = self.backup_copy_floor
            self.voids = editions.above(self.copy_floor, self.voids + voids)

    def all_voids(self) -> tuple[Void, ...]:
        return Void(self.copy_floor, 0, editions.NO_LAST_FILE), *self.voids
