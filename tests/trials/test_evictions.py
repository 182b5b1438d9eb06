"""Most campaigns have chosen `keep_for = "started"`, and the others keep all of promise 1."""

from collections import Counter
from random import Random

from msgspec.structs import force_setattr

from tests.trials.trial import Trial

TRAITS = ["split", "late", "crowd", "stalls"]


def with_the_choice(seed):
    trial, rng = Trial(seed, TRAITS + ["joins"] * (seed % 2)), Random(seed)
    for declared in trial.site.campaigns:
        force_setattr(declared.spec, "keep_for", "started" if rng.random() < 0.8 else "all")
    return trial


def test_evictions_break_no_promise_under_faults():
    assert sum((with_the_choice(seed).run() for seed in range(8)), Counter())["evictions"]
