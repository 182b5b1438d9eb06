"""What the rules for drives remember about a group, a campaign and a mounted cartridge."""

import math
from collections import deque
from dataclasses import dataclass, field
from enum import IntEnum
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from scheduler.state import Campaign, Task


class Standing(IntEnum):
    """Which groups get drives first."""

    IN_ARREARS = 0  # it holds fewer drives than are kept for it
    LIGHT = 1
    HEAVY = 2


class Claim(IntEnum):
    """Which campaigns of one standing get drives first."""

    CUTS = 0  # it may cut a sweep short
    WAITS = 1
    SATED = 2  # its slots could not use another drive


@dataclass(eq=False, slots=True, kw_only=True)
class GroupTurns:
    queue: list[tuple[Claim, int, float, int, "Campaign"]] = field(default_factory=list)  # a heap
    drives: int = 0
    quick_drives: int = 0  # of those, the drives of its quick campaigns
    use: float = 0  # its part of the drives over the last day
    arrears_s: float = 0  # of all drives: how far the others have kept it from its share
    kept: int = 0  # the drives that are kept for it, until its arrears have halved
    need_s: float = 0  # the sum over its campaigns
    standing: tuple[Standing, float] = Standing.LIGHT, 0  # and a heavy group's use over its share


@dataclass(eq=False, slots=True, kw_only=True)
class CampaignTurns:
    stops: dict[int, deque["Task"]] = field(default_factory=dict)  # cartridge -> tasks led there
    route: deque[int] = field(default_factory=deque)  # those cartridges, in order
    riders: dict["Campaign", None] = field(default_factory=dict)  # its sweeps open their tasks
    drives: int = 0
    parked: int = 0  # of those, the drives that wait for room
    density: float = 1  # the part of the recent reads in its turns that were its own
    slowness: float = 1  # how many times longer than streaming its own files take
    need_s: float = 0  # the time that it needs of all drives
    declared_s: float = 0  # its need when it arrived
    patience: float = 0
    haste: float = 0  # its patience, by the need that it declared
    due: float = math.inf
    critical: bool = False  # its slots may set the site's end
    pressed: bool = False  # its deadline is near
    starving: bool = False  # it is critical or pressed, and has fewer drives than it can use
    served_at: float = -math.inf  # when its last turn began
    ticket: int = 0  # its valid entry in the queue for drives, or 0
    nap_s: float = 0
    wake_at: float = math.inf


@dataclass(eq=False, slots=True)
class Turn:
    """One campaign's use of a cartridge. A sweep opens tasks, and an errand only reads debts."""

    cartridge: int
    owner: "Campaign"
    sweep: bool
    cursor: int = 0  # a sweep's index into the cartridge's files
    wraps: bool = False  # the sweep goes on from the start when it reaches the end
    path: deque[int] | None = None  # on serpentine tape: the sweep's next files, as it reads them
    path_end: int = 0  # the index up to which those reach
    debts: deque[int] = field(default_factory=deque)  # the owner's, as it reads them
    quick: bool = False  # it counts among its group's quick drives
    blocked: bool = False  # the sweep has stopped for lack of room
    carries: dict["Campaign", bool] = field(default_factory=dict)  # whose tasks it opens
    welcome: dict["Campaign", bool] = field(default_factory=dict)  # whose backlogs it may add to


@dataclass(eq=False, slots=True)
class Visit:
    """A cartridge, from when it is chosen until its drive is free. It has one turn at a time."""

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
