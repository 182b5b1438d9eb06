"""Seeded trials of productions that were submitted with `--first`, are amended, and approved."""

from functools import partial
from random import Random

import numpy as np

from carousel.client.waiting import behind_a_stuck_trial, behind_held
from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.interface import Ready
from carousel.errors import CarouselError
from carousel.inputs import first_tasks
from carousel.protocol import commands as c
from carousel.protocol.delivery import DeliverOutputs
from tests.trials.books import CLAIMING
from tests.trials.checks import require
from tests.trials.production import FILES_PER_DATASET, Lineages, ProductionTrial
from tests.trials.sites import RandomSite

STEERING = (
    r.Declared | r.Reconfigured | r.Paused | r.PhaseChanged | r.StepRedone | r.Limited
    | r.CartridgeHeld | r.HostDrained | r.NodeDraining | r.DestinationChanged
)  # fmt: skip


class Approvals(Lineages):
    def __init__(self, site: RandomSite) -> None:
        super().__init__(site)
        self.on_trial = False
        self.members: set[int] = set()
        self.at_rest = False  # `wait` would have ended, and no command has been given since
        self._bulk: dict[int, set[int]] = {}  # by campaign: the rows that wait for approval
        self._floors: dict[str, int] = {}  # by root: earlier attempts ran an amended release
        self._approving: set[int] = set()  # the epochs whose leaders have recorded an approval
        self.followers.append(self._follow_the_trial)
        self.overseers.append(self._oversee_deliveries)

    def _follow_the_trial(self, record: r.Record) -> None:
        accounts = self.books.accounts
        by_owner = isinstance(record, r.TasksChanged) and record.cause == r.Cause.OWNER
        self.at_rest &= not (by_owner or isinstance(record, STEERING))
        match record:
            case r.Declared():
                self._declared(len(accounts) - 1, record)
            case r.Reconfigured() if "$TRIED" in record.what and self.on_trial:
                self._floors[record.spec.name] = 0  # the next revision's
            case r.Amended() if record.command and self.on_trial:
                name = accounts[record.campaign].declared.spec.name
                if self._floors.get(name) == 0 and not accounts[record.campaign].declared.root:
                    self._floors[name] = record.floor
            case r.Committed() if self.on_trial and self.at_rest:
                late = [it for it in record.results if it.campaign in self.members]
                require(not late, "committed after the trial's end", f"{late[:1]}")
            case r.Approved():
                head = accounts[record.campaign]
                if record.opens:
                    require(head.phase != Phase.ACTIVE, "claims with no fence", "at approval")
                    head.states[:] = [
                        TaskState.OPEN if it == TaskState.DEFERRED else it for it in head.states
                    ]
                self.seen["approved with claims"] += not record.opens
                self.on_trial = False
                for name, floor in self._floors.items():
                    if self.books.account(name).phase != Phase.CANCELLED:
                        old = [it for it in self.standing(name).values() if it < floor]
                        require(not old, "an amended release was approved", f"{name}: {old}")
                        self.seen["approved after amend"] += 1
            case r.PhaseChanged(phase=Phase.CANCELLED) if record.campaign == min(
                self._bulk, default=-1
            ):
                self.on_trial = False
        for number, rows in self._bulk.items() if self.on_trial else ():
            early = [row for row in rows if accounts[number].states[row] in CLAIMING]
            require(not early, "claim before approval", f"tasks {early} of campaign {number}")

    def _declared(self, number: int, record: r.Declared) -> None:
        account, reading = self.books.accounts[number], record.spec.outputs_of
        names = [it.declared.spec.name for it in self.books.accounts]
        parent = names.index(reading.campaign) if reading else record.parent
        rows = range(len(account.states))
        if record.first:
            self.on_trial = True
            self._bulk[number] = set(rows) - set(r.unpack(record.first).tolist())
        elif parent not in self.members or not self.on_trial:
            return
        elif reading and reading.with_raw:
            sources = self.rows[number].sources
            self._bulk[number] = {row for row in rows if self._bulk[parent] & set(sources[row])}
            self.following |= {(number, row) for row in self._bulk[number]}
        self.members.add(number)
        for row in self._bulk.get(number, ()):
            account.states[row] = TaskState.DEFERRED

    def _oversee_deliveries(self, epoch: int, ready: Ready, deposed: bool) -> None:
        """Orders go out once the step's records are durable, so those count."""
        if any(isinstance(it, r.Approved) for it in ready.records):
            self._approving.add(epoch)
        for _, order in ready.sends if self.on_trial and epoch not in self._approving else ():
            for delivery_item in order.delivery_items if isinstance(order, DeliverOutputs) else ():
                require(
                    delivery_item.key.campaign not in self.members, "delivered before approval", ""
                )


