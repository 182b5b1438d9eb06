"""What the rules for drives remember about a group, a campaign and a mounted cartridge."""

from collections import deque
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from scheduler.state import Campaign, Task


@dataclass(eq=False, slots=True, kw_only=True)
class GroupTurns:
    queue: list[tuple[float, int, "Campaign"]] = field(default_factory=list)  # a heap, by due time
    drives: int = 0
    use: float = 0  # its part of the drives over the last day


@dataclass(eq=False, slots=True, kw_only=True)
class CampaignTurns:
    stops: dict[int, deque["Task"]] = field(default_factory=dict)  # cartridge -> tasks led there
    route: deque[int] = field(default_factory=deque)  # those cartridges, in order
    drives: int = 0
    patience: float = 0
    nap_s: float = 0
    ticket: int = 0  # its valid entry in the queue for drives, or 0
    asleep: bool = False


@dataclass(eq=False, slots=True)
class Visit:
    cartridge: int
    owner: "Campaign"
    cursor: int = 0  # an index into the cartridge's files
    errand: bool = False  # it pays debts, and opens nothing
    welcome: dict["Campaign", bool] = field(default_factory=dict)  # whose backlogs it may add to
    drive: int = -1
    since: float = 0
    head: int = 0
    has_read: bool = False
    leaving: bool = False
