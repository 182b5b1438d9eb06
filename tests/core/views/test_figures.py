"""What operators are told about drives, slots and copies."""

import pytest
from msgspec.structs import replace

from carousel.cli import views
from carousel.common.units import moment, size
from carousel.protocol.commands import ChangeNode, DrainWorker
from tests.support.scheduler import FILE_BYTES, FOR_GOOD, READ_S, Site, each, tidy


def slots(site):
    return {pool.name: (pool.busy, pool.starved, pool.idle) for pool in site.status().pools}


def test_a_drive_has_a_rate_over_its_visit_and_none_when_idle():
    site = Site(tidy(20))
    site.submit("all", each(range(20)))
    site.until(lambda: any(drive.files == 10 for drive in site.status().tape.drives))
    unused, used = sorted(site.status().tape.drives, key=lambda drive: drive.files)
    mount_s = 30
    assert used.bytes_per_s == pytest.approx(10 * FILE_BYTES / (mount_s + 10 * READ_S), rel=0.02)
    assert unused.bytes_per_s == 0
    assert f"{size(used.bytes_per_s)}/s\n" in views.status(site.status(), everything=True)
    site.finish()
    site.wait(1_000)
    assert [drive.bytes_per_s for drive in site.status().tape.drives] == [0, 0]


def test_free_slots_are_starved_only_while_a_running_campaign_waits_for_inputs():
    site = Site(tidy(2), pools={"grid": (3, 4), "other": (1, 2)})
    assert slots(site) == {"grid": (0, 0, 12), "other": (0, 0, 2)}
    site.submit("all", each(range(2)), seconds=500, pools=["grid"])
    site.wait(5)
    assert slots(site) == {"grid": (0, 12, 0), "other": (0, 0, 2)}
    host = next(iter(site.engine.scheduler.workforce.pools["grid"].workers.values())).host
    site.command(DrainWorker(host=host.name))
    assert slots(site)["grid"] == (0, 8, 4)
    site.tell("all", "pause")
    assert slots(site)["grid"] == (0, 0, 12)
    site.tell("all", "resume")
    site.until(lambda: site.status("all").running == 2)
    assert slots(site)["grid"] == (2, 0, 10)


def test_a_new_leader_does_not_claim_to_know_when_a_copy_was_staged():
    site = Site(tidy(1))
    site.submit("all", each([0]), seconds=5_000)
    site.until(lambda: site.status("all").running)
    staged_at = site.now
    site.wait(600)
    assert site.engine.scheduler.file_story(0).startswith(f"staged at {moment(staged_at)} on ")
    site.fail_over()
    site.wait(60)
    assert site.engine.scheduler.file_story(0).startswith("staged at or before ")


@pytest.mark.parametrize("destroyed", [False, True])
def test_what_has_gone_is_shown_as_by_a_leader_that_never_met_it(destroyed):
    def shown():
        status, sample = site.status(), site.engine.scheduler.sample()
        return status.storage[0], status.tape.drives, sample.drives_busy, sample.slots

    site = Site(tidy(200))
    site.submit("all", each(range(200)))
    site.nodes.storage["s1"].set_full(True)
    site.wait(200)
    site.nodes.storage["s1"].kill(site.now)
    site.wait(100)
    if destroyed:
        site.command(ChangeNode(node="s1", verb="destroyed"))
    site.nodes.tape.kill(site.now)
    site.nodes.workers[0].kill(site.now)
    site.wait(1)
    before = shown()
    site.fail_over()
    site.wait(1)
    assert before == shown()


def test_a_paused_campaign_has_no_rate_once_its_tasks_have_ended():
    site = Site(tidy(200))
    site.submit("all", each(range(200)))
    site.wait(200)
    assert site.status("all").tasks_per_s
    site.tell("all", "pause")
    site.until(lambda: not site.status("all").running)
    assert not site.status("all").tasks_per_s


