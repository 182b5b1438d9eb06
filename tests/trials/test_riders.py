"""Redos that do not fit beside the files of steps with `with_raw`, among restores and faults."""

import contextlib
from collections import Counter
from dataclasses import replace
from random import Random

import numpy as np
import pytest

from carousel.core.catalog import records as r
from carousel.core.catalog import snapshot
from carousel.core.catalog.campaign import LAST_CLAIMING
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.sweep_limits import SweepLimits
from carousel.errors import Conflict
from carousel.protocol.base import first_id
from tests.support.productions import Works
from tests.support.scheduler import tidy
from tests.trials.crowded_redos import CrowdedRedoTrial
from tests.trials.rare_events import run_until_seen

FILES = 12


class Walk:
    """Neighbouring tasks share files, and the buffer holds little more than one task's."""

    def __init__(self, seed: int, shares_files: bool = False) -> None:
        rng = self.rng = Random(seed)
        width, self.seen = rng.choice([3, 4]), Counter()
        inputs = rng.choice([1, width]) if shares_files else width
        self.meddles = seed % 3 == 0  # owners withdraw claims now and then
        table = tidy(FILES).append_column("dataset", [[f"d{n // 2}" for n in range(FILES)]])
        site = self.site = Works(table=table, shares=(width - rng.choice([0, 1, 1, 2]), 1, 1))
        sweep_places, settings = (
            SweepLimits(request_fraction=rng.choice([0, 0, 0.8, 1])),
            site.nodes.settings,
        )
        site.nodes.settings = lambda seed: replace(settings(seed), sweep_places=sweep_places)
        self.fail_over()
        site.head("calib", [list(range(n, n + inputs)) for n in range(FILES - width + 1)])
        self.names = ["calib"]
        for name in ("reco", "skim", "plot")[: rng.randint(1, 3)]:
            reading = {"with_raw": True} | rng.choice([{}, {}, {"group_by": "dataset"}])
            if shares_files and rng.random() < 0.7:
                reading["shared"] = [
                    f"/raw/{n}" for n in rng.sample(range(FILES), rng.randint(1, 2))
                ]
            site.step(name, rng.choice(self.names[-2:]), reading, rng.choice([20, 100, 200]))
            self.names += [name] * (name in site.catalog.campaign_ids)

    def run(self) -> Counter[str]:
        site, rng = self.site, self.rng
        acts = [self.redo] * 4 + [self.fail_over, self.restore, self.lose_copies, self.rival]
        site.until(lambda: len(site.kept(self.names[-1])) >= 3)
        for number in range(10):
            site.wait(rng.choice([0, 1, 10, 60, 200]))
            with contextlib.suppress(Conflict):
                rng.choice(acts + [self.meddle] * 3 * self.meddles)(number)
        site.until(lambda: all(it.ended for it in site.catalog.campaigns), 60_000)
        site.wait(200)
        assert not site.used_bytes
        assert {site.status(name).state for name in self.names} == {"done"}
        for step in map(site.catalog.campaign, self.names[1:]):
            assert step.facts.counts[TaskState.COMMITTED] == step.step.keys
        return self.seen

    def redo(self, number: int) -> None:
        name = self.rng.choice(["calib", *self.names[:-1]])
        suppliers = [it.name for it in self.site.catalog.campaigns if it.supplies]
        if suppliers and self.rng.random() < 0.5:
            name = self.rng.choice(suppliers)
            self.seen["redos of a supplier"] += 1
        if keys := self.site.kept(name)[self.rng.choice([0, 0, -2]) :]:
            self.site.redo(name, keys, f"fix{number}", self.rng.choice([5, 100]))

    def rival(self, number: int) -> None:
        self.site.head(f"rival{number}", [self.rng.sample(range(FILES), 2)])

    def meddle(self, _: int) -> None:
        site, rng = self.site, self.rng
        if unended := [it for it in site.catalog.campaigns if not it.ended]:
            campaign = rng.choice(unended)
            some = np.flatnonzero(campaign.state == TaskState.OPEN)[:2].tolist()
            tasks = some if some and rng.random() < 0.5 else None
            site.tell(campaign.name, "defer" if tasks else "suspend", tasks)
            site.wait(rng.choice([0, 5, 300]))
            site.tell(campaign.name, "retry" if tasks else "resume", tasks)

    def fail_over(self, _: int = 0, saved=None) -> None:
        self.site.restart(saved)
        self.site.catalog.before_apply = self._judge

    def restore(self, _: int) -> None:
        site, backup = self.site, snapshot.take(self.site.catalog, whole=True)
        site.wait(self.rng.choice([1, 200]))
        self.fail_over(saved=backup)
        site.catalog.apply(r.RestoredFromBackup(site.now, first_id(site.engine.context.epoch + 1)))
        site.fail_over()
        site.wait(60)

    def lose_copies(self, _: int) -> None:
        node = self.rng.choice(list(self.site.nodes.storage.values()))
        node.lose(list(node.staged)[:1], self.site.now)

    def _judge(self, record: r.Record, _: object) -> None:
        if isinstance(record, r.OutputsFlagged) and record.flags == TaskFlag.RIDES:
            is_step = self.site.catalog.campaigns[record.campaign].step
            self.seen["early tasks of a step" if is_step else "early tasks of a redo"] += 1
        if isinstance(record, r.TasksChanged) and record.state == TaskState.DEFERRED:
            campaign, rows = self.site.catalog.campaigns[record.campaign], r.unpack(record.tasks)
            had_claims = (campaign.state[rows] <= LAST_CLAIMING) & ~campaign.rides(rows)
            self.seen["early tasks queued again"] += bool(campaign.rides(rows).any())
            asked = self.meddles or self.seen["redos of a supplier"]
            assert asked or campaign.facts.phase == Phase.QUEUED or not had_claims.any()


def test_no_claim_is_withdrawn_unasked_and_all_ends():
    events = "early tasks of a redo", "early tasks of a step", "early tasks queued again"
    run_until_seen(lambda seed: Walk(seed).run(), (16, 24, 40, 131, 141), *events)


def test_steps_with_shared_files_end():
    run_until_seen(lambda n: Walk(n, shares_files=True).run(), range(4), "redos of a supplier")


@pytest.mark.timeout(3_000)
def test_early_tasks_run_under_faults():
    """About one seed in forty has a redo that is turned away while a step waits for it."""

    def run(seed: int) -> Counter[str]:
        return CrowdedRedoTrial(seed, libraries=seed % 5 == 0, requests=seed != 3).run()

    seeds = 0, 3, 22, 30, 54, 60, 68, 72, 78, 138, 208, 220
    run_until_seen(run, seeds, "early tasks of a redo")
