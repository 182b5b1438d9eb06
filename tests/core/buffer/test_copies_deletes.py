"""No whole copy of a claimed file is deleted on old facts."""

import pytest

from carousel.errors import Conflict
from carousel.protocol.commands import ChangeNode
from tests.support.node_faults import GRACE_S, bring_back, four_nodes, holder, lose_a_delete
from tests.support.scheduler import Site, each, groups, tidy


def copies_of(file, node):
    return [copy.copy for copy in node.staged.values() if copy.file == file]


def standings(site):
    return [node.standing for node in site.catalog.site.nodes]


def full_and_idle(tasks=None):
    site = four_nodes(60, grace_s=60)
    site.set_pool("grid", up=False)
    site.submit("all", tasks or each(range(60)))
    site.wait(2_000)
    return site, list(site.nodes.storage.values())


def test_an_outage_of_all_storage_costs_no_copy():
    site, nodes = full_and_idle()
    before = [dict(node.staged) for node in nodes]
    for node in nodes:
        node.kill(site.now)
    site.wait(3_600)
    assert standings(site) == ["good"] * 4
    for node in nodes:
        bring_back(site, node)
    site.wait(1)
    assert all(before) and [node.staged for node in nodes] == before
    site.set_pool("grid", up=True)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_the_grace_starts_again_when_most_nodes_are_back():
    site, nodes = full_and_idle()
    for node in nodes:
        node.kill(site.now)
    site.wait(600)
    for node in nodes[:3]:
        bring_back(site, node)
    site.wait(59)
    assert standings(site) == ["good"] * 4
    site.wait(2)
    assert standings(site) == ["good"] * 3 + ["written_off"]


def test_an_operator_can_go_on_without_most_of_the_nodes():
    site = Site(tidy(60), shares=[10] * 5)
    site.submit("all", each(range(60)))
    site.until(lambda: site.status("all").committed > 5)
    site.tell("all", "pause")
    site.wait(1_000)
    assert isinstance(site.command(ChangeNode(node="s1", verb="write_off")), Conflict)
    for name in ("s1", "s2", "s3"):
        site.nodes.storage[name].kill(site.now)
    site.wait(600)
    site.tell("all", "resume")
    site.wait(5_000)
    assert site.status("all").open
    assert "carousel node write-off s1" in " ".join(site.status().alarms)
    assert site.command(ChangeNode(node="s1", verb="write_off")).changed
    assert not site.command(ChangeNode(node="s1", verb="write_off")).changed
    site.finish("all")


@pytest.mark.parametrize("tasks", [each(range(60)), groups(range(60), 3)], ids=["single", "joined"])
@pytest.mark.parametrize("new_leader", [False, True])
def test_the_copies_of_a_written_off_node_are_used_when_it_returns(tasks, new_leader):
    site, (node, *_) = full_and_idle(tasks)
    site.nodes.tape.kill(site.now)
    before = dict(node.staged)
    node.kill(site.now)
    site.wait(61)
    assert standings(site)[0] == "written_off"
    if new_leader:
        site.fail_over()
    bring_back(site, node)
    site.wait(1)
    assert before and node.staged == before
    bring_back(site, site.nodes.tape)
    site.set_pool("grid", up=True)
    site.finish()
    assert set(site.reads.values()) == {1}


def test_of_a_written_off_node_s_copies_those_that_were_read_again_go():
    site = four_nodes(8, grace_s=60)
    site.submit("all", each(range(8)), seconds=5_000)
    site.until(lambda: len(site.runs) == 8)
    node = holder(site, 0)
    node.kill(site.now)
    site.until(lambda: site.reads[0] == 2)
    site.wait(500)
    bring_back(site, node)
    site.wait(1)
    assert not node.staged and holder(site, 0)


def test_the_copies_of_a_node_that_was_declared_destroyed_go():
    site, (node, *_) = full_and_idle()
    site.nodes.tape.kill(site.now)
    node.kill(site.now)
    site.wait(1)
    site.command(ChangeNode(node=node.name, verb="destroyed"))
    bring_back(site, node)
    site.wait(1)
    assert not node.staged


