"""A real coordinator on the local log, with the other nodes played by the load generators."""

import asyncio
import errno

import polars as pl
import pytest

from bench.load import players
from carousel.client import AsyncClient
from carousel.consensus import blobs, term
from carousel.consensus.term import BaseTerm
from carousel.coordinator import checkpoints, ledger, offload, tables
from carousel.core.catalog.records import Committed
from carousel.errors import Conflict
from carousel.inputs import selection
from carousel.protocol.commands import CampaignSpec, ChangeCampaign
from carousel.protocol.forecast import Forecast
from tests.support.leaders import FILES, Rig, playing
from tests.support.sites import PATIENCE_S, running, until


@pytest.mark.parametrize("thread_limit_rows", [offload.THREAD_LIMIT_ROWS, FILES])
async def test_every_commit_outlives_checkpoints_and_restarts(
    tmp_path, monkeypatch, thread_limit_rows
):
    monkeypatch.setattr(checkpoints, "MAX_TAIL_BYTES", 20_000)
    monkeypatch.setattr(checkpoints, "MAX_TAIL_ENTRIES", 100)
    monkeypatch.setattr(offload, "THREAD_LIMIT_ROWS", thread_limit_rows)
    async with playing(tmp_path) as (rig, client):
        async with rig.coordinator():
            await rig.submit(client)
            await until(lambda: len(rig.acknowledged()) > FILES / 3)
            async with asyncio.timeout(PATIENCE_S):
                while (rig.site.data("c1") / "consensus" / "live" / f"{0:020}").exists():
                    await client.status()  # it appends, and only an append starts a checkpoint
        async with rig.coordinator():
            await until(lambda: len(rig.acknowledged()) == FILES)
            before = await client.manifest("reco"), await client.detail("reco")
        async with rig.coordinator():
            manifest = await client.manifest("reco")
            assert (manifest, await client.detail("reco")) == before
            story = await client.task_story("reco", "7")
    assert dict(pl.DataFrame(manifest).select("task_id", "attempt").rows()) == rig.acknowledged()
    assert manifest["inputs"][7].as_py() == ["/raw/7"]
    assert manifest["sha256"][7].as_py() in story.history[-1].what
    assert len(rig.team.acknowledged) == 5 * FILES


async def test_an_old_cluster_names_no_more_blobs_than_a_checkpoint_may(tmp_path, monkeypatch):
    monkeypatch.setattr(checkpoints, "MAX_TAIL_ENTRIES", 1)
    monkeypatch.setattr(ledger, "MAX_SMALL_SEGMENTS", 2)
    monkeypatch.setattr(term, "MAX_NAMED_BLOBS", 8)
    monkeypatch.setattr(blobs, "READ_GRACE_S", 0)
    sealed, seal = set(), ledger.Ledger.seal

    def counted(book, segment):
        sealed.add(segment.commits)
        seal(book, segment)

    monkeypatch.setattr(ledger.Ledger, "seal", counted)
    async with playing(tmp_path) as (rig, client):
        rig.team.task_s = 0.1
        async with rig.coordinator():
            await rig.submit(client)
            await until(lambda: len(rig.acknowledged()) == FILES)
        monkeypatch.setattr(checkpoints, "MAX_TAIL_ENTRIES", FILES)
        async with rig.coordinator():
            manifest = pl.DataFrame(await client.manifest("reco"))
    assert len(sealed) > term.MAX_NAMED_BLOBS
    assert manifest.select("task_id", "attempt").rows() == sorted(rig.acknowledged().items())


async def test_no_verdict_and_no_delete_goes_out_before_the_commit_is_durable(
    tmp_path, monkeypatch
):
    append, disk = BaseTerm.append, asyncio.Event()

    async def stalled(term, entry):
        if Committed.__name__.encode() in entry.data:
            await disk.wait()
        await append(term, entry)

    monkeypatch.setattr(BaseTerm, "append", stalled)
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        submitting = asyncio.create_task(rig.submit(client))
        workers, nodes = rig.team.workers, rig.tape.nodes.values()
        await until(lambda: sum(len(worker.kept) for worker in workers) > 100)
        staged = {copy.file for each in nodes for copy in each.copies.values()}
        assert {result.task for w in workers for result, _ in w.kept.values()} <= staged
        assert not rig.acknowledged()
        disk.set()
        await submitting
        await until(lambda: len(rig.acknowledged()) == FILES)
        await until(lambda: not any(each.copies for each in nodes))


async def test_a_client_waits_out_a_leader_whose_disk_is_full(tmp_path, monkeypatch):
    write, refusals = tables.write, []

    def full_at_first(*arguments):
        if len(refusals) < 2:
            refusals.append(arguments)
            raise OSError(errno.ENOSPC, "No space left on device")
        write(*arguments)

    monkeypatch.setattr(tables, "write", full_at_first)
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        assert (await client.status()).files == FILES
    assert len(refusals) == 2


async def test_a_bulk_process_plans_and_refuses_as_a_thread_does(tmp_path, monkeypatch):
    rig = Rig(tmp_path)  # with no workers, nothing moves once the buffer is full
    async with running(players.play(rig.tape)), AsyncClient(rig.site) as client, rig.coordinator():
        await rig.submit(client)
        await client.command(ChangeCampaign(campaign="reco", verb="pause"))
        tasks = selection.from_task_table(tmp_path / "tasks.csv")
        pl.read_csv(tmp_path / "tasks.csv").head(400).with_columns(task=0).write_csv(
            tmp_path / "huge.csv"
        )
        answers = []
        for limit_rows in (offload.THREAD_LIMIT_ROWS, 0):
            monkeypatch.setattr(offload, "THREAD_LIMIT_ROWS", limit_rows)
            spec = CampaignSpec(name="again", command=["true"])
            fits = await client.plan(spec, tasks, Forecast)
            huge = selection.from_task_table(tmp_path / "huge.csv")
            refusal = (await client.plan(spec, huge, Forecast)).refusal
            answers.append((fits.input_bytes, fits.shared_bytes, fits.cartridges, refusal))
            assert fits.finish_s > 0 and [other.name for other in fits.neighbours] == ["reco"]
        with pytest.raises(Conflict, match="reco is running already"):
            await client.plan(CampaignSpec(name="reco", command=["true"]), tasks, Forecast)
    assert answers[0] == answers[1]
    assert answers[1][:3] == (FILES * 10**9, FILES * 10**9, FILES // 100)
    assert "/raw/0 and 399 more" in answers[1][3]
