"""A healthy campaign gets the room that a stalled one has left."""

from tests.support.expected_failures import need
from tests.support.scheduler import Site, each, tidy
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
