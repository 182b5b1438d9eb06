#!/usr/bin/env python3
"""A recall policy with no plan, no settings and no foresight. NOTES.md gives its rules.

Windows say who may book room, shares say for whom a free drive works, and debts say where it goes.

open     a task for all of whose inputs room is booked
debt     a file that is booked and not yet read
lead     an input at which a passing drive opens the task
lane     the unread files that have one set of campaigns as readers
closed   a campaign that may open nothing; a crowded one only gets no new visit

usage: policy.py SCENARIO TRACE_DIR
"""

import math
import sys
from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from functools import reduce
from operator import or_
from pathlib import Path

import numpy as np
import polars as pl
from numpy.typing import NDArray
from world import Attempt, Declaration, World

Flags = NDArray[np.bool_]

# Windows
RESERVED = 1 / 2  # of the cap: divided among the campaigns by their declared bytes
BORROW = 4.0  # a campaign may pass its reserve by this many times the common room still free
BACKLOG = 1 / 4  # of its reserve plus the common room: what may wait for a slot
RESTART = 2 / 3  # of the backlog's limit: above this a campaign gets no new visit
REFILL = 0.9  # of its window: likewise
CAUTION = 4.0  # bytes to commit for each that sick campaigns hold, to earn half of the rest
SEED = 1 / 4  # of that rest: counted as committed from the start
SPILL = 3 / 4  # of the common room: for whole lanes that a closed campaign would block
# Shares
SHORT_FIRST = 2.0  # a campaign's weight is its unread bytes to minus this power
PRIORITY = 16.0  # times this for each step of priority, on drives and on slots
CRITICAL = 0.8  # of the drives' remaining work: with more slot time left a campaign is fed first
USABLE = 3 / 4  # of the cap: what one campaign's running tasks can expect to hold
SMALL = 1 / 32  # of all declared bytes: a smaller campaign's visits read only its own files
UNFAIR = 4.0  # a campaign takes a drive from one that is this many times better served
SLOW = 3.0  # times its best run time per byte: a slower campaign is sick
PROBATION = 3 / 4  # of its life: a campaign that was sick for longer is served last
# Order
MINOR = 1 / 16  # of the task's largest input, both in bytes per reader
STRAY = 1 / 16  # of the usual ties: an input or a task with fewer lies far from its kind
EARLY = 1 / 8  # of the cap: inputs that lead no task and are read in passing
# Housekeeping
TICK_S = 600  # how often estimates are renewed
PATIENCE_S, RETRY_S = 220, 55  # how long a mounted drive waits for room, and in what steps
BREAKER = 8  # failures in a row after which a campaign runs one attempt at a time
STRAGGLER = 3.0  # times the run time that its input predicts: the attempt gets a duplicate,
DUPLICATES = 0.02  # for at most this part of the attempts
TRIES = 32  # cartridges tried for one campaign and one drive
GOLDEN = (5**0.5 - 1) / 2  # mixes cartridges that are otherwise alike
LIMIT_S = 400 * 86_400  # a run that is stuck ends here

UNREAD, BOOKED, READING, STAGED = range(4)


@dataclass(eq=False, slots=True)
class Campaign:
    name: str
    bit: int
    priority: int
    pools: list[str]
    since: float
    rank: int = 0  # of its priority among those of the active campaigns, from the lowest
    declared: int = 0  # bytes, as are the next seven
    volume: int = 0  # the inputs of all its tasks
    reserve: float = 0
    unread: int = 0  # not yet booked
    held: int = 0  # booked, on disk or running, whoever else claims them too
    backlog: int = 0  # of the tasks that wait for a slot
    peak: int = 0  # the most that it has held
    committed: int = 0
    tasks: list["Task"] = field(default_factory=list)
    claims: dict[int, int] = field(default_factory=dict)  # file -> its unfinished readers
    ready: deque["Task"] = field(default_factory=deque)
    due: deque["Task"] = field(default_factory=deque)  # to open as soon as its window allows
    left: int = 0  # tasks
    opened: int = 0  # of those
    running: int = 0
    failures: int = 0  # in a row
    seen: float = 0  # a moving count of commits,
    seen_s: float = 0  # their run times,
    seen_bytes: float = 0  # and their inputs
    best: float = math.inf  # the least `seconds_per_byte` so far
    sick_s: float = 0
    down_s: float = 0  # of that, with none of its pools up
    appetite: float = math.inf  # the drives that its pools can keep up with
    stalled: bool = False  # no pool of its own is up, or its breaker has tripped
    sick: bool = False  # stalled or slow
    critical: bool = False
    probation: bool = False

    @property
    def seconds_per_byte(self) -> float:
        return self.seen_s / self.seen_bytes if self.seen_bytes else 0.0


