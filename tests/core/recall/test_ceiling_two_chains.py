"""Two chains of linked tasks over the same files, beside requests for scattered ones."""

from random import Random

import pytest

from tests.support.expected_failures import known, need
from tests.support.scheduler import FILE_BYTES, Site, tidy

FILES = 3_000
CLOGS = known("journal/bugs/scattered-requests-clog-linked-campaigns.md")


def two_chains(requests):
    """Their strides differ, so they seldom have a common cut, and each gap pins several files."""
    site, draw = Site(tidy(FILES, 50), (200,), 4, {"grid": (4, 8)}), Random(1)

    def chain(stride):
        return [list(range(n, n + stride + 1)) for n in range(0, FILES - stride, stride)]

    site.submit("first", chain(6), 60)
    site.wait(300)
    site.submit("late", chain(7), 60)
    for number in range(requests):
        site.offer(f"r{number}", [draw.sample(range(FILES), 2)])
    return site


@pytest.mark.parametrize("requests", [0, pytest.param(80, marks=CLOGS)])
def test_the_chains_keep_their_pace(requests):
    site = two_chains(requests)
    site.wait(2_000)
    before = len(site.reads)
    site.wait(1_000)
    assert len(site.reads) - before > 280  # the four drives could read 400


def test_requests_whose_files_all_fit_do_not_stay_queued_and_commit():
    site = two_chains(80)
    site.wait(1_000)
    queued = sum(row.state == "queued" for row in site.status().campaigns)
    need(site.used_bytes + 2 * queued * FILE_BYTES < site.cap_bytes)
    assert not queued
    site.until(lambda: sum(name[0] == "r" for name in site.ends) == 80, within_s=3_500)
