"""What a sweep orders, and what it leaves for later."""

from carousel.core.recall.steering import turns
from carousel.core.recall.steering.drives import Drives
from tests.support.scheduler import FILE_BYTES, READ_S, Site, each, tidy

AGE_S = 5_000
RULE = {"mount_bytes": 10 * FILE_BYTES, "mount_age_s": AGE_S}


def test_a_production_with_a_small_window_orders_enough_to_be_mounted_at_once():
    site = Site(tidy(200), drives=3, **RULE)
    site.submit("reco", each(range(200)))
    site.finish()
    assert site.ends["reco"] < AGE_S


def test_a_production_fills_up_a_requests_visit_that_waits_for_its_age():
    site = Site(tidy(200), (80, 80), drives=1, **RULE)
    site.submit("reco", each(range(200)))
    site.submit("request", each([150]))
    site.finish()
    assert max(site.ends.values()) < AGE_S
    assert set(site.reads.values()) == {1}


def test_a_crowd_of_waiting_visits_is_not_searched_once_for_each_of_them(monkeypatch):
    looks, preempt = [], Drives._preempt_at_site

    class Counted(dict):
        def __getitem__(self, visit):
            self.looks += 1
            return super().__getitem__(visit)

    def counted(drives, library):
        drives.mounts = Counted(drives.mounts)
        drives.mounts.looks, tries = 0, drives._tries
        preempt(drives, library)
        if tries == drives._tries:  # each campaign that is served costs a search of its own
            looks.append((drives.mounts.looks, len(drives.mounts)))

    monkeypatch.setattr(Drives, "_preempt_at_site", counted)
    site = Site(tidy(120, 2), (200, 200), drives=1, **RULE)
    for number in range(60):
        site.submit(f"request{number}", each([2 * number]))
    site.finish()
    assert max(visits for _, visits in looks) >= 30
    assert max(count / max(visits, 1) for count, visits in looks) <= 5


def test_a_shorter_campaigns_sweeps_skip_a_long_stretch_of_the_longer_ones(monkeypatch):
    monkeypatch.setattr(turns, "OFTEN", -1)  # as on a site where requests cut many sweeps short
    site = Site(tidy(2_000, 100), (100, 100), pools={"grid": (10, 4)})
    skim = [file for file in range(2_000) if file % 100 < 20 and file % 2]
    site.submit_together(
        site.candidate("reco", each(range(2_000))), site.candidate("skim", each(skim))
    )
    site.finish()
    assert site.ends["skim"] < site.ends["reco"] / 2
    first = [file for file in site.read_order if 1 <= file < 20]
    assert first == sorted(first)  # the short gaps are read in passing


def test_a_need_counts_the_time_for_each_file():
    def need_s(file_s):
        site = Site(tidy(400, 100), file_s=file_s)
        site.submit("reco", each(range(400)))
        site.wait(10)
        return next(iter(site.engine.scheduler.steering.books.needs.values())).need_s

    assert 1.8 < need_s(READ_S) / need_s(0) < 2


def test_idle_drives_read_further_ahead_for_workers_that_have_come_back_before():
    def kept_bytes():
        site.set_pool("grid", False)
        site.wait(6_000)
        used_bytes = site.used_bytes
        site.set_pool("grid", True)
        site.wait(3_000)
        return used_bytes

    site = Site(tidy(4_000), (100, 100))
    site.submit("reco", each(range(4_000)))
    site.wait(1_000)
    assert kept_bytes() < site.cap_bytes / 5
    assert 0.4 < kept_bytes() / site.cap_bytes < 0.55
