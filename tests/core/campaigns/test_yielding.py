"""A campaign that holds others up gives up claims, but only by a decision and after its time."""

from dataclasses import replace

import pytest

from carousel.protocol.commands import HoldCartridge, Limit, SetGroup
from tests.support.failing_pilots import broken
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, Site, each, groups, inventory, tidy
from tests.support.tight_sites import COLUMNS, ROWS

TWO_POOLS = {"grid": (2, 4), "partner": (2, 4)}
AFTER_S = 1_000


def flawed_site(after_s, every=20, width=1):
    site = Site(tidy(1_000, 100), (10 * width,) * 3, pools=TWO_POOLS)
    site.command(Limit(yield_after_s=after_s))
    tasks = groups(range(1_000), width)
    fails = dict.fromkeys(range(3, 1_000, every), FOR_GOOD) if every else None
    site.submit("flawed", tasks, fails=fails)
    site.submit("healthy", tasks)
    return site


def stalled_site(**guest):
    site = Site(tidy(600), pools=TWO_POOLS)
    site.command(SetGroup(name="guests"))
    site.submit("guest", each(range(600)), pools=["partner"], **guest)
    site.submit("host", each(range(600)), pools=["grid"])
    site.wait(300)
    site.set_pool("partner", up=False)
    return site


def alarms(site):
    scheduler = site.engine.scheduler
    return [alarm.subject for alarm in scheduler.yielding.alarms()]


def test_with_no_decision_the_others_go_on_until_held_tasks_fill_the_buffer():
    site = flawed_site(None)
    site.wait(50_000)
    flawed = site.status("flawed")
    assert site.used_bytes == flawed.held * FILE_BYTES >= 0.85 * site.cap_bytes
    assert not flawed.deferred and site.status("healthy").committed > 450
    assert site.status("healthy").why.blockers == ["flawed"]


def test_a_flawed_campaign_does_not_fill_the_buffer_for_its_own_sake():
    site = Site(tidy(2_000), (30, 30, 30))
    site.submit("flawed", each(range(2_000)), fails=dict.fromkeys(range(3, 2_000, 20), FOR_GOOD))
    site.wait(50_000)
    assert site.used_bytes < 0.4 * site.cap_bytes and site.status("flawed").why.limit == "held"


@pytest.mark.parametrize(("every", "width"), [(20, 1), (5, 1), (10, 2)])
@pytest.mark.parametrize("after_s", [0, AFTER_S])
def test_held_tasks_cost_the_others_their_patience_only_once(after_s, every, width):
    sound, site = flawed_site(None, 0, width), flawed_site(after_s, every, width)
    sound.finish()
    site.finish("healthy")
    assert site.ends["healthy"] < 1.03 * sound.ends["healthy"] + after_s
    flawed = site.status("flawed")
    assert flawed.deferred and flawed.state != "aside" and alarms(site) == ["flawed"]


def test_held_tasks_that_gave_up_their_claims_run_again_by_themselves():
    site = Site(tidy(1_000, 100), (10, 10, 10), pools=TWO_POOLS)
    site.command(Limit(yield_after_s=AFTER_S))
    site.submit("flawed", each(range(1_000)), fails=dict.fromkeys(range(3, 1_000, 20), 4))
    site.submit("healthy", each(range(1_000)))
    site.until(lambda: site.catalog.campaign("flawed").facts.yielded)
    flawed = site.status("flawed")
    assert flawed.held >= flawed.deferred - 1 and "held other campaigns up" in flawed.why.message
    site.fail_over()
    assert alarms(site) == ["flawed"]
    site.wait(50_000)
    assert not (site.status("flawed").deferred or alarms(site))
    kept_claims = site.tell("flawed", "abandon").tasks
    site.finish()
    assert site.status("flawed").committed == 1_000 - kept_claims > 970


def test_a_stalled_campaign_yields_after_its_time_and_returns_with_its_workers():
    site = stalled_site()
    site.command(Limit(yield_after_s=AFTER_S))
    site.wait(AFTER_S)
    why = site.status("host").why
    assert site.status("guest").state == "running" and "are given up" in why.message
    site.wait(300)
    assert site.status("guest").state == "aside" and alarms(site) == ["guest"]
    site.set_pool("partner", up=True)
    site.finish()
    assert not alarms(site)


