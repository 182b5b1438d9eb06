"""Staged files keep their claims, and the buffer keeps to a cap or a limit that is lowered."""

from dataclasses import replace

import pytest

from carousel.protocol.commands import Amend, Limit
from tests.support.changing_sites import correct, start
from tests.support.scheduler import FILE_BYTES, Site, each, groups, inventory, tidy
from tests.support.tight_sites import COLUMNS, ROWS


def paused(site, name, tasks):
    site.submit(name, tasks, seconds=5_000, may_step_aside=True)
    site.until(lambda: site.status(name).running)
    site.wait(300)
    site.tell(name, "pause")


@pytest.mark.parametrize("width", [1, 2])
def test_a_stalled_campaign_does_not_stand_aside_for_one_that_has_room(width):
    site = Site(tidy(40))
    paused(site, "mine", groups(range(4), width))
    site.submit("other", groups(range(20, 40), width))
    site.finish("other")
    assert site.catalog.campaigns[0].active and site.used_bytes >= 4 * FILE_BYTES


@pytest.mark.parametrize("queued_first", [False, True])
def test_only_the_campaign_whose_room_is_lacking_stands_aside(queued_first):
    site = Site(tidy(100), shares=(24,), pools={"grid": (3, 8)})
    paused(site, "small", [[90, 91]])
    site.submit("rows", ROWS, seconds=5_000, may_step_aside=True)
    site.wait(600)
    if not queued_first:
        site.tell("rows", "pause")
    site.submit("columns", COLUMNS)
    if queued_first:
        site.wait(600)
        assert [campaign.active for campaign in site.catalog.campaigns] == [True, True, False]
        site.tell("rows", "pause")
    site.until(lambda: not site.catalog.campaign("columns").unfinished, within_s=3_000)
    assert [campaign.active for campaign in site.catalog.campaigns[:2]] == [True, False]


def test_no_read_rests_on_a_correction_that_is_not_durable():
    """The next leader would delete the copy, or take it for the file as it was listed before."""
    site, table = start(1)
    site.submit("one", each([0]), seconds=5_000)
    site.wait(10)
    site.depose()
    correct(site, table, [0], size=FILE_BYTES // 2)
    site.wait(500)
    nodes = site.nodes.storage.values()
    assert [copy.size for node in nodes for copy in node.staged.values()] == [FILE_BYTES]


def unevenly_filled():
    """Two nodes hold 9 kB each, and the third nothing."""
    sizes = [9 * FILE_BYTES] * 2 + [FILE_BYTES] * 40
    site = Site(inventory([0] * 2 + [1] * 40, sizes), shares=(40, 40, 40), pools={"grid": (4, 8)})
    site.submit("first", each([0, 1]), seconds=5_000)
    site.until(lambda: site.status("first").running == 2)
    return site


def most_used_bytes(site):
    seen = []
    site.submit("second", each(range(2, 42)), seconds=500)
    second = site.catalog.campaign("second")
    site.until(lambda: seen.append(site.used_bytes) or not second.unfinished)
    return max(seen)


@pytest.mark.parametrize("cap", [18, 20])
def test_a_cap_that_is_lowered_is_not_passed_while_a_node_holds_more_than_its_share(cap):
    site = unevenly_filled()
    site.nodes.scenario = replace(site.nodes.scenario, cap_bytes=cap * FILE_BYTES)
    site.fail_over()
    assert most_used_bytes(site) <= cap * FILE_BYTES


def test_a_limit_is_not_passed_while_a_node_holds_more_than_its_part():
    site = unevenly_filled()
    site.command(Limit(buffer_bytes=20 * FILE_BYTES))
    assert most_used_bytes(site) <= 20 * FILE_BYTES


@pytest.mark.parametrize("fail_over", [False, True])
@pytest.mark.parametrize("verb", ["pause", "amend"])
def test_attempts_that_wait_on_a_worker_between_two_links_are_taken_back(verb, fail_over):
    site = Site(tidy(20), pools={"grid": (1, 4)})
    site.submit("all", each(range(20)), seconds=1_000)
    (worker,) = site.nodes.workers
    site.until(lambda: worker.waiting)
    worker.disconnect()
    if fail_over:
        worker.alive = False
        site.fail_over()
        worker.alive = True
    if verb == "pause":
        site.tell("all", "pause")
    else:
        site.command(Amend(campaign="all", command=["mended"]))
    site.dial()
    site.wait(1_500)
    assert {run.attempt.revision for run in site.runs[4:]} == ({2} if verb == "amend" else set())
