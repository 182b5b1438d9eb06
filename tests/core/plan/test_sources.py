"""Files that are in two libraries are read where the work ends soonest."""

import numpy as np
import pytest
from msgspec.structs import replace

from carousel.core.plan.sources import Sources, choose
from tests.support.scheduler import FILE_BYTES, READ_S, Site, each, inventory

FAST = {"drive_bytes_per_s": 3 * FILE_BYTES / READ_S, "mount_s": 10}


def mirrored(count=400, first="T{}", second="east:M{}", share=20):
    labels = [file // 10 for file in range(count)]
    firsts = [first.format(n).removeprefix("T") for n in labels]
    table = inventory(firsts, seconds=[second.format(n) for n in labels])
    return Site(table, shares=(share,) * 3, pools={"grid": (5, 8)}, others={"east": FAST})


def read_from(site):
    return {library.name: library.read_files for library in site.status().tape.libraries}


def test_work_passes_along_a_chain_of_libraries_until_they_end_together():
    library = np.repeat([0, 1, 1, 2], 30)
    ones, first = np.ones(3), np.r_[0:30, 60:90]
    sources, load_s = Sources(library, library < 0, ones, 0 * ones, ones, 0 * ones), np.zeros(3)
    seconds = choose(sources, first, first + 30, np.ones(60, int), load_s)
    read = np.bincount(library[first + 30 * seconds])
    assert read.max() <= 21 and read.tolist() == load_s.tolist()


def test_each_library_reads_in_proportion_to_its_speed():
    site = mirrored()
    site.submit("all", each(range(400)))
    site.finish()
    assert 280 <= read_from(site)["east"] <= 310 and set(site.reads.values()) == {1}


def test_a_request_goes_to_the_library_that_answers_sooner():
    site = mirrored(share=200)
    site.submit("one", [[7]])
    site.finish()
    assert read_from(site) == {"main": 0, "east": 1}


@pytest.mark.parametrize("count", [1, 40])
@pytest.mark.parametrize("copies", [("T{}", "east:M{}"), ("east:M{}", "T{}")])
@pytest.mark.parametrize("whole_cartridges", [False, True])
def test_a_copy_that_fails_gives_way_to_the_other(count, copies, whole_cartridges):
    site = mirrored(40, *copies, share=200 if count == 1 else 5)
    east = site.nodes.tapes[1]
    if whole_cartridges:
        east.drives.unreadable |= {f"M{n}" for n in range(4)}
    else:
        east.bad_files = {0, 15, 25, 35}
    site.submit("some", each(range(count)))
    site.finish()
    assert site.status("some").committed == count and site.ends["some"] < 2_000


def test_the_forecast_follows_the_library_that_ends_last():
    labels = [file // 10 if file < 300 else f"east:T{file // 10}" for file in range(400)]
    site = Site(inventory(labels), pools={"grid": (5, 8)}, others={"east": FAST})
    site.submit("all", each(range(400)), estimate_s=20)
    site.wait(100)
    foreseen = site.status("all").forecast_at
    site.finish()
    assert foreseen == pytest.approx(site.ends["all"], rel=0.03)


def test_a_library_that_is_far_slower_than_it_says_hands_its_doubled_files_over():
    labels = [file // 10 for file in range(600)]
    seconds = [f"M{label}" if label >= 30 else None for label in labels]
    site = Site(inventory([f"east:T{n}" for n in labels], seconds=seconds), others={"east": {}})
    east = site.engine.scheduler.libraries.named["east"]
    east.timing = replace(east.timing, drive_bytes_per_s=10 * FILE_BYTES / READ_S)
    site.submit("all", each(range(600)))
    site.finish()
    assert site.ends["all"] < 1.1 * 60 * 137 / 4  # cartridges, seconds for each, and drives
