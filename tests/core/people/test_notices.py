"""What hooks are told, in virtual time; and what a restore does to tokens."""

from contextlib import suppress

import pytest

from carousel.core.catalog import records as r
from carousel.core.people.notices import MAX_HOOKS, MAX_QUEUED, REDISCOVERY_S, RETOLD_S
from carousel.errors import TooLarge
from carousel.protocol import commands as c
from carousel.protocol.alarms import Alarm
from carousel.protocol.base import first_id
from tests.support.expected_failures import known, need
from tests.support.watched import Watched

DOWN = Alarm("tape_down", "", "the tape service is away")


@pytest.fixture
def core():
    core = Watched()
    assert core.command(c.SetHook(name="shift", program=["true"])).changed
    assert not core.command(
        c.SetHook(name="shift", program=["true"], on=["ends", "alarms"])
    ).changed
    return core


def test_an_alarm_that_flickers_is_told_once(core):
    assert core.look(3, DOWN) + core.look(30) == []
    assert core.look(7, DOWN) == ["alarm_raised"]
    assert [event for _ in range(5) for event in core.look(8) + core.look(8, DOWN)] == []
    assert core.look(60) == ["alarm_cleared"]


@pytest.mark.parametrize("alarm", [DOWN, Alarm("redo_unfinished", "reco", "")])
def test_a_new_leader_that_is_slow_to_find_old_trouble_tells_nothing(core, alarm):
    core.look(10, alarm)
    second = core.successor()
    assert second.look(130) + second.look(300, alarm) == []
    third = second.successor()
    assert third.look(REDISCOVERY_S + 1) == ["alarm_cleared"]
    assert len({notice.id for notice in third.queue}) == 2


def test_each_end_of_a_campaign_is_told_once(core):
    assert core.look(3, reco="delivering") + core.look(3, reco="done") == ["campaign_ended"]
    core = core.successor()
    assert core.look(3, reco="done") + core.look(1, reco="running") == []
    assert core.look(3, reco="cancelled") == ["campaign_ended"]


def test_a_hook_that_fell_far_behind_still_hears_of_every_end(core):
    ended, heard = {f"c{number}": "done" for number in range(2 * MAX_QUEUED + 5)}, []
    while core.look(1, **ended):
        assert len(core.queue) <= MAX_QUEUED
        for notice in core.queue.copy():
            heard.append(notice.campaign)
            core.engine.notices.sent("shift", notice)
    assert heard == list(ended)


@pytest.mark.parametrize("other", [None, "bob"])
def test_an_owners_hooks_leave_others_theirs(core, other):
    def add(name, maker):
        for record in core.engine.notices.change(c.SetHook(name=name, url="http://h"), maker)[1]:
            core.catalog.apply(record)

    with pytest.raises(TooLarge):
        for number in range(MAX_HOOKS + 1):
            add(f"h{number}", "ann")
    with suppress(TooLarge):
        add("pager", other)
    assert "pager" in core.catalog.site.hooks.by_name


def test_a_restore_revokes_every_named_token(core):
    core.command(c.IssueToken(name="calib", role="owner", sha256="a" * 64))
    assert core.successor().catalog.site.people.valid()
    core.catalog.apply(r.RestoredFromBackup(0, 1 << 41))
    assert not core.catalog.site.people.valid()


@pytest.mark.parametrize(
    ("change", "kept"),
    [
        ({"on": ["ends"]}, ["reco", "calib"]),
        ({"on": ["alarms"]}, ["tape_down", "outputs_lost"]),
        ({"campaign": "reco"}, ["reco", "outputs_lost"]),
    ],
)
def test_a_hook_with_another_filter_keeps_what_waits_and_passes_it(core, change, kept):
    for name in ("reco", "calib"):
        core.submit(name, [[0]])
    alarms, ends = (DOWN, Alarm("outputs_lost", "reco", "lost")), {"reco": "done", "calib": "done"}
    core.look(7, *alarms, **ends)
    core.command(c.TestHook(name="shift"))
    before = core.queue.copy()
    outcome = core.command(c.SetHook(name="shift", program=["true"], **change))
    assert [x.alarm.kind if x.alarm else x.campaign for x in core.queue] == [*kept, None]
    assert core.queue == [notice for notice in before if notice in core.queue]
    assert "2 notices" in outcome.message
    assert core.look(30, *alarms, **ends) == []


def test_a_wider_filter_neither_drops_nor_repeats_an_end(core):
    core.submit("reco", [[0]])
    core.command(c.SetHook(name="shift", program=["true"], campaign="reco", on=["ends"]))
    assert core.look(1, reco="done") == ["campaign_ended"]
    waiting = core.queue.copy()
    core.command(c.SetHook(name="shift", program=["true"], campaign="reco"))
    assert core.look(3, reco="done") == [] and core.queue == waiting
    core.engine.notices.sent("shift", waiting[0])
    core.command(c.SetHook(name="shift", program=["true"]))
    assert core.look(3, reco="done") == []


def test_a_hook_whose_filter_changes_as_an_alarm_ends_hears_that_it_cleared(core):
    core.look(7, DOWN)
    core.engine.notices.sent("shift", core.queue[0])
    core.look(3)
    core.command(c.SetHook(name="shift", program=["true"], on=["alarms"]))
    core.look(30)
    assert [notice.event for notice in core.queue] == ["alarm_cleared"]


@pytest.mark.parametrize(
    ("on", "events"), [("alarms", ["alarm_raised", "alarm_cleared"]), ("ends", [])]
)
@pytest.mark.parametrize("stands_s", [0, 20])
def test_an_alarm_that_stands_is_told_again_under_another_filter(core, stands_s, on, events):
    core.look(7, DOWN)
    core.engine.notices.sent("shift", core.queue[0])
    core.command(c.SetHook(name="shift", program=["true"], on=[on]))
    core.look(stands_s, DOWN)
    core.look(30)
    assert [notice.event for notice in core.queue] == events


def test_an_alarm_that_is_found_after_a_restore_says_that_it_may_be_a_repeat(core):
    core.catalog.apply(r.RestoredFromBackup(core.now, first_id(core.context.epoch + 1)))
    restored = core.successor()
    restored.look(10, DOWN)
    restored.now += RETOLD_S
    restored.look(20)
    assert [notice.maybe_repeat for notice in restored.queue] == [True, False]


def test_an_alarm_that_was_cleared_after_the_backup_and_rises_again_passes_for_no_repeat(core):
    backup = core.successor()
    assert core.look(10, DOWN) + core.look(20) == ["alarm_raised", "alarm_cleared"]
    backup.catalog.apply(r.RestoredFromBackup(core.now, first_id(backup.context.epoch + 1)))
    restored = backup.successor()
    assert restored.look(10, DOWN) == ["alarm_raised"]
    assert restored.queue[0].id not in [notice.id for notice in core.queue]


@known("journal/bugs/restore-repeats-alarm-under-new-id.md")
def test_an_alarm_that_rose_after_the_backup_and_still_stands_keeps_its_id(core):
    backup = core.successor()
    need(core.look(10, DOWN) == ["alarm_raised"])
    backup.catalog.apply(r.RestoredFromBackup(core.now, first_id(backup.context.epoch + 1)))
    restored = backup.successor()
    need(restored.look(10, DOWN) == ["alarm_raised"])
    assert restored.queue[0].id == core.queue[0].id
