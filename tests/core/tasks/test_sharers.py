"""Tasks that read one large file go to one worker."""

from collections import Counter, defaultdict
from random import Random

import pytest

from carousel.core.tasks import sharers
from tests.support.scheduler import Site, each, tidy

FILES = 300


def site_with_large_files(monkeypatch, are_large, workers, slots):
    monkeypatch.setattr(sharers, "WORTH_SHARING_BYTES", 0 if are_large else 2**60)
    return Site(tidy(FILES), shares=(100, 100, 100), drives=8, pools={"grid": (workers, slots)})


def run(monkeypatch, are_large, mean_s):
    """Return the workers that fetch a file on average, and when the last campaign ended."""
    site, draw = site_with_large_files(monkeypatch, are_large, 8, 8), Random(1)
    fetchers = defaultdict(set)
    site.started = lambda one: fetchers[one.attempt.inputs[0].file].add(one.worker.name)
    for name, share in {"all": 1, "some": 0.3, "few": 0.15}.items():
        files = [file for file in range(FILES) if draw.random() < share]
        site.submit(name, each(files), seconds=[draw.uniform(0.5, 1.5) * mean_s for _ in files])
    site.finish()
    return sum(map(len, fetchers.values())) / FILES, max(site.ends.values())


@pytest.mark.parametrize("mean_s", [150, 15], ids=["slots are short", "tape sets the pace"])
def test_few_files_go_to_a_second_worker_and_the_work_ends_no_later(monkeypatch, mean_s):
    apart, end_s = run(monkeypatch, False, mean_s)
    together, together_end_s = run(monkeypatch, True, mean_s)
    assert together < 1.2 and apart > together + 0.2 and together_end_s < 1.03 * end_s


def test_sharing_the_inputs_of_an_urgent_campaign_gains_few_of_its_slots(monkeypatch):
    def starts(are_large):
        site, started = site_with_large_files(monkeypatch, are_large, 4, 4), []
        site.started = lambda one: started.append(one.attempt.campaign)
        site.submit("urgent", each(range(FILES)), seconds=600, priority=1)
        site.submit("other", each(range(FILES)), seconds=600)
        site.finish()
        return Counter(started[:FILES])

    apart, together = starts(False), starts(True)
    assert apart[0] > 2 * apart[1] and together[0] > 0.8 * apart[0]


def test_a_step_stops_searching_when_the_sharers_cannot_run(monkeypatch):
    site, searches = site_with_large_files(monkeypatch, True, 1, 100), Counter()
    search = sharers.Sharers._place_in
    monkeypatch.setattr(
        sharers.Sharers, "_place_in", lambda *all: searches.update([site.now]) or search(*all)
    )
    site.set_pool("grid", up=False)
    for name, files in {"all": range(50), "other": range(50, 100), "paused": range(100)}.items():
        site.submit(name, each(files))
    site.tell("paused", "pause")
    site.until(lambda: len(site.reads) == 100)
    site.set_pool("grid", up=True)
    site.finish("all", "other")
    assert 0 < max(searches.values()) <= sharers.MOST_MISSES
