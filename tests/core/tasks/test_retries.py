"""Attempts that give no result: how soon a task is tried again, where, and who is told."""

from collections import Counter
from itertools import pairwise

import pytest

from carousel.protocol.commands import Amend, SettingsChange
from carousel.protocol.worker import Assign, Ended, Report
from tests.support.failing_pilots import Pilots, broken, starts
from tests.support.scheduler import FOR_GOOD, Site, each, tidy


def alarms(site):
    return "\n".join(site.status().alarms)


def test_retries_outlast_a_short_outage():
    site = Site(tidy(2), events=broken("two", 0, 70))
    site.submit("two", each(range(2)), seconds=0.1)
    site.finish()
    assert site.fates["two", "failed"] >= 4


@pytest.mark.parametrize("typical_s", [1, 3_600])
def test_retries_back_off_over_half_a_minute_or_a_run_time(typical_s):
    site = Site(tidy(12), pools={"grid": (3, 12)})
    seconds = [0.1 if task == 5 else typical_s for task in range(12)]
    site.submit("all", each(range(12)), seconds, fails={5: FOR_GOOD}, estimate_s=typical_s)
    site.until(lambda: site.status("all").held)
    gaps = [b - a for a, b in pairwise(r.start_s for r in site.runs if r.attempt.task == 5)]
    assert len(gaps) == 3 and gaps == sorted(gaps)
    assert sum(gaps) == pytest.approx(max(31.5, typical_s), rel=0.05)


def test_a_new_command_ends_the_pause_before_a_retry():
    site = Site(tidy(1))
    site.submit("one", each([0]), seconds=0.1, fails={0: 3})
    site.until(lambda: site.fates["one", "failed"] == 3)
    site.wait(1)
    assert "tried again" in site.status("one").why.message and len(site.runs) == 3
    site.command(Amend(campaign="one", command=["mended"]))
    assert len(site.runs) == 4


@pytest.mark.parametrize("verb", ["suspend", "defer"])
def test_a_task_that_is_withdrawn_during_its_pause_runs_once_when_it_is_back(verb):
    site = Site(tidy(1))
    site.submit("one", each([0]), seconds=0.1, fails={0: 3})
    site.until(lambda: site.fates["one", "failed"] == 3)
    site.tell("one", verb, [0] if verb == "defer" else None)
    site.tell("one", "retry" if verb == "defer" else "resume")
    site.finish()
    assert len(site.runs) == 4


def test_a_task_that_no_worker_can_start_backs_off_and_is_named():
    site, assigned = Site(tidy(1), pools={"grid": (1, 1)}), Counter()
    (worker,) = site.nodes.workers
    receive = worker.receive

    def disk_full(message, now):
        for a in message.attempts if isinstance(message, Assign) else ():
            assigned[a.task] += 1
            names = (a.attempt, a.campaign, a.task, a.revision)
            worker.send(Report([a.attempt], ended=[Ended(*names, 0.1, "worker", "disk full")]))
        if not isinstance(message, Assign):
            receive(message, now)

    worker.receive = disk_full
    site.submit("one", each([0]))
    site.wait(3_600)
    assert assigned[0] < 50 and "task t0" in alarms(site) and "disk full" in alarms(site)
    worker.receive = receive
    site.finish()
    assert not alarms(site)


def test_a_task_that_outlasts_its_pilot_waits_by_name_for_a_longer_one():
    site = Site(tidy(40))
    pilots = Pilots(site, 500, declared=True)
    site.submit("all", each(range(40)), [800 if task == 7 else 20 for task in range(40)])
    pilots.run(10)
    assert max(run.start_s for run in site.runs if run.attempt.task == 7) < 1_000
    assert site.status("all").committed == 39
    assert "task t7" in alarms(site) and "t7" in site.status("all").why.message
    pilots.replace(1_000)
    site.finish()
    assert not alarms(site)


def test_a_task_that_was_started_too_late_gets_a_fresh_pilot():
    site = Site(tidy(40))
    site.submit("all", each(range(40)), [480 if task == 7 else 20 for task in range(40)])
    Pilots(site, 500, declared=True).run(3)
    assert site.status("all").committed == 40


