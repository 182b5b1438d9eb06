"""Room that is kept for tasks which cannot run goes to those that can."""

import pytest

from carousel.core.catalog.records import TaskState
from carousel.core.plan.blocked import with_blocked_last
from carousel.core.plan.proof import prove
from carousel.protocol.commands import HoldCartridge, Limit
from tests.support.scheduler import FILE_BYTES, Site, each, groups, inventory, tidy
from tests.support.tight_sites import demand, finish, shares, tasks_in

POOLS = {"grid": (3, 4), "gpu": (1, 1)}


@pytest.mark.parametrize("fail_over", [False, True])
@pytest.mark.parametrize("trouble", ["cartridge", "pause", "pool"])
def test_a_sick_campaign_that_is_first_in_the_fixed_order_stops_no_other(trouble, fail_over):
    site = Site(inventory([0] * 130 + [1] * 120), shares=(33, 33, 33), pools=POOLS)
    site.command(Limit(drives=0))
    site.submit("sick", groups(range(130), 65), pools=["gpu"])
    site.command(HoldCartridge(cartridge="T0", held=trouble == "cartridge"))
    site.set_pool("gpu", up=trouble != "pool")
    if trouble == "pause":
        site.tell("sick", "pause")
    site.submit("healthy", groups(range(130, 250), 40), pools=["grid"])
    site.wait(60)
    site.command(Limit(lift=True))
    if fail_over:
        site.until(lambda: tasks_in(site, "healthy", TaskState.COMMITTED), within_s=5_000)
        site.fail_over()
    finish(site, "healthy", 5_000)
    site.command(HoldCartridge(cartridge="T0", held=False))
    site.set_pool("gpu", up=True)
    site.tell("sick", "resume")
    site.finish()
    assert set(site.reads.values()) == {1}


@pytest.mark.parametrize("retried_after", [1, 3])
def test_a_held_task_that_is_first_in_the_fixed_order_stops_no_other(retried_after):
    site = Site(tidy(220, 55), shares=(33, 33, 33))
    site.command(Limit(drives=0))
    site.submit("reco", groups(range(220), 55))
    site.engine.context.set_tasks(0, [0], TaskState.UNREADABLE, "a bad cartridge")
    site.command(Limit(lift=True))
    site.until(lambda: tasks_in(site, "reco", TaskState.COMMITTED) == retried_after, 5_000)
    site.tell("reco", "retry")
    site.fail_over()
    site.finish()


def test_the_free_room_moves_to_one_node_for_a_file_that_finds_no_gap():
    sizes = [FILE_BYTES] * 200 + [90 * FILE_BYTES] + [FILE_BYTES] * 30
    site = Site(inventory([0] * 200 + [1] * 31, sizes), shares=(100, 100, 100), pools=POOLS)
    for node in site.nodes.storage.values():
        node.most_bytes = site.cap_bytes
    site.set_pool("gpu", up=False)
    site.fail_over()
    site.submit("sick", each(range(200)), pools=["gpu"])
    site.wait(3_000)
    site.submit("healthy", each(range(200, 231)), pools=["grid"])
    finish(site, "healthy", 5_000)
    site.wait(60)
    assert shares(site) == [100] * 3


def order_beside_a_halted_campaign(others):
    plan = prove(demand(tidy(200), [groups(range(80), 2), *others], shares=(100,)))
    assert plan.fallback.campaign[0] == 0 and plan.fallback.need_bytes <= 4 * FILE_BYTES
    return with_blocked_last(plan, frozenset({0}), prove)


def test_a_sharer_gets_no_order_that_would_fill_the_buffer_for_a_halted_campaign():
    assert order_beside_a_halted_campaign([groups(range(80), 2)]) is None


def test_a_campaign_that_shares_nothing_goes_first_though_a_sharer_may_not():
    order = order_beside_a_halted_campaign([groups(range(80), 2), groups(range(80, 200), 2)])
    assert order.fallback.campaign[0] == 2 and order.fallback.need_bytes <= 4 * FILE_BYTES
