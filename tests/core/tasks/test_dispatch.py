"""Which worker gets a task, and whose fault it is when that fails."""

from random import Random

import msgspec
import pytest

from carousel.core.tasks.blame import DIED, MAX_DEATHS
from carousel.protocol.commands import Amend, DrainWorker
from carousel.protocol.worker import Assign, Resources, WorkerHello
from tests.support.failing_pilots import broken, starts
from tests.support.scheduler import FOR_GOOD, Site, each, tidy


def reconnect_with(site, worker, **changes):
    worker.disconnect()
    worker.connect(site.now)
    hello = next(m for _, m in reversed(site.nodes.wire.sent) if isinstance(m, WorkerHello))
    for key, value in (changes | {"worker": "pilot"}).items():
        setattr(hello, key, value)


def test_a_task_that_fails_alone_is_held_after_its_retries_and_keeps_its_input():
    site = Site(tidy(100))
    site.submit("all", each(range(100)), fails={7: FOR_GOOD, 8: 2}, retries=2)
    site.until(lambda: site.status("all").state == "held")
    site.wait(100)
    status = site.status("all")
    assert (status.held, status.committed, status.why.limit) == (1, 99, "held")
    assert starts(site)[7] == starts(site)[8] == 3
    assert site.used_bytes == status.buffer_bytes == 1_000
    site.tell("all", "abandon")
    site.finish()


def test_a_lone_task_that_fails_is_held_although_nothing_else_has_succeeded():
    site = Site(tidy(1))
    site.submit("one", each([0]), fails={0: 4})
    site.until(lambda: site.status("one").state == "held", within_s=500)
    site.tell("one", "retry")
    site.finish()
    assert site.reads[0] == 1


def test_a_bad_release_uses_no_retry_and_few_slots():
    site = Site(tidy(400), events=broken("all", 300, 5_000))
    site.submit("all", each(range(400)), retries=0)
    site.wait(2_000)
    assert site.status("all").why.limit == "breaker"
    site.finish()
    assert not site.catalog.campaign("all").failures.any()
    assert site.fates["all", "failed"] < 100


def test_a_new_command_ends_the_wait_for_a_probe():
    site = Site(tidy(100), events=broken("all", 0, 5_000))
    site.submit("all", each(range(100)), seconds=300)
    site.wait(5_000)
    site.command(Amend(campaign="all", command=["mended"]))
    assert site.status("all").running >= 12


def test_probes_of_a_hopeless_campaign_thin_out_and_resuming_it_sends_one_at_once():
    day_s = 86_400
    site = Site(tidy(40), events=broken("all", 0, 2 * day_s))
    site.submit("all", each(range(40)), seconds=1)
    site.wait(day_s)
    first_day = len(site.runs)
    site.wait(day_s)
    assert first_day < 400 and len(site.runs) - first_day < 50 and site.status().alarms
    site.tell("all", "pause")
    site.tell("all", "resume")
    site.until(lambda: not site.status().alarms, within_s=60)


def test_quick_failures_among_long_tasks_do_not_trip_the_breaker():
    site = Site(tidy(300), (200, 200, 200), drives=15, pools={"grid": (10, 30)})
    failing = Random(1).sample(range(300), 60)
    seconds = [1 if task in failing else 5_000 for task in range(300)]
    site.submit("all", each(range(300)), seconds, fails=dict.fromkeys(failing, FOR_GOOD))
    site.wait(1_000)
    assert site.status("all").running == 240 and not site.status().alarms
    site.until(lambda: site.status("all").state == "held")
    assert site.status("all").held == 60


def test_bad_tasks_that_are_retried_together_are_held_again_and_not_probed_for_ever():
    site = Site(tidy(100))
    site.submit("all", each(range(100)), fails=dict.fromkeys(range(2, 100, 5), FOR_GOOD))
    for _ in range(2):
        site.until(lambda: site.status("all").state == "held")
        assert site.tell("all", "retry").tasks == 20


def test_a_host_that_fails_everything_is_barred_and_uses_no_retry():
    site = Site(tidy(400))
    site.nodes.workers[0].faulty = True
    site.submit("all", each(range(400)), retries=0)
    site.until(lambda: site.status().pools[0].quarantined == ["grid-0"], within_s=300)
    site.finish()
    assert not site.catalog.campaign("all").failures.any()
    assert site.fates["all", "failed"] < 25


