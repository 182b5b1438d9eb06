"""Work of a coordinator that fails alone, and not with its process."""

import asyncio
import errno
from pathlib import Path
from types import SimpleNamespace

import polars as pl
import pytest

from carousel.consensus import rolls
from carousel.consensus.interface import Lost
from carousel.coordinator import checkpoints, growth, ledger, lookups, offload
from carousel.coordinator.batches import Segment
from carousel.coordinator.leader import Leader
from carousel.coordinator.replica import Replica
from carousel.core.interface import Lookup
from carousel.core.recall import replanning
from carousel.core.scheduler import Scheduler
from carousel.errors import CarouselError
from carousel.inputs import selection
from carousel.protocol import commands as c
from carousel.protocol.forecast import Forecast
from tests.support.leaders import playing
from tests.support.requests import PAUSE, campaign, prepare, small
from tests.support.sites import PATIENCE_S, until

pytestmark = pytest.mark.unforeseen


def broken(*_):
    raise pl.exceptions.ComputeError("No space left on device")


def panics(*_):
    raise pl.exceptions.PanicException("not implemented")


def full(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


async def alarmed(client, subjects: list[str]) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while subjects != [
            alarm.subject
            for alarm in (await client.status()).alarm_details
            if alarm.kind == "leader_work_failing"
        ]:
            await asyncio.sleep(0.01)


@pytest.mark.parametrize(
    "owner, name, value, what",
    [
        (ledger, "write_segment", broken, "the checkpoint"),
        (rolls, "encode", broken, "the checkpoint"),
        (Scheduler, "sample", panics, "a sample for the charts"),
        (growth, "_open_campaigns", broken, "the search for open campaigns' new files"),
    ],
)
async def test_a_chore_that_fails_raises_an_alarm_until_it_works(
    tmp_path, monkeypatch, owner, name, value, what
):
    monkeypatch.setattr(checkpoints, "RETRY_S", 0.01)
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(checkpoints, "MAX_TAIL_ENTRIES", 5)
        with monkeypatch.context() as patch:
            patch.setattr(owner, name, value)
            await alarmed(client, [what])
            assert (await client.command(PAUSE)).changed
        await alarmed(client, [])


async def test_a_search_of_the_ledger_that_fails_is_answered(tmp_path, monkeypatch):
    leaders, run, answers = [], Leader.run, []
    monkeypatch.setattr(Leader, "run", lambda self: leaders.append(self) or run(self))
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(lookups, "commits", lambda *_: asyncio.to_thread(broken))
        leaders[0]._start_lookup(Lookup(0, [0], answers.append))
        assert "cannot read its ledger" in (await until(lambda: answers))[0]
        await alarmed(client, ["a search of the ledger"])


async def test_a_review_that_fails_refuses_its_submission(tmp_path, monkeypatch):
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(replanning, "refusal", lambda *_: 1 / 0)
        with pytest.raises(CarouselError, match="ZeroDivisionError"):
            await client.submit(campaign(tmp_path, "new"))
        assert [each.name for each in (await client.status()).campaigns] == ["done", "reco"]


async def test_empty_inputs_are_planned_in_a_buffer_of_no_bytes(tmp_path):
    async with small(tmp_path) as (_, client):
        await client.command(c.ChangeCampaign(campaign="reco", verb="suspend"))
        files = {"file": ["/a", "/b"], "size": 0, "order": [1, 2], "cartridge": "E"}
        pl.DataFrame(files).write_csv(tmp_path / "empty.csv")
        pl.DataFrame(files | {"task": 0}).select("task", "file").write_csv(tmp_path / "pair.csv")
        await client.add_inventory(tmp_path / "empty.csv")
        await client.command(c.Limit(buffer_bytes=0))
        tasks = selection.from_task_table(tmp_path / "pair.csv")
        for estimate_s in 1, 5e-324:
            spec = c.CampaignSpec(name="pair", command=["true"], estimate_s=estimate_s)
            assert (await client.plan(spec, tasks, Forecast)).input_bytes == 0
        assert (await client.submit((spec, tasks))).submitted.accepted


@pytest.mark.parametrize("rows", [0, offload.THREAD_LIMIT_ROWS + 1], ids=["thread", "process"])
async def test_bulk_work_fails_with_its_own_cause(rows):
    with pytest.raises(CarouselError, match="PanicException: not implemented"):
        await offload.Offload().run(rows, panics)
    with pytest.raises(OSError, match="No space"):
        await offload.Offload().run(rows, full)


async def test_a_follower_of_a_dropped_entry_reads_the_log_again(tmp_path, monkeypatch):
    follow, replicas = Replica.follow, []

    async def dropped_at_first(replica, log):
        replicas.append(replica)
        if len(replicas) == 1:
            raise Lost("entry 22 was never acknowledged, and the log has dropped it")
        return await follow(replica, log)

    monkeypatch.setattr(Replica, "follow", dropped_at_first)
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await prepare(rig, client)
    assert replicas[0] is not replicas[1]


def test_a_merge_of_segments_is_bounded_by_bytes():
    stored = [Segment(n, "c", "f", 10) for n in range(40)]  # of unknown size
    book, merges = ledger.Ledger(SimpleNamespace(path=Path), stored), []
    for sequence in range(100, 400):
        book.add(sequence, bytes(2**20), [0])
        _, replaces, size_bytes = book.next_segment(sequence, may_merge=True)
        merges += [size_bytes] * bool(replaces)
        book.seal(Segment(sequence, "c", "f", 1, replaces, size_bytes))
    assert len(merges) == 9 and max(merges) == 33 * 2**20


async def test_checkpoints_go_on_without_a_merge_that_fails(tmp_path, monkeypatch):
    write, failed, after = ledger.write_segment, [], []

    def no_merges(pages, *paths):
        if pages.segments:
            failed.append(pages)
            raise MemoryError
        after.extend(failed[:1])
        return write(pages, *paths)

    monkeypatch.setattr(checkpoints, "MAX_TAIL_ENTRIES", 2)
    monkeypatch.setattr(checkpoints, "RETRY_S", 0.01)
    monkeypatch.setattr(ledger, "MAX_SMALL_SEGMENTS", 2)
    monkeypatch.setattr(ledger, "write_segment", no_merges)
    async with small(tmp_path) as (_, client), asyncio.timeout(PATIENCE_S):
        while len(after) < 2:
            await client.status()
        assert len(await client.manifest("done")) == 5
