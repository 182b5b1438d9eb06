"""A new leader holds back staged tasks until the workers that may be running them have come."""

from dataclasses import replace
from random import Random

import pytest

from carousel.core.tasks import workforce
from carousel.protocol.commands import EXTERNAL, Amend, SettingsChange
from carousel.protocol.relay import Detour
from carousel.protocol.worker import Assign, Resources, WorkerHello, lease_pool
from tests.support.scheduler import Site, each, tidy


@pytest.mark.parametrize(("earlier", "waits"), [(3, False), (4, True), (0, True)])
def test_it_waits_only_briefly_once_as_many_are_back_as_the_last_leader_had(earlier, waits):
    site = Site(tidy(300, 30), shares=(40, 40, 40))
    site.submit("all", each(range(300)), seconds=500)
    site.wait(400)
    assert site.engine.scheduler.workers_to_await() == 3
    site.fail_over(earlier_workers=earlier)
    site.wait(2)
    assert site.engine.scheduler.awaits_workers == waits
    # A count of those that have come so far would let the next leader go on too soon.
    assert site.engine.scheduler.workers_to_await() == (earlier if waits else 3)
    site.finish()
    assert len(site.runs) == 300


@pytest.fixture
def crowd(monkeypatch):
    """Thirty busy workers, each of whom counts for a thousand."""
    monkeypatch.setattr(workforce, "CROWD", 1)
    site = Site(tidy(120, 30), shares=(40, 40, 40), pools={"grid": (30, 1)})
    site.submit("all", each(range(120)), seconds=500)
    site.wait(400)
    return site


def test_a_new_leader_waits_for_a_crowd_that_returns_after_a_gap_and_slowly(crowd):
    late = crowd.nodes.workers[:10]
    for worker in late:
        worker.alive = False
    crowd.fail_over(earlier_workers=30)
    crowd.wait(6)
    for worker in late:
        crowd.wait(2)
        worker.alive = True
        crowd.dial()
    crowd.finish()
    assert len(crowd.runs) == 120


def test_a_crowd_that_has_lost_its_relay_has_longer_to_return(crowd):
    for worker in crowd.nodes.workers[:10]:
        worker.send(Detour())
        worker.disconnect()
    crowd.wait(crowd.engine.context.durations.worker_grace_s + 25)
    assert crowd.engine.scheduler.workforce.count == 30
    crowd.wait(10)
    assert crowd.engine.scheduler.workforce.count == 20


def test_new_pilots_do_not_keep_a_new_leader_waiting(crowd):
    crowd.fail_over(earlier_workers=31)
    for number in range(6):
        hello = WorkerHello(f"new{number}", "h", "grid", 0, Resources(), [], connection=1)
        crowd.engine.receive(crowd.now, 10**6 + number, [hello])
        crowd.wait(1)
    assert not crowd.engine.scheduler.awaits_workers


def test_a_crowd_is_polled_and_counted_no_faster_than_a_few(crowd, monkeypatch):
    context, force = crowd.engine.context, crowd.engine.scheduler.workforce
    context.durations = replace(context.durations, crowd_poll_s=10, crowd_look_s=1)
    counts, polls, count, send = [], [], force.count_slots, context.send_eager
    monkeypatch.setattr(force, "count_slots", lambda: counts.append(count()))
    monkeypatch.setattr(
        type(context), "send_eager", lambda _, to, it: polls.append(it) or send(to, it)
    )
    for worker in crowd.nodes.workers[:20]:
        worker.disconnect()
        crowd.wait(0.5)
        crowd.dial()
    crowd.wait(590)
    assert len(counts) <= 2
    assert polls.count(Assign([])) <= 2 * 30


def test_a_pilot_that_no_leader_had_answered_does_not_pass_for_one_that_is_back():
    site = Site(tidy(30))
    site.submit("all", each(range(12)), seconds=5_000)
    site.wait(400)
    (late := site.nodes.workers[0]).alive = False
    site.fail_over(earlier_workers=3)
    hello = WorkerHello("new", "h", "grid", 0, Resources(), [], connection=2, is_new=True)
    site.engine.receive(site.now, 10**6, [hello])
    site.wait(2)
    assert site.engine.scheduler.awaits_workers
    late.alive = True
    site.dial()
    site.finish()
    assert len(site.runs) == 12


def lending() -> Site:
    """Two engines have free slots, and the first holds a lease that is long overdue."""
    site = Site(tidy(30), pools={lease_pool("lent"): (2, 8)})
    site.submit("lent", each(range(20)), [1] * 19 + [5_000], command=[EXTERNAL])
    site.until(lambda: len(site.runs) == 20)
    site.wait(100)
    return site


@pytest.mark.parametrize("fault", ["stall", "failover", "failover with a stale count"])
def test_a_task_is_not_lent_again_within_the_grace(fault):
    site = lending()
    holder, grace_s = site.runs[-1].worker, site.engine.context.durations.worker_grace_s
    if fault == "stall":
        holder.receive = lambda *_: None
    else:
        holder.alive = False
        site.fail_over(earlier_workers=2 if fault == "failover" else 1)
    site.wait(grace_s - 1)
    assert len(site.runs) == 20
    holder.disconnect()
    site.until(lambda: len(site.runs) == 21, within_s=grace_s + 1)


@pytest.mark.parametrize("late_s", [0, 2, 10])
def test_max_running_counts_the_attempts_of_workers_that_are_not_back(late_s):
    site = Site(tidy(30))
    site.submit("few", each(range(30)), seconds=5_000, max_running=2)
    site.until(lambda: len(site.runs) == 2)
    (late := site.runs[0].worker).alive = False
    site.fail_over(gap_s=9, earlier_workers=3)  # so that a file arrives meanwhile
    site.wait(late_s)
    late.alive = True
    site.dial()
    site.wait(1)
    assert len(site.runs) == 2
    site.command(Amend(campaign="few", settings=SettingsChange(max_running=3)))
    site.until(lambda: len(site.runs) == 3, within_s=1)


class Counting(Site):
    """Checks each start against what runs on all workers, also on those that have no link."""

    def started(self, run):
        others = [it for worker in self.nodes.workers for it in worker.running.values()]
        tasks = [it.attempt.task for it in others if it.script is run.script and it is not run]
        assert run.attempt.task not in tasks if run.script.name == "lent" else len(tasks) < 3


@pytest.mark.parametrize("seed", range(4))
def test_both_hold_through_any_failovers_if_each_worker_is_back_within_the_grace(seed):
    draw, site = (
        Random(seed),
        Counting(tidy(200), pools={"grid": (3, 4), lease_pool("lent"): (2, 9)}),
    )
    site.submit("few", each(range(200)), 40, max_running=3)
    site.submit("lent", each(range(200)), 60, command=[EXTERNAL])
    for _ in range(20):
        site.wait(draw.uniform(1, 60))
        for worker in (late := draw.sample(site.nodes.workers, draw.randrange(3))):
            worker.alive = False
        for _ in range(draw.choice([1, 2])):
            known = draw.random() < 0.8
            site.fail_over(1, site.engine.scheduler.workers_to_await() * known)
            site.wait(draw.uniform(0, 6))
        for worker in late:
            worker.alive = True
        site.dial()
    site.finish()


def test_a_new_leader_with_no_run_time_of_its_own_still_duplicates_a_straggler():
    site = Site(tidy(1))
    site.submit("all", [[0]] * 10, seconds=100, straggle={0: 1_000})
    site.until(lambda: site.status("all").committed == 9)
    site.fail_over()
    site.wait(200)
    assert len(site.runs) == 10
    site.until(lambda: site.status("all").committed == 10, within_s=500)
