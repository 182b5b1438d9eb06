"""Small submissions that overlap are prepared in processes that stay up, and may die."""

import asyncio
import itertools

import pytest

from carousel.coordinator import residents
from carousel.errors import BadInput
from carousel.inputs import selection
from carousel.protocol.commands import CampaignSpec, ChangeCampaign, Limit
from tests.support.requests import campaign, small
from tests.support.sites import until


async def test_residents_answer_follow_the_inventory_and_are_replaced(tmp_path, monkeypatch):
    monkeypatch.setattr(residents, "OVERLAPS_PER_RESIDENT", 0)
    monkeypatch.setattr(residents, "MAX_RESIDENTS", 1)
    asked, ask, numbers = [], residents._Resident.ask, itertools.count()
    monkeypatch.setattr(residents._Resident, "ask", lambda it, q: asked.append(it) or ask(it, q))

    async def submit_until_a_resident_answers():
        while True:
            before = len(asked)
            name = (await client.submit(campaign(tmp_path, f"c{next(numbers)}"))).name
            await client.command(ChangeCampaign(campaign=name, verb="cancel"))
            if asked[before:] and asked[-1].archive:
                return asked[-1]
            await asyncio.sleep(0.2)

    async with small(tmp_path) as (_, client):
        await client.command(Limit(drives=0))
        first = await submit_until_a_resident_answers()
        (tmp_path / "late.csv").write_text("task,file\n0,/late\n")
        late = (
            CampaignSpec(name="late", command=["true"]),
            selection.from_task_table(tmp_path / "late.csv"),
        )
        with pytest.raises(BadInput, match="/late"):
            await client.submit(late)
        (tmp_path / "more.csv").write_text("file,cartridge,position,size\n/late,LATE,0,5\n")
        await client.add_inventory(tmp_path / "more.csv")
        await client.submit(late)
        assert asked[-1] is first and (await client.campaign("late")).input_bytes == 5
        first.kill()
        second = await submit_until_a_resident_answers()
        while second is first:
            second = await submit_until_a_resident_answers()
    await until(lambda: second.process.returncode is not None)
