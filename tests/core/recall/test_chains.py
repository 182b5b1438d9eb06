"""A chain's lane keeps the room that the chain needs, and keeps it once."""

from random import Random

import numpy as np
import pytest

from carousel.core.recall.steering.chains import _chain
from tests.support.scheduler import FILE_BYTES, each, tidy
from tests.trials.lanes import LanedSite


@pytest.mark.parametrize("seed", range(20))
def test_the_peak_is_the_most_on_disk_if_the_rest_is_read_in_order(seed):
    draw, files = Random(seed), np.arange(0, 60, 2)
    tasks = [draw.sample(range(n, n + 6), 3) for n in range(25)] + [[n] for n in range(30)]
    sizes = np.array([draw.randint(1, 99) for _ in files])
    places = np.arange(len(tasks)).repeat([len(it) for it in tasks])
    chain = _chain(files, sizes, places, np.concatenate(tasks))
    first, booked = draw.randrange(len(tasks)), np.array(draw.sample(range(30), 8))

    def on_disk_bytes(place):
        read = set(booked).union(*tasks[: place + 1])
        return sizes[list(read & set().union(*tasks[place:]))].sum()

    most_bytes = max(map(on_disk_bytes, range(first, len(tasks))))
    assert chain.peak_from(first, files[booked], sizes[booked]) == most_bytes


def test_the_files_that_a_chain_found_on_disk_take_no_room_from_others_once_they_are_gone():
    site = LanedSite(tidy(1_200, 100), (100,), 2, {"grid": (4, 32)})
    site.submit("first", each(range(600)), 2_000)
    site.until(lambda: site.used_bytes >= 60 * FILE_BYTES, 2_000)
    site.submit("chain", [[n, n + 1] for n in range(1_198, -1, -1)])
    site.until(lambda: site.fates["first", "committed"] >= 200, 10_000)  # 90 run at a time
    site.finish()
