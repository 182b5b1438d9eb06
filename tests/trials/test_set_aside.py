"""New leaders set campaigns aside under faults, and their owners resume them later."""

from collections import Counter
from functools import partial
from random import Random

import msgspec
import pytest

from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import with_all_made_from
from carousel.protocol.base import first_id
from carousel.protocol.commands import ChangeCampaign
from tests.trials.checks import require
from tests.trials.production import ProductionTrial
from tests.trials.trial import Trial


def setting_aside(trial: Trial) -> Trial:
    rng, council, clock = Random(f"aside {trial.seed}"), trial.council, trial.clock
    elect, still = council._elect, dict[int, set[int]]()

    def resume(name, term, request):
        command = ChangeCampaign(campaign=name, verb="resume")
        term.engine.command(clock.now, request, command)

    def elect_after_failures():
        roots = {it.root.id: it.root for it in council.log.rebuild(False).unsealed()}
        if roots and clock.now < trial.site.span_s:
            root, floor = roots[rng.choice(sorted(roots))], first_id(council.terms[-1].epoch + 1)
            still[root.id] = {it.id for it in with_all_made_from(root)}
            record = r.SetAside(clock.now, root.id, "planted", floor)
            council.log.append([msgspec.msgpack.encode(record)])
            ask = partial(trial.owners.ask, partial(resume, root.name), lambda answer: None)
            clock.after(rng.uniform(0, trial.site.span_s / 4), ask)
        elect()

    def durable(record):
        if isinstance(record, r.TakenUp):
            del still[record.campaign]
        elif isinstance(record, r.Committed):
            moved = {it.campaign for it in record.results} & set().union(*still.values())
            require(not moved, "commit while set aside", f"campaigns {moved}")

    council._elect = elect_after_failures
    trial.checker.followers.append(durable)
    for _ in range(3):
        clock.at(rng.uniform(0, trial.site.span_s), partial(council.fail_over, 3, 0, 1))
    return trial


@pytest.mark.parametrize(
    "kind", [Trial, partial(ProductionTrial, raw_odds=0.4)], ids=["plain", "steps"]
)
@pytest.mark.parametrize("first", range(0, 12, 3))
def test_every_promise_holds_and_every_campaign_finishes(kind, first):
    seen = sum((setting_aside(kind(seed)).run() for seed in range(first, first + 3)), Counter())
    assert seen["TakenUp"]
