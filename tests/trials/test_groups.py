"""The trials again, with campaigns in groups whose shares, limits and members change."""

import dataclasses
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from carousel.protocol import commands as c
from tests.trials.production import ProductionTrial
from tests.trials.trial import Trial

GROUPS, OWNERS = ("red", "blue", "green"), ("ann", "bob", "cy", "dee")


def with_groups(trial):
    rng, site = Random(f"groups {trial.seed}"), trial.site

    def ask(command, at_s):
        def make(term, request):
            term.engine.command(trial.clock.now, request, command)

        trial.clock.at(at_s, partial(trial.owners.ask, make, lambda answer: None))

    for name in GROUPS:
        for at_s in (0, rng.uniform(0, site.span_s)):
            ask(c.SetGroup(name=name, share=rng.choice([None, 0.01, 0.3])), at_s)
    for name in OWNERS:
        ask(c.IssueToken(name=name, role="owner", sha256=name, group=rng.choice(GROUPS)), 0)
    for number, declared in enumerate(site.campaigns):
        group, most = rng.choice([None, *GROUPS]), rng.choice([0, 0, 0, 3])
        spec = replace(declared.spec, group=group, max_running=most)
        site.campaigns[number] = dataclasses.replace(declared, spec=spec)
        for at_s in (declared.start_s, rng.uniform(0, site.span_s)):
            ask(c.SetOwner(campaign=spec.name, owner=rng.choice([None, *OWNERS])), at_s)
    return trial


@pytest.mark.parametrize("kind", [Trial, ProductionTrial])
@pytest.mark.parametrize("seed", range(8))
def test_groups_break_no_promise_and_all_finish(kind, seed):
    with_groups(kind(seed, requests=bool(seed % 2))).run()
