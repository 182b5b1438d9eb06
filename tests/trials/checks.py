"""Checkers that stand outside the core. They believe the nodes' disks and the durable log."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.interface import Ready
from carousel.protocol.base import EPOCH_SHIFT, Message
from carousel.protocol.storage import Copy, Delete, Directory, Removed, Staged, StorageHello
from carousel.protocol.tape import Recall
from carousel.protocol.worker import Assign, Report
from carousel.sim.clock import Clock
from carousel.sim.storage import StorageNode
from carousel.sim.wire import Fate, Node, Observer, Reason
from carousel.sim.workers import OUTPUT_COPIES, Run
from tests.trials.books import CLAIMING, Account, Books
from tests.trials.sites import Declaration, RandomSite

RELEASE_LIMIT_S = 300
BRIEF_FAULT_S = 10  # a node that is out of use for less has no file read again
FAULT_MEMORY_S = 100  # one that relapses is judged by all its absences in this time


class Violation(Exception):
    """The core broke a rule. `rule` is short and the same for every breach of it."""

    def __init__(self, rule: str, detail: str) -> None:
        super().__init__(f"{rule}: {detail}")
        self.rule = rule


def require(holds: object, rule: str, detail: str) -> None:
    if not holds:
        raise Violation(rule, detail)


@dataclass(slots=True)
class _Stay:
    copy: Copy
    node: StorageNode
    idle_since_s: float | None = None  # unclaimed, with a leader in reach all the while
    # Brought back; or released or replaced while its node was away. The leader is excused for
    # not counting on it only until the node has listed it: it has then kept it or sent its delete.
    out_of_sight: bool = False
    returned: bool = False  # it was gone from the disk, and a rollback brought it back
    known_whole: set[int] = field(default_factory=set)  # to the leaders of these epochs


class Checker(Observer):
    def __init__(self, site: RandomSite) -> None:
        self.books, self.clock = Books(site), Clock()
        self.batch_s = 0.0  # a directory tells of an absence up to this long after it began
        self._absences: defaultdict[str, list[list[float]]] = defaultdict(list)  # starts and ends
        self._greeted: defaultdict[int, set[str]] = defaultdict(set)  # by each epoch's leader
        self._replaceable: Counter[str] = Counter()  # a node's copies below this may be read again
        self.storage: dict[str, StorageNode] = {}
        self.seen: Counter[str] = Counter()  # so that a test can show what its seeds reached
        self.exact_space = True  # until a fault hides from the leader what a disk holds
        self.exact_reads = True  # until two leaders can each make a copy
        self.sole_copies_lost: set[int] = set()  # attempts whose last output copy a fault took
        self.dispensable: set[int] = set()  # winners that the nodes need no longer keep
        self.followers: list[Callable[[r.Record], None]] = []  # further checks of each record
        self.overseers: list[Callable[[int, Ready, bool], None]] = []  # and of each Ready
        self._site = site
        self._stays: dict[int, _Stay] = {}
        self._homes: dict[int, str] = {}  # the node of every copy that there has been
        self._listed: defaultdict[int, list[_Stay]] = defaultdict(list)  # since each epoch's step
        self._absent: set[str] = set()  # the storage nodes that the latest directory left unused
        self._silent: set[str] = set()
        self._doubted: set[int] = set()  # copies that a leader had reason to give up
        self._condemned: set[int] = set()  # copies that a leader has decided to delete
        # What each epoch's leader has been told is whole, and has not condemned: by copy, the
        # file and the node. And the copies that were condemned while it had another within reach.
        self._told: defaultdict[int, dict[int, tuple[int, str]]] = defaultdict(dict)
        self._ordered_under: dict[int, int] = {}  # by copy: the share that its node had then
        self._spares: set[int] = set()
        self._floors: Counter[str] = Counter()  # of write-offs, durable or not
        self._inputs: dict[int, list[int]] = {}  # the copies given to each attempt
        self._runs: dict[int, Run] = {}
        self._fates: defaultdict[tuple[str, int], Counter[str]] = defaultdict(Counter)
        self._refused: set[int] = set()

    def admitted(self, node: StorageNode, copy: Copy, now: float) -> None:
        self._begin(_Stay(copy, node))

    def resurrected(self, node: StorageNode, copy: Copy, was_gone: bool) -> None:
        """A disk's past has brought back a copy."""
        self._begin(_Stay(copy, node, out_of_sight=True, returned=was_gone))

    def ever_gone(self, copy: int) -> bool:
        return copy not in self._stays or self._stays[copy].returned

    def _begin(self, stay: _Stay) -> None:
        """Promise 3, and one recall for a file at a time."""
        copy = stay.copy
        used_bytes = sum(other.used_bytes for other in self.storage.values())
        cap_bytes = self._site.scenario.cap_bytes
        require(used_bytes <= cap_bytes, "over the cap", f"{used_bytes} of {cap_bytes} bytes")
        self._homes[copy.copy] = stay.node.name
        for other in self._stays.values():
            if other.copy.file == copy.file:
                spare = not (self._given_up(other) or self._given_up(stay))
                require(not (spare and self.exact_reads), "recalled twice", f"{copy}, {other.copy}")
        self._stays[copy.copy] = stay
        self.seen["reads"] += 1

    def overflowed(self, node: StorageNode, copy: int) -> None:
        """The leader sets space aside first, so a refusal means that it freed some twice.
        Unless it has lowered the share since: a read can outrun the order that takes it back.
        """
        shrunk = node.share_bytes < self._ordered_under.get(copy, 0)
        excused = shrunk or not self.exact_space
        require(excused, "space credited twice", f"{node.name} refused copy {copy}")

    def deleted(self, copy: Copy, reason: Reason, whole: bool) -> None:
        """Promise 1."""
        stay = self._stays[copy.copy]
        name, books = stay.node.name, self.books
        # A campaign is accepted without waiting for the deletes sent to a written-off node.
        if not whole or name in books.written_off or copy.copy < books.destroyed_floors[name]:
            return
        if copy.copy < books.file_floors.get(copy.file, 0):
            return
        if reason == "lost" and copy.copy in self._spares:
            return
        task = books.promised_to(copy.file)
        was_gone = stay.returned and books.recorded_as_gone(copy.copy)
        was_gone |= copy.copy < books.floors[name]
        if task and reason == "lost" and was_gone and books.joined(copy.file):
            self.seen["returned copies written off"] += 1
            return
        require(task is None, "early delete", f"{copy} on {name} was {reason}, but {task} reads it")

    def removed(self, copy: Copy, now: float, reason: Reason) -> None:
        del self._stays[copy.copy]

    def collected(self, node: StorageNode, attempt: int) -> None:
        """A winner's output may leave a node only if it is safe on two others."""
        if attempt in self.dispensable:
            return
        if any(attempt in account.winners.values() for account in self.books.accounts):
            others = [n for n in self.holders(attempt) if n is not node]
            safe = len(others) >= OUTPUT_COPIES or not self.exact_space
            require(safe and others, "winner collected", f"attempt {attempt} on {node.name}")

    def started(self, run: Run) -> None:
        attempt = run.attempt
        self._runs[attempt.attempt] = run
        self._fates[run.script.name, attempt.task]["started"] += 1
        self.seen["runs"] += 1
        account = self.books.account(run.script.name)
        if account and attempt.task < len(account.states):
            wanted = account.declared.inputs[attempt.task]
            given = [wanted.file for wanted in attempt.inputs]
            require(given == wanted, "wrong inputs", f"{attempt} should read {wanted}")
            pools = account.declared.spec.pools
            require(not pools or run.worker.pool in pools, "wrong pool", f"{attempt}")

    def settled(self, run: Run, fate: Fate, now: float) -> None:
        """Promise 2, as the workers hear it."""
        attempt = run.attempt
        self._fates[run.script.name, attempt.task][fate] += 1
        account = self.books.account(run.script.name)
        won = account is not None and account.winners.get(attempt.task) == attempt.attempt
        if fate == "committed":
            require(won, "accepted but not durable", f"{attempt}")
        elif fate == "duplicate":
            require(not won, "winner refused", f"{attempt}")
            self._refused.add(attempt.attempt)

    def heard(self, epoch: int, message: Message) -> None:
        told = self._told[epoch]
        if isinstance(message, StorageHello):
            self._greeted[epoch].add(message.name)
        if isinstance(message, StorageHello | Removed):
            gone = message.copies if isinstance(message, Removed) else self._on(message.name, told)
            for number in gone:
                told.pop(number, None)
        if isinstance(message, Staged | StorageHello):
            for copy in message.copies if isinstance(message, Staged) else message.staged:
                told[copy.copy] = copy.file, self._homes[copy.copy]
                self._excuse_twins(copy)
                if stay := self._stays.get(copy.copy):
                    stay.known_whole.add(epoch)
                    if isinstance(message, StorageHello) and stay.node.peer:
                        self._listed[epoch].append(stay)
        elif isinstance(message, Report):
            for ended in message.ended:
                if ended.outcome == "input":
                    self._doubted.update(self._inputs[ended.attempt])

    def decided(self, epoch: int, ready: Ready, deposed: bool, linked: set[str]) -> None:
        """`linked` are the storage nodes whose connections this leader has not seen end."""
        self.exact_reads &= not (deposed and ready.eager)
        for oversee in self.overseers:
            oversee(epoch, ready, deposed)
        for stay in self._listed.pop(epoch, ()):
            stay.out_of_sight &= deposed
        for record in ready.records:
            if isinstance(record, r.WrittenOff) and record.node < len(self.books.nodes):
                self._floors[self.books.nodes[record.node]] = record.floor
        for _, message in ready.eager + ready.sends:
            if isinstance(message, Directory):
                self._silent = {node.name for node in message.nodes if node.silent}
                self._absent = {node.name for node in message.nodes if not node.accepting}
                self._note_absences()
            elif isinstance(message, Recall) and message.reads:
                for read in message.reads:
                    self._ordered_under[read.copy] = self.storage[read.node].share_bytes
                self._excuse_absent(epoch, max(read.copy for read in message.reads))
            elif isinstance(message, Assign):
                self._inputs |= {a.attempt: [i.copy for i in a.inputs] for a in message.attempts}
            elif isinstance(message, Delete):
                self._condemned.update(message.copies)
                if not message.unless_whole:
                    self._judge_spares(self._told[epoch], message.copies, linked - self._silent)
                for copy in message.copies:
                    if copy not in self._stays or epoch not in self._stays[copy].known_whole:
                        self._doubted.add(copy)

    @staticmethod
    def _on(name: str, told: dict[int, tuple[int, str]]) -> list[int]:
        return [number for number, (_, home) in told.items() if home == name]

    def _judge_spares(
        self, told: dict[int, tuple[int, str]], copies: list[int], in_reach: set[str]
    ) -> None:
        """A copy is a spare only if, as its delete is sent, the leader can serve another."""
        files = {number: told.pop(number)[0] for number in copies if number in told}
        servable = {file for file, home in told.values() if home in in_reach}
        self._spares.difference_update(copies)
        self._spares.update(number for number, file in files.items() if file in servable)

    def _excuse_twins(self, copy: Copy) -> None:
        """A leader that is told of a whole copy stops counting on any other that is away."""
        for stay in self._stays.values():
            if stay.copy.file == copy.file and stay.copy.copy != copy.copy:
                stay.out_of_sight |= stay.node.name in self._absent or not stay.node.peer

    def _note_absences(self) -> None:
        for name in self.storage:
            spans = self._absences[name]
            lasts = bool(spans) and spans[-1][1] == math.inf
            if lasts and name not in self._absent:
                spans[-1][1] = self.clock.now
            elif not lasts and name in self._absent:
                spans.append([self.clock.now - self.batch_s, math.inf])

    def _excuse_absent(self, epoch: int, copy: int) -> None:
        """Reads may replace the copies of a node that has long been out of use, or never met."""
        now = self.clock.now
        for name in self._absent:
            spans = [span for span in self._absences[name] if span[1] > now - FAULT_MEMORY_S]
            absent_s = sum(min(end, now) - start for start, end in spans)
            if absent_s >= BRIEF_FAULT_S or name not in self._greeted[epoch]:
                self._replaceable[name] = max(self._replaceable[name], copy)

    def durable(self, record: r.Record) -> None:
        self.seen[type(record).__name__] += 1
        if isinstance(record, r.Committed):
            tasks = [(result.campaign, result.task) for result in record.results]
            require(len(set(tasks)) == len(tasks), "two winners", f"in one record: {tasks}")
            for result in record.results:
                self._check_commit(
                    self.books.accounts[result.campaign], result.task, result.attempt
                )
        elif isinstance(record, r.PhaseChanged):
            self.seen[record.phase.name] += 1
            spec = self.books.accounts[record.campaign].declared.spec
            allowed = record.phase != Phase.ASIDE or spec.may_step_aside
            require(allowed, "stood aside without leave", spec.name)
        elif isinstance(record, r.TasksChanged):
            self.seen[record.state.name] += 1
            if record.state == TaskState.HELD:
                self._check_holds(
                    self.books.accounts[record.campaign], r.unpack(record.tasks).tolist()
                )
        self.books.apply(record)
        for follow in self.followers:
            follow(record)
        for stay in self._stays.values():
            if not stay.node.peer and not self.books.claimed(stay.copy.file):
                stay.out_of_sight = True
            self._check_census(stay)
        total_bytes = self.books.shares.total()
        require(
            total_bytes <= self._site.scenario.cap_bytes, "over the cap", f"{self.books.shares}"
        )

    def _check_census(self, stay: _Stay) -> None:
        number, books = stay.copy.copy, self.books
        if books.recorded_as_gone(number) and number in stay.node.staged:
            untrue = not stay.returned and number >= books.floors[stay.node.name]
            require(not untrue, "false census", f"{stay.copy} has never left {stay.node.name}")

    def _check_commit(self, account: Account, task: int, attempt: int) -> None:
        what = f"task {task} of {account.declared.spec.name}, attempt {attempt}"
        require(task not in account.winners, "two winners", what)
        live = account.phase == Phase.ACTIVE and account.states[task] in CLAIMING
        require(live, "commit of a withdrawn task", what)
        run = self._runs.get(attempt)
        ran = run and (run.script.name, run.attempt.task) == (account.declared.spec.name, task)
        require(run and ran and not run.failing, "commit without a result", what)
        require(attempt not in self._refused, "winner refused", what)
        copies = zip(self._inputs[attempt], account.declared.inputs[task], strict=True)
        fresh = all(copy >= self.books.file_floors.get(file, 0) for copy, file in copies)
        require(fresh, "commit from an old content", what)
        stored = self.holders(attempt) or attempt in self.sole_copies_lost
        require(stored, "commit without an output", what)
        self.seen["commits"] += 1
        self.seen["commits across a failover"] += (
            attempt >> EPOCH_SHIFT < max(self._runs) >> EPOCH_SHIFT
        )

    def _check_holds(self, account: Account, tasks: list[int]) -> None:
        spec = account.declared.spec
        for task in tasks:
            fates = self._fates[spec.name, task]
            earned = fates["failed"] > spec.retries or fates["started"] - fates["failed"] > 1
            require(earned, "held without cause", f"task {task} of {spec.name}: {dict(fates)}")

    def holders(self, attempt: int) -> list[StorageNode]:
        return [node for node in self.storage.values() if attempt in node.outputs]

    def _given_up(self, stay: _Stay) -> bool:
        copy, name = stay.copy.copy, stay.node.name
        gone = name in self.books.written_off or copy < max(
            self._floors[name], self._replaceable[name]
        )
        gone |= copy in stay.node.arriving and not stay.node.alive
        gone |= copy < self.books.file_floors.get(stay.copy.file, 0)
        return gone or stay.out_of_sight or copy in self._condemned or copy in self._doubted

    def check_releases(self, now: float, served: Callable[[Node], bool]) -> None:
        """Promise 4. Call it often: the clock of each copy starts at the first look."""
        for stay in self._stays.values():
            whole = stay.copy.copy in stay.node.staged
            if not whole or self.books.claimed(stay.copy.file) or not served(stay.node):
                stay.idle_since_s = None
            elif stay.idle_since_s is None:
                stay.idle_since_s = now
            else:
                prompt = now - stay.idle_since_s < RELEASE_LIMIT_S
                require(prompt, "slow release", f"{stay.copy} on {stay.node.name}")

    def check_refusal(self, declared: Declaration, reason: str) -> None:
        """A refusal is false if the tasks fit when simply run in the user's order."""
        sizes, shares = self._site.sizes, self._site.shares
        last = {file: task for task, inputs in enumerate(declared.inputs) for file in inputs}
        held: set[int] = set()
        peak_bytes = 0
        for task, inputs in enumerate(declared.inputs):
            held.update(inputs)
            peak_bytes = max(peak_bytes, sum(sizes[file] for file in held))
            held -= {file for file in inputs if last[file] == task}
        # Each share may be left with a gap too small for the next file.
        gaps_bytes = len(shares) * max(sizes)
        fits = peak_bytes + gaps_bytes < self._site.scenario.cap_bytes
        require(not fits, "false refusal", f"{peak_bytes} bytes would do, yet: {reason}")
        self.seen["refusals"] += 1

    def check_catalog(self, catalog: Catalog, whose: str) -> None:
        """It agrees with the books, and no claim has outlived its task."""
        require(len(catalog.campaigns) == len(self.books.accounts), "catalog differs", whose)
        for campaign, account in zip(catalog.campaigns, self.books.accounts, strict=True):
            winners = {task: int(campaign.attempt[task]) for task in account.winners}
            same = campaign.state.tolist() == account.states and winners == account.winners
            require(same, "catalog differs", f"{campaign.name} in {whose}")
        for file, claims in enumerate(catalog.files.claims.tolist()):
            due = sum(len(account.claimants(file)) for account in self.books.accounts)
            require(claims == due, "claims differ", f"file {file} has {claims} in {whose}")

    def half_staged(self) -> int:
        """How many open tasks have some of their inputs on disk, but not all."""
        on_disk = {stay.copy.file for stay in self._stays.values()}
        return sum(
            state == TaskState.OPEN and 0 < len(on_disk.intersection(inputs)) < len(inputs)
            for account in self.books.accounts
            for state, inputs in zip(account.states, account.declared.inputs, strict=True)
        )

    def unsafe_outputs(self) -> list[int]:
        """Winners with fewer than two copies, but for those that faults left with none."""
        winners = (attempt for a in self.books.accounts for attempt in a.winners.values())
        counts = {attempt: len(self.holders(attempt)) for attempt in winners}
        return [
            attempt
            for attempt, count in counts.items()
            if count < OUTPUT_COPIES and attempt not in self.sole_copies_lost
            if attempt not in self.dispensable
        ]
