"""Seeded trials of reductions. `bench/trials.py 1 --reductions --first SEED` runs one again."""

from collections import Counter

import pytest

from carousel.coordinator import reductions
from tests.trials.checks import Violation
from tests.trials.reductions import ReductionTrial


@pytest.mark.parametrize("first", range(0, 20, 5))
def test_each_output_counts_once_under_faults_and_redos(first):
    seen = sum((ReductionTrial(seed).run() for seed in range(first, first + 5)), Counter())
    assert seen["whole reductions"] and seen["outputs reduced"]


def test_the_trial_catches_a_round_that_is_left_out(monkeypatch):
    def skipping(spec, rounds):
        *earlier, last = chain(spec, rounds + 1)
        reading = reductions.replace(last.outputs_of, campaign=earlier[-2].name)
        return [*earlier, reductions.replace(last, outputs_of=reading)]

    chain = reductions.chain
    monkeypatch.setattr(reductions, "chain", skipping)
    with pytest.raises(Violation, match="not counted"):
        for seed in range(20):
            ReductionTrial(seed).run()
