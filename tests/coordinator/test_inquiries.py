"""What a client reads has been acknowledged: no answer runs ahead of the log."""

import asyncio

import pytest

from carousel.consensus.term import BaseTerm
from carousel.coordinator.leader import Leader
from carousel.core.catalog.records import Committed, TaskState
from tests.support.leaders import playing
from tests.support.requests import small
from tests.support.sites import until

READS = {
    "status": lambda client: client.status(),
    "detail": lambda client: client.detail("reco"),
    "manifest": lambda client: client.manifest("reco"),
    "story": lambda client: client.task_story("reco", "0"),
}


@pytest.mark.parametrize("read", READS)
async def test_no_answer_comes_while_a_commit_is_not_durable(tmp_path, monkeypatch, read):
    append, disk, stalls = BaseTerm.append, asyncio.Event(), []

    async def stalled(term, entry):
        if Committed.__name__.encode() in entry.data:
            stalls.append(entry)
            await disk.wait()
        await append(term, entry)

    monkeypatch.setattr(BaseTerm, "append", stalled)
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        submitting = asyncio.create_task(rig.submit(client))
        await until(lambda: stalls)
        asking = asyncio.create_task(READS[read](client))
        early, _ = await asyncio.wait([asking], timeout=1.5)
        disk.set()
        await asyncio.gather(submitting, asking)
    assert not early


async def test_a_hold_that_was_stored_with_no_failure_shows_its_reason(tmp_path, monkeypatch):
    leaders, run, reason = [], Leader.run, "5 workers died while they ran it"
    monkeypatch.setattr(Leader, "run", lambda self: leaders.append(self) or run(self))
    async with small(tmp_path) as (_, client):
        context = leaders[-1].engine.context
        leaders[-1].feed(lambda _: context.set_tasks(1, [2], TaskState.HELD, reason))
        assert [(group.cause, group.count) for group in await client.failures("reco")] == [
            (reason, 1)
        ]
