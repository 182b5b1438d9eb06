"""What a command has answered holds under the next leader."""

import pytest

from carousel.core.catalog.records import TaskState
from tests.support.scheduler import FILE_BYTES, Site, each, inventory, tidy

CHAIN = [[0, 4, 5, 6], [0, 1, 2, 3], [1, 7, 8, 9]]  # its middle task leaves no room for the others


def given_up(tasks) -> Site:
    """All have failed in their later sweep too, and would succeed now."""
    site = Site(tidy(10), shares=(4,))
    site.set_pool("grid", False)
    site.submit("reco", tasks, seconds=500)
    context = site.engine.context
    context.set_tasks(0, range(len(tasks)), TaskState.DEFERRED, "out of retries")
    site.engine.scheduler.preemption.sweep_begun(site.engine.scheduler.queues.all[0])
    site.set_pool("grid", True)
    site.wait(1_000)
    assert site.status("reco").state == "held"
    return site


def await_workers(site: Site) -> None:
    site.until(lambda: site.runs)
    site.set_pool("grid", False)
    site.fail_over()
    site.wait(1)


def test_a_retry_that_waits_for_room_outlasts_a_leader_that_awaited_workers():
    site = given_up(CHAIN)
    site.tell("reco", "retry", [1])
    await_workers(site)
    assert "2 must wait for room" in site.tell("reco", "retry").message
    assert site.engine.scheduler.awaits_workers
    site.fail_over()
    site.set_pool("grid", True)
    site.finish()
    assert site.status("reco").committed == 3


def test_the_sweep_that_defer_gives_outlasts_such_a_leader():
    site = given_up(each([0]))
    site.tell("reco", "retry")
    await_workers(site)
    site.tell("reco", "defer", [0])
    site.fail_over()
    site.set_pool("grid", True)
    site.finish()
    assert site.status("reco").committed == 1


def test_a_retry_that_waits_for_room_gives_no_sweep_to_other_tasks():
    site = given_up([*CHAIN, [9]])
    site.tell("reco", "retry", [1])
    site.until(lambda: site.runs)
    assert "2 must wait for room" in site.tell("reco", "retry", [0, 2]).message
    site.wait(10_000)
    assert (site.status("reco").committed, site.status("reco").deferred) == (3, 1)


@pytest.mark.parametrize("suspended", [False, True])
def test_retried_tasks_run_when_room_comes_and_not_after_all_others(suspended):
    site = Site(inventory([0] * 11, [FILE_BYTES] * 10 + [1]), shares=(4.4,))
    site.set_pool("grid", False)
    site.submit("reco", [*CHAIN, [10]], seconds=[500, 500, 500, 50_000])
    site.tell("reco", "abandon", [0, 2])
    site.set_pool("grid", True)
    site.until(lambda: len(site.runs) == 2)
    assert "2 must wait for room" in site.tell("reco", "retry", [0, 2]).message
    if suspended:
        site.tell("reco", "suspend")
    site.fail_over()
    site.tell("reco", "resume")
    site.until(lambda: site.status("reco").committed == 3, within_s=20_000)
