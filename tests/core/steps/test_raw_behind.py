"""A parent commits nothing, and no command is answered, while a step's claims are on their way."""

import pytest

from carousel.core.catalog.records import TaskState
from carousel.protocol.commands import HoldCartridge, Limit
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, each, groups, tidy

FILES, RAW = 12, {"with_raw": True}
WHOLE = RAW | {"group_by": "all"}


def production(reading=WHOLE, width=1, **parent):
    site = Works(table=tidy(FILES + 1, FILES), shares=(100, 100, 100))
    site.head("calib", groups(range(FILES), width), **parent)
    site.step("reco", "calib", reading)
    site.planning_s = 40
    return site


def test_a_small_redo_waits_for_the_plan_that_lets_its_step_in():
    site = production(RAW, width=2)
    site.settle()
    site.planning_s = 500
    site.redo("calib", [0, 1], seconds=1)
    site.settle()
    assert site.reads.total() == FILES + 4


def test_a_redo_waits_for_its_step_while_a_new_leader_waits_for_workers():
    site = production(RAW)
    site.settle()
    site.planning_s = 0
    site.head("other", [[FILES]], seconds=1_000)
    site.fail_over()
    site.engine.scheduler.workforce.awaited_until = lambda until=site.now + 500: until
    site.redo("calib", [0, 1], seconds=1)
    site.settle()
    assert site.reads.total() == FILES + 1 + 2


@pytest.mark.parametrize(("away", "back"), [("suspend", "resume"), ("abandon", "retry")])
@pytest.mark.parametrize("fails_over", [False, True])
def test_a_parent_that_comes_back_waits_for_its_step(away, back, fails_over):
    site, tasks = production(), list(range(FILES)) if away == "abandon" else None
    site.tell("calib", away, tasks)
    site.wait(1_000)
    site.reads.clear()
    site.planning_s = 500
    site.tell("calib", back, tasks)
    if fails_over:
        site.restart()
    site.settle()
    assert site.reads.total() == FILES


@pytest.mark.parametrize("fault", [None, "links", "leader"])
def test_the_results_of_running_attempts_wait_too_and_none_runs_twice(fault):
    site = production(seconds=1_000)
    site.until(lambda: len(site.runs) == FILES)
    site.tell("calib", "abandon", [0])
    site.wait(100)
    site.planning_s = 1_500
    site.tell("calib", "retry", [0])
    site.wait(1_000)
    assert not site.status("calib").committed
    if fault == "leader":
        site.restart()
    elif fault:
        for node in site.nodes:
            node.disconnect()
        site.dial()
    site.settle()
    assert (site.reads.total(), len(site.runs)) == (FILES + 1, FILES + 2)


def test_a_parent_waits_from_the_supplier_s_end_until_the_step_is_let_in():
    site = Works(table=tidy(FILES + 1, FILES), shares=(100, 100, 100))
    site.command(HoldCartridge(cartridge="T1"))
    site.head("calib", each(range(FILES)))
    site.step("reco", "calib", WHOLE | {"shared": [f"/raw/{FILES}"]})
    site.wait(300)
    site.planning_s = 500
    site.command(HoldCartridge(cartridge="T1", held=False))
    site.settle()
    assert site.reads.total() == FILES + 1


@pytest.mark.parametrize("planning_s", [10, 500])
def test_the_redo_of_a_step_is_answered_with_its_claims_or_says_that_it_has_none(planning_s):
    site = production()
    site.settle()
    site.planning_s = planning_s
    answer = site.redo("reco", [0])
    has_claims = site.catalog.files.claims[:FILES].all()
    assert has_claims == (planning_s == 10) == ("tasks of reco are queued" not in answer.message)


def test_a_group_with_a_held_task_gets_its_claims_back():
    site = production(fails={0: FOR_GOOD}, retries=0)
    site.until(lambda: site.status("calib").held)
    site.tell("calib", "suspend")
    site.wait(1_000)
    site.reads.clear()
    site.tell("calib", "resume")
    site.wait(2_000)
    assert site.catalog.campaign("reco").state[0] == TaskState.UNREADABLE
    site.nodes.farm.scripts["calib"].fails[0] = 0
    site.tell("calib", "retry")
    site.settle()
    assert site.reads.total() == FILES


@pytest.mark.parametrize("is_queued", [False, True], ids=["the same leader", "a new leader"])
def test_a_parent_commits_whether_or_not_its_step_can_be_booked_while_tape_is_away(is_queued):
    site = Works(4, shares=(400, 400, 400))
    site.head("calib", seconds=1_000)
    site.step("reco", "calib", WHOLE)
    site.until(lambda: len(site.runs) == 4)
    site.tell("calib", "abandon", [0])
    for node in site.nodes:
        if node.name == "tape":
            node.disconnect()
            node.alive = False
    if is_queued:
        site.restart()
    site.wait(30)
    asked_at = site.now
    assert is_queued == ("tasks of reco are queued" in site.tell("calib", "retry", [0]).message)
    assert is_queued == (site.catalog.campaign("reco").state[0] == TaskState.DEFERRED)
    assert site.now < asked_at + 5
    site.wait(1_200)
    assert site.status("calib").committed == 3


def test_a_parent_commits_under_a_new_leader_that_has_no_tape_service_to_plan_with():
    site = production(seconds=1_000)
    site.until(lambda: len(site.runs) == FILES)
    site.tell("calib", "abandon", [0])
    site.command(Limit(drives=0))
    site.planning_s = 500
    site.tell("calib", "retry", [0])
    tape = next(node for node in site.nodes if node.name == "tape")
    site.planning_s, tape.alive = 0, False
    site.restart()
    site.command(Limit(lift=True))
    site.wait(1_500)
    assert site.status("calib").committed == FILES - 1
    tape.alive = True
    site.dial()
    site.settle()
