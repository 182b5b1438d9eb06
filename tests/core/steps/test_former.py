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
