"""A search of the ledger starts a process only if it has much to read."""

from unittest.mock import AsyncMock, MagicMock

import numpy as np
import pytest

from carousel.coordinator import batches, checkpoints, ledger, lookups
from carousel.coordinator.ledger import Ledger, Pages
from carousel.coordinator.offload import THREAD_LIMIT_ROWS, Offload
from carousel.core.catalog import records as r
from carousel.core.interface import Lookup
from carousel.protocol.worker import OutputFile, Result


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


def batch_of(tasks):
    files = [OutputFile("out", 1)]
    results = [Result(100 + task, 0, task, 1, 1.0, 1, bytes(32), files, []) for task in tasks]
    return batches.encode(batches.Batch([r.Committed(0.0, results, ["host"] * len(results))]))


@pytest.mark.parametrize(
    ("tasks", "found", "reads_the_tail"),
    [([0, 4, 8], [0, 4, 8], False), ([0, 3, 8], [0, 3, 8], True), ([2, 11], [2], True)],
)
async def test_the_tail_is_decoded_only_if_the_segments_lack_some_of_the_answer(
    monkeypatch, tmp_path, tasks, found, reads_the_tail
):
    paths, decoded, decode = (tmp_path / "commits", tmp_path / "failures"), [], batches.decode
    ledger.write_segment(Pages([], [(1, batch_of(range(0, 10, 2)))], 5), *paths)
    monkeypatch.setattr(ledger.checked, "check_many", lambda *_, often: None)
    monkeypatch.setattr(batches, "decode", lambda data: decoded.append(data) or decode(data))
    replica = MagicMock()
    replica.ledger.pages.return_value = Pages([paths], [(2, batch_of(range(1, 10, 2)))], 10)
    commits = await lookups.commits(replica, Offload(), Lookup(0, np.array(tasks), print, 50))
    assert sorted((it.task, it.attempt) for it in commits) == [(it, 100 + it) for it in found]
    assert bool(decoded) == reads_the_tail
