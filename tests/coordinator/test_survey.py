"""`status` pages a crowd of campaigns, and no answer works out more rows than it needs."""

import asyncio

import msgspec
import pytest

from carousel.client import Client, calls, waiting
from carousel.common.waits import in_thread
from carousel.coordinator import notifier, survey, watch
from carousel.core.catalog import account
from carousel.core.outputs.replicas.manager import ReplicaManager
from carousel.core.people import notices
from carousel.errors import BadInput, NotFound
from carousel.protocol import commands as c
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import CampaignQuery, Status
from carousel.protocol.storage import OutputKey
from tests.support.requests import campaign, small
from tests.support.sites import until

NAMES = [f"c{number:02}" for number in range(12)]


@pytest.fixture
async def crowd(tmp_path, monkeypatch):
    """After `done` and `reco` come twelve of growing size, and every third is cancelled."""
    monkeypatch.setattr(survey, "TURN_CAMPAIGNS", 4)
    monkeypatch.setattr(watch, "POLL_S", 0.05)
    monkeypatch.setattr(calls, "MAX_PAGE_CAMPAIGNS", 4)
    async with small(tmp_path) as (rig, client):
        for number, name in enumerate(NAMES):
            await client.submit(campaign(tmp_path, name, 6 + number))
        for name in NAMES[::3]:
            await client.command(c.ChangeCampaign(campaign=name, verb="cancel"))
        yield rig, client


async def names(client, **query) -> list[str]:
    return [row.name for row in (await client.status(CampaignQuery(**query))).campaigns]


async def test_a_page_is_chosen_sorted_and_counted(crowd):
    _, client = crowd
    status = await client.status(CampaignQuery(limit=3))
    assert [row.name for row in status.campaigns] == ["c08", "c10", "c11"]
    assert status.campaigns_matching == 14
    assert status.campaign_counts == {"done": 1, "running": 9, "cancelled": 4}
    assert await names(client, sort="newest", limit=2, offset=1) == ["c10", "c09"]
    assert await names(client, sort="name", state="ended") == [*NAMES[::3], "done"]
    assert await names(client, search="c1") == ["c10", "c11"]
    assert await names(client, search="*0", state="cancelled") == ["c00"]
    assert await names(client, owner="nobody") == []
    pages = [await names(client, limit=5, offset=offset) for offset in (0, 5, 10)]
    assert sorted(name for page in pages for name in page) == [*NAMES, "done", "reco"]
    with pytest.raises(NotFound, match="is it reco"):
        await client.campaign("recoo")
    with pytest.raises(BadInput, match="limit"):
        await client.status(CampaignQuery(limit=10**6))


async def test_a_program_that_knows_no_pages_gets_every_campaign(crowd, monkeypatch):
    rig, client = crowd
    select = survey.Survey.select

    def short_first_page(self, query):
        return select(self, CampaignQuery(limit=2) if query == CampaignQuery() else query)

    def after_closing():
        with Client(rig.site) as blocking:
            status = blocking.status()
        return len(status.campaigns), status.campaigns[-1:][0].name

    monkeypatch.setattr(survey.Survey, "select", short_first_page)
    assert [row.name for row in (await client.status()).campaigns] == ["done", "reco", *NAMES]
    assert await in_thread(after_closing) == (14, "c11")
    assert len(await client.campaigns(CampaignQuery(state="unfinished"))) == 9


async def test_a_status_of_more_than_a_page_can_be_saved_as_json(crowd, monkeypatch):
    rig, _ = crowd
    select = survey.Survey.select

    def short_first_page(self, query):
        return select(self, CampaignQuery(limit=2) if query == CampaignQuery() else query)

    def saved():
        with Client(rig.site) as blocking:
            return msgspec.json.decode(msgspec.json.encode(blocking.status()), type=Status)

    monkeypatch.setattr(survey.Survey, "select", short_first_page)
    status = await in_thread(saved)
    assert len(status.campaigns) == status.campaigns_matching > 2


async def test_asking_about_one_campaign_works_out_one_row(crowd, monkeypatch):
    _, client = crowd
    monkeypatch.setattr(watch, "POLL_S", 1_000)
    monkeypatch.setattr(survey, "MOST_TURN_PARTS", 1)
    await client.status()
    sizes, kin = [], account.with_kin
    monkeypatch.setattr(account, "with_kin", lambda *of: sizes.append([*kin(*of)]) or kin(*of))
    assert (await client.campaign("c04")).tasks == 10
    assert (await client.wait(["done"]))[0].ending == "complete"
    assert [ids for ids in sizes if len(ids) < 4] == [[6], [0]]  # the others are the survey's


async def test_a_wait_for_very_many_asks_about_a_few_at_a_time(crowd, monkeypatch):
    _, client = crowd
    monkeypatch.setattr(waiting, "PAGE_CAMPAIGNS", 3)
    seen = []
    ends = asyncio.ensure_future(client.wait(watch=seen.append))
    await until(lambda: seen)
    for row in seen[0]:
        await client.command(c.ChangeCampaign(campaign=row.name, verb="cancel"))
    assert [row.state for row in await ends] == ["cancelled"] * 9


