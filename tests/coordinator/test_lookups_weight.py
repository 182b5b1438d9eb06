"""A search of the ledger starts a process only if it has much to read."""

from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest

from carousel.coordinator import lookups
from carousel.coordinator.ledger import Pages
from carousel.coordinator.offload import THREAD_LIMIT_ROWS


@pytest.mark.parametrize(
    ("tasks", "tail_bytes", "is_light"),
    [([7_000_000, 7_000_500], 1_000, True), ([0, 7_000_000], 0, False), ([5], 10**7, False)],
)
async def test_a_search_is_weighed_by_the_part_that_it_reads(tasks, tail_bytes, is_light):
    replica, offload = MagicMock(), AsyncMock()
    replica.ledger.pages.return_value = Pages([], [(1, bytes(tail_bytes))], 20_000_000)
    await lookups.commits(replica, offload, MagicMock(tasks=np.array(tasks)))
    assert (offload.run.call_args.args[0] <= THREAD_LIMIT_ROWS) == is_light
