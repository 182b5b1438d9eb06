"""The trials again, with the largest campaign's tasks lent to two other engines."""

import dataclasses

import pytest
from msgspec.structs import replace

from carousel.protocol.commands import EXTERNAL
from carousel.protocol.worker import lease_pool
from carousel.sim.nodes import Nodes
from carousel.sim.scenario import Pool
from tests.support.scheduler import Site, each, tidy
from tests.trials import sites
from tests.trials.production import ProductionTrial
from tests.trials.trial import Trial

ENGINES = Pool(name=lease_pool("c0"), nodes=2, slots_per_node=4)


@pytest.fixture(autouse=True)
def external(monkeypatch):
    draw, settings = sites.draw, Nodes.settings

    def with_engines(*arguments):
        site = draw(*arguments)
        spec = replace(site.campaigns[0].spec, command=[EXTERNAL], pools=[])
        site.campaigns[0] = dataclasses.replace(site.campaigns[0], spec=spec)
        site.scenario.pools.append(ENGINES)
        return site

    def without_their_pool(*arguments):
        found = settings(*arguments)
        return dataclasses.replace(found, pools=found.pools[:-1])

    monkeypatch.setattr(sites, "draw", with_engines)
    monkeypatch.setattr(Nodes, "settings", without_their_pool)


@pytest.mark.parametrize("kind", [Trial, ProductionTrial])
def test_leases_break_no_promise_and_finish(kind):
    for seed in range(10, 15):
        kind(seed).run()


def test_a_slow_lease_gets_no_duplicate_and_an_engines_deaths_hold_no_task():
    site = Site(tidy(100), (200,) * 3, pools={"grid": (1, 4), ENGINES.name: (1, 8)})
    site.submit("c0", each(range(100)), 500, straggle={50: 100}, command=[EXTERNAL])
    site.until(lambda: site.status("c0").committed >= 99)
    assert sum(run.attempt.task == 50 for run in site.runs) == 1
    for _ in range(7):
        site.until(lambda: site.status("c0").running)
        site.set_pool(ENGINES.name, False)
        site.wait(600)
        assert [pool.name for pool in site.status().pools] == ["grid"]
        site.set_pool(ENGINES.name, True)
    site.finish()
    assert {run.worker.pool for run in site.runs} == {ENGINES.name}
    assert not site.status("c0").failures