async def test_a_wait_for_very_many_ends_on_rows_that_are_new(crowd, monkeypatch):
    _, client = crowd
    monkeypatch.setattr(waiting, "PAGE_CAMPAIGNS", 1)
    tasks, seen = list(map(str, range(7))), []
    await client.command(c.ChangeTasks(campaign="c01", verb="abandon", tasks=tasks))
    ends = asyncio.ensure_future(client.wait(["c01", "c02"], watch=seen.append))
    await until(lambda: seen)
    await client.command(c.ChangeTasks(campaign="c01", verb="retry", tasks=tasks))
    for name in ("c01", "c02"):
        await client.command(c.ChangeCampaign(campaign=name, verb="cancel"))
    assert [row.state for row in await ends] == ["cancelled"] * 2


async def test_a_listing_has_the_campaigns_that_change_places_meanwhile(crowd, monkeypatch):
    _, client = crowd
    rows = client._rows

    async def then_overtaken(query):
        page = await rows(query)
        await client.command(c.Amend(campaign="c11", priority=5))
        return page

    monkeypatch.setattr(client, "_rows", then_overtaken)
    listed = await client.campaigns(CampaignQuery(sort="priority"))
    assert sorted(row.name for row in listed) == [*NAMES, "done", "reco"]


async def test_other_alarms_of_its_kind_hide_none_that_a_hook_follows(crowd, monkeypatch):
    rig, client = crowd
    monkeypatch.setattr(survey, "MAX_ALARMS_OF_A_KIND", 1)
    monkeypatch.setattr(notifier, "REVIEW_EVERY_S", 0.05)
    monkeypatch.setattr(notices, "RAISE_AFTER_S", 0)
    monkeypatch.setattr(notices, "CLEAR_AFTER_S", 0)
    stalled = {"c10"}
    monkeypatch.setattr(
        "carousel.core.blocks.waits.Waits._is_stalled",
        lambda _, it, block: it.campaign.name in stalled,
    )
    for name, about in (("all", None), ("one", "c11")):
        (rig.folder / name).touch()
        program = ["sh", "-c", f'echo "$CAROUSEL_NOTICE_TEXT" >> {rig.folder / name}']
        await client.command(c.SetHook(name=name, program=program, campaign=about, on=["alarms"]))
    await until(lambda: "c10" in (rig.folder / "all").read_text())
    stalled.add("c01")
    await until(lambda: "further alarm" in (rig.folder / "all").read_text())
    assert "Cleared: c10" not in (rig.folder / "all").read_text()
    stalled.add("c11")
    await until(lambda: "c11" in (rig.folder / "one").read_text())


async def test_the_alarm_of_a_campaign_that_is_on_no_page_comes_and_goes(crowd, monkeypatch):
    _, client = crowd
    stalled = {"c01"}
    monkeypatch.setattr(
        "carousel.core.blocks.waits.Waits._is_stalled",
        lambda _, it, block: it.campaign.name in stalled,
    )

    async def until_alarms(subjects: list[str]) -> None:
        while [
            a.subject for a in (await client.status(calls.NO_CAMPAIGNS)).alarm_details
        ] != subjects:
            pass

    await until_alarms(["c01"])
    assert await names(client, limit=2) == ["c01", "c11"]
    stalled.clear()
    await until_alarms([])


async def test_a_hook_hears_of_the_end_of_a_campaign_that_is_on_no_page(crowd):
    rig, client = crowd
    told = rig.folder / "told"
    script = f'echo "$CAROUSEL_NOTICE_TEXT" >> {told}'
    await client.command(c.SetHook(name="h", program=["sh", "-c", script], on=["ends"]))
    await client.command(c.ChangeCampaign(campaign="c01", verb="cancel"))
    await until(lambda: told.exists() and told.read_text())
    label = client.site.cluster.label
    assert told.read_text() == f"c01 is cancelled: 0 of 7 tasks committed [cluster {label}]\n"


def test_alarms_past_the_limit_of_their_kind_are_counted(monkeypatch):
    monkeypatch.setattr(survey, "MAX_ALARMS_OF_A_KIND", 2)
    alarms = [Alarm("campaign_stalled", name, "") for name in "dbca"] + [Alarm("tape_down", "", "")]
    kept = survey._bounded(alarms)
    assert [alarm.subject for alarm in kept] == ["", "a", "b", "(others)"]
    assert kept[-1].message.startswith("2 further alarms")


@pytest.mark.parametrize("copies_lost", [1, 2])
async def test_an_old_campaign_whose_output_is_in_trouble_is_listed(
    crowd, monkeypatch, copies_lost
):
    _, client = crowd
    advance = ReplicaManager.advance

    def lose_copies(keeper):
        done = keeper._context.catalog.campaign("done")
        for node in done.holders[0, :copies_lost].tolist():
            keeper.strike(node, [OutputKey(done.id, 0, int(done.attempt[0]))])
        monkeypatch.setattr(ReplicaManager, "advance", advance)

    monkeypatch.setattr("carousel.core.outputs.replicas.repair.Repair._order", lambda *_: None)
    monkeypatch.setattr(ReplicaManager, "advance", lose_copies)
    await client.command(c.Amend(campaign="c11", priority=5))
    assert await names(client, limit=2) == ["done", "c11"]
