"""The trials again, with campaigns in groups whose shares, limits and members change."""

import dataclasses
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from carousel.protocol import commands as c
from carousel.protocol.storage import ROW_BYTES
from tests.trials.production import ProductionTrial
from tests.trials.rare_events import run_until_seen
from tests.trials.trial import Trial

GROUPS, OWNERS = ("red", "blue", "green"), ("ann", "bob", "cy", "dee")
YIELD_AFTER_S = {"red": 0, "blue": 100}


def with_groups(trial):
    rng, site = Random(f"groups {trial.seed}"), trial.site

    def ask(command, at_s):
        def make(term, request):
            term.engine.command(trial.clock.now, request, command)

        trial.clock.at(at_s, partial(trial.owners.ask, make, lambda answer: None))

    def enlarge_the_area():
        """Some sites report less room than their lasting outputs take, yet store them all."""
        for node in trial.nodes.storage.values():
            node.output_limit_bytes = 10**9
            node.set_full(False)

    trial.clock.at(site.span_s + 1, enlarge_the_area)
    for name in GROUPS:
        for at_s in (0, rng.uniform(0, site.span_s)):
            share, most = rng.choice([None, 0.01, 0.3]), rng.choice([None, 0, 1, 2])
            room = rng.choice([None, 10 * ROW_BYTES])
            ask(c.SetGroup(name=name, share=share, campaigns=most, output_bytes=room), at_s)
        ask(c.SetGroup(name=name, yield_after_s=YIELD_AFTER_S.get(name)), 0)
        ask(c.SetGroup(name=name, campaigns=2, unset=["output_bytes"]), site.span_s)
    for name in OWNERS:
        ask(c.IssueToken(name=name, role="owner", sha256=name, group=rng.choice(GROUPS)), 0)
    for number, declared in enumerate(site.campaigns):
        group, most = rng.choice([None, *GROUPS]), rng.choice([0, 0, 0, 3])
        spec = replace(declared.spec, group=group, max_running=most)
        site.campaigns[number] = dataclasses.replace(declared, spec=spec)
        trial.checker.books.declarations[spec.name] = site.campaigns[number]
        for at_s in (declared.start_s, rng.uniform(0, site.span_s)):
            ask(c.SetOwner(campaign=spec.name, owner=rng.choice([None, *OWNERS])), at_s)
    return trial


@pytest.mark.parametrize("kind", [Trial, ProductionTrial, partial(ProductionTrial, raw_odds=0.8)])
@pytest.mark.parametrize("seed", [1, 2, 4, 6, 9, 11])
def test_groups_break_no_promise_and_all_finish(kind, seed):
    with_groups(kind(seed, requests=bool(seed % 2))).run()


def test_campaigns_yield_only_by_leave_beside_redos_and_new_owners():
    seeds = 65130001, 65130018
    run_until_seen(lambda seed: with_groups(Trial(seed, requests=True)).run(), seeds, "yields")
