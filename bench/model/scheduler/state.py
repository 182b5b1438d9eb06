"""The groups, campaigns, tasks and files that all rules share."""

import math
import tomllib
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple

from world import Attempt, Declaration, World

from scheduler.drive_state import CampaignTurns, GroupTurns

HOUR, DAY = 3_600, 86_400
IDLE = 3 / 4  # of the cap: no exception takes pins and backlogs past this
SMALL = 1 / 8  # of the cap
REQUEST = 1 / 3  # of the cap: a campaign with less input is a request
MINOR = 1 / 16  # of a task's largest input, in bytes per reader: a smaller one does not lead
TICK_S, RETRY_S, TRIES = 600, 60, 8  # housekeeping, and the bound on every search
STRAGGLER = 3  # times the usual run time: the attempt gets a duplicate

TAPE, OWED, READING, STAGED = range(4)


@dataclass(eq=False, slots=True)
class Group(GroupTurns):
    share: float | None
    lent: int = 0  # bytes booked for its requests that are still booked
    promised: int = 0  # bytes promised to its requests since the line was drawn
    running: Counter[str] = field(default_factory=Counter)  # attempts, by pool
    slot_use: dict[str, float] = field(default_factory=dict)  # its part of each over the last day


@dataclass(eq=False, slots=True)
class Account:
    """A production has an account of its own. The requests of one group that have the same pools
    and priority share an account, so that a flood of requests is limited like one campaign.
    """

    backlog: int = 0
    committed: int = 0


@dataclass(eq=False, slots=True)
class Campaign(CampaignTurns):
    terms: Declaration
    group: Group
    may_step_aside: bool
    since: float
    lends: bool  # the choice: files read for others are kept only for its open tasks
    account: Account = field(default_factory=Account)
    tasks: list["Task"] = field(default_factory=list)
    line: deque["Task"] = field(default_factory=deque)  # its part of the line
    skipped: list["Task"] = field(default_factory=list)  # taken from that, for a sick sharer
    ready: deque["Task"] = field(default_factory=deque)
    claims: Counter[int] = field(default_factory=Counter)  # file -> its unfinished readers
    pending: Counter[int] = field(default_factory=Counter)  # file -> its unopened linked readers
    owed: dict[int, dict[int, float]] = field(default_factory=dict)  # cartridge -> debt -> gain
    unread: int = 0  # bytes not yet booked
    shared: int = 0  # of those, what other campaigns read too
    held: int = 0  # bytes booked, whoever else claims them
    pinned: int = 0  # of those, its pins, less the guests
    unready: int = 0  # bytes of open tasks that wait for tape
    backlog: int = 0
    working: int = 0  # bytes of the running attempts
    stuck: int = 0  # the part of its backlog that is over those, at the last tick
    volume: int = 0  # bytes of all its inputs
    promised: int = 0  # its part of its group's
    left: int = 0  # tasks, as are the next two
    opened: int = 0
    running: int = 0
    failures: int = 0  # in a row
    failing_s: float = 0  # when the first of those began; an older attempt does not end the row
    seen: float = 0  # a moving count of commits,
    seen_s: float = 0  # their run times,
    seen_bytes: float = 0  # and their inputs
    probe_s: float = 0
    began_s: float = 0
    slot_ticket: int = 0


@dataclass(eq=False, slots=True)
class Task:
    campaign: Campaign
    number: int
    inputs: list[int]
    leads: list[int]  # the first is on its home: the cartridge with most of its input
    weight: int  # its part of its inputs, which it may share with the campaign's other tasks
    turn: float = math.inf  # in the line; infinite at the end, where its room is promised
    unbooked: int = 0
    missing: int = 0
    open: bool = False
    done: bool = False
    queued: bool = False
    attempts: tuple[Attempt, ...] = ()

    @property
    def linked(self) -> bool:
        return len(self.inputs) > 1


class Obstacle(NamedTuple):
    """Why a task cannot open: for lack of room, a sharer's backlog, too many pins, or its turn."""

    cause: str
    whose: Campaign


class State(World):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        spec = tomllib.loads((folder / "scenario.toml").read_text())
        self.options: dict[str, dict[str, Any]] = {c["name"]: c for c in spec["campaign"]}
        self.all_chose = spec["buffer"].get("keep_for") == "started"
        listed = spec.get("group", [])
        self.groups = {group["name"]: Group(group["share"]) for group in listed}
        self.listed, self.rest = len(listed), 1 - sum(group["share"] for group in listed)
        self.drives: int = self.library["drives"]
        self.rate: float = self.library["drive_bytes_per_s"]
        self.toll_s: float = 2 * (self.library["mount_s"] + self.library["unmount_s"])
        files = len(self.size)
        self.shelf: list[list[int]] = [[] for _ in range(self.cartridges)]  # files by position
        self.index = [0] * files
        for file in sorted(range(files), key=self.position.__getitem__):
            self.index[file] = len(self.shelf[self.cartridge[file]])
            self.shelf[self.cartridge[file]].append(file)
        self.state = bytearray(files)
        self.readers: dict[int, list[Task]] = defaultdict(list)
        self.owners: dict[int, list[Campaign]] = defaultdict(list)
        self.pending = [0] * files  # unopened, linked readers
        self.unread = self.booked = self.pinned = self.unready = self.backlog = 0
        self.tickets = count(1)

    def share_of(self, group: Group) -> float:
        return group.share or self.rest / (len(self.groups) - self.listed or 1)
