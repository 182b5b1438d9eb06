"""Trials in which redos do not fit beside the files that steps with `with_raw` hold."""

from collections.abc import Collection
from random import Random

from carousel.core.catalog import records as r
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.protocol import commands as c
from tests.trials.books import CLAIMING, Account
from tests.trials.checks import require
from tests.trials.nemesis import Fault
from tests.trials.production import Lineages, ProductionTrial
from tests.trials.sites import RandomSite, Trait

Task = tuple[int, int]  # a campaign, and a row of it


class KeptClaims(Lineages):
    """A step's task may lose its claims with its parent's only if a decision took those away."""

    def __init__(self, site: RandomSite) -> None:
        super().__init__(site)
        self._early_tasks, self._unclaimed, self._decided = set[Task](), set[Task](), set[Task]()
        self.followers.append(self._judge)

    def _judge(self, record: r.Record) -> None:
        if isinstance(record, r.TasksRepeated):
            rows = range(len(self.books.accounts[record.campaign].states))
            self._unclaimed |= {(record.campaign, n) for n in rows[-len(r.unpack(record.tasks)) :]}
        if not isinstance(record, r.TasksChanged | r.OutputsFlagged | r.OutputsUnflagged):
            return
        account = self.books.accounts[record.campaign]
        tasks = {(record.campaign, row) for row in r.unpack(record.tasks).tolist()}
        match record:
            case r.OutputsFlagged(flags=TaskFlag.RIDES):
                self._early_tasks |= tasks
                self.seen[
                    "early tasks of a redo" if account.declared.root else "early tasks of a step"
                ] += 1
            case r.OutputsUnflagged(flags=TaskFlag.RIDES):
                self._early_tasks -= tasks
                self.seen["early tasks let in"] += 1
            case r.TasksChanged() if record.state in CLAIMING:
                self._unclaimed -= tasks
                self._decided -= tasks
            case r.TasksChanged():
                if record.cause != r.Cause.PARENT:
                    self._decided |= tasks
                elif account.phase == Phase.ACTIVE:
                    self.seen["early tasks queued again"] += bool(tasks & self._early_tasks)
                    for _, row in tasks - self._early_tasks - self._unclaimed:
                        what = f"task {row} of {account.declared.spec.name}"
                        require(self._has_a_cause(account, row), "claims withdrawn unasked", what)
                self._early_tasks -= tasks
                self._unclaimed |= tasks

    def _has_a_cause(self, step: Account, row: int) -> bool:
        """Say whether a decision has stopped any task on whose output this one depends."""
        if not (reading := step.declared.spec.outputs_of):
            return False
        accounts = self.books.accounts
        sources = self.rows[accounts.index(step)].sources[self.key(step, row)]
        latest = {
            self.key(member, task): (member, task)
            for member in self.family(reading.campaign)
            for task in range(len(member.states))
        }
        return any(
            (accounts.index(member), task) in self._decided
            or member.phase > Phase.ACTIVE
            or (member.phase == Phase.QUEUED and not member.declared.root)
            or self._has_a_cause(member, task)
            for member, task in map(latest.__getitem__, sources)
            if member.states[task] != TaskState.COMMITTED
        )


class CrowdedRedoTrial(ProductionTrial):
    checker_kind = KeptClaims

    def __init__(
        self,
        seed: int,
        traits: Collection[Trait] | None = None,
        faults: Collection[Fault] | None = None,
        **options: bool,
    ) -> None:
        others = ["hot", "split", "late", "stalls", "flaky", "doomed"]
        drawn = Random(f"crowded {seed}").sample(others, seed % 4) if traits is None else traits
        traits = [*drawn, "joins", "overlaps", "tiny"]
        super().__init__(seed, traits, faults, raw_odds=1, **options)

    def _plan(self) -> None:
        super()._plan()
        for _ in range(4):
            self.clock.at(self._rng.uniform(0.2, 1) * self.site.span_s, self._redo_all)

    def _redo_all(self) -> None:
        name = self._rng.choice([self.site.campaigns[0].spec.name] * 3 + self._steps)
        if keys := set(self.checker.standing(name)):
            self._redo(c.Redo(campaign=name, name=f"redo{next(self._names)}"), keys)
