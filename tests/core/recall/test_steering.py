"""Scenes that the steering must get right, seen only through the site's reads and answers."""

import pytest

from carousel.protocol.commands import Limit, SetGroup
from tests.support.scheduler import READ_S, Site, each, groups, inventory, tidy

FILES = 200
LINKED = {
    "a chain": [[file, file + 1] for file in range(FILES - 1)],
    "two families": [[file, file + FILES // 2] for file in range(FILES // 2)],
    "strays": [[file, (file * 37 + 11) % FILES] for file in range(0, FILES, 2)],
}


@pytest.mark.parametrize("tasks", LINKED.values(), ids=LINKED)
@pytest.mark.parametrize("switch_s", [95, 310])
def test_half_read_tasks_of_an_earlier_leader_go_on_with_no_second_read(tasks, switch_s):
    site = Site(tidy(FILES), shares=(12, 12, 12))
    site.submit("linked", tasks)
    site.submit("single", each(range(0, FILES, 3)))
    site.submit("request", groups(range(150, 154), 2))
    site.wait(switch_s)
    assert site.used_bytes
    site.fail_over()
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_small_campaign_and_a_production_of_like_length_share_one_pass():
    site = Site(inventory([file // 40 for file in range(80)]), shares=(40, 40, 40))
    small = site.candidate("small", each(range(0, 80, 8)))
    site.submit_together(site.candidate("production", each(range(80))), small)
    site.finish()
    for cartridge in (0, 1):
        order = [file for file in site.read_order if file // 40 == cartridge]
        assert order == sorted(order)


def test_a_file_that_every_task_reads_comes_first_from_the_far_end_of_its_cartridge():
    site = Site(tidy(FILES, 50), shares=(10, 10, 10), drives=4)
    site.submit("reco", [[file, FILES - 1] for file in range(FILES - 1)])
    site.finish()
    assert site.read_order.index(FILES - 1) < 8
    assert len(site.mounts) <= 5


def test_an_urgent_campaign_is_as_quick_beside_a_stalled_production_as_alone():
    def urgent_s(with_others):
        site = Site(tidy(600), pools={"grid": (3, 4), "down": (2, 4)})
        site.set_pool("down", up=False)
        if with_others:
            site.submit("stalled", groups(range(200), 2), pools=["down"])
            site.submit("chain", [[file, file + 1] for file in range(200, 560)], pools=["grid"])
        site.wait(600)
        began = site.now
        site.submit("urgent", groups(range(570, 590), 2), pools=["grid"], priority=2)
        site.finish("urgent")
        return site.now - began

    assert urgent_s(with_others=True) <= urgent_s(with_others=False) + 5 * READ_S


def test_a_few_tasks_with_a_common_file_are_opened_where_their_own_files_lie():
    site = Site(tidy(80, 40), shares=(40, 40, 40))
    few = site.candidate("few", [[0, file] for file in range(4, 80, 8)])
    site.submit_together(site.candidate("production", each(range(80))), few)
    site.finish()
    order = [file for file in site.read_order if file >= 40]
    assert order == sorted(order)


def test_a_request_that_came_while_the_drives_were_lent_is_as_quick_as_any():
    def haste_s(*, lent):
        site = Site(tidy(4_000, 100), shares=(400, 400, 400), drives=8, pools={"grid": (8, 8)})
        site.submit("production", each(range(3_000)))
        site.command(Limit(drives=0))
        if lent:
            site.submit("request", each(range(3_000, 3_200)))
        site.wait(600)
        site.command(Limit(drives=8))
        if not lent:
            site.submit("request", each(range(3_000, 3_200)))
        site.wait(1)
        return site.engine.scheduler.steering.books.needs[1].haste_s

    assert haste_s(lent=True) == haste_s(lent=False)


def test_paused_requests_get_drives_only_after_one_that_can_run():
    site = Site(tidy(400, 10), shares=(200, 200, 200), drives=1)
    site.command(Limit(drives=0))
    for first in range(0, 400, 10):
        site.submit(f"r{first}", each(range(first, first + 2)))
        site.tell(f"r{first}", "pause")
    site.tell("r390", "resume")
    site.command(Limit(drives=1))
    site.finish("r390")
    assert site.read_order[:2] == [390, 391]


def test_status_counts_the_drive_that_works_for_a_group():
    site = Site(tidy(40), drives=1)
    site.command(SetGroup(name="students", share=0.1))
    site.join("ann", "students")
    site.submit_as("ann", "reco", each(range(40)))
    site.until(lambda: site.reads)
    assert [row.drives for row in site.status().groups if row.name == "students"] == [1]
