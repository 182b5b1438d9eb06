"""Known issues of the scheduler. Each test says what should hold, and is expected to fail."""

import pytest

from carousel.protocol.commands import Limit
from carousel.protocol.room import DiskRoom
from carousel.protocol.storage import Restarting
from tests.support.node_faults import given_up_with_the_leader, holder, staged
from tests.support.scheduler import Site, each, groups, tidy
from tests.support.tight_sites import COLUMNS, ROWS, roll_back, unheard_beside

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_the_staged_inputs_of_a_queued_campaign_stay():
    site = Site(tidy(64), shares=(20,))
    site.submit("rows", ROWS, seconds=500)
    site.until(lambda: site.runs)
    before = staged(site).keys()
    if not isinstance(site.submit("columns", COLUMNS), Exception):
        site.wait(600)
        assert before <= staged(site).keys()


def test_a_new_leader_that_has_idle_slots_has_as_much_patience_with_a_node_as_the_last():
    site = Site(tidy(40))
    site.submit("reco", each(range(40)), seconds=500)
    site.until(lambda: site.runs)
    assert not given_up_with_the_leader(site, holder(site, 0), 7)


def test_a_new_leader_reads_for_a_long_chain_that_fits_without_a_node_that_it_has_not_heard():
    site = unheard_beside([[file, file + 1] for file in range(50, 80)])
    site.wait(2_000)
    assert site.status("small").committed == 30


def test_a_shared_input_for_which_no_other_node_has_room_does_not_wait_for_a_stopped_one():
    site = Site(tidy(200), shares=(10, 10, 10, 10))
    site.submit("reco", [[0, file] for file in range(1, 200)], seconds=5_000)
    site.wait(2_000)
    node = holder(site, 0)
    for other in site.nodes.storage.values():
        other.send(DiskRoom(other.used_bytes))
    site.wait(1)
    node.send(Restarting())
    site.wait(1)
    node.kill(site.now)
    site.wait(5)
    assert site.engine.scheduler.buffer.by_file[0].store.name != node.name


def test_a_new_leader_orders_reads_while_it_waits_for_a_node_that_holds_nothing():
    site = Site(tidy(20))
    site.command(Limit(drives=0))
    site.submit("reco", each(range(20)))
    site.nodes.storage["s3"].kill(site.now)
    site.fail_over()
    site.command(Limit(lift=True))
    site.wait(6)
    assert site.engine.scheduler.buffer.by_file


def test_every_claimed_copy_that_an_old_disk_brings_back_stays():
    site, firsts = Site(tidy(36), shares=(8,)), range(0, 36, 6)
    site.command(Limit(drives=0))
    site.submit("late", groups(range(36), 6))
    roll_back(site, firsts)
    site.wait(100)
    assert [copy.file for copy in site.nodes.storage["s1"].staged.values()] == list(firsts)


def test_a_paused_campaign_does_not_stop_one_that_shares_its_inputs():
    site = Site(tidy(200), shares=(30,))
    site.submit("paused", each(range(200)))
    site.tell("paused", "pause")
    site.submit("healthy", each(range(200)))
    site.wait(20_000)
    assert site.status("healthy").committed == 200
