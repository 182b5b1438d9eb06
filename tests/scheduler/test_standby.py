"""A second tape service takes over from one that does not do its work."""

import pytest

from carousel.protocol.storage import Complaints, Silence
from tests.scheduler.rig import Site, groups, tidy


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
