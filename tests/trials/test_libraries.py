"""The trials again, with the archive in several libraries that go down and share some files."""

import pytest

from tests.trials.changing import ChangingTrial
from tests.trials.production import ProductionTrial
from tests.trials.trial import Trial


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_several_libraries_break_no_promise_and_finish(first):
    for seed in range(first, first + 10):
        Trial(seed, libraries=True, requests=seed % 3 == 0).run()


@pytest.mark.parametrize("kind", [ProductionTrial, ChangingTrial])
@pytest.mark.parametrize("first", [0, 8])
def test_libraries_mix_with_steps_redos_growth_and_corrections(kind, first):
    for seed in range(first, first + 8):
        kind(seed, libraries=True, requests=seed % 3 == 0).run()
