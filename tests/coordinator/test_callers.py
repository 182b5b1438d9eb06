"""Bulk requests on a real coordinator: their cost, and what happens when their callers leave."""

import asyncio
import multiprocessing
import time

import polars as pl
import pytest

from carousel.coordinator import (
    audit,
    checkpoints,
    context,
    manifest,
    offload,
    preparation,
    superseding,
)
from carousel.coordinator.context import LeaderContext
from carousel.inputs import inventory
from carousel.protocol.forecast import Forecast
from tests.support.leaders import FILES, playing
from tests.support.requests import campaign, small
from tests.support.sites import running, until


def endless(*_):
    time.sleep(600)


def bulk_processes():
    return set(multiprocessing.active_children())


REQUESTS = {
    "manifest": (manifest, "write", lambda client, _: client.manifest("reco")),
    "plan": (preparation, "resolve_tasks", lambda c, f: c.plan(*campaign(f, "new"), Forecast)),
    "submit": (preparation, "resolve_tasks", lambda c, f: c.submit(campaign(f, "new"))),
    "inventory": (
        preparation,
        "compare_inventory",
        lambda client, folder: client.add_inventory(inventory.read(folder / "files.csv")),
    ),
    "delete": (superseding, "_outputs", lambda client, _: client.delete_outputs("reco")),
}


@pytest.mark.parametrize("kind", REQUESTS)
async def test_work_is_dropped_with_its_caller(tmp_path, monkeypatch, kind):
    module, work, ask = REQUESTS[kind]
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        await until(rig.acknowledged)
        before, uploads = bulk_processes(), rig.site.data("c1") / "uploads"
        with monkeypatch.context() as patch:
            for deciding in (offload, context):
                patch.setattr(deciding, "THREAD_LIMIT_ROWS", 0)
            patch.setattr(module, work, endless)
            many = [asyncio.create_task(ask(client, tmp_path)) for _ in range(8)]
            await until(lambda: bulk_processes() - before)
            await asyncio.sleep(0.3)  # for the rest to queue behind it
            for asking in many:
                asking.cancel()
            await asyncio.wait(many)
            await until(lambda: not bulk_processes() - before)
            await asyncio.sleep(0.3)
            assert not bulk_processes() - before
        assert [each.name for each in (await client.status()).campaigns] == ["reco"]
        await ask(client, tmp_path)
        if kind == "manifest":  # only the inventory stays
            await until(lambda: len(list(uploads.iterdir())) == 1)


async def test_an_audit_stops_asking_once_its_caller_has_left(tmp_path, monkeypatch):
    asking = set()

    async def unanswered(leading, node, found):
        asking.add(node.facts.name)
        try:
            await asyncio.Event().wait()
        finally:
            asking.remove(node.facts.name)

    monkeypatch.setattr(audit, "_buffer", unanswered)
    async with small(tmp_path) as (_, client):  # whose storage nodes have joined
        async with running(client.audit()):
            await until(lambda: asking)
        await until(lambda: not asking)


async def test_a_change_that_has_been_worked_out_goes_on_without_its_caller(tmp_path, monkeypatch):
    publish, begun = LeaderContext.publish_tasks, asyncio.Event()

    async def slow(*arguments):
        begun.set()
        await asyncio.sleep(0.5)
        return await publish(*arguments)

    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        monkeypatch.setattr(LeaderContext, "publish_tasks", slow)
        async with running(client.submit(campaign(tmp_path, "new"))):
            await begun.wait()
        await until(lambda: 1 in rig.team.acknowledged[2::5])
        assert not (await client.submit(campaign(tmp_path, "new"))).submitted.outcome.changed


@pytest.mark.parametrize("tail_bytes", [checkpoints.MAX_TAIL_BYTES, 20_000], ids=["tail", "sealed"])
async def test_a_small_campaign_on_a_large_site_needs_no_process(tmp_path, monkeypatch, tail_bytes):
    monkeypatch.setattr(checkpoints, "MAX_TAIL_BYTES", tail_bytes)
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        await until(lambda: len(rig.acknowledged()) == FILES)
        await client.submit(campaign(tmp_path, "small"))
        await client.wait(["small"])
        sizes, run = [], offload.Offload.run

        def noted(self, rows, work, *arguments):
            sizes.append(rows)
            return run(self, rows, work, *arguments)

        monkeypatch.setattr(offload.Offload, "run", noted)
        rows = pl.DataFrame(await client.manifest("small"))
        story = await client.task_story("small", "3")
        assert max(sizes) < FILES / 10
        await client.manifest("reco")
        assert sizes[-1] > FILES
    assert rows["inputs"].to_list() == [[f"/raw/{number}"] for number in range(5)]
    assert rows["output"].to_list() == ["present"] * 5
    assert rows["sha256"][3] in story.history[-1].what
