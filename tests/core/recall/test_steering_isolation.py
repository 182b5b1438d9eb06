"""A sick sharer delays only the tasks that share its files, and costs the others few mounts."""

from carousel.protocol.commands import Limit
from tests.support.scheduler import FOR_GOOD, Site, each, groups, tidy

FILES, HUNG_S = 240, 10**7
POOLS = {"grid": (3, 4), "sick": (10, 8)}


def unshared_left(site, tasks, shared):
    state = site.catalog.campaign("healthy").state
    return [its for task, its in enumerate(tasks) if not state[task] and shared.isdisjoint(its)]


def test_a_sweep_passes_a_linked_sharer_whose_window_is_full_of_hung_tasks():
    site, shared = Site(tidy(FILES, 30), pools=POOLS), range(FILES // 2)
    site.submit("sick", groups(shared, 4), HUNG_S, pools=["sick"])
    site.wait(3_000)
    site.submit("healthy", tasks := each(range(FILES)), pools=["grid"])
    site.wait(3_000)
    assert not unshared_left(site, tasks, set(shared))


def test_a_sweep_passes_a_linked_sharer_that_has_lost_its_workers():
    site, shared = Site(tidy(600, 30), (12, 12, 12), pools=POOLS), range(0, 600, 5)
    site.submit("healthy", tasks := groups(range(200, 600), 4), pools=["grid"])
    site.wait(100)
    site.submit("sick", groups(shared, 4), pools=["sick"])
    site.wait(100)
    site.set_pool("sick", up=False)
    site.wait(3_000)
    assert not unshared_left(site, tasks, set(shared))


def test_a_sweep_does_not_fill_the_buffer_with_a_sharers_hung_tasks():
    site, shared = Site(tidy(FILES, 30), (12, 12, 12), pools=POOLS), range(0, FILES, 5)
    site.submit("sick", each(shared), HUNG_S, pools=["sick"])
    site.submit("healthy", tasks := each(range(FILES)), pools=["grid"])
    site.wait(4_000)
    assert not unshared_left(site, tasks, set(shared))


def test_drives_that_wait_for_room_do_not_trade_cartridges():
    site, tasks = Site(tidy(600, 100), pools=POOLS), groups(range(600), 2)
    site.command(Limit(yield_after_s=1_000))
    site.submit("sick", tasks, fails=dict.fromkeys(range(3, 300, 10), FOR_GOOD))
    site.submit("healthy", tasks)
    site.finish("healthy")
    assert len(site.mounts) <= 16  # for 6 cartridges


def test_a_pool_that_has_its_campaigns_name_is_named():
    site = Site(tidy(20), pools=POOLS)
    site.set_pool("sick", up=False)
    site.submit("sick", each(range(20)), pools=["sick"])
    site.wait(100)
    assert site.status("sick").why.blockers == ["sick"]
