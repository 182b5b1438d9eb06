"""With a tiny allowance, faults fall in the middle of every loop that it bounds."""

from dataclasses import replace

import pytest

from tests.trials import trial
from tests.trials.trial import Trial

SEEDS_A_TEST = 10


@pytest.mark.parametrize("requests", [False, True])
@pytest.mark.parametrize("pairs", [1, 4, 16])
def test_no_promise_breaks_and_no_loop_starves(monkeypatch, pairs, requests):
    drawn = trial._with_small_portions

    def tiny(settings, nodes):
        settings = drawn(settings, nodes)
        return replace(settings, portions=replace(settings.portions, pairs=pairs))

    monkeypatch.setattr(trial, "_with_small_portions", tiny)
    for seed in range(pairs * SEEDS_A_TEST, (pairs + 1) * SEEDS_A_TEST):
        Trial(seed, requests=requests).run()
