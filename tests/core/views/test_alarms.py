"""Figures agree with each other, and advice is given only where something is wrong."""

from carousel.cli import views
from tests.support.scheduler import Site, each, tidy


def test_no_more_is_shared_than_is_staged_and_no_more_runs_than_there_are_slots():
    site = Site(tidy(200), pools={"grid": (1, 8)})
    for name in ("a", "b"):
        site.submit(name, each(range(200)), seconds=100)
    for _ in range(100):
        site.wait(13)
        status, sample = site.status(), site.engine.scheduler.sample()
        assert status.buffer.shared_bytes <= status.buffer.staged_bytes
        assert max(sample.buffer_by_campaign.values(), default=0) <= status.buffer.staged_bytes
        assert sum(campaign.running for campaign in status.campaigns) <= 8


def test_campaigns_that_queue_for_slots_name_each_other_and_need_no_attention():
    site = Site(tidy(400), pools={"grid": (1, 4)})
    for n in range(30):
        site.submit(f"c{n}", each(range(n % 3, 400, 3)), seconds=50)
    for _ in range(20):
        site.wait(500)
        status = site.status()
        assert "suspend" not in views.status(status, everything=True)
        assert {campaign.attention for campaign in status.campaigns} == {"none"}
    busiest = max(status.campaigns, key=lambda campaign: campaign.running)
    assert any(busiest.name in campaign.why.blockers for campaign in status.campaigns)


def test_a_new_leader_says_what_it_cannot_know():
    site = Site(tidy(100))
    site.submit("all", each(range(100)), seconds=500, estimate_s=500)
    site.wait(400)
    assert "at least" not in views.status(site.status(), everything=False)
    site.fail_over()
    assert site.status().settling and site.status("all").forecast_at is None
    site.wait(30)
    assert not site.status().settling
    assert "oldest claim at least" in views.status(site.status(), everything=False)
