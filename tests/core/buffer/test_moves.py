"""A hot file leaves a node that drains or stops, with no read from tape."""

import pytest

from carousel.protocol.commands import ChangeNode, Limit
from carousel.protocol.room import CopiesSynced, DiskRoom, SyncCopies, TakeCopy
from carousel.protocol.storage import Restarting
from carousel.protocol.tape import Need
from carousel.storage.node import DRAIN_S, HAND_OVER_S
from tests.support.expected_failures import need
from tests.support.node_faults import bring_back, holder
from tests.support.online_files import ask
from tests.support.scheduler import FILE_BYTES, Site, each, tidy
from tests.support.tight_sites import alarm


def sharing_one_file():
    site = Site(tidy(200), shares=(10, 10, 10, 10))
    site.submit("reco", [[0, file] for file in range(1, 200)])
    site.until(lambda: site.runs)
    return site, holder(site, 0)


def drain(site, node):
    site.command(ChangeNode(node=node.name, verb="drain"))


def test_a_shared_input_is_handed_over_when_its_node_is_stopped():
    site, node = sharing_one_file()
    node.send(Restarting())
    site.wait(0.1)
    node.kill(site.now)
    site.wait(5)
    assert site.engine.scheduler.buffer.by_file[0].store.name != node.name
    bring_back(site, node)
    site.finish()
    assert site.reads[0] == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/r25-hot-file-stops-linked-campaign.md"
)
def test_a_shared_input_that_is_slow_to_copy_does_not_wait_for_a_stopped_node():
    site, node = sharing_one_file()
    takers, others = [], [n for n in site.nodes.storage.values() if n is not node]
    for other in others:
        other._take = lambda order, now, other=other: takers.append((other, order))
    node.send(Restarting())
    site.wait(HAND_OVER_S + DRAIN_S)
    node.kill(site.now)
    ((taker, order),) = takers
    for other in others:
        del other._take
    taker.receive(order, site.now)  # which finds its source gone
    site.wait(5)
    assert site.engine.scheduler.buffer.by_file[0].store.name != node.name


def test_a_drain_does_not_wait_for_the_last_reader_of_a_shared_input():
    site, node = sharing_one_file()
    drain(site, node)
    site.wait(500)
    assert not node.staged and site.catalog.campaigns[0].unfinished
    site.finish()
    assert site.reads[0] == 1


def test_a_shared_input_stays_until_another_node_has_it():
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    site.command(Limit(drives=0))
    node.reachable = False
    drain(site, node)
    site.wait(100)
    assert holder(site, 0) is node
    node.reachable = True
    site.wait(10)
    assert holder(site, 0) not in (node, None)


@pytest.mark.parametrize("fault", ["leader", "taker", "cancel"])
def test_a_move_that_is_cut_short_loses_nothing_and_leaks_nothing(fault):
    site, node = sharing_one_file()
    takers, others = [], [n for n in site.nodes.storage.values() if n is not node]
    for other in others:
        other._take = lambda order, now, other=other: takers.append((other, order))
    drain(site, node)
    site.wait(1)
    ((taker, order),) = takers
    assert isinstance(order, TakeCopy) and holder(site, 0) is node
    for other in others:
        del other._take
    if fault == "taker":
        taker.kill(site.now)
        site.wait(5)
        bring_back(site, taker)
    elif fault == "leader":
        taker.receive(order, site.now)
        site.fail_over()
    else:
        site.tell("reco", "cancel")
        taker.receive(order, site.now)
    site.wait(500)
    assert not node.staged
    site.until(lambda: site.nodes.empty and site.catalog.campaigns[0].ended)
    site.wait(1)
    assert site.reads[0] == 1 and not site.engine.scheduler.buffer.used_bytes


def with_a_spare(how):
    """The old copy's node, and the node of the new copy, which has yet to answer for its fsync."""
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    asked, others = [], [n for n in site.nodes.storage.values() if n is not node]
    for other in others:

        def receive(message, now, other=other, receive=other.receive):
            if isinstance(message, SyncCopies):
                asked.append((other, message))
            else:
                receive(message, now)

        other.receive = receive
    if how == "moved":
        drain(site, node)
    else:
        node.kill(site.now)
        site.tell("reco", "resume")
        site.until(lambda: site.reads[0] == 2)
        site.tell("reco", "pause")
        bring_back(site, node)
    site.wait(100)
    for other in others:
        del other.receive
    assert has_file_0(node)
    (taker,) = filter(has_file_0, others)
    return site, node, taker, [order for other, order in asked if other is taker]


def has_file_0(node):
    return any(copy.file == 0 for copy in node.staged.values())


@pytest.mark.parametrize("how", ["moved", "read again"])
@pytest.mark.parametrize("then", ["answer", "new link", "new leader"])
def test_a_spare_stays_until_the_other_copy_is_fsynced(how, then):
    site, node, taker, orders = with_a_spare(how)
    if then == "answer":
        for order in orders:
            taker.receive(order, site.now)
    elif then == "new link":
        taker.disconnect()
        site.dial()
    else:
        site.fail_over()
    site.wait(100)
    assert has_file_0(node) + has_file_0(taker) == 1
    assert has_file_0(taker) or (how, then) != ("moved", "answer")


@pytest.mark.parametrize("then", ["the other node dies", "cancel"])
def test_a_spare_that_waits_for_an_fsync_is_used_if_need_be_and_never_leaks(then):
    site, _, taker, _ = with_a_spare("moved")
    if then == "cancel":
        site.tell("reco", "cancel")
    else:
        taker.kill(site.now)
        site.tell("reco", "resume")
        site.wait(500)
        bring_back(site, taker)
    site.finish()
    assert site.reads[0] == 1


