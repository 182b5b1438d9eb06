"""A step's priority and deadline count for slots as any campaign's do."""

import pytest

from carousel.core.catalog.records import TaskState
from carousel.protocol import commands as c
from tests.support.productions import Works

TASKS, RUN_S, SLOTS, COMMITS = 100, 20, 4, 40


def committed(site, *names):
    return sum(site.catalog.campaign(name).facts.counts[TaskState.COMMITTED] for name in names)


def with_a_rival(on_tape=True, done=TASKS, **reco):
    """A rival of priority 1 has every slot."""
    site = Works(TASKS, pools={"grid": (SLOTS, 1)}, drives=4)
    site.head("reco", seconds=1, fails=dict.fromkeys(range(done, TASKS), 99), **reco)
    site.until(lambda: committed(site, "reco") == done)
    if on_tape:
        site.head("rival", seconds=RUN_S, priority=1)
    else:
        site.step("rival", "reco", seconds=RUN_S, priority=1)
    site.until(lambda: committed(site, "rival") >= 2 * SLOTS)
    return site


@pytest.fixture(params=[True, False], ids=["on tape", "a step"])
def site(request):
    return with_a_rival(request.param)


def share(site):
    """The step's part of the next commits."""
    before = committed(site, "step", "rival")
    site.until(lambda: committed(site, "step", "rival") >= before + COMMITS)
    return committed(site, "step") / COMMITS


@pytest.mark.parametrize(("priority", "least", "most"), [(2, 0.75, 1), (1, 0.3, 0.6), (0, 0, 0.2)])
def test_a_step_gets_slots_by_its_priority(site, priority, least, most):
    site.step("step", "reco", seconds=RUN_S, priority=priority)
    assert least <= share(site) <= most


def test_an_amended_priority_counts(site):
    site.step("step", "reco", seconds=RUN_S)
    site.command(c.Amend(campaign="step", priority=2))
    assert share(site) >= 0.75


def test_a_step_goes_first_to_meet_its_deadline(site):
    deadline = site.now + 1.3 * TASKS * RUN_S / SLOTS
    site.step("step", "reco", seconds=RUN_S, estimate_s=RUN_S, deadline=deadline)
    site.until(lambda: committed(site, "step") == TASKS)
    assert site.now <= deadline


@pytest.mark.parametrize(("intermediate", "least", "most"), [(True, 0.75, 1), (False, 0, 0.2)])
def test_a_step_ranks_as_high_as_a_campaign_that_it_paces(intermediate, least, most):
    site = with_a_rival(done=TASKS - 1, priority=2, intermediate=intermediate)
    site.step("step", "reco", seconds=RUN_S)
    assert least <= share(site) <= most


def test_a_campaign_that_has_ended_lifts_no_step():
    site = with_a_rival(priority=2, intermediate=True)
    site.step("step", "reco", seconds=RUN_S)
    assert share(site) <= 0.2
