"""A step's task waits for all its inputs while they may yet come."""

import numpy as np

from tests.support.productions import Works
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
