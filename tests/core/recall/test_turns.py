"""Groups share the drives of the sweep, whatever their campaigns' sizes and priorities."""

import pytest

from carousel.core.catalog.records import TaskState
from carousel.protocol.commands import SetGroup
from tests.support.scheduler import Site, each, tidy


@pytest.mark.parametrize(("parts", "priority"), [(1, 1_000), (8, 0)])
def test_neither_priority_nor_splitting_takes_another_groups_drives(parts, priority):
    site = Site(tidy(4_000), (200, 200), 4, {"grid": (20, 10)})
    site.command(SetGroup(name="production", share=0.8))
    site.command(SetGroup(name="students", share=0.2))
    site.submit("reco", each(range(2_000)), group="production")
    for first in range(2_000, 4_000, files := 2_000 // parts):
        tasks = each(range(first, first + files))
        site.submit(f"skim{first}", tasks, group="students", priority=priority)

    def committed():
        return [campaign.facts.counts[TaskState.COMMITTED] for campaign in site.catalog.campaigns]

    site.until(lambda: sum(committed()) > 1_000)
    assert 0.7 < committed()[0] / sum(committed()) < 0.85
