"""No destination, and no drain, may take the output area from all other campaigns."""

import pytest

from carousel.errors import Conflict
from carousel.protocol import commands as c
from carousel.protocol.storage import OutputKey, OutputSpace, PaceOutputs
from carousel.protocol.worker import Report, ShortOfRoom
from tests.support.core import Harness
from tests.support.productions import Works
from tests.support.scheduler import Site, each, tidy
from tests.support.step_scenes import EACH_BYTES


@pytest.mark.parametrize("read", [False, True], ids=["alone", "read by a step"])
def test_a_campaign_whose_destination_takes_nothing_keeps_to_its_part_of_the_area(read):
    site = Works(400)
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 200 * EACH_BYTES * 2 // len(site.nodes.storage)
        node.set_full(False)
    site.head("sick", each(range(380)), destination=c.Destination(url="/nowhere", drop=True))
    if read:
        site.step("step", "sick")
    site.wait(5_000)
    assert 80 <= site.status("sick").committed < 150
    assert "until /nowhere has them" in site.status("sick").why.message
    site.submit("well", each(range(380, 400)))
    site.until(lambda: site.status("well").committed == 20, within_s=5_000)
    site.command(c.Amend(campaign="sick", destination=c.DestinationChange(remove=True)))
    site.finish()


def test_a_drain_is_refused_if_its_outputs_would_fill_the_other_nodes():
    core = Harness()
    core.submit("reco", [[0]] * 10)
    core.offer(*(core.result(0, task) for task in range(10)))
    held_bytes = core.catalog.campaigns[0].facts.output_bytes + 10 * 64

    def drain(others_bytes: int):
        for name in ("s1", "s2", "s3"):  # most of what s1 has are spares
            used_bytes = 8 * held_bytes if name == "s1" else others_bytes
            core.say(name, OutputSpace(used_bytes, 10 * held_bytes, False))
        return core.command(c.ChangeNode(node="s1", verb="drain"))

    refusal = drain(int(8.2 * held_bytes))
    assert isinstance(refusal, Conflict) and "add a node" in str(refusal)
    assert not core.catalog.site.nodes[0].draining
    core.say("s2", OutputSpace(0, 100 * held_bytes, False))  # but it has the other copies
    assert isinstance(core.command(c.ChangeNode(node="s1", verb="drain")), Conflict)
    assert drain(7 * held_bytes).changed


def with_a_new_leader_that_has_not_heard(unheard, full):
    site = Site(tidy(30), shares=(10, 10, 10))
    site.submit("reco", each(range(30)))
    site.finish()
    used_bytes = int(30 * site.catalog.campaign("reco").mean_output_bytes)
    site.nodes.storage[unheard].kill(site.now)
    site.fail_over()
    site.wait(1)
    for node in site.nodes.storage.values():
        if node.name != unheard:
            node.send(OutputSpace(used_bytes, used_bytes * (1 if full else 100), False))
    site.wait(1)
    return site


@pytest.mark.parametrize("unheard", ["s1", "s3"], ids=["the one that leaves", "one that stays"])
def test_a_drain_is_checked_for_room_though_a_new_leader_has_not_heard_a_node(unheard):
    site = with_a_new_leader_that_has_not_heard(unheard, full=True)
    refusal = site.command(c.ChangeNode(node="s1", verb="drain"))
    assert isinstance(refusal, Conflict) and not site.catalog.site.nodes[0].draining
    assert ("yet to hear from s3" in str(refusal)) == (unheard == "s3")


def test_a_node_that_keeps_no_outputs_does_not_pass_for_unheard():
    site = with_a_new_leader_that_has_not_heard("s1", full=True)
    site.nodes.storage["s3"].send(OutputSpace(0, 0, True))
    site.wait(1)
    assert "add a node" in str(site.command(c.ChangeNode(node="s1", verb="drain")))


def test_a_node_that_a_new_leader_has_not_heard_can_be_drained_if_the_others_have_room():
    site = with_a_new_leader_that_has_not_heard("s1", full=False)
    assert site.command(c.ChangeNode(node="s1", verb="drain")).changed


def test_what_a_lost_attempt_has_stored_makes_way_for_its_task_s_next_output():
    site = Site(tidy(1), pools={"grid": (2, 1)})
    site.submit("one", each([0]), seconds=10_000)
    site.until(lambda: site.runs)
    first, node = site.runs[0], site.nodes.storage["s1"]
    node.outputs[first.attempt.attempt] = OutputKey(0, 0, first.attempt.attempt)
    first.worker.kill(site.now)
    site.until(lambda: len(site.runs) == 2)
    second = site.runs[1]
    node.outputs[second.attempt.attempt] = OutputKey(0, 0, second.attempt.attempt)
    node.send(OutputSpace(0, 10**9, False, True))
    site.wait(200)
    assert len(node.outputs) == 2
    second.worker.send(Report(short_of_room=[ShortOfRoom(second.attempt.attempt, 10**9)]))
    site.until(lambda: len(node.outputs) == 1, within_s=1_000)
    site.finish()
    assert site.catalog.campaign("one").attempt[0] == second.attempt.attempt in node.outputs


def test_the_nodes_are_told_to_keep_a_campaign_with_drop_to_its_part():
    site, orders = Works(3), []
    node = site.nodes.storage["s1"]
    receive = node.receive
    node.receive = lambda m, now: orders.append(m) if type(m) is PaceOutputs else receive(m, now)
    nowhere = c.Destination(url="/nowhere", drop=True)
    site.submit("sick", each(range(3)), seconds=10**7, destination=nowhere)
    site.until(lambda: site.runs)
    assert orders[-1].undelivered == [0]
    site.fail_over()
    orders.clear()
    site.wait(5)
    assert orders[-1].undelivered == [0] and not orders[-1].excused
    site.runs[0].worker.send(Report(short_of_room=[ShortOfRoom(site.runs[0].attempt.attempt, 1)]))
    site.wait(15)
    assert orders[-1].excused == [0]  # nothing of it waits for the destination
    site.command(c.Amend(campaign="sick", destination=c.DestinationChange(remove=True)))
    site.wait(5)
    assert not orders[-1].undelivered


def with_two_racks(tasks: int) -> Site:
    site = Site(tidy(tasks), shares=(10, 10, 10, 10))
    for node, rack in zip(site.nodes.storage.values(), "aabb", strict=True):
        node.kill(site.now)
        node.rack = rack
        node.restart(site.now)
    site.dial()
    site.wait(5)
    site.submit("reco", each(range(tasks)))
    site.until(lambda: site.status("reco").committed >= 10, within_s=5_000)
    for name in "s3", "s4":
        site.nodes.storage[name].kill(site.now)
    return site


def test_a_rack_that_was_lost_with_the_leader_can_be_drained():
    site = with_two_racks(30)
    site.fail_over()
    site.wait(20)
    for name in "s3", "s4":
        assert not isinstance(site.command(c.ChangeNode(node=name, verb="drain")), Conflict)
    site.until(lambda: site.status("reco").committed == 30, within_s=5_000)


def test_tasks_that_cannot_store_their_outputs_are_not_blamed():
    site = with_two_racks(30)
    site.wait(3_000)
    why = site.status("reco").why
    assert why.commands == ["carousel node drain s3", "carousel node drain s4"], why.message
    assert not any("abandon" in str(alarm.commands) for alarm in site.status().alarm_details)
