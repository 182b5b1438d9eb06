"""Checkers that stand outside the core. They believe the nodes' disks and the durable log."""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.interface import Ready
from carousel.protocol.base import EPOCH_SHIFT, Message
from carousel.protocol.listing import staged_in, unpack
from carousel.protocol.storage import Copy, Delete, Directory, Removed, Staged, StorageHello
from carousel.protocol.worker import Assign
from carousel.sim.clock import Clock
from carousel.sim.observer import Observer
from carousel.sim.storage import StorageNode
from carousel.sim.wire import Fate, Node, Reason
from carousel.sim.workers import OUTPUT_COPIES, Run
from tests.trials.books import CLAIMING, Account, Books
from tests.trials.fences import Fences
from tests.trials.recalls import Recalls
from tests.trials.sites import Declaration, RandomSite
from tests.trials.sums import wrong_sums

RELEASE_LIMIT_S = 300
LOST_WORKERS = 5  # after which a task is held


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
    idle_s: float = 0  # unclaimed, with a leader in reach
    idle_at: float | None = None  # the last look, if it found that
    returned: bool = False  # it was gone from the disk, and a rollback brought it back


class Checker(Observer):
    def __init__(self, site: RandomSite) -> None:
        self.books, self.clock = Books(site), Clock()
        self.storage: dict[str, StorageNode] = {}
        self.seen: Counter[str] = Counter()  # so that a test can show what its seeds reached
        self.recalls = Recalls(self.books, self.storage)
        self.sole_copies_lost: set[int] = set()  # attempts whose last output copy a fault took
        self.dispensable: set[int] = set()  # winners that the nodes need no longer keep
        self.followers: list[Callable[[r.Record], None]] = []  # further checks of each record
        self.overseers: list[Callable[[int, Ready, bool], None]] = []  # and of each Ready
        self._site = site
        self._stays: dict[int, _Stay] = {}
        self._homes: dict[int, str] = {}  # the node of every copy that there has been
        self._silent: defaultdict[int, set[str]] = defaultdict(set)  # to each epoch's leader
        # What each epoch's leader has been told is whole, and has not condemned: by copy, the
        # file and the node. And the copies that were condemned while it had another within reach.
        self._told: defaultdict[int, dict[int, tuple[int, str]]] = defaultdict(dict)
        self._spares: set[int] = set()
        self._were_mirrors: set[int] = set()
        self._inputs: dict[int, list[int]] = {}  # the copies given to each attempt
        self._runs: dict[int, Run] = {}
        self._unsettled: dict[int, Run] = {}
        self._fates: defaultdict[tuple[str, int], Counter[str]] = defaultdict(Counter)
        self._refused: set[int] = set()
        self._fences = Fences(self.books)
        self.followers.append(self._fences.durable)

    def admitted(self, node: StorageNode, copy: Copy, now: float) -> None:
        twins = self.recalls.admitted(copy)
        require(not twins, "recalled twice", f"{copy}, beside {twins}")
        self._begin(_Stay(copy, node))

    def promoted(self, node: StorageNode, copy: Copy, now: float) -> None:
        """A mirror is an ordinary copy now. The log's lists of the copies never had it."""
        self.admitted(node, copy, now)
        self._were_mirrors.add(copy.copy)

    def resurrected(self, node: StorageNode, copy: Copy, was_gone: bool) -> None:
        """A disk's past has brought back a copy."""
        self.recalls.resurrected(copy, was_gone)
        self._begin(_Stay(copy, node, returned=was_gone))

    def ever_gone(self, copy: int) -> bool:
        return copy not in self._stays or self._stays[copy].returned

    def _begin(self, stay: _Stay) -> None:
        """Promise 3."""
        copy = stay.copy
        used_bytes = sum(other.used_bytes for other in self.storage.values())
        cap_bytes = self._site.scenario.cap_bytes
        require(used_bytes <= cap_bytes, "over the cap", f"{used_bytes} of {cap_bytes} bytes")
        self._homes[copy.copy] = stay.node.name
        self._stays[copy.copy] = stay
        self.seen["reads"] += 1

    def overflowed(self, node: StorageNode, copy: int) -> None:
        """The leader sets space aside first, so a refusal means that it freed some twice."""
        excused = self.recalls.had_room(node, copy)
        require(excused, "space credited twice", f"{node.name} refused copy {copy}")

    def deleted(self, copy: Copy, reason: Reason, whole: bool) -> None:
        """Promise 1."""
        stay = self._stays[copy.copy]
        name, books = stay.node.name, self.books
        if not whole or copy.copy < books.destroyed_floors[name]:
            return
        if copy.copy < books.file_floors.get(copy.file, 0):
            return
        if reason == "lost" and copy.copy in self._spares:
            return
        task = books.promised_to(copy.file, is_evicted=reason == "evicted")
        if reason == "evicted":
            self._judge_eviction(copy)
        was_gone = stay.returned and books.recorded_as_gone(copy.copy)
        was_gone |= copy.copy < books.floors[name]
        if task and reason == "lost" and was_gone and books.joined(copy.file):
            self.seen["returned copies written off"] += 1
            return
        if task and self._fences.cover(name, copy.copy):
            counted = copy.copy in self._told[max(self._told)]
            require(not counted, "early delete", f"{copy} was written off, and is counted on")
            self.seen["copies deleted after their write-off"] += 1
            return
        require(task is None, "early delete", f"{copy} on {name} was {reason}, but {task} reads it")

    def _judge_eviction(self, copy: Copy) -> None:
        """The file must have served another campaign, and no task that needs it may be running."""
        self.seen["evictions"] += 1
        readers = [it for it in self.books.accounts if copy.file in it.readers]
        is_served = any(not it.claimants(copy.file) for it in readers)
        require(is_served, "early delete", f"{copy} was evicted, and no campaign is done with it")
        for run in self._unsettled.values():
            account, attempt = self.books.account(run.script.name), run.attempt
            reads_it = run.end_s > self.clock.now and copy.copy in self._inputs[attempt.attempt]
            is_needed = account and attempt.task in account.claimants(copy.file)
            require(not (reads_it and is_needed), "early delete", f"{attempt} lost {copy}")

    def removed(self, copy: Copy, now: float, reason: Reason) -> None:
        del self._stays[copy.copy]

    def collected(self, node: StorageNode, attempt: int) -> None:
        """A winner's output may leave a node only if it is safe on two others."""
        if attempt in self.dispensable:
            return
        if any(attempt in account.winners.values() for account in self.books.accounts):
            others = [n for n in self.holders(attempt) if n is not node]
            safe = len(others) >= OUTPUT_COPIES
            require(safe, "winner collected", f"attempt {attempt} on {node.name}")

    def started(self, run: Run) -> None:
        attempt = run.attempt
        self._runs[attempt.attempt] = self._unsettled[attempt.attempt] = run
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
        self._unsettled.pop(attempt.attempt, None)
        self._fates[run.script.name, attempt.task][fate] += 1
        account = self.books.account(run.script.name)
        won = account is not None and account.winners.get(attempt.task) == attempt.attempt
        if fate == "committed":
            require(won, "accepted but not durable", f"{attempt}")
        elif fate == "duplicate":
            require(not won, "winner refused", f"{attempt}")
            self._refused.add(attempt.attempt)

    def repeating(self) -> set[str]:
        """The campaigns of which some task has run more than once."""
        return {name for (name, _), fates in self._fates.items() if fates["started"] > 1}

    def heard(self, epoch: int, peer: int, message: Message) -> None:
        self.recalls.heard(epoch, peer, message)
        told = self._told[epoch]
        if isinstance(message, StorageHello | Removed):
            gone = message.copies if isinstance(message, Removed) else self._on(message.name, told)
            for number in gone:
                told.pop(number, None)
        if isinstance(message, Staged | StorageHello):
            for copy in (
                message.copies if isinstance(message, Staged) else unpack(staged_in(message))
            ):
                told[copy.copy] = copy.file, self._homes[copy.copy]

    def decided(self, epoch: int, ready: Ready, deposed: bool, linked: set[str]) -> None:
        """`linked` are the storage nodes whose connections this leader has not seen end."""
        if not deposed:  # or nothing excuses its deletes
            self._fences.decided(epoch, ready)
        self.recalls.decided(epoch, ready, self.clock.now)
        for oversee in self.overseers:
            oversee(epoch, ready, deposed)
        for _, message in ready.eager + ready.sends:
            if isinstance(message, Directory):
                self._silent[epoch] = {node.name for node in message.nodes if node.silent}
            elif isinstance(message, Assign):
                self._inputs |= {
                    a.attempt: [i.copy for i in a.inputs if not i.part] for a in message.attempts
                }
            elif isinstance(message, Delete) and not message.unless_whole:
                self._judge_spares(self._told[epoch], message.copies, linked - self._silent[epoch])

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
            if record.phase == Phase.ASIDE:
                self._check_leave(record)
        elif isinstance(record, r.TasksChanged):
            self.seen[record.state.name] += 1
            if record.cause == r.Cause.YIELDED:
                self._check_leave(record)
                states = self.books.accounts[record.campaign].states
                were = {states[task] for task in r.unpack(record.tasks).tolist()}
                require(were <= set(CLAIMING[1:]), "yielded a task that was not held", f"{record}")
            if record.state == TaskState.HELD:
                self._check_holds(
                    self.books.accounts[record.campaign], r.unpack(record.tasks).tolist()
                )
        self.books.apply(record)
        for follow in self.followers:
            follow(record)
        for stay in self._stays.values():
            self._check_census(stay)
        total_bytes = self.books.shares.total()
        require(
            total_bytes <= self._site.scenario.cap_bytes, "over the cap", f"{self.books.shares}"
        )

    def _check_leave(self, record: r.PhaseChanged | r.TasksChanged) -> None:
        declared = self.books.accounts[record.campaign].declared
        patience_s = self.books.patience_s(record.campaign)
        age_s = record.at - self.books.declared_at[record.campaign]
        allowed = patience_s is not None and max(age_s, 0) >= patience_s
        require(allowed, "stood aside without leave", declared.spec.name)
        self.seen["yields of held tasks" if isinstance(record, r.TasksChanged) else "yields"] += 1

    def _check_census(self, stay: _Stay) -> None:
        number, books = stay.copy.copy, self.books
        is_listed = number not in self._were_mirrors
        if is_listed and books.recorded_as_gone(number) and number in stay.node.staged:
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
            earned = (
                fates["failed"] > spec.retries or fates["started"] - fates["failed"] >= LOST_WORKERS
            )
            require(earned, "held without cause", f"task {task} of {spec.name}: {dict(fates)}")

    def holders(self, attempt: int) -> list[StorageNode]:
        return [node for node in self.storage.values() if attempt in node.outputs]

    def check_releases(self, now: float, served: Callable[[Node], bool]) -> None:
        """Promise 4. Call it often: a copy's clock runs between looks that find it due."""
        for stay in self._stays.values():
            whole = stay.copy.copy in stay.node.staged
            if not whole or self.books.claimed(stay.copy.file):
                stay.idle_s, stay.idle_at = 0, None
            elif not served(stay.node):
                stay.idle_at = None
            else:
                stay.idle_s += 0 if stay.idle_at is None else now - stay.idle_at
                stay.idle_at, prompt = now, stay.idle_s < RELEASE_LIMIT_S
                require(prompt, "slow release", f"{stay.copy} on {stay.node.name}")

    def check_refusal(self, declared: Declaration, reason: str, room_bytes: int) -> None:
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
        fits = peak_bytes + gaps_bytes < room_bytes
        require(not fits, "false refusal", f"{peak_bytes} bytes would do, yet: {reason}")
        self.seen["refusals"] += 1

    def check_catalog(self, catalog: Catalog, whose: str) -> None:
        """It agrees with the books, and no claim has outlived its task."""
        require(len(catalog.campaigns) == len(self.books.accounts), "catalog differs", whose)
        for campaign, account in zip(catalog.campaigns, self.books.accounts, strict=True):
            winners = {task: int(campaign.attempt[task]) for task in account.winners}
            same = campaign.state.tolist() == account.states and winners == account.winners
            require(same, "catalog differs", f"{campaign.name} in {whose}")
        wrong = wrong_sums(catalog, self.books)
        require(not wrong, "sums differ", f"{wrong} in {whose}")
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
            if count < OUTPUT_COPIES and (count or attempt not in self.sole_copies_lost)
            if attempt not in self.dispensable
        ]
