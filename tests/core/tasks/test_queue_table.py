"""A finished campaign has no queue in memory, and can still be asked about."""

import gc

from tests.support.scheduler import Site, each, tidy


def test_only_campaigns_that_may_run_have_queues_before_and_after_a_failover():
    site = Site(tidy(20))
    site.submit("done", each(range(10)))
    site.until(lambda: site.catalog.campaign("done").ended)
    site.submit("paused", each(range(10, 20)))
    site.tell("paused", "pause")
    for _ in range(2):
        site.wait(1_000)
        assert (site.status("done").state, site.status("done").committed) == ("done", 10)
        gc.collect()
        assert [queue.id for queue in site.engine.scheduler.queues.all.existing()] == [1]
        site.fail_over()