@pytest.mark.parametrize("term_s", [30, 300])
def test_the_time_adds_up_over_failovers(term_s):
    site = stalled_site()
    site.wait(1_000)
    site.command(Limit(yield_after_s=AFTER_S))
    began = site.now
    while site.status("guest").state != "aside":
        assert site.now - began < 1.5 * AFTER_S
        site.fail_over()
        site.wait(term_s)
    assert site.now - began >= AFTER_S


@pytest.mark.parametrize(
    ("for_site", "for_group", "group", "yields"),
    [
        (None, 10, "guests", True),
        (None, 10, None, False),
        (10, 10**6, "guests", False),
        (10**6, 10, "guests", True),
    ],
)
def test_the_holders_own_group_decides_before_the_site(for_site, for_group, group, yields):
    site = stalled_site(group=group)
    site.command(Limit(yield_after_s=for_site))
    site.command(SetGroup(name="guests", yield_after_s=for_group))
    site.wait(5_000)
    assert (site.status("guest").state == "aside") == yields


def test_only_none_takes_the_decision_back():
    site = stalled_site()
    site.command(Limit(yield_after_s=AFTER_S))
    assert not site.command(Limit(lift=True)).changed
    assert site.command(Limit(yield_after_s="none")).changed
    site.wait(5 * AFTER_S)
    assert site.status("guest").state == "running"


def test_a_stalled_campaign_that_is_in_nobodys_way_keeps_its_claims():
    site = Site(tidy(600))
    site.command(Limit(yield_after_s=0))
    site.submit("paused", each(range(300)))
    site.wait(200)
    site.tell("paused", "pause")
    site.submit("other", each(range(300, 600)))
    site.finish("other")
    assert site.status("paused").state == "paused" and site.used_bytes


def test_healthy_campaigns_that_take_turns_in_a_full_pool_keep_their_claims():
    site = Site(tidy(400), (10, 10, 10), 4, {"grid": (1, 4)})
    site.command(Limit(yield_after_s=0))
    site.submit("one", each(range(400)), seconds=240)
    site.submit("other", each(range(400)), seconds=200)
    site.finish()
    assert all(len(campaign.facts.spans) == 1 for campaign in site.catalog.campaigns)


def test_of_those_that_have_the_room_only_as_many_yield_as_must():
    site = Site(tidy(200), (60,), pools={"grid": (10, 10)})
    for name, files in (("large", range(30)), ("small", range(30, 31))):
        site.submit(name, each(files), seconds=10**6)
    site.until(lambda: len(site.runs) == 31)
    for name in ("large", "small"):
        site.tell(name, "pause")
    site.command(Limit(yield_after_s=AFTER_S))
    site.submit("wide", groups(range(100, 180), 40))
    site.finish("wide")
    assert [site.status(name).state for name in ("large", "small")] == ["aside", "paused"]


def test_half_read_tasks_that_wait_for_a_held_cartridge_yield():
    site = Site(tidy(200, 10), (20,), 1, pools={"grid": (1, 4)})
    site.command(Limit(yield_after_s=AFTER_S))
    site.submit("joined", [[*range(first, first + 12), 199 - first] for first in (0, 12)])
    site.until(lambda: site.used_bytes >= 9 * FILE_BYTES)
    for cartridge in ("T18", "T19"):
        site.command(HoldCartridge(cartridge=cartridge))
    site.submit("wide", groups(range(100, 160), 12))
    site.finish("wide")
    assert site.catalog.campaign("joined").facts.spans[0][1]
    for cartridge in ("T18", "T19"):
        site.command(HoldCartridge(cartridge=cartridge, held=False))
    site.finish()


def test_a_campaign_stays_aside_for_a_while_even_if_the_buffer_fills_at_once():
    site = Site(inventory([0] * 3_000, [1] * 3_000), (0.02, 0.02), pools=TWO_POOLS)
    site.command(Limit(yield_after_s=0))
    site.submit("slow", each(range(3_000)), seconds=3, max_running=1)
    site.submit("healthy", each(range(3_000)), seconds=1)
    site.until(lambda: not site.catalog.campaign("slow").active)
    site.wait(20)
    assert site.status("slow").state == "aside"


