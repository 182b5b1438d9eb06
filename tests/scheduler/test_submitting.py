"""What the answer to a submission says."""

from tests.scheduler.rig import Site, each, tidy


def test_a_new_leader_calls_no_campaign_queued_before_it_has_heard_its_storage_nodes():
    site = Site(tidy(40))
    dial, site.dial = site.dial, lambda: None
    site.fail_over()
    site.engine.context.at(site.now + 1, dial)
    outcome = site.submit("reco", each(range(40)))
    assert "queued" not in outcome.message and site.catalog.campaign("reco").may_run
    site.finish()
