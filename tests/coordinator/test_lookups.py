"""A step's output may be superseded while it waits to be looked up for its delivery."""

from types import SimpleNamespace

import numpy as np

from carousel.coordinator import lookups
from carousel.core.interface import Lookup
from tests.support.productions import Works


async def test_old_files_are_left_only_to_an_output_that_will_be_delivered():
    site = Works(1)
    site.head("reco")
    site.step("merge", "reco")
    for name in ("first", "second"):
        site.settle()
        site.redo("merge", [0], name)
    site.settle()

    async def run(_rows, _read, _pages, _campaign, _tasks, _members, earlier, *_):
        return earlier

    ledger = SimpleNamespace(pages=lambda _: SimpleNamespace(rows=0))
    replica = SimpleNamespace(catalog=site.catalog, ledger=ledger)
    wanted = Lookup(site.catalog.campaign("merge").id, np.array([1, 2]), print)
    assert await lookups.commits(replica, SimpleNamespace(run=run), wanted) == [(2, 1), (2, 0)]
