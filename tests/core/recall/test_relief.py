"""The tasks that are started first when stakes clog the buffer."""

from functools import partial

import numpy as np

from carousel.core.recall.relief import rank_relief, shortlist
from carousel.protocol.commands import Limit
from tests.support.scheduler import FILE_BYTES, Site, inventory


def test_a_batch_of_relief_lies_on_few_cartridges():
    sizes = np.random.default_rng(1).integers(FILE_BYTES // 2, 2 * FILE_BYTES, 4_000).tolist()
    site = Site(inventory([file // 100 for file in range(4_000)], sizes), (200,))
    site.command(Limit(drives=0))
    site.submit("pass", [[0, file] for file in range(100, 4_000)])
    progress = site.engine.scheduler.admission.progress
    progress.strike(0)
    starts = progress.plan.starts
    rank = partial(rank_relief, progress, starts, starts.readers, 4 * FILE_BYTES)
    ranked = rank(np.arange(3_900))
    best = shortlist(ranked, rank, np.inf, 20 * FILE_BYTES)
    assert len(best) >= 20
    assert len(set(best[:20] // 100)) <= 4 < 12 <= len(set(ranked.tasks[:20] // 100))
