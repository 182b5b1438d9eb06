"""A node may report a lost copy, and the file be ordered again, before tape says why."""

import pytest

from carousel.core.catalog.records import TaskState
from carousel.protocol.tape import TapeReport
from tests.support.node_faults import spoil_reads
from tests.support.scheduler import Site, each, tidy


@pytest.mark.parametrize(("stays_bad", "held"), [(False, []), (True, [5])])
def test_a_file_that_is_blamed_late_is_held_unless_its_next_read_is_good(
    monkeypatch, stays_bad, held
):
    site = Site(tidy(20), drives=1)
    site.submit("all", each(range(10)))
    scheduler, late = site.engine.scheduler, []
    with monkeypatch.context() as patch:
        patch.setattr(scheduler.media, "failed", late.append)
        spoil_reads(site, 5, times=3)
        site.until(lambda: [failure.cause for failure in late].count("media") == 3)
        site.until(lambda: 5 in scheduler.buffer.by_file)
    site.nodes.tape.send(TapeReport(failed=late))
    site.nodes.tape.bad_files = {5} if stays_bad else set()
    site.wait(3000)
    (campaign,) = site.catalog.campaigns
    assert [t for t in range(10) if campaign.state[t] == TaskState.UNREADABLE] == held
