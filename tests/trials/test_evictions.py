"""Most campaigns have chosen `keep_for = "started"`, and the others keep all of promise 1."""

from collections import Counter
from random import Random

import numpy as np
import pytest
from msgspec.structs import force_setattr

from carousel.core.recall.steering.books import Books
from carousel.core.recall.steering.evictions import Evictions
from carousel.core.recall.steering.needs import Party
from tests.trials.checks import Violation
from tests.trials.rare_events import MAX_SEARCHED
from tests.trials.trial import Trial

TRAITS = ["split", "late", "crowd", "stalls"]


def with_the_choice(seed):
    trial, rng = Trial(seed, TRAITS + ["joins"] * (seed % 2)), Random(seed)
    for declared in trial.site.campaigns:
        force_setattr(declared.spec, "keep_for", "started" if rng.random() < 0.8 else "all")
    return trial


def test_evictions_break_no_promise_under_faults():
    assert sum((with_the_choice(seed).run() for seed in range(8)), Counter())["evictions"]


def ignores_started_tasks(patch):
    def is_unfinished(self, need, files, tasks):
        """A request still keeps its own party's loans, or that would be a second bug."""
        is_own = [need.is_request and self._books.loans[it] is need.party for it in files.tolist()]
        return (need.queue.campaign.state[tasks] == 0) & ~np.array(is_own, np.bool_)

    patch.setattr(Evictions, "_can_wait", is_unfinished)


def takes_every_file_for_a_loan(patch):
    book = Books._book

    def lending(books, file, sponsor, as_guest):
        book(books, file, sponsor, as_guest)
        books.lend(file, Party("nobody"))

    patch.setattr(Books, "_book", lending)


@pytest.mark.timeout(1_500)
@pytest.mark.parametrize(
    ("bug", "words"),
    [(ignores_started_tasks, " lost "), (takes_every_file_for_a_loan, "no campaign is done")],
)
def test_a_wrong_eviction_is_caught(monkeypatch, bug, words):
    bug(monkeypatch)
    with pytest.raises(Violation, match=f"early delete: .*{words}"):
        for seed in range(MAX_SEARCHED):
            with_the_choice(seed).run()
