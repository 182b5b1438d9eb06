"""A trial costs a whole proof, so a plan makes few trials however many requests wait."""

from dataclasses import replace
from random import Random

import numpy as np

from carousel.core.plan import proof, proposals
from carousel.core.plan.joins import Joins
from carousel.core.plan.proof import shortfall
from tests.support.scheduler import FILE_BYTES, groups, inventory, tidy
from tests.support.tight_sites import COLUMNS, ROWS, demand

PAIRS = [[pair] for pair in groups(range(100, 360), 2)]


def propose(monkeypatch, running, waiting, buffer_files):
    """Return the proposal, and the number of its trials. The waiting campaigns count from 1."""
    whole, trials, trial = (
        demand(tidy(400), [running, *waiting], [buffer_files]),
        [],
        proposals._trial,
    )
    monkeypatch.setattr(proposals, "_trial", lambda *all: trials.append(1) or trial(*all))
    first, nothing = replace(whole, wants=whole.wants[:1]), np.zeros(0, np.int32)
    return proposals.propose(first, whole.wants[1:], whole.shares, nothing), len(trials)


def test_a_rush_of_requests_beside_a_misfit_is_let_in_with_few_trials(monkeypatch):
    proposal, trials = propose(monkeypatch, ROWS, [*PAIRS[:60], COLUMNS, *PAIRS[60:]], 16)
    assert proposal.left_out == {61} and len(proposal.joiners) == len(PAIRS)
    assert proposal.plan.certified and trials <= 30


def test_a_rush_of_requests_that_cannot_fit_is_left_out_with_few_trials(monkeypatch):
    proposal, trials = propose(monkeypatch, [list(range(40))], PAIRS, 32)
    assert len(proposal.left_out) == len(PAIRS) and trials <= 1 + proposals.MAX_REFUSED


def test_a_much_smaller_request_and_a_large_campaign_are_still_tried(monkeypatch):
    wide = [[list(range(100 + n, 108 + n))] for n in range(20)]
    waiting = [*wide, PAIRS[-1], groups(range(300, 340), 2)]
    proposal, _ = propose(monkeypatch, [list(range(80))], waiting, 70)
    assert proposal.crowded_out.keys() == {*range(1, proposals.MAX_REFUSED + 1), 21, 22}


def test_a_campaign_whose_shared_files_fit_at_once_costs_one_proof_in_all(monkeypatch):
    made, make = [], Joins.__init__
    monkeypatch.setattr(Joins, "__init__", lambda *all: made.append(1) or make(*all))
    whole = demand(tidy(400), [[[n, n % 4] for n in range(4, 400)]], [8])
    assert proposals.refusal("reco", whole, str) is None and not made
    none = replace(whole, wants=[])
    assert proposals.propose(none, whole.wants, whole.shares, whole.on_disk).plan.certified
    assert len(made) == 1


def test_the_review_stops_at_the_first_order_that_fits(monkeypatch):
    tried, fit = [], proof.fit_by_turn
    monkeypatch.setattr(proof, "fit_by_turn", lambda *all: tried.append(1) or fit(*all))
    chain = demand(tidy(400), [[[n, n + 1] for n in range(399)]], [4])
    assert proposals.refusal("reco", chain, str) is None and len(tried) == 1


def test_what_the_review_passes_without_a_proof_has_one():
    passed = 0
    for seed in range(300):
        rng = Random(seed)
        size = [round(FILE_BYTES * rng.lognormvariate(0, 0.5)) for _ in range(40)]
        tasks = [[n, *rng.sample(range(8), rng.randint(1, 3))] for n in range(8, 40)]
        nodes = rng.randint(1, 4)
        asked = demand(inventory([0] * 40, size), [tasks], [rng.uniform(6, 24) / nodes] * nodes)
        if proposals.refusal("reco", asked, str) is None:
            passed += 1
            assert shortfall(asked) is None, seed
    assert 50 < passed < 250
