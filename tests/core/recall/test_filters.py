"""Campaigns beside a healthy one whose tasks with several inputs wait for a stalled one."""

import pytest

from tests.support.node_faults import staged
from tests.support.scheduler import Site, each, groups, inventory
from tests.support.tight_sites import wide_tasks_waiting


def test_files_that_no_other_campaign_reads_do_not_wait_for_those_that_one_does():
    site = wide_tasks_waiting(250, 14)
    site.submit("single", each(range(60, 180, 3)))
    site.wait(3_000)
    assert site.status("wide").committed == 0
    assert set(range(63, 180, 6)) <= site.reads.keys() and site.status("single").committed >= 20
    site.tell("paused", "resume")
    site.finish()
    assert set(site.reads.values()) == {1}


@pytest.mark.parametrize("width", [2, 4])
def test_no_room_is_kept_from_a_newcomer_for_tasks_that_wait_for_a_stalled_campaign(width):
    sizes = [10_000 if file in (97, 297, 497, 610) else 1_000 for file in range(700)]
    table = inventory([file // 50 for file in range(700)], sizes)
    site = Site(table, shares=(25, 25, 25, 25), pools={"grid": (3, 4), "empty": (1, 1)})
    site.set_pool("empty", False)
    site.submit("stalled", each(range(1, 600, 3)), pools=["empty"])
    site.submit("old", [list(range(n, n + width)) for n in range(0, 596, 2)], pools=["grid"])
    site.wait(20_000)
    held_bytes = site.status("stalled").buffer_bytes
    site.submit("new", groups(range(600, 700), 2), pools=["grid"])
    site.wait(800)  # it takes 640 s on an empty site
    assert site.status("new").committed == 50
    assert site.status("stalled").buffer_bytes == held_bytes < site.cap_bytes / 2
    site.set_pool("empty", True)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_newcomer_may_use_the_reserves_of_campaigns_that_wait_for_a_stalled_one():
    sizes = [8_000 if file in (231, 238, 260, 300, 399) else 1_000 for file in range(500)]
    table = inventory([file // 50 for file in range(500)], sizes)
    site = Site(table, shares=(25, 25, 25, 25), pools={"grid": (3, 4), "empty": (1, 1)})
    site.set_pool("empty", False)
    site.submit("stalled", each(range(1, 400, 4)), pools=["empty"])
    site.submit("threes", [[n, n + 1, n + 2] for n in range(27, 299, 2)], pools=["grid"])
    site.submit("twos", groups(range(68, 334), 2), pools=["grid"])
    site.wait(15_000)
    held_bytes = site.status("stalled").buffer_bytes
    site.submit("new", [[n, n + 1, n + 2] for n in range(400, 497, 2)], pools=["grid"])
    site.wait(650)  # the drives need 550 s
    assert site.status("new").committed == 49
    assert site.status("stalled").buffer_bytes == held_bytes
    site.set_pool("empty", True)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_stalled_campaigns_files_that_a_newcomer_also_reads_take_its_room_only_once():
    sizes = [14_000 if file == 20 else 1_000 for file in range(300)]
    table = inventory([file // 50 for file in range(300)], sizes)
    site = Site(table, shares=(25, 25, 25, 25), pools={"grid": (3, 4), "empty": (1, 1)})
    site.set_pool("empty", False)
    site.submit("stalled", each(range(200, 300, 2)), pools=["empty"])
    site.submit("old", each(range(200, 300)), pools=["grid"])
    site.wait(5_000)
    assert site.used_bytes == site.cap_bytes / 2
    site.submit("new", [[file, 0] for file in range(1, 300)], pools=["grid"])
    site.wait(2_000)
    assert site.status("new").committed == 299


def test_joined_tasks_that_share_files_with_a_stalled_campaign_do_not_take_a_mount_each():
    sizes = [14_000 if file in (126, 196, 245, 330, 388) else 1_000 for file in range(400)]
    table = inventory([file // 50 for file in range(400)], sizes)
    site = Site(table, shares=(25, 25, 25, 25), pools={"grid": (3, 4), "empty": (1, 1)})
    site.set_pool("empty", False)
    site.submit("stalled", each(range(3, 400, 4)), pools=["empty"])
    site.submit("old", each(range(400)), pools=["grid"])
    site.wait(5_000)
    site.reads.clear()  # "old" has finished with some files that "new" needs
    tasks, barred = groups(range(40, 230), 2), {126, 196, *range(3, 400, 4)} - staged(site).keys()
    free = [number for number, files in enumerate(tasks) if barred.isdisjoint(files)]
    site.submit("new", tasks, pools=["grid"])
    site.wait(1_500)
    assert site.catalog.campaign("new").state[free].all()  # the others wait for the stalled one
    assert site.status("new").committed >= 88
    site.set_pool("empty", True)
    site.finish()
    assert set(site.reads.values()) == {1}