def refuse_fsyncs(others, refused, whether=lambda _: True):
    for other in others:

        def receive(message, now, other=other, receive=other.receive):
            if isinstance(message, SyncCopies) and whether(other):
                refused.extend(message.copies)
                other.lose(message.copies, now)
            receive(message, now)

        other.receive = receive


def test_a_move_that_is_never_answered_is_made_to_another_node():
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    mute = []
    for other in [n for n in site.nodes.storage.values() if n is not node]:

        def take(order, now, other=other, take=other._take):
            mute.append(other)
            if other is not mute[0]:
                take(order, now)

        other._take = take
    drain(site, node)
    site.wait(600)
    assert not has_file_0(node)


def test_a_move_that_is_given_up_for_being_slow_gets_more_time():
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    orders = []
    for other in [n for n in site.nodes.storage.values() if n is not node]:
        other._take = lambda order, now, take=other._take: orders.append((now, order, take))
    drain(site, node)
    for _ in range(600):
        site.wait(1)
        for began, order, take in orders:
            if began + 100 <= site.now < began + 101:
                take(order, site.now)
    assert not has_file_0(node) and len(orders) == 3 and site.reads[0] == 1


def test_a_move_passes_over_a_node_that_can_fsync_no_copy():
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    asked, others = [], [n for n in site.nodes.storage.values() if n is not node]
    refuse_fsyncs(others, [], lambda other: asked.append(other) or other is asked[0])
    drain(site, node)
    site.wait(60)
    assert not has_file_0(node)


def test_a_move_whose_copy_cannot_be_fsynced_is_tried_again_at_a_slackening_pace():
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    refused, others = [], [n for n in site.nodes.storage.values() if n is not node]
    refuse_fsyncs(others, refused)
    drain(site, node)
    site.wait(60)
    assert has_file_0(node) and 2 <= len(refused) <= 20
    for other in others:
        del other.receive
    site.wait(10)
    assert not has_file_0(node)
    site.tell("reco", "resume")
    site.finish()
    assert site.reads[0] == 1


def test_an_alarm_names_a_draining_node_whose_shared_input_no_other_can_fsync():
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    refuse_fsyncs([n for n in site.nodes.storage.values() if n is not node], [])
    drain(site, node)
    site.wait(3_600)
    assert not has_file_0(node) or any(node.name in a.message for a in site.status().alarm_details)


def test_no_more_is_read_for_a_node_than_its_disk_holds_and_an_alarm_names_it():
    site = Site(tidy(60), pools={"grid": (1, 60)})
    node = site.nodes.storage["s1"]
    node.send(DiskRoom(3 * FILE_BYTES))
    site.submit("reco", each(range(60)), seconds=10_000)
    site.wait(2_000)
    assert node.used_bytes == 3 * FILE_BYTES
    assert "s1 has room to stage 3 kB, and its share of the cap is 20 kB" in (
        alarm(site, "disk_too_small").message
    )
    node.send(DiskRoom(None))
    site.wait(2_000)
    assert node.used_bytes > 3 * FILE_BYTES and not site.status().alarm_details


def test_a_copy_that_cannot_be_fsynced_stays_if_its_spare_is_lost_meanwhile():
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    asked = []
    for other in [n for n in site.nodes.storage.values() if n is not node]:

        def receive(message, now, other=other, receive=other.receive):
            if isinstance(message, SyncCopies):
                asked.append((other, message.copies))
            else:
                receive(message, now)

        other.receive = receive
    drain(site, node)
    site.until(lambda: asked)
    ((other, copies),) = asked
    node.lose(list(node.staged), site.now)
    site.wait(1)
    other.send(CopiesSynced([], copies))
    site.wait(60)
    assert has_file_0(other) and site.reads[0] == 1


def test_a_copy_that_cannot_be_fsynced_is_deleted_and_the_move_is_made_again():
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    refused, others = [], [n for n in site.nodes.storage.values() if n is not node]
    for other in others:

        def receive(message, now, other=other, receive=other.receive):
            if isinstance(message, SyncCopies) and not refused:
                refused.append(other)
                other.send(CopiesSynced([], message.copies))
            else:
                receive(message, now)

        other.receive = receive
    drain(site, node)
    site.wait(60)
    (keeper,) = filter(has_file_0, [node, *others])
    assert refused and keeper not in (node, *refused) and site.reads[0] == 1


def test_the_spare_serves_again_before_a_copy_that_cannot_be_fsynced_is_unlinked():
    site, node = sharing_one_file()
    site.tell("reco", "pause")
    for other in [n for n in site.nodes.storage.values() if n is not node]:

        def receive(message, now, other=other, receive=other.receive):
            if isinstance(message, SyncCopies):
                other.send(CopiesSynced([], message.copies))
                other.receive = lambda *_: None  # its disk is read-only from now on
            else:
                receive(message, now)

        other.receive = receive
    drain(site, node)
    site.wait(60)
    assert site.engine.scheduler.buffer.by_file[0].store.name == node.name


def test_a_file_on_the_sites_disk_is_needed_all_through_a_move():
    site, source = sharing_one_file()
    site.tell("reco", "pause")
    answers, step = set(), site._step
    site._step = lambda: step() or answers.update(ask(site, [0]).needs)
    drain(site, source)
    site.wait(5)
    need(holder(site, 0) not in (source, None) and site.reads[0] == 1)
    assert answers == {Need.BOOKED}
