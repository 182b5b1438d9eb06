"""`status` says what each group holds, and what a crowd means for one campaign."""

import pytest

from carousel.common.units import parse_duration
from carousel.core.views.census import Census
from carousel.protocol.commands import SetGroup
from carousel.protocol.status import CampaignQuery
from tests.support import views
from tests.support.scheduler import Site, each, tidy


@pytest.fixture
def site():
    site = Site(tidy(40), (1_000,), 1, {"grid": (4, 10)})
    site.command(SetGroup(name="students", share=0.1))
    site.command(SetGroup(name="idle"))
    site.join("ann", "students")
    return site


def test_each_group_has_the_sums_of_its_unfinished_campaigns(site):
    site.submit_as("ann", "over", each([9]), 1)
    site.submit_as("ann", "first", each(range(3)), 50_000)
    site.submit_as("ann", "second", each(range(3, 5)), 50_000)
    site.submit("ours", each([7]), 50_000)
    site.wait(5_000)
    status = site.status()
    rows = [(it.name, it.share, it.campaigns, it.tasks_left, it.attempts) for it in status.groups]
    assert rows == [(None, None, 1, 1, 1), ("idle", None, 0, 0, 0), ("students", 0.1, 2, 5, 5)]
    assert status.groups[2].buffer_bytes == 5 * status.groups[0].buffer_bytes > 0
    census = Census(site.catalog, lambda _: False)
    census.catch_up()
    assert census.select(CampaignQuery(group="students", state="unfinished"), ()) == ([1, 2], 2)


def test_a_request_is_told_when_its_files_should_be_staged(site):
    site.submit_as("ann", "pick", each([0, 39]), 1)
    message = site.status("pick").why.message
    said_s = parse_duration(message.partition("its files should be staged in about ")[2])
    site.finish()
    row = site.status("pick")
    assert said_s / 2 < row.finished_at - row.submitted_at < 2 * said_s


def test_a_campaign_that_waits_for_slots_is_told_of_its_low_priority():
    site = Site(tidy(40), (100,), 1, {"grid": (1, 2)})
    site.submit("high", each(range(20)), 50_000, priority=3)
    site.submit("low", each(range(20)), 50_000, priority=-2)
    site.wait(5_000)
    assert "its priority, -2, is below that of high" in site.status("low").why.message
    assert "priority" not in site.status("high").why.message


@pytest.mark.parametrize(
    ("failures", "committed", "attention"), [(30, 70, "warning"), (5, 95, "none"), (2, 1, "none")]
)
def test_a_campaign_whose_attempts_often_fail_is_not_shown_as_well(failures, committed, attention):
    status = views.status()
    status.campaigns = [views.campaign("skim", 1_000, committed=committed, failures=failures)]
    status.mark_attention()
    assert status.campaigns[0].attention == attention


def test_an_answer_looks_through_the_crowd_once_however_many_rows_it_has(site, monkeypatch):
    for number in range(100):
        site.submit(f"c{number}", each([0]), 50_000)
    site.wait(5_000)
    queues, passes = site.engine.scheduler.queues, []

    class Counted(dict):
        def values(self):
            passes.append(None)
            return super().values()

    monkeypatch.setattr(queues, "running", Counted(queues.running))
    assert sum("which it shares" in row.why.message for row in site.status().campaigns) > 30
    assert len(passes) < 15
