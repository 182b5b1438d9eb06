"""Attempts whose outputs wait for room keep no slot that another campaign can use."""

import pytest

from carousel.protocol import commands as c
from carousel.protocol.worker import Report, ShortOfRoom
from tests.support.productions import Works
from tests.support.scheduler import each
from tests.support.step_scenes import EACH_BYTES

FOR_EVER_S = 10**7
SICK, OTHERS = range(4), range(20, 40)


@pytest.fixture(params=["alone", "read by a step"])
def read(request):
    return request.param != "alone"


def running(site, name):
    runs = (run for run in site.runs if run.script.name == name)
    return [run for run in runs if run.attempt.attempt in run.worker.running]


def fill_the_slots(site, read, slots=3):
    """One output of `sick` fills its part of the area, and its other attempts wait to store."""
    nowhere = c.Destination(url="/nowhere", drop=True)
    seconds = [100] + [FOR_EVER_S] * slots
    site.head("sick", each(SICK[: slots + 1]), seconds=seconds, destination=nowhere)
    if read:
        site.step("step", "sick")
        site.tell("step", "pause")
    site.until(lambda: site.status("sick").committed and len(running(site, "sick")) == slots)
    for node in site.nodes.storage.values():
        node.output_limit_bytes = EACH_BYTES
        node.set_full(False)
    site.until(lambda: site.engine.context.backed_up, within_s=1_000)
    cramp(site, "sick")


def cramp(site, name):
    for run in running(site, name):
        run.worker.send(Report(short_of_room=[ShortOfRoom(run.attempt.attempt, 1)]))


def ends(site, name):
    site.until(lambda: not site.catalog.campaign(name).unfinished, within_s=5_000)


def test_they_keep_the_slots_that_nobody_can_use(read):
    site = Works(40, pools={"grid": (1, 3)})
    fill_the_slots(site, read)
    site.submit("paused", each(OTHERS))
    site.tell("paused", "pause")
    site.wait(2_000)
    assert len(running(site, "sick")) == 3


def test_they_give_way_to_a_task_that_waits_on_a_worker(read):
    site = Works(40, pools={"grid": (1, 3)})
    fill_the_slots(site, read)
    site.submit("small", each(OTHERS[:1]))
    ends(site, "small")
    assert read or len(running(site, "sick")) == 2


def test_they_give_way_to_a_probe(read):
    site = Works(40, pools={"grid": (1, 3)})
    site.submit("tripped", each(OTHERS), seconds=1)
    site.nodes.farm.scripts["tripped"].broken = outage = [(0, FOR_EVER_S)]
    site.wait(2_000)
    assert site.engine.scheduler.queues.all[0].breaker.tripped
    fill_the_slots(site, read)
    outage.clear()
    ends(site, "tripped")
    assert site.status("tripped").committed == len(OTHERS)


def test_they_give_way_to_a_campaign_whose_only_running_attempt_hangs(read):
    site = Works(40, pools={"grid": (1, 3)})
    site.submit("slow", each(OTHERS[:5]), seconds=[FOR_EVER_S, 20, 20, 20, 20])
    site.until(lambda: site.runs)
    site.tell("slow", "pause")
    fill_the_slots(site, read, slots=2)
    site.tell("slow", "resume")
    site.until(lambda: site.status("slow").committed == 4, within_s=5_000)


def test_only_those_give_way_whose_workers_the_other_campaign_can_use():
    site = Works(40, pools={"grid": (1, 2), "cloud": (1, 1)})
    fill_the_slots(site, read=False)
    site.submit("small", each(OTHERS[:5]), pools=["cloud"])
    ends(site, "small")
    assert [run.worker.pool for run in running(site, "sick")] == ["grid"] * 2


def with_large_outputs(**spec):
    """Nothing holds `large` back, yet no node has room for its outputs."""
    site = Works(40, pools={"grid": (1, 3)})
    site.head("large", each(range(10)), seconds=FOR_EVER_S, **spec)
    site.until(lambda: len(site.runs) == 3)
    cramp(site, "large")
    return site


@pytest.mark.parametrize("destination", [None, c.Destination(url="/nowhere", drop=True)])
def test_they_give_way_although_their_campaign_is_not_held_back(destination):
    site = with_large_outputs(destination=destination)
    site.submit("small", each(OTHERS[:1]))
    ends(site, "small")