def test_a_spare_is_kept_if_the_other_copy_is_lost_before_its_delete_can_be_sent():
    site = four_nodes(400)
    site.submit("hot", [[0, file] for file in range(1, 400)])
    site.until(lambda: site.status("hot").committed)
    first = holder(site, 0)
    first.kill(site.now)
    others = [node for node in site.nodes.storage.values() if node is not first]
    site.until(lambda: any(copies_of(0, node) for node in others))
    second = next(node for node in others if copies_of(0, node))
    second.kill(site.now)
    site.wait(1)
    bring_back(site, first)
    site.wait(1)
    first.lose(copies_of(0, first), site.now)
    site.wait(1)
    bring_back(site, second)
    site.wait(1)
    assert copies_of(0, second)
    site.finish()
    assert site.reads[0] == 2


def test_a_file_is_not_read_again_while_a_spare_is_on_a_node_that_is_briefly_away():
    site = four_nodes(1, grace_s=60)
    site.submit("one", [[0]], seconds=50_000)
    site.until(lambda: site.runs)
    first = holder(site, 0)
    first.kill(site.now)
    site.until(lambda: site.reads[0] == 2)
    site.wait(5)
    (second,) = (n for n in site.nodes.storage.values() if n is not first and copies_of(0, n))
    second.kill(site.now)
    site.wait(1)
    bring_back(site, first)
    site.wait(1)
    first.lose(copies_of(0, first), site.now)
    site.wait(5)
    assert not site.nodes.tape.drives.visits()
    bring_back(site, second)
    site.finish()
    assert site.reads[0] == 2


@pytest.mark.parametrize("then", ["back with it", "back without it", "never back"])
def test_a_read_that_gave_way_is_awaited_if_the_other_copy_is_lost(then, monkeypatch):
    site = four_nodes(1, grace_s=60)
    site.submit("one", [[0]], seconds=50_000)
    site.until(lambda: site.runs)
    first = holder(site, 0)
    first.kill(site.now)
    site.until(lambda: any(n.arriving for n in site.nodes.storage.values()))
    (second,) = (n for n in site.nodes.storage.values() if n.arriving)
    with monkeypatch.context() as patch:
        patch.setattr(second, "flush", lambda: None)  # it dies before it can tell of the copy
        site.until(lambda: second.staged)
        second.kill(site.now)
    bring_back(site, first)
    site.wait(1)
    first.lose(copies_of(0, first), site.now)
    site.wait(5)
    assert not any(visit.reads for visit in site.nodes.tape.drives.visits())
    if then == "back without it":
        second.lose(copies_of(0, second), site.now)
    if then != "never back":
        bring_back(site, second)
    site.wait(1_000)
    assert site.reads[0] == (2 if then == "back with it" else 3)
    if then == "never back":
        second.lose(copies_of(0, second), site.now)  # so that the disks can end empty
    site.finish()


def test_a_delete_that_was_lost_is_not_sent_again_once_its_file_is_claimed_anew():
    site = four_nodes(10)
    node = lose_a_delete(site)
    site.offer("second", each(range(10)), seconds=GRACE_S)
    site.nodes.tape.kill(site.now)
    site.wait(10)
    bring_back(site, node)
    site.wait(10)
    assert copies_of(0, node)
    bring_back(site, site.nodes.tape)
    site.finish()
    assert site.reads[0] == 1


@pytest.mark.parametrize("named", [None, [0]])
@pytest.mark.parametrize("verb", ["retry", "abandon", "defer", "pause", "suspend", "resume"])
def test_a_verb_on_a_finished_campaign_is_answered_while_a_delete_is_not(verb, named):
    site = four_nodes(10)
    lose_a_delete(site)
    site.offer("second", each(range(10)))
    site.wait(10)
    began = site.now
    outcome = site.tell("first", verb, named)
    assert outcome.changed == (verb == "pause") and site.now == began


def test_the_reads_on_order_for_a_node_whose_share_shrinks_are_taken_back():
    """The rig fails any read that a node refuses."""
    site = four_nodes(40, share=100)
    site.submit("all", each(range(40)))
    site.wait(1)  # reads are on order, and the drives are mounting
    site.command(ChangeNode(node="s2", verb="drain"))
    site.finish()
    assert set(site.reads.values()) == {1}
