"""Slots go by group, then by owner, then by priority, and what one does not use is lent."""

import pytest

from carousel.core import scheduler
from carousel.core.tasks import dispatch, slot_shares
from carousel.core.tasks.attempts import TaskQueue
from carousel.protocol.commands import Amend, SetGroup, SetOwner, SettingsChange
from tests.support.scheduler import Site, each, tidy

RUN_S = 1_000


def site_with(slots=(4, 10), **shares):
    site = Site(tidy(10), (100,), 1, {"grid": slots})
    for name, share in shares.items():
        site.command(SetGroup(name=name, share=share))
    return site


def submit(site, name, tasks=400, **spec):
    seconds = [RUN_S * (1 + task % 7 / 10) for task in range(tasks)]
    site.submit(name, [[task % 10] for task in range(tasks)], seconds, **spec)


def parts(site, *prefixes):
    """Return the part of the next tasks' starts that the campaigns with each prefix get."""
    site.wait(3 * RUN_S)
    before = len(site.runs)
    site.wait(4 * RUN_S)
    names = [run.script.name for run in site.runs[before:]]
    found = [sum(name.startswith(prefix) for name in names) / len(names) for prefix in prefixes]
    return pytest.approx(found, abs=0.06)


def test_nine_campaigns_get_no_more_than_one():
    site = site_with(a=0.5, b=0.5)
    for number in range(9):
        submit(site, f"a{number}", group="a")
    submit(site, "b", group="b")
    assert parts(site, "a", "b") == [0.5, 0.5]


def test_a_higher_priority_takes_nothing_from_another_group():
    site = site_with(a=None, b=None)
    submit(site, "a", group="a", priority=1_000)
    submit(site, "b", group="b", priority=100)
    assert parts(site, "a", "b") == [0.5, 0.5]


def test_an_idle_groups_share_is_lent_equally():
    site = site_with(a=0.6, b=0.2, idle=0.2)
    submit(site, "a", group="a")
    submit(site, "b", group="b")
    assert parts(site, "a", "b") == [0.7, 0.3]


def test_owners_halve_their_groups_share_across_a_failover():
    site = site_with(a=0.5, b=0.5)
    submit(site, "b", 1_000, group="b")
    for name in ("ann1", "ann2", "ann3", "bob1"):
        site.join(name[:3], "a")
        submit(site, name, priority=9 * (name != "bob1"))
        site.command(SetOwner(campaign=name, owner=name[:3]))
    assert parts(site, "ann", "bob") == [0.25, 0.25]
    site.fail_over()
    assert parts(site, "ann", "bob") == [0.25, 0.25]


def test_a_share_of_less_than_one_slot_is_not_starved():
    site = site_with((1, 4), a=0.99, b=0.01)
    submit(site, "a", group="a")
    submit(site, "b", 3, group="b")
    site.until(lambda: not site.catalog.campaign("b").unfinished, within_s=10 * RUN_S)


def test_requests_of_one_owner_go_by_priority():
    site = Site(tidy(10), (1_000,), 1, {"grid": (4, 10)})
    submit(site, "low")
    submit(site, "high", priority=1)
    assert len(site.engine.scheduler.queues.requests) == 2
    assert parts(site, "high") == [16 / 17]


def test_a_crowd_gets_its_share_and_is_not_compared_in_every_step(monkeypatch):
    site = Site(tidy(10), (1_000,), 1, {"grid": (4, 10)})
    for name in "ab":
        site.command(SetGroup(name=name, share=0.5))
    submit(site, "b", group="b")
    site.wait(500)
    for number in range(4 * slot_shares.SHORTLIST):
        site.offer(f"a{number}", each([0]), RUN_S * (1 + number % 7 / 10), group="a")
    offered, offer = [], (dispatcher := site.engine.scheduler.dispatcher)._offer
    monkeypatch.setattr(dispatcher, "_offer", lambda *a: offered.append(len(a[1])) or offer(*a))
    assert parts(site, "a", "b") == [0.5, 0.5]
    assert 0 < max(offered) <= slot_shares.SHORTLIST
    site.finish()


def test_a_newcomer_that_outranks_a_crowd_does_not_wait_for_its_next_line_up(monkeypatch):
    monkeypatch.setattr(dispatch, "LINE_UP_S", RUN_S)
    site = Site(tidy(10), (1_000,), 1, {"grid": (1, 1)})
    for number in range(2 * slot_shares.SHORTLIST):
        site.offer(f"a{number}", each([0]), RUN_S)
    site.wait(RUN_S)
    site.submit("urgent", each([0]), RUN_S, priority=1)
    site.until(lambda: "urgent" in site.ends, 5 * RUN_S)


def test_nor_does_one_that_many_others_follow_into_the_crowd_within_a_step(monkeypatch):
    monkeypatch.setattr(dispatch, "LINE_UP_S", RUN_S)
    site = Site(tidy(10), (1_000,), 1, {"grid": (1, 1)})
    for number in range(2 * slot_shares.SHORTLIST):
        site.offer(f"a{number}", each([0]), RUN_S)
    site.wait(RUN_S)
    site.offer("urgent", each([1]), RUN_S, priority=1)
    for number in range(2 * dispatch.NEWCOMERS):
        site.offer(f"b{number}", each([1]), RUN_S)
    site.until(lambda: "urgent" in site.ends, 20 * RUN_S)


def test_a_round_beside_a_crowd_looks_at_every_campaign_over_several_steps(monkeypatch):
    monkeypatch.setattr(scheduler, "ROUND_PORTION", 8)
    site = Site(tidy(10), (1_000,), 1, {"grid": (1, 1)})
    for number in range(30):
        site.offer(f"a{number}", each([0]), RUN_S)
    site.wait(RUN_S / 2)
    steps, step = [[]], site.engine.step
    monkeypatch.setattr(site.engine, "step", lambda now: steps.append([]) or step(now))
    monkeypatch.setattr(TaskQueue, "review_short_of_room", lambda queue: steps[-1].append(queue.id))
    site.wait(RUN_S / 4)
    assert max(map(len, steps)) == 8 and len(set().union(*steps)) == 30


def test_max_running_holds_and_can_be_amended():
    site = site_with()
    submit(site, "gentle", max_running=3)
    site.wait(RUN_S)
    assert len(site.runs) == 3 and "max_running is 3" in site.status("gentle").why.message
    site.command(Amend(campaign="gentle", settings=SettingsChange(max_running=0)))
    site.wait(RUN_S)
    assert len(site.runs) >= 40
