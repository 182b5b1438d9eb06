"""What the answer to a submission says."""

from dataclasses import replace

from tests.scheduler.rig import Site, each, groups, tidy


def test_a_new_leader_calls_no_campaign_queued_before_it_has_heard_its_storage_nodes():
    site = Site(tidy(40))
    dial, site.dial = site.dial, lambda: None
    site.fail_over()
    site.engine.context.at(site.now + 1, dial)
    outcome = site.submit("reco", each(range(40)))
    assert "queued" not in outcome.message and site.catalog.campaign("reco").may_run
    site.finish()


def test_a_new_leader_calls_no_campaign_queued_before_it_has_heard_the_library():
    site = Site(tidy(40), shares=(8,))
    site.submit("plain", each(range(40)))
    site.fail_over()
    site.nodes.tape.disconnect()
    site.engine.context.at(site.now + 2, site.dial)
    outcome = site.submit("pairs", groups(range(40), 2))
    assert "queued" not in outcome.message and site.catalog.campaign("pairs").may_run
    site.finish()


def test_a_campaign_for_which_the_buffer_drains_within_the_grace_is_not_called_queued():
    site = Site(tidy(400), shares=(30,), pools={"grid": (7, 4)})
    context = site.engine.context
    context.settings = replace(context.settings, storage_grace_s=1_000)
    site.submit("first", each(range(400)), seconds=400)
    site.until(lambda: site.used_bytes == site.cap_bytes)
    on_disk = sorted(copy.file for copy in site.nodes.storage["s1"].staged.values())
    apart = [[file, *range(391 - 9 * n, 400 - 9 * n)] for n, file in enumerate(on_disk)]
    outcome = site.submit("late", apart)
    assert "queued" not in outcome.message and site.catalog.campaign("late").may_run
    site.finish()