@dataclass(eq=False, slots=True)
class Task:
    campaign: Campaign
    number: int
    inputs: list[int]
    leads: list[int]  # the inputs at which a drive may open it
    awaits: list[int]  # shared inputs whose other readers lie elsewhere: it opens after them
    home: int  # the cartridge with most of its input
    volume: int
    weight: int  # its part of its inputs, which it may share with the campaign's other tasks
    missing: int = 0
    open: bool = False
    done: bool = False
    queued: bool = False
    stake: float = 0  # its part of the bytes that are pinned for unopened tasks,
    stake_s: float = 0  # and of those times the moment of their booking
    attempts: tuple[Attempt, ...] = ()


@dataclass(eq=False, slots=True)
class Visit:
    drive: int
    cartridge: int
    since: float
    campaign: Campaign
    age: float = 0  # it leaves out second reads for campaigns that came later than this
    cursor: int = 0  # an index into the cartridge's files
    head: int = 0
    waited_s: float = 0
    errand: bool = False  # it reads what is owed, and looks for nothing more


@dataclass(slots=True)
class Lane:
    """The unread files that have one set of campaigns as readers."""

    members: list[Campaign]
    leads: NDArray[np.int32]  # by cartridge: how many are a lead input
    size: int = 0
    files: int = 0


