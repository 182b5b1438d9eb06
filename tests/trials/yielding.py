"""Adds an operator's `--yield-after` to a trial."""

from functools import partial
from random import Random

from carousel.protocol.commands import Limit
from tests.trials.trial import Trial


def with_yielding(trial: Trial) -> Trial:
    rng, span_s = Random(f"yielding {trial.seed}"), trial.site.span_s

    def decide(command, term, request):
        term.engine.command(trial.clock.now, request, command)

    times = [0, span_s / 100, span_s / 10]
    for at_s, choices in ((0, times), (rng.uniform(0, span_s), [*times, "none"])):
        make = partial(decide, Limit(yield_after_s=rng.choice(choices)))
        trial.clock.at(at_s, partial(trial.owners.ask, make, lambda answer: None))
    return trial
