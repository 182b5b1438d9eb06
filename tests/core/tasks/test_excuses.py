"""A campaign whose tasks lack an excuse stops, and goes on after one `amend`."""

import pytest

from carousel.core.catalog.records import TaskState
from carousel.core.tasks.blame import BREAKER_TASKS, QUICK_PROBES
from tests.support.failing_pilots import broken
from tests.support.productions import Works

LINE = ["rm:1", "which:1x2"]


def stopped(tasks, **spec):
    """Return a site with a campaign that has failed every task, and whose tasks would pass now."""
    site = Works(tasks, events=broken("reco", 0, 10**9), pools={"grid": (2, 2)})
    site.head("reco", **spec)
    site.until(lambda: (now := site.status("reco")).ending or now.why.limit == "breaker")
    site.nodes.farm.scripts["reco"].broken.clear()
    return site


@pytest.mark.parametrize("retries", [0, 2])
@pytest.mark.parametrize("tasks", [1, 5, 200])
def test_it_goes_on_after_one_amend_with_all_its_retries(tasks, retries):
    site = stopped(tasks, retries=retries)
    assert len(site.runs) <= 2 * (BREAKER_TASKS + QUICK_PROBES)
    site.amend("reco", may_fail=LINE)
    assert not site.catalog.campaign("reco").failures.any()
    site.finish("reco")
    assert site.status("reco").committed == tasks


@pytest.mark.parametrize("may_fail", [[], ["which:1x1"], ["which:1x2"]])
def test_no_held_task_runs_again_unless_more_is_excused(may_fail):
    site = stopped(3, may_fail=LINE)
    site.amend("reco", may_fail=may_fail)
    assert site.catalog.campaign("reco").facts.counts[TaskState.HELD] == 3


def test_a_steps_held_tasks_run_again_too():
    site = Works(3)
    site.head("reco")
    site.step("skim", "reco", fails=dict.fromkeys(range(3), 1), retries=0)
    site.until(lambda: site.status("skim").held == 3)
    assert "3 held tasks of skim will run again" in site.amend("skim", may_fail=LINE).message
    site.finish("skim")
