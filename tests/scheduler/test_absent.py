"""A storage node or a worker that is out of reach holds up only what needs it."""

from dataclasses import replace

import pytest

from carousel.protocol.storage import Delete
from tests.scheduler.rig import Site, each, tidy

GRACE_S = 5_000  # in which the buffer turns over many times


def four_nodes(files, **site):
    site = Site(tidy(files), shares=(10, 10, 10, 10), **site)
    context = site.engine.context
    context.settings = replace(context.settings, storage_grace_s=GRACE_S)
    return site


def holder(site, file):
    nodes = site.nodes.storage.values()
    return next((n for n in nodes if any(c.file == file for c in n.staged.values())), None)


def bring_back(site, node):
    node.restart(site.now)
    site.dial()


def stage_one_file(site, seconds=500):
    site.submit("first", each([0]), seconds)
    site.until(lambda: site.runs)
    return holder(site, 0)


def lose_a_delete(site):
    """Returns a node that has been told to delete file 0, and has not heard."""
    node = stage_one_file(site)
    receive, node.receive = node.receive, lambda message, now: None
    site.finish("first")
    node.receive = receive
    node.kill(site.now)
    return node


@pytest.mark.parametrize("fault", [stage_one_file, lose_a_delete])
def test_a_campaign_starts_and_ends_while_a_node_that_it_does_not_need_is_away(fault):
    site = four_nodes(100)
    fault(site).kill(site.now)
    began = site.now
    site.submit("other", each(range(1, 100)))
    assert site.now == began
    site.finish("other")
    assert site.now < began + GRACE_S


def test_a_file_released_while_its_node_is_away_can_be_claimed_again_and_is_kept():
    site = four_nodes(10)
    node = stage_one_file(site)
    node.kill(site.now)
    site.finish("first")
    began = site.now
    site.submit("second", each(range(10)))
    site.until(lambda: site.status("second").committed == 9)
    assert site.now < began + GRACE_S
    bring_back(site, node)
    site.finish()
    assert site.reads[0] == 1


def test_a_file_released_while_its_node_is_away_goes_when_the_node_is_back():
    site = four_nodes(10)
    node = stage_one_file(site)
    node.kill(site.now)
    site.finish("first")
    bring_back(site, node)
    site.wait(1)
    assert not node.staged


def test_a_campaign_that_reads_a_file_with_an_unanswered_delete_waits_and_says_for_whom():
    site = four_nodes(10)
    node = lose_a_delete(site)
    request = site.offer("second", each(range(10)))
    site.wait(GRACE_S / 2)
    assert request not in site.replies and len(site.runs) == 1
    assert site.status("second").why.blockers == [node.name]
    (alarm,) = site.status().alarms
    assert node.name in alarm and "second" in alarm
    site.until(lambda: request in site.replies, within_s=GRACE_S)
    assert not site.status().alarms
    site.finish("second")


def test_a_campaign_that_waits_to_start_leaves_room_for_one_that_runs():
    site = four_nodes(400)
    lose_a_delete(site)
    began = site.now
    site.offer("waiting", each(range(200)))
    site.submit("other", each(range(200, 400)))
    site.finish("other")
    assert site.now < began + GRACE_S


def test_the_answer_waits_for_a_delete_that_is_sent_again():
    site = four_nodes(10)
    node = lose_a_delete(site)
    request = site.offer("second", each(range(10)))
    site.wait(10)
    receive, deaf = node.receive, []

    def hear_up_to_the_delete(message, now):
        deaf.extend([message] * isinstance(message, Delete))
        if not deaf:
            receive(message, now)

    node.receive = hear_up_to_the_delete
    bring_back(site, node)
    site.wait(10)
    assert deaf and request not in site.replies


def test_a_new_leader_waits_for_a_node_whose_deletes_it_cannot_know():
    site = four_nodes(10)
    lose_a_delete(site)
    site.fail_over()
    request = site.offer("second", each([0]))
    site.wait(site.engine.context.settings.storage_grace_s - 1)
    assert request not in site.replies


def test_the_readers_of_a_hot_file_that_is_away_do_not_fill_the_buffer():
    site = four_nodes(400)
    site.submit("hot", [[0, file] for file in range(1, 200)])
    site.submit("other", each(range(200, 400)))
    site.until(lambda: site.status("hot").committed)
    node = holder(site, 0)
    stranded = sum(copy.file >= 200 for copy in node.staged.values())
    node.kill(site.now)
    site.until(lambda: site.status("other").committed >= 200 - stranded, within_s=GRACE_S - 1)
    site.until(lambda: not site.status("hot").running)
    assert site.status("hot").why.blockers == [node.name]
    bring_back(site, node)
    site.finish()
