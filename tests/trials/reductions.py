"""Trials of a reduction: the chain of steps that `reduce = true` stands for, under faults."""

from collections import Counter
from dataclasses import replace as with_fields
from functools import partial

from msgspec.structs import replace

from carousel.coordinator import reductions
from carousel.core.catalog.records import Phase, TaskState
from carousel.protocol import commands as c
from tests.trials.checks import require
from tests.trials.production import FILES_PER_DATASET, ProductionTrial, wanted_of
from tests.trials.trial import Trial


class ReductionTrial(ProductionTrial):
    """Each output stands for the head's files in it, and each of its files for an equal part."""

    def _plan(self) -> None:
        Trial._plan(self)
        rng, head, span_s = self._rng, self.site.campaigns[0], self.site.span_s
        reading = c.Reading(
            campaign=head.spec.name,
            files_per_task=rng.choice([None, 5, 8, 20]),
            group_by=rng.choice([None, "dataset", "input"]),
            reduce=True,
        )
        spec = c.CampaignSpec(name="total", command=["merge"], outputs_of=reading)
        rounds = reductions.rounds_for(len(head.inputs), reading.files_per_task)
        when_s = rng.choice([0, 0, rng.uniform(0, 0.7)]) * span_s
        for its in reductions.chain(spec, rounds + head.spec.intermediate):
            self._steps.append(its.name)
            declared = with_fields(self._declare(its.name, head.spec.name), spec=its)
            self.checker.books.declarations[its.name] = declared
            self.clock.at(when_s, partial(self._submit, declared))
        for _ in range(rng.choice([0, 3, 12])):
            self.clock.at(rng.uniform(0, span_s), self._act)
        for _ in range(rng.choice([0, 3])):
            self.clock.at(rng.uniform(0.5, 1) * span_s, self._redo_some)

    def _redo_some(self) -> None:
        name = self.site.campaigns[0].spec.name
        if keys := {key for key in self.checker.standing(name) if self._rng.random() < 0.3}:
            self._redo(c.Redo(campaign=name, name=f"redo{next(self._names)}"), keys)

    def _check_the_end(self) -> None:
        super()._check_the_end()
        checker, head = self.checker, self.site.campaigns[0].spec.name
        steps = [checker.books.account(name) for name in self._steps]
        if not all(steps):
            return
        reading = steps[-1].declared.spec.outputs_of
        width = {"input": 1, "dataset": FILES_PER_DATASET, "all": 10**9}[reading.group_by]
        results = checker.standing("total")
        groups = Counter(checker._first_file(steps[-1], key) // width for key in results)
        if not checker._may_cut["total"]:
            require(max(groups.values(), default=1) == 1, "several results", f"{groups}")
        shares = self._shares(dict.fromkeys(results.values(), 1.0), len(steps), reading)
        require(all(share < 1 + 1e-9 for share in shares.values()), "counted twice", f"{shares}")
        given_up = any(step.phase == Phase.CANCELLED or self._was_abandoned(step) for step in steps)
        if not given_up:
            whole = {attempt for attempt, share in shares.items() if share > 1 - 1e-9}
            require(whole == set(checker.standing(head).values()), "not counted", f"{shares}")
            checker.seen["whole reductions"] += 1
            checker.seen["outputs reduced"] += len(whole)

    def _was_abandoned(self, step) -> bool:
        rows = self.checker.rows[self.checker.books.accounts.index(step)]
        tasks = zip(rows.keys, step.states, strict=True)
        return any(state == TaskState.ABANDONED and rows.sources[key] for key, state in tasks)

    def _shares(self, shares: dict[int, float], steps: int, reading: c.Reading) -> dict[int, float]:
        """Return how much of each output, so many steps before these, has gone into them."""
        for _ in range(steps):
            before: Counter[int] = Counter()
            for attempt, share in shares.items():
                for part in self.checker._read[attempt]:
                    files = wanted_of(part.attempt, replace(reading, files=[]))
                    before[part.attempt] += share / len(files)
            shares = dict(before)
        return shares
