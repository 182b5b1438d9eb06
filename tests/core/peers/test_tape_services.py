"""A second tape service takes over from one that does not do its work."""

import pytest

from carousel.protocol.storage import Complaints, Silence
from tests.support.scheduler import Site, each, groups, tidy


def two_services():
    site = Site(tidy(300), shares=[20] * 4, drives=3, tapes=("tape", "tape2"))
    site.submit("all", groups(range(300), 3))
    site.until(lambda: site.status("all").committed > 10)
    return site, *site.nodes.tapes


def roles(site):
    return [service.state for service in site.status().tape.services]


def fall_silent(site, tape):
    tape.send(Silence())
    tape.send = tape.receive = lambda *_: None


FAULTS = {
    "killed": lambda site, tape: tape.kill(site.now),
    "silent": fall_silent,
    "cut off from storage": lambda site, tape: tape.send(Complaints(list(site.nodes.storage))),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_the_standby_takes_over_and_an_alarm_names_the_other(fault):
    site, first, _ = two_services()
    assert roles(site) == ["on_duty", "standby"]
    FAULTS[fault](site, first)
    site.wait(10)
    assert [alarm.subject for alarm in site.status().alarm_details][:1] == ["tape"]
    site.wait(2)
    assert roles(site) == ["away", "on_duty"]
    site.finish("all")


def test_one_that_was_relieved_gives_up_its_queue_and_can_take_over_again():
    site, first, second = two_services()
    first.disconnect()
    site.wait(12)
    site.dial()
    site.wait(1)
    assert roles(site) == ["standby", "on_duty"] and not site.status().alarms
    assert all(len(visit.reads) <= 1 for visit in first.drives.visits())
    second.kill(site.now)
    site.finish()


def test_a_new_leader_keeps_the_one_on_duty_whichever_comes_first():
    site, first, _ = two_services()
    first.kill(site.now)
    site.wait(100)
    first.restart(site.now)
    site.reads.clear()
    for _ in range(3):
        site.fail_over()
        site.wait(50)
        assert roles(site) == ["standby", "on_duty"]
    site.finish()
    assert set(site.reads.values()) == {1}


def test_a_standby_condemns_no_storage_node_and_dilutes_no_complaint():
    site, first, second = two_services()
    second.send(Complaints(["s1"]))
    first.send(Complaints(["s2"]))
    site.wait(1)
    assert [node.name for node in site.status().storage if node.state != "up"] == ["s2"]


def test_a_standby_that_is_missing_raises_an_alarm_also_under_a_new_leader():
    site, _, second = two_services()
    second.kill(site.now)
    site.fail_over()
    site.wait(6)
    (alarm,) = site.status().alarm_details
    assert alarm.commands == ("carousel tape tape2",)


def stall_in_turn(site, stall_s, for_s):
    """Their disks hang out of step. Returns when the duty changed."""
    changes, on_duty, ends_at = [], site.catalog.site.tape_service, site.now + for_s
    while site.now < ends_at:
        for tape in site.nodes.tapes:
            for _ in range(stall_s):
                for service in site.nodes.tapes:
                    service.send(Complaints([], service is tape))
                site.wait(1)
                site.dial()
                if on_duty != (on_duty := site.catalog.site.tape_service):
                    changes.append(site.now)
    return changes


@pytest.mark.parametrize("stall_s", [3, 15])
def test_two_whose_disks_stall_in_turn_keep_the_duty_for_longer_and_longer(stall_s):
    site, *_ = two_services()
    changes = stall_in_turn(site, stall_s, 600)
    assert 2 <= len(changes) <= 7
    assert site.status("all").committed > 20


@pytest.mark.parametrize(("fault", "within_s"), [("killed", 12), ("hangs", 45)])
def test_one_that_fails_for_good_after_many_changes_is_still_relieved(fault, within_s):
    site, *tapes = two_services()
    stall_in_turn(site, 15, 200)
    for tape in tapes:
        tape.send(Complaints([]))
    site.wait(61)
    on_duty = roles(site).index("on_duty")
    if fault == "killed":
        tapes[on_duty].kill(site.now)
    else:
        tapes[on_duty].send(Complaints([], True))
    site.wait(within_s)
    assert roles(site)[1 - on_duty] == "on_duty"


def test_one_that_hangs_after_many_changes_is_relieved_as_soon_as_ever():
    site, *tapes = two_services()
    stall_in_turn(site, 15, 200)
    for tape in tapes:
        tape.send(Complaints([]))
    site.wait(61)
    on_duty = roles(site).index("on_duty")
    tapes[on_duty].send(Complaints([], True))
    site.wait(12)
    assert roles(site)[1 - on_duty] == "on_duty"


def test_a_library_s_first_hello_loses_no_node_s_answer_about_its_share():
    site = Site(tidy(40), others={"east": {}})
    east = site.nodes.tapes[1]
    east.kill(site.now)
    site.catalog.site.reliefs.clear()
    site.submit("all", each(range(40)))
    site.fail_over()
    site._step()
    answers = site.nodes.wire.take()
    east.restart(site.now), site.dial()
    site.nodes.wire.sent += answers
    site.wait(5)
    assert site.engine.scheduler.buffer.room_bytes == site.cap_bytes