class ApprovalTrial(ProductionTrial):
    checker_kind = Approvals

    def __init__(self, seed: int, *drawn: object, **options: bool) -> None:
        redos, delivered = bool(seed % 2), bool(seed % 3)
        super().__init__(seed, *drawn, redos=redos, raw_odds=0.5, delivered=delivered, **options)
        self._own, self._head = Random(f"approval {seed}"), self.site.campaigns[0]
        firsts = np.array([inputs[0] for inputs in self._head.inputs])
        groups = self._own.choice([None, firsts // FILES_PER_DATASET])
        count = first_tasks.how_many(self._own.choice(["1%", "20%", "50%", "100%"]), len(firsts))
        first, submit = r.pack(first_tasks.choose(firsts // 10, groups, count)), self.owners.submit
        self.owners.submit = lambda council, it: submit(council, it, first * (it is self._head))
        self._amendments = self._own.choice([0, 1, 2])  # that are yet to come, once it has healed

    def _plan(self) -> None:
        super()._plan()
        rng, span_s = self._own, self.site.span_s
        for _ in range(rng.choice([0, 1, 3])):
            self.clock.at(rng.uniform(0, span_s), self._amend)
        if rng.random() < 0.4:
            self.clock.at(rng.uniform(0, span_s), partial(self._approve, rng.random() < 0.7))

    def _amend(self) -> None:
        name = self._own.choice([self._head.spec.name, *self._steps])
        settings = c.SettingsChange(env={"TRIED": str(next(self._names))})
        self.owners.command(self.council, c.Amend(campaign=name, settings=settings))

    def _approve(self, anyway: bool = True) -> None:
        def answered(answer: object) -> None:
            if not isinstance(answer, CarouselError):
                require(not self.checker.on_trial, "approved but not durable", f"{answer}")

        command = c.Approve(campaign=self._head.spec.name, reason="seen", anyway=anyway)
        self.owners.ask(lambda term, n: term.engine.command(self.clock.now, n, command), answered)

    def _audit(self) -> None:
        leader, checker = self.council.leader, self.checker
        if leader and not self.owners.waiting:
            redos = [it for it in leader.engine.redos.unfinished() if ".trial-" in it.name]
            if redos:  # as the coordinator does
                self._redo(redos[0], None)
            elif checker.on_trial and self.clock.now > self.site.span_s:
                self._decide(leader)
        super()._audit()

    def _decide(self, leader) -> None:
        """Act only after `wait` would have ended, and one more audit has seen no commit."""
        checker, rows = self.checker, self._check_status(leader).campaigns
        was_at_rest = checker.at_rest
        behind = behind_held(own := [rows[number] for number in checker.members])
        checker.at_rest = all(row.ending or row.name in behind for row in own)
        behind |= behind_a_stuck_trial(own)  # `carousel trial` ends for these too
        is_stuck = not checker.at_rest and all(row.ending or row.name in behind for row in own)
        if is_stuck or (checker.at_rest and was_at_rest):
            checker.at_rest = False
            checker.seen["trials stuck" if is_stuck else "trials at rest"] += 1
            self._amendments -= 1
            self._amend() if self._amendments >= 0 else self._approve()

    def _unfinished(self) -> str:
        return "the trial never stands still" * self.checker.on_trial or super()._unfinished()