def test_tasks_that_take_most_of_a_pilots_life_go_to_fresh_pilots():
    site = Site(tidy(40))
    site.submit("all", each(range(40)), seconds=400)
    Pilots(site, 500, declared=True).run(8)
    assert site.status("all").committed == 40


@pytest.mark.parametrize("polite", [True, False])
def test_a_task_that_outlasts_pilots_with_no_deadline_is_held(polite):
    site = Site(tidy(40))
    site.submit("all", each(range(40)), [800 if task == 7 else 20 for task in range(40)])
    Pilots(site, 500, declared=False, polite=polite).run(10)
    status = site.status("all")
    assert (starts(site)[7], status.held, status.committed) == (5, 1, 39)


def test_a_campaign_whose_every_task_outlasts_the_pilots_is_only_probed():
    site = Site(tidy(400))
    pilots = Pilots(site, 500, declared=True)
    site.submit("all", each(range(400)), seconds=800)
    pilots.run(20)
    assert len(site.runs) < 60 and "no worker has more time" in alarms(site)
    pilots.replace(None)
    site.finish()


@pytest.mark.parametrize("bad", [range(0, 2_400, 100), range(60), range(300, 400)])
def test_bad_files_that_come_up_together_do_not_stop_a_sound_release(bad):
    def finish_s(fails):
        site = Site(tidy(2_400, 100), (200, 200, 200), drives=24, pools={"grid": (10, 30)})
        seconds = [1 if task in bad else 600 for task in range(2_400)]
        site.submit("all", each(range(2_400)), seconds, fails=fails, estimate_s=600)
        site.until(lambda: site.status("all").state in ("held", "done"))
        assert site.status("all").held == len(fails)
        return site.now

    assert finish_s(dict.fromkeys(bad, FOR_GOOD)) < finish_s({}) + 2 * 600


def test_a_failover_does_not_end_the_pause_before_a_retry():
    site = Site(tidy(200, 200), (200, 200), pools={"grid": (1, 4)})
    site.set_pool("grid", False)
    site.submit("all", [[0]] * 2_000, 0.3, fails={0: 3})
    site.set_pool("grid", True)
    site.until(lambda: site.catalog.campaigns[0].failures[0] == 3)
    site.fail_over(gap_s=1)
    site.finish()
    *_, third, fourth = (run.start_s for run in site.runs if run.attempt.task == 0)
    assert 24 <= fourth - third < 2 * 24


@pytest.mark.parametrize(("change", "runs"), [({"max_running": 9}, 3), ({"env": {"A": "b"}}, 4)])
def test_only_a_setting_that_may_cure_a_task_ends_its_pause(change, runs):
    site = Site(tidy(1))
    site.submit("one", each([0]), seconds=0.1, fails={0: 3})
    site.until(lambda: site.fates["one", "failed"] == 3)
    site.wait(1)
    site.command(Amend(campaign="one", settings=SettingsChange(**change)))
    assert len(site.runs) == runs


def test_a_task_that_was_handed_back_starts_at_once_on_the_next_worker(monkeypatch):
    """A real leader reads its clock again between `receive` and `step`."""
    site = Site(tidy(1), pools={"grid": (1, 1)})
    step = site.engine.step
    monkeypatch.setattr(site.engine, "step", lambda now: step(now + 1e-6))
    site.submit("one", each([0]), seconds=20_000, estimate_s=8 * 3_600)
    site.until(lambda: site.runs)
    site.wait(10)
    (worker,) = site.nodes.workers
    (run,) = worker.running.values()
    a = run.attempt
    returned = Ended(a.attempt, a.campaign, a.task, a.revision, 10, "returned")
    worker.send(Report(ended=[returned], draining=True))
    site.wait(1)
    site.set_pool("grid", False)
    site.wait(5)
    site.set_pool("grid", True)
    site.wait(1)
    assert starts(site)[0] == 2
