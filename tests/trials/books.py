"""What the durable log means, worked out with plain sets and none of the catalog's code."""

import zlib
from array import array
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from itertools import accumulate

from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskState
from tests.trials.sites import Declaration, RandomSite

CLAIMING = (TaskState.OPEN, TaskState.HELD, TaskState.UNREADABLE)


@dataclass(slots=True)
class Account:
    declared: Declaration
    states: list[TaskState]
    phase: Phase = Phase.QUEUED
    settled: bool = False
    winners: dict[int, int] = field(default_factory=dict)  # by task
    # Tasks whose claims are back but not yet promised, since a delete may still be on its way.
    reopened: dict[int, r.TasksChanged | r.TasksAdded] = field(default_factory=dict)
    readers: dict[int, list[int]] = field(default_factory=dict)  # by file
    growing: bool = False
    waiting: str | None = None  # the blob of a longer task list

    def take_in(self, declared: Declaration) -> range:
        tasks, self.declared = range(len(self.states), len(declared.inputs)), declared
        for task in tasks:
            self.states.append(TaskState.OPEN)
            for file in declared.inputs[task]:
                self.readers.setdefault(file, []).append(task)
        return tasks

    @property
    def over(self) -> bool:
        done = (TaskState.COMMITTED, TaskState.ABANDONED, TaskState.SUPERSEDED)
        ended = all(state in done for state in self.states) and not (self.growing or self.waiting)
        return self.phase == Phase.CANCELLED or ended

    def claimants(self, file: int) -> list[int]:
        if self.phase != Phase.ACTIVE:
            return []
        return [task for task in self.readers.get(file, ()) if self.states[task] in CLAIMING]


class Books:
    def __init__(self, site: RandomSite) -> None:
        self.declarations = {declared.spec.name: declared for declared in site.campaigns}  # by blob
        self.deleted: set[int] = set()  # winners whose owners have deleted their outputs
        self.withdrawn: set[int] = set()  # winners whose revision a redo has withdrawn
        self.corrected: dict[str, list[int]] = {}  # the files of each blob that corrects some
        self.file_floors: dict[int, int] = {}  # copies below these have an old content
        self.accepted: set[int] = set()  # campaigns whose outputs stand though inputs have changed
        self.accounts: list[Account] = []
        self.nodes: list[str] = []
        self.shares: Counter[str] = Counter()
        self.floors: Counter[str] = Counter()  # copies below these were written off
        self.destroyed_floors: Counter[str] = Counter()  # and below these, for good
        self.written_off: set[str] = set()
        self.absent_s: dict[str, float] = {}
        self.groups: dict[str, str | None] = {}  # by owner
        self.owners: dict[int, str | None] = {}  # by campaign
        self.declared_at: dict[int, float] = {}  # likewise
        self.leave_s: dict[
            str, float | None
        ] = {}  # to hold others up: by group, and "" for the site
        self._census: Sequence[int] = [0]  # the next number then, and the copies on hand

    def account(self, name: str) -> Account | None:
        return next((a for a in self.accounts if a.declared.spec.name == name), None)

    def patience_s(self, campaign: int) -> float | None:
        """Return for how long the decisions in force let a campaign hold others up."""
        spec = (declared := self.accounts[campaign].declared).spec
        names = [account.declared.spec.name for account in self.accounts]
        owner = self.owners.get(names.index(declared.root or spec.name))  # a redo has its root's
        group = self.groups.get(owner) or spec.group
        decisions = self.leave_s.get(group), self.leave_s.get("")
        return 0 if spec.may_step_aside else next((s for s in decisions if s is not None), None)

    def claimed(self, file: int) -> bool:
        return any(account.claimants(file) for account in self.accounts)

    def readers_to_come(self, file: int) -> int:
        """In any phase, since a leader counts a claim before it is durable."""
        return sum(task not in a.winners for a in self.accounts for task in a.readers.get(file, ()))

    def joined(self, file: int) -> bool:
        """Whether a task reads it with another. Only such a file can leave no way to finish."""
        return any(
            len(a.declared.inputs[task]) > 1
            for a in self.accounts
            for task in a.readers.get(file, ())
        )

    def recorded_as_gone(self, copy: int) -> bool:
        return copy < self._census[0] and copy not in self._census[1:]

    def promised_to(self, file: int, *, is_evicted: bool = False) -> str | None:
        """A task that promise 1 says the file must be kept for."""
        for account in self.accounts:
            if is_evicted and account.declared.spec.keep_for == "started":
                continue
            for task in account.claimants(file) if account.settled else ():
                if task not in account.reopened:
                    return f"task {task} of {account.declared.spec.name}"
        return None

    def apply(self, record: r.Record) -> None:
        match record:
            case r.YieldAfter():
                self.leave_s[""] = record.seconds
            case r.GroupSet():
                self.leave_s[record.name] = record.yield_after_s
            case r.TokenIssued():
                self.groups[record.name] = record.group
            case r.OwnerChanged():
                self.owners[record.campaign] = record.owner
            case r.Declared():
                self.declared_at[len(self.accounts)] = record.at
                declared = self.declarations[record.blob]
                self.accounts.append(Account(declared, [], growing=record.patterns is not None))
                self.accounts[-1].take_in(declared)
            case r.TasksListed():
                self.accounts[record.campaign].waiting = record.blob
            case r.TasksAdded():
                account = self.accounts[record.campaign]
                tasks = account.take_in(self.declarations[record.blob])
                account.reopened |= dict.fromkeys(tasks if account.settled else (), record)
                account.waiting = None if account.waiting == record.blob else account.waiting
            case r.Closed():
                self.accounts[record.campaign].growing = False
            case r.OutdatedMarked():
                (self.accepted.discard if record.marked else self.accepted.add)(record.root)
            case r.FilesCorrected():
                self.file_floors |= dict.fromkeys(self.corrected[record.blob], record.floor)
            case r.PhaseChanged():
                account = self.accounts[record.campaign]
                account.settled &= record.phase == Phase.ACTIVE
                account.phase = record.phase
            case r.Settled():
                self.accounts[record.campaign].settled = True
            case r.TasksChanged():
                account = self.accounts[record.campaign]
                for task in r.unpack(record.tasks).tolist():
                    if account.states[task] not in CLAIMING:
                        account.reopened[task] = record
                    account.states[task] = record.state
            case r.Committed():
                for result in record.results:
                    self.accounts[result.campaign].states[result.task] = TaskState.COMMITTED
                    self.accounts[result.campaign].winners[result.task] = result.attempt
            case r.OutputsDeleted():
                winners = self.accounts[record.campaign].winners
                self.deleted.update(winners[task] for task in r.unpack(record.tasks).tolist())
            case r.NodeJoined(name=name):
                self.nodes += [name] * (name not in self.nodes)
                self.written_off.discard(name)
            case r.CopiesListed():
                steps = array("q", zlib.decompress(record.steps))
                self._census = [record.floor, *accumulate(steps)]
            case r.Absent():
                self.absent_s[self.nodes[record.node]] = record.seconds
            case r.ShareChanged():
                self.shares[self.nodes[record.node]] = record.share_bytes
            case r.WrittenOff():
                name = self.nodes[record.node]
                self.floors[name] = record.floor
                if record.destroyed:
                    self.destroyed_floors[name] = record.floor
                self.written_off.add(name)
                self.shares[name] *= not record.destroyed
