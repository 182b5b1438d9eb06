"""A group that fits one task has one task, whatever happens to the parent's tasks."""

import pytest

from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.steps import CUT, UNTOLD
from carousel.protocol.commands import Destination
from tests.support.changing_sites import correct
from tests.support.deliveries import Moving
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, tidy

ALL = {"group_by": "all"}


def sizes(site, name="total"):
    return sorted(map(len, site.given(name)))


def two_were_abandoned(reading=ALL, **parent):
    site = Works(table=tidy(6).append_column("dataset", [list("aabbbb")]))
    site.head("reco", fails={4: FOR_GOOD, 5: FOR_GOOD}, retries=0, **parent)
    site.step("total", "reco", reading)
    site.step("plot", "total")
    site.until(lambda: site.status("reco").held == 2)
    site.tell("reco", "abandon")
    site.settle()
    site.restart()
    site.nodes.farm.scripts["reco"].fails = [0] * 6
    return site


@pytest.mark.parametrize(("group_by", "wanted"), [("all", [6]), ("dataset", [2, 4])])
@pytest.mark.parametrize("stored_earlier", [False, True])
def test_retried_outputs_join_the_group_that_had_gone_on_without_them(
    group_by, wanted, stored_earlier
):
    site = two_were_abandoned({"group_by": group_by})
    if stored_earlier:
        site.catalog.campaign("total").step.closure.values[:] = UNTOLD
    site.tell("reco", "retry", [4, 5])
    site.settle()
    assert sizes(site) == wanted
    assert site.catalog.campaign("total").facts.counts[TaskState.SUPERSEDED] == 1
    assert set(site.read_by("plot")) == {f"total/{key}/out" for key in site.kept("total")}


@pytest.mark.parametrize("stored_earlier", [False, True])
def test_a_group_whose_earlier_inputs_have_gone_is_held_and_gives_no_partial_sum(stored_earlier):
    site = two_were_abandoned(intermediate=True)
    if stored_earlier:
        site.catalog.campaign("total").step.closure.values[:] = UNTOLD
    site.tell("reco", "retry", [4, 5])
    site.finish("reco")
    site.wait(100)
    row = site.status("total")
    assert (row.state, row.committed) == ("held", 0) and "--missing-inputs" in row.why.commands[0]


def test_a_sum_that_could_never_be_made_again_stands_and_the_rest_is_held():
    site = two_were_abandoned(intermediate=True)
    site.blobs = {}
    site._answer(correct(site, tidy(6), [0], retired=True))
    site.tell("reco", "retry", [4, 5])
    site.finish("reco")
    site.wait(100)
    assert (site.status("total").state, sizes(site)) == ("held", [4])
    site.tell("total", "retry")
    site.settle()
    assert sizes(site) == [2, 4]


def test_a_committed_task_stays_if_its_group_outgrows_the_limit():
    site = two_were_abandoned(ALL | {"files_per_task": 5})
    site.tell("reco", "retry", [4, 5])
    site.settle()
    assert sizes(site) == [2, 4]


def test_a_group_that_was_cut_for_its_files_is_not_formed_again():
    site = Works(3)
    site.makes["reco"] = lambda _: ["a", "b"]
    site.head("reco")
    site.step("total", "reco", ALL | {"files_per_task": 5})
    site.settle()
    assert sizes(site) == [2, 4] and not site.catalog.campaign("total").step.dissolved


@pytest.mark.parametrize("redone", [range(6), [4, 5]])
def test_outputs_that_gain_a_file_in_a_redo_join_their_group(redone):
    site = Works(6)
    site.makes["reco"] = lambda task: ["out" if task < 4 else "log"]
    site.head("reco")
    site.step("total", "reco", ALL | {"files": ["out"]})
    site.settle()
    del site.makes["reco"]
    site.redo("reco", redone)
    site.settle()
    assert sizes(site) == [6]


def test_a_sum_that_is_suspended_during_a_redo_stays_one_task():
    site = Works(6)
    site.head("reco")
    site.step("skim", "reco")
    site.step("total", "skim", ALL)
    site.settle()
    site.makes["reco"] = lambda _: ["a", "b"]
    site.redo("reco", [1])
    site.tell("total", "suspend")
    site.wait(1_000)
    site.tell("total", "resume")
    site.settle()
    assert sizes(site) == [7]


def test_a_committed_task_stays_if_its_files_leave_no_room_for_a_retried_output():
    site = Works(6)
    site.makes["reco"] = lambda _: ["a", "b"]
    site.head("reco", fails={5: FOR_GOOD}, retries=0, intermediate=True)
    site.step("total", "reco", ALL | {"files_per_task": 11})
    one_is_retried(site, 5)()
    site.settle()
    assert sizes(site) == [2, 10]


def one_is_retried(site, task):
    """Let all end without this task, and return the call that retries it."""
    site.until(lambda: site.status("reco").held)
    site.tell("reco", "abandon")
    site.settle()
    site.restart()
    site.nodes.farm.scripts["reco"].fails[task] = 0
    return lambda: (site.tell("reco", "retry", [task]), site.finish("reco"), site.wait(100))


