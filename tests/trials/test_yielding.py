"""The trials again, with an operator who decides, and decides anew, how long others may wait."""

from collections import Counter
from itertools import islice

import pytest

from tests.trials.changing import ChangingTrial
from tests.trials.production import ProductionTrial
from tests.trials.trial import Trial
from tests.trials.yielding import with_yielding


@pytest.mark.parametrize("kind", [Trial, ProductionTrial, ChangingTrial])
def test_yielding_breaks_no_promise_and_all_finish(kind):
    """Four seeds always run. Further seeds run only until some campaign has yielded."""
    seen = (with_yielding(kind(seed, requests=seed % 4 == 3)).run() for seed in range(24))
    assert sum(islice(seen, 4), Counter())["Yielded"] or any(its["Yielded"] for its in seen)
