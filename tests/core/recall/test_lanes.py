"""Whatever sick work does, a healthy campaign that shares no file with it ends."""

from random import Random

import pytest

from carousel.core.catalog.records import GroupSet, TaskState
from carousel.protocol.commands import SetOwner
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, each, groups, inventory, tidy
from tests.trials.lanes import LanedSite

CAP, OWNERS = 100, ("ann", "bob", "cy", "dan")
POOLS = {"grid": (1, 4), "wide": (4, 32), "away": (1, 1)}


def new_site(table=None, cap=CAP, drives=2):
    site = LanedSite(tidy(1_600, 100) if table is None else table, (cap,), drives, POOLS)
    site.set_pool("away", up=False)
    for owner in (*OWNERS, "pat"):
        site.engine.context.record(GroupSet(site.now, f"{owner}s", 0))
        site.join(owner, f"{owner}s")
    return site


def fail(site, owner, tasks, seconds=20, every=1, **spec):
    fails, name = dict.fromkeys(range(0, len(tasks), every), FOR_GOOD), len(site.catalog.campaigns)
    site.submit_as(owner, f"bad{name}", tasks, seconds, fails, retries=0, pools=["wide"], **spec)


def held_files(site):
    counts = ((it.facts.counts[TaskState.HELD], it) for it in site.catalog.campaigns)
    return sum(held * len(campaign.inputs(0)) for held, campaign in counts)


def ends(site, name, within_s):
    site.until(lambda: not site.catalog.campaign(name).unfinished, within_s)


@pytest.mark.parametrize("fail_over", [False, True])
@pytest.mark.parametrize("sharer", [False, True])
@pytest.mark.parametrize("width", [1, 10])
def test_many_owners_held_requests_do_not_stop_a_production(width, sharer, fail_over):
    site, unread = new_site(), iter(range(1_000, 1_600))
    site.submit_as("pat", "reco", groups(range(400), width), 40 * width, pools=["grid"])
    if sharer:
        site.submit_as("pat", "skim", each(range(400)), pools=["grid"])
    for count, files in ((4, 7), (8, 1)):
        for owner in OWNERS:
            for _ in range(count):
                fail(site, owner, [[next(unread) for _ in range(files)]])
            site.wait(300)
            if fail_over:
                site.fail_over()
    assert held_files(site) > CAP / 2 and site.catalog.campaign("reco").unfinished
    ends(site, "reco", 60_000)
    assert not site.engine.scheduler.steering.room.lanes.withdrawals


@pytest.mark.parametrize("fail_over", [False, True])
def test_they_leave_the_door_to_a_newcomer(fail_over):
    site = new_site()
    for number, owner in enumerate(OWNERS):
        fail(site, owner, each(range(30 * number, 30 * number + 30)), 2_000)
    for _ in range(8):
        site.wait(1_000)
        if fail_over:
            site.fail_over()
    site.submit_as("pat", "new", groups(range(1_000, 1_200), 2), pools=["grid"])
    ends(site, "new", 20_000)


@pytest.mark.parametrize(("count", "width"), [(16, 7), (120, 1)])
def test_requests_that_all_run_before_any_fails_pin_two_fifths(count, width):
    site = new_site()
    site.submit_as("pat", "reco", each(range(1_000)), 100, pools=["grid"])
    for task in groups(range(1_000, 1_000 + count * width), width):
        fail(site, "ann", [task], 3_000)
    site.wait(8_000)
    assert held_files(site)
    assert 0.4 * CAP <= sum(file >= 1_000 for file in site.reads) < 0.4 * CAP + width


def test_a_request_that_max_running_holds_back_stops_none_of_its_owners_others():
    site = new_site()
    site.submit_as("ann", "fit", each(range(30)), 10**6, max_running=1, pools=["grid"])
    site.wait(1_000)
    site.submit_as("ann", "look", each([500, 501]), pools=["grid"])
    ends(site, "look", 500)


def test_a_request_is_not_put_on_hold_for_the_held_tasks_of_another():
    site = new_site()
    fails = {task: FOR_GOOD for task in range(30) if task % 10 not in (0, 4, 8) or task == 28}
    site.submit_as("ann", "bad", each(range(30)), 2, fails, retries=0, pools=["grid"])
    site.wait(3_000)
    site.submit_as("ann", "one", each(range(500, 530)), 2, {1: FOR_GOOD}, retries=0, pools=["grid"])
    site.until(lambda: site.fates["one", "committed"] == 29, 3_000)