@pytest.mark.parametrize("stored_earlier", [False, True])
def test_a_task_of_hundreds_of_files_stays_if_it_has_no_room(stored_earlier):
    site = Works(4)
    site.makes["reco"] = lambda _: [f"part{n}" for n in range(100)]
    site.head("reco", fails={3: FOR_GOOD}, retries=0)
    site.step("total", "reco", ALL | {"files_per_task": 399})
    retry = one_is_retried(site, 3)
    if stored_earlier:
        site.catalog.campaign("total").step.closure.values[:] = UNTOLD
    retry()
    assert sizes(site) == [100, 300] and not site.catalog.campaign("total").step.dissolved


@pytest.mark.parametrize("obstacle", ["retired", "cancelled"])
def test_a_later_step_s_output_stands_if_it_could_never_be_made_again(obstacle):
    site = Works(table=tidy(6).append_column("dataset", [list("aabbbb")]))
    site.head("reco", fails={5: FOR_GOOD}, retries=0, intermediate=True)
    site.step("total", "reco", {"group_by": "dataset"}, intermediate=True)
    site.step("plot", "total", ALL)
    retry = one_is_retried(site, 5)
    if obstacle == "retired":
        site.blobs = {}
        site._answer(correct(site, tidy(6), [0], retired=True))
    else:
        site.engine.context.set_phase(site.catalog.campaign("plot").id, Phase.CANCELLED)
    retry()
    assert (sizes(site, "plot"), sizes(site), site.status("total").state) == ([2], [2, 3], "held")


def test_a_cancelled_step_s_output_stands_though_only_its_destination_has_it():
    site = Moving()
    site.head("calib", fails={3: FOR_GOOD}, retries=0)
    site.step("total", "calib", ALL)
    site.step("plot", "total", destination=Destination(url="s3://out", drop=True))
    site.until(lambda: site.status("calib").held)
    site.tell("calib", "abandon")
    site.settle()
    assert site.status("plot").delivered == 1 and not site.kept("plot")
    site.engine.context.set_phase(site.catalog.campaign("plot").id, Phase.CANCELLED)
    site.nodes.farm.scripts["calib"].fails = [0] * 4
    site.tell("calib", "retry", [3])
    site.finish("calib")
    site.wait(100)
    assert (site.status("plot").committed, site.status("total").state) == (1, "held")


def split_by_an_earlier_release(reading=ALL, files=("out",)):
    site = Works(6)
    site.makes["reco"] = lambda _: files
    site.head("reco", fails={5: FOR_GOOD}, retries=0)
    site.step("total", "reco", reading)
    retry = one_is_retried(site, 5)
    site.catalog.campaign("total").step.closure.values[:] = CUT
    retry()
    site.catalog.campaign("total").step.closure.values[:] = UNTOLD
    site.restart()
    site.wait(100)
    assert len(sizes(site)) == 2  # an upgrade runs nothing that has ended
    return site


@pytest.mark.parametrize("redone", ["reco", "total"])
@pytest.mark.parametrize("fails_over", [False, True])
def test_a_redo_joins_a_group_that_an_earlier_release_split(redone, fails_over):
    site = split_by_an_earlier_release()
    site.redo(redone, [0])
    if fails_over:
        site.restart()
    site.settle()
    assert sizes(site) == [6]


@pytest.mark.parametrize("redone", ["reco", "total"])
def test_a_redo_keeps_the_tasks_of_a_group_that_an_earlier_release_rightly_cut(redone):
    site = split_by_an_earlier_release(ALL | {"files_per_task": 11}, ["a", "b"])
    site.redo(redone, [0])
    site.settle()
    assert sizes(site) == [2, 10] and not site.catalog.campaign("total").step.dissolved


def test_a_group_that_an_earlier_release_cut_for_room_ends_after_the_upgrade():
    site = Works(4)
    site.head("reco", seconds=[1, 1, 1_000, 1_000], intermediate=True)
    site.step("total", "reco", ALL)
    site.wait(500)
    total = site.catalog.campaign("total")
    builder = site.engine.scheduler.step_manager.readers[total.id].builder
    builder.was_cut_unasked = True
    builder.flush()
    builder.was_cut_unasked = False
    total.step.closure.values[:] = UNTOLD
    site.settle()
    assert sizes(site) == [2, 2]


@pytest.mark.parametrize("failover", [False, True])
def test_a_group_that_its_owner_abandoned_stays_so_until_the_step_is_retried(failover):
    site = Works(6)
    site.head("reco", fails={4: FOR_GOOD, 5: FOR_GOOD}, retries=0)
    site.step("total", "reco", ALL)
    site.step("plot", "total")
    site.tell("total", "pause")
    site.until(lambda: site.status("reco").held == 2)
    site.tell("reco", "abandon")
    site.until(lambda: site.status("total").tasks)
    site.tell("total", "abandon", [0])
    site.tell("total", "resume")
    site.nodes.farm.scripts["reco"].fails = [0] * 6
    for task in (4, 5):
        if failover:
            site.restart()
        site.tell("reco", "retry", [task])
        site.settle()
        row = site.status("total")
        assert (row.tasks, row.committed, row.abandoned) == (1, 0, 1)
    site.tell("total", "retry", [2])
    site.settle()
    assert sizes(site) == [6] and site.status("plot").committed == 1
