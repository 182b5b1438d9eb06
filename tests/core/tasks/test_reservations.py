"""A task that needs another host gets the next free slot there, and costs other work little."""

from itertools import pairwise

import pytest

from carousel.protocol.worker import Resources
from tests.support.failing_pilots import fail_at_once, starts
from tests.support.scheduler import FOR_GOOD, Site, each, tidy


def beside_a_busy_host(slots: int, tasks: int, seconds, **spec) -> Site:
    """Campaign 0 keeps grid-0 full. The idle spare-0 fails campaign 1."""
    site = Site(tidy(2), pools={"grid": (1, slots), "spare": (1, 1)})
    (worker,) = site.engine.scheduler.workforce.pools["grid"].workers.values()
    worker.resources = Resources(slots)
    site.submit_as("bob", "busy", each([0] * tasks), seconds, pools=["grid"], priority=100, **spec)
    site.until(lambda: site.status("busy").running >= min(slots, tasks))
    fail_at_once(site.nodes.workers[1], campaign=1)
    return site


def test_the_status_names_the_host_that_a_task_waits_for():
    site = beside_a_busy_host(1, 1, 5_000)
    site.submit("one", each([0]))
    site.wait(1_000)
    why = site.status("one").why
    assert why.limit == "slots" and why.message.endswith("the next free slot on grid-0")
    site.finish()


@pytest.mark.parametrize("end", ["leaves", "falls idle"])
def test_the_wait_ends_when_the_busy_host_leaves_or_falls_idle(end):
    site = beside_a_busy_host(1, 1, 10**6)
    site.submit("one", each([0]))
    site.wait(1_000)
    if end == "leaves":
        site.set_pool("grid", up=False)
    else:
        site.tell("busy", "cancel")
    site.until(lambda: not site.status("one").open, 300)
    assert site.status("one").held == (end == "leaves")


def test_a_failover_gives_a_waiting_task_no_further_try_on_the_bad_host():
    site = beside_a_busy_host(1, 1, 5_000)
    site.submit("one", each([0]))
    for _ in range(3):
        site.wait(1_000)
        site.fail_over()
    site.finish()
    assert site.fates["one", "failed"] == 4


def test_a_large_task_is_not_starved_by_small_tasks_that_refill_each_core():
    site = beside_a_busy_host(4, 400, [90 + task % 7 * 9 for task in range(400)], cores=1)
    site.submit("large", each([0]), cores=4)
    site.until(lambda: site.status("large").committed, 600)


def test_a_large_task_does_not_have_a_host_kept_empty_behind_a_long_task():
    site = beside_a_busy_host(4, 1, 10**6, cores=1, estimate_s=10**6)
    site.submit("large", each([0]), cores=4)
    site.wait(300)
    site.submit("small", each([0] * 30), 10, cores=1, pools=["grid"])
    site.until(lambda: site.status("small").committed == 30, 110)


def test_eight_broken_campaigns_take_one_slot_of_the_good_host_at_a_time():
    site = beside_a_busy_host(4, 2_000, 5)
    fail_at_once(site.nodes.workers[1], campaign=None)
    site.wait(100)
    for number in range(8):
        site.submit_as("bob", f"typo{number}", each([0]), 15, {0: FOR_GOOD})
    site.wait(200)
    tries = [it for it in site.runs if it.script.name != "busy" and it.worker.host == "grid-0"]
    assert len({it.script.name for it in tries}) == 8
    assert all(first.end_s <= second.start_s for first, second in pairwise(tries))


def test_a_bad_task_in_a_healthy_campaign_uses_only_its_retries_on_a_large_site():
    site = Site(tidy(2), pools={"grid": (20, 1)})
    site.submit("reco", each([0] * 400), 20, {50: FOR_GOOD})
    site.until(lambda: site.status("reco").held)
    assert starts(site)[50] == 4 and site.status("reco").open
