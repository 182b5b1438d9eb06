"""Productions under a group's `--outputs`: it holds, what fits ends, and the rest is told why."""

from dataclasses import replace as with_fields
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from carousel.common.units import parse_size
from carousel.core.catalog import records as r
from carousel.core.steps.intermediates import on_the_nodes
from carousel.protocol import commands as c
from carousel.protocol.storage import ROW_BYTES
from tests.support.productions import Works
from tests.trials.checks import require
from tests.trials.production import ProductionTrial

GROUP = "red"
RAISE = f"carousel group set {GROUP} --outputs "


class GroupOutputsTrial(ProductionTrial):
    """The limit is small, and is raised only when `why` says that nothing else helps."""

    def _plan(self) -> None:
        for node in self.nodes.storage.values():
            node.output_limit_bytes = self.limit_bytes = 10**9
        first = self.site.campaigns[0]
        first = with_fields(first, spec=replace(first.spec, group=GROUP))
        self.site.campaigns[0] = self.checker.books.declarations[first.spec.name] = first
        self._set_limit(Random(f"group outputs {self.seed}").choice([5, 15, 40]) * ROW_BYTES)
        self.checker.overseers.append(self._check_limit)
        super()._plan()

    def _declare(self, name, parent):
        declared = super()._declare(name, parent)
        declared = with_fields(declared, spec=replace(declared.spec, group=GROUP))
        self.checker.books.declarations[name] = declared
        return declared

    def _set_limit(self, size_bytes):
        self._asked_bytes = size_bytes
        self.owners.command(self.council, c.SetGroup(name=GROUP, output_bytes=size_bytes))

    def _check_limit(self, epoch, ready, _):
        """Each output is a row and a few bytes, so the rows alone must fit, but for one."""
        catalog = next(x for x in self.council.terms if x.epoch == epoch).engine.context.catalog
        ours = [it for it in catalog.campaigns if catalog.group_of(it) == GROUP]
        commits = [x for it in ready.records if isinstance(it, r.Committed) for x in it.results]
        group = catalog.site.groups.by_name.get(GROUP)
        if group and any(catalog.campaigns[it.campaign] in ours for it in commits):
            kept = sum(int((~it.is_gone(np.flatnonzero(on_the_nodes(it)))).sum()) for it in ours)
            require((kept - 1) * ROW_BYTES <= group.output_bytes, "over a group's outputs", GROUP)

    def _check_status(self, leader):
        self._status = super()._check_status(leader)
        return self._status

    def _follow_advice(self, leader) -> None:
        super()._follow_advice(leader)
        group = leader.engine.context.catalog.site.groups.by_name.get(GROUP)
        if not group or group.output_bytes != self._asked_bytes:
            return
        for row in self._status.campaigns:
            sizes = [it.removeprefix(RAISE) for it in row.why.commands if it.startswith(RAISE)]
            if sizes and row.why.blocked:
                is_told = sizes[0] != "SIZE"
                self.checker.seen["held with a limit"] += is_told
                need_bytes = parse_size(sizes[0]) if is_told else 2 * group.output_bytes
                require(need_bytes > group.output_bytes, "untrue advice", row.why.message)
                return self._set_limit(need_bytes)


@pytest.mark.parametrize(
    "options", [{}, {"raw_odds": 0.8}, {"raw_odds": 0.4, "delivered": True}, {"discards": False}]
)
@pytest.mark.parametrize("seed", [103, 108])
def test_the_limit_holds_and_its_advice_ends_every_production(seed, options):
    assert GroupOutputsTrial(seed, ["split"], **options).run()["commits"]


def run_chain_that_fits(seed):
    """The limit is what the chain needs if each task is run only when the next step lacks it."""
    rng = Random(seed)
    outputs = rng.randint(5, 30)
    site, parent, stages, least = Works(outputs), "reco", [], 0
    for number in range(rng.randint(1, 3)):
        per_task = min(rng.choice([1, 1, 3, 8, outputs]), outputs)
        stages.append((f"step{number}", parent, {"files_per_task": per_task}))
        parent, outputs, least = f"step{number}", -(-outputs // per_task), least + per_task
    least += outputs + 1  # the last step's results stay
    site.command(c.SetGroup(name=GROUP, output_bytes=least * (1 + ROW_BYTES)))
    site.head("reco", group=GROUP, intermediate=True, seconds=rng.choice([2, 100]))
    for stage in stages:
        site.wait(rng.choice([0, 0, 1_000]))
        seconds = rng.choice([2, 300])
        site.step(*stage, seconds=seconds, group=GROUP, intermediate=stage is not stages[-1])
    site.wait(rng.uniform(0, 500))
    site.restart()

    def has_ended():
        assert not any(row.state == "held" for row in site.status().campaigns), f"seed {seed}"
        assert sum(len(site.kept(it.name)) for it in site.catalog.campaigns) <= least + 1
        return all(it.ended for it in site.catalog.campaigns)

    site.until(has_ended, 50_000)


@pytest.mark.parametrize("seed", range(4))
def test_a_chain_that_fits_ends_and_is_never_held(seed):
    run_chain_that_fits(seed)
