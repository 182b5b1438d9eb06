"""Trials of productions: steps on top of a random site, with redos, under the same faults."""

import shlex
from collections import Counter, defaultdict
from collections.abc import Collection
from dataclasses import dataclass, field
from dataclasses import replace as with_fields
from fnmatch import fnmatch
from functools import partial
from itertools import count
from random import Random

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.catalog.steps import CUT
from carousel.core.interface import Commit, Lookup, Ready
from carousel.core.outputs import deletion
from carousel.core.steps import raw
from carousel.errors import CarouselError
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.protocol import commands as c
from carousel.protocol.status import CampaignStatus
from carousel.protocol.worker import Assign, OutputFile, OutputPart
from carousel.sim.scenario import Work
from carousel.sim.workers import Run, Script
from tests.trials.books import CLAIMING, Account
from tests.trials.checks import Checker, require
from tests.trials.leaders import Term
from tests.trials.nemesis import FAULTS, Fault
from tests.trials.releases import subset
from tests.trials.sites import APART, FOR_GOOD, OWN, URLS, Declaration, RandomSite, Trait
from tests.trials.trial import Trial

MAX_ROWS = 5_000  # of a step, with those that are run again
FILES_PER_DATASET = 7
SHAPES = [["a.dat"], ["a.dat"], ["a.dat", "log"], ["log", "a.dat", "b.dat", "c.dat"], ["log"]]
NOTHING = c.Outcome(changed=False, message="")


def files_of(attempt: int) -> list[OutputFile]:
    """Two attempts of a task need not make the same files."""
    rng = Random(attempt)
    return [OutputFile(name, rng.randint(1, 3), bytes(32)) for name in rng.choice(SHAPES)]


def wanted_of(attempt: int, reading: c.Reading) -> list[tuple[int, int]]:
    """The attempt and the offset of each file that the step is to read."""
    files, patterns = files_of(attempt), reading.files or ["*"]
    return [
        (attempt, sum(file.size for file in files[:place]))
        for place, file in enumerate(files)
        if any(fnmatch(file.name, pattern) for pattern in patterns)
    ]


def _fit_one_task(attempts: Collection[int], reading: c.Reading) -> bool:
    files = (file for attempt in attempts for file in files_of(attempt))
    sizes = [f.size for f in files if any(fnmatch(f.name, it) for it in reading.files or ["*"])]
    most_files, most_bytes = reading.files_per_task or 1_000, reading.bytes_per_task or np.inf
    return len(sizes) <= most_files and sum(sizes) <= most_bytes


@dataclass(slots=True)
class _Rows:
    keys: list[int] = field(default_factory=list)  # by row
    sources: list[list[int]] = field(default_factory=list)  # by key; none once it is dissolved


