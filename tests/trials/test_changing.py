"""Open campaigns and corrections under every fault. `bench/trials.py --changing` runs more."""

from collections import Counter

import pytest

from carousel.core.catalog.files import Files
from tests.trials.changing import ChangingTrial
from tests.trials.checks import Violation


@pytest.mark.parametrize("first", range(0, 60, 15))
def test_campaigns_grow_and_entries_change_with_no_promise_broken(first):
    seen = sum((ChangingTrial(seed).run() for seed in range(first, first + 15)), Counter())
    assert seen["TasksAdded"] and seen["FilesCorrected"]


def test_a_copy_of_the_old_content_would_be_noticed(monkeypatch):
    correct = Files.correct
    monkeypatch.setattr(Files, "correct", lambda files, batch, floor: correct(files, batch, 0))
    with pytest.raises(Violation, match="old content"):
        for seed in range(200):
            ChangingTrial(seed, ["stalls"], []).run()
