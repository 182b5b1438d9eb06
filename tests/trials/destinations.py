"""The places that outputs are delivered to, their owners' changes of mind, and their checks.

An output is one file, whose content is the number of its attempt.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from itertools import compress
from random import Random

from carousel.core.catalog import records as r
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.engine import Engine
from carousel.core.interface import Commit, Lookup
from carousel.protocol import delivery as m
from carousel.protocol import paths
from carousel.protocol.commands import Destination, DestinationChange
from carousel.sim.clock import Clock
from carousel.sim.storage import StorageNode
from tests.support.places import Place
from tests.trials.checks import Checker, require
from tests.trials.meanings import origin, root_of
from tests.trials.sites import APART, CLASHING, IN_PLACE, OWN, URLS

LATE_S = 100  # the mean delay of a request that outlives its order
FOREIGN = -1  # the content of a file that somebody else put there


def draw_change(rng: Random, name: str) -> DestinationChange:
    return rng.choice(
        [
            DestinationChange(url=rng.choice(URLS)),
            DestinationChange(path=rng.choice([APART, IN_PLACE % name, CLASHING % name])),
            DestinationChange(drop=rng.random() < 0.5),
            DestinationChange(path=OWN),
            DestinationChange(remove=True),
        ]
    )


class Destinations:
    forgetful = False  # a place that fails a manifest loses the files that none lists
    treacherous = False  # a place loses successors while their predecessors' removal is on its way

    def __init__(self, clock: Clock, rng: Random, checker: Checker) -> None:
        self.places: defaultdict[str, Place] = defaultdict(Place)  # by URL
        self.down: set[tuple[str, str]] = set()  # a URL, and a node that cannot reach it
        self.slow = False  # orders outlast their time limit
        self._clock, self._rng, self._checker = clock, rng, checker
        self._specs: list[Destination | None] = []  # this and the rest are by campaign, as durable
        self._names: list[str] = []
        self._tasks: list[list[str]] = []
        self._commits: dict[tuple[int, int], Commit] = {}  # by campaign and task
        self._doomed: set[tuple[int, str]] = set()  # attempts, each with the URL that it may leave
        self._dropped: set[int] = set()  # attempts
        self._by_mark: dict[str, Place] = {}  # those that have died, too
        self._known: dict[tuple[int, str], str] = {}  # marks, by campaign and URL
        self._seen: set[int] = set()  # attempts that were at a place when a node looked at it
        self._versions = defaultdict[tuple[str, int], list[int]](list)  # attempts, by root and task
        self._versions_of: dict[int, list[int]] = {}  # the same lists, by attempt
        self._unreplaced: set[int] = set()  # campaigns whose latest `collect` says so
        self._given_up: set[int] = set()  # attempts that such a `collect` has covered
        self._delivered: set[int] = set()  # attempts that the log says are at a place
        self._lost: set[int] = set()  # successors that a treacherous place has lost
        self._removed: set[int] = set()  # attempts whose files a `collect` has removed
        self._doomed_in = defaultdict[int, set[int]](set)  # attempts, by campaign

    def mark(self) -> None:
        """Make the places folders with marks."""
        self._by_mark = {f"first{n}": Place(f"first{n}") for n in range(len(URLS))}
        self.places |= zip(URLS, self._by_mark.values(), strict=True)

    def replace(self) -> None:
        """A folder that all know dies. An empty one takes its place, and gets the alarm's mark."""
        old = self.places[url := self._rng.choice(URLS)].mark
        if {mark for (_, its), mark in self._known.items() if its == url} == {old}:
            mark = f"new{len(self._by_mark)}{m.replacing(old)}"
            self.places[url] = self._by_mark[mark] = Place(mark)

    def _place_of(self, number: int) -> Place:
        """A campaign is judged by the folder that it knows, which may have died unnoticed."""
        mark = self._known.get((number, url := self._specs[number].url))
        return self._by_mark[mark] if mark else self.places[url]

    def obstruct(self) -> Callable[[], None]:
        """Put a file in some output's way. The answer moves it away again."""
        wanted = [(n, spec) for n, spec in enumerate(self._specs) if spec]
        if not wanted:
            return lambda: None
        number, spec = self._rng.choice(wanted)
        names = {"campaign": self._names[number], "task": self._rng.choice(self._tasks[number])}
        path = paths.render(spec.path, **names, file="out", output_id="x")
        place = self.places[spec.url]
        place.files.setdefault(path, FOREIGN)
        return lambda: place.files.pop(path) if place.files.get(path) == FOREIGN else None

    def look_up(self, lookup: Lookup) -> list[Commit]:
        """As the ledger would answer."""
        keys = [(lookup.campaign, task) for task in lookup.tasks.tolist()]
        require(all(key in self._commits for key in keys), "lookup ahead of the log", f"{keys}")
        return [replace(self._commits[key]) for key in keys]

    def receive(self, node: StorageNode, order: m.Order) -> None:
        if isinstance(order, m.DeliverOutputs):
            answer = m.OutputsDelivered(order.token, [])
            self._next(node, node.peer, order, answer, list(order.delivery_items))
        elif isinstance(order, m.RemoveFiles) and self.treacherous:
            self._lose_successors(order)
            delay_s = self._rng.choice([1, 1, 30, 300]) * self._rng.random()
            self._clock.after(delay_s, partial(self._run, node, node.peer, order))
        else:
            self._clock.after(self._delay_s() / 10, partial(self._run, node, node.peer, order))

    def _lose_successors(self, order: m.RemoveFiles) -> None:
        there = set(self.places[order.url].files.values())
        old = sorted({it.attempt for it in order.paths} & there - self._given_up)
        lost = {self._versions_of[it][-1] for it in old if self._rng.random() < 0.5}
        lost &= self._delivered.difference(old)
        self._lost |= lost
        for place in self.places.values():
            self._checker.seen["successors lost"] += len(lost.intersection(place.files.values()))
            place.files = {path: it for path, it in place.files.items() if it not in lost}

    def _last_versions(self) -> set[int]:
        """Return the lost successors that may stay on the nodes: a redo has taken their tasks,
        and has made nothing that stands.
        """
        there = {it for place in self.places.values() for it in place.files.values()}
        standing = {
            attempt
            for account in self._checker.books.accounts
            for task, attempt in account.winners.items()
            if account.states[task] == TaskState.COMMITTED
        }
        return {it for it in self._lost - there if standing.isdisjoint(self._versions_of[it])}

    def _check_removal(self, attempt: int) -> None:
        """A later version is on a node or at a place, unless a fault has taken its last copy.
        That holds when the removal lands, and still at the end.
        """
        self._removed.add(attempt)
        checker, versions = self._checker, self._versions_of[attempt]
        later = set(versions[versions.index(attempt) + 1 :])
        there = {it for place in self.places.values() for it in place.files.values()}
        left = later & (there | checker.sole_copies_lost) or any(map(checker.holders, later))
        require(left or attempt in self._given_up, "removed a last version", f"attempt {attempt}")

    def _delay_s(self) -> float:
        return self._rng.uniform(0, 200 if self.slow else 2)

    def _run(self, node: StorageNode, peer: int, order: m.Order) -> None:
        if node.peer != peer:  # its request was on its way, and lands at any time
            self._clock.after(self._rng.expovariate(1 / LATE_S), partial(self._land, order))
        elif (order.url, node.name) in self.down:
            if self.forgetful and isinstance(order, m.WriteManifest):
                self._forget(self.places[order.url])
            node.send(m.OrderDone(order.token, "no route"))
        else:
            node.send(answer := self._land(order))
            if isinstance(order, m.ReadBackOutputs):
                keys = [it.key for it in compress(order.delivery_items, answer.found)]
                keys = [it for it in keys if it.attempt not in order.only_checked]
                node.outputs |= {key.attempt: key for key in keys}
                self._checker.seen["outputs read back"] += len(keys)

    def _forget(self, place: Place) -> None:
        listed, before = place.standing(), len(place.files)
        place.files = {path: it for path, it in place.files.items() if it in listed}
        self._checker.seen["files forgotten"] += before - len(place.files)

    def _land(self, order: m.Order) -> m.OrderDone:
        place = self.places[order.url]
        if refusal := place.refusal(order):
            return refusal
        if isinstance(order, m.FindOutputs):
            self._seen |= {it.key.attempt for it in order.delivery_items} & set(
                place.files.values()
            )
        for it in order.paths if isinstance(order, m.RemoveFiles) else ():
            what = f"attempt {it.attempt}"
            require(it.output_id in place.tombstones, "removed with no tombstone", what)
            require((it.attempt, order.url) in self._doomed, "removed without leave", what)
        before = list(place.files.values())
        answer = place.run_order(order)
        self._checker.seen["files collected"] += len(before) - len(place.files)
        if len(place.files) < len(before):
            for attempt in set(before).difference(place.files.values()):
                self._check_removal(attempt)
        return answer

    def _next(
        self,
        node: StorageNode,
        peer: int,
        order: m.DeliverOutputs,
        answer: m.OutputsDelivered,
        delivery_items: list[m.DeliveryItem],
    ) -> None:
        """An item at a time, for as long as the connection lasts that brought the order. The one
        that was under way at its end may land much later.
        """

        def write() -> None:
            if node.peer != peer:
                late = partial(self._write, node, order, delivery_items.pop(), answer)
                self._clock.after(self._rng.expovariate(1 / LATE_S), late)
                return
            if (order.url, node.name) in self.down:
                answer.outage = "no route"
            elif refusal := self.places[order.url].refusal(order):
                answer.outage, answer.replaced = refusal.outage, refusal.replaced
            else:
                self._write(node, order, delivery_items.pop(), answer)
            self._next(node, peer, order, answer, delivery_items)

        if delivery_items and not answer.outage:
            self._clock.after(self._delay_s(), write)
        else:
            node.send(answer)

    def _write(
        self,
        node: StorageNode,
        order: m.DeliverOutputs,
        delivery_item: m.DeliveryItem,
        answer: m.OutputsDelivered,
    ) -> None:
        if self.places[order.url].refusal(order):
            return
        if delivery_item.holders and delivery_item.key.attempt not in node.outputs:
            answer.absent.append(delivery_item.key.attempt)
            return
        refused = len(answer.refused)
        self.places[order.url].archive(self._rng)
        self.places[order.url].deliver(order, delivery_item, answer)
        self._checker.seen["waits for tape"] += delivery_item.key.attempt in answer.archiving
        self._checker.seen["deliveries refused"] += len(answer.refused) - refused

    def durable(self, record: r.Record) -> None:
        """The books have it already."""
        self._note_versions(record)
        if isinstance(record, r.Declared):
            number = len(self._specs)
            self._specs.append(record.spec.destination)
            self._names.append(record.spec.name)
            work = self._checker.books.accounts[number].declared.work
            self._tasks.append(work.tasks["task"].to_pylist())
        elif isinstance(record, r.TasksAdded):
            work = self._checker.books.accounts[record.campaign].declared.work
            self._tasks[record.campaign] = work.tasks["task"].to_pylist()
        elif isinstance(record, r.Committed):
            self._commits |= {(x.campaign, x.task): Commit.of(x, record.at) for x in record.results}
        elif isinstance(record, r.OutputsFlagged) and record.flags & TaskFlag.DOOMED:
            account = self._checker.books.accounts[record.campaign]
            for task in r.unpack(record.tasks).tolist():
                standing = account.states[task] != TaskState.SUPERSEDED
                require(not standing, "standing output collected", f"task {task}")
                self._doomed.add((account.winners[task], self._specs[record.campaign].url))
        elif isinstance(record, r.FolderMarked):
            self._known[record.campaign, self._specs[record.campaign].url] = record.mark
        elif isinstance(record, r.FolderReplaced):
            self._known[record.campaign, record.place.rstrip("/")] = record.mark
            self._checker.seen["folders replaced"] += 1
        elif isinstance(record, r.DestinationChanged):
            self._specs[record.campaign] = record.destination
        elif isinstance(record, r.OutputsFlagged) and record.flags & TaskFlag.DELIVERED:
            there = self._there(record.campaign)
            for task in r.unpack(record.tasks).tolist():
                self._check_delivery(record.campaign, task, record.flags, there)
        elif isinstance(record, r.OutputsFlagged) and record.flags & TaskFlag.DROPPED:
            self._check_late_drop(record.campaign, r.unpack(record.tasks).tolist())

    def _note_versions(self, record: r.Record) -> None:
        accounts = self._checker.books.accounts

        def attempts(tasks: bytes) -> set[int]:
            return {accounts[record.campaign].winners[it] for it in r.unpack(tasks).tolist()}

        if isinstance(record, r.Committed):
            for it in record.results:
                key = root_of(accounts[it.campaign]), origin(accounts[it.campaign], it.task)
                self._versions[key].append(it.attempt)
                self._versions_of[it.attempt] = self._versions[key]
        elif isinstance(record, r.CollectGiven):
            (self._unreplaced.add if record.unreplaced else self._unreplaced.discard)(
                record.campaign
            )
        elif isinstance(record, r.OutputsFlagged) and record.flags & TaskFlag.DOOMED:
            self._doomed_in[record.campaign] |= attempts(record.tasks)
        elif isinstance(record, r.OutputsFlagged) and record.flags & TaskFlag.DELIVERED:
            self._delivered |= attempts(record.tasks)
        elif isinstance(record, r.DeliveriesUndone):
            self._delivered -= attempts(record.tasks)
        elif isinstance(record, r.OutputsUnflagged) and record.flags & TaskFlag.DROPPED:
            for each in (self._dropped, self._checker.dispensable, self._checker.books.deleted):
                each -= attempts(record.tasks)
        if (
            isinstance(record, r.CollectGiven | r.OutputsFlagged)
            and record.campaign in self._unreplaced
        ):
            self._given_up |= self._doomed_in[record.campaign]

    def _check_late_drop(self, number: int, tasks: list[int]) -> None:
        """Outputs that were kept for a step are at the place. A folder may die only once seen."""
        account, there = self._checker.books.accounts[number], self._there(number)
        has_died = self._place_of(number) is not self.places[self._specs[number].url]
        for task in (task for task in tasks if account.states[task] == TaskState.COMMITTED):
            attempt, what = account.winners[task], f"task {task} of {self._names[number]}"
            require(
                attempt in there and (attempt in self._seen or not has_died), "dropped unseen", what
            )
            self._checker.seen["dropped once read"] += 1

    def _check_delivery(self, number: int, task: int, flags: TaskFlag, there: set[int]) -> None:
        account, spec = self._checker.books.accounts[number], self._specs[number]
        what = f"task {task} of {self._names[number]}"
        standing = account.states[task] == TaskState.COMMITTED
        require(spec and (account.winners[task] in there or not standing), "false delivery", what)
        self._checker.seen["deliveries"] += 1
        if flags & TaskFlag.DROPPED:
            require(spec.drop, "dropped without leave", what)
            self._dropped.add(account.winners[task])
            self._checker.dispensable.add(account.winners[task])

    def _there(self, number: int) -> set[int]:
        """The attempts whose files are there, and stand by the manifests."""
        if not (spec := self._specs[number]):
            return set()
        place = self._place_of(number)
        return place.standing() & place.safe(spec)

    def lacking(self, number: int) -> list[int]:
        """The standing outputs that a node could send, and that the destination does not have."""
        account, checker = self._checker.books.accounts[number], self._checker
        there = self._there(number)
        return [
            task
            for task, attempt in account.winners.items()
            if self._specs[number] and account.states[task] == TaskState.COMMITTED
            if attempt not in checker.dispensable and checker.holders(attempt)
            if attempt not in there
        ]

    def unfinished(self) -> str:
        """What is still to come, as the name of the rule that is broken if it never does."""
        for attempt in self._removed if self.treacherous else ():
            self._check_removal(attempt)
        if any(map(self.lacking, range(len(self._specs)))):
            return "outputs not delivered"
        if any(map(self._checker.holders, self._dropped - self._last_versions())):
            return "outputs not dropped"
        accounts = self._checker.books.accounts
        for number, (spec, account) in enumerate(zip(self._specs, accounts, strict=True)):
            mark = spec and self.places[spec.url].mark
            if mark in self._known.values() and self._place_of(number).mark != mark:
                return "replacement not taken up"
            states, there = account.states, self._place_of(number).standing() if spec else set()
            if any(
                states[t] != TaskState.COMMITTED and a in there for t, a in account.winners.items()
            ):
                return "superseded outputs stand"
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
        places = *self.places.values(), *self._by_mark.values()
        delivered = {attempt for place in places for attempt in place.files.values()}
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
