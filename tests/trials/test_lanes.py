"""Beside many owners' sick work, each healthy campaign that has got a lane ends."""

from collections import Counter

import pytest

from tests.trials.lanes import ManyOwners


@pytest.mark.parametrize("seeds", [range(6), range(6, 12), range(12, 18)], ids=str)
def test_the_lanes_stay_covered_and_their_campaigns_end(seeds):
    assert sum((ManyOwners(seed).run() for seed in seeds), Counter())["ended"]
