"""Lost outputs in the lists of what is left to do, and the ledger's answers for large outputs."""

import asyncio
from types import SimpleNamespace

import numpy as np
import polars as pl

from carousel.coordinator import holdings, lookups, steps
from carousel.core.catalog import records as r
from tests.support.productions import Works


def with_a_lost_output(name):
    site = Works()
    site.head("reco")
    site.step("merge", "reco")
    site.settle()
    number = site.catalog.campaign(name).id
    site.catalog.apply(r.OutputsGone(site.now, number, r.pack([2])))
    return site.catalog


def test_a_steps_remainder_has_what_its_lost_output_stems_from():
    catalog = with_a_lost_output("merge")
    left = asyncio.run(steps.remainder(catalog, merge := catalog.campaign("merge")))
    assert np.flatnonzero(left).tolist() == merge.step.sources_of(np.array([2]))[0].tolist()


def test_a_file_whose_output_is_lost_is_not_covered():
    catalog = with_a_lost_output("reco")
    coverage = holdings._readers(catalog.campaign("reco")).coverage
    assert np.flatnonzero(coverage < holdings.DONE).tolist() == [2]


def test_the_ledger_answers_only_until_it_has_enough_files():
    files = [{"name": f"f{n}", "size": 1, "sha256": b""} for n in range(4)]
    row = {"campaign": 0, "attempt": 1, "revision": 1, "files": files, "sha256": b""}
    row |= {"at": 0.0, "seconds": 1.0, "tree": ""}
    ledger = pl.LazyFrame([row | {"task_id": task} for task in reversed(range(10))])
    pages = SimpleNamespace(commits=lambda: ledger)
    for most_files, tasks in ((1, [2]), (9, [2, 3, 4]), (None, list(range(2, 10)))):
        found = lookups.read(pages, 0, np.arange(2, 10), most_files)
        assert sorted(commit.task for commit in found) == tasks