def test_a_host_that_is_mended_gets_work_again():
    site = Site(tidy(400))
    worker = site.nodes.workers[0]
    worker.faulty = True
    site.submit("all", each(range(400)))
    site.wait(300)
    worker.faulty = False
    site.finish()
    assert sum(run.worker is worker and not run.failing for run in site.runs) > 50


def test_a_lost_worker_uses_no_retry():
    site = Site(tidy(100))
    site.submit("all", each(range(100)), seconds=60, retries=0)
    site.wait(200)
    site.nodes.workers[0].kill(site.now)
    site.finish()
    assert site.fates["all", "lost"] and not site.catalog.campaign("all").failures.any()


def test_a_task_that_kills_its_workers_is_held_and_its_neighbours_are_not():
    site = Site(tidy(60), pools={"grid": (1, 6)})
    site.submit("all", each(range(60)), seconds=60)
    worker = site.nodes.workers[0]

    def killer_runs():
        return any(run.attempt.task == 5 for run in worker.running.values())

    for _ in range(MAX_DEATHS):
        site.until(killer_runs)
        site.wait(1)
        worker.kill(site.now)
        worker.restart(site.now)
        site.dial()
    site.until(lambda: site.status("all").state == "held")
    assert (site.status("all").held, starts(site)[5]) == (1, MAX_DEATHS)


@pytest.mark.parametrize(("tasks", "slots", "seconds"), [(2, 2, 50), (4, 4, 600), (40, 8, 600)])
def test_a_killers_neighbours_are_parted_from_it_and_its_hold_has_a_reason(tasks, slots, seconds):
    site = Site(tidy(tasks), pools={"grid": (1, slots)})
    site.submit("all", each(range(tasks)), seconds=seconds)
    worker = site.nodes.workers[0]

    def killer_runs():
        return any(run.attempt.task == 1 for run in worker.running.values())

    while site.until(lambda: killer_runs() or site.status("all").state == "held") or killer_runs():
        site.wait(seconds / 2)
        worker.kill(site.now)
        worker.restart(site.now)
        site.dial()
    status = site.status("all")
    assert (status.held, status.committed) == (1, tasks - 1)
    assert site.catalog.campaign("all").facts.failure_groups["cause"][DIED].latest.task == 1


def test_a_straggler_gets_one_duplicate_on_another_host():
    site = Site(tidy(200))
    site.submit("all", each(range(200)), straggle={50: 500})
    site.finish()
    first, second = (run for run in site.runs if run.attempt.task == 50)
    assert first.worker is not second.worker and second.start_s - first.start_s < 60
    assert len(site.runs) == 201 and site.fates["all", "duplicate"] == 1


def test_deferred_tasks_free_their_files_and_get_one_later_sweep():
    site = Site(tidy(100))
    fails = {3: 2, 4: FOR_GOOD}
    site.submit("all", each(range(100)), fails=fails, retries=1, out_of_retries="defer")
    site.until(lambda: site.status("all").state == "held" and site.nodes.empty)
    site.wait(5_000)
    assert (site.status("all").committed, site.status("all").deferred) == (99, 1)
    assert site.reads[3] == site.reads[4] == 2


def test_slots_go_to_the_higher_priority_and_then_to_the_oldest_file():
    site = Site(tidy(10), pools={"grid": (1, 1)})
    site.set_pool("grid", up=False)
    for name, priority in [("a", 0), ("b", 0), ("first", 1)]:
        site.submit(name, each(range(1) if priority else range(2)), priority=priority)
    site.wait(500)
    site.set_pool("grid", up=True)
    site.finish()
    assert site.runs[0].script.name == "first"
    assert [run.attempt.task for run in site.runs[1:]] == [0, 0, 1, 1]


def test_a_drained_host_and_a_paused_campaign_start_nothing():
    site = Site(tidy(200))
    site.submit("all", each(range(200)), seconds=100)
    site.wait(400)
    site.command(DrainWorker(host="grid-1"))
    drained_s = site.now
    site.wait(400)
    site.tell("all", "pause")
    paused_s = site.now
    site.wait(400)
    assert all(run.start_s <= paused_s for run in site.runs)
    site.tell("all", "resume")
    site.finish()
    assert all(run.start_s <= drained_s for run in site.runs if run.worker.host == "grid-1")


