"""A failover gives a failing task no new set of tries."""

import pytest

from carousel.core.tasks.blame import MAX_DEATHS
from carousel.protocol.commands import Amend
from tests.support.failing_pilots import starts
from tests.support.scheduler import FOR_GOOD, Site, each, tidy


def failing_beside_a_long_task(failures: int) -> Site:
    """Nothing succeeds for a long time, so the first three failures are not charged."""
    site = Site(tidy(2))
    site.submit("two", each(range(2)), [0.1, 5_000], fails={0: failures})
    site.until(lambda: site.fates["two", "failed"] == 3)
    site.wait(1)
    assert site.catalog.campaigns[0].failures[0] < 2
    return site


def test_failures_that_were_not_yet_charged_still_count():
    calm, site = (failing_beside_a_long_task(FOR_GOOD) for _ in range(2))
    site.fail_over(gap_s=1)
    for it in calm, site:
        it.until(lambda it=it: it.status("two").held)
    assert starts(site) == starts(calm) and not site.catalog.site.suspicions
    times = [run.start_s for run in site.runs if run.attempt.task == 0]
    assert times[3] - times[2] >= 24


def test_those_of_an_earlier_command_do_not():
    site = failing_beside_a_long_task(6)
    site.fail_over(gap_s=1)
    site.command(Amend(campaign="two", command=["mended"]))
    site.finish()
    site.wait(1)
    assert not site.catalog.site.suspicions


def test_nor_are_the_workers_forgotten_that_a_task_has_killed():
    site = Site(tidy(1), pools={"grid": (1, 1)})
    site.submit("one", each([0]), seconds=6_000)
    worker = site.nodes.workers[0]
    for _ in range(MAX_DEATHS):
        site.until(lambda: worker.running)
        site.wait(1)
        site.fail_over(gap_s=1)
        site.wait(60)
        worker.kill(site.now)
        worker.restart(site.now)
        site.dial()
    site.wait(600)
    assert (site.status("one").held, starts(site)[0]) == (1, MAX_DEATHS)


def with_a_bad_release() -> Site:
    site = Site(tidy(400), shares=(20, 20, 20))
    site.submit("reco", each(range(400)), fails=dict.fromkeys(range(400), FOR_GOOD))
    site.wait(6_000)
    return site


def test_a_new_leader_reads_nothing_more_for_a_campaign_whose_tasks_all_fail():
    site = with_a_bad_release()
    reads = len(site.reads)
    for _ in range(3):
        site.fail_over()
        site.wait(1_000)
    row = site.status("reco")
    assert (len(site.reads), row.open, row.why.limit) == (reads, 400, "breaker")


@pytest.mark.parametrize("cure", ["amend", "by itself", "cancel"])
def test_a_trip_of_failures_ends_under_a_new_leader_too(cure):
    site = with_a_bad_release()
    site.fail_over()
    if cure == "cancel":
        site.tell("reco", "cancel")
    else:
        site.nodes.farm.scripts["reco"].fails = [0] * 400
        if cure == "amend":
            site.command(Amend(campaign="reco", command=["mended"]))
        site.until(lambda: site.status("reco").committed > 100)
    site.wait(1)
    assert not site.catalog.site.trips
