"""Attempts that wait on a worker take its next slot, and some campaigns get no such attempts."""

import pytest

from tests.support.scheduler import FOR_GOOD, Site, each, tidy


def busy_site():
    return Site(tidy(400), shares=(40, 40, 40), pools={"grid": (3, 1)})


def fill_the_slots(site):
    site.submit("bulk", each(range(20, 400)), seconds=[90 + task % 20 for task in range(380)])
    site.wait(500)


@pytest.mark.parametrize("priority", [0, 100])
def test_a_campaign_with_needs_gets_slots_beside_one_with_none(priority):
    fill_the_slots(site := busy_site())
    site.submit("needy", each(range(10)), priority=priority, memory_bytes=100)
    site.until(lambda: site.fates["needy", "committed"] == 10, within_s=2_000)


def test_a_failing_campaign_is_probed_beside_one_that_fills_the_slots():
    site = busy_site()
    site.submit("sick", each(range(20)), fails=dict.fromkeys(range(20), FOR_GOOD))
    site.wait(1_000)
    fill_the_slots(site)
    site.nodes.farm.scripts["sick"].fails = [0] * 20
    site.until(lambda: site.fates["sick", "committed"], within_s=2_000)