class Policy(World):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        files = len(self.size)
        self.rate: float = self.library["drives"] * self.library["drive_bytes_per_s"]
        self.state = bytearray(files)
        self.mask = [0] * files  # the campaigns that claim each file
        self.lead = bytearray(files)  # whether it is a lead input of some task
        self.was_read = bytearray(files)
        self.readers: dict[int, list[Task]] = defaultdict(list)
        self.shelf: list[list[int]] = [[] for _ in range(self.cartridges)]  # files by position
        self.index = [0] * files
        for file in np.argsort(self.position, kind="stable").tolist():
            self.index[file] = len(self.shelf[self.cartridge[file]])
            self.shelf[self.cartridge[file]].append(file)
        self.campaigns: dict[str, Campaign] = {}
        self.active: list[Campaign] = []
        self.lanes: dict[int, Lane] = {}
        self.booked = 0  # bytes; never above the cap
        self.early: set[int] = set()
        self.early_bytes = 0
        self.debts: dict[int, dict[int, float]] = {}  # cartridge -> file -> bytes that it holds up
        self.fronts: set[int] = set()  # owed files that are a lead input of an open task
        self.stakes = np.zeros((2, self.cartridges))  # sums of `stake` and `stake_s`, by home
        self.tiebreak = np.arange(self.cartridges) * GOLDEN % 1
        self.visits: dict[int, Visit] = {}  # by cartridge
        self.mounted = np.zeros(self.cartridges, np.bool_)
        self.barren = np.zeros(self.cartridges, np.bool_)  # tried in vain since the last tick
        self.idle = list(range(self.library["drives"]))
        self.attempts: dict[Attempt, Task] = {}
        self.closed = self.crowded = self.hungry = self.sick = 0  # masks of campaigns
        self.spilling: set[int] = set()  # lanes
        self.next_look = 0.0
        self.ticking = False

    # Arrivals change no decision that has been made: they add claims and move the reserves.

    def arrived(self, declaration: Declaration) -> None:
        name, priority, pools = declaration.name, declaration.priority, declaration.pools
        campaign = Campaign(name, 1 << len(self.campaigns), priority, pools, self.now)
        self.campaigns[name] = campaign
        self.active.append(campaign)
        campaign.claims = dict(Counter(declaration.file.tolist()))
        campaign.tasks = self.describe(campaign, declaration)
        campaign.left = len(campaign.tasks)
        leads = {file for task in campaign.tasks for file in task.leads}
        for file in campaign.claims:
            unread = self.state[file] == UNREAD
            if unread and self.mask[file]:
                self.count_in_lane(file, -1)
            self.mask[file] |= campaign.bit
            self.lead[file] |= file in leads
            campaign.declared += self.size[file]
            if unread:
                self.count_in_lane(file, 1)
            else:
                campaign.held += self.size[file]
        for task in campaign.tasks:
            campaign.volume += task.volume
            for file in task.inputs:
                self.readers[file].append(task)
                task.missing += self.state[file] != STAGED
            if not task.missing:
                self.make_ready(task)
            elif any(self.is_due(task, file) for file in task.inputs):
                campaign.due.append(task)
        for task in campaign.tasks:
            for file in task.inputs:
                if self.state[file] != UNREAD and not task.open and file not in task.leads:
                    self.add_stake(task, file)
        self.divide()
        if not self.ticking:
            self.tick()

    def describe(self, campaign: Campaign, declaration: Declaration) -> list[Task]:
        """The tasks, each with its home, its lead inputs and the inputs that it awaits.

        An input does not lead if it is minor (small, or shared by many) or a stray (on a cartridge
        that has little else to do with the task's home). A task awaits a minor input if that
        input's readers are gathered on some cartridges and the task's home is not one of them.
        """
        file = declaration.file.tolist()
        size, on = [self.size[f] for f in file], [self.cartridge[f] for f in file]
        part, major, here, home, peers = map(pl.col, ("part", "major", "on", "home", "peers"))
        tasks = pl.col("task").n_unique()
        tied = tasks.over("low", "high") > (STRAY * tasks.over("home")).clip(1)
        table = (
            pl.DataFrame({"task": declaration.task, "file": file, "size": size, "on": on})
            .with_columns(part=pl.col("size") / pl.len().over("file"))
            .with_columns(top=part.max().over("task"))
            .with_columns(major=part >= MINOR * pl.col("top").mean().over("file"))
            .with_columns(major=major | (part == pl.col("top")))
            .with_columns(bulk=(part * major).sum().over("task", "on"))
            .with_columns(home=here.get(pl.col("bulk").arg_max()).over("task"))
            .with_columns(low=pl.min_horizontal(here, home), high=pl.max_horizontal(here, home))
            .with_columns(
                leads=major & ((here == home) | tied), peers=pl.len().over("file", "home")
            )
            .with_columns(awaits=~major & (peers < STRAY * peers.max().over("file")))
            .group_by("task", maintain_order=True)
            .agg(
                "file",
                pl.col("file").filter("leads").alias("leads"),
                pl.col("file").filter("awaits").alias("awaits"),
                home.first(),
                pl.col("size").sum(),
                part.sum().cast(pl.Int64),
            )
        )
        return [Task(campaign, *row) for row in table.iter_rows()]

    def count_in_lane(self, file: int, sign: int) -> None:
        mask, size = self.mask[file], sign * self.size[file]
        if mask not in self.lanes:
            members = [c for c in self.active if c.bit & mask]
            self.lanes[mask] = Lane(members, np.zeros(self.cartridges, np.int32))
        lane = self.lanes[mask]
        lane.size += size
        lane.files += sign
        lane.leads[self.cartridge[file]] += sign * self.lead[file]
        for campaign in lane.members:
            campaign.unread += size
        if not lane.files:
            del self.lanes[mask]

    # Windows: who may book room.

    def divide(self) -> None:
        """Renew ranks and reserves. No reserve is far above what its campaign could use."""
        declared = sum(c.declared for c in self.active)
        priorities = sorted({c.priority for c in self.active})
        for c in self.active:
            c.rank = priorities.index(c.priority)
            c.reserve = RESERVED * self.cap * c.declared / declared
            c.peak = max(c.peak, c.held)
            if c.seen:
                c.reserve = min(c.reserve, max(2 * self.rate * c.seen_s / c.seen, c.peak))

    def set_gates(self) -> None:
        """Close the campaigns that are over their window or backlog, and find what may spill."""
        room, stuck = float(self.cap - self.booked), 0
        for c in self.active:
            stuck += c.held * c.sick
            if c.held < c.reserve and not c.sick:
                room -= c.reserve - c.held
        room, stuck = max(room, 0), min(stuck, self.booked)
        self.closed = self.crowded = self.hungry = 0
        for c in self.active:
            window = c.reserve + BORROW * room
            if (others := stuck - c.held * c.sick) > 0:
                proof = c.committed + SEED * (self.cap - others) + 1
                window = min(window, (self.cap - others + 1) * proof / (proof + CAUTION * others))
            waiting = c.backlog / (BACKLOG * (c.reserve + room))
            full = max(waiting, c.held / window) if c.opened else 0
            if full > 1 or (c.stalled and c.opened):
                self.closed |= c.bit
            if c.bit & self.closed or waiting > RESTART or full > REFILL:
                self.crowded |= c.bit
            elif waiting < RESTART / 2:
                self.hungry |= c.bit
        self.spilling.clear()
        if self.crowded:
            spare = SPILL * room
            for size, mask in sorted(
                (lane.size, mask)
                for mask, lane in self.lanes.items()
                if mask & self.crowded and mask & ~self.closed and len(lane.members) > 1
            ):
                if (spare := spare - size) < 0:
                    break
                self.spilling.add(mask)

    def passes(self, mask: int, shut: int) -> bool:
        return not mask & shut or mask in self.spilling

    def try_open(self, task: Task) -> bool:
        """Book room for all the task's inputs, or for none. The drives owe what is booked."""
        unread = [file for file in task.inputs if self.state[file] == UNREAD]
        if unread and (
            task.campaign.bit & self.closed
            or not all(self.passes(self.mask[file], self.closed) for file in unread)
            or self.booked + sum(self.size[file] for file in unread) > self.cap
        ):
            return False
        self.mark_open(task)
        for file in unread:
            self.book(file)
        for file in task.inputs:
            if self.state[file] == BOOKED:
                self.debts[self.cartridge[file]][file] += task.weight / task.missing
        if not task.awaits:
            self.fronts.update(file for file in task.leads if self.state[file] == BOOKED)
        return True

    def mark_open(self, task: Task) -> None:
        task.open = True
        task.campaign.opened += 1
        if task.stake:
            self.stakes[:, task.home] -= task.stake, task.stake_s

    def book(self, file: int) -> None:
        size = self.size[file]
        for campaign in self.lanes[self.mask[file]].members:
            campaign.held += size
        self.count_in_lane(file, -1)
        self.state[file] = BOOKED
        self.booked += size
        self.debts.setdefault(self.cartridge[file], {})[file] = 0
        for task in self.readers[file]:
            if not task.open and file not in task.leads:
                self.add_stake(task, file)

    def add_stake(self, task: Task, file: int) -> None:
        """The file stays for a task that is not open, which draws the drives to the task's home."""
        stake = self.size[file] / len(self.readers[file])
        task.stake += stake
        task.stake_s += stake * self.now
        self.stakes[:, task.home] += stake, stake * self.now

    def open_at(self, file: int) -> None:
        """Open the tasks that this file leads, except those that await another input."""
        for task in self.readers[file]:
            if not task.open and file in task.leads:
                too_soon = any(self.state[other] == UNREAD for other in task.awaits)
                if not (too_soon and task.campaign.opened):
                    self.try_open(task)

    def is_due(self, task: Task, file: int) -> bool:
        """Whether this input, if it is on disk, is a reason to open the task from wherever."""
        if file in task.awaits:
            return all(self.state[other] == STAGED for other in task.awaits)
        return file in task.leads and self.state[file] == STAGED

    def open_due(self) -> None:
        self.set_gates()
        for campaign in self.active:
            for _ in range(len(campaign.due)):
                if campaign.bit & self.closed:
                    break
                if (task := campaign.due.popleft()).open:
                    continue
                if self.try_open(task):
                    self.set_gates()
                else:
                    campaign.due.append(task)

    # Shares: for whom a free drive works.

    def observe(self) -> None:
        """Estimate again how fast each campaign can go, and how long it has been sick."""
        drives_s = sum(lane.size for lane in self.lanes.values()) / self.rate
        for c in self.active:
            down = not any(map(self.pool_is_up, c.pools))
            if c.seen >= BREAKER:
                c.best = min(c.best, c.seconds_per_byte)
            c.stalled = down or c.failures >= BREAKER
            c.sick = c.stalled or c.seconds_per_byte > SLOW * c.best
            c.down_s += TICK_S * down
            c.sick_s += TICK_S * c.sick
            life_s = self.now - c.since + TICK_S
            if c.seen:
                # Little's law, for its slots and for the buffer: bytes of tape a second.
                slots = sum(self.slots[pool] for pool in c.pools)
                by_slots = slots / c.seconds_per_byte * c.declared / c.volume
                pace = min(by_slots, USABLE * self.cap * c.seen / c.seen_s)
                uptime = 1 - min(c.down_s / life_s, PROBATION)
                c.appetite = pace / self.library["drive_bytes_per_s"]
                c.critical = (c.unread + c.held) / (pace * uptime) > CRITICAL * drives_s
            c.probation = c.sick_s > PROBATION * life_s and not c.critical
        self.sick = sum(c.bit for c in self.active if c.sick)

    def served(self, campaign: Campaign, drives: int) -> float:
        """How well it would be served with so many drives: weighted shortest-first."""
        weight = PRIORITY ** (campaign.rank + campaign.critical)
        return float(drives * max(campaign.unread, 1) ** SHORT_FIRST / weight)

    def claimants(self) -> list[Campaign]:
        """All campaigns, the one with the best claim to another drive first."""
        drives = Counter(visit.campaign for visit in self.visits.values())
        return sorted(
            self.active,
            key=lambda c: (c.probation, drives[c] > c.appetite, self.served(c, drives[c] + 1)),
        )

    def is_express(self, campaign: Campaign) -> bool:
        """Whether its visits read only its own files. That costs the others a second mount."""
        small = campaign.declared < SMALL * sum(c.declared for c in self.active)
        behind = campaign.critical and campaign.appetite < self.library["drives"]
        return bool(small or campaign.rank or behind)

    def candidates(self, campaign: Campaign) -> tuple[float, Flags] | None:
        """The cartridges that it may visit: first those with files that its elders want too."""
        if campaign.bit & self.crowded:
            return None
        by_age: dict[float, Flags] = {}
        for mask, lane in self.lanes.items():
            if mask & campaign.bit and self.passes(mask, self.crowded):
                age = lane.members[0].since
                by_age[age] = by_age.get(age, False) | (lane.leads > 0)
        for age in sorted(by_age):
            if (there := by_age[age] & ~self.mounted & ~self.barren).any():
                return age, there
        return None

    # Order: which cartridge, and which file.

    def worst_debt(self, campaign: Campaign) -> int | None:
        """The cartridge on a shelf that frees most of its bytes for each second of a drive."""
        toll = PATIENCE_S * self.library["drive_bytes_per_s"]
        gain = {
            cartridge: sum(owed.values()) / (toll + sum(self.size[file] for file in owed))
            for cartridge, owed in self.debts.items()
            if cartridge not in self.visits and any(self.mask[f] & campaign.bit for f in owed)
        }
        return max(gain, key=gain.__getitem__, default=None)

    def kin_is_owed(self, campaign: Campaign) -> bool:
        """Whether a campaign that shares files with it has debts. It then rides with that one."""
        kin = reduce(or_, (mask for mask in self.lanes if mask & campaign.bit), 0)
        shelved = (owed for cartridge, owed in self.debts.items() if cartridge not in self.visits)
        return any(self.mask[file] & kin for owed in shelved for file in owed)

    def choose(self, drive: int) -> Visit | None:
        """The best claimant's debts come first, and then a new cartridge for it."""
        self.open_due()
        for campaign in self.claimants():
            age, there = self.candidates(campaign) or (0, None)
            if (debt := self.worst_debt(campaign)) is not None:
                # Where open tasks lead on to others that are wanted, the drive goes on.
                front = [self.index[file] for file in self.debts[debt] if file in self.fronts]
                if front and there is not None and there[debt]:
                    return Visit(drive, debt, self.now, campaign, age, min(front))
                return Visit(drive, debt, self.now, campaign, errand=True)
            if there is None or (not self.is_express(campaign) and self.kin_is_owed(campaign)):
                continue
            score = np.where(there, self.attraction(), -np.inf)
            for _ in range(min(TRIES, int(there.sum()))):
                visit = Visit(drive, int(score.argmax()), self.now, campaign, age)
                if self.next_file(visit) is not None:
                    return visit
                score[visit.cartridge], self.barren[visit.cartridge] = -np.inf, True
        return None

    def attraction(self) -> NDArray[np.float64]:
        """Go where unopened tasks have pinned bytes for longest, else where least is gated."""
        unread, gated = np.zeros((2, self.cartridges))
        for mask, lane in self.lanes.items():
            unread += lane.leads
            if not self.passes(mask, self.crowded):
                gated += lane.leads
        byte_s = ((self.now + TICK_S) * self.stakes[0] - self.stakes[1]) * (self.stakes[0] > 1)
        score: NDArray[np.float64] = byte_s / np.maximum(unread, 1) - gated - self.tiebreak
        return score

    def next_file(self, visit: Visit) -> int | None:
        """The next file ahead that is owed or can be booked, or else the first owed one behind."""
        shelf, campaign = self.shelf[visit.cartridge], visit.campaign
        wanted = 0
        if not visit.errand:
            narrow = self.is_express(campaign) and not self.crowded & ~self.sick & ~campaign.bit
            wanted = campaign.bit if narrow else -1
        for index in range(visit.cursor, len(shelf)):
            file = shelf[index]
            mask = self.mask[file]
            if self.state[file] == UNREAD and mask and self.passes(mask, self.closed):
                if not self.lead[file]:
                    self.read_early(file)
                elif mask & wanted and not (
                    self.was_read[file] and self.lanes[mask].members[0].since > visit.age
                ):
                    self.open_at(file)
            if self.state[file] == BOOKED:
                visit.cursor = index
                return file
        if owed := self.debts.get(visit.cartridge):
            visit.cursor = min(self.index[file] for file in owed)
            return shelf[visit.cursor]
        return None

    def read_early(self, file: int) -> None:
        """Book in passing a file that would otherwise cost a mount of its own."""
        size = self.size[file]
        if self.early_bytes + size <= EARLY * self.cap and self.booked + size <= self.cap:
            self.early.add(file)
            self.early_bytes += size
            self.book(file)

    def summon(self) -> None:
        """End one visit early for a pressing campaign that is short of work and of drives."""
        if any(map(self.drive_is_up, self.idle)):
            return
        visits = [visit for visit in self.visits.values() if not visit.errand]
        drives = Counter(visit.campaign for visit in visits)
        for c in self.claimants():
            pressing = (c.critical or self.is_express(c)) and c.bit & self.hungry
            if pressing and not c.probation and drives[c] < c.appetite and self.candidates(c):
                bar = UNFAIR * self.served(c, drives[c] + 1)
                victims = [
                    visit
                    for visit in visits
                    if self.served(visit.campaign, drives[visit.campaign]) > bar
                    and not self.mask[self.shelf[visit.cartridge][visit.cursor]] & c.bit
                ]
                if victims:
                    victim = min(victims, key=lambda v: len(self.debts.get(v.cartridge, ())))
                    victim.errand = True
                return

    # Drives.

    def mount(self) -> None:
        for drive in [drive for drive in self.idle if self.drive_is_up(drive)]:
            if (visit := self.choose(drive)) is None:
                self.next_look = self.now + RETRY_S
                return
            self.idle.remove(drive)
            self.visits[visit.cartridge], self.mounted[visit.cartridge] = visit, True
            self.at(self.now + self.library["mount_s"], self.advance, visit)

    def advance(self, visit: Visit) -> None:
        if self.drive_is_up(visit.drive):
            self.set_gates()
            if (file := self.next_file(visit)) is not None:
                visit.waited_s = 0
                travel_s = self.travel_s(visit.head, file)
                visit.head = self.position[file]
                self.at(self.now + travel_s, self.begin_read, visit, file)
                return
            if self.worth_waiting(visit):
                visit.waited_s += RETRY_S
                self.at(self.now + RETRY_S, self.advance, visit)
                return
        visit.errand = True
        free_at = self.unmount(visit.drive, visit.cartridge, visit.since, visit.head)
        self.at(free_at, self.unmounted, visit)

    def worth_waiting(self, visit: Visit) -> bool:
        """Whether only its campaign's window stops it, and no debt needs the drive."""
        campaign = visit.campaign
        if visit.errand or visit.waited_s >= PATIENCE_S:
            return False
        ahead = self.shelf[visit.cartridge][visit.cursor :]
        return not self.debts.keys() - self.visits.keys() and any(
            self.state[f] == UNREAD and self.lead[f] and self.mask[f] == campaign.bit for f in ahead
        )

    def begin_read(self, visit: Visit, file: int) -> None:
        if not self.drive_is_up(visit.drive):
            self.advance(visit)
            return
        self.open_at(file)
        self.state[file], self.was_read[file] = READING, True
        self.fronts.discard(file)
        del self.debts[visit.cartridge][file]
        if not self.debts[visit.cartridge]:
            del self.debts[visit.cartridge]
        visit.head += self.size[file]
        self.at(self.read(visit.drive, file), self.staged, visit, file)

    def staged(self, visit: Visit, file: int) -> None:
        self.state[file] = STAGED
        for task in self.readers[file]:
            task.missing -= 1
            if not task.missing:
                self.make_ready(task)
            elif not task.open and self.is_due(task, file):
                task.campaign.due.append(task)
        self.advance(visit)

    def unmounted(self, visit: Visit) -> None:
        del self.visits[visit.cartridge]
        self.mounted[visit.cartridge] = False
        self.idle.append(visit.drive)
        self.next_look = self.now

    # Slots.

    def make_ready(self, task: Task, first: bool = False) -> None:
        if not task.open:
            self.mark_open(task)
        campaign = task.campaign
        task.queued = True
        (campaign.ready.appendleft if first else campaign.ready.append)(task)
        campaign.backlog += task.weight

    def dispatch(self) -> None:
        """A free slot goes to the campaign that runs fewest tasks for its priority."""
        waiting = [c for c in self.active if c.ready]
        for pool in dict.fromkeys(p for c in waiting for p in c.pools if self.free[p]):
            while self.free[pool] and self.pool_is_up(pool):
                able = [
                    c
                    for c in waiting
                    if c.ready and pool in c.pools and (c.failures < BREAKER or not c.running)
                ]
                if not able:
                    break
                campaign = min(able, key=lambda c: (c.running + 1) / PRIORITY**c.rank)
                task = campaign.ready.popleft()
                task.queued = False
                campaign.backlog -= task.weight
                if not task.done:
                    attempt = self.start(campaign.name, task.number, pool)
                    self.attempts[attempt] = task
                    task.attempts += (attempt,)
                    campaign.running += 1

    def ended(self, attempt: Attempt, outcome: str) -> None:
        task = self.attempts.pop(attempt)
        campaign = task.campaign
        task.attempts = tuple(other for other in task.attempts if other is not attempt)
        campaign.running -= 1
        if outcome == "committed":
            campaign.failures = 0
            campaign.seen = 0.99 * campaign.seen + 1
            campaign.seen_s = 0.99 * campaign.seen_s + self.now - attempt.since
            campaign.seen_bytes = 0.99 * campaign.seen_bytes + task.volume
            self.commit(task)
        elif outcome != "duplicate":
            campaign.failures += outcome == "failed"
            if not task.queued and not task.attempts:
                self.make_ready(task)

    def commit(self, task: Task) -> None:
        campaign = task.campaign
        task.done = True
        for other in task.attempts:
            self.stop(other, "duplicate")
        for file in task.inputs:
            campaign.claims[file] -= 1
            if not campaign.claims[file]:
                campaign.held -= self.size[file]
                self.mask[file] &= ~campaign.bit
                if not self.mask[file]:
                    self.release(file)
        campaign.committed += task.weight
        campaign.opened -= 1
        campaign.left -= 1
        if not campaign.left:
            self.active.remove(campaign)
            self.divide()

    def release(self, file: int) -> None:
        self.state[file] = UNREAD
        self.lead[file] = False
        self.booked -= self.size[file]
        del self.readers[file]
        if file in self.early:
            self.early.remove(file)
            self.early_bytes -= self.size[file]
        self.remove(file)

    def duplicate_stragglers(self) -> None:
        doubled = sum(len(t.attempts) > 1 or t.queued for t in self.attempts.values())
        spare = 2 * max(DUPLICATES * len(self.attempts), 2) - doubled
        for attempt, task in list(self.attempts.items()):
            usual_s = task.volume * task.campaign.seconds_per_byte
            late = usual_s and self.now - attempt.since > STRAGGLER * usual_s
            if late and spare > 0 and len(task.attempts) == 1 and not task.queued:
                self.make_ready(task, first=True)
                spare -= 2

    def tick(self) -> None:
        self.ticking = bool(self.active)
        if self.ticking:
            self.barren[:] = False
            self.observe()
            self.divide()
            self.duplicate_stragglers()
            self.open_due()
            self.summon()
            self.at(self.now + TICK_S, self.tick)

    def decide(self) -> None:
        self.dispatch()
        if self.idle and self.now >= self.next_look:
            self.mount()


def main() -> int:
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    policy = Policy(Path(sys.argv[1]))
    policy.run(LIMIT_S)
    policy.save(Path(sys.argv[2]))
    for campaign in policy.active:
        print(f"{campaign.name} is stuck with {campaign.left} tasks left", file=sys.stderr)
    return bool(policy.active)


if __name__ == "__main__":
    sys.exit(main())
