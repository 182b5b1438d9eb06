"""A search of the ledger starts a process only if it has much to read."""

from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest

from carousel.coordinator import checkpoints, lookups
from carousel.coordinator.ledger import Ledger, Pages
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


@pytest.mark.parametrize(
    ("tail_bytes", "grows", "is_sealed"), [(10**6, 0, False), (10**7, 1, False), (10**7, 0, True)]
)
async def test_a_long_tail_that_is_searched_again_and_again_is_sealed(
    monkeypatch, tail_bytes, grows, is_sealed
):
    replica = MagicMock(ledger=Ledger(MagicMock(), []), checkpointed=0, files_checkpointed=0)
    pages = Pages([], [(1, bytes(tail_bytes))], 20_000_000)
    monkeypatch.setattr(replica.ledger, "pages", lambda _: pages)
    monkeypatch.setattr(checkpoints, "Snapshot", snapshot := MagicMock())
    writer = checkpoints.Checkpoints(replica, *[MagicMock()] * 4)
    for number in range(5):
        pages.tail.append((1 + grows * number, b""))
        await lookups.commits(replica, AsyncMock(), MagicMock(tasks=np.array([5])))
        writer.offer(1)
    assert snapshot.call_count == is_sealed
