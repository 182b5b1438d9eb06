"""No sound task is held while a sound host is connected. See `bench/trials.py --blame`."""

from collections import Counter

import pytest

from carousel.core.tasks import verdicts
from tests.trials.blame import RULE, BlameTrial
from tests.trials.checks import Violation

CATCHING_SEED, MAX_SEEDS = 15, 150


def false_hold(seed: int) -> str:
    """Return how the seed breaks the rule, or nothing. A breach of any other rule is raised."""
    try:
        BlameTrial(seed).run()
    except Violation as violation:
        if violation.rule != RULE:
            raise
        return str(violation)
    return ""


@pytest.mark.parametrize("first", [0, 6, 12])
def test_bad_hosts_get_no_sound_task_held_and_bad_tasks_are_held(first):
    seen = sum((BlameTrial(seed).run() for seed in range(first, first + 6)), Counter())
    assert seen["failures on bad hosts"]
    assert seen["bad tasks held"]


def test_the_rule_catches_blame_that_tries_no_further_host(monkeypatch):
    """The other seeds are searched only if the remembered seed no longer meets the case."""
    with monkeypatch.context() as patch:
        patch.setattr(verdicts, "_hosts_to_try", lambda *_: ())
        seed = next(filter(false_hold, [CATCHING_SEED, *range(MAX_SEEDS)]), None)
    assert seed is not None
    assert not false_hold(seed), "the seed fails without the bug too"


@pytest.mark.parametrize("seed", [226, 257, 262, 317, 324, 366, 431])
def test_seeds_that_have_had_a_sound_task_held(seed):
    assert not false_hold(seed)
