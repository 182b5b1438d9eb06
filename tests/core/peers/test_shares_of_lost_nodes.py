"""A lost node's share is not lent. The others make the most of the rest, or `why` names it."""

from dataclasses import replace

import pytest

from carousel.core.catalog.records import RestoredFromBackup
from carousel.protocol.base import first_id
from carousel.protocol.commands import ChangeNode
from carousel.protocol.storage import StorageHello
from tests.support.node_faults import bring_back
from tests.support.scheduler import FILE_BYTES, Site, each, groups, inventory, tidy
from tests.support.tight_sites import alarm, finish, lower_the_cap, shares

NODES = ["s1", "s2", "s3"]


def site_of(cap, sizes):
    """Three nodes, each of which could hold the whole cap."""
    table = inventory([n // 20 for n in range(len(sizes))], [n * FILE_BYTES for n in sizes])
    site = Site(table, shares=[cap] * 3)
    lower_the_cap(site, cap)
    return site


def keep_busy(site, file):
    site.submit("busy", each([file]), seconds=10**6)
    site.until(lambda: site.runs)


@pytest.mark.parametrize("lost", NODES)
@pytest.mark.parametrize("busy", [False, True])
@pytest.mark.parametrize("fail_over", [False, True])
def test_a_large_file_that_nobody_reads_stops_nothing_when_a_node_is_lost(lost, busy, fail_over):
    site = site_of(90, [25] * 6 + [70, 1])
    if busy:
        keep_busy(site, 7)
    site.nodes.storage[lost].kill(site.now)
    if fail_over:
        site.fail_over()
    site.submit("reco", each(range(6)))
    finish(site, "reco", 5_000)
    bring_back(site, site.nodes.storage[lost])
    site.submit("large", each([6]))
    finish(site, "large", 5_000)


@pytest.mark.parametrize("width", [1, 2])
def test_the_room_that_is_left_is_gathered_for_tasks_that_need_it_in_one_piece(width):
    site = site_of(90, [35 // width] * 6 + [70, 1])
    keep_busy(site, 7)
    site.nodes.storage["s1"].kill(site.now)
    site.wait(100)
    site.submit("reco", groups(range(6), width))
    finish(site, "reco", 5_000)


def test_small_files_are_read_after_the_loss_of_the_node_that_has_room_for_a_large_one():
    site = site_of(30, [1] * 200 + [16])
    site.submit("large", each([200]), seconds=10**6)
    site.submit("small", each(range(200)))
    site.until(lambda: site.reads[200])
    max(site.nodes.storage.values(), key=lambda node: node.share_bytes).kill(site.now)
    assert site.status("small").committed < 200
    site.wait(20_000)
    assert site.status("small").committed == 200


@pytest.mark.parametrize("lost", NODES)
def test_a_file_of_nearly_the_whole_cap_is_read_after_the_loss_of_an_idle_node(lost):
    site = site_of(60, [1] * 20 + [52])
    site.submit("earlier", each(range(20)))
    site.finish()
    site.wait(10)
    site.nodes.storage[lost].kill(site.now)
    site.wait(100)
    site.submit("one", each([20]))
    finish(site, "one", 5_000)


def test_work_gets_the_whole_cap_beside_a_file_of_nearly_all_of_it():
    site = site_of(60, [1] * 20 + [52])
    keep_busy(site, 0)
    assert shares(site) == [20, 20, 20]


def test_two_large_files_that_fit_the_cap_together_are_staged_together():
    site = site_of(100, [45, 45])
    site.submit("both", each([0, 1]), seconds=10**6)
    site.until(lambda: len(site.runs) == 2, 5_000)


def lowered_while_a_node_is_away(cap):
    site = Site(tidy(20), shares=(10, 10, 10))
    site.nodes.storage["s1"].kill(site.now)
    site.nodes.scenario = replace(site.nodes.scenario, cap_bytes=cap * FILE_BYTES)
    site.fail_over()
    return site


def test_tasks_get_what_an_absent_node_leaves_of_a_lowered_cap():
    site = lowered_while_a_node_is_away(17)
    site.submit("reco", groups(range(18), 6))
    finish(site, "reco", 5_000)


@pytest.mark.parametrize("width", [1, 2])
def test_an_alarm_names_the_absent_node_that_may_hold_all_of_a_lowered_cap(width):
    site = lowered_while_a_node_is_away(10)
    site.offer("reco", groups(range(20), width))
    site.wait(200)
    found = alarm(site, "campaign_stalled")
    assert "10 kB of the cap of 10 kB is out of use until s1 is back" in found.message
    assert "carousel node destroyed s1" in found.commands
    site.command(ChangeNode(node="s1", verb="destroyed"))
    finish(site, "reco", 5_000)


def test_why_tells_of_the_share_that_nobody_remembers_after_a_restore():
    site = Site(tidy(100), shares=(3, 3, 3), pools={"grid": (1, 50)})
    site.submit("reco", each(range(100)), seconds=5_000)
    site.nodes.storage["s3"].kill(site.now)
    site.catalog.apply(RestoredFromBackup(site.now, first_id(3)))
    site.fail_over()
    for _, hello in site.nodes.wire.sent:
        if isinstance(hello, StorageHello):
            hello.last_share_bytes = hello.share_bytes if hello.name == "s1" else None
    site.wait(1_000)
    why = site.status("reco").why
    assert "6 kB of the cap of 9 kB is out of use until s3" in why.message
    assert "restored" in why.message and "carousel node destroyed s3" in why.commands