def test_a_campaign_that_stands_aside_keeps_its_groups_turn():
    site = Site(tidy(600))
    site.command(SetGroup(name="guests", campaigns=1, yield_after_s=0))
    site.join("ann", "guests")
    site.submit_as("ann", "first", each(range(600)))
    site.tell("first", "pause")
    site.submit_as("ann", "second", each(range(600)))
    site.submit("host", each(range(600)))
    site.until(lambda: not site.catalog.campaign("first").active)
    site.fail_over()
    site.wait(100)
    site.tell("first", "resume")
    site.wait(100)
    assert [site.status(name).state for name in ("first", "second")] == ["running", "queued"]


def test_a_paused_campaign_yields_to_one_that_it_keeps_queued():
    site = Site(tidy(64), shares=(20,))
    site.command(Limit(yield_after_s=AFTER_S))
    site.submit("rows", ROWS, seconds=500)
    site.until(lambda: site.runs)
    site.tell("rows", "pause")
    site.submit("columns", COLUMNS)
    site.finish("columns")
    site.tell("rows", "resume")
    site.finish()


def test_a_crowd_of_paused_requests_yields_to_the_production_that_shares_its_files():
    site = Site(tidy(600), (70, 70))
    site.command(Limit(drives=0, yield_after_s=AFTER_S))
    for first in range(0, 400, 2):
        site.submit(f"r{first}", each([first, first + 1]))
        site.tell(f"r{first}", "pause")
    site.submit("reco", each(range(600)))
    site.command(Limit(lift=True))
    site.finish("reco")


def test_of_two_slow_campaigns_the_one_that_pins_more_stands_aside_first():
    site = Site(tidy(600), pools={"grid": (2, 4), "a": (1, 1), "b": (1, 1)})
    site.command(Limit(yield_after_s=AFTER_S))
    site.submit("small", each(range(0, 600, 2)), seconds=5_000, pools=["a"])
    site.submit("large", each(range(600)), seconds=5_000, pools=["b"])
    site.submit("quick", each(range(600)), pools=["grid"])
    site.until(lambda: alarms(site))
    assert alarms(site) == ["large"]


def site_with_an_outage(until_s):
    site = Site(tidy(1_500), pools={"grid": (2, 4)}, events=broken("struck", 0, until_s))
    site.command(Limit(yield_after_s=AFTER_S))
    for name in ("struck", "healthy"):
        site.submit(name, each(range(1_500)))
    site.finish("healthy")
    return site


def test_a_campaign_that_stood_aside_in_an_outage_runs_again_while_others_still_read():
    site = site_with_an_outage(1.5 * AFTER_S)
    assert len(site.catalog.campaign("struck").facts.spans) > 1
    assert site.status("struck").committed > 500


def with_no_sweep_places(site):
    """Every campaign with one input a task is a request."""
    usual = site.nodes.settings(0)
    site.nodes.settings = lambda _: replace(
        usual, sweep_places=replace(usual.sweep_places, singles=0)
    )
    site.fail_over()
    return site


def test_a_request_that_has_yielded_stays_away_while_the_others_errand_is_under_way():
    site = with_no_sweep_places(Site(tidy(600), (20,), pools={"grid": (1, 1), "own": (1, 1)}))
    seconds, shared = [20, *[10**7] * 59], range(50, 60)
    site.submit("slow", each(range(60)), seconds=seconds, pools=["own"], may_step_aside=True)
    slow = site.catalog.campaign("slow")
    site.until(lambda: site.engine.scheduler.queues.all[slow.id].stuck)
    site.submit("other", each(shared), pools=["grid"])
    site.until(lambda: len(slow.facts.spans) > 1)
    assert all(site.reads[file] == 1 for file in shared)
    site.finish("other")
    assert len(slow.facts.spans) == 2 and slow.active


def test_a_request_that_was_stuck_when_it_left_gets_its_whole_patience_when_it_returns():
    site = with_no_sweep_places(Site(tidy(600), pools={"grid": (1, 1)}))
    site.submit("slow", each(range(5)), seconds=[20, *[10**7] * 4])
    queue = site.engine.scheduler.queues.all[0]
    site.until(lambda: queue.stuck)
    site.tell("slow", "suspend")
    site.wait(1_000)
    site.tell("slow", "resume")
    site.until(lambda: queue.runs)
    assert not queue.stuck
