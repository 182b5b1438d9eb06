"""The trials again, with an operator who decides, and decides anew, how long others may wait."""

from collections import Counter

import pytest

from tests.trials.changing import ChangingTrial
from tests.trials.production import ProductionTrial
from tests.trials.trial import Trial
from tests.trials.yielding import with_yielding


@pytest.mark.parametrize("kind", [Trial, ProductionTrial, ChangingTrial])
def test_yielding_breaks_no_promise_and_all_finish(kind):
    trials = (with_yielding(kind(seed, requests=seed % 4 == 3)) for seed in range(4))
    assert sum((trial.run() for trial in trials), Counter())["Yielded"]
