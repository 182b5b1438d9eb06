"""Hosts that fail everything stop no sound host, and get no sound task held."""

from functools import partial

import pytest

from carousel.core.tasks.attempts import QUICK_FAILURE_S
from carousel.core.tasks.verdicts import MOST_HOSTS_ASKED, MOST_HOSTS_TRIED
from carousel.sim import workers
from tests.support.expected_failures import known
from tests.support.failing_pilots import fail_at_once, starts
from tests.support.scheduler import FOR_GOOD, Site, each, tidy


def spoil_four(site):
    for worker in site.nodes.workers:
        if worker.host != "grid-3":
            fail_at_once(worker)


@pytest.mark.parametrize("from_the_start", [True, False])
@pytest.mark.parametrize("slots", [1, 4])
def test_the_one_sound_host_of_five_stays_busy(slots, from_the_start):
    site = Site(tidy(20), pools={"grid": (5, slots)})
    site.submit("all", each(list(range(20)) * (1 if from_the_start else 2)), seconds=60)
    if not from_the_start:
        site.until(lambda: site.runs)
        site.wait(30)
    spoil_four(site)
    site.until(lambda: site.fates["all", "failed"])
    began, left = site.now, site.status("all").open
    site.finish()
    assert site.now - began < 60 * (left / slots + 1)


def test_a_task_that_has_met_only_bad_hosts_is_tried_on_a_sound_one_before_it_is_held():
    site = Site(tidy(6), pools={"grid": (5, 1)})
    spoil_four(site)
    site.submit("few", each(range(6)), seconds=100, fails={5: FOR_GOOD}, retries=1)
    site.until(lambda: not site.status("few").open)
    assert (site.status("few").committed, site.status("few").held) == (5, 1)


def test_hosts_that_fail_one_campaign_are_not_believed_for_their_success_with_another():
    site = Site(tidy(20), pools={"grid": (5, 2)})
    spoil_four(site)
    site.submit("picky", each(range(20)), seconds=10)
    site.submit("plain", each(list(range(20)) * 10), seconds=5)
    site.until(lambda: not site.status("picky").open)
    assert site.status("picky").committed == 20


def test_a_sound_host_that_joins_the_bad_ones_gets_work_at_once():
    site = Site(tidy(20), pools={"grid": (5, 2)})
    spoil_four(site)
    (sound := site.nodes.workers[3]).kill(site.now)
    site.submit("all", each(range(20)), seconds=60, estimate_s=600)
    site.wait(400)
    sound.restart(site.now)
    site.dial()
    site.wait(5)
    assert len(sound.running) == 2


@pytest.mark.parametrize("tasks", [1, 2, 3])
@pytest.mark.parametrize("sound", range(5))
def test_a_tiny_campaign_with_no_success_finds_the_one_sound_host(sound, tasks):
    """That host is busy with other work for longer than the retries last."""
    site = Site(tidy(6), pools={"grid": (5, 1)})
    site.submit("long", each([5] * 5), seconds=300)
    others = [it for it in site.nodes.workers if it is not site.nodes.workers[sound]]
    for worker in others:
        fail_at_once(worker, campaign=None)
    site.until(lambda: site.nodes.workers[sound].running)
    site.submit("tiny", each(range(tasks)), seconds=10)
    site.until(lambda: not site.status("tiny").open)
    assert site.status("tiny").committed == tasks
    assert site.fates["tiny", "failed"] <= tasks * MOST_HOSTS_TRIED


@pytest.mark.parametrize("after_s", [QUICK_FAILURE_S / 2, 20 * QUICK_FAILURE_S])
def test_a_lone_task_outlives_four_bad_hosts_however_slowly_they_fail(after_s):
    site = Site(tidy(6), pools={"grid": (5, 1)})
    site.submit("long", each([5]), seconds=10 * after_s)
    site.until(lambda: site.runs)
    for worker in site.nodes.workers:
        if not worker.running:
            fail_at_once(worker, campaign=1, after_s=after_s)
    site.submit("tiny", each([0]), seconds=10)
    site.until(lambda: not site.status("tiny").open)
    assert site.status("tiny").committed


@pytest.mark.parametrize(("retries", "attempts"), [(3, MOST_HOSTS_TRIED), (0, 1)])
def test_a_lone_task_that_fails_everywhere_is_held_after_a_few_hosts(retries, attempts):
    site = Site(tidy(6), pools={"grid": (30, 1)})
    site.submit("tiny", each([0]), seconds=1, fails={0: FOR_GOOD}, retries=retries)
    site.until(lambda: site.status("tiny").held)
    assert site.fates["tiny", "failed"] == attempts


