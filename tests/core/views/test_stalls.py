"""Whatever stops a campaign raises an alarm, and leaves it with no forecast. Nothing else does."""

import pytest

from carousel.core.blocks import stalls
from carousel.core.catalog.records import TaskState
from carousel.core.status import campaign_rows
from carousel.protocol.commands import HoldCartridge, Limit
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, Site, each, groups, inventory, tidy


def alarm_text(site):
    return "\n".join(site.status().alarms)


def under_way(files=400, **spec):
    site = Site(tidy(files))
    site.submit("reco", each(range(files)), **spec)
    site.wait(300)
    assert site.status("reco").forecast_at and not site.status().alarms
    return site


def test_there_is_no_forecast_until_a_run_time_is_known():
    site = Site(tidy(600), pools={"grid": (2, 4)})
    site.submit("reco", each(range(600)), seconds=600)
    site.wait(500)
    assert site.status("reco").forecast_at is None and not site.status().alarms
    assert "no estimate" in site.status("reco").no_forecast
    site.wait(3_000)
    assert site.status("reco").forecast_at == pytest.approx(12.5 * 3_600, rel=0.1)


def test_a_campaign_whose_redo_has_no_forecast_says_so():
    site = Works(files=400)
    site.head("reco")
    site.until(lambda: site.catalog.campaign("reco").state[0] == TaskState.COMMITTED)
    site.wait(300)
    site.redo("reco", [0])
    site.tell("fix", "pause")
    site.wait(30)
    reco, fix = site.status("reco"), site.status("fix")
    assert (reco.state, reco.forecast_at) == ("running", None)
    assert reco.no_forecast == f"in its redo fix, {fix.no_forecast}"


def test_an_estimate_that_has_proved_wrong_gives_no_forecast():
    site = Site(tidy(60))
    site.submit("reco", each(range(60)), seconds=6_000, estimate_s=100)
    site.wait(300)
    assert site.status("reco").forecast_at is None
    site.wait(300)
    assert "the estimate is 100 s" in alarm_text(site)


@pytest.mark.parametrize(
    ("stop", "named"),
    [
        (lambda site: site.nodes.tape.kill(site.now), "the tape service is not connected"),
        (lambda site: site.command(Limit(drives=0)), "carousel limit --lift"),
        (lambda site: site.set_pool("grid", False), "there is no worker in grid"),
    ],
)
@pytest.mark.parametrize("fail_over", [False, True])
def test_an_outage_is_named_and_ends_the_forecast(stop, named, fail_over):
    site = under_way()
    stop(site)
    if fail_over:
        site.fail_over()
    site.wait(600)
    assert named in alarm_text(site) and len(site.status().alarms) == 1
    assert site.status("reco").forecast_at is None and site.status("reco").no_forecast


def test_held_cartridges_are_named_once_nothing_else_is_left():
    site = under_way(100)
    site.command(HoldCartridge(cartridge="T4"))
    site.wait(3_000)
    assert "carousel hold T4 --undo" in alarm_text(site)


def test_a_hung_task_is_named_while_the_others_go_on_and_after():
    site = Site(tidy(800))
    site.submit("reco", each(range(800)), seconds=[10**7] + [20] * 799)
    site.wait(1_500)
    assert site.status("reco").tasks_per_s and "reco: task t0 has run for" in alarm_text(site)
    site.wait(20_000)
    reco = site.status("reco")
    assert reco.forecast_at is None and reco.why.blockers == ["t0"]
    assert "carousel abandon reco t0" in reco.why.commands
    site.tell("reco", "abandon", [0])
    assert not site.status().alarms


@pytest.mark.parametrize("paused", [False, True])
def test_a_campaign_that_cannot_run_is_named_as_what_blocks_another(paused):
    site = Site(tidy(400), pools={"grid": (3, 4), "gpu": (1, 1)})
    site.set_pool("gpu", False)
    site.submit("stuck", each(range(400)), pools=["gpu"])
    if paused:
        site.tell("stuck", "pause")
    site.submit("urgent", each(range(400)), pools=["grid"], priority=5)
    site.wait(3_000)
    assert "carousel suspend stuck" in alarm_text(site)
    stalled = [a.subject for a in site.status().alarm_details if a.kind == "campaign_stalled"]
    assert stalled == ["stuck", "urgent"][paused:]
    assert site.status("urgent").forecast_at is None
    site.tell("stuck", "suspend")
    site.wait(300)
    assert not site.status().alarms


def test_a_large_task_is_not_called_hung_for_outlasting_small_ones():
    site = Site(inventory([0] * 20, [10_000] + [500] * 19))
    site.submit("reco", each(range(20)), seconds=[2_000] + [100] * 19)
    site.wait(1_900)
    assert site.status("reco").running == 1 and not site.status().alarms


def test_held_tasks_raise_an_alarm_once_they_are_all_that_is_left():
    site = under_way(100, fails={70: FOR_GOOD})
    site.wait(3_000)
    assert "carousel retry reco" in alarm_text(site)


def test_a_stall_whose_cause_nothing_knows_raises_an_alarm_too(monkeypatch):
    site = under_way()
    monkeypatch.setattr(site.engine.scheduler, "_order_reads", lambda: None)
    site.wait(3_000)
    assert "reco has not advanced" in alarm_text(site)
    assert site.status("reco").forecast_at is None


def test_no_cartridge_is_blamed_for_the_time_in_which_an_operator_stopped_the_drives():
    site = under_way()
    site.command(Limit(drives=0))
    site.wait(3_000)
    site.command(Limit(lift=True))
    for _ in range(20):
        site.wait(1)
        assert not alarm_text(site)


def test_drives_that_deliver_nothing_are_named(monkeypatch):
    site = under_way()
    monkeypatch.setattr(site.engine.scheduler.visits, "_send", lambda *_: None)
    site.wait(3_000)
    assert "no file has come from tape" in alarm_text(site)


@pytest.mark.parametrize("seconds", [1, 20, 2_000])
@pytest.mark.parametrize("slots", [1, 12])
def test_campaigns_that_wait_their_turn_raise_no_alarm(seconds, slots):
    site = Site(tidy(200), pools={"grid": (1, slots)})
    site.wait(86_400)
    site.submit("first", each(range(120)), seconds=seconds, priority=1)
    site.submit("pairs", groups(range(100, 180), 2), seconds=seconds)
    site.submit("last", each(range(195, 200)), seconds=3 * seconds)
    while any(campaign.unfinished for campaign in site.catalog.campaigns):
        site.wait(max(seconds / slots / 3, 7))
        assert not site.status().alarms


def test_a_question_about_one_campaign_of_a_crowd_does_not_look_at_the_others(monkeypatch):
    monkeypatch.setattr(stalls, "CAMPAIGNS_PER_LOOK_S", 2)
    site, looked_at, committed = Site(tidy(20)), set(), stalls.committed
    for number in range(4):
        site.submit(f"r{number}", each([number]), seconds=6_000)
    site.wait(300)
    site.status()
    monkeypatch.setattr(stalls, "committed", lambda it: looked_at.add(it.id) or committed(it))
    campaign_rows(site.engine, [1])
    assert looked_at == {1}
