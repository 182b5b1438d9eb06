"""A loop that was missed, or an error, in work that changes the catalog: the site goes on."""

import pytest

from carousel.coordinator import failed_terms
from carousel.coordinator.failed_terms import FailedTerms
from carousel.core.campaigns.controls import Controls
from carousel.core.catalog import records as r
from carousel.core.scheduler import Scheduler
from carousel.errors import Conflict, Internal
from carousel.protocol import commands as c
from carousel.protocol.status import FailedTerm
from tests.support.expected_failures import known
from tests.support.leaders import playing
from tests.support.planted import alarms, raises, spins, terms_of, until_alarm
from tests.support.productions import Works
from tests.support.requests import PAUSE, campaign, prepare, small

pytestmark = pytest.mark.unforeseen


def plant_in_commits(patch, fault, times=1_000):
    """The leader fails after its catalog has taken the commits of `bad`. Followers do not."""
    retire, left = Scheduler._retire, [None] * times

    def failing(scheduler, queue):
        if queue.campaign.name == "bad" and queue.campaign.facts.output_bytes and left:
            left.pop()
            fault(patch)
        retire(scheduler, queue)

    patch.setattr(Scheduler, "_retire", failing)


async def row_of(client, name):
    return next(row for row in (await client.status()).campaigns if row.name == name)


@pytest.mark.parametrize(
    "fault, verb, ending", [(spins, "resume", "done"), (raises, "cancel", "cancelled")]
)
async def test_a_campaign_that_ends_two_terms_is_set_aside(
    tmp_path, monkeypatch, fault, verb, ending
):
    terms = terms_of(monkeypatch)
    async with playing(tmp_path) as (rig, client):
        with monkeypatch.context() as patch:
            plant_in_commits(patch, fault)
            async with rig.coordinator():
                await prepare(rig, client)
                rig.team.task_s = 0.01
                await client.submit(campaign(tmp_path, "bad"))
                assert await until_alarm(client, "campaign_set_aside") == ["bad"]
                await client.submit(campaign(tmp_path, "other"))
                assert (await client.wait(["other"]))[0].committed == 5
                with pytest.raises(Conflict, match="only `cancel` and `resume`"):
                    await client.command(c.ChangeCampaign(campaign="bad", verb="suspend"))
                assert len(terms) == 3
        async with rig.coordinator():
            row = await row_of(client, "bad")
            assert (row.state, row.committed, row.open) == ("held", 0, 5)
            await client.command(c.ChangeCampaign(campaign="bad", verb=verb))
            assert (await client.wait(["bad"]))[0].state == ending
            assert not await alarms(client, "campaign_set_aside")


async def test_one_failure_sets_nothing_aside(tmp_path, monkeypatch):
    terms = terms_of(monkeypatch)
    plant_in_commits(monkeypatch, raises, times=1)
    async with small(tmp_path) as (rig, client):
        rig.team.task_s = 0.01
        await client.submit(campaign(tmp_path, "bad"))
        assert (await client.wait(["bad"]))[0].committed == 5 and len(terms) == 2


@pytest.mark.parametrize("fault", [spins, raises])
async def test_a_command_that_ends_a_term_is_not_sent_to_the_next(tmp_path, monkeypatch, fault):
    terms, command = terms_of(monkeypatch), Controls.command
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(Controls, "command", lambda *it: command(*it) or fault(monkeypatch))
        for _ in range(failed_terms.FAILURES):
            with pytest.raises(Internal, match="has dropped the change"):
                await client.command(PAUSE)
        assert (await row_of(client, "reco")).state == "running" and len(terms) == 3


async def test_nor_is_a_submission_whose_campaign_never_reaches_the_log(tmp_path, monkeypatch):
    terms, decided = terms_of(monkeypatch), Scheduler._decided
    async with small(tmp_path) as (_, client):
        monkeypatch.setattr(
            Scheduler, "_decided", lambda it, record: decided(it, record) or follow(it, record)
        )

        def follow(scheduler, record):
            if isinstance(record, r.Declared):
                raises(scheduler._context.catalog.campaigns[-1])

        with pytest.raises(Internal, match="has dropped the change"):
            await client.submit(campaign(tmp_path, "bad"))
        assert [it.name for it in (await client.status()).campaigns] == ["done", "reco"]
        assert len(terms) == 2


def fail_over(failures, site, epoch, name):
    try:
        raises(site.catalog.campaign(name))
    except ValueError as bug:
        assert failures.note(site.catalog, epoch, bug)


def set_aside(failures, site, epoch, others=()):
    records = failures.records(site.catalog, epoch, others)
    for record in records:
        site.catalog.apply(record)
    return [site.catalog.campaigns[record.campaign].name for record in records]


def test_the_failures_of_all_coordinators_count_once_and_lead_up_the_chain(monkeypatch):
    site, failures = Works(4), FailedTerms()
    site.head("reco")
    site.step("skim", "reco")
    fail_over(failures, site, 1, "skim")
    assert set_aside(failures, site, 2, failures.own()) == []
    others = [FailedTerm(epoch=2, campaign="skim", cause="planted")]
    assert set_aside(failures, site, 3, others) == ["skim"]
    assert set_aside(failures, site, 4, others) == []
    for epoch in 4, 5:
        fail_over(failures, site, epoch, "skim")
    with monkeypatch.context() as patch:
        patch.setattr(failed_terms, "REMEMBERED_S", 0)
        fail_over(old := FailedTerms(), site, 5, "reco")
        assert not old.own()
    assert set_aside(failures, site, 6) == ["reco"]


@known("only a campaign or a request can be set aside")
def test_an_error_over_a_peer_has_a_subject():
    site = Works(4)
    try:
        raises(site.engine.context.nodes[0])
    except ValueError as bug:
        assert FailedTerms().note(site.catalog, 1, bug)
