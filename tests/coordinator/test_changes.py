"""Requests that are cut off after they have changed the catalog."""

import asyncio

import pytest

from carousel.coordinator import superseding
from carousel.errors import CarouselError, NotFound, TooLarge
from carousel.inputs import selection
from carousel.protocol.commands import CampaignSpec, Redo
from tests.support.leaders import FILES, playing
from tests.support.sites import PATIENCE_S, until


async def test_the_next_leader_finishes_a_redo_that_has_withdrawn_its_revision(
    tmp_path, monkeypatch
):
    async def refused(*_):
        raise TooLarge("the buffer has just shrunk")

    redo = Redo(campaign="reco", name="fix", revision=1, command=["mended"])
    async with playing(tmp_path) as (rig, client):
        with monkeypatch.context() as patch:
            patch.setattr(superseding, "_declare", refused)
            async with rig.coordinator():
                await rig.submit(client)
                await until(lambda: len(rig.acknowledged()) == FILES)
                with pytest.raises(CarouselError, match="is withdrawn, but") as caught:
                    await client.command(redo)
        assert type(caught.value) is CarouselError  # the refusals say that nothing was changed
        async with rig.coordinator(), asyncio.timeout(PATIENCE_S):
            while (await client.campaign("reco")).redone < FILES:
                await asyncio.sleep(0.1)
            assert (await client.campaign("reco")).redos == ["fix"]
            assert not (await client.command(redo)).changed


@pytest.mark.parametrize("fault", ["failover", "no folder"])
async def test_an_accepted_campaign_is_no_error_for_want_of_its_unknown_list(
    tmp_path, monkeypatch, fault
):
    async def forgotten(_):
        raise NotFound("upload the table again")

    (tmp_path / "some.csv").write_text("task,file\n0,/raw/0\n1,/raw/none\n")
    tasks = selection.from_task_table(tmp_path / "some.csv")
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        if fault == "failover":
            monkeypatch.setattr(client, "_table", forgotten)
        spec, path = CampaignSpec(name="some", command=["true"]), tmp_path / "some.csv" / "list"
        answer = await client.submit((spec, tasks), skip_unknown=True, unknown_to=path)
        assert answer.submitted.accepted
        assert "could not be listed" in answer.submitted.outcome.message
