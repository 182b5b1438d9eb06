"""Between the two steps of a redo by revision."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from bench.load import players
from carousel.client import AsyncClient
from carousel.coordinator import superseding
from carousel.errors import CarouselError, TooLarge
from carousel.protocol import commands as c
from carousel.protocol.worker import OutputFile, Result
from tests.support.leaders import FILES, playing
from tests.support.productions import Works
from tests.support.sites import PATIENCE_S, until


async def test_no_output_of_a_withdrawn_revision_is_listed_as_committed(tmp_path, monkeypatch):
    async def refused(*_):
        raise TooLarge("the buffer has just shrunk")

    monkeypatch.setattr(superseding, "_declare", refused)
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        await until(lambda: len(rig.acknowledged()) == FILES)
        with pytest.raises(CarouselError, match="is withdrawn, but"):
            await client.command(c.Redo(campaign="reco", name="fix", revision=1, command=["new"]))
        assert set((await client.manifest("reco"))["state"].to_pylist()) == {"superseded"}
        books = await client.books("reco")
        assert (books.committed, books.superseded) == (0, FILES)
        # A fetch leaves them out, so the delete that follows it has to.
        outcome = await client.delete_outputs("reco", keep_unreplaced=True)
        assert (outcome.tasks, outcome.unreplaced) == (0, FILES)


async def test_nor_do_their_bytes_count_beside_those_of_another_revision(tmp_path, monkeypatch):
    async def refused(*_):
        raise TooLarge("the buffer has just shrunk")

    def sized_by_revision(*fields):
        result = Result(*fields)
        return replace(result, size=result.revision, files=[OutputFile("out", result.revision)])

    async def without_one_cartridge(campaign):
        await client.command(c.HoldCartridge(cartridge="T0"))
        await AsyncClient.submit(client, campaign)

    monkeypatch.setattr(superseding, "_declare", refused)
    monkeypatch.setattr(
        players, "w", SimpleNamespace(**vars(players.w) | {"Result": sized_by_revision})
    )
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        monkeypatch.setattr(client, "submit", without_one_cartridge)
        await rig.submit(client)
        await until(lambda: len(rig.acknowledged()) == FILES - 100)
        await client.command(c.Amend(campaign="reco", command=["new"]))
        await client.command(c.HoldCartridge(cartridge="T0", held=False))
        await until(lambda: len(rig.acknowledged()) == FILES)
        with pytest.raises(CarouselError, match="is withdrawn, but"):
            await client.command(c.Redo(campaign="reco", name="fix", revision=1))
        assert (await client.campaign("reco")).committed_input_bytes == 100 * 10**9
        async with asyncio.timeout(PATIENCE_S):
            while (await client.campaign("reco")).output_bytes != 100 * 2:
                await asyncio.sleep(0.1)


def test_nor_does_what_steps_have_made_from_one_count():
    site = Works(4)
    site.head("reco")
    site.step("skim", "reco")
    site.step("merge", "skim", {"files_per_task": 2})
    site.settle()
    redo = c.Redo(campaign="reco", name="fix", revision=1)
    site._answer(site._ask(site.engine.withdraw, redo))
    for row in site.status().campaigns:
        assert (row.committed, row.superseded, row.ending) == (0, row.tasks, None)
        assert (row.output_bytes, row.committed_input_bytes) == (0, 0)