def test_workers_take_only_what_fits_and_small_tasks_do_not_starve_large_ones():
    site = Site(tidy(100), pools={"grid": (1, 8)})
    reconnect_with(site, site.nodes.workers[0], resources=Resources(cores=4))
    site.wait(60)
    cores = {"small": 1, "large": 3, "huge": 5}
    site.submit("small", each(range(90)), seconds=60, cores=1)
    site.submit("large", each(range(0, 90, 30)), seconds=60, cores=3)
    site.submit("huge", each([99]), cores=5)
    site.finish("small", "large")
    for run in site.runs:
        beside = [other for other in site.runs if other.start_s <= run.start_s < other.end_s]
        assert sum(cores[other.script.name] for other in beside) <= 4
    assert site.status("huge").why.limit == "slots"
    assert site.status("huge").why.message.endswith("one task needs: 5 cores")


def test_a_pilot_gets_no_task_that_would_outlast_it():
    site = Site(tidy(100))
    pilot = site.nodes.workers[0]
    reconnect_with(site, pilot, seconds_left=400)
    site.submit("all", each(range(100)), seconds=50, estimate_s=50)
    site.finish()
    assert 200 < max(run.end_s for run in site.runs if run.worker is pilot) <= 401


def test_thousands_of_readers_of_one_file_all_run_and_let_others_in_between():
    site = Site(tidy(40), pools={"grid": (2, 50)})
    site.submit("sweep", each([0] * 6_000), seconds=20)
    site.submit("other", each(range(1, 40)))
    site.finish()
    assert site.ends["other"] < site.ends["sweep"] * 0.75 and site.reads[0] == 1


def test_the_figures_follow_the_run():
    site = Site(tidy(400))
    site.submit("all", each(range(400)))
    site.submit("half", each(range(200)))
    scheduler, names = site.engine.scheduler, site.engine.scheduler.cartridge_map().names
    site.wait(1_000)
    status, tapes = site.status(), scheduler.cartridge_map()
    msgspec.json.encode([status, tapes, scheduler.sample()])
    assert tapes.names == names
    assert sum(tapes.to_read_bytes) == status.tape.bytes_to_read == (400 - len(site.reads)) * 1_000
    assert status.campaigns[0].why.limit == "drives"
    site.finish()
    assert abs(status.campaigns[0].forecast_at - site.ends["all"]) < 0.05 * site.ends["all"]


def test_the_last_straggler_of_a_campaign_does_not_queue_for_its_duplicate():
    rng = Random(5)
    site = Site(tidy(1), pools={"grid": (20, 200)})
    seconds = [100 * rng.lognormvariate(0, 0.5) for _ in range(12_000)]
    seconds[-1] = 100
    site.submit("all", each([0] * 12_000), seconds, straggle={11_999: 50})
    site.finish()
    first, second = (run for run in site.runs if run.attempt.task == 11_999)
    assert second.start_s - first.start_s < 600


def test_each_deferral_by_the_owner_earns_another_sweep():
    site = Site(tidy(20))
    site.submit("all", each(range(20)), fails={3: 2}, retries=0)
    for _ in range(2):
        site.until(lambda: site.status("all").held == 1 and site.status("all").state == "held")
        site.tell("all", "defer")
    site.finish()
    assert site.reads[3] == 3


def test_a_held_task_whose_straggler_fails_last_can_still_be_retried():
    site = Site(tidy(200))
    site.submit("all", each(range(200)), fails={50: 3}, straggle={50: 40}, retries=1)
    site.until(lambda: site.status("all").held == 1)
    site.until(lambda: site.fates["all", "failed"] == 3 and site.status("all").state == "held")
    site.tell("all", "retry")
    site.finish()


def test_tasks_that_are_ready_together_go_out_evenly_in_one_message_a_worker(monkeypatch):
    site, sizes = Site(tidy(1, 1), pools={"grid": (5, 20)}), []
    deliver = site.nodes.deliver

    def counting(messages, now):
        sizes.extend(len(m.attempts) for _, m in messages if isinstance(m, Assign))
        deliver(messages, now)

    monkeypatch.setattr(site.nodes, "deliver", counting)
    site.submit("all", [[0]] * 23)
    site.until(lambda: len(site.runs) == 23)
    assert sizes == [5, 5, 5, 4, 4]


def test_a_large_worker_is_topped_up_several_attempts_at_a_time_and_never_idles():
    site = Site(tidy(600), shares=(200, 200, 200), drives=8, pools={"grid": (1, 80)})
    site.submit("all", each(range(600)), seconds=[20_000 + 7 * task for task in range(600)])
    site.until(lambda: site.status("all").committed)
    (worker,) = site.engine.scheduler.workforce.pools["grid"].workers.values()
    loads = set()
    while site.status("all").committed < 200:
        site.wait(3 if len(loads) < 5 else 200)
        loads.add(worker.load)
    assert loads == {86, 87, 88, 89, 90}
