"""A healthy campaign gets the room that a stalled one has left."""

import pytest

from tests.support.expected_failures import need
from tests.support.scheduler import FOR_GOOD, Site, each, groups, tidy
from tests.support.tight_sites import wide_tasks_waiting


def test_a_newcomer_beside_a_stalled_campaign_is_as_fast_as_in_the_room_that_is_left():
    def took_s(share, stalled_files):
        site = Site(tidy(200), shares=(share,) * 3, pools={"grid": (10, 10)})
        if stalled_files:
            site.submit("stalled", each(range(stalled_files)), seconds=10**5)
            site.until(lambda: len(site.runs) == stalled_files)
            site.tell("stalled", "pause")
        began = site.now
        site.submit("new", each(range(100, 200)), seconds=2_000)
        site.finish("new")
        return site.now - began

    assert took_s(30, 30) < 1.25 * took_s(20, 0)


def test_a_task_with_room_does_not_wait_with_a_wide_one_that_shares_its_input():
    site = wide_tasks_waiting(100, 30)
    site.submit("single", each(range(60, 96, 6)))
    site.wait(3_000)
    assert site.status("single").committed == 6


def test_requests_for_a_stalled_productions_files_are_served_while_a_quarter_is_free():
    site = Site(tidy(6_000, 600), (128,), 2, {"grid": (1, 40)})
    site.submit("stalled", each(range(3_000)))
    site.tell("stalled", "pause")
    site.wait(1_000)
    site.submit("healthy", each(range(3_000, 6_000)), 100)
    for number in range(30):
        site.submit(f"new{number}", [[2_999 - number]])
        site.wait(200)
    site.wait(1_500)
    need(site.status("healthy").open and site.used_bytes < 3 / 4 * site.cap_bytes)
    assert site.status("new29").committed


@pytest.mark.parametrize(("width", "is_held"), [(1, False), (2, False), (2, True)])
def test_unshared_tasks_run_though_hung_or_held_tasks_have_nine_tenths(width, is_held):
    site = Site(tidy(1_200), (120,), pools={"grid": (3, 4), "big": (20, 10)})
    seconds, fails = (5, dict.fromkeys(range(0, 600, 2), FOR_GOOD)) if is_held else (10**7, None)
    site.submit("sick", groups(range(600), width), seconds, fails, pools=["big"], retries=0)
    site.wait(6_000)
    need(site.used_bytes >= 0.9 * site.cap_bytes)
    site.submit("well", each(range(0, 1_200, 3)), pools=["grid"])
    site.until(lambda: site.catalog.campaign("well").state[200:].all(), within_s=12_000)
