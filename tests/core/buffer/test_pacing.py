"""Slow storage nodes, and those that reconnect, do not hold the drives up."""

from collections import Counter

import pytest

from carousel.protocol.room import Intake
from tests.support.scheduler import READ_S, Site, each, tidy


def copies_by_node(speeds: list[float], shares: tuple[int, ...] = (200,) * 4) -> list[int]:
    """Run 400 tasks on nodes that report these speeds."""
    site, counts = Site(tidy(400), shares=shares), Counter()
    nodes, visits = list(site.nodes.storage.values()), site.engine.scheduler.visits
    site.wait(1)
    for node, speed in zip(nodes, speeds, strict=True):
        node.send(Intake(speed, 1))
    visits.on_arrival, on_arrival = (
        lambda copies: counts.update(it.store.name for it in copies) or on_arrival(copies),
        visits.on_arrival,
    )
    site.submit("reco", each(range(400)))
    site.finish()
    return [counts[node.name] for node in nodes]


def test_a_slow_node_gets_copies_in_proportion_to_its_speed():
    slow, *others = copies_by_node([25e6, 100e6, 100e6, 100e6])
    assert slow == pytest.approx(25, abs=4) and min(others) > 100


def test_nodes_of_about_the_same_speed_get_equal_shares():
    assert copies_by_node([80e6, 100e6, 100e6, 400e6]) == pytest.approx([100] * 4, abs=10)


def test_a_slow_node_still_takes_what_the_others_have_no_room_for():
    assert copies_by_node([1e6, 100e6, 100e6], (200, 1, 1))[0] > 200


def most_on_order(arrival_s: float) -> int:
    site, counts = Site(tidy(400, 200), shares=(20,) * 4), [0]
    site.wait(1)
    for node in site.nodes.storage.values():
        node.send(Intake(100e6, arrival_s))
    site.submit("reco", each(range(400)), seconds=1)
    for _ in range(20):
        site.wait(5)
        counts += [len(it.pending) for it in site.engine.scheduler.visits.open.values()]
    return max(counts)


def test_more_reads_are_on_order_while_files_take_long_to_arrive():
    assert most_on_order(0) < most_on_order(6 * READ_S) <= 80 * 2 / 3 / 2 + 1


def test_a_node_that_changes_its_route_keeps_its_reads():
    site = Site(tidy(100, 100), shares=(20,) * 4, drives=1)
    site.submit("reco", each(range(100)), seconds=1)
    site.until(lambda: site.runs)
    next(iter(site.nodes.storage.values())).disconnect()
    site.wait(1)
    site.dial()
    site.finish()
    assert site.read_order == list(range(100))