def test_the_sound_host_stays_spared_if_all_its_attempts_end_just_before_a_review(monkeypatch):
    site = Site(tidy(20), pools={"grid": (5, 4)})
    of = site.engine.scheduler
    dispatch = of.dispatcher.advance
    monkeypatch.setattr(
        of.dispatcher, "advance", lambda room: (of.blame.review(tape_idle=False), dispatch(room))
    )
    site.submit("all", [[0]] * 80, seconds=60)
    spoil_four(site)
    site.until(lambda: site.fates["all", "committed"])
    site.wait(0.01)
    assert len(site.nodes.workers[3].running) == 4


@pytest.mark.parametrize("good_tasks", [0, 1])
@pytest.mark.parametrize("retries", [0, 3])
@pytest.mark.parametrize(("requests", "hosts", "slots"), [(30, 4, 1), (133, 4, 10), (40, 12, 1)])
def test_many_failing_requests_on_an_idle_site_are_all_held(
    requests, hosts, slots, retries, good_tasks
):
    site = Site(tidy(200, 200), (640,), pools={"grid": (hosts, slots)})
    for file in range(requests):
        site.offer(f"r{file}", [[file]] * (1 + good_tasks), fails={0: FOR_GOOD}, retries=retries)
    site.until(lambda: len(site.replies) == requests)
    site.until(lambda: not any(it.facts.counts[0] for it in site.catalog.campaigns), 5_000)
    assert {row.state for row in site.status().campaigns} == {"held"}
    assert max(site.fates.values()) <= 1 + retries + MOST_HOSTS_ASKED


@pytest.mark.parametrize("retries", [0, 3])
@pytest.mark.parametrize("requests", [1, 30])
def test_sound_requests_outlive_a_dozen_bad_hosts_beside_a_busy_one(requests, retries):
    site = Site(tidy(40, 40), (640,), pools={"grid": (13, 1)})
    site.submit("long", each([39]), seconds=5_000)
    site.until(lambda: site.runs)
    site.wait(2 * QUICK_FAILURE_S)
    for worker in site.nodes.workers:
        if not worker.running:
            fail_at_once(worker, campaign=None)
    if not retries:  # then only a host that has failed others is doubted
        for file in range(80):
            site.offer(f"early{file}", [[39]], retries=0)
        site.wait(100)
    for file in range(requests):
        site.offer(f"r{file}", [[file]], retries=retries)
    site.wait(10_000)
    assert [site.fates[f"r{file}", "committed"] for file in range(requests)] == [1] * requests


@pytest.mark.parametrize("is_sound", [True, False])
def test_a_campaign_that_idle_hosts_fail_is_still_probing_until_a_busy_one_has_tried_it(is_sound):
    site = Site(tidy(24), pools={"grid": (3, 2)})
    for worker in site.nodes.workers[1:]:
        worker.kill(site.now)
    site.submit("long", each(range(20, 24)), seconds=1_000)
    site.wait(1_200)
    for worker in site.nodes.workers[1:]:
        worker.restart(site.now)
        fail_at_once(worker, campaign=1)
    site.dial()
    site.submit("map", each(range(20)), fails=dict.fromkeys(range(20 * (not is_sound)), FOR_GOOD))
    site.tell("map", "pause")
    site.wait(400)
    site.tell("map", "resume")
    site.until(lambda: site.status("map").why.limit == "breaker")
    site.until(lambda: not site.status("map").why.probing, within_s=2_500)
    assert any(run.script.name == "map" and run.worker.host == "grid-0" for run in site.runs)
    assert bool(site.status("map").committed) == is_sound


@pytest.mark.parametrize(
    "within_s", [6_000, pytest.param(4_000, marks=known("a bad host gives the same reports"))]
)
def test_requests_with_a_final_code_on_a_new_host_are_held_beside_a_busy_one(monkeypatch, within_s):
    monkeypatch.setattr(workers, "Ended", partial(workers.Ended, exit_code=9))
    site = Site(tidy(40, 40), (640,), pools={"grid": (2, 1)})
    site.submit("long", each([39]), seconds=5_000)
    site.until(lambda: site.runs)
    site.wait(2 * QUICK_FAILURE_S)
    for file in range(7):
        site.offer(f"r{file}", [[file]], seconds=1, fails={0: FOR_GOOD}, final_exit_codes=[9])
    site.wait(within_s)
    assert [site.status(f"r{file}").held for file in range(7)] == [1] * 7


@pytest.mark.parametrize("tasks", [4, 24])
def test_a_temporary_code_on_bad_hosts_soon_brings_a_task_to_the_sound_one(monkeypatch, tasks):
    ended = workers.Ended
    monkeypatch.setattr(workers, "Ended", lambda *fields: ended(*fields, exit_code=75))
    site = Site(tidy(20), pools={"grid": (5, 4)})
    spoil_four(site)
    site.submit("all", each([0] * tasks), seconds=1, temporary_exit_codes=[75], retries=0)
    site.finish()
    assert max(starts(site).values()) <= 5


