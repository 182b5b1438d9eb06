"""What the answer to a submission says."""

from tests.support.node_faults import with_grace
from tests.support.scheduler import Site, each, groups, tidy


def test_a_new_leader_calls_no_campaign_queued_before_it_has_heard_its_storage_nodes():
    site = Site(tidy(40))
    dial, site.dial = site.dial, lambda: None
    site.fail_over()
    site.engine.context.timers.set(site.now + 1, dial)
    outcome = site.submit("reco", each(range(40)))
    assert "queued" not in outcome.message and site.catalog.campaign("reco").may_run
    site.finish()


def test_a_new_leader_calls_no_campaign_queued_before_it_has_heard_the_library():
    site = Site(tidy(40), shares=(8,))
    site.submit("plain", each(range(40)))
    site.fail_over()
    site.nodes.tape.disconnect()
    site.engine.context.timers.set(site.now + 2, site.dial)
    outcome = site.submit("pairs", groups(range(40), 2))
    assert "queued" not in outcome.message and site.catalog.campaign("pairs").may_run
    site.finish()


def test_a_campaign_for_which_the_buffer_drains_within_the_grace_is_not_called_queued():
    site = with_grace(Site(tidy(400), shares=(30,), pools={"grid": (7, 4)}), 1_000)
    site.submit("first", each(range(400)), seconds=400)
    site.until(lambda: site.used_bytes > 0.9 * site.cap_bytes)
    on_disk = sorted(copy.file for copy in site.nodes.storage["s1"].staged.values())
    apart = [[file, *range(391 - 9 * n, 400 - 9 * n)] for n, file in enumerate(on_disk)]
    outcome = site.submit("late", apart)
    assert "queued" not in outcome.message and site.catalog.campaign("late").may_run
    site.finish()


def test_a_campaign_is_not_called_queued_while_a_drain_waits_for_one_more_read():
    """The buffer is full of files whose tasks all lack one shared input."""
    site = with_grace(Site(tidy(400), shares=(30,), pools={"grid": (7, 4)}), 10_000)
    site.submit("first", each(range(1, 400)), seconds=400)
    site.until(lambda: site.used_bytes > 0.9 * site.cap_bytes)
    on_disk = sorted(copy.file for copy in site.nodes.storage["s1"].staged.values())[:24]
    shared = site.offer("shared", [[file, 0] for file in on_disk])
    site.until(lambda: shared in site.replies)
    apart = [[file, *range(391 - 9 * n, 400 - 9 * n)] for n, file in enumerate(on_disk)]
    outcome = site.submit("late", apart)
    assert "queued" not in outcome.message and site.catalog.campaign("late").may_run
    site.finish()


def test_a_campaign_that_fits_only_after_another_is_called_queued_at_once():
    site = with_grace(Site(tidy(64), shares=(12,)), 1_000)
    site.submit("rows", groups(range(64), 8))
    asked_at = site.now
    outcome = site.submit("columns", [list(range(column, 64, 8)) for column in range(8)])
    assert "queued" in outcome.message and site.now == asked_at


def test_a_request_releases_no_file_while_a_campaign_submitted_with_it_waits_for_its_plan():
    site = Site(tidy(40), shares=(30, 30, 30), planning_s=20)
    site.submit("earlier", [[0]], seconds=10_000)
    site.until(lambda: site.runs)
    both = [site.candidate("small", [[0]], 1), site.candidate("pairs", groups(range(40), 2))]
    site._ask(site.engine.submit_together, both)
    site.until(lambda: len(site.catalog.campaigns) > 1 and site.catalog.campaign("small").active)
    site.tell("earlier", "cancel")
    site.finish()
    assert set(site.reads.values()) == {1}


def test_campaigns_start_together_however_long_their_plan_takes():
    site = Site(tidy(40), shares=(30, 30, 30), planning_s=500)
    pairs = site.candidate("pairs", groups(range(40), 2))
    site.submit_together(site.candidate("plain", each(range(40)), 1), pairs)
    assert "queued" not in pairs.outcome.message
    site.finish()
    assert set(site.reads.values()) == {1}


def test_one_that_is_queued_for_room_does_not_hold_back_those_submitted_with_it():
    site = Site(tidy(64), shares=(12,))
    columns = site.candidate("columns", [list(range(column, 64, 8)) for column in range(8)])
    asked_at = site.now
    site.submit_together(site.candidate("rows", groups(range(64), 8)), columns)
    assert "queued" in columns.outcome.message and site.now == asked_at
    assert site.catalog.campaign("rows").may_run
    site.finish()


def test_none_is_accepted_if_one_could_never_fit():
    site = Site(tidy(40), shares=(8,))
    both = site.candidate("fine", each(range(40))), site.candidate("wide", groups(range(40), 20))
    assert "wide" in str(site.submit_together(*both))
    assert not site.catalog.campaign_ids


def test_a_new_leader_runs_those_that_the_last_held_back():
    site = Site(tidy(40), shares=(30, 30, 30), planning_s=50)
    both = [site.candidate("small", [[0]]), site.candidate("pairs", groups(range(40), 2))]
    site._ask(site.engine.submit_together, both)
    site.until(lambda: site.catalog.campaign_ids and site.catalog.campaign("small").active)
    assert not site.catalog.campaign("small").may_run
    site.fail_over()
    site.finish()