@pytest.mark.parametrize("fail_over", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_a_chain_does_not_read_itself_into_a_trap_beside_idle_files(seed, fail_over):
    site, draw = new_site(inventory([file // 60 for file in range(240)]), 61, 1), Random(seed)
    site.submit("idle", each(range(180, 212)), 10**6, pools=["wide"])
    site.wait(1_000)
    site.tell("idle", "pause")
    assert site.used_bytes == 32 * FILE_BYTES
    tasks = [
        sorted(
            {first + min(59, n + k) for first in (0, 60, 120) for k in (0, draw.randrange(7), 7)}
        )
        for n in range(60)
    ]
    site.submit("chain", tasks, 200, pools=["grid"])
    for _ in range(5 * fail_over):
        site.wait(300)
        site.fail_over()
    ends(site, "chain", 60_000)


def test_requests_do_not_feed_held_tasks_of_a_lender_until_the_buffer_is_full():
    site = new_site(cap=60)
    fail(site, "pat", each(range(400)), every=2, keep_for="started")
    site.wait(1_000)
    for first in range(386, 120, -14):
        site.submit_as("ann", f"ask{first}", each(range(first, first + 14)), pools=["grid"])
        site.wait(600)
    site.submit_as("ann", "other", each(range(1_000, 1_010)), pools=["grid"])
    ends(site, "other", 3_000)


def test_a_lenders_files_stay_while_room_is_ample():
    site = new_site()
    site.submit("reco", each(range(200)), pools=["away"], keep_for="started")
    site.wait(300)
    site.submit("ask", each(range(175, 200)), pools=["grid"])
    site.finish("ask")
    site.wait(5_000)
    assert site.engine.scheduler.buffer.servable[175:200].all()


def test_a_request_that_is_assigned_away_no_longer_counts_for_its_former_owner():
    site = new_site()
    site.submit_as("pat", "reco", each(range(200)), 10**6, max_running=1, pools=["grid"])
    site.submit_as("ann", "urgent", [list(range(300, 345))], 2_000, priority=5, pools=["grid"])
    site.until(lambda: site.status("urgent").running, 2_000)
    site.submit_as("ann", "look", each([500, 501]), pools=["grid"])
    site.wait(100)
    assert not site.status("look").committed
    site.command(SetOwner(campaign="urgent", owner="bob"))
    ends(site, "look", 5_000)


def site_with_large_files(large):
    """`large` gives their sizes, in usual files."""
    sizes = [large.get(file, 1) * FILE_BYTES for file in range(700)]
    return new_site(inventory([file // 300 for file in range(700)], sizes))


@pytest.mark.parametrize("abandon", [False, True])
def test_no_lane_is_kept_for_a_large_task_that_is_far_off_or_abandoned(abandon):
    site = site_with_large_files({200: 40, 500: 40, 600: 25, 601: 25})
    for owner, first in (("ann", 0), ("bob", 300)):
        tasks = each(range(first, first + 201))
        site.submit_as(owner, owner, tasks, 10**6, max_running=1, pools=["grid"])
        site.wait(500)
        if abandon:
            site.tell(owner, "abandon", [200])
    site.submit_as("cy", "new", each([600, 601]), pools=["grid"])
    ends(site, "new", 5_000)


def production_with_a_held_task(held, last):
    site, end = site_with_large_files({600: 30, 601: 30}), held + 100
    tasks = [list(range(held)), *each(range(held, end)), list(range(end, end + last))]
    site.submit_as("ann", "reco", tasks, 20, {0: FOR_GOOD}, retries=0, pools=["grid"])
    site.until(lambda: held_files(site), 5_000)
    return site


@pytest.mark.parametrize("fail_over", [False, True])
def test_a_large_task_that_fits_beside_a_held_one_runs(fail_over):
    site = production_with_a_held_task(20, 75)
    if fail_over:
        site.fail_over()
    site.until(lambda: site.fates["reco", "committed"] == 101, 20_000)


@pytest.mark.parametrize("last", [75, 85])
def test_a_lane_that_a_held_task_clogs_does_not_stop_a_newcomer(last):
    site = production_with_a_held_task(20, last)
    site.wait(5_000)
    site.submit_as("bob", "new", each([600, 601]), pools=["grid"])
    ends(site, "new", 5_000)