def test_a_task_that_bad_hosts_set_back_waits_a_while_for_the_busy_sound_one(monkeypatch):
    monkeypatch.setattr(workers, "Ended", partial(workers.Ended, exit_code=75))
    site = Site(tidy(20), pools={"grid": (5, 4)})
    spoil_four(site)
    site.submit("all", each([0] * 100), seconds=10, temporary_exit_codes=[75], retries=0)
    site.until(lambda: site.runs)
    site.until(lambda: site.status("all").committed == 100, 3 * 100 * 10 / 4)


def test_it_does_not_wait_for_ever_for_the_only_host_with_a_success(monkeypatch):
    monkeypatch.setattr(workers, "Ended", partial(workers.Ended, exit_code=75))
    site = Site(tidy(20), pools={"grid": (1, 1), "spare": (1, 1)})
    site.set_pool("spare", up=False)
    site.submit("late", each([0, 0]), seconds=1, fails={0: 7}, temporary_exit_codes=[75])
    site.until(lambda: site.status("late").committed, 300)
    site.submit("long", each([0]), seconds=10**6)
    site.until(lambda: site.status("long").running, 300)
    site.set_pool("spare", up=True)
    site.until(lambda: site.status("late").committed == 2, 1_000)


def test_a_task_does_not_wait_behind_a_long_one_while_another_pool_is_idle():
    site = Site(tidy(20), pools={"grid": (1, 1), "spare": (1, 1)})
    site.submit("both", each([0, 1]), seconds=[10**6, 1])
    site.until(lambda: site.status("both").committed, 300)


def test_the_free_setbacks_of_a_task_do_not_make_it_wait_for_a_busy_host(monkeypatch):
    ended = workers.Ended
    monkeypatch.setattr(workers, "Ended", lambda *fields: ended(*fields, exit_code=75))
    site = Site(tidy(20), pools={"grid": (3, 1)})
    site.submit("long", each([0]), seconds=10**6)
    site.until(lambda: site.runs)
    site.submit("late", each([0]), seconds=1, fails={0: 2}, temporary_exit_codes=[75])
    site.until(lambda: "late" in site.ends, 8)


@pytest.mark.parametrize("seconds", [5, 50])
def test_a_host_that_urgent_work_keeps_busy_still_gets_its_one_probe(seconds):
    site = Site(tidy(40), shares=(200, 200, 200), pools={"grid": (1, 2), "spare": (2, 2)})
    for worker in site.nodes.workers[1:]:
        fail_at_once(worker, campaign=1)
    site.submit("urgent", each(list(range(20, 40)) * 100), seconds, pools=["grid"], priority=100)
    site.wait(400)
    site.submit("map", each(range(20)), 1)
    site.until(lambda: site.status("map").why.limit == "breaker")
    site.until(lambda: not site.status("map").why.probing, within_s=300)
    assert site.status("map").committed and site.status("urgent").ready


def test_so_does_one_that_another_owners_work_keeps_busy():
    site = Site(tidy(40), shares=(200, 200, 200), pools={"grid": (1, 4), "spare": (2, 2)})
    for worker in site.nodes.workers[1:]:
        fail_at_once(worker, campaign=2)
    site.submit_as("ann", "long", each([20] * 3), 10**6, pools=["grid"])
    site.until(lambda: site.status("long").running == 3)
    site.submit_as("bob", "short", each(list(range(20, 40)) * 100), 5, pools=["grid"])
    site.wait(400)
    site.submit_as("ann", "map", each(range(20)), 1)
    site.until(lambda: site.status("map").why.limit == "breaker")
    site.until(lambda: not site.status("map").why.probing, within_s=300)
    assert site.status("map").committed and site.status("short").ready


def test_a_worker_that_cannot_take_a_task_does_not_keep_it_from_an_idle_pool():
    site = Site(tidy(20), pools={"grid": (2, 1), "spare": (1, 1)})
    site.submit("long", each([0]), seconds=10**6, pools=["grid"])
    site.until(lambda: site.runs)
    (idle,) = site.engine.scheduler.blame.workforce.pools["grid"].idle
    idle.deadline = site.now + 2_000
    site.submit("short", each([1]), seconds=1, estimate_s=3_600)
    site.until(lambda: site.status("short").committed, 300)
    assert site.runs[-1].worker.host == "spare-0"


def test_a_task_does_not_go_between_a_failing_host_and_a_temporary_code(monkeypatch):
    def ended(attempt, *fields, make=workers.Ended):
        hosts = [run.worker.host for run in site.runs if run.attempt.attempt == attempt]
        return make(attempt, *fields, exit_code=75 if "grid-1" in hosts else 1)

    monkeypatch.setattr(workers, "Ended", ended)
    site = Site(tidy(20), pools={"grid": (2, 1), "spare": (1, 1)})
    for worker in site.nodes.workers[:2]:
        fail_at_once(worker)
    site.submit("one", each([0]), 1, temporary_exit_codes=[75], retries=20)
    site.until(lambda: "one" in site.ends, 300)
    assert len(site.runs) <= 4
