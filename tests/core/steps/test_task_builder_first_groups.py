"""When a group that has yet to form a task waits, and when it stops waiting."""

import numpy as np
import pytest

from carousel.core.catalog import records as r
from tests.support.node_faults import complain
from tests.support.productions import Works
from tests.support.step_scenes import ends_whole


def after_a_cancelled_redo():
    site = Works(12, pools={"grid": (1, 2)})
    site.head("reco", seconds=100)
    site.step("merge", "reco", {"files_per_task": 12})
    site.until(lambda: site.kept("reco"))
    site.redo("reco", keys := site.kept("reco")[:1], seconds=10**6)
    site.tell("fix", "cancel")
    site.wait(3_000)
    return site, keys


@pytest.mark.parametrize("restart", [False, True])
def test_a_group_waits_for_what_a_cancelled_redo_has_left(restart):
    site, keys = after_a_cancelled_redo()
    if restart:
        site.restart()
        site.wait(100)
    row = site.status("merge")
    assert (row.tasks, row.ending) == (0, "held") and "redo reco" in row.why.commands[0]
    site.redo("reco", keys, "again")
    ends_whole(site)


def test_it_goes_on_without_what_a_redo_has_abandoned():
    site, keys = after_a_cancelled_redo()
    site.redo("reco", keys, "again", seconds=10**6)
    again = site.catalog.campaign("again")
    site.engine.context.set_tasks(again.id, np.array([0]), r.TaskState.ABANDONED, "by the owner")
    site.settle()
    assert list(map(len, site.given("merge"))) == [11]
    assert site.status("merge").ending == "incomplete"


def test_a_node_that_is_cut_off_from_its_callers_is_waited_for_only_during_its_grace():
    site = Works(200)
    for node in site.nodes.storage.values():
        node.output_limit_bytes = 100
    site.fail_over()
    site.wait(10)
    complain(site, site.nodes.workers, "s2")
    site.head("reco", intermediate=True)
    site.step("merge", "reco", {"files_per_task": 200})
    site.wait(20_000)
    assert [node.name for node in site.status().storage if node.state == "away"] == ["s2"]
    assert site.status("reco").committed == 200 and site.status("merge").ending == "complete"