def test_a_failing_campaign_raises_no_alarm_once_its_tasks_are_given_up():
    site = Site(tidy(40))
    site.submit("all", each(range(40)), fails=dict.fromkeys(range(40), FOR_GOOD))
    site.until(lambda: site.status().alarms)
    assert site.status().alarms[0].startswith("every task of all is failing")
    site.tell("all", "abandon", list(range(40)))
    assert not site.status().alarms


def test_a_host_is_not_quarantined_for_a_campaign_that_has_ended():
    site = Site(tidy(2_000))
    site.nodes.workers[0].faulty = True
    site.submit("all", each(range(2_000)))
    site.wait(3_000)
    site.until(lambda: not site.status().pools[0].quarantined)
    site.until(lambda: site.status().pools[0].quarantined)
    site.tell("all", "cancel")
    site.wait(100)
    assert not site.status().pools[0].quarantined


def test_a_large_buffer_can_be_counted_ahead_of_status(monkeypatch):
    site = Site(tidy(30))
    site.submit("all", each(range(30)), seconds=50_000)
    site.submit("some", each(range(10)), seconds=50_000)
    site.wait(5_000)
    counter, inline = site.engine.scheduler.figures, site.status().buffer
    assert counter.slow_count() is None
    monkeypatch.setattr("carousel.core.views.figures.FILES_PER_COUNT_S", 10)
    job = counter.slow_count()
    job.then(job.work())
    assert counter.slow_count() is None
    assert site.status().buffer == inline and inline.shared_bytes == 10 * FILE_BYTES


def test_status_goes_by_the_last_count_until_the_next_is_done(monkeypatch):
    monkeypatch.setattr("carousel.core.views.figures.FILES_PER_COUNT_S", 1)
    site = Site(tidy(30))
    site.submit("all", each(range(30)), seconds=50_000)
    site.submit("some", each(range(10)), seconds=50_000)
    site.wait(5_000)
    job = site.engine.scheduler.figures.slow_count()
    assert site.status().buffer.shared_bytes == 0
    site.wait(1_000)  # however long it takes
    assert site.status().buffer.shared_bytes == 0
    job.then(job.work())
    assert site.status().buffer.shared_bytes == 10 * FILE_BYTES
    site.tell("all", "cancel")
    site.wait(1)
    assert site.engine.scheduler.figures.slow_count()


def test_rates_do_not_count_the_rest_before_the_work():
    site = Site(tidy(200, per_cartridge=100))
    site.wait(86_400)
    site.submit("all", each(range(200)))
    site.wait(150)
    status = site.status()
    assert status.campaigns[0].committed > 10
    assert status.campaigns[0].tasks_per_s == pytest.approx(status.campaigns[0].committed / 150)
    assert status.tape.bytes_per_s == pytest.approx(status.tape.read_bytes / 150)


@pytest.mark.parametrize("could_be_faster", [1, 10])
def test_why_tells_when_the_drives_deliver_far_less_than_they_could(could_be_faster):
    site = Site(tidy(400, per_cartridge=100))
    site.submit("all", each(range(400)))
    visits = site.engine.scheduler.visits
    rate = could_be_faster * visits.timing.drive_bytes_per_s
    visits.timing = replace(visits.timing, drive_bytes_per_s=rate)
    told = []
    for _ in range(30):
        site.wait(50)
        why = site.status("all").why
        assert why.limit == "drives"
        told.append("waiting for the storage nodes or the leader" in why.message)
    assert any(told) == told[-1] == (could_be_faster > 1)


def test_no_forecast_comes_before_the_retry_that_a_task_waits_for():
    site = Site(tidy(20))
    site.submit("all", each(range(20)), seconds=2, fails={19: 3})
    site.until(lambda: site.status("all").failures == 3)
    forecast_at = site.status("all").forecast_at
    failed_at = site.now
    site.finish()
    finished_at = site.status("all").finished_at
    assert finished_at > failed_at + 10 and forecast_at == pytest.approx(finished_at, abs=2)
