"""A leader spends nothing on sealed campaigns, and still does all that they need."""

from collections import Counter, deque

import pytest

from carousel.coordinator.survey import Survey
from carousel.core.catalog.cold_store import ColdStore
from carousel.core.catalog.records import TaskState
from carousel.core.views.usage import usage
from carousel.protocol import commands as c
from tests.support.deliveries import Delivering
from tests.support.scheduler import Site, each, groups, tidy


def test_a_new_leader_opens_none_of_them(monkeypatch):
    site = Delivering()
    before = usage(site.catalog, site.engine.scheduler)
    assert site.catalog.campaign("reco").sealed
    assert not site.engine.outputs.deliveries._delivery_queues
    monkeypatch.setattr(ColdStore, "read", pytest.fail)
    monkeypatch.setattr(site.catalog.sealing, "facts_of", pytest.fail)
    old = site.engine
    new = type(old)(site.catalog, old.context.settings, 9, site.now, type(old.scheduler))
    new.step(site.now)
    assert Survey(new).status(()).campaign_counts == {"done": 1}
    assert usage(site.catalog, new.scheduler) == before
    assert before.groups[0].total.tasks == 4


@pytest.mark.parametrize("restarted", [False, True])
def test_a_lost_node_s_copies_are_made_again(restarted):
    site = Delivering()
    lost = site.catalog.site.nodes[site.catalog.campaign("reco").holders[0, 0]]
    site.nodes.storage[lost.name].kill(site.now)
    site.wait(20)
    if restarted:
        site.restart()
    assert site.catalog.campaign("reco").sealed
    site.command(c.ChangeNode(node=lost.name, verb="destroyed"))
    site.wait(200)
    campaign = site.catalog.campaign("reco")
    assert campaign.sealed
    assert set(campaign.holders.ravel().tolist()) == {0, 1, 2} - {lost.id}


def test_a_task_that_is_retried_on_the_cold_store_gets_all_its_attempts_again():
    site = Site(tidy(10))
    site.submit("all", each(range(10)), fails={3: 10**6}, retries=2)
    campaign = site.catalog.campaign("all")
    for _ in range(2):
        site.until(lambda: campaign.state[3] == TaskState.HELD and campaign.unfinished == 1)
        assert campaign.failures[3] == 3
        site.tell("all", "abandon", [3])
        site.wait(10)
        assert type(campaign).__name__ == "PagedOut"
        site.tell("all", "retry", [3])


def lengths(site: Site) -> Counter[str]:
    """Sum the lengths of the containers that the leader keeps beside its catalog, by attribute."""
    found, seen = Counter[str](), {id(site.catalog), id(site.catalog.campaigns)}
    left = deque([("", site.engine)])
    while left:
        name, it = left.popleft()
        if id(it) in seen:
            continue
        seen.add(id(it))
        if isinstance(it, dict | list | set | deque):
            found[name] += len(it)
            left += [(name, x) for x in (it.values() if isinstance(it, dict) else it)]
        elif type(it).__module__.startswith("carousel.core"):
            keys = [*getattr(it, "__dict__", ()), *getattr(it, "__slots__", ())]
            left += [(f"{type(it).__name__}.{key}", getattr(it, key, None)) for key in keys]
    return found


@pytest.mark.parametrize("width", [1, 2])
@pytest.mark.parametrize("cancelled", [False, True])
def test_a_leader_keeps_nothing_for_the_requests_that_have_ended(monkeypatch, cancelled, width):
    def end(names: range) -> Counter[str]:
        site.command(c.Limit(drives=0 if cancelled else 2))
        for name in map(str, names):
            site.submit(name, groups(range(2), width))
            site.status(name)
            site.tell(name, "cancel") if cancelled else site.finish(name)
        site.command(c.Limit(lift=True))
        site.wait(1_000)
        return lengths(site)

    site = Site(tidy(20), shares=(1_000,) * 3)
    monkeypatch.setattr("carousel.core.blocks.stalls.CAMPAIGNS_PER_LOOK_S", 5)
    before = end(range(5))
    grown = {name for name, more in (end(range(5, 35)) - before).items() if more >= 25}
    assert grown <= {"Worker.payloads"}  # a number each, for as long as the connection lasts
