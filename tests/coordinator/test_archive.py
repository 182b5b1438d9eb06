"""Small requests are answered from the index, and its loss costs nothing but time."""

import multiprocessing

import numpy as np
import polars as pl
import pyarrow as pa
import pytest

from carousel.coordinator import growth, tables
from carousel.core.forecast import proposal
from carousel.inputs import inventory, selection
from carousel.inputs.archive import Archive
from carousel.inputs.archive.segment import Segment
from carousel.protocol.commands import CampaignSpec, Limit
from carousel.protocol.forecast import Forecast
from tests.support.leaders import FILES, playing
from tests.support.requests import campaign, prepare, small


def listing(folder, first, count):
    numbers = range(first, first + count)
    rows = {"file": [f"/new/{n}" for n in numbers], "position": numbers}
    pl.DataFrame(rows | {"size": 1, "cartridge": "N", "dataset": "new"}).write_csv(
        folder / "new.csv"
    )
    return inventory.read(folder / "new.csv")


def by_pattern(name, pattern, **rules):
    rules = selection.Rules(kind="patterns", source="in", **rules)
    rows = pl.DataFrame({"name": [pattern], "line": 1})
    return CampaignSpec(name=name, command=["true"]), selection.pack(rules, rows)


async def test_small_requests_start_no_process_and_open_no_earlier_blob(tmp_path, monkeypatch):
    async with small(tmp_path) as (rig, client):
        await client.command(Limit(drives=0))
        await client.add_inventory(listing(tmp_path, 0, 3))
        await client.submit(by_pattern("open", "/new/*", open=True))
        blobs = rig.site.data("c1") / "consensus/blobs"
        earlier, opened = set(blobs.iterdir()), []
        for name in "read", "check":
            real = getattr(tables.checked, name)
            monkeypatch.setattr(tables.checked, name, lambda x, f=real: opened.append(x) or f(x))
        monkeypatch.setattr(multiprocessing, "get_context", pytest.fail)
        await client.submit(campaign(tmp_path, "more", 7))
        outcome = await client.add_inventory(listing(tmp_path, 2, 3))
        assert "2 files added" in outcome.message and "takes in 2 more tasks" in outcome.message
        assert (await client.task_story("open", "4")).now[1].startswith("reads /new/4:")
        assert opened and not earlier & set(opened)


async def test_a_question_that_reads_much_goes_to_a_process(tmp_path, monkeypatch):
    async with small(tmp_path) as (_, client):
        real, started = multiprocessing.get_context, []
        monkeypatch.setattr(multiprocessing, "get_context", lambda x: started.append(x) or real(x))
        allowing = Archive.allowing
        monkeypatch.setattr(Archive, "allowing", lambda archive, _: allowing(archive, 9))
        answer = await client.submit(by_pattern("all", "/raw/*"))
        assert answer.submitted.outcome.tasks == FILES and started


async def test_a_start_that_was_killed_while_it_indexed_is_taken_up(tmp_path):
    """It may leave drafts, merged runs, and sheets that never reached the disk whole."""
    async with playing(tmp_path) as (rig, client):
        async with rig.coordinator():
            await prepare(rig, client)
            await client.command(Limit(drives=0))
            await client.add_inventory(listing(tmp_path, 0, 3))
            await client.submit(by_pattern("open", "/new/*", open=True))
            await client.add_inventory(listing(tmp_path, 3, 3))
        folder = rig.site.data("c1") / "index"
        cut, zeroed, absent = sorted(folder.glob("*.1"))
        cut.write_bytes(cut.read_bytes()[:-100])
        zeroed.write_bytes(bytes(zeroed.stat().st_size))
        absent.rename(draft := folder / "draft-1")
        async with rig.coordinator():
            outcome = await client.add_inventory(listing(tmp_path, 0, 7))
            assert "1 file added and 0 moved" in outcome.message
            assert (await client.campaign("open")).tasks == 7
            assert not (await client.submit(campaign(tmp_path, "reco"))).submitted.outcome.changed
        assert not draft.exists()


async def test_a_new_leader_searches_only_the_files_that_the_last_did_not(tmp_path, monkeypatch):
    async with playing(tmp_path) as (rig, client):
        async with rig.coordinator():
            await prepare(rig, client)
            await client.command(Limit(drives=0))
            await client.add_inventory(listing(tmp_path, 0, 3))
            await client.submit(by_pattern("open", "/new/*", open=True))
            await client.add_inventory(listing(tmp_path, 3, 3))
            with monkeypatch.context() as patch:
                patch.setattr(growth, "LOOK_EVERY_S", 600)
                patch.setattr(growth, "_open_campaigns", lambda _: [])
                await client.add_inventory(listing(tmp_path, 6, 2))
        versions, further = [], growth.resolve.further
        spy = lambda *words: versions.append(words[-1]) or further(*words)  # noqa: E731
        monkeypatch.setattr(growth.resolve, "further", spy)
        async with rig.coordinator():
            await client.add_inventory(listing(tmp_path, 8, 1))
            assert (await client.campaign("open")).tasks == 9
        assert versions and all(it and it.files >= FILES + 6 for it in versions)


async def test_a_request_is_planned_from_its_own_files(tmp_path, monkeypatch):
    async with small(tmp_path) as (_, client):
        await client.add_inventory(listing(tmp_path, 0, 3))
        monkeypatch.setattr(proposal, "prove", pytest.fail)
        answer = await client.plan(*by_pattern("new", "/raw/[0-2]"), Forecast, False)
        assert (answer.tasks, answer.files, answer.least_buffer_bytes) == (3, 3, 10**9)
        assert answer.shared_bytes == answer.input_bytes == 3 * 10**9  # `reco` has yet to read them


@pytest.mark.parametrize("labels", [1, 7, 300])
def test_the_index_numbers_cartridges_and_datasets_as_the_blob_does(tmp_path, labels):
    table, texts = listing(tmp_path, 0, 700), [f"L{-n * 11 % labels}" for n in range(700)]
    for name in "cartridge", "dataset", "second_cartridge":
        cells = pa.array(texts, table[name].type)
        table = table.set_column(table.column_names.index(name), name, cells)
    tables.write(table, path := tmp_path / "blob")
    plain, indexed = tables.load_files(path), tables.load_files(path, Segment(table.slice))
    for part in "first", "second", "datasets":
        np.testing.assert_equal(vars(getattr(indexed, part)), vars(getattr(plain, part)))
