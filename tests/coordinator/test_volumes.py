"""Checkpoints write only the campaigns that have changed, and name any number of blobs."""

import asyncio

from carousel.consensus import blobs, term
from carousel.coordinator import checkpoints, ledger, volumes
from carousel.core.catalog import columns
from carousel.protocol import commands as c
from tests.support.leaders import playing
from tests.support.requests import PAUSE, RESUME, campaign, prepare


async def checkpoint(client, monkeypatch) -> list[list[int]]:
    """Change `reco` until a checkpoint has been written, and return its volumes' campaigns."""
    written, write, done = [], volumes.write, asyncio.Event()
    record = term.BaseTerm.checkpoint

    async def recorded(*arguments):
        patch.setattr(checkpoints, "MAX_TAIL_ENTRIES", 10**6)
        await record(*arguments)
        done.set()

    with monkeypatch.context() as patch:
        patch.setattr(volumes, "write", lambda *it: written.append([*it[0]]) or write(*it))
        patch.setattr(term.BaseTerm, "checkpoint", recorded)
        await client.command(PAUSE)
        await client.command(RESUME)
        patch.setattr(checkpoints, "MAX_TAIL_ENTRIES", 0)
        await client.campaign("reco")
        await done.wait()
    return written


async def test_a_long_life_costs_a_checkpoint_only_what_has_changed(tmp_path, monkeypatch):
    monkeypatch.setattr(volumes, "VOLUME_CAMPAIGNS", 4)
    monkeypatch.setattr(columns, "MOST_PACKED_TASKS", 2)
    monkeypatch.setattr(volumes, "MOST_ENCLOSED_ROWS", 4)
    monkeypatch.setattr(term, "MAX_NAMED_BLOBS", 6)
    monkeypatch.setattr(blobs, "READ_GRACE_S", 0)
    names = [f"c{number}" for number in range(14)]
    async with playing(tmp_path) as (rig, client):
        async with rig.coordinator():
            await prepare(rig, client)
            for number, name in enumerate(names):
                await client.submit(campaign(tmp_path, name, 1 + number))
                await client.command(c.ChangeTasks(campaign=name, verb="abandon", tasks=["0"]))
                await client.command(c.ChangeCampaign(campaign=name, verb="cancel"))
            assert len(await checkpoint(client, monkeypatch)) == 4
            assert await checkpoint(client, monkeypatch) == [[0, 1, 2, 3]]
            before = [(await client.detail(n), await client.manifest(n)) for n in ("done", *names)]
        async with rig.coordinator():
            after = [(await client.detail(n), await client.manifest(n)) for n in ("done", *names)]
    assert after == before


async def test_a_question_about_a_campaign_reads_only_the_segments_that_it_is_in(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(ledger, "MAX_SMALL_SEGMENTS", 3)
    read, pages = [], ledger.Ledger.pages
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await prepare(rig, client)
        for _ in range(5):  # the fourth merges three
            await checkpoint(client, monkeypatch)
        monkeypatch.setattr(ledger.Ledger, "pages", lambda *it: read.append(pages(*it)) or read[-1])
        assert (await client.manifest("done"))["sha256"].null_count == 0
        await client.manifest("reco")
    assert [len(each.segments) for each in read] == [1, 0]


async def test_many_new_files_make_a_checkpoint_due(tmp_path, monkeypatch):
    done, record = asyncio.Queue(), term.BaseTerm.checkpoint
    monkeypatch.setattr(checkpoints, "MAX_TAIL_FILES", 4)
    monkeypatch.setattr(term.BaseTerm, "checkpoint", lambda *it: done.put_nowait(0) or record(*it))
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await prepare(rig, client)
        await asyncio.wait_for(done.get(), 30)
        await client.command(PAUSE)
        assert done.empty()
