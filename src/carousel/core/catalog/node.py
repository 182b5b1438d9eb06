"""What the catalog keeps of a storage node."""

from typing import Literal

import msgspec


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
    rack: str = ""  # these two as in the latest NodeJoined
    takes_outputs: bool = True
    twin: tuple[int, str] | None = None  # these two as in the latest NodeJoined
    joining: int = 0
    vouched_at: float = 0  # the time of the latest OutputsVouched
