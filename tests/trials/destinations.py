"""The places that outputs are delivered to, their owners' changes of mind, and their checks.

An output is one file, whose content is the number of its attempt.
"""

from collections import defaultdict
from collections.abc import Callable
from functools import partial
from random import Random

from carousel.core.catalog import records as r
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.engine import Engine
from carousel.core.interface import Commit, Lookup
from carousel.protocol import destination
from carousel.protocol.commands import Destination, DestinationChange
from carousel.protocol.storage import DeliverOutputs, OutputsDelivered, Parcel, Refusal, Version
from carousel.sim.clock import Clock
from carousel.sim.storage import StorageNode
from tests.trials.checks import Checker, require
from tests.trials.sites import APART, CLASHING, IN_PLACE, URLS

FOREIGN = -1  # the content of a file that somebody else put there


def draw_change(rng: Random, name: str) -> DestinationChange:
    return rng.choice(
        [
            DestinationChange(url=rng.choice(URLS)),
            DestinationChange(path=rng.choice([APART, IN_PLACE % name, CLASHING % name])),
            DestinationChange(drop=rng.random() < 0.5),
            DestinationChange(replace_superseded=True),
            DestinationChange(remove=True),
        ]
    )


def _path(template: str, campaign: str, task: str) -> str:
    return destination.render(template, campaign=campaign, task=task, file="out")


