"""Some tasks need the room of a node that a new leader has not heard, and others do not."""

import pytest

from tests.support.scheduler import each, groups
from tests.support.tight_sites import EARLY, unheard_beside


@pytest.mark.parametrize(("files", "within_s"), [(10, 500), (60, 2_000)])
def test_a_new_leader_reads_for_tasks_that_fit_without_a_node_that_it_has_not_heard(
    files, within_s
):
    site = unheard_beside(groups(range(50, 50 + files), 2))
    site.wait(within_s)
    assert site.status("small").committed == files // 2
    assert site.status("wide").why.blockers == ["s3"]


def test_nothing_is_read_that_would_stay_for_a_task_which_needs_that_node():
    site = unheard_beside([[40, 50], [51, 52]], seconds=5_000)
    site.submit("single", each([1, 41, 53]))
    site.wait(2_000)
    assert site.reads.keys() == {51, 52, 53}


@pytest.mark.parametrize("leader", ["the same", "another"])
def test_an_order_fits_beside_what_the_node_brings_back_however_far_those_tasks_got(leader):
    """The early files leave the first task of `wide` no room to spare."""
    site = unheard_beside(groups(range(50, 60), 2), EARLY, seconds=1_000)
    node = site.nodes.storage["s3"]
    assert node.staged
    site.until(lambda: site.status("small").running == 5, within_s=500)
    node.restart(site.now)
    site.fail_over() if leader == "another" else site.dial()
    site.wait(30)
    assert site.engine.scheduler.steering.plan.fallback.fixed
    site.finish()
    assert set(site.reads.values()) == {1}


def test_nothing_is_read_for_a_paused_campaign_with_the_room_of_one_that_needs_that_node():
    site = unheard_beside(groups(range(60, 84), 2), paused=True, width=26)
    site.wait(500)
    site.nodes.storage["s3"].restart(site.now)
    site.dial()
    site.wait(2_000)
    assert site.status("wide").committed == 2


def test_a_campaign_that_is_resumed_meanwhile_is_read_for():
    site = unheard_beside(groups(range(50, 60), 2), paused=True)
    site.wait(500)
    site.tell("small", "resume")
    site.wait(500)
    assert site.status("small").committed == 5
