"""Which tasks a stalled campaign holds up, and whether their owners are told."""

import random

import pytest

from tests.support.scheduler import FOR_GOOD, Site, each, tidy

TWO_POOLS = {"grid": (3, 4), "partner": (2, 4)}


def linked_files(stalled, unfinished):
    files = set(stalled)
    while further := [task for task in unfinished if files & task and task - files]:
        files = files.union(*further)
    return files


@pytest.mark.parametrize("seed", [0, 1])
def test_a_chain_holds_up_no_task_through_one_that_has_committed(seed):
    """Each chain has three tasks. The first waits for `stalled`, and the last lies far away."""
    site = Site(tidy(1_200, 50), (40, 40, 40), pools=TWO_POOLS)
    site.set_pool("partner", up=False)
    blocked, far, chains = range(0, 800, 4), list(range(800, 1_200, 2)), []
    site.submit("stalled", each(blocked), pools=["partner"])
    site.wait(2_000)
    random.Random(seed).shuffle(far)
    for near, end in zip(blocked, far, strict=True):
        chains += [[near, near + 1], [near + 1, near + 2, near + 3], [near + 3, end, end + 1]]
    site.submit("chains", chains, pools=["grid"])
    site.wait(20_000)
    state = site.catalog.campaign("chains").state
    unfinished = [set(inputs) for task, inputs in enumerate(chains) if not state[task]]
    files = linked_files(blocked, unfinished)
    assert unfinished and not [task for task in unfinished if files.isdisjoint(task)]
    assert site.used_bytes <= site.cap_bytes * 5 / 8
    site.set_pool("partner", up=True)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_campaign_that_waits_only_through_anothers_task_is_told_who_is_stalled():
    site = Site(tidy(1_200, 50), (40, 40, 40), pools=TWO_POOLS)
    site.set_pool("partner", up=False)
    site.submit("stalled", each(range(0, 800, 2)), pools=["partner"])
    site.wait(3_000)
    site.submit("pairs", [[file, file + 1] for file in range(0, 800, 2)], pools=["grid"])
    site.wait(3_000)
    site.submit("odd", each(range(1, 800, 2)), pools=["grid"])
    site.wait(5_000)
    odd = site.status("odd")
    assert odd.committed < odd.tasks
    assert (odd.why.blockers, odd.why.commands) == (["stalled"], ["carousel suspend stalled"])
    assert odd.forecast_at is None


def test_a_campaign_that_rides_with_the_sweep_is_told_whose_files_the_drives_read():
    site = Site(tidy(2_000))
    site.submit("pass", each(range(2_000)))
    site.submit("sample", each(range(0, 2_000, 4)))
    site.wait(2_000)
    why = site.status("sample").why
    assert (why.limit, why.blockers) == ("drives", ["pass"]) and "25% of" in why.message
    assert not site.status("pass").why.blockers


def test_a_campaign_that_is_fed_just_what_its_pool_can_take_is_told_of_the_pool():
    site = Site(tidy(4_000), (100, 100, 100), drives=4, pools={"grid": (3, 4), "gpu": (5, 8)})
    site.submit("pass", each(range(3_400)), pools=["grid"])
    site.submit("train", each(range(3_400, 4_000)), seconds=700, pools=["gpu"], estimate_s=700)
    told = []
    for _ in range(12):
        site.wait(610)
        told.append(site.status("train").why.blockers)
    assert told.count(["gpu"]) >= 10


def test_tasks_that_pause_between_retries_are_not_taken_to_lack_slots():
    site = Site(tidy(600))
    fails = dict.fromkeys(range(0, 600, 3), FOR_GOOD)
    site.submit("flawed", each(range(600)), fails=fails, retries=100, seconds=1)
    site.submit("healthy", each(range(600)), seconds=1)
    site.wait(1_500)
    why = site.status("healthy").why
    assert (why.blockers, why.commands) == (["flawed"], ["carousel suspend flawed"])