def test_none_gives_way_while_the_output_area_is_full_for_all():
    site = with_large_outputs()
    for node in site.nodes.storage.values():
        node.set_full(True)
    site.submit("other", each(OTHERS))
    site.wait(2_000)
    assert running(site, "large") == site.runs


def test_a_campaign_that_has_given_way_gets_slots_again():
    site = with_large_outputs()
    site.submit("other", each(OTHERS[:10]), seconds=FOR_EVER_S)
    site.until(lambda: running(site, "other"), within_s=1_000)
    site.tell("other", "cancel")
    site.until(lambda: len(running(site, "large")) == 3, within_s=1_000)
    assert not site.status("large").failures


def keep_cramping(site, name, done):
    """Each attempt of the campaign finds no room soon after it has started."""
    for _ in range(200):
        if done():
            return
        site.wait(2)
        cramp(site, name)
    raise AssertionError(site.status().campaigns)


@pytest.mark.parametrize("slots", [1, 6])
def test_a_campaign_that_gives_way_does_not_take_the_slot_back_by_its_priority(slots):
    site = Works(40, pools={"grid": (1, slots)})
    site.head("large", each(range(20)), seconds=FOR_EVER_S, priority=1)
    site.until(lambda: len(site.runs) == slots)
    site.wait(500)
    site.submit("small", each(OTHERS[:2]))
    keep_cramping(site, "large", lambda: site.fates["small", "committed"] == 2)


@pytest.mark.parametrize(("slots", "priority"), [(1, 0), (6, -1)])
def test_a_group_closes_and_runs_for_want_of_room_beside_a_campaign_that_wants_slots(
    slots, priority
):
    site = Works(40, pools={"grid": (1, slots)})
    site.head("reco", each(range(20)), seconds=[1, 1] + [FOR_EVER_S] * 18, intermediate=True)
    site.step("merge", "reco", {"files_per_task": 100})
    site.until(lambda: site.fates["reco", "committed"] == 2)
    site.wait(500)
    site.submit("other", [[20]] * 3_000, seconds=1, priority=priority)
    site.wait(100)
    keep_cramping(site, "reco", lambda: site.fates["merge", "committed"])
    assert site.catalog.campaign("other").unfinished


def two_that_find_no_room():
    site = with_large_outputs()
    site.submit("other", each(OTHERS), seconds=FOR_EVER_S)
    site.until(lambda: len(running(site, "other")) == 3, within_s=1_000)
    return site


def test_two_campaigns_that_find_no_room_do_not_keep_evicting_each_other():
    site = two_that_find_no_room()
    before = len(site.runs)
    for _ in range(50):
        cramp(site, "large")
        cramp(site, "other")
        site.wait(5)
    assert len(site.runs) - before <= 1


def test_a_campaign_that_found_no_room_is_tried_again_in_the_end():
    site = two_that_find_no_room()
    cramp(site, "other")
    site.until(lambda: running(site, "large"), within_s=1_000)
    assert len(running(site, "large")) == 1


def test_a_campaign_that_found_no_room_keeps_its_trial_until_an_attempt_is_in_its_way():
    site = Works(40, pools={"grid": (1, 1), "cloud": (1, 1)})
    site.head("far", each(OTHERS[:1]), seconds=FOR_EVER_S, pools=["cloud"])
    site.head("large", each(range(10)), seconds=FOR_EVER_S, pools=["grid"])
    site.until(lambda: len(site.runs) == 2)
    cramp(site, "far")
    cramp(site, "large")
    site.submit("other", each(OTHERS[1:]), seconds=FOR_EVER_S, pools=["grid"])
    site.until(lambda: running(site, "other"), within_s=1_000)
    site.wait(400)
    cramp(site, "other")
    site.until(lambda: running(site, "large"), within_s=30)


def test_an_attempt_that_has_found_room_keeps_its_slot_while_it_uploads():
    site = with_large_outputs()
    first, *_ = site.runs
    first.worker.send(Report(short_of_room=[ShortOfRoom(first.attempt.attempt, None)]))
    site.submit("other", each(OTHERS), seconds=FOR_EVER_S)
    site.wait(2_000)
    assert running(site, "large") == [first]
