"""Tasks that join files from different tapes take few mounts: see journal/joins.md."""

from random import Random

import pytest

from tests.support.scheduler import FILE_BYTES, READ_S, Site, each, groups, inventory, tidy


def finish(site):
    site.finish()
    assert set(site.reads.values()) == {1}


@pytest.mark.parametrize(
    ("templates", "most_mounts"), [(70, 60), (105, 180)], ids=["at once", "in passes"]
)
def test_templates_stay_on_disk_for_the_sweep(templates, most_mounts):
    site, draw = Site(tidy(1_200 + templates, 60), (40, 40, 40)), Random(1)
    site.submit("fit", [[file, 1_200 + draw.randrange(templates)] for file in range(1_200)])
    finish(site)
    assert len(site.mounts) < most_mounts


def test_a_mesh_is_swept_from_one_end():
    """One row of the grid takes a third of the buffer. Neither tape nor list shows the rows."""
    side, rows, draw = 20, 20, Random(1)
    exposures, corners = 5 * side * rows, side * (rows + 1) + 2
    labels = draw.sample(range(exposures // 20), exposures // 20)
    cartridges = [labels[file // 20] for file in range(exposures)]
    order = sorted(range(exposures), key=cartridges.__getitem__)
    table = inventory(sorted(cartridges) + [1_000 + file // 20 for file in range(corners)])
    tasks = [
        [file, *(exposures + exposure // 5 + step for step in (0, 1, side, side + 1))]
        for file, exposure in enumerate(order)
    ]
    site = Site(table, (20, 20, 20))
    site.submit("fit", draw.sample(tasks, len(tasks)))
    finish(site)
    assert len(site.mounts) < 300


def test_a_campaign_of_small_tasks_makes_no_pins_for_wide_ones_that_lack_room():
    pools = {"maps": (1, 5), "spectra": (1, 8)}
    site = Site(tidy(1_600, 40), (40, 40, 40), drives=4, pools=pools)
    site.submit("maps", groups(range(1_600), 20), seconds=200 * READ_S, pools=["maps"])
    some = [file for file in range(1_600) if file // 100 % 3 == 0]
    site.submit("spectra", groups(some, 3), seconds=100 * READ_S, pools=["spectra"])
    finish(site)
    assert len(site.mounts) < 110


def test_strays_are_not_read_for_one_campaign_long_before_another_needs_them():
    files, draw = list(range(4_000)), Random(1)
    strays = draw.sample(files, 300)
    for place, stray in zip(sorted(strays), strays, strict=True):
        files[place] = stray
    site = Site(tidy(4_000, 40), (100, 100, 100))
    site.submit("reco", groups(files, 8))
    site.submit("skim", each(range(4_000)))
    site.until(lambda: site.fates["reco", "committed"] >= 250, within_s=50_000)
    reco = site.engine.scheduler.steering.books.needs[site.catalog.campaign("reco").id]
    assert reco.pinned_bytes < 3 * FILE_BYTES  # which leaves out the early reads
    finish(site)
