"""A new leader holds back staged tasks until the workers that may be running them have come."""

import pytest

from tests.support.scheduler import Site, each, tidy


@pytest.mark.parametrize(("earlier", "waits"), [(3, False), (4, True), (0, True)])
def test_it_waits_only_briefly_once_as_many_are_back_as_the_last_leader_had(earlier, waits):
    site = Site(tidy(300, 30), shares=(40, 40, 40))
    site.submit("all", each(range(300)), seconds=500)
    site.wait(400)
    assert site.engine.scheduler.workers_to_await() == 3
    site.fail_over(earlier_workers=earlier)
    site.wait(2)
    assert site.engine.scheduler.awaits_workers == waits
    # A count of those that have come so far would let the next leader go on too soon.
    assert site.engine.scheduler.workers_to_await() == (0 if waits else 3)
    site.finish()
    assert len(site.runs) == 300
