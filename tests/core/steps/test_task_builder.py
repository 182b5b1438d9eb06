"""A step's task waits for all its inputs while they may yet come."""

import numpy as np
import pytest

from tests.support.productions import Works
from tests.support.scheduler import tidy
from tests.support.step_scenes import ends_whole


def half_redone(**site):
    site = Works(12, pools={"grid": (1, 2)}, **site)
    site.head("reco", intermediate=True)
    site.step("merge", "reco", {"files_per_task": 12})
    site.settle()
    site.redo("reco", list(range(12)), seconds=100)
    site.until(lambda: site.status("fix").committed >= 2 and site.status("fix").ready > 2)
    return site


def test_an_outage_is_no_lack_of_room():
    site = half_redone(shares=(20, 20))
    site.set_pool("grid", False)
    node = site.nodes.storage["s2"]
    node.kill(site.now)
    site.set_pool("grid", True)
    site.wait(300)
    node.restart(site.now)
    site.dial()
    ends_whole(site)


def test_what_a_cancelled_redo_has_left_is_waited_for():
    site = half_redone()
    site.tell("fix", "cancel")
    site.wait(300)
    assert site.status("merge").unreadable == 1
    site.redo("reco", np.flatnonzero(site.catalog.campaign("fix").state == 0).tolist(), "again")
    ends_whole(site)


@pytest.mark.parametrize("skim", [{}, {"files_per_task": 2}, {"files": ["out"]}])
def test_a_dataset_passes_all_steps_while_another_has_not_passed_the_first(skim):
    table = tidy(6).append_column("dataset", [["early"] * 5 + ["late"]])
    site = Works(table=table)
    site.makes["reco"] = lambda task: ["other" if task == 4 else "out"]
    site.head("reco", seconds=[30, 30, 30, 30, 50, 130], estimate_s=130)
    site.step("skim", "reco", skim)
    site.step("thin", "skim")
    site.step("merge", "thin", {"files_per_task": 100})
    site.until(lambda: site.status("merge").committed)
    assert site.status("reco").committed == 5
    site.settle()
    assert site.status("merge").tasks == 2


def ranges_of_four_files(**spec):
    """Each file has two tasks, and the last file is a dataset by itself."""
    site = Works(table=tidy(4).append_column("dataset", [["early"] * 3 + ["late"]]))
    site.head("reco", [[file] for file in (0, 1, 2, 3) * 2], **spec)
    return site


@pytest.mark.parametrize(
    ("reading", "groups"),
    [
        ({"group_by": "input"}, ["04", "15", "26", "37"]),
        ({"group_by": "dataset"}, ["012456", "37"]),
        ({"group_by": "all"}, ["01234567"]),
    ],
)
def test_a_task_reads_a_whole_group(reading, groups):
    site = ranges_of_four_files()
    site.step("sum", "reco", reading)
    site.until(lambda: site.status("reco").committed)
    site.restart()
    site.settle()
    read = ["".join(path.split("/")[1][1:] for path in paths) for paths in site.given("sum")]
    assert sorted(read) == groups


def test_a_limit_cuts_a_group_that_spans_datasets():
    site = ranges_of_four_files()
    site.step("sum", "reco", {"group_by": "all", "files_per_task": 7})
    site.settle()
    assert list(map(len, site.given("sum"))) == [7, 1]


def test_a_dataset_is_summed_early_after_a_step_that_groups_by_input():
    site = ranges_of_four_files(seconds=[30] * 7 + [130], estimate_s=130)
    site.step("join", "reco", {"group_by": "input"})
    site.step("sum", "join", {"group_by": "dataset"})
    site.until(lambda: site.status("sum").committed)
    assert (site.status("reco").committed, len(site.given("sum")[0])) == (7, 3)
