"""A claimed file's last copy stays if it can, and is waited for if that costs nothing."""

import pytest

from carousel.protocol.commands import ChangeNode, Limit
from carousel.protocol.storage import Delete
from tests.support.node_faults import bring_back, given_up_with_the_leader, holder, stage_one_file
from tests.support.scheduler import Site, each, groups, tidy
from tests.support.tight_sites import roll_back


@pytest.mark.parametrize("fault", ["corrupt", "killed"])
def test_a_spare_whose_unlink_is_slow_is_kept_if_the_other_copy_is_lost(fault):
    site = Site(tidy(1))
    first, delayed = stage_one_file(site, seconds=10_000), []
    first.kill(site.now)
    site.wait(200)
    (second,) = (n for n in site.nodes.storage.values() if n.staged and n is not first)
    receive = first.receive
    first.receive = lambda m, now: delayed.append(m) if type(m) is Delete else receive(m, now)
    bring_back(site, first)
    connection = first.peer
    site.wait(1)
    assert delayed
    if fault == "corrupt":
        second.lose(list(second.staged), site.now)
    else:
        second.kill(site.now)
    site.wait(1)
    first.receive = receive
    for message in delayed if first.peer == connection else ():  # it holds on no other
        receive(message, site.now)
    site.dial()
    site.wait(1_000)
    assert first.staged and site.reads[0] == 2


@pytest.mark.parametrize("fail_over", [False, True])
def test_of_the_copies_that_an_old_disk_brings_back_only_those_in_the_way_go(fail_over):
    """Each task needs 6 of the 8 places, so two files of other tasks can stay beside the first."""
    site, firsts = Site(tidy(36), shares=(8,)), range(0, 36, 6)
    site.command(Limit(drives=0))
    site.submit("late", groups(range(36), 6))
    roll_back(site, firsts)
    if fail_over:
        site.fail_over()
    site.wait(100)
    assert [copy.file for copy in site.nodes.storage["s1"].staged.values()] == [0, 6, 12]
    site.command(Limit(lift=True))
    site.finish()
    assert [site.reads[file] for file in firsts] == [0, 0, 0, 1, 1, 1]


@pytest.mark.parametrize("seconds", [7, 12])
def test_a_new_leader_has_as_much_patience_with_a_node_as_the_last(seconds):
    site = Site(tidy(1))
    assert given_up_with_the_leader(site, stage_one_file(site), seconds) == (seconds > 11)


def test_a_new_leader_waits_for_a_node_while_the_slots_have_work():
    site = Site(tidy(200), pools={"grid": (1, 2)})
    site.submit("reco", each(range(200)), seconds=5_000)
    site.wait(1_000)
    assert not given_up_with_the_leader(site, holder(site, 0), 7)


def test_a_new_leader_goes_on_without_a_node_once_slots_wait_for_reads():
    site = Site(tidy(200))
    site.submit("reco", each(range(200)), seconds=5)
    site.wait(200)
    assert given_up_with_the_leader(site, site.nodes.storage["s1"], 4)


def test_no_copy_is_recorded_as_gone_while_a_node_that_may_have_got_it_is_away():
    site = Site(tidy(40))
    site.submit("pairs", groups(range(40), 2), seconds=5_000)
    site.until(lambda: site.reads)
    tape, copies = site.nodes.tape, site.engine.scheduler.visits.visit_of
    node = site.nodes.storage[next(iter(copies)).store.name]
    tape.alive = False  # only so that it does not dial
    site.fail_over(gap_s=0)
    tape.alive = True
    site.wait(1)
    node.disconnect()
    known = len(node.staged)
    site.until(lambda: len(node.staged) > known, 50)
    listed = site.catalog.site.copies_listed
    tape.connect(site.now)
    site.wait(5)
    assert site.catalog.site.copies_listed is listed
    site.dial()
    site.wait(5)
    assert site.catalog.site.copies_listed is not listed


def test_a_new_leader_does_not_wait_for_a_node_that_has_no_share():
    site = Site(tidy(20))
    site.command(Limit(drives=0))
    site.command(ChangeNode(node="s3", verb="drain"))
    site.submit("reco", each(range(20)))
    site.until(lambda: not site.catalog.site.nodes[2].share_bytes)
    site.nodes.storage["s3"].kill(site.now)
    site.fail_over()
    site.command(Limit(lift=True))
    site.wait(1)
    assert site.engine.scheduler.buffer.by_file
