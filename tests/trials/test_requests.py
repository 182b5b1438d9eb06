"""The trials again, with most campaigns served as requests."""

import pytest

from tests.trials.changing import ChangingTrial
from tests.trials.production import ProductionTrial
from tests.trials.trial import Trial


@pytest.mark.parametrize("first", range(0, 60, 10))
def test_requests_break_no_promise_and_finish(first):
    for seed in range(first, first + 10):
        Trial(seed, requests=True).run()


@pytest.mark.parametrize("seed", [42, 112, 146, 153])
def test_a_crowd_of_requests_with_several_inputs_finishes(seed):
    Trial(seed, ["joins", "hot", "split", "late", "crowd", "stalls", "flaky"], requests=True).run()


@pytest.mark.parametrize("kind", [ProductionTrial, ChangingTrial])
@pytest.mark.parametrize("first", [0, 8, 16])
def test_requests_mix_with_steps_redos_growth_and_corrections(kind, first):
    for seed in range(first, first + 8):
        kind(seed, requests=True).run()
