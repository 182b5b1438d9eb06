"""A host that breaks just after it has had a campaign's latest success."""

import pytest

from tests.support.failing_pilots import fail_at_once
from tests.support.scheduler import FOR_GOOD, Site, each, tidy


@pytest.mark.parametrize("are_sound", [True, False])
def test_the_last_tasks_are_held_only_once_the_busy_good_host_has_tried_them(are_sound):
    site = Site(tidy(6), pools={"grid": (2, 1)})
    fails = {} if are_sound else {4: FOR_GOOD, 5: FOR_GOOD}
    site.submit("reco", each(range(6)), [20, 30, 600, 30, 20, 20], fails, cores=1)
    site.tell("reco", "pause")
    site.wait(1_000)
    site.tell("reco", "resume")
    site.until(lambda: len(site.runs) == 4)
    fail_at_once(site.runs[3].worker)
    site.until(lambda: not site.status("reco").open, within_s=1_000)
    assert site.status("reco").committed == (6 if are_sound else 4)
