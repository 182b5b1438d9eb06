"""Beside many owners' sick work, each healthy campaign that has got a lane ends."""

from collections import Counter

import pytest

from tests.support.expected_failures import known
from tests.trials.lanes import ManyOwners


@pytest.mark.parametrize("seeds", [range(6), range(6, 12), range(12, 18)], ids=str)
def test_the_lanes_stay_covered_and_their_campaigns_end(seeds):
    assert sum((ManyOwners(seed).run() for seed in seeds), Counter())["ended"]


def test_the_line_gives_way_to_a_chain_whose_lane_is_free():
    assert ManyOwners(799).run() == {"ended": 2}


OPEN = [pytest.param(seed, marks=known("journal/lanes.md")) for seed in (233, 354)]


@pytest.mark.parametrize("seed", [107, 109, 123, 969, 999, *OPEN])
def test_linked_tasks_keep_the_use_of_their_lane_once_the_door_is_used_up(seed):
    ManyOwners(seed).run()
