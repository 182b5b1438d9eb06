"""Trials in which a parent could run its tasks in less time than a plan takes."""

from collections.abc import Collection
from functools import partial
from random import Random

from carousel.protocol import commands as c
from tests.trials.nemesis import Fault
from tests.trials.production import ProductionTrial
from tests.trials.sites import Trait


class SlowPlanTrial(ProductionTrial):
    def __init__(
        self,
        seed: int,
        traits: Collection[Trait] | None = None,
        faults: Collection[Fault] | None = None,
        **options: bool,
    ) -> None:
        rng = Random(f"slow plans {seed}")
        drawn = rng.sample(["joins", "overlaps", "tiny", "late", "flaky", "doomed"], seed % 3)
        super().__init__(seed, drawn if traits is None else traits, faults, raw_odds=1, **options)
        self.council.job_s = lambda: rng.choice([0.01, 1, 100])

    def _plan(self) -> None:
        super()._plan()
        for _ in range(4):
            self.clock.at(self._rng.uniform(0, 0.8) * self.site.span_s, self._interrupt)

    def _interrupt(self) -> None:
        """Withdraw claims of the first campaign, and give them back a little later."""
        rng, name = self._rng, self.site.campaigns[0].spec.name
        order, tasks = partial(self.owners.command, self.council), None
        verbs = rng.choice([("suspend", "resume"), ("defer", "retry"), ("abandon", "retry")])
        if "retry" in verbs:
            tasks = rng.choices(range(len(self.site.campaigns[0].inputs)), k=6)
        kind = c.ChangeTasks if tasks else c.ChangeCampaign
        if self.checker.books.account(name):
            order(kind(campaign=name, verb=verbs[0]), tasks)
            self.clock.after(20, partial(order, kind(campaign=name, verb=verbs[1]), tasks))
