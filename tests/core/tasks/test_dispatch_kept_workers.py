"""Lesser tasks may use a worker that is kept for a wide one, but not for ever."""

import pytest

from carousel.core.catalog.records import TaskState
from tests.support.scheduler import each
from tests.support.tight_sites import FOR_EVER_S, finish, tasks_in, with_cores


def commits(site, name):
    return tasks_in(site, name, TaskState.COMMITTED)


@pytest.mark.parametrize(("one_in", "longest_s"), [(8, 50), (300, 400)])
def test_a_tail_of_long_tasks_does_not_starve_an_urgent_wide_one(one_in, longest_s):
    site = with_cores(8)
    seconds = [1 if task % one_in else longest_s for task in range(20_000)]
    site.submit("small", each([0] * len(seconds)), seconds, cores=1)
    site.until(lambda: commits(site, "small") > 2 * one_in + 60)
    site.submit("wide", each([0]), 1, cores=8, priority=3)
    finish(site, "wide", 3 * longest_s + 10)
    assert site.catalog.campaign("small").unfinished


def test_a_task_that_hangs_in_the_gap_does_not_leave_the_worker_idle():
    site = with_cores(8)
    site.submit("first", each([0]), 500, cores=1)
    site.until(lambda: site.runs)
    site.submit("wide", each([0]), cores=8, priority=3)
    site.wait(100)
    site.submit("hung", each([0]), FOR_EVER_S, cores=1)
    finish(site, "first", 500)
    assert len(site.runs) == 2
    site.submit("short", each([0] * 20), cores=1)
    finish(site, "short", 1_000)
