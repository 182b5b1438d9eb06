"""A slow storage node gets fewer copies."""

from collections import Counter

import pytest

from carousel.protocol.room import Intake
from tests.support.scheduler import Site, each, tidy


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
