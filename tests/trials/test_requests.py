"""The trials again, with most campaigns served as requests."""

import pytest

from carousel.core.campaigns.yielding import Yielding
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


def test_a_request_never_yields_to_itself(monkeypatch):
    record, others = Yielding._record, []

    def noting(yielding, queue, **how):
        others.append([it for it in yielding._queues.on_tape.values() if it.open_tasks] != [queue])
        record(yielding, queue, **how)

    monkeypatch.setattr(Yielding, "_record", noting)
    for seed in 440117, 440120, 440141:  # few seeds have a campaign yield
        Trial(seed, requests=True).run()
    assert others and all(others)


def test_a_request_does_not_yield_and_return_for_ever():
    """Whether this seed yields at all turns on every random delay before. The rule itself is in
    `tests/core/campaigns/test_yielding.py`, with no delays.
    """
    assert ProductionTrial(440128, requests=True).run()["Yielded"] < 50


def test_a_parent_does_not_yield_to_its_own_steps():
    assert ProductionTrial(453107, requests=True, raw_odds=0.8, delivered=True).run()["ASIDE"] < 50
