"""A group that is half gathered stays open while room is only out of reach."""

from tests.support.productions import Works
from tests.support.step_scenes import ends_whole


def test_an_outage_closes_no_group():
    site = Works(12, pools={"grid": (1, 2)}, shares=(20, 20))
    site.head("reco", intermediate=True, seconds=100)
    site.step("merge", "reco", {"files_per_task": 12})
    site.until(lambda: site.status("reco").committed >= 2 and site.status("reco").ready > 2)
    site.set_pool("grid", False)
    node = site.nodes.storage["s2"]
    node.kill(site.now)
    site.set_pool("grid", True)
    site.wait(300)
    node.restart(site.now)
    site.dial()
    ends_whole(site)