class Destinations:
    def __init__(self, clock: Clock, rng: Random, checker: Checker) -> None:
        self.files: defaultdict[str, dict[str, int]] = defaultdict(dict)  # by URL and path
        self.down: set[tuple[str, str]] = set()  # a URL, and a node that cannot reach it
        self.slow = False  # orders outlast their time limit
        self._clock, self._rng, self._checker = clock, rng, checker
        self._specs: list[Destination | None] = []  # this and the rest are by campaign, as durable
        self._names: list[str] = []
        self._tasks: list[list[str]] = []
        self._roots: list[int] = []
        self._dropped: set[int] = set()  # attempts

    def obstruct(self) -> Callable[[], None]:
        """Put a file in some output's way. The answer moves it away again."""
        wanted = [(n, spec) for n, spec in enumerate(self._specs) if spec]
        if not wanted:
            return lambda: None
        number, spec = self._rng.choice(wanted)
        path = _path(spec.path, self._names[number], self._rng.choice(self._tasks[number]))
        files = self.files[spec.url]
        files.setdefault(path, FOREIGN)
        return lambda: files.pop(path) if files.get(path) == FOREIGN else None

    def look_up(self, lookup: Lookup) -> list[Commit]:
        """As the ledger would answer."""
        accounts, number = self._checker.books.accounts, lookup.campaign
        commits = []
        for task in lookup.tasks.tolist():
            require(task in accounts[number].winners, "lookup ahead of the log", f"task {task}")
            commit = Commit(number, task, accounts[number].winners[task], 1, [])
            commit.superseded = [Commit(*old, 1, []) for old in self._earlier(number, task)]
            commits.append(commit)
        return commits

    def _earlier(self, number: int, task: int) -> list[tuple[int, int, int]]:
        """The campaign, task and attempt of each output that this task's supersedes."""
        name, accounts = self._tasks[number][task], self._checker.books.accounts
        return [
            (other, row, accounts[other].winners[row])
            for other in range(number)
            if self._roots[other] == self._roots[number] and name in self._tasks[other]
            for row in [self._tasks[other].index(name)]
            if row in accounts[other].winners
        ]

    def receive(self, node: StorageNode, order: DeliverOutputs) -> None:
        self._next(node, node.peer, order, OutputsDelivered(order.token, []), list(order.parcels))

    def _next(
        self,
        node: StorageNode,
        peer: int,
        order: DeliverOutputs,
        answer: OutputsDelivered,
        parcels: list[Parcel],
    ) -> None:
        """A parcel at a time, for as long as the connection lasts that brought the order."""

        def write() -> None:
            if node.peer != peer:
                return
            if (order.url, node.name) in self.down:
                answer.outage = "no route"
            else:
                self._write(node, order, parcels.pop(), answer)
            self._next(node, peer, order, answer, parcels)

        if parcels and not answer.outage:
            self._clock.after(self._rng.uniform(0, 200 if self.slow else 2), write)
        else:
            node.send(answer)

    def _write(
        self, node: StorageNode, order: DeliverOutputs, parcel: Parcel, answer: OutputsDelivered
    ) -> None:
        def placed(version: Version) -> tuple[str, int]:
            return _path(version.template, version.campaign, parcel.task), version.attempt

        files, (path, attempt) = self.files[order.url], placed(parcel.version)
        if attempt not in node.outputs and not parcel.leaving:
            answer.absent.append(attempt)
            return
        stale = set(map(placed, parcel.superseded)) & files.items()
        for old, _ in stale if order.replace_superseded else ():
            self._checker.seen["superseded files replaced"] += 1
            del files[old]
        if parcel.leaving or files.setdefault(path, attempt) == attempt:
            answer.delivered.append(attempt)
        else:
            self._checker.seen["deliveries refused"] += 1
            answer.refused.append(Refusal(attempt, "in the way", (path, files[path]) in stale))

    def durable(self, record: r.Record) -> None:
        """The books have it already."""
        if isinstance(record, r.Declared):
            number = len(self._specs)
            self._specs.append(record.spec.destination)
            self._names.append(record.spec.name)
            work = self._checker.books.accounts[number].declared.work
            self._tasks.append(work.tasks["task"].to_pylist())
            self._roots.append(number if record.parent is None else self._roots[record.parent])
        elif isinstance(record, r.TasksAdded):
            work = self._checker.books.accounts[record.campaign].declared.work
            self._tasks[record.campaign] = work.tasks["task"].to_pylist()
        elif isinstance(record, r.DestinationChanged):
            self._specs[record.campaign] = record.destination
        elif isinstance(record, r.OutputsFlagged) and record.flags & TaskFlag.DELIVERED:
            for task in r.unpack(record.tasks).tolist():
                self._check_delivery(record.campaign, task, record.flags)

    def _check_delivery(self, number: int, task: int, flags: TaskFlag) -> None:
        account, spec = self._checker.books.accounts[number], self._specs[number]
        what = f"task {task} of {self._names[number]}"
        standing = account.states[task] == TaskState.COMMITTED
        require(spec and (self._has(number, task) or not standing), "false delivery", what)
        self._checker.seen["deliveries"] += 1
        if flags & TaskFlag.DROPPED:
            require(spec.drop, "dropped without leave", what)
            self._dropped.add(account.winners[task])
            self._checker.dispensable.add(account.winners[task])

    def _has(self, number: int, task: int) -> bool:
        spec, winner = self._specs[number], self._checker.books.accounts[number].winners[task]
        path = _path(spec.path, self._names[number], self._tasks[number][task])
        return self.files[spec.url].get(path) == winner

    def lacking(self, number: int) -> list[int]:
        """The standing outputs that a node could send, and that the destination does not have."""
        account, checker = self._checker.books.accounts[number], self._checker
        return [
            task
            for task, attempt in account.winners.items()
            if self._specs[number] and account.states[task] == TaskState.COMMITTED
            if attempt not in checker.dispensable and checker.holders(attempt)
            if not self._has(number, task)
        ]

    def unfinished(self) -> str:
        """What is still to come, as the name of the rule that is broken if it never does."""
        if any(map(self.lacking, range(len(self._specs)))):
            return "outputs not delivered"
        if any(map(self._checker.holders, self._dropped)):
            return "outputs not dropped"
        return ""

    def check_figures(self, engine: Engine) -> None:
        """What the leader keeps count of is what its catalog holds."""
        for campaign in engine.context.catalog.campaigns:
            if campaign.destination:
                pairs = zip(campaign.state.tolist(), campaign.flags.tolist(), strict=True)
                settled = TaskFlag.DELIVERED | TaskFlag.DROPPED
                due = sum(s == TaskState.COMMITTED and not flags & settled for s, flags in pairs)
                counted = engine.outputs.deliveries.owed(campaign)
                require(counted == due, "deliveries miscounted", f"{counted} for {due}")

    def check_the_end(self) -> None:
        """No dropped output that still stands has gone from where it was delivered."""
        delivered = {attempt for files in self.files.values() for attempt in files.values()}
        for account in self._checker.books.accounts:
            for task, attempt in account.winners.items():
                kept = attempt in delivered or account.states[task] != TaskState.COMMITTED
                require(kept or attempt not in self._dropped, "dropped output lost", f"{attempt}")

    def cut_off(self, nodes: list[str]) -> Callable[[], None]:
        """One node, or all, cannot reach a destination. The answer ends that."""
        url = self._rng.choice(URLS)
        cuts = {(url, node) for node in self._rng.choice([nodes, self._rng.sample(nodes, 1)])}
        self.down |= cuts
        return partial(self.down.difference_update, cuts)
