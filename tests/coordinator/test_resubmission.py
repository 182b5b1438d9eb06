"""A campaign is submitted again after its list, or the inventory, has changed."""

import pytest

from carousel.errors import BadInput, Conflict
from carousel.inputs import selection
from carousel.protocol.commands import CampaignSpec
from tests.support.leaders import playing

FIRST = ["a,/raw/0", "b,/raw/1", "b,/no/1", "c,/no/2"]


async def submit(client, path, rows, skip_unknown=True):
    path.write_text("\n".join(["task,file", *rows]))
    campaign = CampaignSpec(name="some", command=["true"]), selection.from_task_table(path)
    return (await client.submit(campaign, skip_unknown)).submitted.outcome


async def test_a_repeat_skips_the_same_tasks_wherever_they_are_listed(tmp_path):
    others = [*FIRST, "d,/no/3"], [*FIRST, "c,/no/3"], [*FIRST[:3], "c,/no/3"], FIRST[:1]
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        assert (await submit(client, tmp_path / "first.csv", FIRST)).changed
        for rows in others:
            with pytest.raises(Conflict, match="exists with other tasks"):
                await submit(client, tmp_path / "first.csv", rows)
        repeat = await submit(client, tmp_path / "moved.csv", FIRST[::-1])
        assert "with the same content" in repeat.message


async def test_a_repeat_that_is_refused_for_a_retired_file_says_that_the_campaign_exists(tmp_path):
    async with playing(tmp_path) as (rig, client), rig.coordinator():
        await rig.submit(client)
        await submit(client, tmp_path / "list.csv", FIRST[:2], False)
        await client.retire_files(["/raw/1"])
        with pytest.raises(BadInput, match=r"not in the inventory.*'some' exists already"):
            await submit(client, tmp_path / "list.csv", FIRST[:2], False)