class Lineages(Checker):
    """What each output was made from, by the durable log and what the workers were sent."""

    def __init__(self, site: RandomSite) -> None:
        super().__init__(site)
        self.rows: dict[int, _Rows] = {}  # by step
        self.declared_sources: dict[str, list[list[int]]] = {}  # by blob, of steps with raw files
        self.peak_bytes: Counter[str] = Counter()  # of each campaign's outputs that are kept
        self._read: dict[int, list[OutputPart]] = {}  # by attempt
        self._intermediate: dict[str, bool] = {}
        self._stranded: set[int] = set()  # attempts whose destination went, until another has them
        self._discards: dict[str, bool] = {}
        self._cut: set[int] = set()  # steps in which some group has outgrown its limits
        self._may_cut: dict[str, bool] = {}  # by step: it has a limit, or no `group_by`
        self._paced: set[str] = set()  # at any time, so that groups may have been cut for room
        self.following: set[tuple[int, int]] = set()  # campaigns' rows that come back by themselves
        self._yielded: set[tuple[int, int]] = set()  # likewise
        self.turned_away: dict[int, set[int]] = {}  # by attempt: the campaigns, as it was judged
        self.followers.append(self._note_causes)
        self.followers.append(self._note_deliveries)
        self.followers.append(self._follow)
        self.overseers.append(self._oversee)

    def started(self, run: Run) -> None:
        parts, run.attempt.inputs = (
            run.attempt.inputs,
            [i for i in run.attempt.inputs if not i.part],
        )
        super().started(run)
        run.attempt.inputs = parts

    def _oversee(self, epoch: int, ready: Ready, deposed: bool) -> None:
        for _, message in ready.eager + ready.sends:
            for attempt in message.attempts if isinstance(message, Assign) else ():
                self._read[attempt.attempt] = [i.part for i in attempt.inputs if i.part]

    def _note_causes(self, record: r.Record) -> None:
        if isinstance(record, r.TasksChanged):
            tasks = {(record.campaign, row) for row in r.unpack(record.tasks).tolist()}
            if record.cause == r.Cause.YIELDED:
                self._yielded |= tasks
                return
            follow = record.cause == r.Cause.PARENT and record.state != TaskState.OPEN
            self.following = self.following | tasks if follow else self.following - tasks
            self._yielded -= tasks

    def _note_deliveries(self, record: r.Record) -> None:
        match record:
            case r.OutputsFlagged() if record.flags & TaskFlag.DELIVERED:
                winners = self.books.accounts[record.campaign].winners
                self._stranded -= {winners[task] for task in r.unpack(record.tasks).tolist()}
            case r.DestinationChanged(destination=None):
                self._stranded.update(self.books.accounts[record.campaign].winners.values())

    def _check_steps_keep_up(self, account: Account, task: int, attempt: int) -> None:
        """A step's task that follows this one has its claims, unless it can have none."""
        root, key = account.declared.root or account.declared.spec.name, self.key(account, task)
        for step, reading in self.steps_on(root):
            number = self.books.accounts.index(step)
            if not reading.with_raw or step.phase != Phase.ACTIVE:
                continue
            rows, unclaimed = self.rows[number], (TaskState.DEFERRED, TaskState.ABANDONED)
            for row in (row for its, row in self.following - self._yielded if its == number):
                if (
                    key in (sources := rows.sources[rows.keys[row]])
                    and step.states[row] in unclaimed
                ):
                    excused = number in self.turned_away[attempt]
                    self.seen["steps turned away"] += excused
                    excused = excused or not self._all_claim(root, sources)
                    require(excused, "step outrun", f"task {row} of {step.declared.spec.name}")

    def _all_claim(self, root: str, keys: list[int]) -> bool:
        """Say whether each of these tasks has committed, or has its claims."""
        latest = {
            self.key(member, task): state == TaskState.COMMITTED
            or (member.phase == Phase.ACTIVE and state in CLAIMING)
            for member in self.family(root)
            for task, state in enumerate(member.states)
        }
        return all(latest[key] for key in keys)

    def _follow(self, record: r.Record) -> None:
        accounts = self.books.accounts
        match record:
            case r.Declared() | r.Reconfigured():
                self._intermediate[record.spec.name] = record.spec.intermediate
                self._discards[record.spec.name] = record.spec.discard_unread
                if record.spec.intermediate or record.spec.destination:
                    self._paced.add(record.spec.name)
                if reading := record.spec.outputs_of:
                    has_limit = reading.files_per_task or reading.bytes_per_task
                    self._may_cut[record.spec.name] = bool(has_limit or not reading.group_by)
                if isinstance(record, r.Declared) and record.spec.outputs_of:
                    sources = self.declared_sources.get(record.blob, [])
                    self.rows[len(accounts) - 1] = _Rows(list(range(len(sources))), list(sources))
            case r.DestinationChanged():
                declared = accounts[record.campaign].declared
                self._paced.add(declared.root or declared.spec.name)
            case r.TasksFormed():
                ends, rows = np.cumsum(r.unpack(record.counts)), self.rows[record.campaign]
                if CUT in record.closures:
                    name = accounts[record.campaign].declared.spec.name
                    require(self._may_cut[name], "group split", f"{name} has no limit")
                    self._cut.add(record.campaign)
                for sources in np.split(r.unpack(record.sources), ends[:-1]):
                    rows.sources.append(sources.tolist())
                    self._add_row(record.campaign, len(rows.sources) - 1)
            case r.TasksRepeated():
                for task in r.unpack(record.tasks).tolist():
                    self._add_row(record.campaign, self.rows[record.campaign].keys[task])
            case r.TasksChanged(cause=r.Cause.DISSOLVED):
                rows = self.rows[record.campaign]
                for task in r.unpack(record.tasks).tolist():
                    rows.sources[rows.keys[task]] = []
            case r.Committed():
                for result in record.results:
                    self._check_inputs(accounts[result.campaign], result.attempt)
                    self._weigh(account := accounts[result.campaign])
                    self._check_steps_keep_up(account, result.task, result.attempt)
            case r.OutputsDeleted():
                self._removed(accounts[record.campaign], record.tasks, record.intermediate)
            case r.OutputsFlagged() if record.flags & TaskFlag.DROPPED:
                self._removed(accounts[record.campaign], record.tasks, False)

    def _add_row(self, campaign: int, key: int) -> None:
        account = self.books.accounts[campaign]
        self.rows[campaign].keys.append(key)
        with_raw, inputs = account.declared.spec.outputs_of.with_raw, account.declared.inputs
        inputs.append(inputs[key] if with_raw else [])
        account.take_in(account.declared)
        account.states[-1] = TaskState.DEFERRED if with_raw else TaskState.OPEN
        if with_raw:
            self.following.add((campaign, len(account.states) - 1))

    def family(self, root: str) -> list[Account]:
        return [a for a in self.books.accounts if root in (a.declared.root, a.declared.spec.name)]

    def key(self, account: Account, task: int) -> int:
        if account.declared.spec.outputs_of:
            return self.rows[self.books.accounts.index(account)].keys[task]
        return account.declared.origins[task] if account.declared.root else task

    def standing(self, root: str) -> dict[int, int]:
        """The attempt that made each valid output, by key."""
        return {
            self.key(account, task): attempt
            for account in self.family(root)
            for task, attempt in account.winners.items()
            if account.states[task] == TaskState.COMMITTED
        }

    def left_by_cancelled_redos(self, root: str) -> set[int]:
        """The keys whose last redo was cancelled before it committed them."""
        left = {}
        for account in self.family(root):
            cancelled = bool(account.declared.root) and account.phase == Phase.CANCELLED
            for task, state in enumerate(account.states):
                left[self.key(account, task)] = cancelled and state < TaskState.COMMITTED
        return {key for key in left if left[key]}

    def steps_on(self, root: str | None = None) -> list[tuple[Account, c.Reading]]:
        pairs = [(a, a.declared.spec.outputs_of) for a in self.books.accounts]
        return [
            (a, reading) for a, reading in pairs if reading and root in (None, reading.campaign)
        ]

    def _weigh(self, account: Account) -> None:
        root = account.declared.root or account.declared.spec.name
        kept = set(self.standing(root).values()) - self.dispensable
        size_bytes = sum(file.size for attempt in kept for file in files_of(attempt))
        self.peak_bytes[root] = max(self.peak_bytes[root], size_bytes)

    def _check_inputs(self, account: Account, attempt: int) -> None:
        files, reading = set(), account.declared.spec.outputs_of
        for part in self._read[attempt]:
            maker = self.books.accounts[part.campaign]
            valid = maker.states[part.task] == TaskState.COMMITTED
            valid &= maker.winners.get(part.task) == part.attempt
            require(valid, "made from an output that does not stand", f"attempt {attempt}")
            files.add(self._first_file(maker, self.key(maker, part.task)))
        if reading and reading.with_raw:
            self._check_raw(account, attempt)
        datasets, by = {file // FILES_PER_DATASET for file in files}, reading and reading.group_by
        require(len(datasets) <= 1 or by == "all", "datasets mixed", f"attempt {attempt}")
        require(len(files) <= 1 or by != "input", "inputs mixed", f"attempt {attempt}")

    def _check_raw(self, step: Account, attempt: int) -> None:
        """The attempt was given just the files on tape that its outputs were made from."""
        accounts, task = self.books.accounts, self._runs[attempt].attempt.task
        parts = self._read[attempt]
        files = [file for p in parts for file in accounts[p.campaign].declared.inputs[p.task]]
        same = list(dict.fromkeys(files)) == step.declared.inputs[task]
        require(same, "raw files of other outputs", f"attempt {attempt}")
        self.seen["with raw files"] += 1

    def _first_file(self, account: Account, key: int) -> int:
        if reading := account.declared.spec.outputs_of:
            first = self.rows[self.books.accounts.index(account)].sources[key][0]
            return self._first_file(self.books.account(reading.campaign), first)
        root = self.books.account(account.declared.root or account.declared.spec.name)
        return root.declared.inputs[key][0]

    def _readers(
        self, step: Account, key: int, following: TaskState = TaskState.DEFERRED
    ) -> list[TaskState]:
        """`following` stands for the state of one that was abandoned only with its parent's."""
        rows = self.rows[number := self.books.accounts.index(step)]
        return [
            following if s == TaskState.ABANDONED and (number, row) in self.following else s
            for row, (its, s) in enumerate(zip(rows.keys, step.states, strict=True))
            if key in rows.sources[its] and s != TaskState.SUPERSEDED
        ]

    def _removed(self, account: Account, tasks: bytes, as_intermediate: bool) -> None:
        root = account.declared.root or account.declared.spec.name
        require(self._intermediate[root] or not as_intermediate, "deleted unasked", root)
        for task in r.unpack(tasks).tolist():
            self.dispensable.add(attempt := account.winners[task])
            if account.states[task] != TaskState.COMMITTED:
                continue
            stranded = as_intermediate and attempt in self._stranded
            require(not stranded, "removed with no destination", f"attempt {attempt}")
            read = False
            for step, reading in self.steps_on(root):
                states = self._readers(step, self.key(account, task))
                unread = any(s < TaskState.ABANDONED for s in states)
                unread |= not states and bool(wanted_of(attempt, reading))
                require(step.phase == Phase.CANCELLED or not unread, "removed unread", f"{attempt}")
                read |= set(states) == {TaskState.COMMITTED}
            require(read or not as_intermediate, "removed unread", f"attempt {attempt}")
            whole = self._may_go_whole(root, self.key(account, task), attempt)
            require(whole or not as_intermediate, "removed in part unread", f"attempt {attempt}")

    def _may_go_whole(self, root: str, key: int, attempt: int) -> bool:
        read = {
            file
            for step, reading in self.steps_on(root)
            if set(self._readers(step, key)) == {TaskState.COMMITTED}
            and step.phase != Phase.CANCELLED
            for file in wanted_of(attempt, reading)
        }
        return self._discards[root] or len(read) == len(files_of(attempt))

    def check_what_stands(self) -> None:
        for step, _ in self.steps_on():
            for attempt in self.standing(step.declared.spec.name).values():
                self._check_inputs(step, attempt)

    def check_each_is_read_once(self) -> None:
        for step, reading in self.steps_on():
            made = self.standing(step.declared.spec.name).values()
            read = Counter((p.attempt, p.offset) for attempt in made for p in self._read[attempt])
            require(max(read.values(), default=1) == 1, "read twice", step.declared.spec.name)
            for key, attempt in self.standing(reading.campaign).items():
                given_up = TaskState.ABANDONED in self._readers(step, key, TaskState.ABANDONED)
                excused = step.phase == Phase.CANCELLED or given_up
                wanted = {pair for pair in read if pair[0] == attempt}
                whole = wanted == set(wanted_of(attempt, reading))
                require(whole or excused, "never read", f"{attempt} by {step.declared.spec.name}")

    def check_groups_are_whole(self) -> None:
        for step, reading in self.steps_on():
            may_cut = self._may_cut[step.declared.spec.name]
            if not reading.group_by or (may_cut and reading.campaign in self._paced):
                continue
            if step.phase == Phase.CANCELLED or self.books.accounts.index(step) in self._cut:
                continue
            width = {"input": 1, "dataset": FILES_PER_DATASET, "all": 10**9}[reading.group_by]
            groups = defaultdict(list)
            for key, attempt in self.standing(step.declared.spec.name).items():
                groups[self._first_file(step, key) // width].append(attempt)
            for attempts in groups.values():
                self.seen["whole groups"] += len(attempts) == 1
                makers = {part.attempt for attempt in attempts for part in self._read[attempt]}
                fits = _fit_one_task(makers, reading)
                require(len(attempts) == 1 or not fits, "group split", f"attempts {attempts}")

    def intermediates_left(self) -> bool:
        for root in [name for name, passing in self._intermediate.items() if passing]:
            steps = [step for step, _ in self.steps_on(root) if step.phase != Phase.CANCELLED]
            for key, attempt in self.standing(root).items() if steps else ():
                states = [set(self._readers(step, key)) for step in steps]
                done = {TaskState.COMMITTED} in states and TaskState.DEFERRED not in set.union(
                    *states
                )
                done &= attempt not in self._stranded
                if done and self._may_go_whole(root, key, attempt) and self.holders(attempt):
                    return True
        return False

    # In place of `Meanings`, which knows no steps.
    position = 0

    def answered(self, *_: object) -> None:
        pass

    def check_account(self, row: CampaignStatus) -> None:
        attempts = self.standing(row.name).values()
        size_bytes = sum(file.size for attempt in attempts for file in files_of(attempt))
        true = (row.committed, row.output_bytes) == (len(attempts), size_bytes)
        require(true, "untrue account", f"{row} has {len(attempts)} of {size_bytes} bytes")


class ProductionTrial(Trial):
    checker_kind = Lineages

    def __init__(
        self,
        seed: int,
        traits: Collection[Trait] | None = None,
        faults: Collection[Fault] | None = None,
        redos: bool = True,
        discards: bool = True,
        raw_odds: float = 0,
        delivered: bool = False,
        **options: bool,
    ) -> None:
        rng = self._rng = Random(f"production {seed}")
        self._kinds = Random(f"kinds of step {seed}")
        later = FAULTS.index("tape_lost") + 1  # those are drawn apart, so a seed keeps its site
        usable = [fault for fault in FAULTS[:later] if fault != "releases"]
        drawn = rng.sample(usable, rng.choice([0, 1, 2, 4, 8]))
        apart, odds = Random(f"production faults {seed}"), len(drawn) / len(usable)
        drawn += [fault for fault in FAULTS[later:] if apart.random() < odds]
        super().__init__(seed, traits, drawn if faults is None else faults, **options)
        checker, site, meanings = self.checker, self.site, self.owners.meanings
        checker.followers.remove(meanings.durable)
        checker.overseers.remove(meanings.decided)
        checker.overseers.append(self._note_refusals)
        self._refusals: dict[int, set[int]] = {}  # by epoch, after its last step
        self.owners.meanings = checker
        self._outrun: set[str] = set()  # the commands for the redos that have lost a race
        self._delivered = delivered  # the steps have destinations too
        self._redos, self._names, self._steps = redos, count(1), []
        self.limit_bytes, self._discards = rng.choice([40, 150, 10**9]), discards
        for node in self.nodes.storage.values():
            node.output_limit_bytes = self.limit_bytes
        datasets = [f"d{file // FILES_PER_DATASET}" for file in range(len(site.sizes))]
        inventory = site.inventory.append_column("dataset", pa.array(datasets))
        object.__setattr__(site, "inventory", inventory)
        first = site.campaigns[0]
        self._raw_odds, self._on_tape = raw_odds, {first.spec.name}
        spec = replace(first.spec, intermediate=rng.random() < 0.6, discard_unread=discards)
        site.campaigns[0] = checker.books.declarations[spec.name] = with_fields(first, spec=spec)
        for script in self.nodes.farm.scripts.values():
            script.files = files_of
        look_up, destinations = self.council.destinations.look_up, self.council.destinations
        destinations.look_up = partial(_with_files, look_up)

    def _note_refusals(self, epoch: int, ready: Ready, _: bool) -> None:
        """The log does not say who has been found to lack room, so the leader is asked."""
        scheduler = next(it for it in self.council.terms if it.epoch == epoch).engine.scheduler
        admissions, queues = scheduler.admissions, scheduler.queues.all
        now = {
            n for n in admissions.retried if admissions.lacks_room(queues[n])
        } | admissions.left_out
        either, self._refusals[epoch] = now | self._refusals.get(epoch, set()), now
        for record in ready.records:
            for result in record.results if isinstance(record, r.Committed) else ():
                self.checker.turned_away[result.attempt] = either

    def _plan(self) -> None:
        super()._plan()
        rng, span_s = self._rng, self.site.span_s
        for number in range(rng.randint(1, 3)):
            parent = rng.choice([self.site.campaigns[0].spec.name, *self._steps[-1:]])
            self._steps.append(f"step{number}")
            when_s = rng.choice([0, 0, rng.uniform(0, 0.7)]) * span_s
            self.clock.at(when_s, partial(self._submit, self._declare(self._steps[-1], parent)))
        for _ in range(rng.choice([0, 3, 12]) * self._redos):
            self.clock.at(rng.uniform(0, span_s), self._act)

    def _declare(self, name: str, parent: str) -> Declaration:
        rng = self._rng
        reading = c.Reading(
            campaign=parent,
            files=rng.choice([[], ["*.dat"], ["a.*", "c.*"]]),
            files_per_task=rng.choice([None, 2, 3, 8]),
            bytes_per_task=rng.choice([None, None, 7]),
            group_by=self._kinds.choice([None, None, None, "input", "dataset", "all"]),
        )
        if self._kinds.random() < self._raw_odds and parent in self._on_tape:
            reading = replace(reading, with_raw=True, files_per_task=None, bytes_per_task=None)
            self._on_tape.add(name)
        spec = c.CampaignSpec(
            name=name, command=["merge"], outputs_of=reading, intermediate=rng.random() < 0.3
        )
        spec = replace(spec, discard_unread=self._discards)
        if self._delivered:
            url, path = self._kinds.choice(URLS), self._kinds.choice([APART, OWN])
            destination = c.Destination(url=url, path=path, drop=self._kinds.random() < 0.5)
            spec = replace(spec, destination=destination)
        fails = rng.choices([0, 1, FOR_GOOD], [40, 3, rng.choice([0, 1])], k=MAX_ROWS)
        seconds, names = np.full(MAX_ROWS, rng.choice([2.0, 40.0])), list(map(str, range(MAX_ROWS)))
        work = Work(pa.table({"task": names}), seconds, np.array(fails), np.ones(MAX_ROWS))
        declared = self.checker.books.declarations[name] = Declaration(spec, 0, [], work)
        self._script(name, work)
        return declared

    def _script(self, name: str, work: Work) -> None:
        farm = self.nodes.farm
        script = farm.scripts[name] = Script(len(farm.scripts), name, work, farm.events)
        script.files = files_of

    def _submit(self, declared: Declaration) -> None:
        spec, blobs = declared.spec, self.council.log.blobs

        def make(term: Term, request: int) -> None:
            try:
                if spec.name not in blobs:
                    blobs[spec.name] = TaskBatch(self._tasks(declared, term))
            except CarouselError as error:
                term.engine.context.ready.replies.append((request, error))
            else:
                term.engine.submit(self.clock.now, request, spec, spec.name, blobs[spec.name])

        def then(answer: object) -> None:
            if isinstance(answer, CarouselError) and self.clock.now < self.site.span_s:
                self.clock.after(20, partial(self._submit, declared))  # its parent is yet to come

        self.owners.ask(make, then)

    def _tasks(self, declared: Declaration, term: Term) -> pa.Table:
        reading, catalog = declared.spec.outputs_of, term.engine.context.catalog
        if not reading.with_raw:
            return TASKS_SCHEMA.empty_table()
        parent = raw.parent_tasks(catalog.campaign(reading.campaign))
        table = raw.task_list(parent, reading, catalog.files.datasets)
        declared.inputs[:] = table["files"].to_pylist()
        self.checker.declared_sources[declared.spec.name] = table["sources"].to_pylist()
        return table

    def _act(self) -> None:
        rng, accounts = self._rng, self.checker.books.accounts
        names = [self.site.campaigns[0].spec.name, *self._steps]
        if not (account := self.checker.books.account(name := rng.choice(names))):
            return
        order = partial(self.owners.command, self.council)
        keys = list(self.checker.standing(name))
        redo = c.Redo(campaign=name, name=f"redo{next(self._names)}")
        some = rng.choices(range(len(account.states)), k=2) if account.states else None
        match rng.choice(
            ["tasks", "tasks", "revision", "campaign", "task", "delete", "cancel", "amend"]
        ):
            case "tasks" if keys:
                self._redo(redo, set(rng.choices(keys, k=2)))
            case "revision":
                self._redo(replace(redo, revision=rng.randint(1, 2)), None)
            case "campaign":
                verb = rng.choice(["pause", "suspend", "resume", "resume"])
                order(c.ChangeCampaign(campaign=name, verb=verb))
            case "task":
                order(
                    c.ChangeTasks(campaign=name, verb=rng.choice(["retry", "defer", "abandon"])),
                    some,
                )
            case "amend":
                settings = {"env": {"RELEASE": redo.name}, "retries": 5, "memory_bytes": 1}
                key, value = rng.choice([*settings.items(), ("intermediate", rng.random() < 0.7)])
                order(c.Amend(campaign=name, settings=c.SettingsChange(**{key: value})))
            case "delete":
                self.owners.ask(partial(self._delete, name), lambda _: None)
            case "cancel" if rng.random() < 0.4:
                order(c.ChangeCampaign(campaign=accounts[-1].declared.spec.name, verb="cancel"))

    def _delete(self, name: str, term: Term, request: int) -> None:
        members = deletion.scope(term.engine.context.catalog.campaign(name))
        made = [(m.id, np.flatnonzero(m.state >= TaskState.COMMITTED)) for m in members]
        outputs = [(member, its, np.ones(len(its), int)) for member, its in made]
        command = c.DeleteOutputs(campaign=name, through=0)
        term.engine.delete_outputs(self.clock.now, request, command, outputs)

    def _redo(self, redo: c.Redo, keys: set[int] | None) -> None:
        def withdrawn(answer: object) -> None:
            if not isinstance(answer, CarouselError):
                self.owners.ask(partial(self._select, redo, keys), answered)

        def answered(answer: object) -> None:
            self.checker.seen["redos"] += getattr(answer, "changed", False)
            if isinstance(answer, CarouselError) and "another redo has just taken" in str(answer):
                again = f"carousel redo {redo.campaign} --name NEW --revision {redo.revision}"
                self._outrun.add(again)

        self.owners.ask(lambda term, n: term.engine.withdraw(self.clock.now, n, redo), withdrawn)

    def _select(self, redo: c.Redo, keys: set[int] | None, term: Term, request: int) -> None:
        engine, named = term.engine, None
        campaigns, root = (
            engine.context.catalog.campaigns,
            engine.context.catalog.campaign(redo.campaign),
        )
        if keys and root.step:
            named = {root.id: root.step.row.values[sorted(keys)]}
        elif keys:
            own = {m: root.versions.keys(m, np.arange(m.tasks.count)) for m in root.family}
            named = {m.id: np.flatnonzero(np.isin(its, list(keys))) for m, its in own.items()}
        try:
            answer = engine.redos.repeat(redo, named)
            parts = [] if answer else engine.redos.select(redo, named)
        except CarouselError as error:
            answer, parts = error, []
        if not parts:
            engine.context.ready.replies.append((request, answer or NOTHING))
        elif not (listed := [part for part in parts if not part.in_place]):
            engine.redo_in_place(self.clock.now, request, redo, parts)
        else:
            for part in listed:
                member = campaigns[part.campaign]
                made = member.attempt[part.tasks[member.state[part.tasks] == TaskState.COMMITTED]]
                part.output_bytes = sum(f.size for each in made.tolist() for f in files_of(each))
            origins = np.concatenate([part.keys for part in listed])
            source = self.checker.books.account(campaigns[listed[0].campaign].root.name)
            declared, blob = (
                subset(source, redo.name, origins.tolist()),
                f"{redo.name} {term.epoch}",
            )
            batch = TaskBatch(declared.work.tasks.append_column("origin", pa.array(origins)))
            self.council.log.blobs[blob], self.checker.books.declarations[blob] = batch, declared
            self._script(redo.name, declared.work)

            def declare() -> None:
                if term.alive:
                    engine.redo(self.clock.now, request, redo, parts, blob, batch)
                    term.mark_dirty()

            self.clock.after(self._rng.choice([1, 20]) * self.council.delay_s(), declare)

    def _audit(self) -> None:
        self.checker.check_what_stands()
        leader = self.council.leader
        if leader and self.clock.now > self.site.span_s and not self.owners.waiting:
            self._follow_advice(leader)
        super()._audit()

    def _follow_advice(self, leader: Term) -> None:
        """Do what `why` says, where only that helps."""
        order = partial(self.owners.command, self.council)
        for row in self._check_status(leader).campaigns:
            campaign = leader.engine.context.catalog.campaign(row.name)
            rows = np.flatnonzero(campaign.state == TaskState.UNREADABLE).tolist()
            if campaign.step and campaign.reads_tape:  # its others must come back by themselves
                reader = leader.engine.scheduler.step_manager.readers[campaign.id]
                rows = reader.follower.hopeless().tolist()
            if cure := next((x for x in row.why.commands if "--optional-files" in x), None):
                _, _, step, *options = shlex.split(cure)
                change = c.SettingsChange(optional_files=[it.partition("=")[2] for it in options])
                order(c.Amend(campaign=step, settings=change))
            elif campaign.step and rows and row.state != "cancelled":
                redo = c.Redo(
                    campaign=row.name, name=f"redo{next(self._names)}", missing_inputs=True
                )
                if leader.engine.redos.select(redo, None):
                    self._redo(redo, None)
                else:  # what they read was given up
                    order(c.ChangeTasks(campaign=row.name, verb="abandon"), rows)
            elif limit := next((x for x in row.why.commands if "--files-per-task" in x), None):
                _, _, step, _, files = limit.split()
                order(c.Amend(campaign=step, settings=c.SettingsChange(files_per_task=int(files))))
            elif (
                f"carousel amend {campaign.root.name} --no-intermediate" in row.why.commands
                and not row.reads
            ):
                change = c.SettingsChange(intermediate=False)
                order(c.Amend(campaign=campaign.root.name, settings=change))
            elif row.reads and row.why.message.startswith("its outputs are intermediate"):
                order(c.Amend(campaign=row.name, settings=c.SettingsChange(intermediate=False)))
            elif any("--discard-unread" in command for command in row.why.commands):
                keeper = next(x for x in row.why.commands if "--discard-unread" in x).split()[2]
                order(c.Amend(campaign=keeper, settings=c.SettingsChange(discard_unread=True)))
            elif self._lost_a_race(row) or (
                row.reads and row.state == "held" and "a cancelled redo" in row.why.message
            ):
                self.redo_as_advised(row.why.commands[0])
            elif not campaign.reads_tape and row.deferred and row.state != "cancelled":
                order(c.ChangeTasks(campaign=row.name, verb="retry"))

    def _lost_a_race(self, row: CampaignStatus) -> bool:
        """A coordinator takes redos in turn. Here one may take the tasks that another has found."""
        half_done = "but its outputs were never redone" in row.why.message
        return half_done and row.why.commands[0] in self._outrun

    def redo_as_advised(self, command: str) -> None:
        """Redo what a cancelled redo has left, given the command that `why` names for it."""
        _, _, name, *words = command.split()
        redo = c.Redo(campaign=name, name=f"redo{next(self._names)}")
        if "--revision" in words:
            self._redo(replace(redo, revision=int(words[-1])), None)
        else:
            self._redo(redo, self.checker.left_by_cancelled_redos(name))

    def _unfinished(self) -> str:
        if rule := super()._unfinished():
            return rule
        if not all(c.ended for c in self.council.leader.engine.context.catalog.campaigns):
            return "gridlock"
        return "intermediates kept" * self.checker.intermediates_left()

    def _check_the_end(self) -> None:
        super()._check_the_end()
        self.checker.check_what_stands()
        self.checker.check_each_is_read_once()
        self.checker.check_groups_are_whole()
        ours = self.council.terms[-1].engine.context.catalog.campaigns
        for one, other in zip(ours, self.council.log.rebuild(True).campaigns, strict=True):
            if one.step:
                same = pa.table(one.step.stored(slice(None))) == pa.table(
                    other.step.stored(slice(None))
                )
                require(same, "catalog differs", f"the tasks of {one.name} in the checkpoint")


def _with_files(look_up, lookup: Lookup) -> list[Commit]:
    commits = look_up(lookup)
    for commit in commits:
        commit.files = files_of(commit.attempt)
    return commits
