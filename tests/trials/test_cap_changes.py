"""An operator lowers and raises the cap while campaigns run under faults."""

from functools import partial
from random import Random

import pytest

from carousel.protocol.commands import SetCap
from tests.trials.trial import Trial


def with_cap_changes(trial: Trial) -> Trial:
    """The cap ends as it began, which is the cap that the trial's checks go by."""
    rng, span_s = Random(f"cap {trial.seed}"), trial.site.span_s
    full_bytes = trial.site.scenario.cap_bytes

    def decide(cap_bytes, term, request):
        term.engine.command(trial.clock.now, request, SetCap(cap_bytes=cap_bytes))

    def ask(cap_bytes):
        trial.owners.note_limit(cap_bytes)
        trial.owners.ask(partial(decide, cap_bytes), lambda answer: None)

    for at_s in (rng.uniform(0, span_s) for _ in range(4)):
        trial.clock.at(at_s, partial(ask, max(round(full_bytes * rng.uniform(0.3, 1)), 1)))
    trial.owners.cap_to_restore = full_bytes
    return trial


@pytest.mark.parametrize("seed", range(12))
def test_every_promise_holds_and_every_campaign_finishes(seed):
    with_cap_changes(Trial(seed)).run()
