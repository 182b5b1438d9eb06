"""What a client reads has been acknowledged: no answer runs ahead of the log."""

import asyncio

import pytest

from carousel.consensus.term import BaseTerm
from carousel.coordinator.leader import Leader
from carousel.core.catalog.records import Amended, Committed, Failed, Failure, TaskState
from carousel.protocol.commands import ChangeTasks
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


async def test_a_detail_has_nothing_that_came_while_it_waited_for_the_log(tmp_path, monkeypatch):
    confirm = Leader.confirm

    async def overtaken(leader):
        await confirm(leader)
        leader.feed(lambda now: leader.engine.context.record(Amended(now, 1, None, ["later"])))

    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(Leader, "confirm", overtaken)
        assert (await client.detail("reco")).commands == [["true"]]


async def test_attempts_keep_their_order_whatever_the_leaders_clocks_said(tmp_path, monkeypatch):
    leaders, run = [], Leader.run
    monkeypatch.setattr(Leader, "run", lambda self: leaders.append(self) or run(self))

    def fail(now: float, attempt: int, cause: str, ahead_s: float) -> None:
        failure = Failure(1, 0, attempt, 1, 1, "host", cause, cause)
        leaders[-1].engine.context.record(Failed(now + ahead_s, [failure]))

    async with small(tmp_path) as (_, client):
        await client.command(ChangeTasks(campaign="reco", verb="abandon", tasks=["0"]))
        for failure in (1, "first", 60), (2, "second", 0):
            leaders[-1].feed(fail, *failure)
            await leaders[-1].confirm()
        assert (await client.task_log("reco", "0")).text == "second"
        history = (await client.task_story("reco", "0")).history
        assert [it.what.split()[-1] for it in history if "failed" in it.what] == ["first", "second"]
