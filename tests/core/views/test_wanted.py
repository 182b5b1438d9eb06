"""The slots that each pool says it wants."""

import pytest

from carousel.protocol.commands import DrainWorker, Limit
from tests.support.scheduler import Site, each, tidy


def wanted(site):
    return {pool.name: pool.wanted_slots for pool in site.status().pools}


def without_workers():
    site = Site(tidy(20), pools={"grid": (1, 2), "other": (1, 2)})
    site.set_pool("grid", False)
    site.wait(1_000)
    return site


def test_files_on_their_way_count_and_then_ready_and_running_tasks():
    site = Site(tidy(20), pools={"grid": (1, 2), "other": (1, 2)})
    site.submit("all", each(range(10)), 5_000, pools=["grid"])
    site.wait(5)
    ordered = sum(visit.files for visit in site.status().tape.queue)
    assert ordered > 2 and not site.status("all").ready
    assert wanted(site) == {"grid": ordered, "other": 0}
    site.wait(1_000)
    assert (site.status("all").ready, wanted(site)["grid"]) == (8, 10)
    site.tell("all", "pause")
    site.wait(5)
    assert wanted(site)["grid"] == 2
    site.tell("all", "resume")
    site.finish()
    assert wanted(site)["grid"] == 0


def test_a_pool_with_no_worker_wants_a_slot_for_each_core_within_max_running():
    site = without_workers()
    site.submit("wide", each(range(10)), 5_000, pools=["grid"], cores=4, max_running=3)
    assert wanted(site)["grid"] >= 4
    site.wait(1_000)
    assert wanted(site) == {"grid": 12, "other": 0}


def test_short_tasks_want_few_slots():
    site = without_workers()
    site.submit("quick", each(range(20)), 1, pools=["grid"], estimate_s=1)
    site.wait(1_000)
    assert wanted(site)["grid"] == 1


def test_the_slots_of_a_drained_host_do_not_pass_for_room():
    site = Site(tidy(20), pools={"grid": (1, 16)})
    (worker,) = site.engine.scheduler.workforce.pools["grid"].workers.values()
    site.command(DrainWorker(host=worker.host.name))
    assert wanted(site)["grid"] == 0
    site.submit("few", each(range(2)), 5_000)
    site.wait(1_000)
    assert wanted(site)["grid"] > 16


@pytest.mark.parametrize("has_workers", [True, False])
def test_a_request_counts_while_it_only_waits_for_tape(has_workers):
    site = Site(tidy(6_000, 600), (640,), 2, {"grid": (1, 2)})
    site.set_pool("grid", has_workers)
    site.wait(1_000)
    site.submit("few", each(range(4)), 5_000)
    site.wait(5)
    assert not site.status("few").ready and wanted(site) == {"grid": 4}


def test_a_request_with_no_worker_wants_one_before_anything_is_ordered():
    site = Site(tidy(6_000, 600), (640,), 2, {"grid": (1, 2)})
    site.set_pool("grid", False)
    site.wait(1_000)
    site.command(Limit(drives=0))
    site.submit("few", each(range(4)), 5_000)
    site.wait(5)
    assert not site.status().buffer.files and wanted(site) == {"grid": 1}


def test_a_campaign_that_has_yielded_wants_the_worker_with_which_it_returns():
    site = Site(tidy(600), pools={"grid": (2, 4), "other": (2, 4)})
    site.command(Limit(yield_after_s=100))
    site.submit("guest", each(range(600)), pools=["grid"])
    site.submit("host", each(range(600)), pools=["other"])
    site.wait(300)
    site.set_pool("grid", False)
    site.finish("host")
    assert (site.status("guest").state, wanted(site)["grid"]) == ("aside", 1)
    site.tell("guest", "pause")
    assert wanted(site)["grid"] == 0


def test_deferred_tasks_want_the_worker_that_their_later_sweep_needs():
    site = without_workers()
    site.submit("all", each(range(2)), pools=["grid"])
    site.tell("all", "defer", tasks=[0, 1])
    site.wait(1_000)
    assert (site.status("all").deferred, wanted(site)["grid"]) == (2, 1)
    site.set_pool("grid", True)
    site.finish()
