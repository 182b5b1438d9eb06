"""What the rules for drives remember about a group, a campaign and a mounted cartridge."""

import math
from collections import deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from scheduler.state import Campaign, Task


@dataclass(eq=False, slots=True, kw_only=True)
class GroupTurns:
    queue: list[tuple[float, int, "Campaign"]] = field(default_factory=list)  # a heap, by due time
    drives: int = 0
    quick_drives: int = 0  # of those, the ones that work for quick campaigns
    use: float = 0  # its part of the drives over the last day
    need_s: float = 0  # the sum over its campaigns


@dataclass(eq=False, slots=True, kw_only=True)
class CampaignTurns:
    stops: dict[int, deque["Task"]] = field(default_factory=dict)  # cartridge -> tasks led there
    route: deque[int] = field(default_factory=deque)  # those cartridges, in order
    riders: dict["Campaign", None] = field(default_factory=dict)  # large, linked, and carried
    drives: int = 0
    parked: int = 0  # of those, the ones that wait for room
    need_s: float = 0  # the time that it needs of all drives
    declared_s: float = 0  # the same, when it arrived
    patience: float = 0
    haste: float = 0  # its patience if all that it declared were still to be read
    due: float = math.inf
    pressed: bool = False  # its deadline is near
    nap_s: float = 0
    ticket: int = 0  # its valid entry in the queue for drives, or 0
    asleep: bool = False


@dataclass(eq=False, slots=True)
class Turn:
    """One campaign's use of a cartridge. A sweep opens tasks; an errand only reads debts."""

    cartridge: int
    owner: "Campaign"
    sweep: bool
    cursor: int = 0  # a sweep's index into the cartridge's files
    wraps: bool = False  # the sweep goes on from the start when it reaches the end
    quick: bool = False  # whether it counts among its group's quick drives
    blocked: bool = False  # the sweep has stopped for lack of room
    carries: dict["Campaign", bool] = field(default_factory=dict)  # whose tasks it opens
    welcome: dict["Campaign", bool] = field(default_factory=dict)  # whose backlogs it may add to


@dataclass(eq=False, slots=True)
class Visit:
    """A cartridge from the choice of it until its drive is free."""

    turn: Turn
    drive: int = -1
    since: float = 0
    head: int = 0
    busy_until: float = 0  # the end of the mount or of the read under way
    free_at: float = math.inf  # when the drive should be free; unknown for a sweep
    latest: float = math.inf  # when it must have a drive, if it waits for one
    has_read: bool = False
    cut: bool = False  # it ends after the read under way
    leaving: bool = False
    parked: bool = False
    nap_s: float = 0
