"""A group with no limit is one task, or else its step is held with the remedy."""

import pytest

from carousel.core.catalog.steps import CUT
from carousel.errors import BadInput
from tests.support.expected_failures import known, need
from tests.support.productions import Works
from tests.support.scheduler import FOR_GOOD, tidy

ALL = {"group_by": "all"}
LIMIT = "carousel amend total --files-per-task 1000"


def sizes(site, name="total"):
    return sorted(map(len, site.given(name)))


def making(counts, datasets=None, **spec):
    """Return a site whose campaign `reco` writes so many files in each task."""
    site = Works(
        table=tidy(len(counts)).append_column("dataset", [datasets or ["a"] * len(counts)])
    )
    site.makes["reco"] = lambda task: [f"part{n}" for n in range(counts[task])]
    site.head("reco", **spec)
    return site


def test_a_group_of_exactly_the_most_files_is_one_task():
    site = making([500, 500])
    site.step("total", "reco", ALL)
    site.settle()
    assert sizes(site) == [1_000] and site.status("total").why.message == "it has finished"


@pytest.mark.parametrize(("counts", "parts"), [([600, 401], [401, 600]), ([1_001], [1, 1_000])])
def test_a_larger_group_is_held_until_its_owner_sets_a_limit(counts, parts):
    site = making(counts)
    site.step("total", "reco", ALL)
    site.step("plot", "total")
    site.finish("reco")
    for _ in range(2):
        site.wait(100)
        row = site.status("total")
        assert (row.state, row.tasks, row.why.commands) == ("held", 0, [LIMIT])
        assert site.status("plot").state == "held"
        site.restart()
    site.amend("total", files_per_task=1_000)
    site.settle()
    assert sizes(site) == parts


def test_other_groups_go_on_and_the_owner_is_told_early():
    site = making([1_001, 2, 2], list("abc"), seconds=[900, 900, 1_500], estimate_s=1_500)
    site.step("total", "reco", {"group_by": "dataset"})
    site.until(lambda: site.status("total").committed)
    row = site.status("total")
    assert (row.state, row.committed) == ("running", 1)
    assert "the group of 'a'" in row.why.message and LIMIT in row.why.message
    site.finish("reco")
    site.wait(100)
    assert (site.status("total").state, sizes(site)) == ("held", [2, 2])


def test_a_group_that_outgrows_its_committed_task_gets_no_second_one():
    site = making([999, 2], fails={1: FOR_GOOD}, retries=0)
    site.step("total", "reco", ALL)
    site.until(lambda: site.status("reco").held)
    site.tell("reco", "abandon")
    site.settle()
    site.nodes.farm.scripts["reco"].fails = [0, 0]
    site.tell("reco", "retry", [1])
    site.finish("reco")
    site.wait(100)
    assert (site.status("total").state, sizes(site)) == ("held", [999])
    site.amend("total", files_per_task=1_000)
    site.settle()
    assert sizes(site) == [2, 999]


def test_a_redo_that_makes_fewer_files_ends_the_hold():
    site = making(counts := [600, 600])
    site.step("total", "reco", ALL)
    site.finish("reco")
    site.wait(100)
    counts[1] = 3
    site.redo("reco", [1])
    site.settle()
    assert sizes(site) == [603]


def in_a_small_area(table=None, reading=ALL):
    site = Works(30, table)
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 30
        node.set_full(False)
    site.wait(10)
    site.head("reco", intermediate=True)
    site.step("total", "reco", reading)
    return site


@known("the parent's order takes no account of a step's groups")
def test_groups_that_each_fit_the_area_end_however_they_lie_on_tape():
    def state(datasets):
        table = tidy(30).append_column("dataset", [datasets])
        site = in_a_small_area(table, {"group_by": "dataset"})
        site.wait(20_000)
        return site.status("total").state

    datasets = list("abcdefghij" * 3)
    need(state(sorted(datasets)) == "done")
    assert state(datasets) == "done"


@pytest.mark.parametrize("remedy", ["room", "keep", "limit"])
def test_a_group_with_no_room_to_wait_is_held(remedy):
    site = in_a_small_area()
    for _ in range(2):
        site.wait(3_000)
        row = site.status("total")
        assert (row.state, row.tasks, site.status("reco").state) == ("held", 0, "held")
        assert row.why.commands == ["carousel amend reco --no-intermediate", LIMIT]
        site.restart()
    for node in site.nodes.storage.values() if remedy == "room" else ():
        node.output_limit_bytes = 1_000
        node.set_full(False)
    if remedy == "keep":
        site.amend("reco", intermediate=False)
    elif remedy == "limit":
        site.amend("total", files_per_task=1_000)
    site.settle()
    assert sum(sizes(site)) == 30 and (len(sizes(site)) > 1) == (remedy == "limit")


def test_a_step_in_which_an_earlier_release_cut_a_group_goes_on_and_says_so():
    site = making([1_000, 600, 600], seconds=[1, 2_000, 2_000], estimate_s=2_000)
    site.step("total", "reco", ALL)
    total = site.catalog.campaign("total")
    site.engine.scheduler.step_manager.readers[total.id].builder.was_cut_unasked = True
    site.until(lambda: site.status("total").committed)
    assert total.step.closure.values.tolist() == [CUT]
    site.restart()
    site.settle()
    assert sizes(site) == [600, 600, 1_000] and "partial" in site.status("total").why.message


@pytest.mark.parametrize("name", ["reco", "each"])
def test_only_a_step_with_groups_takes_a_new_limit(name):
    site = making([1])
    site.step("each", "reco")
    refusal = site.amend(name, files_per_task=2)
    assert isinstance(refusal, BadInput) and "Only a step with `group_by`" in str(refusal)
