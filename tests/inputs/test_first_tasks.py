"""Which tasks a production's trial gets."""

import numpy as np
import pytest

from carousel.inputs.first_tasks import choose, how_many


@pytest.mark.parametrize(
    ("first", "count"), [("1%", 3), ("0.5 %", 2), ("100%", 250), (7, 7), ("7", 7), (900, 250)]
)
def test_a_part_is_rounded_up(first, count):
    assert how_many(first, 250) == count


def test_the_tasks_lie_all_over_the_campaign_on_few_cartridges():
    cartridges = np.repeat(np.arange(1_000), np.random.default_rng(1).integers(1, 200, 1_000))
    chosen = choose(cartridges, None, count := len(cartridges) // 100)
    assert len(set(chosen)) == count
    assert 3 <= len(set(cartridges[chosen])) <= 11
    assert set(chosen * 4 // len(cartridges)) == {0, 1, 2, 3}


def test_a_small_trial_sees_three_cartridges():
    assert (choose(np.arange(900) // 100, None, 3) // 100).tolist() == [1, 4, 7]


@pytest.mark.parametrize("count", [1, 25, 299, 300])
def test_groups_are_whole(count):
    tasks = np.arange(300)
    chosen = choose(tasks % 7, groups := tasks // 10, count)
    assert set(np.bincount(groups[chosen])) - {0} == {10} and count <= len(chosen) < count + 10
